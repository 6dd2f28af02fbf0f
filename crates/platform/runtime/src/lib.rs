//! Tasks, time and randomness. Node code uses only this interface, so that the simulator can run it.

pub mod mutation;
mod platform;
mod runtime;

pub use platform::{Platform, Pool};
pub use runtime::Runtime;
