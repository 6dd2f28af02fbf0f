//! The `node` command.

#[derive(clap::Args)]
pub struct NodeArguments {}

pub fn run_node(_arguments: NodeArguments) -> anyhow::Result<()> {
    todo!()
}
