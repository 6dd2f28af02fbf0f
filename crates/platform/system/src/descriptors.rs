//! The process's table of file descriptors.

use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The kernel needs 8 bytes for each.
const MAX_RESERVED_COUNT: u64 = 1 << 17;

/// Raises the limit on open descriptors as far as allowed, sizes the table for it, and returns it.
///
/// When Linux doubles the table, every thread that opens a descriptor waits for an RCU grace period, which
/// takes tens of milliseconds. A burst of connections would stop the log that long, several times.
pub fn reserve_descriptors() -> u64 {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!(%error, "cannot raise the limit on open descriptors");
    }
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    // The table never shrinks.
    let last_descriptor = limit.min(MAX_RESERVED_COUNT) as i32 - 1;
    if let Err(error) = fcntl_dupfd_cloexec(std::io::stderr(), last_descriptor) {
        tracing::warn!(%error, "cannot enlarge the descriptor table");
    }
    limit
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_has_an_entry_for_each_allowed_descriptor() {
        let expected_count = reserve_descriptors().min(MAX_RESERVED_COUNT);
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        assert!(size.trim().parse::<u64>().unwrap() >= expected_count, "FDSize is {size}");
    }
}
