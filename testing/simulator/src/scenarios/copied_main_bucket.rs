//! Copies of the main bucket beside the original, which has log buckets, and in its place.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_checker::{OperationKind, get_database_name};
use flotilla_format::archive::TIMELINE_KEY;
use flotilla_format::keys::{GENERATION_KEY, GENERATION_MARKER_PREFIX, ORIGIN_TIME_KEY};
use flotilla_node::Operation;

use super::history::archive::require_complete_time;
use super::history::get_timestamp;
use super::script::{require_success, run_script, wait_for_condition};
use crate::client::{Target, create_request};
use crate::cluster::{Cluster, ClusterConfig};
use crate::environment::{
    ARCHIVE_BUCKET, COPY_BUCKET, COPY_MACHINE, CopyOptions, Effect, Interception, MAIN_NAME,
    Method, Phase, ZONE_COUNT, format_bucket_key,
};
use crate::executor::{random, sleep};
use crate::failure::{Failure, require};
use crate::faults::COPY_LOG_BUCKETS;
use crate::machine::Machine;

pub(super) const COPY_NAME: &str = "s3://copy";
/// Enough for a node to start, seal all logs and collect them.
const RUN_TIME: Duration = Duration::from_secs(20);

fn configure_cluster() -> ClusterConfig {
    let mut config = ClusterConfig::new(2, 2, 4).with_zones();
    config.node.snapshot_period = Duration::from_secs(3);
    config
}

async fn write_large_commits(cluster: &Rc<Cluster>) -> Result<(), Failure> {
    let writes = cluster.run_on_all_databases(Target::Any, OperationKind::LargeWrite);
    require_success("a large write", writes.await)
}

/// Kills or drains all nodes.
async fn stop_cluster(cluster: &Cluster) {
    let is_killed = random::generate_bool(0.5);
    for machine in &cluster.machines {
        if is_killed { machine.kill() } else { machine.shut_down().await }
    }
}

async fn create_stopped_cluster() -> Result<Rc<Cluster>, Failure> {
    let cluster = Cluster::new(configure_cluster());
    cluster.start_machines(2).await?;
    cluster.workload.create_databases(&cluster.create_client(Target::Any)).await?;
    write_large_commits(&cluster).await?;
    stop_cluster(&cluster).await;
    Ok(cluster)
}

async fn require_all_databases(cluster: &Cluster, machine: &Machine) -> Result<(), Failure> {
    wait_for_condition("the start of the node on the copy", || machine.is_ready()).await?;
    for name in (0..cluster.config.workload.database_count).map(get_database_name) {
        let request = create_request(&name, Operation::BeginExport, Bytes::new());
        let result = machine.send_request(async |node| node.execute(request).await).await;
        require(matches!(result, Ok(Ok(_))), || format!("the copy of {name} gives {result:?}"))?;
    }
    Ok(())
}

/// Gives the copy the times of a tool that has taken some seconds. These clusters are younger than any real one.
async fn touch_copied_objects(cluster: &Cluster) {
    sleep(Duration::from_secs(4)).await;
    let objects = cluster.store.list_objects(&format_bucket_key(Some(COPY_BUCKET), ""));
    objects.iter().for_each(|object| cluster.store.touch_object(&object.key));
}

fn draw_copy_options(main_name: &'static str) -> CopyOptions {
    let log_bucket_numbers = random::choose_item(&[COPY_LOG_BUCKETS, [0, 1, 2], [0, 1, 602]]);
    CopyOptions { main_name, log_bucket_numbers: log_bucket_numbers.into(), allows_adoption: false }
}

