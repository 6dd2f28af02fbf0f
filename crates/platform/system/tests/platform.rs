use std::os::unix::process::ExitStatusExt;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Barrier};
use std::time::{Duration, Instant};

use flotilla_runtime::{CancellationToken, EvictionClass, JobInterruption, Pool, Runtime};
use flotilla_system::{SystemPlatform, abort_on_panic};
use futures::future::join_all;
use parking_lot::Mutex;
use rustix::process::Signal;
use tokio::sync::{Semaphore, mpsc, oneshot};

const TIMEOUT: Duration = Duration::from_secs(60);

/// Runs `test` on a platform for 2 cores: 2 slots for short jobs and 1 permit for long jobs.
fn run_test(test: impl AsyncFnOnce(Runtime)) {
    let platform = SystemPlatform::with_core_count(2).unwrap();
    let runtime = Runtime::new(platform.clone());
    platform.run_main(runtime.run_with_timeout(TIMEOUT, test(runtime.clone()))).expect("timeout");
}

/// Returns the calling thread's nice value and whether it has the policy `SCHED_BATCH`.
fn get_priority() -> (i32, bool) {
    let status = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    let fields: Vec<_> = status.rsplit_once(") ").unwrap().1.split(' ').collect();
    (fields[16].parse().unwrap(), fields[38] == "3")
}

fn compute_until_demoted(runtime: &Runtime) {
    while !get_priority().1 {
        runtime.yield_blocking();
    }
}

#[test]
fn only_background_tasks_are_preemptible_and_no_pool_has_a_lower_weight() {
    run_test(async |runtime| {
        let (nice_value, _) = get_priority();
        for pool in [Pool::Foreground, Pool::Log, Pool::Background] {
            let expected = (nice_value, pool == Pool::Background);
            assert_eq!(runtime.run_on(pool, async { get_priority() }).await, expected);
        }
    });
}

#[test]
fn tasks_and_timers_advance_beside_jobs_that_never_yield() {
    run_test(async |runtime| {
        let is_stopped = Arc::new(AtomicBool::new(false));
        for _ in 0..4 {
            let is_stopped = is_stopped.clone();
            runtime.spawn_blocking(Box::new(move || while !is_stopped.load(SeqCst) {}));
        }
        for _ in 0..20 {
            runtime.run_on(Pool::Foreground, runtime.sleep(Duration::from_millis(1))).await;
        }
        is_stopped.store(true, SeqCst);
    });
}

#[test]
fn timers_and_jobs_advance_beside_tasks_that_are_always_ready() {
    run_test(async |runtime| {
        for _ in 0..8 {
            runtime.spawn(Pool::Foreground, async {
                let permits = Semaphore::new(1);
                while permits.acquire().await.is_ok() {}
            });
        }
        runtime.sleep(Duration::from_millis(5)).await;
        runtime.run_blocking(|| ()).await;
        runtime.cancel();
    });
}

#[test]
fn job_is_not_demoted_for_time_in_which_it_does_not_run() {
    run_test(async |runtime| {
        let inner = runtime.clone();
        let job = move || {
            inner.yield_blocking();
            std::thread::sleep(Duration::from_millis(100));
            inner.yield_blocking();
            get_priority().1
        };
        assert!(!runtime.run_blocking(job).await);
    });
}

#[test]
fn sleeps_last_at_least_their_duration_in_tasks_and_jobs() {
    async fn check_sleeps(runtime: &Runtime) {
        for duration in [0, 300, 3000].map(Duration::from_micros) {
            let start_time = runtime.get_monotonic_time();
            runtime.sleep(duration).await;
            runtime.sleep_precisely(duration).await;
            assert!(runtime.get_elapsed_time(start_time) >= 2 * duration);
        }
    }
    run_test(async |runtime| {
        let inner = runtime.clone();
        runtime.run_on(Pool::Log, async move { check_sleeps(&inner).await }).await;
        let inner = runtime.clone();
        runtime.run_blocking(move || inner.block_on(check_sleeps(&inner))).await.unwrap();
        std::thread::spawn(move || runtime.block_on(check_sleeps(&runtime))).join().unwrap();
    });
}

