//! Many databases that are mostly idle, and so move between the manifest, the catalog and memory.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::keys::format_pack_key;
use flotilla_format::{DatabaseName, ShardId};
use flotilla_node::{ErrorCode, ListQuery, NodeConfig, NodeError, Operation};
use futures::future::{join, join_all, try_join_all};

use super::compaction::draw_faults;
use super::damaged_objects::execute_sql;
use super::random_faults::draw_background_faults;
use super::script::wait_for_condition;
use crate::client::{Target, create_request};
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{Effect, Phase, StoreRequest};
use crate::executor::random::{self, choose_item};
use crate::executor::{self, sleep};
use crate::failure::{Failure, require};
use crate::statistics::count_event;

const DATABASE_COUNT: usize = 48;
const CLIENT_COUNT: usize = 6;
const FAULT_PHASE_DURATION: Duration = Duration::from_secs(15);

/// A database does not exist, or has this `user_version`.
type State = Option<u32>;

/// One client uses each database. A request without a result may take effect at any later time.
struct Model {
    name: DatabaseName,
    /// `None` once a request has had an unknown outcome, after which the database is only read.
    state: Option<State>,
    possible_states: BTreeSet<State>,
}

pub async fn run_catalog_under_faults() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(choose_item(&[1, 2, 3]), choose_item(&[1, 2]), 1);
    config.node = NodeConfig {
        snapshot_period: Duration::from_millis(choose_item(&[60, 150, 400])),
        catalog_block_bytes: choose_item(&[100, 400, 1000]),
        max_idle_database_bytes: choose_item(&[0, 0, 10_000]),
        disk_cache_bytes: choose_item(&[0, 64 << 20]),
        ..config.node
    };
    let cluster = Cluster::new(config);
    cluster.start_machines(cluster.machines.len()).await?;
    cluster.workload.create_databases(&cluster.create_client(Target::Any)).await?;
    let models = create_databases(&cluster).await?;
    draw_background_faults(&cluster);

    let faults = draw_faults();
    let end_time = executor::get_time() + FAULT_PHASE_DURATION;
    let inject_faults = async {
        while executor::get_time() < end_time {
            sleep(random::generate_log_uniform_duration(512..4096)).await;
            cluster.inject_fault(choose_item(&faults)).await;
        }
    };
    let run_client = async |models: &[RefCell<Model>]| {
        while executor::get_time() < end_time {
            sleep(random::generate_log_uniform_duration(8..1024)).await;
            change_database(&cluster, &models[random::generate_integer(0..models.len())]).await?;
        }
        Ok::<_, Failure>(())
    };
    let clients = models.chunks(DATABASE_COUNT / CLIENT_COUNT).map(run_client);
    join(try_join_all(clients), inject_faults).await.0?;

    cluster.stop_background_faults();
    cluster.start_machines(cluster.machines.len()).await?;
    // The first round finds idle databases on running nodes, and the second reads through empty caches.
    sleep(Duration::from_secs(5)).await;
    check_databases(&cluster, &models).await?;
    cluster.verify().await?;
    cluster.start_machines(1).await?;
    check_databases(&cluster, &models).await
}

/// A pack with catalog blocks is lost. Its databases must give its key, and must not be created again.
pub async fn run_lost_catalog_block() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 1, 1);
    (config.node.snapshot_period, config.node.catalog_block_bytes) =
        (Duration::from_millis(200), 400);
    let (cluster, shard) = (Cluster::new(config), ShardId(0));
    cluster.start_machines(1).await?;
    let models = create_databases(&cluster).await?;
    let read_manifest = || cluster.read_manifest(shard).unwrap_or_default();
    sleep(Duration::from_secs(1)).await;
    wait_for_condition("the move to the catalog", || read_manifest().databases.is_empty()).await?;
    cluster.machines[0].kill();
    cluster.machines[0].disk.erase();
    sleep(Duration::from_secs(1)).await;
    // A manifest that was in flight at the kill can have taken a database out of the catalog.
    let manifest = read_manifest();
    let mut blocks = Vec::from_iter(&manifest.catalog.blocks);
    blocks.retain(|block| manifest.databases.iter().all(|entry| entry.name != block.first_name));
    let block = choose_item(&blocks).clone();
    let key = format_pack_key(shard, block.pack);
    let backup = cluster.store.get_object(&key).map(|object| object.bytes);
    cluster.store.replace_object(&key, None);
    cluster.start_machines(1).await?;
    let creation = Operation::Create { max_size_bytes: None };
    let errors = [
        send_operation(&cluster, &block.first_name, Operation::Describe).await.err(),
        send_operation(&cluster, &block.first_name, creation).await.err(),
        list_names(&cluster, "").await.err(),
    ];
    let names_key =
        |error: &NodeError| error.code == ErrorCode::StorageError && error.message.contains(&key);
    require(errors.iter().all(|error| error.as_ref().is_some_and(names_key)), || {
        format!("without {key}, a description, a creation and a listing have the errors {errors:?}")
    })?;
    cluster.store.replace_object(&key, backup);
    check_databases(&cluster, &models).await
}

