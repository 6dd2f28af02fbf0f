//! The work that a database's requests have caused.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub read_row_count: u64,
    pub written_row_count: u64,
    pub request_count: u64,
    /// The requests with at least one error.
    pub error_count: u64,
    pub cpu_time_us: u64,
}

impl AddAssign for Usage {
    /// It saturates, since a stored value may be the maximum.
    fn add_assign(&mut self, other: Self) {
        self.read_row_count = self.read_row_count.saturating_add(other.read_row_count);
        self.written_row_count = self.written_row_count.saturating_add(other.written_row_count);
        self.request_count = self.request_count.saturating_add(other.request_count);
        self.error_count = self.error_count.saturating_add(other.error_count);
        self.cpu_time_us = self.cpu_time_us.saturating_add(other.cpu_time_us);
    }
}
