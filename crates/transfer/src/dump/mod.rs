//! SQL dumps in the format of the `sqlite3` shell's `.dump` command.

mod authorizer;
mod collations;
mod decode;
pub(crate) mod definition;
mod dot_commands;
mod literal;
mod restore;
mod splitter;
mod utf16;
mod write;

pub use decode::read_text;
pub use restore::restore_dump;
pub use splitter::{Splitter, Statement};
pub use write::write_dump;
