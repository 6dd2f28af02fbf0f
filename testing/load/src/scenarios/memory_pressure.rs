//! Tenants that each try to fill one of a node's memory pools, all at once.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use clap::Args;
use flotilla_teststore::{Fault, FaultEffect};
use futures::future::join_all;
use rand::RngExt;
use serde_json::json;

use crate::client::hrana::encode_sql;
use crate::data::content::create_rng;
use crate::data::dataset::GroupSpec;
use crate::environment::Environment;
use crate::run::Run;
use crate::run::recorder::Class;
use crate::run::worker::Worker;

const UPDATED_DATABASE_COUNT: usize = 16;

/// What one database sends.
#[derive(Clone)]
struct Tenant {
    /// The number of rows of 4 KB in its table `large`.
    row_count: u32,
    /// Each client repeats these requests.
    requests: Vec<Bytes>,
    client_count: u64,
    interval: Duration,
    has_idempotency_keys: bool,
}

fn list_tenants() -> Vec<Tenant> {
    let create_tenant = |row_count, client_count, sql: &str| Tenant {
        row_count,
        requests: vec![encode_sql(&[sql])],
        client_count,
        interval: Duration::from_millis(100),
        has_idempotency_keys: false,
    };
    let large_writes =
        create_tenant(1, 100, "REPLACE INTO large VALUES (1, 0, randomblob(30000000))");
    let mut open_readers =
        create_tenant(20_000, 1, "UPDATE large SET body = randomblob(4000) WHERE id % 2 = 0");
    let statements = ["BEGIN", "SELECT max(id) FROM large"];
    let requests = statements.map(|sql| json!({"type": "execute", "stmt": {"sql": sql}}));
    open_readers.requests.push(json!({"requests": requests}).to_string().into());
    let large_receipts = Tenant {
        has_idempotency_keys: true,
        ..create_tenant(
            1,
            40,
            "UPDATE large SET version = version + 1 RETURNING randomblob(15000000)",
        )
    };
    let long_pattern = create_tenant(
        1,
        4,
        "SELECT hex(zeroblob(15000000)) LIKE '%' || hex(zeroblob(2000)) || 'x'",
    );
    // Its many clients keep the rate up while the store is down.
    let small_diffs = Tenant {
        interval: Duration::from_secs(50),
        ..create_tenant(1250, 50, "UPDATE large SET version = version + 1")
    };
    let mut tenants = vec![large_writes, open_readers, large_receipts, long_pattern];
    tenants.extend(std::iter::repeat_n(small_diffs, UPDATED_DATABASE_COUNT));
    tenants
}

#[derive(Args)]
pub struct MemoryPressure {
    /// Stops the store for the last part of the interference
    #[arg(long, value_parser = humantime::parse_duration)]
    outage: Option<Duration>,
}

impl MemoryPressure {
    pub fn get_group() -> GroupSpec {
        GroupSpec::new("pressure", list_tenants().len() as u32, Some(10_000))
    }

    pub async fn start(
        &self,
        run: &Arc<Run>,
        environment: &Environment,
        window: Range<Duration>,
    ) -> Result<()> {
        let worker = run.start_worker(0).await?;
        let databases = run.dataset.get_group(&Self::get_group().name);
        for (database, tenant) in databases.zip(list_tenants()) {
            worker.spawn_until_stopped(run_tenant(
                worker.clone(),
                database,
                tenant,
                window.clone(),
            ));
        }
        if let Some(outage) = self.outage {
            let store = environment.get_store_control().context("--outage needs the test store")?;
            run.sleep_until(window.end.saturating_sub(outage)).await;
            let fault = store.add_fault(Fault::new(FaultEffect::Hold)).await?;
            run.sleep_until(window.end).await;
            store.remove_fault(fault).await?;
        }
        Ok(())
    }
}

async fn run_tenant(
    worker: Arc<Worker>,
    database: u32,
    tenant: Tenant,
    window: Range<Duration>,
) -> Result<()> {
    let (worker, tenant, run) = (&worker, &tenant, &worker.run);
    let send_request = async |body: Bytes, key: Option<u64>| {
        let mut rng = create_rng(run.seed, database.into());
        let mut request =
            worker.begin_request(Class::Misbehaving, database, run.get_elapsed(), &mut rng);
        (request.route.deadline, request.route.idempotency_key) =
            (run.get_instant(window.end), key);
        let result = worker.execute_pipeline(&mut request, body).await.map(drop);
        worker.finish_request(request, 0, result);
    };
    let fill_table = format!(
        "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT {}) \
         REPLACE INTO large SELECT n, 2, randomblob(4000) FROM numbers",
        tenant.row_count
    );
    let create_table = "CREATE TABLE IF NOT EXISTS large (id INTEGER PRIMARY KEY, version, body)";
    run.sleep_until(window.start).await;
    send_request(encode_sql(&[create_table, &fill_table]), None).await;
    let run_client = async |index: u64| {
        let mut rng = create_rng(run.seed, u64::from(database) << 32 | index);
        let mut time = run.get_elapsed() + tenant.interval.mul_f64(rng.random());
        while time < window.end {
            run.sleep_until(time).await;
            for body in &tenant.requests {
                send_request(body.clone(), tenant.has_idempotency_keys.then(|| rng.random())).await;
            }
            time = run.get_elapsed() + tenant.interval;
        }
    };
    join_all((0..tenant.client_count).map(run_client)).await;
    Ok(())
}
