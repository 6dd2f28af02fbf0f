//! The `db` commands.

use std::io::{self, IsTerminal};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use flotilla_format::{DatabaseName, Restrictions};
use flotilla_node::Timestamp;
use flotilla_server::responses::{CreatedNamespace, Namespace, NamespaceList};
use reqwest::Method;
use serde_json::{Value, json};

use super::api::{ApiArguments, ApiClient};
use super::check::check_databases;
use super::export::{ExportArguments, export_from_cluster};
use super::fleet::FleetArguments;
use super::import::{ImportArguments, import_database};
use super::migrate::{MigrateArguments, migrate_databases};
use super::output::{format_columns, format_size, format_time, print_change, print_result};
use super::restore::{RestoreArguments, UndeleteArguments, restore_database, undelete_database};
use super::run_until_signal;

pub const LIST_PAGE_SIZE: u32 = 10_000;

#[derive(clap::Subcommand)]
pub enum DatabaseCommand {
    /// Create an empty database
    #[command(mut_group("Settings", |group| group.required(false)))]
    Create {
        /// 1 to 63 characters of a-z, 0-9, - and _
        name: DatabaseName,
        #[command(flatten)]
        settings: Settings,
        /// Also print a token that opens the database until it is revoked
        #[arg(long)]
        with_token: bool,
    },
    /// List databases
    List {
        /// List only the databases whose names start with this
        #[arg(long)]
        prefix: Option<String>,
        /// List the deleted databases that can be undeleted
        #[arg(long)]
        deleted: bool,
    },
    /// Show a database's URL, size and usage
    Show { name: DatabaseName },
    /// Change the given settings of a database
    Config {
        name: DatabaseName,
        #[command(flatten)]
        settings: Settings,
    },
    /// Cancel the running statements of a database
    Cancel {
        name: DatabaseName,
        /// Cancel only the statement with this ID in `flotilla top`
        #[arg(long, value_name = "ID")]
        statement: Option<u64>,
    },
    /// Delete a database, which `undelete` brings back within the history's retention
    Delete {
        name: DatabaseName,
        /// Do not ask for confirmation, which is required without a terminal
        #[arg(long, short)]
        yes: bool,
    },
    /// Bring back a deleted database, with its tokens and settings
    Undelete(UndeleteArguments),
    /// Replace the content of a database with an earlier state, a file or another database
    Restore(RestoreArguments),
    /// Create a database from a SQLite file or a SQL dump
    Import(ImportArguments),
    /// Save a consistent state of a database as a SQLite file or a SQL dump
    Export {
        #[command(flatten)]
        arguments: ExportArguments,
        /// Export the state at this RFC 3339 time [default: now]
        #[arg(long, value_name = "TIME")]
        timestamp: Option<Timestamp>,
    },
    /// Create an independent copy of a database
    Fork {
        source: DatabaseName,
        target: DatabaseName,
        /// Size limit of the copy, such as 500MiB [default: that of SOURCE]
        #[arg(long, value_name = "SIZE")]
        max_size: Option<ByteSize>,
        /// Copy the state at this RFC 3339 time [default: now]
        #[arg(long, value_name = "TIME")]
        timestamp: Option<Timestamp>,
    },
    /// Apply versioned SQL files to all databases, once to each
    Migrate(MigrateArguments),
    /// Check the integrity and the foreign keys of all databases
    Check(FleetArguments),
}

#[derive(clap::Args, serde::Serialize)]
#[group(required = true)]
pub struct Settings {
    /// Size limit of the database, such as 500MiB
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| text.parse().map(|size: ByteSize| size.0))]
    #[serde(rename = "max_size_bytes")]
    max_size: Option<u64>,
    /// Refuse all SQL requests
    #[arg(long, value_name = "BOOL")]
    block_reads: Option<bool>,
    /// Refuse commits
    #[arg(long, value_name = "BOOL")]
    block_writes: Option<bool>,
    /// Refuse to delete the database
    #[arg(long, value_name = "BOOL")]
    delete_protection: Option<bool>,
    /// Rate limit on SQL requests; 0 removes it
    #[arg(long, value_name = "COUNT")]
    max_requests_per_second: Option<u32>,
    /// Limit on the execution time of one request's statements, such as 2m; 0s restores the node's default
    #[arg(long, value_name = "DURATION", value_parser = parse_milliseconds)]
    #[serde(rename = "statement_timeout_ms")]
    statement_timeout: Option<u32>,
}

