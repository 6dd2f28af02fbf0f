//! Sends the workload of `flotilla-load closed-loop` to a local PostgreSQL, and checks every row.

mod session;

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use clap::Parser;
use flotilla_load::data::active_set::ActiveSet;
use flotilla_load::data::commit_shape::CommitShape;
use flotilla_load::data::content::{STANDARD_PAYLOAD_BYTES, SeededRng, create_rng, derive_seed};
use flotilla_load::data::dataset::{GroupSpec, WORKLOAD_GROUP};
use flotilla_load::data::ledger::{Effect, Ledger};
use futures::future::try_join_all;
use parking_lot::Mutex;
use procfs::process::{Process, all_processes};
use rand::Rng;

use crate::session::{Session, Tenant, connect, create_schema};

// The defaults of flotilla-load.
const SEED: u64 = 1;
const DATABASE_COUNT: u32 = 10_000;
const ACTIVE_COUNT: u32 = 2000;
const DRIFT_PERIOD: Duration = Duration::from_secs(200);
const INSERT_PERCENT: u32 = 40;

/// Replaces the tables `items` and `events`, and measures requests for each second of server CPU.
#[derive(Parser)]
struct Args {
    /// Such as postgresql://postgres@127.0.0.1:5432/postgres
    #[arg(long)]
    url: String,
    /// The id of the server's main process
    #[arg(long)]
    server_pid: i32,
    /// The connections, each with one request in flight
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u32).range(1..=1000))]
    concurrency: u32,
    /// Send point reads instead of commits
    #[arg(long)]
    reads: bool,
    #[arg(long, default_value = "120s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Start the run at this Unix time, in seconds
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u64>,
}

struct Workload {
    args: Args,
    active_set: ActiveSet,
    tenants: Vec<(Tenant, Mutex<Ledger>)>,
}

#[tokio::main]
async fn main() -> Result<()> {
    let create_tenant = |index: u32| {
        let seed = derive_seed(SEED, index.into());
        (Tenant { id: index.into(), seed }, Mutex::new(Ledger::new(seed)))
    };
    let workload = Arc::new(Workload {
        args: Args::parse(),
        active_set: ActiveSet::new(SEED, 1, DATABASE_COUNT, ACTIVE_COUNT, DRIFT_PERIOD, 1.0)?,
        tenants: (0..DATABASE_COUNT).map(create_tenant).collect(),
    });
    let args = &workload.args;
    let client = connect(&args.url).await?;
    create_schema(&client).await?;
    let sessions = try_join_all((0..args.concurrency).map(|_| Session::open(&args.url))).await?;
    let sessions: Vec<_> = sessions.into_iter().map(Arc::new).collect();
    run_on_sessions(&workload, &sessions, fill_tenants).await?;
    client.batch_execute("VACUUM ANALYZE").await?;
    client.batch_execute("CHECKPOINT").await?;
    if let Some(seconds) = args.start_at {
        let delay = (UNIX_EPOCH + Duration::from_secs(seconds)).duration_since(SystemTime::now());
        tokio::time::sleep(delay.context("--start-at has already passed")?).await;
    }

    let initial_cpu_s = measure_cpu_seconds(args.server_pid)?;
    let request_count = run_on_sessions(&workload, &sessions, send_requests).await? as f64;
    let cpu_s = measure_cpu_seconds(args.server_pid)? - initial_cpu_s;
    let row_count = run_on_sessions(&workload, &sessions, verify_tenants).await?;
    println!(
        "requests_per_s={:.0} requests_per_cpu_s={:.0} verified_rows={row_count}",
        request_count / args.duration.as_secs_f64(),
        request_count / cpu_s
    );
    Ok(())
}