/// The owner is killed while databases enter and leave the catalog, and all blocks are then damaged. Its successor must
/// serve the shard, and each database must have its last state or the error of its block, until that is restored.
pub async fn run_takeover_with_damaged_blocks() -> Result<(), Failure> {
    let mut config = ClusterConfig::new(1, 1, 1);
    config.node = NodeConfig {
        snapshot_period: Duration::from_millis(choose_item(&[150, 400])),
        catalog_block_bytes: choose_item(&[100, 400]),
        max_idle_database_bytes: choose_item(&[0, 10_000]),
        ..config.node
    };
    let (cluster, shard) = (Cluster::new(config), ShardId(0));
    cluster.start_machines(1).await?;
    cluster.workload.create_databases(&cluster.create_client(Target::Any)).await?;
    let models = create_databases(&cluster).await?;
    for _ in 0..6 {
        // More records then fall between a manifest's content and its response.
        let phase = choose_item(&[Phase::Request, Phase::Response]);
        let delay = Effect::Delay(Duration::from_millis(choose_item(&[0, 100, 300])));
        let slow_manifests = cluster.intercept_store(phase, delay, StoreRequest::is_manifest_write);
        let end_time = executor::get_time() + random::generate_log_uniform_duration(1024..4096);
        let run_client = async |models: &[RefCell<Model>]| {
            while executor::get_time() < end_time {
                change_database(&cluster, &models[random::generate_integer(0..models.len())])
                    .await?;
                let pause = random::generate_log_uniform_duration(8..1024);
                sleep(pause.min(end_time.saturating_sub(executor::get_time()))).await;
            }
            Ok::<_, Failure>(())
        };
        try_join_all(models.chunks(DATABASE_COUNT / CLIENT_COUNT).map(run_client)).await?;
        cluster.machines[0].kill();
        cluster.machines[0].disk.erase();
        drop(slow_manifests);
        sleep(Duration::from_secs(1)).await;

        let blocks = cluster.read_manifest(shard).unwrap_or_default().catalog.blocks;
        let invert_block_bytes = || {
            for block in &blocks {
                let key = format_pack_key(shard, block.pack);
                let mut bytes =
                    cluster.store.get_object(&key).expect("it is needed").bytes.to_vec();
                bytes[(block.offset + block.length / 2) as usize] ^= 0xff;
                cluster.store.replace_object(&key, Some(bytes.into()));
            }
        };
        invert_block_bytes();
        cluster.start_machines(1).await?;
        for model in &models {
            let name = model.borrow().name.clone();
            match read_state(&cluster, &name).await {
                Ok(state) => check_state(&model.borrow(), state)?,
                Err(error) => {
                    require(error.contains("layers/") && !error.contains("load shard"), || {
                        format!("{name} has the error {error}")
                    })?
                }
            }
        }
        invert_block_bytes();
        check_databases(&cluster, &models).await?;
    }
    // It checks the catalog's live bytes. `Cluster::verify` would refuse the errors above.
    cluster.machines[0].kill();
    sleep(Duration::from_secs(1)).await;
    cluster.read_files_from_bucket().await.map(drop)
}

async fn create_databases(cluster: &Cluster) -> Result<Vec<RefCell<Model>>, Failure> {
    let create_database = async |index: usize| {
        let name: DatabaseName =
            format!("idle-{}", index * 7 % DATABASE_COUNT).parse().expect("it is valid");
        let creation = send_operation(cluster, &name, Operation::Create { max_size_bytes: None });
        creation.await.map_err(|error| error.message)?;
        execute_sql(cluster, &name, "PRAGMA user_version = 1").await?;
        let model = Model { name, state: Some(Some(1)), possible_states: [Some(1)].into() };
        Ok::<_, Failure>(RefCell::new(model))
    };
    try_join_all((0..DATABASE_COUNT).map(create_database)).await
}

