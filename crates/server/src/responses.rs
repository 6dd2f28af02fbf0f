//! The response bodies of the admin API, in which a database is called a namespace, as in sqld.

use flotilla_format::{DatabaseName, Restrictions, Usage};
use flotilla_node::{ClusterStatus, DatabaseInfo, DatabasePage, MemberHealth};
use serde::{Deserialize, Serialize};

#[derive(Deserialize, Serialize)]
pub struct Namespace {
    pub name: DatabaseName,
    pub id: String,
    pub owner: String,
    pub created_at_ms: u64,
    pub last_commit_at_ms: u64,
    pub size_bytes: u64,
    pub max_size_bytes: u64,
    #[serde(flatten)]
    pub restrictions: Restrictions,
    pub commit_count: u64,
    pub written_bytes: u64,
    #[serde(flatten)]
    pub usage: UsageTotals,
    /// `null` if the owner keeps no history.
    pub earliest_restorable_at_ms: Option<u64>,
    pub deleted_at_ms: Option<u64>,
}

/// Absent from the responses of earlier releases.
#[derive(Default, Deserialize, Serialize)]
#[serde(default)]
pub struct UsageTotals {
    pub rows_read: u64,
    pub rows_written: u64,
    pub request_count: u64,
    pub error_count: u64,
    pub cpu_time_ms: u64,
}

impl From<Usage> for UsageTotals {
    fn from(usage: Usage) -> Self {
        Self {
            rows_read: usage.read_row_count,
            rows_written: usage.written_row_count,
            request_count: usage.request_count,
            error_count: usage.error_count,
            cpu_time_ms: usage.cpu_time_us / 1000,
        }
    }
}

/// What a database's own tokens may see of it.
#[derive(Deserialize, Serialize)]
pub struct TenantUsage {
    pub size_bytes: u64,
    pub max_size_bytes: u64,
    pub commit_count: u64,
    pub written_bytes: u64,
    #[serde(flatten)]
    pub usage: UsageTotals,
}

impl From<DatabaseInfo> for TenantUsage {
    fn from(info: DatabaseInfo) -> Self {
        let DatabaseInfo { size_bytes, max_size_bytes, commit_count, written_bytes, usage, .. } =
            info;
        Self { size_bytes, max_size_bytes, commit_count, written_bytes, usage: usage.into() }
    }
}

#[derive(Serialize, Deserialize)]
pub struct CreatedNamespace {
    #[serde(flatten)]
    pub namespace: Namespace,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct ImportedNamespace {
    #[serde(flatten)]
    pub namespace: Namespace,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

impl From<DatabaseInfo> for Namespace {
    fn from(info: DatabaseInfo) -> Self {
        Self {
            name: info.name,
            id: info.id.to_string(),
            owner: info.owner,
            created_at_ms: info.created_at_ms,
            last_commit_at_ms: info.last_commit_at_ms,
            size_bytes: info.size_bytes,
            max_size_bytes: info.max_size_bytes,
            restrictions: info.restrictions,
            commit_count: info.commit_count,
            written_bytes: info.written_bytes,
            usage: info.usage.into(),
            earliest_restorable_at_ms: info.earliest_restorable_at_ms,
            deleted_at_ms: info.deleted_at_ms,
        }
    }
}

#[derive(Default, Deserialize, Serialize)]
pub struct NamespaceList {
    pub namespaces: Vec<Namespace>,
    /// The parameter `after` of the next page, unless this is the last one.
    pub next: Option<DatabaseName>,
}

impl From<DatabasePage> for NamespaceList {
    fn from(DatabasePage { databases, next }: DatabasePage) -> Self {
        Self { namespaces: databases.into_iter().map(Namespace::from).collect(), next }
    }
}

#[derive(Deserialize, Serialize)]
pub struct IssuedToken {
    pub token: String,
}

/// Incarnations are hexadecimal text, as in logs and keys. JavaScript would round a 64-bit number.
#[derive(Deserialize, Serialize)]
pub struct Status {
    pub incarnation: String,
    /// The `--public-url` of the node that answers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub public_url: Option<String>,
    pub shard_count: u32,
    pub members: Vec<Member>,
}

#[derive(Deserialize, Serialize)]
pub struct Member {
    pub incarnation: String,
    pub peer_address: String,
    pub url: Option<String>,
    pub version: Option<String>,
    pub health: MemberHealth,
    /// Absent from the responses of early releases.
    #[serde(default)]
    pub warnings: Vec<String>,
    pub shard_count: u32,
    pub requests_per_second: u32,
}

impl Status {
    /// `health` has the order of `status.members`.
    pub(crate) fn new(status: ClusterStatus, health: Vec<(MemberHealth, Vec<String>)>) -> Self {
        let members = status.members.into_iter().zip(health);
        let members = members.map(|(member, (health, warnings))| Member {
            incarnation: member.incarnation.to_string(),
            peer_address: member.peer_address,
            url: member.client_url,
            version: member.version,
            health,
            warnings,
            shard_count: member.shard_count,
            requests_per_second: member.requests_per_second,
        });
        Self {
            incarnation: status.incarnation.to_string(),
            public_url: None,
            shard_count: status.shard_count,
            members: members.collect(),
        }
    }
}
