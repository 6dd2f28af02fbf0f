//! Refuses a request of an overloaded node before it is routed (journal/overload.md).

use flotilla_format::{DatabaseName, Usage};
use futures::FutureExt;

use crate::execution::create_volume_id;
use crate::{Credential, Node};

impl Node {
    pub fn is_overloaded(&self) -> bool {
        self.engine.is_overloaded()
    }

    /// Returns true if this node owns the database, and refuses the SQL request `body` as `OVERLOADED`. The request
    /// must have no idempotency key and no earlier attempt. After false, it passes the usual checks.
    pub fn refuse_excess_request(
        &self,
        name: &DatabaseName,
        credential: &Credential,
        body: &[u8],
    ) -> bool {
        let Some(shard) = self.shards.get(name.get_shard(self.shard_count)) else { return false };
        // It delays a move of the shard until the usage is counted.
        let Some(_running) = shard.activity.begin_request(|| false).now_or_never() else {
            return false;
        };
        let Some(metadata) = shard.find_metadata(name) else { return false };
        let id = metadata.id;
        let is_refused = credential.is_valid_for(&metadata)
            && self.engine.refuses_request(create_volume_id(&shard, id), body);
        if is_refused {
            shard.count_request();
            shard.add_usage(
                name,
                id,
                Usage { request_count: 1, error_count: 1, ..Usage::default() },
            );
        }
        is_refused
    }
}
