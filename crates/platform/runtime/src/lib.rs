//! Tasks, time and randomness. Node code uses only this interface, so that the simulator can run it.

mod cancellation;
pub mod mutation;
mod platform;
mod runtime;
mod timeout;

pub use cancellation::{CancellationToken, UntilCancelled};
pub use platform::{Platform, Pool};
pub use runtime::Runtime;
