//! The control interface: one JSON command per POST. It is not subject to latency or faults.

mod client;
mod handler;

use serde::{Deserialize, Serialize};

pub use self::client::ControlClient;
pub(crate) use self::handler::{handle_command, handle_relayed_command};
use crate::counters::Counters;
use crate::faults::{Fault, FaultId};
use crate::latency::Latency;

pub(crate) const CONTROL_ROUTE: &str = "/_control";
/// Takes the commands that one process relays to the others.
pub(crate) const RELAY_ROUTE: &str = "/_control/relay";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Damage {
    /// Inverts the byte at `offset` modulo the object's size.
    FlipByte { offset: u64 },
    /// Inverts the object's last byte.
    FlipLastByte,
    /// Keeps the first `size` bytes, which must be fewer than the object has.
    Truncate { size: u64 },
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Command {
    GetCounters,
    SetLatency(Latency),
    AddFault { id: FaultId, fault: Fault },
    RemoveFault { id: FaultId },
    ClearFaults,
    GetTriggerCount { id: FaultId },
    ListKeys { bucket: String, prefix: String },
    DeleteObject { bucket: String, key: String },
    DamageObject { bucket: String, key: String, damage: Damage },
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Reply {
    Done,
    Counters(Counters),
    TriggerCount(u64),
    Keys(Vec<String>),
}
