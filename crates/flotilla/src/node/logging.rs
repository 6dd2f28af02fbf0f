use std::io::{IsTerminal, stderr};

use anyhow::{Context, Result};
use tracing_subscriber::EnvFilter;

use super::log_queue::LOG_QUEUE;

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Logs")]
pub struct LogArguments {
    /// Format of the log on standard error
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: LogFormat,

    /// A level, or levels by module, as in info,flotilla_cluster=debug
    #[arg(long, value_name = "FILTER", env = "RUST_LOG", default_value = "info")]
    log_filter: String,
}

/// Call it after `abort_on_panic`, so that the last lines precede the abort.
pub fn start_logging(arguments: &LogArguments) -> Result<()> {
    let filter = EnvFilter::try_new(&arguments.log_filter).context("--log-filter is invalid")?;
    let write_lines = || {
        loop {
            LOG_QUEUE.write_next_line(&mut stderr());
        }
    };
    std::thread::Builder::new().name("stderr".to_owned()).spawn(write_lines)?;
    let handle_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic_info| {
        LOG_QUEUE.flush_lines_after_panic();
        handle_panic(panic_info);
    }));
    // The subscriber would report its own errors directly to standard error.
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(&LOG_QUEUE)
        .log_internal_errors(false);
    match arguments.log_format {
        LogFormat::Text => builder.with_ansi(stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    Ok(())
}
