use anyhow::{bail, ensure};
use futures::future::try_join_all;

use super::{Command, Damage, RELAY_ROUTE, Reply};
use crate::counters::Counters;
use crate::key_class::strip_bucket;
use crate::object_map::{Condition, ListQuery};
use crate::pipeline::Pipeline;

/// Executes the command in `body` on all processes, and returns the encoded, combined reply.
pub(crate) async fn handle_command(pipeline: &Pipeline, body: &[u8]) -> anyhow::Result<Vec<u8>> {
    let command = serde_json::from_slice(body)?;
    // Object commands are routed like S3 requests, so one execution covers all processes.
    let is_relayed = !matches!(
        command,
        Command::ListKeys { .. } | Command::DeleteObject { .. } | Command::DamageObject { .. }
    );
    let mut reply = execute_command(pipeline, command).await?;
    if is_relayed {
        let cluster = &pipeline.cluster;
        let relays = cluster.get_other_members().map(|address| async move {
            cluster.http_client.post(&format!("http://{address}{RELAY_ROUTE}"), body.to_vec()).await
        });
        for member_reply in try_join_all(relays).await? {
            match (&mut reply, serde_json::from_slice(&member_reply)?) {
                (Reply::Counters(sum), Reply::Counters(counters)) => sum.merge(counters),
                (Reply::TriggerCount(sum), Reply::TriggerCount(count)) => *sum += count,
                (Reply::Done, Reply::Done) => {}
                _ => bail!("a member's reply does not match the command"),
            }
        }
    }
    Ok(serde_json::to_vec(&reply)?)
}

pub(crate) async fn handle_relayed_command(
    pipeline: &Pipeline,
    body: &[u8],
) -> anyhow::Result<Vec<u8>> {
    Ok(serde_json::to_vec(&execute_command(pipeline, serde_json::from_slice(body)?).await?)?)
}

async fn execute_command(pipeline: &Pipeline, command: Command) -> anyhow::Result<Reply> {
    let Pipeline { cluster, faults, .. } = pipeline;
    match command {
        Command::GetCounters => {
            return Ok(Reply::Counters(Counters {
                requests: pipeline.recorder.get_rows(),
                stored: cluster.storage.get_totals(),
                forwarded_bytes: cluster.get_forwarded_bytes(),
            }));
        }
        Command::SetLatency(latency) => {
            latency.validate()?;
            *pipeline.latency.lock() = latency;
        }
        Command::AddFault { id, fault } => faults.add_fault(id, fault)?,
        Command::RemoveFault { id } => faults.remove_fault(id),
        Command::ClearFaults => faults.clear_faults(),
        Command::GetTriggerCount { id } => {
            return Ok(Reply::TriggerCount(faults.get_trigger_count(id)?));
        }
        Command::ListKeys { bucket, prefix } => {
            let query = ListQuery { prefix: format!("{bucket}/{prefix}"), ..Default::default() };
            let entries = cluster.list(&query).await?;
            return Ok(Reply::Keys(
                entries.iter().map(|entry| strip_bucket(&entry.name).to_owned()).collect(),
            ));
        }
        Command::DeleteObject { bucket, key } => {
            let path = format!("{bucket}/{key}");
            // A test that names a missing key must fail, or it would pass without its fault.
            cluster.get(path.clone(), None).await?;
            cluster.delete(vec![path]).await?;
        }
        Command::DamageObject { bucket, key, damage } => {
            let path = format!("{bucket}/{key}");
            let object = cluster.get(path.clone(), None).await?;
            let content = damage_content(object.content.to_vec(), damage)?;
            let condition = Condition::Matches(object.metadata.e_tag.to_string());
            cluster.put(path, content.into(), condition).await?;
        }
    }
    Ok(Reply::Done)
}

fn damage_content(mut content: Vec<u8>, damage: Damage) -> anyhow::Result<Vec<u8>> {
    let object_size = content.len() as u64;
    match damage {
        Damage::FlipByte { offset } => {
            ensure!(object_size > 0, "the object is empty");
            content[(offset % object_size) as usize] ^= 0xff;
        }
        Damage::FlipLastByte => {
            let offset = object_size.saturating_sub(1);
            return damage_content(content, Damage::FlipByte { offset });
        }
        Damage::Truncate { size } => {
            ensure!(
                size < object_size,
                "size {size} must be less than the object's size {object_size}"
            );
            content.truncate(size as usize);
        }
    }
    Ok(content)
}
