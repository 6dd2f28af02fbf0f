use clap::Parser;
use flotilla_teststore::TestStoreArgs;

/// An S3 server for tests and benchmarks. It accepts any bucket and any credentials.
#[derive(Parser)]
#[command(version)]
struct CommandLine {
    #[command(flatten)]
    args: TestStoreArgs,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    flotilla_teststore::run(CommandLine::parse().args).await
}
