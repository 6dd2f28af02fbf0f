//! One node incarnation: routes each request to the owner of its database and executes it there.

mod api;
mod config;
mod node;

pub use api::*;
pub use config::NodeConfig;
pub use node::{Node, NodeServices, StartError, open_cluster};
