//! Adds the work of each SQL request to its database's usage, once its response may leave.

use std::sync::Arc;

use flotilla_engine::Work;
use flotilla_format::{DatabaseId, DatabaseName, Usage};
use flotilla_shard::Shard;
use parking_lot::Mutex;

use super::{Execution, Executor};
use crate::errors::Failure;
use crate::{ErrorCode, Reply};

/// The work of one request, which the engine reports in parts.
pub(super) struct UsageMeter {
    id: DatabaseId,
    /// `None` once the request is counted. The job of a cursor continues after that.
    work: Mutex<Option<Work>>,
}

impl UsageMeter {
    /// Returns `part` if the request is counted already.
    pub fn add_work(&self, part: Work) -> Option<Work> {
        let mut work = self.work.lock();
        let Some(work) = &mut *work else { return Some(part) };
        work.read_row_count += part.read_row_count;
        work.written_row_count += part.written_row_count;
        work.cpu_time += part.cpu_time;
        work.has_error |= part.has_error;
        work.has_timeout |= part.has_timeout;
        work.has_memory_failure |= part.has_memory_failure;
        None
    }
}

impl Executor {
    pub(super) fn add_usage(
        &self,
        shard: &Shard,
        name: &DatabaseName,
        id: DatabaseId,
        work: Work,
        request_count: u64,
    ) {
        let Work { read_row_count, written_row_count, .. } = work;
        let (error_count, cpu_time_us) = (work.has_error.into(), work.cpu_time.as_micros() as u64);
        let usage =
            Usage { read_row_count, written_row_count, request_count, error_count, cpu_time_us };
        shard.add_usage(name, id, usage);
        if work.has_timeout || work.has_memory_failure {
            self.recent_failures.record_failure(name, work, self.runtime.get_monotonic_time());
        }
    }
}

impl Execution {
    /// Makes the request count. One that gets the response of an earlier attempt does not.
    pub(super) fn start_meter(&mut self, id: DatabaseId) {
        self.meter = Some(Arc::new(UsageMeter { id, work: Mutex::new(Some(Work::default())) }));
    }

    /// Call it while the request still delays a move of its shard.
    pub(super) fn count_usage(&self, result: &Result<Reply, Failure>) {
        let Some(meter) = &self.meter else { return };
        let Some(mut work) = meter.work.lock().take() else { return };
        match result {
            Ok(_)
                if self.origin.is_some_and(|origin| {
                    !self.executor.counted_requests.record_request(origin)
                }) =>
            {
                return;
            }
            Ok(_) => {}
            // The next attempt counts.
            Err(Failure::Moved) => return,
            Err(Failure::Refused(error)) => {
                work.has_error = true;
                work.has_memory_failure |= error.code == ErrorCode::OutOfMemory;
            }
        }
        self.executor.add_usage(&self.shard, &self.request.database, meter.id, work, 1);
    }
}
