//! The `dev` command.

#[derive(clap::Args)]
pub struct DevArguments {}

pub fn run_dev(_arguments: DevArguments) -> anyhow::Result<()> {
    todo!()
}
