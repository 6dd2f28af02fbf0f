//! The order in which tasks and jobs run.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Tasks precede jobs, so that an overload queues behind the engine's admission, which knows the databases,
/// and not in the sockets. Jobs keep this share, so that refusals cannot take the whole processor.
const MAX_TASKS_PER_JOB: u32 = 16;
/// Jobs run in the order of their arrival until one of low priority has waited for this long.
const SATURATED_JOB_DELAY: Duration = Duration::from_millis(5);
/// Jobs of low priority then keep this share.
const MAX_JOBS_PER_LOW_PRIORITY_JOB: u32 = 8;
/// `mean_delay` follows about this many of the latest waits.
const DELAY_SAMPLE_COUNT: u32 = 256;

#[derive(Clone, Copy)]
pub enum JobPriority {
    Normal,
    Low,
}

pub enum Work {
    Task(async_task::Runnable),
    Job(Box<dyn FnOnce() + Send>, JobPriority),
}

/// It has one entry for each task and job at most, whose numbers their callers limit.
#[derive(Default)]
pub struct RunQueue {
    tasks: VecDeque<(Work, Instant)>,
    jobs: VecDeque<(Work, Instant)>,
    low_priority_jobs: VecDeque<(Work, Instant)>,
    /// The tasks that have overtaken the next job.
    overtaking_count: u32,
    /// The jobs that have run while the first of `low_priority_jobs` has waited.
    overtaking_job_count: u32,
    pub mean_delay: Duration,
}

impl RunQueue {
    pub fn push_work(&mut self, work: Work, now: Instant) {
        match work {
            Work::Task(_) => self.tasks.push_back((work, now)),
            Work::Job(_, JobPriority::Normal) => self.jobs.push_back((work, now)),
            Work::Job(_, JobPriority::Low) => self.low_priority_jobs.push_back((work, now)),
        }
    }

    pub fn get_length(&self) -> usize {
        self.tasks.len() + self.jobs.len() + self.low_priority_jobs.len()
    }

    pub fn has_work(&self, allows_jobs: bool) -> bool {
        !self.tasks.is_empty() || (allows_jobs && self.has_job())
    }

    /// Returns when the entry that has waited longest was pushed.
    pub fn get_oldest_time(&self) -> Option<Instant> {
        let queues = [&self.tasks, &self.jobs, &self.low_priority_jobs];
        queues.into_iter().filter_map(|queue| Some(queue.front()?.1)).min()
    }

    pub fn pop_work(&mut self, allows_jobs: bool, now: Instant) -> Option<Work> {
        let has_job = allows_jobs && self.has_job();
        let selects_job =
            has_job && (self.tasks.is_empty() || self.overtaking_count >= MAX_TASKS_PER_JOB);
        self.overtaking_count = if has_job && !selects_job { self.overtaking_count + 1 } else { 0 };
        let (work, push_time) =
            if selects_job { self.pop_job(now) } else { self.tasks.pop_front() }?;
        let delay = now.saturating_duration_since(push_time);
        self.mean_delay = (self.mean_delay * (DELAY_SAMPLE_COUNT - 1) + delay) / DELAY_SAMPLE_COUNT;
        Some(work)
    }

    fn has_job(&self) -> bool {
        !self.jobs.is_empty() || !self.low_priority_jobs.is_empty()
    }

    fn pop_job(&mut self, now: Instant) -> Option<(Work, Instant)> {
        let Some(&(_, low_push_time)) = self.low_priority_jobs.front() else {
            return self.jobs.pop_front();
        };
        let allows_overtaking = now >= low_push_time + SATURATED_JOB_DELAY
            && self.overtaking_job_count < MAX_JOBS_PER_LOW_PRIORITY_JOB;
        if self.jobs.front().is_some_and(|(_, time)| allows_overtaking || *time <= low_push_time) {
            self.overtaking_job_count += 1;
            return self.jobs.pop_front();
        }
        self.overtaking_job_count = 0;
        self.low_priority_jobs.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_queue(job_count: usize, task_count: usize, now: Instant) -> RunQueue {
        let mut queue = RunQueue::default();
        (0..job_count)
            .for_each(|_| queue.push_work(Work::Job(Box::new(|| ()), JobPriority::Normal), now));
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
            .filter(|(_, work)| matches!(work, Work::Job(..)))
            .map(|(index, _)| index)
            .collect();
        assert_eq!(job_indexes, [16, 33, 42]);
    }

    #[test]
    fn low_priority_jobs_are_overtaken_only_once_they_have_waited_and_do_not_starve() {
        let now = Instant::now();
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
                order.filter(|(_, work)| matches!(work, Work::Job(_, JobPriority::Low)));
            low_priority_jobs.map(|(index, _)| index).collect::<Vec<_>>()
        };
        assert_eq!(find_indexes(SATURATED_JOB_DELAY / 2), [0, 1]);
        assert_eq!(find_indexes(SATURATED_JOB_DELAY * 2), [8, 17]);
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
