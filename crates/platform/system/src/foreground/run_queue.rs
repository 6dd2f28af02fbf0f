//! The order in which tasks and jobs run.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Tasks precede jobs, so that an overload queues behind the engine's admission, which knows the databases,
/// and not in the sockets. Jobs keep this share, so that refusals cannot take the whole processor.
const MAX_TASKS_PER_JOB: u32 = 16;
/// `mean_delay` follows about this many of the latest waits.
const DELAY_SAMPLE_COUNT: u32 = 256;

pub enum Work {
    Task(async_task::Runnable),
    Job(Box<dyn FnOnce() + Send>),
}

/// It has one entry for each task and job at most, whose numbers their callers limit.
#[derive(Default)]
pub struct RunQueue {
    tasks: VecDeque<(Work, Instant)>,
    jobs: VecDeque<(Work, Instant)>,
    /// The tasks that have overtaken the first of `jobs`.
    overtaking_count: u32,
    pub mean_delay: Duration,
}

impl RunQueue {
    pub fn push_work(&mut self, work: Work, now: Instant) {
        match work {
            Work::Task(_) => self.tasks.push_back((work, now)),
            Work::Job(_) => self.jobs.push_back((work, now)),
        }
    }

    pub fn get_length(&self) -> usize {
        self.tasks.len() + self.jobs.len()
    }

    pub fn has_work(&self, allows_jobs: bool) -> bool {
        !self.tasks.is_empty() || (allows_jobs && !self.jobs.is_empty())
    }

    /// Returns when the entry that has waited longest was pushed.
    pub fn get_oldest_time(&self) -> Option<Instant> {
        self.tasks.front().into_iter().chain(self.jobs.front()).map(|(_, time)| *time).min()
    }

    pub fn pop_work(&mut self, allows_jobs: bool, now: Instant) -> Option<Work> {
        let has_job = allows_jobs && !self.jobs.is_empty();
        let selects_job =
            has_job && (self.tasks.is_empty() || self.overtaking_count >= MAX_TASKS_PER_JOB);
        self.overtaking_count = if has_job && !selects_job { self.overtaking_count + 1 } else { 0 };
        let (work, push_time) =
            if selects_job { self.jobs.pop_front() } else { self.tasks.pop_front() }?;
        let delay = now.saturating_duration_since(push_time);
        self.mean_delay = (self.mean_delay * (DELAY_SAMPLE_COUNT - 1) + delay) / DELAY_SAMPLE_COUNT;
        Some(work)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_queue(job_count: usize, task_count: usize, now: Instant) -> RunQueue {
        let mut queue = RunQueue::default();
        (0..job_count).for_each(|_| queue.push_work(Work::Job(Box::new(|| ())), now));
        for _ in 0..task_count {
            queue.push_work(Work::Task(async_task::spawn(async {}, drop).0), now);
        }
        queue
    }

    #[test]
    fn tasks_precede_jobs_but_do_not_starve_them() {
        let now = Instant::now();
        let mut queue = create_queue(3, 40, now);
        let order = std::iter::from_fn(|| queue.pop_work(true, now)).enumerate();
        let job_indexes: Vec<_> = order
            .filter(|(_, work)| matches!(work, Work::Job(_)))
            .map(|(index, _)| index)
            .collect();
        assert_eq!(job_indexes, [16, 33, 42]);
    }

    #[test]
    fn jobs_wait_while_they_are_not_allowed() {
        let now = Instant::now();
        let mut queue = create_queue(1, 20, now);
        assert_eq!(std::iter::from_fn(|| queue.pop_work(false, now)).count(), 20);
        assert!(!queue.has_work(false) && queue.has_work(true));
    }

    #[test]
    fn mean_delay_approaches_the_wait() {
        let (now, delay) = (Instant::now(), Duration::from_millis(10));
        let mut queue = create_queue(0, 2000, now);
        while queue.pop_work(true, now + delay).is_some() {}
        assert!((delay.mul_f64(0.99)..=delay).contains(&queue.mean_delay));
    }
}