/// A node starts on a copy, at once or later, while the original runs.
pub async fn run_copy_beside_running_original() -> Result<(), Failure> {
    run_script(configure_cluster(), async |cluster| {
        write_large_commits(cluster).await?;
        sleep(random::generate_duration(Duration::ZERO..Duration::from_secs(1))).await;
        let mut options = draw_copy_options(random::choose_item(&[MAIN_NAME, COPY_NAME]));
        options.allows_adoption = random::generate_bool(0.2);
        let (incarnations, copy) = (cluster.list_incarnations(), cluster.create_copy_node(options));
        sleep(random::choose_item(&[Duration::ZERO, Duration::from_secs(5)])).await;
        copy.machine.start();
        write_large_commits(cluster).await?;
        sleep(RUN_TIME).await;
        copy.require_no_foreign_write()?;
        require(cluster.list_incarnations() == incarnations, || {
            "the original was fenced".to_owned()
        })
    })
    .await
}

/// A node starts on a copy of a stopped cluster, which starts again later. With log buckets of its own, it has all databases.
pub async fn run_copy_of_stopped_original(
    main_name: &'static str,
    has_new_times: bool,
) -> Result<(), Failure> {
    let cluster = create_stopped_cluster().await?;
    let options = draw_copy_options(main_name);
    let has_own_buckets = options.log_bucket_numbers == COPY_LOG_BUCKETS;
    let copy = cluster.create_copy_node(options);
    if has_new_times {
        touch_copied_objects(&cluster).await;
    }
    copy.machine.start();
    if has_own_buckets {
        require_all_databases(&cluster, &copy.machine).await?;
    }
    sleep(RUN_TIME).await;
    copy.require_no_foreign_write()?;
    cluster.verify().await
}

pub async fn run_renamed_copy_of_stopped_original() -> Result<(), Failure> {
    run_copy_of_stopped_original(COPY_NAME, false).await
}

/// The original records no generation, like release 0.5.0. A node on its copy has its own log buckets, or the original's
/// while that one commits.
pub async fn run_rehearsed_upgrade() -> Result<(), Failure> {
    run_script(configure_cluster(), async |cluster| {
        let machine_count = cluster.machines.len();
        let renewals = cluster.intercept_store(Phase::Request, Effect::Fail, move |request| {
            request.machine < machine_count && request.key == GENERATION_KEY
        });
        sleep(Duration::from_secs(1)).await;
        for bucket in (0..ZONE_COUNT).map(Some).chain([None]) {
            cluster.store.replace_object(&format_bucket_key(bucket, GENERATION_KEY), None);
        }
        write_large_commits(cluster).await?;
        let options = draw_copy_options(random::choose_item(&[MAIN_NAME, COPY_NAME]));
        let request_count = if options.log_bucket_numbers == COPY_LOG_BUCKETS { 1 } else { 400 };
        let copy = cluster.create_copy_node(options);
        copy.machine.start();
        cluster.run_burst(Target::Any, request_count, RUN_TIME).await;
        drop(renewals);
        copy.require_no_foreign_write()
    })
    .await
}

/// A stopped cluster moves to another main bucket with its log buckets. The previous one cannot start again.
pub async fn run_adoption_by_copy() -> Result<(), Failure> {
    let cluster = create_stopped_cluster().await?;
    let log_bucket_numbers = cluster.get_log_bucket_numbers();
    let options = CopyOptions { main_name: COPY_NAME, log_bucket_numbers, allows_adoption: true };
    let copy = cluster.create_copy_node(options).machine;
    copy.start();
    require_all_databases(&cluster, &copy).await?;
    copy.kill();
    cluster.machines[0].start();
    sleep(RUN_TIME).await;
    require(cluster.machines[0].get_node().is_none(), || "the original has started".to_owned())
}

/// A cluster that has moved loses `origin-time`, and starts again without the option that adopts its log buckets.
pub async fn run_loss_of_origin_time() -> Result<(), Failure> {
    let cluster = create_stopped_cluster().await?;
    let log_bucket_numbers = cluster.get_log_bucket_numbers();
    let options = CopyOptions { main_name: COPY_NAME, log_bucket_numbers, allows_adoption: true };
    let copy = cluster.create_copy_node(options).machine;
    touch_copied_objects(&cluster).await;
    copy.start();
    require_all_databases(&cluster, &copy).await?;
    copy.shut_down().await;
    cluster.store.log_buckets.lock().copy_options.allows_adoption = false;
    copy.start();
    require_all_databases(&cluster, &copy).await?;
    copy.shut_down().await;
    cluster.store.replace_object(&format_bucket_key(Some(COPY_BUCKET), ORIGIN_TIME_KEY), None);
    copy.start();
    sleep(RUN_TIME).await;
    require(copy.is_ready(), || "the moved cluster does not start".to_owned())
}

