//! The exit codes of all commands.

use std::process::ExitCode;

pub const EXIT_CODE_HELP: &str = "\
Exit codes:
  0  success
  1  failure; a refused request has had no effect
  2  invalid arguments
  3  the outcome of a write is unknown, or could not be printed
  4  `verify`, `repair` or `db check` found damage, or an archive has a gap";

/// The errors, or their contexts, that have an exit code of their own.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("the outcome is unknown, so check whether the change was made")]
    OutcomeUnknown,
    #[error("the change was made, but its result is lost")]
    ResultLost,
    #[error("the bucket is damaged; problems: {0}")]
    BucketDamaged(usize),
    #[error("{0} of the databases are damaged")]
    DatabasesDamaged(usize),
    #[error("a gap in the archive may leave {0} shards at an earlier state")]
    ArchiveGaps(usize),
    #[error("interrupted")]
    Interrupted,
    /// The reader of standard output, such as `head`, has exited.
    #[error("standard output is closed")]
    OutputClosed,
}

pub fn report_error(error: &anyhow::Error) -> ExitCode {
    // The last two are the codes that a shell reports for SIGINT and SIGPIPE.
    let code = match error.downcast_ref() {
        None => 1,
        Some(Failure::OutcomeUnknown | Failure::ResultLost) => 3,
        Some(
            Failure::BucketDamaged(_) | Failure::DatabasesDamaged(_) | Failure::ArchiveGaps(_),
        ) => 4,
        Some(Failure::Interrupted) => 130,
        Some(Failure::OutputClosed) => return ExitCode::from(141),
    };
    eprintln!("error: {error:#}");
    ExitCode::from(code)
}
