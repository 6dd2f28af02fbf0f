//! The `status` and `drain` commands.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use flotilla_node::MemberHealth;
use flotilla_server::responses::Status;
use futures::future::try_join_all;
use reqwest::Method;
use serde_json::{Value, json};

use super::api::{ApiArguments, ApiClient, ApiError, parse_url};
use super::output::{format_columns, print_result, start_spinner};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A load balancer that chooses at random between two nodes passes these with a probability of 1 in 65,536.
const PROBE_COUNT: usize = 16;

#[derive(clap::Args)]
#[command(after_help = "--url must name the node itself, not a load balancer.")]
pub struct DrainArguments {
    /// Time to wait for the node to close its client port
    #[arg(long, value_name = "DURATION", default_value = "2m")]
    timeout: humantime::Duration,

    #[command(flatten)]
    api: ApiArguments,
}

pub async fn print_status(api: &ApiArguments) -> Result<()> {
    print_result(api.json, &ApiClient::new(api)?.get_json("v1/status").await?, format_status)
}

fn format_status(status: &Status) -> String {
    let header =
        ["PEER ADDRESS", "URL", "INCARNATION", "VERSION", "HEALTH", "SHARDS", "REQUESTS/S", ""];
    let rows = status.members.iter().map(|member| {
        let health = match member.health {
            MemberHealth::Ready => "ready",
            MemberHealth::NotReady => "not ready",
            MemberHealth::Unreachable => "unreachable",
        };
        let health = match member.warnings.is_empty() {
            true => health.to_owned(),
            false => format!("{health} ({})", member.warnings.join(", ")),
        };
        [
            member.peer_address.as_str(),
            member.url.as_deref().unwrap_or("-"),
            &member.incarnation,
            member.version.as_deref().unwrap_or("-"),
            &health,
            &member.shard_count.to_string(),
            &member.requests_per_second.to_string(),
            if member.incarnation == status.incarnation { "(this node)" } else { "" },
        ]
        .map(String::from)
    });
    let owned_count: u32 = status.members.iter().map(|member| member.shard_count).sum();
    format!(
        "{}\n\nNodes: {}. Shards with an owner: {owned_count} of {}.",
        format_columns(std::iter::once(header.map(String::from)).chain(rows)),
        status.members.len(),
        status.shard_count
    )
}

pub async fn drain_node(DrainArguments { timeout, api }: DrainArguments) -> Result<()> {
    let client = ApiClient::new(&api)?;
    let spinner = start_spinner("draining");
    let request = client.build_request(Method::POST, "v1/drain").header("prefer", "wait");
    let drain = async {
        let status = identify_node(&api).await.context("no node was drained")?;
        let response: Value = client.fetch_json(request.json(&json!({}))).await?;
        // The node closes its port only after its shards have moved, or have stopped moving. A proxy then has errors
        // of its own, and a restarted node has another incarnation.
        let is_running = || async {
            match client.get_json::<Status>("v1/status").await {
                Ok(later) => later.incarnation == status.incarnation,
                Err(error) => error.is::<ApiError>(),
            }
        };
        while is_running().await {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        anyhow::Ok(response)
    };
    let result = tokio::time::timeout(*timeout, drain).await.ok();
    let response = result.with_context(|| {
        format!("{} still accepts requests after --timeout {timeout}", api.url)
    })??;
    drop(spinner);
    if let Some(count) = response.get("remaining_shard_count") {
        bail!(
            "{} has stopped, but could not move {count} shards; other nodes take them over as after a crash",
            api.url
        );
    }
    print_result(api.json, &response, |_| format!("Drained {}", api.url))
}

/// Returns the status of the node at `--url`. Fails if that URL may be a load balancer, which would choose any node.
async fn identify_node(api: &ApiArguments) -> Result<Status> {
    // Each client has its own connection.
    let read_status = async || ApiClient::new(api)?.get_json::<Status>("v1/status").await;
    let status = read_status().await?;
    let is_command_url = |url: &str| parse_url(url).is_ok_and(|url| url == api.url);
    let own = status.members.iter().find(|member| member.incarnation == status.incarnation);
    let is_public = status.public_url.as_deref().is_some_and(is_command_url);
    let is_own = own.and_then(|member| member.url.as_deref()).is_some_and(is_command_url);
    if status.members.len() == 1 {
        return Ok(status);
    }
    let is_balanced = is_public && !is_own
        || (try_join_all((0..PROBE_COUNT).map(|_| read_status())).await?.iter())
            .any(|other| other.incarnation != status.incarnation);
    ensure!(
        !is_balanced,
        "{} is shared by several nodes; pass the URL of one node as --url, as `flotilla status` lists it",
        api.url
    );
    Ok(status)
}
