//! The write budget: one limit on all that commits retain, without I/O or clocks.
//!
//! Every retained page, record and receipt holds a `Charge` on its database's `Account`, and returns it
//! on drop. A page therefore counts for as long as any version or reader refers to it.

mod account;
mod budget;
mod limits;
#[cfg(test)]
mod tests;

pub use account::{Account, Charge, Kind};
pub use budget::{Admission, Demand, WriteBudget};
