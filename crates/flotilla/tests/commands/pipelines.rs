//! Commands whose output is the input of another.

use std::process::Stdio;

use futures::future::join_all;

use crate::harness::{BINARY, Harness, Outcome, format_items_sql};

#[tokio::test(flavor = "multi_thread")]
async fn more_pipelines_than_transfer_slots_do_not_block_each_other() {
    let harness = Harness::start(1).await;
    // Larger than the buffers between an export and its reader.
    harness.create_file("app.db", &format_items_sql(70_000));
    harness.run_command("db import app app.db").await.expect_success();
    let exports =
        Vec::from_iter((0..6).map(|_| harness.spawn_command("db export app - --format sqlite")));
    // The exports take their slots first.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let pipelines = exports.into_iter().enumerate().map(async |(index, mut export)| {
        let pipe: Stdio = export.stdout.take().unwrap().try_into().unwrap();
        let mut import = harness.build_command(BINARY);
        import.args(["db", "import", &format!("copy-{index}"), "-"]).stdin(pipe);
        Outcome::wait_for_process(import.spawn().unwrap()).await.expect_success();
        Outcome::wait_for_process(export).await.expect_success();
    });
    join_all(pipelines).await;
}
