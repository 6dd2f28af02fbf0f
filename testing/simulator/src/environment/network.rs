use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use flotilla_peer::{Lane, Message, MessageHandler, Transport, TransportError};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::interception::{Interceptor, Phase};
use crate::executor::{self, ProcessId, random, sleep};
use crate::statistics::{count_event, count_events};

const ONE_WAY_LATENCY: std::ops::Range<Duration> =
    Duration::from_micros(50)..Duration::from_micros(500);
const LONG_DELAY_RANGE_MS: std::ops::Range<u64> = 4..8192;

/// The probabilities of faults that affect single messages.
#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkProfile {
    pub delay_probability: f64,
    /// The caller gets an error at once, and the request is delivered nevertheless.
    pub reset_probability: f64,
}

/// A call between the machines with the indexes `source` and `target`.
#[derive(Clone, Copy, Debug)]
pub struct PeerRequest {
    pub source: usize,
    pub target: usize,
    pub lane: Lane,
    pub body_bytes: usize,
}

type Listener = (ProcessId, Arc<dyn MessageHandler>);

#[derive(Default)]
pub struct Network {
    pub profile: Mutex<NetworkProfile>,
    pub interceptor: Interceptor<PeerRequest>,
    listeners: Mutex<HashMap<usize, Listener>>,
}

impl Network {
    pub fn format_address(machine: usize) -> String {
        format!("node-{machine}")
    }

    pub fn parse_address(address: &str) -> usize {
        let machine = address.strip_prefix("node-").and_then(|index| index.parse().ok());
        machine.unwrap_or_else(|| panic!("no machine has the address {address:?}"))
    }

    /// Passes the machine's requests to `listener`, or refuses them if it is `None`.
    pub fn set_listener(&self, machine: usize, listener: Option<Listener>) {
        let _previous_listener = match listener {
            Some(listener) => self.listeners.lock().insert(machine, listener),
            None => self.listeners.lock().remove(&machine),
        };
    }

    pub fn connect(self: &Arc<Self>, machine: usize, process: ProcessId) -> Arc<dyn Transport> {
        Arc::new(Connection { network: self.clone(), machine, process })
    }

    async fn transmit_message(&self, phase: Phase, request: &PeerRequest) -> bool {
        let mut delay = random::generate_duration(ONE_WAY_LATENCY);
        if random::generate_bool(self.profile.lock().delay_probability) {
            count_event("fault.peer_message_delay");
            delay += random::generate_log_uniform_duration(LONG_DELAY_RANGE_MS);
        }
        sleep(delay).await;
        self.interceptor.apply_rules(phase, request).await
    }

    async fn exchange_messages(
        &self,
        request: PeerRequest,
        message: Message,
    ) -> Result<Message, TransportError> {
        if !self.transmit_message(Phase::Request, &request).await {
            // A firewall may refuse connections to a process that is running.
            return Err(random::choose_item(&[TransportError::Refused, create_reset_error()]));
        }
        let listener = self.listeners.lock().get(&request.target).cloned();
        let reply = match listener {
            None => Err(TransportError::Refused),
            Some((process, handler)) => {
                let (sender, receiver) = oneshot::channel();
                process
                    .spawn(async move { drop(sender.send(handler.handle_message(message).await)) });
                receiver.await.inspect(count_bytes).map_err(|_| create_reset_error())
            }
        };
        if !self.transmit_message(Phase::Response, &request).await {
            return Err(create_reset_error());
        }
        reply
    }
}

fn count_bytes(message: &Message) {
    count_events("peer.bytes", (message.header.len() + message.body.len()) as u64);
}

fn create_reset_error() -> TransportError {
    TransportError::Failed("connection reset".to_owned())
}

struct Connection {
    network: Arc<Network>,
    machine: usize,
    process: ProcessId,
}

#[async_trait]
impl Transport for Connection {
    async fn call(
        &self,
        address: &str,
        lane: Lane,
        message: Message,
    ) -> Result<Message, TransportError> {
        if self.process.is_killed() {
            return Err(create_reset_error());
        }
        count_event(if lane == Lane::Control {
            "peer.request.control"
        } else {
            "peer.request.data"
        });
        count_bytes(&message);
        executor::record_event((address, &message.header, &message.body));
        let (target, body_bytes) = (Network::parse_address(address), message.body.len());
        let request = PeerRequest { source: self.machine, target, lane, body_bytes };
        let network = self.network.clone();
        let is_reset = random::generate_bool(network.profile.lock().reset_probability);
        let (sender, receiver) = oneshot::channel();
        executor::spawn(async move {
            if is_reset {
                count_event("fault.peer_connection_reset");
                sleep(random::generate_duration(ONE_WAY_LATENCY)).await;
                drop(sender);
                sleep(random::generate_log_uniform_duration(LONG_DELAY_RANGE_MS)).await;
                drop(network.exchange_messages(request, message).await);
            } else {
                drop(sender.send(network.exchange_messages(request, message).await));
            }
        });
        receiver.await.unwrap_or_else(|_| Err(create_reset_error()))
    }
}
