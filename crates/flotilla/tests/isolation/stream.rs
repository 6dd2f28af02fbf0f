//! A Hrana stream over HTTP or WebSocket, whose results are compared with plain SQLite.

use std::path::Path;

use anyhow::{Result, anyhow, ensure};
use flotilla_differential::tenants::ReferenceStream;
use flotilla_testkit::Client;
use serde_json::{Value, json};

use crate::socket::Socket;

const STREAM_ID: i32 = 1;

pub struct Stream {
    client: Client,
    database: String,
    /// `None` over HTTP.
    socket: Option<Socket>,
    baton: Value,
    pub reference: ReferenceStream,
}

impl Stream {
    /// `directory` has the plain SQLite file of each database.
    pub async fn open(
        client: &Client,
        database: &str,
        directory: &Path,
        socket: Option<Socket>,
    ) -> Result<Self> {
        let reference = ReferenceStream::open(&directory.join(database))?;
        let (client, database) = (client.clone(), database.to_owned());
        let mut stream = Self { client, database, socket, baton: Value::Null, reference };
        if stream.socket.is_some() {
            stream.send_request(json!({"type": "open_stream"})).await?;
        }
        Ok(stream)
    }

    /// Returns the result of the batch.
    pub async fn send_batch(&mut self, statements: &[String]) -> Result<Value> {
        let steps: Value = statements.iter().map(|sql| json!({"stmt": {"sql": sql}})).collect();
        let request = json!({"type": "batch", "batch": {"steps": steps}});
        Ok(self.send_request(request).await?["result"].take())
    }

    /// Returns the socket that `open` got.
    pub async fn close(mut self) -> Result<Option<Socket>> {
        let request_type = if self.socket.is_some() { "close_stream" } else { "close" };
        self.send_request(json!({"type": request_type})).await?;
        Ok(self.socket)
    }

    async fn send_request(&mut self, mut request: Value) -> Result<Value> {
        if let Some(socket) = &mut self.socket {
            request["stream_id"] = STREAM_ID.into();
            return socket.call(request).await.map_err(|error| anyhow!("{error}"));
        }
        let body = json!({"baton": self.baton, "requests": [request]});
        let response = self.client.send_pipeline(&self.database, &body).await?;
        let mut body = response.require_success()?.parse_json()?;
        ensure!(body["results"][0]["type"] == "ok", "the request failed: {body}");
        self.baton = body["baton"].take();
        Ok(body["results"][0]["response"].take())
    }
}
