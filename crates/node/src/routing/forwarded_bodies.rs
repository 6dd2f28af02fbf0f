//! Bounds the memory of forwarded SQL requests that the engine has not yet decoded, for all senders together.

use std::sync::Arc;

use bytes::Bytes;
use flotilla_budget::{BufferPool, attach_reservation, get_memory_plan};
use flotilla_format::DatabaseName;
use flotilla_runtime::MemoryPressure;

/// For the default memory.
const MAX_TOTAL_BYTES: usize = 256 << 20;
/// Per database, as in the client port.
const MAX_BYTES_UNDER_PRESSURE: usize = 2 << 20;
/// A body up to this size is smaller than its task, and is not counted.
const MAX_UNCOUNTED_BYTES: usize = 4 << 10;

pub(super) struct ForwardedBodies {
    pool: Arc<BufferPool<DatabaseName>>,
    max_bytes: usize,
}

impl Default for ForwardedBodies {
    fn default() -> Self {
        let plan = get_memory_plan();
        Self {
            pool: BufferPool::new(plan.forwarded_body_bytes as usize),
            max_bytes: plan.scale_limit(MAX_TOTAL_BYTES),
        }
    }
}

impl ForwardedBodies {
    /// Returns `body`, which is counted until it is dropped, or `None` if it does not fit. A database must leave
    /// as much free as it holds, so those that hold the most wait first.
    pub fn admit_body(
        &self,
        database: &DatabaseName,
        body: Bytes,
        pressure: MemoryPressure,
    ) -> Option<Bytes> {
        if body.len() <= MAX_UNCOUNTED_BYTES {
            return Some(body);
        }
        let compute_limit = |database_bytes| {
            let is_allowed = match pressure {
                MemoryPressure::Normal => true,
                MemoryPressure::High => database_bytes <= MAX_BYTES_UNDER_PRESSURE,
                MemoryPressure::Critical => false,
            };
            self.max_bytes.checked_sub(database_bytes).filter(|_| is_allowed)
        };
        let reservation = self.pool.try_reserve(database, body.len(), compute_limit)?;
        Some(attach_reservation(body, reservation))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_pressure_keeps_bodies_at_their_senders() {
        let (bodies, database) = (ForwardedBodies::default(), "app".parse().unwrap());
        let is_admitted = |length, pressure| {
            bodies.admit_body(&database, vec![0; length].into(), pressure).is_some()
        };
        assert!(
            is_admitted(1 << 20, MemoryPressure::High)
                && !is_admitted(3 << 20, MemoryPressure::High)
        );
        assert!(!is_admitted(1 << 20, MemoryPressure::Critical));
    }

    #[test]
    fn databases_at_their_limits_leave_memory_to_others() {
        let (bodies, body) = (ForwardedBodies::default(), Bytes::from(vec![0; 100_000]));
        let admit_body = |index: usize| {
            bodies.admit_body(
                &format!("app-{index}").parse().unwrap(),
                body.clone(),
                MemoryPressure::Normal,
            )
        };
        let admitted: Vec<_> = (0..100_000).filter_map(|index| admit_body(index % 100)).collect();
        assert!((MAX_TOTAL_BYTES / 2..MAX_TOTAL_BYTES).contains(&(admitted.len() * body.len())));
        assert!(admit_body(0).is_none() && admit_body(100).is_some());
        drop(admitted);
        assert_eq!((bodies.pool.get_used_bytes(), bodies.pool.get_account_count()), (0, 0));
    }
}
