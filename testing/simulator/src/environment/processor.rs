//! A process's only core, on which blocking jobs take turns. Tasks take no time.

use std::time::Duration;

use flotilla_runtime::ProcessorTimes;

use crate::executor::get_time;

#[derive(Clone, Copy)]
pub struct ProcessorProfile {
    /// The processor time of each job.
    pub job_time: Duration,
    /// The fraction of the core that the process gets. Below 1, other processes take all that it leaves.
    pub share: f64,
}

pub(super) struct Processor {
    profile: ProcessorProfile,
    times: ProcessorTimes,
    update_time: Duration,
    /// When the last job in the queue ends.
    busy_end_time: Duration,
}

impl Processor {
    pub fn new(profile: ProcessorProfile) -> Self {
        let times = ProcessorTimes { core_count: 1, ..ProcessorTimes::default() };
        Self { profile, times, update_time: get_time(), busy_end_time: get_time() }
    }

    pub fn set_profile(&mut self, profile: ProcessorProfile) {
        self.read_times();
        self.profile = profile;
    }

    pub fn read_times(&mut self) -> ProcessorTimes {
        let (now, start_time) = (get_time(), std::mem::replace(&mut self.update_time, get_time()));
        let idle_start_time = self.busy_end_time.clamp(start_time, now);
        self.times.used += (idle_start_time - start_time).mul_f64(self.profile.share);
        if self.profile.share == 1.0 {
            self.times.idle += now - idle_start_time;
        }
        self.times
    }

    /// Returns the time until a new job has had its turn.
    pub fn enqueue_job(&mut self) -> Duration {
        self.read_times();
        let ProcessorProfile { job_time, share } = self.profile;
        self.busy_end_time = self.busy_end_time.max(get_time()) + job_time.div_f64(share);
        self.busy_end_time - get_time()
    }
}
