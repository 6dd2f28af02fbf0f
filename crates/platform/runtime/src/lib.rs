//! Tasks, time and randomness. Node code uses only this interface, so that the simulator can run it.

mod cancellation;
mod memory_pressure;
pub mod mutation;
mod platform;
mod runtime;
mod timeout;

pub use cancellation::{CancellationToken, UntilCancelled};
pub use memory_pressure::{MemoryPressure, get_memory_pressure, set_memory_pressure};
pub use platform::{EvictionClass, JobInterruption, Platform, Pool};
pub use runtime::Runtime;
