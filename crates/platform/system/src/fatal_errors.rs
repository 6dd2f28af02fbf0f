//! Ends the process after a panic, and reports what a thread was doing when it got a fatal signal.

#![expect(unsafe_code, reason = "neither std nor rustix wraps alarm and sigaction")]

use std::ffi::c_int;
use std::fmt::Write;

use arrayvec::ArrayString;
use flotilla_runtime::format_current_work;

/// A message blocks if standard error is not read. SIGALRM then ends the process.
const MESSAGE_TIMEOUT_SECONDS: u32 = 10;
const FATAL_SIGNALS: [(c_int, &str); 5] = [
    (libc::SIGSEGV, "SIGSEGV"),
    (libc::SIGBUS, "SIGBUS"),
    (libc::SIGILL, "SIGILL"),
    (libc::SIGFPE, "SIGFPE"),
    (libc::SIGABRT, "SIGABRT"),
];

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
            action.sa_flags = libc::SA_ONSTACK | libc::SA_RESETHAND;
            libc::sigaction(signal, &action, std::ptr::null_mut());
        }
    }
}

/// The signal has its default action again, which ends the process once this handler returns.
extern "C" fn report_fatal_signal(signal: c_int) {
    let name =
        FATAL_SIGNALS.iter().find(|(number, _)| *number == signal).map_or("", |(_, name)| name);
    let mut message = ArrayString::<512>::new();
    // A full buffer only shortens the message.
    _ = write!(message, "error: the node got the fatal signal {name}")
        .and_then(|()| format_current_work(&mut message));
    _ = message.try_push('\n');
    // SAFETY: These functions are async-signal-safe, and `message` has that length.
    unsafe {
        libc::alarm(MESSAGE_TIMEOUT_SECONDS);
        libc::write(libc::STDERR_FILENO, message.as_ptr().cast(), message.len());
        libc::raise(signal);
    }
}
