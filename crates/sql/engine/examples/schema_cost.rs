//! Measures the engine's CPU time for a point query by the size and the variety of the schemas, on volumes in
//! memory: `cargo run --release -p flotilla-engine --example schema_cost [NAME_FILTER]`.

#[allow(dead_code)]
#[path = "../tests/engine/support/volume.rs"]
mod volume;

use std::sync::Arc;
use std::time::Duration;

use flotilla_engine::{Access, Endpoint, Engine, EngineConfig, SqlRequest};
use flotilla_runtime::{Pool, Runtime};
use flotilla_system::SystemPlatform;
use futures::future::join_all;
use rand::RngExt;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};

use crate::volume::MemoryVolume;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const CLIENT_COUNT: usize = 8;
/// Small pages keep 2,000 volumes of 300 tables and indexes within memory.
const PAGE_BYTES: u32 = 1024;

#[derive(Clone, Copy, Debug)]
enum Variety {
    /// All databases ran the same migration while they were empty.
    EqualFiles,
    /// The same migration, with rows inserted in between.
    DifferentRootPages,
    DifferentSchemas,
}

#[derive(Clone, Copy, Debug)]
struct Scenario {
    database_count: usize,
    table_count: usize,
    variety: Variety,
}

/// Returns the SQL of tables with eight columns and two indexes each.
fn build_schema(scenario: Scenario, database_index: usize) -> String {
    let (name_suffix, filler_pages) = match scenario.variety {
        Variety::EqualFiles => (0, 0),
        Variety::DifferentRootPages => (0, database_index % 50),
        Variety::DifferentSchemas => (database_index, 0),
    };
    let filler_bytes = filler_pages * PAGE_BYTES as usize;
    let mut sql = format!(
        "BEGIN; CREATE TABLE filler_{name_suffix}(content);
         INSERT INTO filler_{name_suffix} VALUES (zeroblob({filler_bytes}));"
    );
    for index in 0..scenario.table_count {
        sql += &format!(
            "CREATE TABLE table_{index}(id INTEGER PRIMARY KEY, owner_id INTEGER NOT NULL, title TEXT, body TEXT, \
                 status TEXT DEFAULT 'new', amount REAL, created_at TEXT, updated_at TEXT);
             CREATE INDEX table_{index}_owner ON table_{index}(owner_id);
             CREATE INDEX table_{index}_status ON table_{index}(status, created_at);
             INSERT INTO table_{index}(owner_id, title) VALUES (1, 'title');"
        );
    }
    sql + "COMMIT"
}

async fn execute(engine: &Arc<Engine>, volume: &Arc<MemoryVolume>, request: Value) {
    let request = SqlRequest {
        options: Endpoint::Pipeline.into(),
        access: Access::ReadWrite,
        body: format!(r#"{{"requests":[{request},{{"type":"close"}}]}}"#).into(),
        abandonment: Default::default(),
    };
    let outcome = engine.execute(volume.clone(), request, volume.create_committer(), || ()).await;
    let body = outcome.expect("the request was refused").response.expect("the request failed");
    assert!(body.starts_with(br#"{"results":[{"type":"ok""#), "{body:?}");
}

fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("the time is positive")
}

/// Runs `function` with each index below `count`, on `CLIENT_COUNT` tasks.
async fn run_clients<F: Future<Output = ()> + Send>(
    runtime: &Runtime,
    count: usize,
    function: impl Fn(usize) -> F + Clone + Send + 'static,
) {
    let start_client = |client_index| {
        let function = function.clone();
        runtime.run_on(Pool::Foreground, async move {
            for index in (client_index..count).step_by(CLIENT_COUNT) {
                function(index).await;
            }
        })
    };
    join_all((0..CLIENT_COUNT).map(start_client)).await;
}

async fn run_scenario(runtime: Runtime, scenario: Scenario) {
    let Scenario { database_count, table_count, .. } = scenario;
    let volumes: Arc<[_]> =
        (0..database_count).map(|id| MemoryVolume::new(id as u128, PAGE_BYTES)).collect();
    let config = EngineConfig { statement_timeout: Duration::from_secs(600), ..Default::default() };
    let setup_runtime = runtime.create_child();
    let context = (Engine::start(setup_runtime.clone(), config.clone()), volumes.clone());
    let create_schema = move |index: usize| {
        let (engine, volumes) = context.clone();
        let request = json!({"type": "sequence", "sql": build_schema(scenario, index)});
        async move { execute(&engine, &volumes[index], request).await }
    };
    run_clients(&runtime, database_count, create_schema).await;
    setup_runtime.cancel();

    let engine = Engine::start(runtime.clone(), config);
    let context = (engine.clone(), volumes);
    let query_row = move |_| {
        let (engine, volumes) = context.clone();
        let mut rng = rand::rng();
        let index = rng.random_range(0..database_count);
        let sql = format!("SELECT * FROM table_{} WHERE id = ?", rng.random_range(0..table_count));
        let statement = json!({"sql": sql, "args": [{"type": "integer", "value": "1"}]});
        async move {
            execute(&engine, &volumes[index], json!({"type": "execute", "stmt": statement})).await
        }
    };
    let query_count = 50 * database_count.max(100);
    run_clients(&runtime, query_count, query_row.clone()).await;
    let start_cpu_time = get_cpu_time();
    run_clients(&runtime, query_count, query_row).await;
    println!(
        "{:<85} {:>8.1} µs CPU per query {:>5} MiB",
        format!("{scenario:?}"),
        (get_cpu_time() - start_cpu_time).as_secs_f64() * 1e6 / query_count as f64,
        engine.get_memory_bytes() >> 20,
    );
    runtime.cancel();
}

fn main() -> std::io::Result<()> {
    use Variety::{DifferentRootPages, DifferentSchemas, EqualFiles};
    let filter = std::env::args().nth(1).unwrap_or_default();
    let platform = SystemPlatform::with_core_count(8)?;
    for (database_count, table_count, variety) in [
        (2000, 2, EqualFiles),
        (2000, 2, DifferentSchemas),
        (2000, 100, EqualFiles),
        (2000, 100, DifferentRootPages),
        (2000, 100, DifferentSchemas),
        (1, 3000, EqualFiles),
    ] {
        let scenario = Scenario { database_count, table_count, variety };
        if format!("{scenario:?}").contains(&filter) {
            platform.run_main(run_scenario(Runtime::new(platform.clone()), scenario));
        }
    }
    Ok(())
}
