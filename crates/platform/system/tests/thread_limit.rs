//! This test changes its process's user and limits, so it has a binary of its own.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use flotilla_runtime::{Pool, Runtime};
use flotilla_system::SystemPlatform;
use rustix::process::{Resource, Rlimit, getrlimit, getuid, setrlimit};
use tokio::sync::Semaphore;

const TIMEOUT: Duration = Duration::from_secs(10);
const JOB_COUNT: usize = 50;

/// `RLIMIT_NPROC` does not apply to root.
#[expect(unsafe_code)]
fn drop_privileges() {
    // SAFETY: `setuid` has no preconditions.
    assert!(!getuid().is_root() || unsafe { libc::setuid(65_534) } == 0);
}

#[test]
fn tasks_and_timers_advance_while_no_thread_can_start() {
    drop_privileges();
    let runtime = Runtime::new(SystemPlatform::with_core_count(2).unwrap());
    let (permits, (start_sender, starts)) = (Arc::new(Semaphore::new(0)), mpsc::channel());
    let spawn_blocked_jobs = || {
        for _ in 0..JOB_COUNT {
            let (job_runtime, permits, sender) =
                (runtime.clone(), permits.clone(), start_sender.clone());
            runtime.spawn_blocking(Box::new(move || {
                sender.send(()).unwrap();
                job_runtime.block_on(permits.acquire());
            }));
        }
    };
    let wait_for_starts = || (0..JOB_COUNT).for_each(|_| starts.recv_timeout(TIMEOUT).unwrap());
    spawn_blocked_jobs();
    wait_for_starts();

    let original_limit = getrlimit(Resource::Nproc);
    setrlimit(Resource::Nproc, Rlimit { current: Some(0), ..original_limit }).unwrap();
    assert!(std::thread::Builder::new().spawn(|| ()).is_err());
    spawn_blocked_jobs();
    let ((sender, receiver), task_runtime) = (mpsc::channel(), runtime.clone());
    runtime.spawn(Pool::Foreground, async move {
        task_runtime.sleep(Duration::from_millis(300)).await;
        sender.send(()).unwrap();
    });
    receiver.recv_timeout(TIMEOUT).expect("jobs hold every thread");

    // The queued jobs start once the limit is lifted, although no job has ended.
    setrlimit(Resource::Nproc, original_limit).unwrap();
    wait_for_starts();
    permits.close();
}