fn parse_milliseconds(text: &str) -> Result<u32> {
    Ok(humantime::parse_duration(text)?.as_micros().div_ceil(1000).try_into()?)
}

pub async fn run_database_command(command: DatabaseCommand, api: &ApiArguments) -> Result<()> {
    let client = &ApiClient::new(api)?;
    let format_created = |Namespace { name, size_bytes, .. }: &Namespace| {
        let url = client.get_url(&format!("db/{name}/"));
        format!("Created {name} ({}) at {url}", format_size(*size_bytes))
    };
    let print_created = |database: Namespace| print_change(api.json, &database, format_created);
    match command {
        DatabaseCommand::Create { name, settings, with_token } => {
            let mut body = json!(settings);
            if with_token {
                body["token"] = json!({"access": "rw"});
            }
            let created = client.post_json(&format!("v1/namespaces/{name}/create"), &body).await?;
            print_change(api.json, &created, |CreatedNamespace { namespace, token }| match token {
                Some(token) => format!("{}\nToken: {token}", format_created(namespace)),
                None => format_created(namespace),
            })
        }
        DatabaseCommand::List { prefix, deleted } => {
            let format_text = if deleted { format_deleted_list } else { format_list };
            print_result(
                api.json,
                &list_databases(client, prefix.as_deref(), deleted).await?,
                format_text,
            )
        }
        DatabaseCommand::Undelete(arguments) => {
            undelete_database(client, arguments, api.json).await
        }
        DatabaseCommand::Restore(arguments) => restore_database(client, arguments, api.json).await,
        DatabaseCommand::Show { name } => {
            let database = client.get_json(&format!("v1/namespaces/{name}")).await?;
            print_result(api.json, &database, |database| format_details(client, database))
        }
        DatabaseCommand::Config { name, settings } => {
            let path = format!("v1/namespaces/{name}/config");
            let database = client.post_json(&path, &json!(settings)).await?;
            print_change(api.json, &database, |database| format_details(client, database))
        }
        DatabaseCommand::Cancel { name, statement } => {
            let (path, body) =
                (format!("v1/namespaces/{name}/cancel"), json!({"statement_id": statement}));
            print_change(api.json, &client.post_json(&path, &body).await?, |response: &Value| {
                format!("Cancelled statements: {}", response["cancelled_count"])
            })
        }
        DatabaseCommand::Delete { name, yes } => {
            if !yes {
                confirm_deletion(client, &name).await?;
            }
            let request = client.build_request(Method::DELETE, &format!("v1/namespaces/{name}"));
            let response: Value = client.fetch_json(request).await?;
            print_change(api.json, &response, |_| format!("Deleted {name}"))
        }
        DatabaseCommand::Import(arguments) => {
            print_created(run_until_signal(import_database(client, arguments)).await?)
        }
        DatabaseCommand::Export { arguments, timestamp } => {
            run_until_signal(export_from_cluster(client, &arguments, timestamp, api.json)).await
        }
        DatabaseCommand::Migrate(arguments) => {
            run_until_signal(migrate_databases(client, arguments, api.json)).await
        }
        DatabaseCommand::Check(arguments) => check_databases(client, arguments, api.json).await,
        DatabaseCommand::Fork { source, target, max_size, timestamp } => {
            let path = format!("v1/namespaces/{source}/fork/{target}");
            let settings = json!({ "max_size_bytes": max_size.map(|size| size.as_u64()), "timestamp": timestamp });
            print_created(client.post_transfer(&path, &settings, "forking").await?)
        }
    }
}

