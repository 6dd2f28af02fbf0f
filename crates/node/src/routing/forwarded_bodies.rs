//! Bounds the memory of forwarded SQL requests that the engine has not yet decoded, for all senders together.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use flotilla_format::DatabaseName;
use flotilla_runtime::MemoryPressure;
use parking_lot::Mutex;

const MAX_TOTAL_BYTES: usize = 256 << 20;
/// Per database, as in the client port.
const MAX_BYTES_UNDER_PRESSURE: usize = 2 << 20;
/// A body up to this size is smaller than its task, and is not counted.
const MAX_UNCOUNTED_BYTES: usize = 4 << 10;

#[derive(Default)]
pub(super) struct ForwardedBodies(Arc<Mutex<Usage>>);

#[derive(Default)]
struct Usage {
    total_bytes: usize,
    database_bytes: BTreeMap<DatabaseName, usize>,
}

struct CountedBody {
    usage: Arc<Mutex<Usage>>,
    database: DatabaseName,
    body: Bytes,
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
        let mut usage = self.0.lock();
        let database_bytes = usage.database_bytes.get(database).unwrap_or(&0) + body.len();
        let is_allowed = match pressure {
            MemoryPressure::Normal => true,
            MemoryPressure::High => database_bytes <= MAX_BYTES_UNDER_PRESSURE,
            MemoryPressure::Critical => false,
        };
        if !is_allowed || usage.total_bytes + body.len() + database_bytes > MAX_TOTAL_BYTES {
            return None;
        }
        usage.total_bytes += body.len();
        usage.database_bytes.insert(database.clone(), database_bytes);
        Some(Bytes::from_owner(CountedBody {
            usage: self.0.clone(),
            database: database.clone(),
            body,
        }))
    }
}

impl AsRef<[u8]> for CountedBody {
    fn as_ref(&self) -> &[u8] {
        &self.body
    }
}

impl Drop for CountedBody {
    fn drop(&mut self) {
        let usage = &mut *self.usage.lock();
        usage.total_bytes -= self.body.len();
        let database_bytes =
            usage.database_bytes.get_mut(&self.database).expect("the body is counted");
        *database_bytes -= self.body.len();
        if *database_bytes == 0 {
            usage.database_bytes.remove(&self.database);
        }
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
        let usage = bodies.0.lock();
        assert!(usage.total_bytes == 0 && usage.database_bytes.is_empty());
    }
}
