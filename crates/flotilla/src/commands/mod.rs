//! The commands that use a running cluster or its bucket.

mod api;
mod bucket;
mod check;
mod cluster;
mod database;
mod exit;
mod export;
mod fleet;
mod import;
mod migrate;
mod output;
mod restore;
mod shell;
mod spool;
mod token;
mod top;

use anyhow::{Result, bail};

use api::ApiArguments;
pub use bucket::{
    BucketArguments, BucketExportArguments, RecoveryArguments, RepairArguments, VerifyArguments,
    export_from_bucket, list_bucket, recover_cluster, repair_bucket, verify_bucket,
};
pub use exit::{EXIT_CODE_HELP, report_error};

#[derive(clap::Subcommand)]
pub enum ClientCommand {
    /// Create, list, delete, import, export, fork and restore databases
    Db {
        #[command(subcommand)]
        command: database::DatabaseCommand,
        #[command(flatten)]
        api: ApiArguments,
    },
    /// Create and revoke the tokens of a database
    Token {
        #[command(subcommand)]
        command: token::TokenCommand,
        #[command(flatten)]
        api: ApiArguments,
    },
    /// Run SQL interactively, from an argument or from standard input
    Shell(shell::ShellArguments),
    /// Show the cluster's nodes and their shards
    Status(ApiArguments),
    /// Show the busiest databases, with their running and slowest statements
    Top(ApiArguments),
    /// Move all databases off the node at --url, which then exits
    Drain(cluster::DrainArguments),
}

/// The pragmas, besides those of `get_default_setting`, that outlast a transaction and write nothing. Each is 0 at first.
const CONNECTION_PRAGMAS: &[&str] = &["analysis_limit", "cell_size_check", "secure_delete"];

pub fn run_client_command(command: ClientCommand) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        match command {
            ClientCommand::Db { command, api } => {
                database::run_database_command(command, &api).await
            }
            ClientCommand::Token { command, api } => token::run_token_command(command, &api).await,
            ClientCommand::Shell(arguments) => shell::run_shell(arguments).await,
            ClientCommand::Status(api) => cluster::print_status(&api).await,
            ClientCommand::Top(api) => top::print_activity(&api).await,
            ClientCommand::Drain(arguments) => cluster::drain_node(arguments).await,
        }
    });
    // A thread may still be blocked on standard input.
    runtime.shutdown_background();
    result
}

pub fn print_completions(shell: clap_complete::Shell, mut command: clap::Command) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut command, "flotilla", &mut script);
    output::print_line(String::from_utf8(script)?)
}

/// Drops `work` on SIGINT or SIGTERM, so that it deletes its temporary files.
async fn run_until_signal<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let mut signals = crate::signals::StopSignals::register()?;
    tokio::select! {
        result = work => result,
        () = signals.wait_for_signal() => bail!(exit::Failure::Interrupted),
    }
}
