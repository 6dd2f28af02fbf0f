//! Connects the checked workload to the simulated nodes.

use std::rc::Rc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use flotilla_checker::{Action, Client, OperationKind, Outcome, Request, Response};
use flotilla_engine::{Endpoint, build_aborting_response};
use flotilla_format::DatabaseId;
use flotilla_node::{Credential, DatabaseInfo, ErrorCode, NodeError, Operation, Reply, TokenScope};
use serde_json::json;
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
    /// Any machine that a load balancer's health check would accept, except this one.
    Ready {
        except: usize,
    },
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
        self.create_custom_client(async move |cluster, request| {
            cluster.send_checked_request(target, request).await
        })
    }

    /// Returns a client that passes each request to `send_request`, which can inject faults around it.
    pub fn create_custom_client<F>(self: &Rc<Self>, send_request: F) -> impl Client + use<F>
    where
        F: AsyncFn(&Rc<Self>, Request) -> Response + 'static,
    {
        let (sender, mut receiver) = mpsc::unbounded_channel::<(Request, oneshot::Sender<_>)>();
        let (cluster, send_request) = (self.clone(), Rc::new(send_request));
        executor::spawn(async move {
            while let Some((request, response_sender)) = receiver.recv().await {
                let (cluster, send_request) = (cluster.clone(), send_request.clone());
                executor::spawn(async move {
                    drop(response_sender.send(send_request(&cluster, request).await));
                });
            }
        });
        ChannelClient(sender)
    }

    /// Does the work of the client port: it decodes the token, and aborts a refused transaction.
    pub async fn send_checked_request(&self, target: Target, request: Request) -> Response {
        let (action, selector) = (request.action.clone(), request.node_selector);
        let result = match convert_request(request) {
            Ok(request) => self.exchange_messages(target, selector, request).await,
            Err(error) => Ok(Err(error)),
        };
        let result = match result {
            Ok(result) => result,
            Err(error) if error.is_outcome_unknown() => {
                return Response::from_error(0, error.code.get_name(), &error.message);
            }
            Err(error) => return Response::from_connect_error(&error.message),
        };
        let error = match result {
            Ok(Reply::Body(body)) => return Response::Success(body),
            Ok(Reply::Info(DatabaseInfo { id, token_generation, .. })) => {
                let token = format!("{}.{token_generation}", id.0);
                return Response::Success(json!({"token": token}).to_string().into());
            }
            Ok(_) => return Response::Success(Bytes::new()),
            Err(error) => error,
        };
        let (status, code, message) =
            (get_checked_status(&error), error.code.get_name(), error.message);
        if let Action::Pipeline { body, idempotency_key } = action
            && let Some(body) = build_aborting_response(
                Endpoint::Pipeline,
                &body,
                idempotency_key.is_some(),
                true,
                code,
                &message,
            )
        {
            return Response::Success(body.into());
        }
        Response::from_error(status, code, &message)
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

    /// Sends `request` to the machine that `selector` picks among those of `target`.
    pub async fn send_request(
        &self,
        target: Target,
        selector: usize,
        request: flotilla_node::Request,
    ) -> Result<Reply, NodeError> {
        self.exchange_messages(target, selector, request).await?
    }

    /// The outer error is that of the connection.
    async fn exchange_messages(
        &self,
        target: Target,
        selector: usize,
        request: flotilla_node::Request,
    ) -> Result<Result<Reply, NodeError>, NodeError> {
        let mut machines = self.get_running_machines();
        machines.retain(|machine| match target {
            Target::Any => true,
            Target::AnyExcept(index) => machine.index != index,
            Target::Ready { except } => machine.index != except && machine.is_ready(),
            Target::Only(index) => machine.index == index,
        });
        sleep(random::generate_duration(ONE_WAY_LATENCY)).await;
        let Some(index) = selector.checked_rem(machines.len()) else {
            return Err(NodeError::new(ErrorCode::Unavailable, "no node is running"));
        };
        let machine = &machines[index];
        let request_id = random::generate_u64() as u32;
        tracing::debug!(
            "request {request_id:08x} to node-{}: {:.300}",
            machine.index,
            format!("{request:?}")
        );
        let exchange = machine.send_request(async move |node| node.execute(request).await);
        let result = match executor::run_with_timeout(self.client_timeout.get(), exchange).await {
            Some(Ok(result)) => Ok(result),
            Some(Err(ConnectionError::Refused)) => {
                Err(NodeError::new(ErrorCode::Unavailable, "refused"))
            }
            Some(Err(ConnectionError::Reset)) => {
                Err(NodeError::new(ErrorCode::OutcomeUnknown, "reset"))
            }
            None => Err(NodeError::new(ErrorCode::OutcomeUnknown, "the client timed out")),
        };
        tracing::debug!("response {request_id:08x}: {:.300}", format!("{result:?}"));
        match &result {
            Ok(Ok(Reply::Body(body))) => executor::record_event(body),
            Ok(Err(error)) if get_checked_status(error) == 500 => {
                drop(self.first_server_error.set(error.clone()))
            }
            _ => {}
        }
        sleep(random::generate_duration(ONE_WAY_LATENCY)).await;
        result
    }
}

/// The checker tells only these statuses apart.
fn get_checked_status(error: &NodeError) -> u16 {
    match error.code {
        ErrorCode::DatabaseNotFound => 404,
        ErrorCode::InternalError | ErrorCode::StorageError => 500,
        _ => 400,
    }
}

pub fn create_request(database: &str, operation: Operation, body: Bytes) -> flotilla_node::Request {
    let database = database.parse().expect("the simulator's database names are valid");
    let credential = Credential::Admin;
    flotilla_node::Request { database, credential, idempotency_key: None, operation, body }
}

fn convert_request(request: Request) -> Result<flotilla_node::Request, NodeError> {
    let (operation, body, idempotency_key) = match request.action {
        Action::Create => (Operation::Create { max_size_bytes: None }, Bytes::new(), None),
        Action::Delete => (Operation::Delete, Bytes::new(), None),
        Action::IssueToken => (Operation::Describe, Bytes::new(), None),
        Action::RevokeTokens => (
            Operation::Configure {
                max_size_bytes: None,
                restrictions: Default::default(),
                revokes_tokens: true,
            },
            Bytes::new(),
            None,
        ),
        Action::Pipeline { body, idempotency_key } => {
            (Operation::Sql(Default::default()), body, idempotency_key)
        }
    };
    let credential = request.token.as_deref().map_or(Some(Credential::Admin), decode_token);
    let credential =
        credential.ok_or_else(|| NodeError::new(ErrorCode::AuthInvalid, "the token is invalid"))?;
    let request = create_request(&request.database, operation, body);
    Ok(flotilla_node::Request { credential, idempotency_key, ..request })
}

fn decode_token(token: &str) -> Option<Credential> {
    let (id, generation) = token.split_once('.')?;
    let (database_id, token_generation) = (DatabaseId(id.parse().ok()?), generation.parse().ok()?);
    let scope = TokenScope::Exact { database_id, token_generation };
    Some(Credential::Token { is_read_only: false, scope, expiry_time_ms: u64::MAX })
}
