//! Measures the engine alone, on volumes in memory: `cargo run --release -p flotilla-engine --example
//! commit_cost`. The figures include JSON, base64, the thread handoff and SQLite, but no log.

#[allow(dead_code)]
#[path = "../tests/engine/support/volume.rs"]
mod volume;

use std::sync::Arc;
use std::time::{Duration, Instant};

use base64::Engine as _;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use flotilla_engine::{Access, Endpoint, Engine, EngineConfig, SqlRequest};
use flotilla_runtime::{Pool, Runtime};
use flotilla_system::SystemPlatform;
use futures::future::join_all;
use rand::Rng;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};

use crate::volume::MemoryVolume;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SCHEMA: &str = "CREATE TABLE items(id INTEGER PRIMARY KEY, rank, time, payload);
    CREATE INDEX items_rank ON items(rank); CREATE INDEX items_time ON items(time)";
const INSERT: &str = "INSERT INTO items VALUES (NULL, random() % 1000, unixepoch(), ?)";

fn build_body(request: Value) -> Bytes {
    json!({"requests": [request, {"type": "close"}]}).to_string().into()
}

/// Returns one transaction of `row_count` inserts, with the conditions that JavaScript clients add.
fn build_transaction(row_count: usize, payload_bytes: usize) -> Bytes {
    let mut payload = vec![0; payload_bytes];
    rand::rng().fill_bytes(&mut payload);
    let insert =
        json!({"sql": INSERT, "args": [{"type": "blob", "base64": STANDARD.encode(payload)}]});
    if row_count == 1 {
        return build_body(json!({"type": "execute", "stmt": insert}));
    }
    let statements = std::iter::repeat_n(insert, row_count).chain([json!({"sql": "COMMIT"})]);
    let build_step =
        |(index, statement)| json!({"condition": {"type": "ok", "step": index}, "stmt": statement});
    let begin = json!({"stmt": {"sql": "BEGIN IMMEDIATE"}});
    let steps: Value =
        std::iter::once(begin).chain(statements.enumerate().map(build_step)).collect();
    build_body(json!({"type": "batch", "batch": {"steps": steps}}))
}

async fn execute(engine: &Arc<Engine>, volume: &Arc<MemoryVolume>, body: Bytes) {
    let request = SqlRequest {
        options: Endpoint::Pipeline.into(),
        access: Access::ReadWrite,
        body,
        abandonment: Default::default(),
    };
    let outcome = engine.execute(volume.clone(), request, volume.create_committer(), || ()).await;
    let confirmation = outcome.expect("the request was refused").condition.confirmation;
    assert_eq!(confirmation, flotilla_engine::Confirmation::None, "it did not commit");
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("the time is positive")
}

struct Scenario {
    name: &'static str,
    database_count: usize,
    client_count: usize,
    commit_count: usize,
    body: Bytes,
}

async fn run_scenario(runtime: Runtime, scenario: Scenario) {
    let Scenario { name, database_count, client_count, commit_count, body } = scenario;
    let engine = Engine::start(runtime.clone(), EngineConfig::default());
    let volumes: Arc<[_]> =
        (0..database_count).map(|id| MemoryVolume::new(id as u128, 4096)).collect();
    for volume in &*volumes {
        execute(&engine, volume, build_body(json!({"type": "sequence", "sql": SCHEMA}))).await;
    }
    let (start_time, start_cpu_time) = (Instant::now(), get_cpu_time());
    let start_client = |client_index| {
        let (engine, volumes, body) = (engine.clone(), volumes.clone(), body.clone());
        runtime.run_on(Pool::Foreground, async move {
            for index in (client_index..commit_count).step_by(client_count) {
                execute(&engine, &volumes[index % database_count], body.clone()).await;
            }
        })
    };
    join_all((0..client_count).map(start_client)).await;
    println!(
        "{name:<40} {:>7.0} commits/s {:>7.0} µs CPU per commit {:>5} KiB per database",
        commit_count as f64 / start_time.elapsed().as_secs_f64(),
        (get_cpu_time() - start_cpu_time).as_secs_f64() * 1e6 / commit_count as f64,
        engine.get_memory_bytes() / database_count / 1024,
    );
    runtime.cancel();
}

fn main() -> std::io::Result<()> {
    let platform = SystemPlatform::with_core_count(8)?;
    for (name, database_count, client_count, commit_count, body) in [
        ("4 KiB insert, 2,000 databases", 2000, 32, 100_000, build_transaction(1, 4096)),
        ("12 inserts of 384 B, 2,000 databases", 2000, 32, 100_000, build_transaction(12, 384)),
        ("4 KiB insert, 1 database", 1, 32, 10_000, build_transaction(1, 4096)),
        ("4 KiB insert, 1 database, 1 client", 1, 1, 10_000, build_transaction(1, 4096)),
        ("10 MB import of 2,200 inserts", 10, 1, 10, build_transaction(2200, 4600)),
    ] {
        let scenario = Scenario { name, database_count, client_count, commit_count, body };
        platform.run_main(run_scenario(Runtime::new(platform.clone()), scenario));
    }
    Ok(())
}
