//! Reads a node's secrets from its environment.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use flotilla_format::ClusterRecord;
use flotilla_node::{KeyFingerprint, NodeKeys};
use flotilla_server::{AdminToken, Secret};

use super::{ADMIN_TOKEN_VARIABLE, PEER_SECRET_VARIABLE};
use crate::store_arguments::read_variable;

const READ_ONLY_TOKEN_VARIABLE: &str = "FLOTILLA_READ_ONLY_ADMIN_TOKEN";

pub struct Secrets {
    /// The primary one first.
    pub admin_tokens: Vec<AdminToken>,
    pub read_only_admin_token: Option<AdminToken>,
    /// The first signs tokens, and all verify them.
    pub token_secrets: Vec<Secret>,
    /// Whether `token_secrets` replace those that the cluster has recorded.
    pub replaces_token_secret: bool,
    pub replaces_cluster_secret: bool,
    pub peer_secret: Secret,
}

impl Secrets {
    pub fn build_node_keys(
        &self,
    ) -> NodeKeys<impl Fn(&ClusterRecord) -> (Vec<KeyFingerprint>, KeyFingerprint) + use<>> {
        let passphrases =
            self.admin_tokens.iter().map(AdminToken::get_text).chain(self.peer_secret.get_text());
        let (token_secrets, peer_secret) = (self.token_secrets.clone(), self.peer_secret.clone());
        NodeKeys {
            passphrases: passphrases.map(str::to_owned).collect(),
            compute_fingerprints: move |cluster: &ClusterRecord| {
                let token_keys =
                    token_secrets.iter().map(|secret| secret.compute_fingerprint(cluster));
                (token_keys.collect(), peer_secret.compute_fingerprint(cluster))
            },
            replaces_keys: self.replaces_token_secret,
            replaces_secret: self.replaces_cluster_secret,
        }
    }
}

pub fn read_secrets() -> Result<Secrets> {
    let admin_token = parse_variable(ADMIN_TOKEN_VARIABLE)?.with_context(|| {
        format!("{ADMIN_TOKEN_VARIABLE} is not set: generate a token with `openssl rand -hex 32`")
    })?;
    let secondary_token = parse_variable("FLOTILLA_SECONDARY_ADMIN_TOKEN")?;
    let token_secret = parse_variable("FLOTILLA_TOKEN_SECRET")?.unwrap_or_default();
    let secondary_secret = parse_variable("FLOTILLA_SECONDARY_TOKEN_SECRET")?;
    let admin_tokens: Vec<AdminToken> = [admin_token].into_iter().chain(secondary_token).collect();
    let read_only_admin_token: Option<AdminToken> = parse_variable(READ_ONLY_TOKEN_VARIABLE)?;
    let read_only_text = read_only_admin_token.as_ref().map(AdminToken::get_text);
    ensure!(
        admin_tokens.iter().all(|token| Some(token.get_text()) != read_only_text),
        "{READ_ONLY_TOKEN_VARIABLE} equals an admin token, so it would not be read-only"
    );
    Ok(Secrets {
        admin_tokens,
        read_only_admin_token,
        token_secrets: [token_secret].into_iter().chain(secondary_secret).collect(),
        replaces_token_secret: parse_variable("FLOTILLA_REPLACE_TOKEN_SECRET")?.unwrap_or_default(),
        replaces_cluster_secret: parse_variable("FLOTILLA_REPLACE_CLUSTER_SECRET")?
            .unwrap_or_default(),
        peer_secret: parse_variable(PEER_SECRET_VARIABLE)?.unwrap_or_default(),
    })
}

fn parse_variable<T: FromStr<Err: std::error::Error + Send + Sync + 'static>>(
    name: &str,
) -> Result<Option<T>> {
    let value = read_variable(name).map(|text| text.trim().parse());
    value.transpose().with_context(|| format!("{name} is invalid"))
}
