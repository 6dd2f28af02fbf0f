//! Compares earlier states of the workload's databases with what the checker's clients sent and received.

use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use bytes::Bytes;
use flotilla_checker::{EARLIER_STATE_SQL, check_earlier_state, get_database_name};
use flotilla_node::{EarlierState, ErrorCode, Timestamp};

use super::client::{DatabaseClient, retry_transient};
use crate::cluster::Cluster;
use crate::environment::get_true_unix_time;
use crate::executor::{self, random};
use crate::statistics::count_event;

const SAMPLE_COUNT: usize = 6;

fn convert_to_elapsed(time: Timestamp) -> Duration {
    Duration::from_millis(time.0).saturating_sub(get_true_unix_time() - executor::get_time())
}

pub fn list_permanent_databases(cluster: &Cluster) -> Range<usize> {
    let config = cluster.workload.get_config();
    0..config.database_count - config.deletable_database_count
}

/// Requires that `file` is the state of `database` at one of `times`. It queries the file in a further database.
pub async fn check_workload_file(
    cluster: &Cluster,
    database: usize,
    file: &Bytes,
    times: RangeInclusive<Timestamp>,
) -> Result<(), String> {
    let client = DatabaseClient::new(cluster, "inspected".to_owned());
    let restore = async || {
        client.create_database().await?;
        client.import_file(file, client.describe_database().await?.id, false).await
    };
    retry_transient(restore).await.map_err(|error| format!("cannot import a state: {error}"))?;
    let description = client.run_script("SELECT 1", EARLIER_STATE_SQL).await?;
    let times = convert_to_elapsed(*times.start())..=convert_to_elapsed(*times.end());
    count_event("history.checked");
    cluster.workload.inspect_history(|history| {
        check_earlier_state(history, database, times, description.as_str().unwrap_or_default())
    })
}

/// Checks the states just before and after random operations after `start_time`, at which the databases exist.
pub async fn check_workload_states(cluster: &Cluster, start_time: Timestamp) -> Result<(), String> {
    let mut samples = Vec::new();
    cluster.workload.inspect_history(|history| {
        for operation in &history.operations {
            let times = [operation.invoked, operation.completed].map(|time| time.elapsed_time);
            if list_permanent_databases(cluster).contains(&operation.database) {
                samples.extend(times.map(|time| (operation.database, time)));
            }
        }
    });
    samples.retain(|(_, time)| {
        (convert_to_elapsed(Timestamp(start_time.0 + 2))..executor::get_time()).contains(time)
    });
    random::shuffle_items(&mut samples);
    for (database, elapsed) in samples.into_iter().take(SAMPLE_COUNT) {
        let time = get_true_unix_time() - (executor::get_time() - elapsed);
        let time = Timestamp(time.as_millis() as u64 + random::generate_integer(0..2) as u64);
        let client = DatabaseClient::new(cluster, get_database_name(database));
        let export = async || client.export_file(Some(EarlierState::Time(time))).await;
        let retention = cluster.config.node.history_retention;
        match retry_transient(export).await {
            Ok(file) => check_workload_file(cluster, database, &file, time..=time).await?,
            Err(error)
                if error.code == ErrorCode::TimestampOutOfRange
                    && convert_to_elapsed(time) + retention <= executor::get_time() => {}
            Err(error) => return Err(format!("cannot export {} at {time}: {error}", client.name)),
        }
    }
    Ok(())
}
