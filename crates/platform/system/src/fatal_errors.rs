//! Ends the process after a panic, and reports what a thread was doing when it got a fatal signal.

#![expect(unsafe_code, reason = "neither std nor rustix wraps alarm and sigaction")]

use std::ffi::c_int;
use std::fmt::Write;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use arrayvec::ArrayString;
use flotilla_runtime::{WorkSubject, format_current_work, get_work_subject};

/// A message blocks if standard error is not read. SIGALRM then ends the process.
const MESSAGE_TIMEOUT_SECONDS: u32 = 10;
/// The process waits for its report for up to this many intervals, which delays the takeover.
const REPORT_CHECK_COUNT: u32 = 300;
const REPORT_CHECK_INTERVAL: Duration = Duration::from_millis(5);
const FATAL_SIGNALS: [(c_int, &str); 5] = [
    (libc::SIGSEGV, "SIGSEGV"),
    (libc::SIGBUS, "SIGBUS"),
    (libc::SIGILL, "SIGILL"),
    (libc::SIGFPE, "SIGFPE"),
    (libc::SIGABRT, "SIGABRT"),
];

static FAILED_SUBJECT: OnceLock<WorkSubject> = OnceLock::new();
static HAS_REPORTER: AtomicBool = AtomicBool::new(false);

/// Calls `report` on a thread of its own before the process ends, if the thread that has failed has a subject.
/// That thread stands still meanwhile, and keeps its locks.
pub fn set_abort_reporter(
    report: impl FnOnce(WorkSubject) + Send + 'static,
) -> std::io::Result<()> {
    HAS_REPORTER.store(true, Ordering::SeqCst);
    let wait_and_report = || {
        report(*FAILED_SUBJECT.wait());
        HAS_REPORTER.store(false, Ordering::SeqCst);
    };
    std::thread::Builder::new().name("abort-report".into()).spawn(wait_and_report).map(drop)
}

/// It neither allocates nor locks: `OnceLock` needs only a futex. A second thread that fails waits for the same report.
fn wait_for_report() {
    get_work_subject().inspect(|subject| _ = FAILED_SUBJECT.set(*subject));
    for _ in 0..REPORT_CHECK_COUNT {
        if FAILED_SUBJECT.get().is_some() && HAS_REPORTER.load(Ordering::SeqCst) {
            std::thread::sleep(REPORT_CHECK_INTERVAL);
        }
    }
}

/// Makes a panic on any thread end the process. A node whose task has died may hold inconsistent
/// state and still answer pings, whereas the shards of a dead node are taken over. That abort, like any
/// fatal signal, writes the thread's current work to standard error.
pub fn abort_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic_info| {
        // SAFETY: `alarm` has no preconditions.
        unsafe { libc::alarm(MESSAGE_TIMEOUT_SECONDS) };
        print_panic(panic_info);
        std::process::abort();
    }));
    for (signal, _) in FATAL_SIGNALS {
        // SAFETY: Zeros are a valid `sigaction`, and the handler is async-signal-safe. std gives each thread an
        // alternate stack, on which it also runs after a stack overflow.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = report_fatal_signal as extern "C" fn(c_int) as usize;
            action.sa_flags = libc::SA_ONSTACK;
            // Another fatal signal in the handler then has its default action.
            for (signal, _) in FATAL_SIGNALS {
                libc::sigaddset(&mut action.sa_mask, signal);
            }
            libc::sigaction(signal, &action, std::ptr::null_mut());
        }
    }
}

/// It restores the signal's default action, which ends the process once this handler returns.
extern "C" fn report_fatal_signal(signal: c_int) {
    let name =
        FATAL_SIGNALS.iter().find(|(number, _)| *number == signal).map_or("", |(_, name)| name);
    let mut message = ArrayString::<512>::new();
    // A full buffer only shortens the message.
    _ = write!(message, "error: the node got the fatal signal {name}")
        .and_then(|()| format_current_work(&mut message));
    _ = message.try_push('\n');
    wait_for_report();
    // SAFETY: These functions are async-signal-safe, and `message` has that length.
    unsafe {
        libc::alarm(MESSAGE_TIMEOUT_SECONDS);
        libc::signal(signal, libc::SIG_DFL);
        libc::write(libc::STDERR_FILENO, message.as_ptr().cast(), message.len());
        libc::raise(signal);
    }
}
