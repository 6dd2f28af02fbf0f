//! The order in which tasks and jobs run.

use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Tasks precede jobs, so that an overload queues behind the engine's admission, which knows the databases,
/// and not in the sockets. Jobs keep this share, so that refusals cannot take the whole processor.
const MAX_TASKS_PER_JOB: u32 = 16;
/// Jobs run in the order of their arrival until one of low priority has waited for this long.
const SATURATED_JOB_DELAY: Duration = Duration::from_millis(5);
/// Jobs of low priority then keep this share.
const MAX_JOBS_PER_LOW_PRIORITY_JOB: u32 = 8;

/// The metadata of a task that has not run yet.
pub const NO_SLOT: usize = usize::MAX;

#[derive(Clone, Copy)]
pub enum JobPriority {
    Normal,
    Low,
}

pub enum Work {
    /// The metadata is the index of the slot in which it last ran.
    Task(async_task::Runnable<AtomicUsize>),
    Job(Box<dyn FnOnce() + Send>, JobPriority),
}

impl Work {
    pub fn is_job(&self) -> bool {
        matches!(self, Self::Job(..))
    }

    pub fn get_last_slot(&self) -> Option<usize> {
        let Self::Task(task) = self else { return None };
        Some(task.metadata().load(Relaxed)).filter(|index| *index != NO_SLOT)
    }

    pub fn set_last_slot(&self, index: usize) {
        if let Self::Task(task) = self {
            task.metadata().store(index, Relaxed);
        }
    }
}

/// In the order of precedence.
#[derive(Clone, Copy)]
pub enum WorkClass {
    Task,
    Job,
    LowPriorityJob,
}

impl WorkClass {
    pub const ALL: [Self; 3] = [Self::Task, Self::Job, Self::LowPriorityJob];

    pub fn list_allowed(allows_jobs: bool) -> impl Iterator<Item = Self> {
        Self::ALL.into_iter().take(if allows_jobs { Self::ALL.len() } else { 1 })
    }
}

/// It has one entry for each task and job at most, whose numbers their callers limit.
#[derive(Default)]
pub struct RunQueue {
    /// For each `WorkClass`, with the time of the push.
    entries: [VecDeque<(Work, Duration)>; WorkClass::ALL.len()],
    /// The tasks that have overtaken the next job.
    overtaking_count: u32,
    /// The jobs that have run while the first job of low priority has waited.
    overtaking_job_count: u32,
}

impl RunQueue {
    pub fn push_work(&mut self, work: Work, now: Duration) {
        let class = match work {
            Work::Task(_) => WorkClass::Task,
            Work::Job(_, JobPriority::Normal) => WorkClass::Job,
            Work::Job(_, JobPriority::Low) => WorkClass::LowPriorityJob,
        };
        self.entries[class as usize].push_back((work, now));
    }

    pub fn get_length(&self) -> usize {
        self.entries.iter().map(VecDeque::len).sum()
    }

    pub fn get_oldest_time(&self, class: WorkClass) -> Option<Duration> {
        Some(self.entries[class as usize].front()?.1)
    }

    /// Returns the next work, and the time of its push.
    pub fn pop_work(&mut self, allows_jobs: bool, now: Duration) -> Option<(Work, Duration)> {
        let task_count = self.entries[WorkClass::Task as usize].len();
        let has_job = allows_jobs && self.get_length() > task_count;
        let selects_job =
            has_job && (task_count == 0 || self.overtaking_count >= MAX_TASKS_PER_JOB);
        self.overtaking_count = if has_job && !selects_job { self.overtaking_count + 1 } else { 0 };
        let class = if selects_job { self.select_job_class(now) } else { WorkClass::Task };
        self.pop_class(class)
    }

    pub fn pop_class(&mut self, class: WorkClass) -> Option<(Work, Duration)> {
        self.entries[class as usize].pop_front()
    }

    fn select_job_class(&mut self, now: Duration) -> WorkClass {
        let Some(low_push_time) = self.get_oldest_time(WorkClass::LowPriorityJob) else {
            return WorkClass::Job;
        };
        let allows_overtaking = now >= low_push_time + SATURATED_JOB_DELAY
            && self.overtaking_job_count < MAX_JOBS_PER_LOW_PRIORITY_JOB;
        let push_time = self.get_oldest_time(WorkClass::Job);
        if push_time.is_some_and(|time| allows_overtaking || time <= low_push_time) {
            self.overtaking_job_count += 1;
            return WorkClass::Job;
        }
        self.overtaking_job_count = 0;
        WorkClass::LowPriorityJob
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    pub fn create_task() -> Work {
        let builder = async_task::Builder::new().metadata(AtomicUsize::new(NO_SLOT));
        Work::Task(builder.spawn(|_| async {}, drop).0)
    }

    pub fn create_job() -> Work {
        Work::Job(Box::new(|| ()), JobPriority::Normal)
    }

    fn create_queue(job_count: usize, task_count: usize, now: Duration) -> RunQueue {
        let mut queue = RunQueue::default();
        (0..job_count).for_each(|_| queue.push_work(create_job(), now));
        (0..task_count).for_each(|_| queue.push_work(create_task(), now));
        queue
    }

    #[test]
    fn tasks_precede_jobs_but_do_not_starve_them() {
        let now = Duration::ZERO;
        let mut queue = create_queue(3, 40, now);
        let order = std::iter::from_fn(|| queue.pop_work(true, now)).enumerate();
        let job_indexes: Vec<_> = order
            .filter(|(_, (work, _))| matches!(work, Work::Job(..)))
            .map(|(index, _)| index)
            .collect();
        assert_eq!(job_indexes, [16, 33, 42]);
    }

    #[test]
    fn low_priority_jobs_are_overtaken_only_once_they_have_waited_and_do_not_starve() {
        let now = Duration::ZERO;
        let find_indexes = |delay| {
            let mut queue = RunQueue::default();
            for priority in [[JobPriority::Low; 2].as_slice(), &[JobPriority::Normal; 20]].concat()
            {
                queue.push_work(
                    Work::Job(Box::new(|| ()), priority),
                    now + Duration::from_nanos(queue.get_length() as u64),
                );
            }
            let order = std::iter::from_fn(|| queue.pop_work(true, now + delay)).enumerate();
            let low_priority_jobs =
                order.filter(|(_, (work, _))| matches!(work, Work::Job(_, JobPriority::Low)));
            low_priority_jobs.map(|(index, _)| index).collect::<Vec<_>>()
        };
        assert_eq!(find_indexes(SATURATED_JOB_DELAY / 2), [0, 1]);
        assert_eq!(find_indexes(SATURATED_JOB_DELAY * 2), [8, 17]);
    }

    #[test]
    fn jobs_wait_while_they_are_not_allowed() {
        let now = Duration::ZERO;
        let mut queue = create_queue(1, 20, now);
        assert_eq!(std::iter::from_fn(|| queue.pop_work(false, now)).count(), 20);
        assert!(queue.pop_work(true, now).is_some());
    }
}
