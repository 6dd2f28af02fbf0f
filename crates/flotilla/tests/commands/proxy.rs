//! A reverse proxy in front of node 0, whose requests a test forwards one at a time.

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};

use crate::harness::Harness;

pub struct Proxy {
    pub url: String,
    requests: mpsc::UnboundedReceiver<ProxiedRequest>,
}

pub struct ProxiedRequest {
    pub body: Bytes,
    head: Parts,
    node_url: String,
    sender: oneshot::Sender<Response>,
}

impl Proxy {
    pub async fn start(harness: &Harness) -> Self {
        let node_url = harness.cluster.get_client(0).get_url().trim_end_matches('/').to_owned();
        let (request_sender, requests) = mpsc::unbounded_channel();
        let handle_request = async move |request: Request| {
            let ((head, body), (sender, response)) = (request.into_parts(), oneshot::channel());
            let body = to_bytes(body, usize::MAX).await.unwrap();
            drop(request_sender.send(ProxiedRequest { body, head, node_url, sender }));
            response.await.unwrap_or_default()
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        // A slow transfer probes this route.
        let router = Router::new().route("/version", axum::routing::get(""));
        tokio::spawn(axum::serve(listener, router.fallback(handle_request)).into_future());
        Self { url, requests }
    }

    pub async fn receive_request(&mut self) -> ProxiedRequest {
        self.requests.recv().await.unwrap()
    }
}

impl ProxiedRequest {
    pub fn send_response(self, response: impl IntoResponse) {
        drop(self.sender.send(response.into_response()));
    }

    /// Sends at most `max_bytes` of the node's response body, and ends it normally.
    pub async fn forward_with_limit(self, max_bytes: usize) {
        let Self { body, head, node_url, sender } = self;
        let client = reqwest::Client::builder().tls_certs_only([]).build().unwrap();
        let request = client.request(head.method, format!("{node_url}{}", head.uri));
        let response = request.headers(head.headers).body(body).send().await.unwrap();
        let (status, mut bytes) = (response.status(), response.bytes().await.unwrap());
        bytes.truncate(max_bytes);
        drop(sender.send((status, Body::from(bytes)).into_response()));
    }
}
