//! What a node reports about the members of its cluster.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_cluster::Member;
use flotilla_format::{DatabaseName, IncarnationId};
use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::Node;
use crate::protocol::PeerRequest;

const HEALTH_TIMEOUT: Duration = Duration::from_secs(1);

/// One node's view of the cluster.
#[derive(Clone, Debug)]
pub struct ClusterStatus {
    pub incarnation: IncarnationId,
    pub shard_count: u32,
    pub members: Vec<MemberStatus>,
}

#[derive(Clone, Debug)]
pub struct MemberStatus {
    pub incarnation: IncarnationId,
    pub peer_address: String,
    /// `None`, like `client_url`, until the member's first announcement has arrived.
    pub version: Option<String>,
    pub client_url: Option<String>,
    pub shard_count: u32,
    pub requests_per_second: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberHealth {
    Ready,
    NotReady,
    /// The member did not reply within `HEALTH_TIMEOUT`.
    Unreachable,
}

impl Node {
    pub fn get_status(&self) -> ClusterStatus {
        let view = self.cluster.get_view();
        let describe_member = |member: &Arc<Member>| {
            let profile = member.get_profile();
            MemberStatus {
                incarnation: member.incarnation,
                peer_address: member.address.clone(),
                version: profile.map(|profile| profile.version.clone()),
                client_url: profile
                    .map(|profile| String::from_utf8_lossy(&profile.client_url).into_owned()),
                shard_count: view.get_shard_count(member.incarnation),
                requests_per_second: member.get_request_rate(),
            }
        };
        let members = view.get_members().map(describe_member).collect();
        ClusterStatus { incarnation: self.incarnation, shard_count: self.shard_count, members }
    }

    pub fn count_open_shards(&self) -> usize {
        self.shards.get_all().len()
    }

    /// Asks each of `members` for its health and warnings. The result has the order of `members`.
    pub async fn check_members(
        &self,
        members: &[MemberStatus],
    ) -> Vec<(MemberHealth, Vec<String>)> {
        let checks = members.iter().map(async |member| {
            let report = self.fetch_health(member.incarnation).await;
            report.unwrap_or((MemberHealth::Unreachable, Vec::new()))
        });
        join_all(checks).await
    }

    /// Returns this node's health and warnings.
    pub(crate) fn report_health(&self) -> (MemberHealth, Vec<String>) {
        let is_ready = self.is_ready() && !self.is_isolated() && !self.has_only_unloadable_shards();
        let health = if is_ready { MemberHealth::Ready } else { MemberHealth::NotReady };
        (health, self.get_warnings().into_iter().map(String::from).collect())
    }

    async fn fetch_health(
        &self,
        incarnation: IncarnationId,
    ) -> Option<(MemberHealth, Vec<String>)> {
        if incarnation == self.incarnation {
            return Some(self.report_health());
        }
        let member = self.cluster.get_view().get_member(incarnation).cloned()?;
        let call = self.cluster.call(&member, &PeerRequest::CheckReadiness, Bytes::new());
        Some(self.runtime.run_with_timeout(HEALTH_TIMEOUT, call).await?.ok()?.0)
    }

    /// Returns the client URL of the member that this node believes to own `database`.
    pub fn find_owner_url(&self, database: &DatabaseName) -> Option<Bytes> {
        let shard = database.get_shard(self.shard_count);
        let view = self.cluster.get_view();
        let owner = view.get_member(view.get_route(shard).owner?)?;
        Some(owner.get_profile()?.client_url.clone())
    }
}
