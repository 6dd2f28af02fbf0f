//! The `db restore` and `db undelete` commands.

use std::path::PathBuf;

use anyhow::Result;
use flotilla_format::{DatabaseId, DatabaseName};
use flotilla_node::Timestamp;
use flotilla_server::responses::Namespace;
use serde_json::json;

use super::api::ApiClient;
use super::import::{ImportArguments, import_database};
use super::output::{format_size, print_change};
use super::run_until_signal;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("state").required(true).multiple(true))]
#[command(after_help = "\
The database keeps its URL, tokens and settings. A restore is one commit, so another restore undoes it.

Examples:
  flotilla db restore shop --timestamp 2027-01-31T14:05:00Z
  flotilla db restore shop --file shop.db
  flotilla db restore staging --source shop")]
pub struct RestoreArguments {
    /// Database whose content is replaced
    name: DatabaseName,

    /// Restore the state at this RFC 3339 time
    #[arg(long, value_name = "TIME", group = "state")]
    timestamp: Option<Timestamp>,

    /// Restore from this other database
    #[arg(long, value_name = "NAME", group = "state")]
    source: Option<DatabaseName>,

    /// Restore from this SQLite file or SQL dump, or - for standard input
    #[arg(long, group = "state", conflicts_with_all = ["timestamp", "source"])]
    file: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct UndeleteArguments {
    /// Name that the database had
    name: DatabaseName,

    /// Its ID in `flotilla db list --deleted` [default: the last deleted database of that name]
    #[arg(long)]
    id: Option<DatabaseId>,
}

pub async fn restore_database(
    client: &ApiClient,
    arguments: RestoreArguments,
    is_json: bool,
) -> Result<()> {
    let RestoreArguments { name, timestamp, source, file } = arguments;
    let database = match file {
        Some(file) => {
            run_until_signal(import_database(client, ImportArguments::for_restore(name, file)))
                .await?
        }
        None => {
            let body = json!({ "timestamp": timestamp, "source": source });
            client
                .post_transfer(&format!("v1/namespaces/{name}/restore"), &body, "restoring")
                .await?
        }
    };
    print_change(is_json, &database, |Namespace { name, size_bytes, last_commit_at_ms, .. }| {
        let summary = format!("Restored {name} ({})", format_size(*size_bytes));
        let previous_time = Timestamp(last_commit_at_ms.saturating_sub(1));
        match database.earliest_restorable_at_ms {
            Some(_) => format!(
                "{summary}. To undo that: flotilla db restore {name} --timestamp {previous_time}"
            ),
            None => summary,
        }
    })
}

pub async fn undelete_database(
    client: &ApiClient,
    arguments: UndeleteArguments,
    is_json: bool,
) -> Result<()> {
    let (path, id) = (
        format!("v1/namespaces/{}/undelete", arguments.name),
        arguments.id.map(|id| id.to_string()),
    );
    let database = client.post_transfer(&path, &json!({ "id": id }), "undeleting").await?;
    print_change(is_json, &database, |Namespace { name, size_bytes, .. }| {
        format!(
            "Undeleted {name} ({}) at {}",
            format_size(*size_bytes),
            client.get_url(&format!("db/{name}/"))
        )
    })
}