/// The original has run again since the copy, which therefore lacks commits of the log buckets.
pub async fn run_adoption_by_outdated_copy() -> Result<(), Failure> {
    let cluster = create_stopped_cluster().await?;
    let log_bucket_numbers = cluster.get_log_bucket_numbers();
    let options = CopyOptions { main_name: COPY_NAME, log_bucket_numbers, allows_adoption: true };
    let copy = cluster.create_copy_node(options);
    cluster.start_machines(2).await?;
    write_large_commits(&cluster).await?;
    stop_cluster(&cluster).await;
    copy.machine.start();
    sleep(2 * RUN_TIME).await;
    copy.require_no_foreign_write()?;
    cluster.verify().await
}

/// An older copy is written over the main bucket, whose newer objects remain. No node may serve the older state.
pub async fn run_overwritten_main_bucket() -> Result<(), Failure> {
    let mut config = configure_cluster();
    config.log_bucket_numbers = config.log_bucket_numbers.filter(|_| random::generate_bool(0.3));
    run_script(config, async |cluster| {
        cluster.write_all_databases(Target::Any).await?;
        if random::generate_bool(0.5) {
            stop_cluster(cluster).await;
        } else {
            sleep(random::choose_item(&[Duration::ZERO, RUN_TIME])).await;
        }
        let backup = cluster.store.copy_main_bucket();
        cluster.start_machines(2).await?;
        cluster.write_all_databases(Target::Any).await?;
        sleep(random::choose_item(&[Duration::from_secs(3), RUN_TIME])).await;
        stop_cluster(cluster).await;
        // The last requests of killed nodes arrive.
        sleep(2 * RUN_TIME).await;
        let latest_objects = cluster.store.copy_main_bucket();
        cluster.store.write_objects(None, &backup);
        let log_bucket_numbers = cluster.get_log_bucket_numbers();
        let has_new_buckets = !log_bucket_numbers.is_empty() && random::generate_bool(0.5);
        if has_new_buckets {
            cluster.set_log_bucket_numbers([3, 4, 5]);
        } else if !log_bucket_numbers.is_empty() {
            // The log buckets alone must expose it too.
            for marker in cluster.store.list_objects(GENERATION_MARKER_PREFIX) {
                cluster.store.replace_object(&marker.key, None);
            }
        }
        cluster.machines[0].start();
        sleep(RUN_TIME).await;
        if cluster.machines[0].get_node().is_some() {
            cluster.run_on_all_databases(Target::Any, OperationKind::ReadBack).await;
            return Err("a node has started on the older copy".to_owned().into());
        }
        cluster.machines[0].kill();
        cluster.store.write_objects(None, &latest_objects);
        if has_new_buckets {
            cluster.set_log_bucket_numbers(log_bucket_numbers);
        }
        Ok(())
    })
    .await
}

/// A node that has lost the main bucket still runs, while a peer starts with new log buckets and finds no generation.
/// The first must acknowledge no commit that the peer lacks.
pub async fn run_change_without_generation() -> Result<(), Failure> {
    run_script(configure_cluster(), async |cluster| {
        cluster.machines[1].shut_down().await;
        cluster.write_all_databases(Target::Only(0)).await?;
        let log_bucket_numbers = cluster.get_log_bucket_numbers();
        let _cuts = cluster.cut_from_peers(0);
        let outage = cluster.intercept_store(Phase::Request, Effect::Fail, |request| {
            request.machine == 0 && request.bucket.is_none()
        });
        sleep(Duration::from_secs(1)).await;
        cluster.store.replace_object(GENERATION_KEY, None);
        cluster.set_log_bucket_numbers([3, 4, 5]);
        cluster.machines[1].start();
        sleep(RUN_TIME).await;
        cluster.run_on_all_databases(Target::Only(0), OperationKind::Write).await;
        if cluster.machines[1].get_node().is_none() {
            cluster.machines[1].kill();
            cluster.set_log_bucket_numbers(log_bucket_numbers);
        }
        // The running node writes the generation again.
        drop(outage);
        sleep(RUN_TIME).await;
        Ok(())
    })
    .await
}

