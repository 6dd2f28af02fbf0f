//! The production `Platform`, on Linux. `journal/request-path.md` explains the choice of threads.

mod clock;
mod descriptors;
mod foreground;
mod platform;
mod priority;
mod thread_cache;
mod tokio_runtime;

pub use descriptors::reserve_descriptors;
pub use foreground::suspend_job_during;
pub use platform::SystemPlatform;
pub use thread_cache::{ThreadCache, disable_thread_cache, enable_thread_cache};

const PANIC_MESSAGE_TIMEOUT_SECONDS: u32 = 10;

/// Makes a panic on any thread end the process. A node whose task has died may hold inconsistent
/// state and still answer pings, whereas the shards of a dead node are taken over.
pub fn abort_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic_info| {
        // The message blocks if standard error is not read. SIGALRM then ends the process.
        #[expect(unsafe_code, reason = "neither std nor rustix wraps alarm")]
        // SAFETY: `alarm` has no preconditions.
        unsafe {
            libc::alarm(PANIC_MESSAGE_TIMEOUT_SECONDS)
        };
        print_panic(panic_info);
        std::process::abort();
    }));
}
