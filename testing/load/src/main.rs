use std::process::ExitCode;

use mimalloc::sys::mi_option_purge_delay;

/// glibc's allocator takes a sixth of the generator's CPU time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NEVER_PURGE: i64 = -1;

fn main() -> ExitCode {
    // Memory that returns to the kernel is faulted in again, which delays a timing thread.
    mimalloc::option_set(mi_option_purge_delay, NEVER_PURGE);
    run_generator()
}

#[tokio::main]
async fn run_generator() -> ExitCode {
    let result = tokio::select! {
        result = flotilla_load::execute_command_line(std::env::args_os()) => result,
        _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("interrupted")),
    };
    match result {
        Ok(report) => {
            print!("{report}");
            ExitCode::from(u8::from(report.violations.count > 0))
        }
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}
