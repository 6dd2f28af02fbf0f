//! The `token` commands.

use anyhow::Result;
use flotilla_format::DatabaseName;
use flotilla_server::responses::{IssuedToken, Namespace};
use serde_json::json;

use super::api::{ApiArguments, ApiClient};
use super::output::{print_change, print_result};

#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Print a new token that opens one database
    Create {
        name: DatabaseName,
        /// Allow no writes
        #[arg(long)]
        read_only: bool,
        /// Lifetime, such as 1h or 30days [default: until revoked]
        #[arg(long, value_name = "DURATION")]
        expires_in: Option<humantime::Duration>,
    },
    /// Invalidate all existing tokens of a database
    Revoke { name: DatabaseName },
}

pub async fn run_token_command(command: TokenCommand, api: &ApiArguments) -> Result<()> {
    let client = ApiClient::new(api)?;
    match command {
        TokenCommand::Create { name, read_only, expires_in } => {
            let settings = json!({
                "access": if read_only { "ro" } else { "rw" },
                "expires_in_seconds": expires_in.map(|lifetime| lifetime.as_secs()),
            });
            let issued =
                client.post_json(&format!("v1/namespaces/{name}/tokens"), &settings).await?;
            print_result(api.json, &issued, |IssuedToken { token }| token.clone())
        }
        TokenCommand::Revoke { name } => {
            let path = format!("v1/namespaces/{name}/tokens/revoke");
            let database: Namespace = client.post_json(&path, &json!({})).await?;
            print_change(api.json, &database, |_| format!("Revoked all tokens of {name}"))
        }
    }
}
