//! The limits on a node's memory, without I/O or clocks. A `MemoryPlan` gives each `MemoryPool` its size.
//!
//! The `WriteBudget` is one limit on all that commits retain. Every retained page, record and receipt holds a `Charge`
//! on its database's `Account`, and returns it on drop. A page therefore counts for as long as any version or reader refers to it.

mod account;
mod budget;
mod buffers;
mod limits;
mod plan;
mod pool;
#[cfg(test)]
mod tests;

pub use account::{Account, Charge, Kind};
pub use budget::{Admission, Demand, WriteBudget};
pub use buffers::{BufferPool, BufferReservation, ORDINARY_BUFFER_BYTES, attach_reservation};
pub use plan::{MemoryOptions, MemoryPlan, fixed, get_memory_plan};
pub use pool::{MemoryPool, Priority};
