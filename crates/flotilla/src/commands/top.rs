//! The `top` command.

use std::io::{self, IsTerminal};

use anyhow::Result;
use flotilla_node::ClusterActivity;

use super::api::{ApiArguments, ApiClient};
use super::output::{format_columns, print_result};

const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";

/// Repeats on a terminal. Each request takes a second.
pub async fn print_activity(api: &ApiArguments) -> Result<()> {
    let (client, is_live) = (ApiClient::new(api)?, io::stdout().is_terminal() && !api.json);
    loop {
        print_result(api.json, &client.get_json("v1/top").await?, |activity| {
            format!("{}{}", if is_live { CLEAR_SCREEN } else { "" }, format_activity(activity))
        })?;
        if !is_live {
            return Ok(());
        }
    }
}

fn format_activity(activity: &ClusterActivity) -> String {
    let mut rows =
        vec![["DATABASE", "BUSY", "STATEMENTS/S", "STATE", "ID", "TIME", "SQL"].map(String::from)];
    for database in &activity.databases {
        let running = database.running.iter().map(|statement| ("running", statement));
        let slowest = database.slowest.iter().map(|statement| ("slowest", statement));
        rows.extend(running.chain(slowest).map(|(state, statement)| {
            [
                database.name.clone(),
                format!("{:.0}%", database.busy_ms / 10.0),
                database.statements_per_second.to_string(),
                state.to_owned(),
                statement.id.to_string(),
                format!("{:.1}ms", statement.duration_ms),
                statement.sql.clone(),
            ]
        }));
    }
    let mut sections = vec![format_columns(rows)];
    if !activity.failures.is_empty() {
        let header = ["DATABASE", "TIMEOUTS", "MEMORY FAILURES"].map(String::from);
        let rows = activity.failures.iter().map(|database| {
            [
                database.name.to_string(),
                database.timeout_count.to_string(),
                database.memory_failure_count.to_string(),
            ]
        });
        sections.push(format_columns(std::iter::once(header).chain(rows)));
    }
    if activity.unreachable_member_count > 0 {
        sections.push(format!("Nodes that did not reply: {}", activity.unreachable_member_count));
    }
    sections.join("\n\n")
}
