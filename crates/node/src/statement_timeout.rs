//! How long the statements of one request may run.

use std::time::Duration;

use flotilla_format::Restrictions;

/// A database gets the node's timeout once for each such size. A schema change processes several times as much in the
/// default of 10 s, so a statement that cannot be split ends in time at any size.
const BYTES_PER_TIMEOUT: u64 = 100 << 20;

/// `node_timeout` is the value of `--statement-timeout`.
pub(crate) fn compute_statement_timeout(
    node_timeout: Duration,
    restrictions: Restrictions,
    size_bytes: u64,
) -> Duration {
    match restrictions.statement_timeout_ms {
        0 => node_timeout * size_bytes.div_ceil(BYTES_PER_TIMEOUT).max(1) as u32,
        timeout_ms => Duration::from_millis(timeout_ms.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn default_grows_with_the_database_and_a_setting_does_not() {
        for (statement_timeout_ms, size_bytes, expected_seconds) in [
            (0, 0, 10),
            (0, 100 << 20, 10),
            (0, 1000 << 20, 100),
            (2000, 1000 << 20, 2),
            (90_000, 0, 90),
        ] {
            let restrictions = Restrictions { statement_timeout_ms, ..Default::default() };
            let timeout =
                compute_statement_timeout(Duration::from_secs(10), restrictions, size_bytes);
            assert_eq!(timeout, Duration::from_secs(expected_seconds));
        }
    }
}
