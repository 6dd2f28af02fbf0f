//! A minimal Hrana client over WebSocket.

use std::collections::HashMap;

use flotilla_testkit::{Client, WAIT_TIMEOUT};
use futures::{SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{ClientRequestBuilder, Message};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream, connect_async_with_config};

pub struct Socket {
    pub stream: WebSocketStream<MaybeTlsStream<TcpStream>>,
    next_request_id: i64,
    early_responses: HashMap<i64, Value>,
}

pub fn build_execute(stream_id: i32, sql: &str) -> Value {
    json!({"type": "execute", "stream_id": stream_id, "stmt": {"sql": sql}})
}

impl Socket {
    pub async fn connect(client: &Client, path: &str, subprotocol: &str) -> Self {
        let url = client.get_url().replace("http://", "ws://") + path;
        let request = ClientRequestBuilder::new(url.parse().unwrap())
            .with_header("x-namespace", "app")
            .with_sub_protocol("hrana3-protobuf")
            .with_sub_protocol(subprotocol);
        Self::send_upgrade(request, subprotocol).await
    }

    pub async fn send_upgrade(request: ClientRequestBuilder, subprotocol: &str) -> Self {
        let config = WebSocketConfig::default().max_frame_size(None);
        let (stream, response) =
            connect_async_with_config(request, Some(config), false).await.unwrap();
        assert_eq!(response.headers()["sec-websocket-protocol"], subprotocol);
        Self { stream, next_request_id: 0, early_responses: HashMap::new() }
    }

    /// Connects to the database `app` and opens streams 1 and 2.
    pub async fn open(client: &Client, token: &str) -> Self {
        Self::connect(client, "/db/app/", "hrana3").await.open_streams(token).await
    }

    pub async fn open_streams(mut self, token: &str) -> Self {
        assert_eq!(self.send_hello(Some(token)).await["type"], "hello_ok");
        for stream_id in [1, 2] {
            self.call(json!({"type": "open_stream", "stream_id": stream_id})).await.unwrap();
        }
        self
    }

    pub async fn send_hello(&mut self, token: Option<&str>) -> Value {
        self.send_text(json!({"type": "hello", "jwt": token}).to_string()).await;
        self.receive_json().await
    }

    pub async fn send_text(&mut self, text: String) {
        self.stream.send(Message::text(text)).await.unwrap();
    }

    pub async fn receive_message(&mut self) -> Message {
        tokio::time::timeout(WAIT_TIMEOUT, self.stream.next()).await.unwrap().unwrap().unwrap()
    }

    async fn receive_json(&mut self) -> Value {
        let message = self.receive_message().await;
        serde_json::from_slice(&message.clone().into_data())
            .unwrap_or_else(|_| panic!("{message:?}"))
    }

    pub async fn receive_close_code(&mut self) -> u16 {
        match self.receive_message().await {
            Message::Close(Some(frame)) => frame.code.into(),
            message => panic!("expected a close frame, got {message:?}"),
        }
    }

    pub async fn send_request(&mut self, request: Value) -> i64 {
        let request_id = self.buffer_request(request).await;
        self.stream.flush().await.unwrap();
        request_id
    }

    /// The request leaves in one write with the next one.
    pub async fn buffer_request(&mut self, request: Value) -> i64 {
        self.next_request_id += 1;
        let request_id = self.next_request_id;
        let message = json!({"type": "request", "request_id": request_id, "request": request});
        self.stream.feed(Message::text(message.to_string())).await.unwrap();
        request_id
    }

    /// Returns the response or the error.
    pub async fn receive_response(&mut self, request_id: i64) -> Result<Value, Value> {
        while !self.early_responses.contains_key(&request_id) {
            let message = self.receive_json().await;
            self.early_responses.insert(message["request_id"].as_i64().unwrap(), message);
        }
        let mut message = self.early_responses.remove(&request_id).unwrap();
        match message["type"].as_str() {
            Some("response_ok") => Ok(message["response"].take()),
            Some("response_error") => Err(message["error"].take()),
            _ => panic!("unexpected message {message}"),
        }
    }

    pub async fn call(&mut self, request: Value) -> Result<Value, Value> {
        let request_id = self.send_request(request).await;
        self.receive_response(request_id).await
    }

    /// Returns the first value of the first row, or null.
    pub async fn execute_sql(&mut self, stream_id: i32, sql: &str) -> Result<Value, Value> {
        let response = self.call(build_execute(stream_id, sql)).await?;
        Ok(response["result"]["rows"][0][0]["value"].clone())
    }
}