#[test]
fn every_job_runs_once_under_contention() {
    run_test(async |runtime| {
        let run_count = Arc::new(AtomicUsize::new(0));
        let submitters = (0..32).map(|_| {
            let (inner, run_count) = (runtime.clone(), run_count.clone());
            runtime.run_on(Pool::Foreground, async move {
                for index in 0..500 {
                    let (job_runtime, run_count) = (inner.clone(), run_count.clone());
                    let job = move || {
                        if index % 50 == 0 {
                            job_runtime.block_on(job_runtime.sleep(Duration::from_millis(1)));
                        }
                        run_count.fetch_add(1, SeqCst);
                    };
                    inner.run_blocking(job).await;
                }
            })
        });
        join_all(submitters).await;
        assert_eq!(run_count.load(SeqCst), 32 * 500);
    });
}

#[test]
fn blocked_jobs_do_not_prevent_the_job_that_unblocks_them() {
    run_test(async |runtime| {
        let permits = Arc::new(Semaphore::new(0));
        let jobs = (0..=200).map(|index| {
            let (inner, permits) = (runtime.clone(), permits.clone());
            runtime.run_blocking(move || match index {
                200 => permits.add_permits(200),
                _ => inner.block_on(permits.acquire()).unwrap().unwrap().forget(),
            })
        });
        join_all(jobs).await;
        assert_eq!(permits.available_permits(), 0);
    });
}

#[test]
fn jobs_that_never_yield_lose_their_slots() {
    run_test(async |runtime| {
        let barrier = Arc::new(Barrier::new(20));
        let jobs = (0..20).map(|_| {
            let barrier = barrier.clone();
            runtime.run_blocking(move || barrier.wait().is_leader())
        });
        assert_eq!(join_all(jobs).await.into_iter().filter(|is_leader| *is_leader).count(), 1);
    });
}

/// To the scheduler, these jobs equal those that wait for a core. At most 34 start in each 250 ms.
#[test]
fn jobs_without_progress_get_further_threads_slowly() {
    run_test(async |runtime| {
        let (barrier, start_time) = (Arc::new(Barrier::new(110)), Instant::now());
        let jobs = (0..110).map(|_| {
            let barrier = barrier.clone();
            runtime.run_blocking(move || barrier.wait())
        });
        join_all(jobs).await;
        assert!(start_time.elapsed() >= Duration::from_millis(750));
    });
}

#[test]
fn short_jobs_never_inherit_a_low_priority() {
    run_test(async |runtime| {
        let inner = runtime.clone();
        let submitter = runtime.run_on(Pool::Background, async move {
            for _ in 0..9 {
                let job_runtime = inner.clone();
                let job = move || {
                    let (_, is_demoted) = get_priority();
                    compute_until_demoted(&job_runtime);
                    is_demoted
                };
                if inner.run_blocking(job).await {
                    return false;
                }
            }
            true
        });
        assert!(submitter.await, "a job started as a long job");
    });
}

#[test]
fn endless_jobs_all_advance_and_let_other_jobs_finish() {
    run_test(async |runtime| {
        let is_stopped = Arc::new(AtomicBool::new(false));
        let (progress_sender, mut progress) = mpsc::channel(20);
        for _ in 0..20 {
            let (inner, is_stopped) = (runtime.clone(), is_stopped.clone());
            let progress_sender = progress_sender.clone();
            runtime.spawn_blocking(Box::new(move || {
                compute_until_demoted(&inner);
                progress_sender.try_send(()).unwrap();
                while !is_stopped.load(SeqCst) {
                    inner.yield_blocking();
                }
            }));
        }
        drop(progress_sender);
        for _ in 0..20 {
            progress.recv().await.unwrap();
        }
        assert_eq!(runtime.run_blocking(|| 7).await, 7);
        let inner = runtime.clone();
        runtime.run_blocking(move || compute_until_demoted(&inner)).await;
        is_stopped.store(true, SeqCst);
        assert_eq!(progress.recv().await, None);
    });
}

