//! One HTTP/1 connection to the store. It has no task of its own: the request that holds it polls it.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use http::{Request, Response, Uri};
use http_body_util::BodyExt;
use http_body_util::combinators::UnsyncBoxBody;
use hyper::client::conn::http1;
use hyper_rustls::{HttpsConnector, MaybeHttpsStream};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::Matcher;
use hyper_util::rt::TokioIo;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tower::util::BoxCloneSyncService;
use tower::{BoxError, Service, ServiceExt};

use super::dns::CachingResolver;
use super::handshakes::HandshakeLimit;
use crate::ConnectionCheck;

/// For each of the wait for other handshakes, TCP with TLS, and the `ConnectionCheck`.
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A paced upload may take minutes, but its peer acknowledges what it has received.
const ACKNOWLEDGMENT_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) type RequestBody = UnsyncBoxBody<Bytes, Infallible>;
type TcpConnector = BoxCloneSyncService<Uri, TokioIo<TcpStream>, BoxError>;
type Driver = http1::Connection<MaybeHttpsStream<TokioIo<TcpStream>>, RequestBody>;

pub(super) struct Connector {
    /// With an explicit port, which a proxy needs.
    origin: Uri,
    streams: HttpsConnector<TcpConnector>,
    /// `None` without TLS.
    handshake_limit: Option<HandshakeLimit>,
    check: Option<ConnectionCheck>,
}

impl Connector {
    /// `proxies` may name one for `endpoint`, which is then asked for a tunnel.
    pub fn new(
        endpoint: &url::Url,
        ca_bundle: Option<&[u8]>,
        resolver: CachingResolver,
        proxies: &Matcher,
        check: Option<ConnectionCheck>,
    ) -> Result<Self, BoxError> {
        let (host, port) = (endpoint.host_str(), endpoint.port_or_known_default());
        let (host, port) = host.zip(port).ok_or("the endpoint has no host")?;
        let origin: Uri = format!("{}://{host}:{port}", endpoint.scheme()).parse()?;
        let mut tcp = HttpConnector::new_with_resolver(resolver);
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        // Each of a host's addresses gets an equal part of it.
        tcp.set_connect_timeout(Some(CONNECT_TIMEOUT));
        tcp.set_tcp_user_timeout(Some(ACKNOWLEDGMENT_TIMEOUT));
        let tcp = match proxies.intercept(&origin) {
            None => TcpConnector::new(tcp.map_err(BoxError::from)),
            Some(proxy) => {
                let tunnel = Tunnel::new(proxy.uri().clone(), tcp);
                let tunnel =
                    proxy.basic_auth().cloned().into_iter().fold(tunnel, Tunnel::with_auth);
                TcpConnector::new(tunnel.map_err(BoxError::from))
            }
        };
        let uses_tls = endpoint.scheme() == "https";
        let streams = (tcp, create_tls_config(uses_tls, ca_bundle)?).into();
        let handshake_limit = uses_tls.then(|| HandshakeLimit::new(&origin.to_string()));
        Ok(Self { origin, streams, handshake_limit, check })
    }

    /// After `cancellation`, it fails instead of waiting for other handshakes.
    pub async fn open_connection(
        &self,
        cancellation: impl Future<Output = ()>,
    ) -> Result<Connection, BoxError> {
        // Both connectors are always ready.
        let handshake = async { run_step(self.streams.clone().call(self.origin.clone())).await };
        let stream = match &self.handshake_limit {
            None => handshake.await?,
            Some(limit) => {
                let cancellation = timeout(CONNECT_TIMEOUT, cancellation).map(drop);
                limit
                    .run_handshake(handshake, cancellation)
                    .await
                    .ok_or_else(describe_timeout)??
            }
        };
        if let Some(check) = &self.check {
            run_step(check()).await?;
        }
        let (sender, driver) = http1::handshake(stream).await?;
        Ok(Connection { sender, driver: Some(Box::new(driver)) })
    }
}

/// Each step has a timeout of its own, since the end of a late handshake would waste the store's work.
async fn run_step<T>(
    step: impl Future<Output = Result<T, impl Into<BoxError>>>,
) -> Result<T, BoxError> {
    timeout(CONNECT_TIMEOUT, step).await.map_err(|_| describe_timeout())?.map_err(Into::into)
}

fn describe_timeout() -> io::Error {
    io::Error::new(io::ErrorKind::TimedOut, format!("no connection within {CONNECT_TIMEOUT:?}"))
}

/// Without `uses_tls`, it does not load the system's certificates, which a container may lack.
fn create_tls_config(uses_tls: bool, ca_bundle: Option<&[u8]>) -> Result<ClientConfig, BoxError> {
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?;
    if !uses_tls {
        return Ok(builder.with_root_certificates(RootCertStore::empty()).with_no_client_auth());
    }
    let roots: Vec<_> =
        CertificateDer::pem_slice_iter(ca_bundle.unwrap_or_default()).collect::<Result<_, _>>()?;
    let verifier: Arc<dyn ServerCertVerifier> =
        Arc::new(rustls_platform_verifier::Verifier::new_with_extra_roots(roots, provider)?);
    Ok(builder.dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth())
}

pub(super) struct Connection {
    sender: http1::SendRequest<RequestBody>,
    /// `None` once the connection is closed.
    driver: Option<Box<Driver>>,
}

fn poll_driver(driver: &mut Option<Box<Driver>>, context: &mut Context<'_>) {
    // An error also reaches the request.
    driver.take_if(|driver| Pin::new(&mut **driver).poll(context).is_ready());
}

impl Connection {
    /// Returns false if the connection is closed, or has not finished its last request.
    pub fn is_usable(&mut self) -> bool {
        // Without budget, tokio would hide that the server has closed the connection.
        let poll = poll_fn(|context| {
            poll_driver(&mut self.driver, context);
            Poll::Ready(())
        });
        let _ =
            pin!(tokio::task::unconstrained(poll)).poll(&mut Context::from_waker(Waker::noop()));
        self.driver.is_some() && self.sender.is_ready()
    }

    pub async fn send_request(
        &mut self,
        request: Request<RequestBody>,
    ) -> hyper::Result<Response<Bytes>> {
        let head = self.sender.send_request(request);
        let mut response = pin!(async {
            let (parts, body) = head.await?.into_parts();
            Ok(Response::from_parts(parts, body.collect().await?.to_bytes()))
        });
        poll_fn(|context| {
            poll_driver(&mut self.driver, context);
            response.poll_unpin(context)
        })
        .await
    }
}
