//! Tasks, time and randomness. Node code uses only this interface, so that the simulator can run it.

mod cancellation;
mod current_work;
mod fault_injection;
mod memory_pressure;
pub mod mutation;
mod platform;
mod prefetch;
mod runtime;
mod timeout;
mod work_subject;

pub use cancellation::{CancellationToken, UntilCancelled};
pub use current_work::{WorkFormatter, format_current_work, set_current_work};
pub use fault_injection::inject_fault;
pub use memory_pressure::{
    MemoryPressure, ProcessMemory, get_memory_pressure, is_memory_exhausted, release_thread_memory,
    set_memory_pressure, set_process_memory,
};
pub use platform::{EvictionClass, JobInterruption, Platform, Pool, ProcessorTimes};
pub use prefetch::prefetch_on_poll;
pub use runtime::Runtime;
pub use work_subject::{WorkSubject, get_work_subject, set_work_subject};