#[test]
fn waiting_time_counts_the_wait_for_time_slices_of_each_job() {
    run_test(async |runtime| {
        let finished_count = Arc::new(AtomicUsize::new(0));
        let jobs = [(); 2].map(|()| {
            let (inner, finished_count) = (runtime.clone(), finished_count.clone());
            runtime.run_blocking(move || {
                while inner.get_job_waiting_time() < Duration::from_millis(8) {
                    inner.yield_blocking();
                }
                finished_count.fetch_add(1, SeqCst);
                while finished_count.load(SeqCst) < 2 {
                    inner.yield_blocking();
                }
            })
        });
        join_all(jobs).await;
        let inner = runtime.clone();
        assert_eq!(
            runtime.run_blocking(move || inner.get_job_waiting_time()).await,
            Duration::ZERO
        );
    });
}

#[test]
fn long_job_that_waits_for_a_suspended_job_does_not_deadlock() {
    run_test(async |runtime| {
        let mutex = Arc::new(Mutex::new(()));
        let (waiter_sender, mut waiter_receiver) = oneshot::channel();
        let (holder_sender, holder_receiver) = oneshot::channel();
        let (inner, held_mutex) = (runtime.clone(), mutex.clone());
        runtime.spawn_blocking(Box::new(move || {
            let _guard = held_mutex.lock();
            holder_sender.send(()).unwrap();
            while waiter_receiver.try_recv().is_err() {
                inner.yield_blocking();
            }
            let end_time = Instant::now() + Duration::from_millis(20);
            while Instant::now() < end_time {
                inner.yield_blocking();
            }
        }));
        holder_receiver.await.unwrap();
        let inner = runtime.clone();
        let waiter = move || {
            compute_until_demoted(&inner);
            inner.yield_blocking();
            waiter_sender.send(()).unwrap();
            drop(mutex.lock());
        };
        runtime.run_blocking(waiter).await;
    });
}

#[test]
fn panic_in_a_task_aborts_the_process() {
    const CHILD_VARIABLE: &str = "FLOTILLA_TEST_PANIC_CHILD";
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        abort_on_panic();
        return run_test(async |runtime| runtime.run_on(Pool::Log, async { panic!("task") }).await);
    }
    let output = std::process::Command::new(std::env::current_exe().unwrap())
        .arg("panic_in_a_task_aborts_the_process")
        .env(CHILD_VARIABLE, "1")
        .output()
        .unwrap();
    assert_eq!(output.status.signal(), Some(Signal::ABORT.as_raw()));
}

#[test]
fn panic_ends_the_process_while_standard_error_is_not_read() {
    const CHILD_VARIABLE: &str = "FLOTILLA_TEST_STALLED_PANIC_CHILD";
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        abort_on_panic();
        panic!("{}", "x".repeat(2 << 20));
    }
    let mut child = std::process::Command::new(std::env::current_exe().unwrap())
        .args(["panic_ends_the_process_while_standard_error_is_not_read", "--nocapture"])
        .env(CHILD_VARIABLE, "1")
        .stdout(std::process::Stdio::null())
        .stderr(std::process::Stdio::piped())
        .spawn()
        .unwrap();
    let deadline = Instant::now() + TIMEOUT;
    while child.try_wait().unwrap().is_none() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(50));
    }
    child.kill().unwrap();
    assert_eq!(child.wait().unwrap().signal(), Some(Signal::ALARM.as_raw()));
}

#[test]
fn process_aborts_when_tasks_block_all_foreground_threads() {
    const CHILD_VARIABLE: &str = "FLOTILLA_TEST_BLOCKED_TASKS_CHILD";
    if std::env::var_os(CHILD_VARIABLE).is_some() {
        abort_on_panic();
        let runtime = Runtime::new(SystemPlatform::with_core_count(2).unwrap());
        for _ in 0..2 {
            runtime.spawn(Pool::Foreground, async { std::thread::sleep(2 * TIMEOUT) });
        }
        std::thread::sleep(2 * TIMEOUT);
        return;
    }
    let output = std::process::Command::new(std::env::current_exe().unwrap())
        .args(["process_aborts_when_tasks_block_all_foreground_threads", "--nocapture"])
        .env(CHILD_VARIABLE, "1")
        .output()
        .unwrap();
    assert_eq!(output.status.signal(), Some(Signal::ABORT.as_raw()));
    assert!(String::from_utf8_lossy(&output.stderr).contains("have been blocked in tasks"));
}

