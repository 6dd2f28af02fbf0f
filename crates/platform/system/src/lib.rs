//! The production `Platform`, on Linux. `journal/request-path.md` explains the choice of threads.

mod clock;
mod code_pages;
mod descriptors;
mod fatal_errors;
mod foreground;
mod platform;
mod priority;
mod processor;
mod thread_cache;
mod tokio_runtime;

pub use code_pages::collapse_code_pages;
pub use descriptors::reserve_descriptors;
pub use fatal_errors::{abort_on_panic, set_abort_reporter};
pub use foreground::suspend_job_during;
pub use platform::SystemPlatform;
pub use thread_cache::{ThreadCache, disable_thread_cache, enable_thread_cache};
