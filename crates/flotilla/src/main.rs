//! The `flotilla` command.

mod dev;
mod node;
mod signals;
mod store_arguments;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A SQLite database service whose only durable state is in object storage.
#[derive(Parser)]
#[command(name = "flotilla", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a local object store and a cluster on it, for development
    Dev(dev::DevArguments),
    /// Run one node of a cluster
    Node(Box<node::NodeArguments>),
    /// Run the object store of `flotilla dev` and of the tests
    #[command(hide = true)]
    TestStore(flotilla_teststore::TestStoreArgs),
}

/// Each command builds the tokio runtime that it needs.
fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Dev(arguments) => dev::run_dev(arguments),
        Command::Node(arguments) => node::run_node(*arguments),
        Command::TestStore(arguments) => dev::run_test_store(arguments),
    }
}

fn main() -> ExitCode {
    match run_command(Arguments::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