#[test]
fn jobs_above_the_limit_on_threads_wait_for_one() {
    const MAX_JOB_COUNT: usize = 1024;
    run_test(async |runtime| {
        let (permits, start_count) = (Arc::new(Semaphore::new(0)), Arc::new(AtomicUsize::new(0)));
        let jobs = join_all((0..MAX_JOB_COUNT + 100).map(|_| {
            let (inner, permits, start_count) =
                (runtime.clone(), permits.clone(), start_count.clone());
            runtime.run_blocking(move || {
                start_count.fetch_add(1, SeqCst);
                drop(inner.block_on(permits.acquire()));
            })
        }));
        let count_starts = async {
            let mut previous_count = 0;
            while previous_count == 0 || previous_count != start_count.load(SeqCst) {
                previous_count = start_count.load(SeqCst);
                runtime.sleep(Duration::from_millis(200)).await;
            }
            permits.close();
            previous_count
        };
        let (_, blocked_count) = futures::join!(jobs, count_starts);
        assert!(blocked_count <= MAX_JOB_COUNT, "{blocked_count} jobs had threads");
    });
}

#[test]
#[should_panic(expected = "known issue: a burst of transactions is evicted")]
fn burst_of_700_stateful_jobs_completes() {
    let mut evicted_count = 0;
    run_test(async |runtime| {
        let (semaphore, mut results) = (Arc::new(Semaphore::new(0)), Vec::new());
        for _ in 0..700 {
            let (inner, semaphore) = (runtime.clone(), semaphore.clone());
            let (start_sender, has_started) = oneshot::channel();
            let (result_sender, result) = oneshot::channel();
            runtime.spawn_blocking(Box::new(move || {
                let token = CancellationToken::new();
                let eviction_class = Some(EvictionClass::Stateful);
                inner.set_job_interruption(Some(JobInterruption { token, eviction_class }));
                start_sender.send(()).unwrap();
                result_sender.send(inner.block_on(semaphore.acquire()).is_none()).unwrap();
            }));
            has_started.await.unwrap();
            results.push(result);
        }
        semaphore.add_permits(results.len());
        for is_evicted in join_all(results).await {
            evicted_count += usize::from(is_evicted.unwrap());
        }
    });
    assert_eq!(evicted_count, 0, "known issue: a burst of transactions is evicted");
}

#[test]
fn job_that_has_computed_longest_is_evicted_first_and_other_jobs_continue() {
    run_test(async |runtime| {
        let start_job = |eviction_class, run: fn(&Runtime)| {
            let (inner, token) = (runtime.clone(), CancellationToken::new());
            let interruption = JobInterruption { token: token.clone(), eviction_class };
            let (sender, has_started) = oneshot::channel();
            runtime.spawn_blocking(Box::new(move || {
                inner.set_job_interruption(Some(interruption));
                run(&inner);
                sender.send(()).unwrap();
                assert!(inner.block_on(std::future::pending::<()>()).is_none());
            }));
            async move { has_started.await.map(|()| token).unwrap() }
        };
        let pinned_token = start_job(None, compute_until_demoted).await;
        let stateful_token = start_job(Some(EvictionClass::Stateful), compute_until_demoted).await;
        let long_token = start_job(Some(EvictionClass::Restartable), compute_until_demoted).await;
        let mut blocked_tokens = Vec::new();
        // Together they exceed the limit on threads, so they all start only if most are evicted.
        for _ in 0..1500 {
            blocked_tokens.push(start_job(Some(EvictionClass::Restartable), |_| ()).await);
        }
        assert!(long_token.is_cancelled() && !pinned_token.is_cancelled());
        assert!(!blocked_tokens[0].is_cancelled() && !stateful_token.is_cancelled());
        for _ in 0..1500 {
            start_job(Some(EvictionClass::Stateful), |_| ()).await;
        }
        assert!(stateful_token.is_cancelled() && !blocked_tokens[0].is_cancelled());
        runtime.cancel();
    });
}
