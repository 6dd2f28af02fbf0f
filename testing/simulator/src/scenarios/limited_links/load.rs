//! A continuing open-loop load with the byte rates of the standard workload, on nodes with limited links.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use tokio_util::task::TaskTracker;

use super::dataset::{Dataset, MEAN_PAYLOAD_BYTES, Write};
use crate::client::Target;
use crate::cluster::{Cluster, ClusterConfig, DEFAULT_CLIENT_TIMEOUT};
use crate::environment::{LinkProfile, StoreProfile};
use crate::executor::{self, get_time, random, sleep};
use crate::failure::{Failure, require};
use crate::scenarios::script::{measure_duration, run_script};
use crate::statistics::{Statistics, count_events, get_statistics};

/// The standard workload of one node.
const COMMITS_PER_SECOND: usize = 1500;
const IMPORT_BYTES: usize = 10_000_000;
const IMPORT_PERIOD_SECONDS: usize = 10;
/// A node's demand on its link is this multiple of its payload.
const UPLOADED_BYTES_PER_PAYLOAD_BYTE: f64 = 3.3;
pub const SLOW_COMMIT_TIME: Duration = Duration::from_millis(40);
const MAIN_BUCKET_DELAY: Range<Duration> = Duration::from_millis(35)..Duration::from_millis(50);
pub const CLIENT_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub struct LoadConfig {
    pub node_count: usize,
    pub shards_per_node: u32,
    pub databases_per_node: usize,
    pub database_bytes: usize,
    /// The other commits are updates.
    pub insert_share: f64,
    /// Divides the standard commit rate and import size, and the nodes' default limits on memory.
    pub scale_divisor: usize,
    /// Whether it also divides `base_load`. Otherwise placement tolerates larger differences in load.
    pub scales_base_load: bool,
    /// The rate of each link as a multiple of a node's demand.
    pub link_ratio: f64,
    /// Three log buckets, and a main bucket of 40-60 ms.
    pub has_zones: bool,
    /// Replaces the default, which holds all databases.
    pub disk_cache_bytes: Option<u64>,
}

impl LoadConfig {
    /// Returns one node's payload bytes per second.
    pub fn get_payload_rate(&self) -> f64 {
        let standard_rate =
            COMMITS_PER_SECOND * MEAN_PAYLOAD_BYTES + IMPORT_BYTES / IMPORT_PERIOD_SECONDS;
        (standard_rate / self.scale_divisor) as f64
    }

    pub fn get_link_rate(&self) -> f64 {
        self.get_payload_rate() * UPLOADED_BYTES_PER_PAYLOAD_BYTE * self.link_ratio
    }

    fn configure_cluster(&self) -> ClusterConfig {
        let shard_count = self.shards_per_node * self.node_count as u32;
        let mut config =
            ClusterConfig::new(self.node_count, shard_count, self.node_count).without_history();
        config.node.max_backlog_bytes /= self.scale_divisor as u64;
        config.node.memory_cache_bytes /= self.scale_divisor as u64;
        config.node.disk_cache_bytes =
            self.disk_cache_bytes.unwrap_or(config.node.disk_cache_bytes);
        if self.scales_base_load {
            config.node.base_load /= self.scale_divisor as u32;
        }
        if self.has_zones { config.with_zones() } else { config }
    }
}

/// The results of the commits, without those whose node was stopped before it answered.
#[derive(Debug, Default)]
pub struct Outcomes {
    pub commit_count: u64,
    pub failure_count: u64,
    pub last_error: Option<String>,
    pub longest_commit: Duration,
    /// Those that took over `SLOW_COMMIT_TIME`.
    pub slow_commit_count: u64,
}

pub struct CommitSample {
    pub machine: usize,
    pub database: usize,
    pub start_time: Duration,
    pub duration: Duration,
}

pub struct Load {
    pub config: LoadConfig,
    pub cluster: Rc<Cluster>,
    pub outcomes: RefCell<Outcomes>,
    /// Multiplies the rates of commits and imports. 0 ends the load.
    pub rate_factor: Cell<u32>,
    pub start_time: Duration,
    /// While it is `Some`, it gets each commit of one row that ends.
    pub samples: RefCell<Option<Vec<CommitSample>>>,
    pub dataset: Dataset,
}