fn observe_archive_writes(cluster: &Cluster, is_copy: bool) -> Interception {
    cluster.observe_store(move |request| {
        (request.machine == COPY_MACHINE, request.bucket) == (is_copy, Some(ARCHIVE_BUCKET))
            && matches!(request.method, Method::Put | Method::Delete)
    })
}

/// A node on a copy has its own log buckets or none, but names the archive of the running original. It may have the
/// original's name or a permission to adopt, and may not reach the archive at its start. The archive may name no main
/// bucket, like that of release 0.5.0.
pub async fn run_copy_with_same_archive() -> Result<(), Failure> {
    let mut config = ClusterConfig { has_archive: true, ..configure_cluster() };
    config.log_bucket_numbers = config.log_bucket_numbers.filter(|_| random::generate_bool(0.7));
    run_script(config, async |cluster| {
        write_large_commits(cluster).await?;
        if random::generate_bool(0.25) {
            remove_main_name_from_archive(cluster);
        }
        let has_log_buckets = !cluster.get_log_bucket_numbers().is_empty();
        let options = CopyOptions {
            main_name: random::choose_item(&[MAIN_NAME, COPY_NAME]),
            log_bucket_numbers: if has_log_buckets { COPY_LOG_BUCKETS.into() } else { Vec::new() },
            allows_adoption: random::generate_bool(0.3),
        };
        let (copy, writes) =
            (cluster.create_copy_node(options).machine, observe_archive_writes(cluster, true));
        let outage = random::generate_bool(0.3).then(|| cut_copy_from_archive(cluster));
        copy.start();
        sleep(RUN_TIME).await;
        drop(outage);
        sleep(2 * RUN_TIME).await;
        copy.kill();
        let count = writes.get_match_count();
        require(count == 0, || format!("a copy has written {count} times to the archive"))
    })
    .await
}

async fn create_stopped_cluster_with_archive() -> Result<Rc<Cluster>, Failure> {
    let cluster = Cluster::new(ClusterConfig { has_archive: true, ..ClusterConfig::new(2, 2, 4) });
    cluster.start_machines(2).await?;
    cluster.workload.create_databases(&cluster.create_client(Target::Any)).await?;
    write_large_commits(&cluster).await?;
    stop_cluster(&cluster).await;
    Ok(cluster)
}

fn remove_main_name_from_archive(cluster: &Cluster) {
    let timeline = cluster.store.get_object(TIMELINE_KEY).map(|object| object.bytes);
    cluster.store.replace_object(&format_bucket_key(Some(ARCHIVE_BUCKET), TIMELINE_KEY), timeline);
}

fn cut_copy_from_archive(cluster: &Cluster) -> Interception {
    cluster.intercept_store(Phase::Request, Effect::Fail, |request| {
        (request.machine, request.bucket) == (COPY_MACHINE, Some(ARCHIVE_BUCKET))
    })
}

/// A node on the copy `main_name` names the archive of a stopped cluster of release 0.5.0.
pub async fn run_copy_with_unnamed_archive(main_name: &'static str) -> Result<(), Failure> {
    let cluster = create_stopped_cluster_with_archive().await?;
    remove_main_name_from_archive(&cluster);
    cluster.store.touch_object(&format_bucket_key(Some(ARCHIVE_BUCKET), TIMELINE_KEY));
    // The declared copy is refused without new modification times.
    require_no_archive_write(&cluster, main_name, main_name != COPY_NAME).await?;
    require_archiving(&cluster).await
}