async fn send_operation(
    cluster: &Cluster,
    name: &DatabaseName,
    operation: Operation,
) -> Result<(), NodeError> {
    let request = create_request(name.as_str(), operation, Bytes::new());
    cluster.send_request(Target::Any, random::generate_u64() as usize, request).await.map(drop)
}

async fn change_database(cluster: &Cluster, model: &RefCell<Model>) -> Result<(), Failure> {
    let (name, state) = (model.borrow().name.clone(), model.borrow().state);
    let (Some(state), true) = (state, random::generate_bool(0.7)) else {
        let Ok(state) = read_state(cluster, &name).await else { return Ok(()) };
        return check_state(&model.borrow(), state);
    };
    let describe = |error: NodeError| format!("{:?}", error.code);
    let (new_state, result) = match state {
        None => {
            let creation = Operation::Create { max_size_bytes: None };
            (Some(0), send_operation(cluster, &name, creation).await.map_err(describe))
        }
        Some(_) if random::generate_bool(0.3) => {
            (None, send_operation(cluster, &name, Operation::Delete).await.map_err(describe))
        }
        Some(_) => {
            let version = 2 + random::generate_integer(0..1 << 30) as u32;
            let sql = format!("PRAGMA user_version = {version}");
            (Some(version), execute_sql(cluster, &name, &sql).await.map(drop))
        }
    };
    let mut model = model.borrow_mut();
    match result {
        Ok(()) => {
            count_event("catalog.change");
            (model.state, model.possible_states) = (Some(new_state), [new_state].into());
        }
        Err(error) if error.contains("DatabaseExists") => check_state(&model, Some(u32::MAX))?,
        Err(error) if error.contains("DatabaseNotFound") => check_state(&model, None)?,
        Err(_) => {
            model.state = None;
            model.possible_states.insert(new_state);
        }
    }
    Ok(())
}

async fn read_state(cluster: &Cluster, name: &DatabaseName) -> Result<State, String> {
    match execute_sql(cluster, name, "PRAGMA user_version").await {
        Ok(rows) => Ok(rows[0][0]["value"].as_str().and_then(|text| text.parse().ok())),
        Err(error) if error.contains("DatabaseNotFound") => Ok(None),
        Err(error) => Err(error),
    }
}

fn check_state(Model { name, possible_states, .. }: &Model, state: State) -> Result<(), Failure> {
    let description =
        || format!("{name} has the state {state:?}, expected one of {possible_states:?}");
    possible_states.contains(&state).then_some(()).ok_or_else(|| Failure::from_loss(description()))
}

/// Lists the databases before it reads them, which loads them.
async fn check_databases(cluster: &Cluster, models: &[RefCell<Model>]) -> Result<(), Failure> {
    let prefix = choose_item(&["idle-", "idle-1", "idle-47"]);
    let listed_names =
        list_names(cluster, prefix).await.map_err(|error| Failure::from_loss(error.message))?;
    let names: Vec<_> = models.iter().map(|model| model.borrow().name.clone()).collect();
    let states = join_all(names.iter().map(|name| read_state(cluster, name))).await;
    let mut expected_names = BTreeSet::new();
    for (model, state) in models.iter().zip(states) {
        let (model, state) = (model.borrow(), state.map_err(Failure::from_loss)?);
        check_state(&model, state)?;
        let is_listed = listed_names.contains(&model.name);
        // A request with an unknown outcome may have ended between the listing and the read.
        if model.name.as_str().starts_with(prefix)
            && model.state.map_or(is_listed, |_| state.is_some())
        {
            expected_names.insert(model.name.clone());
        }
    }
    require(expected_names.iter().eq(&listed_names), || {
        format!("the listing has {listed_names:?}, expected {expected_names:?}")
    })
}

async fn list_names(cluster: &Cluster, prefix: &str) -> Result<Vec<DatabaseName>, NodeError> {
    let (mut names, mut after) = (Vec::new(), None);
    loop {
        let limit = NonZeroU32::new(choose_item(&[0, 1, 5]));
        let query = ListQuery { after, limit, prefix: Some(prefix.to_owned()), deleted: false };
        let machine = choose_item(&cluster.get_running_machines());
        let page = machine.send_request(async |node| node.list_databases(query).await).await;
        let page =
            page.map_err(|_| NodeError::new(ErrorCode::Unavailable, "the node has stopped"))??;
        names.extend(page.databases.into_iter().map(|database| database.name));
        after = page.next;
        if after.is_none() {
            return Ok(names);
        }
    }
}