/// Runs `script` beside the load, and then checks the load's databases.
pub async fn run_under_load(
    config: LoadConfig,
    script: impl AsyncFnOnce(&Load) -> Result<(), Failure>,
) -> Result<(), Failure> {
    tracing::info!("{config:?}");
    run_script(config.configure_cluster(), async |cluster| {
        let database_count = config.databases_per_node * config.node_count;
        let dataset = Dataset::create(cluster, database_count, config.database_bytes).await?;
        // The set-up writes faster than the links could, so its checkpoints and their effects end first.
        sleep(3 * cluster.config.node.snapshot_period).await;
        *cluster.store.profile.lock() = StoreProfile::default();
        if config.has_zones {
            cluster.store.profile.lock().main_bucket_delay = MAIN_BUCKET_DELAY;
        }
        cluster.set_link_profiles(LinkProfile::new_limited(config.get_link_rate() as u64));
        cluster.client_timeout.set(CLIENT_TIMEOUT);
        let load = Rc::new(Load {
            config,
            cluster: cluster.clone(),
            outcomes: RefCell::default(),
            rate_factor: Cell::new(1),
            start_time: get_time(),
            samples: RefCell::default(),
            dataset,
        });
        let run_script_and_stop = async {
            let result = script(&load).await;
            load.rate_factor.set(0);
            result
        };
        let initial_statistics = get_statistics();
        let (result, ()) = join(run_script_and_stop, load.send_commits()).await;
        tracing::info!("{:?}", load.outcomes.borrow());
        load.log_transfer_rates(&initial_statistics);
        cluster.set_link_profiles(LinkProfile::default());
        cluster.client_timeout.set(DEFAULT_CLIENT_TIMEOUT);
        load.dataset.check_write_counts(cluster).await.and(result)
    })
    .await
}

impl Load {
    /// Returns once `rate_factor` is 0 and all commits have ended.
    async fn send_commits(self: &Rc<Self>) {
        let LoadConfig { node_count, scale_divisor, .. } = self.config;
        let node_commit_rate = COMMITS_PER_SECOND / scale_divisor;
        let mean_interval = Duration::from_secs(1) / (node_commit_rate * node_count) as u32;
        let commits = TaskTracker::new();
        for index in (1..).take_while(|_| self.rate_factor.get() > 0) {
            let (database, write) = if index % (node_commit_rate * IMPORT_PERIOD_SECONDS) == 0 {
                let row_count = IMPORT_BYTES / scale_divisor / MEAN_PAYLOAD_BYTES;
                (
                    random::generate_integer(0..self.dataset.get_database_count()),
                    Write::Insert { row_count },
                )
            } else if random::generate_bool(self.config.insert_share) {
                (self.choose_skewed_database(), Write::Insert { row_count: 1 })
            } else {
                (self.choose_skewed_database(), Write::UpdateRandomRow)
            };
            executor::spawn(commits.track_future(self.clone().send_commit(database, write)));
            let max_interval = 2 * mean_interval / self.rate_factor.get();
            sleep(random::generate_duration(Duration::ZERO..max_interval)).await;
        }
        commits.close();
        commits.wait().await;
    }

    /// Each group of `databases_per_node` has log-uniform ranks, which approximates Zipf's law.
    fn choose_skewed_database(&self) -> usize {
        let LoadConfig { node_count, databases_per_node, .. } = self.config;
        let fraction = random::generate_integer(0..1 << 30) as f64 / f64::from(1 << 30);
        let rank = (databases_per_node as f64 + 1.0).powf(fraction) as usize - 1;
        random::generate_integer(0..node_count) * databases_per_node + rank
    }

    /// Like a load balancer, it uses nodes that are not ready only if there is no other.
    async fn send_commit(self: Rc<Self>, database: usize, write: Write) {
        let mut machines = self.cluster.get_running_machines();
        if machines.iter().any(|machine| machine.is_ready()) {
            machines.retain(|machine| machine.is_ready());
        }
        let machine = random::choose_item(&machines);
        let get_serving_process =
            || machine.get_node().and(machine.get_process()).map(|process| process.id);
        let process = get_serving_process();
        let commit =
            self.dataset.send_write(&self.cluster, Target::Only(machine.index), database, write);
        let (result, duration) = measure_duration(commit).await;
        if get_serving_process() != process {
            return;
        }
        if let Some(samples) = &mut *self.samples.borrow_mut()
            && !matches!(write, Write::Insert { row_count: 2.. })
        {
            samples.push(CommitSample {
                machine: machine.index,
                database,
                duration,
                start_time: get_time() - duration,
            });
        }
        let mut outcomes = self.outcomes.borrow_mut();
        outcomes.commit_count += 1;
        outcomes.longest_commit = outcomes.longest_commit.max(duration);
        outcomes.slow_commit_count += u64::from(duration > SLOW_COMMIT_TIME);
        count_events("load.commits", 1);
        count_events("load.failed_commits", result.is_err().into());
        if let Err(error) = result {
            outcomes.failure_count += 1;
            outcomes.last_error = Some(format!("{} at {:.1?}", error.message, get_time()));
        }
    }

    fn log_transfer_rates(&self, initial_statistics: &Statistics) {
        let node_seconds =
            (get_time() - self.start_time).as_secs_f64() * self.config.node_count as f64;
        for (name, count) in
            get_statistics().0.iter().filter(|(name, _)| name.starts_with("store_bytes."))
        {
            let megabytes = (count - initial_statistics.get_count(name)) as f64 / 1e6;
            tracing::info!("{name}: {:.2} MB/s per node", megabytes / node_seconds);
        }
    }

    pub fn require_no_failure(&self) -> Result<(), Failure> {
        let outcomes = self.outcomes.borrow();
        require(outcomes.failure_count == 0, || format!("commits have failed: {outcomes:?}"))
    }
}
