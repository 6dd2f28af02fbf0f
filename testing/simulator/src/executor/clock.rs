use std::time::Duration;

/// A monotonic clock, as a piecewise linear function of true time.
pub struct Clock {
    anchor_time: Duration,
    anchor_reading: Duration,
    /// 100 for a correct clock, 0 for a stopped one.
    rate_percent: u32,
}

impl Clock {
    pub fn new(time: Duration, reading: Duration) -> Self {
        Self { anchor_time: time, anchor_reading: reading, rate_percent: 100 }
    }

    pub fn get_reading(&self, time: Duration) -> Duration {
        let elapsed_time = time - self.anchor_time;
        match self.rate_percent {
            100 => self.anchor_reading + elapsed_time,
            rate_percent => self.anchor_reading + elapsed_time * rate_percent / 100,
        }
    }

    /// Returns the true time at which the clock reaches `reading`, or `None` if it never does.
    pub fn get_time_of_reading(&self, reading: Duration) -> Option<Duration> {
        let distance = reading.saturating_sub(self.anchor_reading);
        let delay = match self.rate_percent {
            100 => distance,
            0 => distance.is_zero().then_some(distance)?,
            // The added nanosecond compensates for the division, which rounds down.
            rate_percent => distance.checked_mul(100)? / rate_percent + Duration::from_nanos(1),
        };
        self.anchor_time.checked_add(delay)
    }

    /// Advances the clock by `jump` at true time `time`, and changes its rate from then on.
    pub fn adjust(&mut self, time: Duration, jump: Duration, rate_percent: u32) {
        *self =
            Self { anchor_time: time, anchor_reading: self.get_reading(time) + jump, rate_percent };
    }
}