/// Runs `task` with each session and its index, and returns the sum of the results.
async fn run_on_sessions<F: Future<Output = Result<usize>> + Send + 'static>(
    workload: &Arc<Workload>,
    sessions: &[Arc<Session>],
    task: impl Fn(Arc<Workload>, Arc<Session>, usize) -> F,
) -> Result<usize> {
    let spawn_task = |(index, session)| tokio::spawn(task(workload.clone(), session, index));
    try_join_all(sessions.iter().cloned().enumerate().map(spawn_task)).await?.into_iter().sum()
}

impl Workload {
    fn list_share(&self, session_index: usize) -> impl Iterator<Item = &(Tenant, Mutex<Ledger>)> {
        self.tenants.iter().skip(session_index).step_by(self.args.concurrency as usize)
    }
}

async fn fill_tenants(
    workload: Arc<Workload>,
    session: Arc<Session>,
    index: usize,
) -> Result<usize> {
    let spec = GroupSpec::new(WORKLOAD_GROUP, DATABASE_COUNT, None);
    let mut row_count = 0;
    for (tenant, ledger) in workload.list_share(index) {
        let commit = ledger.lock().begin_commit(spec.choose_row_count(tenant.seed), &[]);
        session.write_commit(*tenant, &commit, &STANDARD_PAYLOAD_BYTES).await?;
        row_count += commit.inserted_rows.len();
        ledger.lock().finish_commit(commit, Effect::Applied);
    }
    Ok(row_count)
}

async fn send_requests(
    workload: Arc<Workload>,
    session: Arc<Session>,
    index: usize,
) -> Result<usize> {
    let (start, mut rng, mut request_count) = (Instant::now(), create_rng(SEED, index as u64), 0);
    while start.elapsed() < workload.args.duration {
        let tenant_index = workload.active_set.choose_skewed(&mut rng, start.elapsed());
        let (tenant, ledger) = &workload.tenants[tenant_index as usize];
        match workload.args.reads {
            true => send_read(&session, *tenant, ledger, &mut rng).await?,
            false => send_commit(&session, *tenant, ledger, &mut rng).await?,
        }
        request_count += 1;
    }
    Ok(request_count)
}

async fn send_read(
    session: &Session,
    tenant: Tenant,
    ledger: &Mutex<Ledger>,
    rng: &mut SeededRng,
) -> Result<()> {
    let row = ledger.lock().choose_existing_row(rng.next_u32());
    let expected = ledger.lock().get_row(row);
    let observed = session.read_row(tenant, row).await?;
    ledger.lock().check_read(row, expected, observed)
}

async fn send_commit(
    session: &Session,
    tenant: Tenant,
    ledger: &Mutex<Ledger>,
    rng: &mut SeededRng,
) -> Result<()> {
    let shape = CommitShape::choose_standard(INSERT_PERCENT, rng);
    let commit = ledger.lock().begin_random_commit(shape.insert_count, shape.update_count, rng);
    session.write_commit(tenant, &commit, &shape.get_sizes()).await?;
    ledger.lock().finish_commit(commit, Effect::Applied);
    Ok(())
}

async fn verify_tenants(
    workload: Arc<Workload>,
    session: Arc<Session>,
    index: usize,
) -> Result<usize> {
    let mut row_count = 0;
    for (tenant, ledger) in workload.list_share(index) {
        let rows = session.read_all_rows(*tenant).await?;
        ledger.lock().check_rows(&rows).with_context(|| format!("tenant {}", tenant.id))?;
        row_count += rows.len();
    }
    Ok(row_count)
}

/// Returns the CPU time of the process `pid` and of its children, running or ended.
fn measure_cpu_seconds(pid: i32) -> Result<f64> {
    let server = Process::new(pid)?.stat()?;
    let processes = all_processes()?.filter_map(|process| process.ok()?.stat().ok());
    let members = processes.filter(|process| process.pid == pid || process.ppid == pid);
    let running_ticks: u64 = members.map(|process| process.utime + process.stime).sum();
    let ticks = running_ticks + (server.cutime + server.cstime) as u64;
    Ok(ticks as f64 / procfs::ticks_per_second() as f64)
}
