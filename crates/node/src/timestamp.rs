//! The times by which requests select an earlier state.

use std::fmt;
use std::str::FromStr;

use chrono::{DateTime, SecondsFormat};
use serde::{Deserialize, Serialize};

/// A Unix time in milliseconds, whose text is RFC 3339.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Timestamp(pub u64);

#[derive(Debug, thiserror::Error)]
#[error(
    "the timestamp {0:?} is invalid: expected RFC 3339 with an offset, such as 2027-01-31T14:05:00.250Z"
)]
pub struct InvalidTimestampError(String);

impl FromStr for Timestamp {
    type Err = InvalidTimestampError;

    /// It rounds down, as commit times round up. A time before 1970 is as far out of range as 1970.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let time = DateTime::parse_from_rfc3339(text);
        let time = time.map_err(|_| InvalidTimestampError(text.chars().take(80).collect()))?;
        Ok(Self(time.timestamp_millis().clamp(0, MAX_TIME_MS) as u64))
    }
}

/// The end of the year 9999, which is the last one with four digits.
const MAX_TIME_MS: i64 = 253_402_300_799_999;

impl fmt::Display for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = DateTime::from_timestamp_millis(self.0.min(MAX_TIME_MS as u64) as i64);
        formatter.write_str(&time.unwrap_or_default().to_rfc3339_opts(SecondsFormat::Millis, true))
    }
}

impl TryFrom<String> for Timestamp {
    type Error = InvalidTimestampError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Timestamp> for String {
    fn from(time: Timestamp) -> Self {
        time.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offsets_and_fractions_are_applied() {
        for text in [
            "2027-01-10T03:00:00.2509Z",
            "2027-01-10t05:30:00.250+02:30",
            "2027-01-09 22:00:00.25-05:00",
        ] {
            assert_eq!(
                text.parse::<Timestamp>().unwrap().to_string(),
                "2027-01-10T03:00:00.250Z",
                "{text}"
            );
        }
    }

    #[test]
    fn extreme_times_survive_formatting() {
        for text in ["0000-01-01T00:00:00+23:59", "9999-12-31T23:59:59.999-23:59"] {
            let time: Timestamp = text.parse().unwrap();
            assert_eq!(time.to_string().parse::<Timestamp>().unwrap(), time);
        }
    }

    #[test]
    fn time_without_an_offset_is_refused() {
        for text in ["2027-01-10T03:00:00", "2027-01-10", "1799550000", ""] {
            assert!(text.parse::<Timestamp>().unwrap_err().to_string().contains("RFC 3339"));
        }
    }
}
