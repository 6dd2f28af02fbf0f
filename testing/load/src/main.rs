use std::process::ExitCode;

/// glibc's allocator takes a fifth of the generator's CPU time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main]
async fn main() -> ExitCode {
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
