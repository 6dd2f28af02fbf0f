//! The versions that transactions and exports read. A pin keeps replaced pages charged, so it can be revoked.

use std::sync::{Arc, Weak};
use std::time::Duration;

use flotilla_budget::Account;
use flotilla_format::{DatabaseId, DatabaseName, Sequence};
use flotilla_pages::Version;
use parking_lot::Mutex;

use crate::shard::ShardState;
use crate::{Shard, ShardError};

/// A younger pin is never revoked. Writes wait three times as long before they fail.
const MIN_REVOCATION_AGE: Duration = Duration::from_secs(10);

pub struct VersionPin {
    pub transaction_id: u64,
    pub page_size: u32,
    pub page_count: u32,
    /// The shard's last record when the pin was created. A `VersionChoice::Logged` is the state after it.
    pub last_sequence: Sequence,
    creation_time: Duration,
    account: Arc<Account>,
    version: Mutex<Option<Arc<Version>>>,
}

#[derive(Clone, Copy)]
pub enum VersionChoice {
    Durable,
    /// The one that the database's metadata describes.
    Logged,
    Latest,
}

/// The pins of one shard, including those of deleted databases.
#[derive(Default)]
pub(crate) struct Pins(Vec<Weak<VersionPin>>);

impl VersionPin {
    /// Returns `None` if the pin is revoked.
    pub fn get_version(&self) -> Option<Arc<Version>> {
        self.version.lock().clone()
    }

    fn revoke(&self) {
        let version = self.version.lock().take();
        drop(version);
    }
}

impl Pins {
    fn insert(&mut self, pin: &Arc<VersionPin>) {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|pin| pin.strong_count() > 0);
            // The spare capacity amortizes the scan.
            self.0.reserve(self.0.len());
        }
        self.0.push(Arc::downgrade(pin));
    }
}

impl Shard {
    pub fn pin_version(
        &self,
        name: &DatabaseName,
        id: DatabaseId,
        choice: VersionChoice,
    ) -> Result<Arc<VersionPin>, ShardError> {
        self.create_pin(&mut *self.lock_if_serving()?, name, id, choice)
    }

    pub(crate) fn create_pin(
        &self,
        state: &mut ShardState,
        name: &DatabaseName,
        id: DatabaseId,
        choice: VersionChoice,
    ) -> Result<Arc<VersionPin>, ShardError> {
        let creation_time = self.context.runtime.get_monotonic_time();
        let last_sequence = state.contents.sequence;
        let database = state.get_database(name, id)?;
        let account = database.account.clone();
        let version = match choice {
            VersionChoice::Durable => {
                database.get_durable_version(self.context.log.get_durable_lsn())
            }
            VersionChoice::Logged => database.get_logged_version(),
            VersionChoice::Latest => database.get_latest_version(),
        };
        let pin = Arc::new(VersionPin {
            transaction_id: version.transaction_id,
            page_size: version.page_size,
            page_count: version.page_count,
            last_sequence,
            creation_time,
            account,
            version: Mutex::new(Some(version.clone())),
        });
        state.pins.insert(&pin);
        Ok(pin)
    }

    /// Call it once the shard no longer serves, so that an idle export keeps no page.
    pub(crate) fn revoke_all_pins(&self) {
        self.list_pins().iter().for_each(|pin| pin.revoke());
    }

    fn list_pins(&self) -> Vec<Arc<VersionPin>> {
        self.state.lock().pins.0.iter().filter_map(Weak::upgrade).collect()
    }
}

/// Revokes the old pins of the largest account among those whose pins hold charged pages. Call it when
/// writes wait for bytes that no snapshot frees.
pub(crate) fn revoke_largest_pins(shards: &[Arc<Shard>], now: Duration) {
    let mut pins: Vec<_> = shards.iter().flat_map(|shard| shard.list_pins()).collect();
    pins.retain(|pin| pin.get_version().is_some_and(|version| version.get_changed_bytes() > 0));
    let Some(largest) = pins.iter().max_by_key(|pin| pin.account.get_used_bytes()) else { return };
    for pin in pins.iter().filter(|pin| Arc::ptr_eq(&pin.account, &largest.account)) {
        if now.saturating_sub(pin.creation_time) >= MIN_REVOCATION_AGE {
            pin.revoke();
            metrics::counter!("flotilla_revoked_transactions_total").increment(1);
        }
    }
}
