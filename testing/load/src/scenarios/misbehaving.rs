//! Tenants that exceed the limits in every way that their own token permits.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use clap::{Args, value_parser};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::client::hrana::encode_sql;
use crate::client::{Failure, Outcome};
use crate::data::content::create_rng;
use crate::data::dataset::GroupSpec;
use crate::run::Run;
use crate::run::recorder::Class;
use crate::run::worker::{Request, Worker};

const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
const OVERSIZED_BODY_BYTES: usize = 256 << 20;
const ENDLESS_ROWS: &str =
    "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers)";
/// The final check detects the deletion if it ever takes effect.
const ABANDONED_TRANSACTION: &str = r#"{"requests":[
    {"type":"execute","stmt":{"sql":"BEGIN IMMEDIATE"}},
    {"type":"execute","stmt":{"sql":"DELETE FROM items"}}]}"#;

#[derive(Clone)]
enum Behavior {
    Send(Bytes),
    /// Sends the body at one byte a second.
    WriteSlowly(Bytes),
    /// Sends the body and reads the response at one byte a second.
    ReadSlowly(Bytes),
}

fn list_behaviors() -> Vec<Behavior> {
    let encode_query = |select: &str| encode_sql(&[&format!("{ENDLESS_ROWS} {select}")]);
    let deep_json = format!(r#"{{"requests":[],"unknown":{}"#, "[".repeat(100_000));
    vec![
        Behavior::Send(encode_query("SELECT count(*) FROM numbers")),
        Behavior::Send(encode_sql(&["SELECT length(randomblob(900000000))"])),
        Behavior::Send(encode_query("SELECT n FROM numbers ORDER BY randomblob(100000)")),
        Behavior::Send(encode_query("SELECT randomblob(1000000) FROM numbers")),
        Behavior::Send(Bytes::from_static(ABANDONED_TRANSACTION.as_bytes())),
        Behavior::WriteSlowly(encode_sql(&["SELECT 1"])),
        Behavior::ReadSlowly(encode_query("SELECT randomblob(1000000) FROM numbers LIMIT 7")),
        Behavior::Send(deep_json.into()),
        Behavior::Send(Bytes::from_static(b"{\"requests\":[\xff\x00")),
        Behavior::Send(vec![b' '; OVERSIZED_BODY_BYTES].into()),
    ]
}

#[derive(Args)]
pub struct Misbehaving {
    /// Tenants in total; each repeats one of ten behaviors
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u32).range(1..))]
    tenants: u32,
}

impl Misbehaving {
    pub fn get_group(&self) -> GroupSpec {
        GroupSpec::new("misbehaving", self.tenants, Some(100_000))
    }

    pub async fn start(&self, run: &Arc<Run>, window: Range<Duration>) -> Result<()> {
        let worker = run.start_worker(0).await?;
        let databases = run.dataset.get_group(&self.get_group().name);
        for (database, behavior) in databases.zip(list_behaviors().into_iter().cycle()) {
            worker.spawn_until_stopped(repeat_behavior(
                worker.clone(),
                database,
                behavior,
                window.clone(),
            ));
        }
        Ok(())
    }
}

async fn repeat_behavior(
    worker: Arc<Worker>,
    database: u32,
    behavior: Behavior,
    window: Range<Duration>,
) -> Result<()> {
    let run = &worker.run;
    let mut rng = create_rng(run.seed, database.into());
    run.sleep_until(window.start).await;
    while run.get_elapsed() < window.end {
        let mut request =
            worker.begin_request(Class::Misbehaving, database, run.get_elapsed(), &mut rng);
        // These tenants wait for as long as the node lets them.
        request.route.deadline = run.get_instant(window.end);
        let result = match &behavior {
            Behavior::Send(body) => {
                worker.execute_pipeline(&mut request, body.clone()).await.map(drop)
            }
            Behavior::WriteSlowly(body) => send_slowly(run, &request, &[], body).await,
            Behavior::ReadSlowly(body) => send_slowly(run, &request, body, &[]).await,
        };
        worker.finish_request(request, 0, result);
        tokio::time::sleep(REQUEST_INTERVAL).await;
    }
    Ok(())
}

/// Sends `fast_part` of a body at once. Then sends `slow_part` and reads, a byte a second.
async fn send_slowly(
    run: &Run,
    request: &Request,
    fast_part: &[u8],
    slow_part: &[u8],
) -> Result<(), Failure> {
    let database = run.dataset.get_database(request.database);
    let address =
        run.balancer.nodes[run.balancer.choose_node(request.route.random_value, None)].address;
    let head = format!(
        "POST /db/{}/v2/pipeline HTTP/1.1\r\nhost: {address}\r\nauthorization: Bearer {}\r\n\
         content-length: {}\r\n\r\n",
        database.name,
        database.token.as_ref().unwrap_or(&run.balancer.admin_token),
        fast_part.len() + slow_part.len()
    );
    let exchange = async {
        let mut interval = tokio::time::interval(Duration::from_secs(1));
        let mut stream = TcpStream::connect(address).await?;
        stream.write_all(&[head.as_bytes(), fast_part].concat()).await?;
        for &byte in slow_part {
            interval.tick().await;
            stream.write_u8(byte).await?;
        }
        while stream.read(&mut [0]).await? > 0 {
            interval.tick().await;
        }
        std::io::Result::Ok(())
    };
    match tokio::time::timeout_at(request.route.deadline.into(), exchange).await {
        Ok(result) => {
            result.map_err(|error| Failure::new(Outcome::Unknown, "slow socket closed", error))
        }
        Err(_) => Err(Failure::from_timeout()),
    }
}
