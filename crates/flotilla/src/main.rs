//! The `flotilla` command.

mod allocator;
mod commands;
mod dev;
mod node;
mod signals;
mod store_arguments;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};

/// A SQLite database service whose only durable state is in object storage.
#[derive(Parser)]
#[command(name = "flotilla", version, after_help = commands::EXIT_CODE_HELP)]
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
    #[command(flatten)]
    Client(commands::ClientCommand),
    /// Export a database from the bucket or an archive alone, without a node
    Export(commands::BucketExportArguments),
    /// Check the references and checksums of a bucket or an archive, without a node
    Verify(commands::VerifyArguments),
    /// List the databases in a bucket or an archive, without a node
    List(commands::BucketArguments),
    /// Rebuild a cluster from its archive, in a new prefix
    Restore(commands::RecoveryArguments),
    /// Report or give up the records that damaged objects held, so that their shards serve again
    Repair(commands::RepairArguments),
    /// Print a shell's completion script
    #[command(after_help = "Example:\n  source <(flotilla completions bash)")]
    Completions { shell: clap_complete::Shell },
    /// Run the object store of `flotilla dev` and of the tests
    #[command(hide = true)]
    TestStore(flotilla_teststore::TestStoreArgs),
}

/// Each command builds the tokio runtime that it needs.
fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let result = match command {
        Command::Dev(arguments) => dev::run_dev(arguments),
        Command::Node(arguments) => {
            let memory_plan = arguments.tuning.create_memory_plan()?;
            memory_plan.install();
            allocator::start_memory_monitor(memory_plan.bound_bytes)?;
            return node::run_node(*arguments);
        }
        Command::Client(command) => commands::run_client_command(command),
        Command::Export(arguments) => commands::export_from_bucket(&arguments),
        Command::Verify(arguments) => commands::verify_bucket(&arguments),
        Command::List(arguments) => commands::list_bucket(&arguments),
        Command::Restore(arguments) => commands::recover_cluster(&arguments),
        Command::Repair(arguments) => commands::repair_bucket(&arguments),
        Command::Completions { shell } => commands::print_completions(shell, Arguments::command()),
        Command::TestStore(arguments) => dev::run_test_store(arguments),
    };
    result.map(|()| ExitCode::SUCCESS)
}

fn main() -> ExitCode {
    allocator::configure_allocator();
    run_command(Arguments::parse().command).unwrap_or_else(|error| commands::report_error(&error))
}
