//! Connects the checked workload to the simulated nodes.

use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use flotilla_checker::{Action, Client, OperationKind, Outcome, Request, Response};
use flotilla_node::{Credential, Operation, Reply};
use tokio::sync::{mpsc, oneshot};

use crate::cluster::Cluster;
use crate::executor::{self, random, sleep};
use crate::machine::ConnectionError;

const ONE_WAY_LATENCY: std::ops::Range<Duration> =
    Duration::from_micros(50)..Duration::from_micros(1000);

/// The machines to which a client sends its requests.
#[derive(Clone, Copy, Debug)]
pub enum Target {
    /// Any machine with a process, which may be paused or cut off.
    Any,
    /// Any machine with a process, except this one.
    AnyExcept(usize),
    Only(usize),
}

/// `Client` must be `Send` and the cluster is not, so requests pass through a channel.
struct ChannelClient(mpsc::UnboundedSender<(Request, oneshot::Sender<Response>)>);

#[async_trait]
impl Client for ChannelClient {
    async fn send_request(&self, request: Request) -> Response {
        let (sender, receiver) = oneshot::channel();
        self.0.send((request, sender)).expect("the dispatching task outlives the client");
        receiver.await.expect("every request gets a response")
    }

    async fn sleep(&self, duration: Duration) {
        sleep(duration).await;
    }

    fn get_elapsed_time(&self) -> Duration {
        executor::get_time()
    }
}

impl Cluster {
    pub fn create_client(self: &Rc<Self>, target: Target) -> impl Client + use<> {
        let (sender, mut receiver) = mpsc::unbounded_channel::<(_, oneshot::Sender<_>)>();
        let cluster = self.clone();
        executor::spawn(async move {
            while let Some((request, response_sender)) = receiver.recv().await {
                let cluster = cluster.clone();
                executor::spawn(async move {
                    drop(response_sender.send(cluster.send_request(target, request).await));
                });
            }
        });
        ChannelClient(sender)
    }

    /// Starts an operation of `kind` at once, and returns its outcome.
    pub fn run_operation(
        self: &Rc<Self>,
        target: Target,
        kind: OperationKind,
        database: usize,
    ) -> impl Future<Output = Outcome> + use<> {
        let (cluster, client) = (self.clone(), self.create_client(target));
        executor::start_task(async move {
            cluster.workload.run_operation_on(&client, kind, database).await
        })
    }

    /// Starts `count` random operations within `duration`, and completes when all have ended.
    pub fn run_burst(
        self: &Rc<Self>,
        target: Target,
        count: usize,
        duration: Duration,
    ) -> impl Future<Output = Vec<Outcome>> + use<> {
        let client = Rc::new(self.create_client(target));
        futures::future::join_all((0..count).map(|_| {
            let (cluster, client) = (self.clone(), client.clone());
            executor::start_task(async move {
                sleep(random::generate_duration(Duration::ZERO..duration)).await;
                cluster.workload.run_operation(&*client).await
            })
        }))
    }

    async fn send_request(&self, target: Target, request: Request) -> Response {
        let mut machines = self.get_running_machines();
        machines.retain(|machine| match target {
            Target::Any => true,
            Target::AnyExcept(index) => machine.index != index,
            Target::Only(index) => machine.index == index,
        });
        sleep(random::generate_duration(ONE_WAY_LATENCY)).await;
        let Some(index) = request.node_selector.checked_rem(machines.len()) else {
            return Response::from_connect_error("no node is running");
        };
        let machine = &machines[index];
        let request_id = random::generate_u64() as u32;
        tracing::debug!(
            "request {request_id:08x} to node-{}: {:.300}",
            machine.index,
            format!("{request:?}")
        );
        let request = convert_request(request);
        let exchange = machine.send_request(async move |node| node.execute(request).await);
        let response = match executor::run_with_timeout(self.config.client_timeout, exchange).await
        {
            Some(Ok(Ok(Reply::Body(body)))) => Response::Success(body),
            Some(Ok(Ok(_))) => Response::Success(Bytes::new()),
            Some(Ok(Err(error))) => Response::from_error(error.status, &error.code, &error.message),
            Some(Err(ConnectionError::Refused)) => Response::from_connect_error("refused"),
            Some(Err(ConnectionError::Reset)) => create_unknown_response("CONNECTION_RESET"),
            None => create_unknown_response("CLIENT_TIMEOUT"),
        };
        tracing::debug!("response {request_id:08x}: {:.300}", format!("{response:?}"));
        if let Response::Success(body) = &response {
            executor::record_event(body);
        }
        sleep(random::generate_duration(ONE_WAY_LATENCY)).await;
        response
    }
}

fn create_unknown_response(message: &str) -> Response {
    Response::Unknown { message: message.to_owned() }
}

fn convert_request(request: Request) -> flotilla_node::Request {
    let (operation, body, idempotency_key) = match request.action {
        Action::Create => (Operation::Create { max_size_bytes: None }, Bytes::new(), None),
        Action::Delete => (Operation::Delete, Bytes::new(), None),
        Action::Pipeline { body, idempotency_key } => (Operation::Pipeline, body, idempotency_key),
    };
    let database = request.database.parse().expect("the workload's database names are valid");
    let credential = Credential::Admin;
    flotilla_node::Request { database, credential, idempotency_key, operation, body }
}