async fn list_databases(
    client: &ApiClient,
    prefix: Option<&str>,
    is_deleted: bool,
) -> Result<NamespaceList> {
    let mut list = NamespaceList::default();
    loop {
        let request = client
            .build_request(Method::GET, "v1/namespaces")
            .query(&[("prefix", prefix)])
            .query(&[("deleted", is_deleted.then_some(true))]);
        let request = request.query(&[("limit", LIST_PAGE_SIZE)]).query(&[("after", &list.next)]);
        let page: NamespaceList = client.fetch_json(request).await?;
        list.namespaces.extend(page.namespaces);
        list.next = page.next;
        if list.next.is_none() {
            return Ok(list);
        }
    }
}

async fn confirm_deletion(client: &ApiClient, name: &DatabaseName) -> Result<()> {
    ensure!(io::stdin().is_terminal(), "pass --yes to delete {name} without a confirmation");
    let database: Namespace = client.get_json(&format!("v1/namespaces/{name}")).await?;
    let permanence = if database.earliest_restorable_at_ms.is_some() { "" } else { " permanently" };
    eprint!("Delete {name} ({}){permanence}? [y/N] ", format_size(database.size_bytes));
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(matches!(answer.trim().to_lowercase().as_str(), "y" | "yes"), "{name} was not deleted");
    Ok(())
}

fn format_list(list: &NamespaceList) -> String {
    let header = ["NAME", "SIZE", "COMMITS", "LAST COMMIT", "OWNER"].map(String::from);
    let rows = list.namespaces.iter().map(|database| {
        [
            database.name.to_string(),
            format_size(database.size_bytes),
            database.commit_count.to_string(),
            format_time(database.last_commit_at_ms),
            database.owner.clone(),
        ]
    });
    format_columns(std::iter::once(header).chain(rows))
}

fn format_deleted_list(list: &NamespaceList) -> String {
    let header = ["NAME", "SIZE", "DELETED", "ID"].map(String::from);
    let rows = list.namespaces.iter().map(|database| {
        let time = format_time(database.deleted_at_ms.unwrap_or_default());
        [database.name.to_string(), format_size(database.size_bytes), time, database.id.clone()]
    });
    format_columns(std::iter::once(header).chain(rows))
}

fn format_details(client: &ApiClient, database: &Namespace) -> String {
    let history_start =
        database.earliest_restorable_at_ms.map(|time_ms| Timestamp(time_ms).to_string());
    format_columns([
        ["Name", database.name.as_str()],
        ["URL", &client.get_url(&format!("db/{}/", database.name))],
        ["ID", &database.id],
        ["Owner", &database.owner],
        ["Created", &format_time(database.created_at_ms)],
        ["Last commit", &format_time(database.last_commit_at_ms)],
        ["Restorable from", history_start.as_deref().unwrap_or("no history")],
        ["Size", &format_size(database.size_bytes)],
        ["Size limit", &format_size(database.max_size_bytes)],
        ["Restrictions", &format_restrictions(database.restrictions)],
        ["Commits", &database.commit_count.to_string()],
        ["Written", &format_size(database.written_bytes)],
        ["Requests", &database.usage.request_count.to_string()],
        ["Errors", &database.usage.error_count.to_string()],
        ["Rows read", &database.usage.rows_read.to_string()],
        ["Rows written", &database.usage.rows_written.to_string()],
        ["CPU time", &format!("{} ms", database.usage.cpu_time_ms)],
    ])
}

fn format_restrictions(restrictions: Restrictions) -> String {
    let rate_limit = format!("{} requests per second", restrictions.max_requests_per_second);
    let timeout = format!("statement timeout of {} ms", restrictions.statement_timeout_ms);
    let descriptions = [
        restrictions.block_reads.then_some("reads blocked"),
        (!restrictions.allows_writes()).then_some("writes blocked"),
        restrictions.delete_protection.then_some("delete protection"),
        (restrictions.max_requests_per_second > 0).then_some(&rate_limit),
        (restrictions.statement_timeout_ms > 0).then_some(&timeout),
        (restrictions == Restrictions::default()).then_some("none"),
    ];
    descriptions.into_iter().flatten().collect::<Vec<_>>().join(", ")
}