/// The same for an undeclared copy that has kept the modification times.
pub async fn run_exact_copy_with_unnamed_archive() -> Result<(), Failure> {
    let cluster = create_stopped_cluster_with_archive().await?;
    remove_main_name_from_archive(&cluster);
    require_no_archive_write(&cluster, crate::environment::UNDECLARED_COPY_NAME, false).await
}

/// A node on a copy with the name of its stopped original names that one's archive.
pub async fn run_namesake_with_archive() -> Result<(), Failure> {
    let cluster = create_stopped_cluster_with_archive().await?;
    require_no_archive_write(&cluster, MAIN_NAME, true).await?;
    require_archiving(&cluster).await
}

async fn require_archiving(cluster: &Rc<Cluster>) -> Result<(), Failure> {
    cluster.start_machines(2).await?;
    let time = get_timestamp();
    sleep(RUN_TIME).await;
    Ok(require_complete_time(cluster, Some(time)).await?)
}

async fn require_no_archive_write(
    cluster: &Cluster,
    main_name: &'static str,
    has_new_times: bool,
) -> Result<(), Failure> {
    let options = CopyOptions { main_name, log_bucket_numbers: Vec::new(), allows_adoption: false };
    let (copy, writes) =
        (cluster.create_copy_node(options).machine, observe_archive_writes(cluster, true));
    if has_new_times {
        touch_copied_objects(cluster).await;
    }
    let outage = random::generate_bool(0.5).then(|| cut_copy_from_archive(cluster));
    copy.start();
    sleep(Duration::from_secs(5)).await;
    drop(outage);
    sleep(2 * RUN_TIME).await;
    copy.kill();
    let count = writes.get_match_count();
    require(count == 0, || format!("a copy has written {count} times to the archive"))
}

/// A stopped cluster moves to another main bucket with its archive, which the previous one can then no longer use.
/// The archive fails for the first `outage_time`.
pub async fn run_archive_adoption(outage_time: Duration) -> Result<(), Failure> {
    let cluster = create_stopped_cluster_with_archive().await?;
    let options =
        CopyOptions { main_name: COPY_NAME, log_bucket_numbers: Vec::new(), allows_adoption: true };
    let copy = cluster.create_copy_node(options).machine;
    let outage = cut_copy_from_archive(&cluster);
    copy.start();
    sleep(outage_time).await;
    drop(outage);
    require_all_databases(&cluster, &copy).await?;
    let time = get_timestamp();
    sleep(RUN_TIME).await;
    require_complete_time(&cluster, Some(time)).await?;
    copy.kill();
    let writes = observe_archive_writes(&cluster, false);
    cluster.machines[0].start();
    sleep(RUN_TIME).await;
    require(writes.get_match_count() == 0, || "the original has written to the archive".to_owned())
}

fn damage_generation(cluster: &Cluster, bucket: Option<usize>) {
    let bytes = random::generate_bool(0.5).then_some(Bytes::from_static(b"damaged"));
    cluster.store.replace_object(&format_bucket_key(bucket, GENERATION_KEY), bytes);
}

/// The generation of a stopped cluster is damaged or deleted. Its nodes must start.
pub async fn run_damaged_generation() -> Result<(), Failure> {
    let cluster = create_stopped_cluster().await?;
    damage_generation(&cluster, None);
    cluster.machines[0].start();
    wait_for_condition("the start", || cluster.machines[0].is_ready()).await?;
    cluster.verify().await
}

/// A copy with the name and the log buckets of the running original has lost its generation.
pub async fn run_copy_with_damaged_generation() -> Result<(), Failure> {
    run_script(configure_cluster(), async |cluster| {
        let log_bucket_numbers = cluster.get_log_bucket_numbers();
        let copy = cluster.create_copy_node(CopyOptions {
            main_name: MAIN_NAME,
            log_bucket_numbers,
            allows_adoption: false,
        });
        damage_generation(cluster, Some(COPY_BUCKET));
        sleep(random::choose_item(&[Duration::ZERO, Duration::from_secs(5)])).await;
        copy.machine.start();
        sleep(RUN_TIME).await;
        copy.require_no_foreign_write()
    })
    .await
}
