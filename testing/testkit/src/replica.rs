//! A replica of either sync protocol, as a plain array of pages.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use bytes::{Buf, Bytes};
use prost::Message;

use crate::{Client, Response};

const PAGE_BYTES: usize = 4096;
const FRAME_HEADER_BYTES: usize = 24;
/// Fills the pages that no pull has written.
const FILLER_BYTE: u8 = 0xee;

#[derive(Message)]
pub struct PullRequest {
    #[prost(string, tag = "3")]
    pub client_revision: String,
    #[prost(uint32, tag = "4")]
    pub long_poll_timeout_ms: u32,
    #[prost(string, tag = "7")]
    pub server_query_selector: String,
}

#[derive(Message)]
struct PullHeader {
    #[prost(string, tag = "1")]
    server_revision: String,
    #[prost(uint64, tag = "2")]
    db_size: u64,
}

#[derive(Message)]
struct PageData {
    #[prost(uint64, tag = "1")]
    page_id: u64,
    #[prost(bytes = "bytes", tag = "2")]
    encoded_page: Bytes,
}

#[derive(Clone, Copy, Debug)]
pub enum SyncProtocol {
    Turso,
    Libsql,
}

#[derive(Clone)]
pub struct Replica {
    protocol: SyncProtocol,
    database: String,
    /// Turso's position.
    pub revision: String,
    /// libSQL's position. It is 0 before the export.
    pub generation: u64,
    /// Up to the last commit.
    frame_count: usize,
    /// The uncommitted frames of the running pull.
    open_frames: Vec<Bytes>,
    /// Whether uncommitted frames stay in the position after their pull, as in libSQL 0.9.10 to 0.9.15.
    pub counts_uncommitted_frames: bool,
    pub file: Vec<u8>,
}

impl Replica {
    pub fn new(protocol: SyncProtocol, database: &str) -> Self {
        Self {
            protocol,
            database: database.to_owned(),
            revision: String::new(),
            generation: 0,
            frame_count: 0,
            open_frames: Vec::new(),
            counts_uncommitted_frames: false,
            file: Vec::new(),
        }
    }

    /// Pulls as the stock client does, and returns the number of pages that it has received.
    pub async fn pull(&mut self, client: &Client) -> Result<usize> {
        match self.protocol {
            SyncProtocol::Turso => self.pull_updates(client).await,
            SyncProtocol::Libsql => self.pull_frames(client).await,
        }
    }

    /// Fails unless the file equals the database's export, apart from its journal mode.
    pub async fn compare_with_export(&self, client: &Client) -> Result<()> {
        let path = format!("/v1/namespaces/{}/export", self.database);
        let mut expected =
            Vec::from(client.send_request("GET", &path, &[], "").await?.require_success()?.body);
        expected[18..20].fill(2);
        let (size, expected_size) = (self.file.len(), expected.len());
        ensure!(size == expected_size, "the replica has {size} bytes, expected {expected_size}");
        let mut pages = self.file.chunks(PAGE_BYTES).zip(expected.chunks(PAGE_BYTES));
        let index = pages.position(|(page, expected)| page != expected);
        ensure!(index.is_none(), "the replica's page with index {index:?} is wrong");
        Ok(())
    }

    fn write_page(&mut self, index: usize, page: &[u8]) {
        self.file.resize(self.file.len().max((index + 1) * PAGE_BYTES), FILLER_BYTE);
        self.file[index * PAGE_BYTES..][..PAGE_BYTES].copy_from_slice(page);
    }

    async fn send_get(&self, client: &Client, route: &str) -> Result<Response> {
        client.send_request("GET", &format!("/db/{}/{route}", self.database), &[], "").await
    }

    async fn pull_updates(&mut self, client: &Client) -> Result<usize> {
        let request = PullRequest { client_revision: self.revision.clone(), ..Default::default() };
        let path = format!("/db/{}/pull-updates", self.database);
        let response = client.send_request("POST", &path, &[], request.encode_to_vec()).await?;
        let (mut body, mut page_count) = (response.require_success()?.body, 0);
        let header = PullHeader::decode_length_delimited(&mut body)?;
        while !body.is_empty() {
            let page = PageData::decode_length_delimited(&mut body)?;
            self.write_page(page.page_id as usize, &page.encoded_page);
            page_count += 1;
        }
        // Without a page, the client commits no size.
        if page_count > 0 {
            self.file.resize(header.db_size as usize * PAGE_BYTES, FILLER_BYTE);
        }
        self.revision = header.server_revision;
        Ok(page_count)
    }

    async fn pull_frames(&mut self, client: &Client) -> Result<usize> {
        self.abandon_pull();
        let mut page_count = 0;
        if self.generation == 0 {
            let info = self.send_get(client, "info").await?.require_success()?.parse_json()?;
            let generation =
                info["current_generation"].as_u64().context("/info has no generation")?;
            self.file = self
                .send_get(client, &format!("export/{generation}"))
                .await?
                .require_success()?
                .body
                .into();
            (self.generation, page_count) = (generation, self.file.len() / PAGE_BYTES);
        }
        while let Some(frame_count) = self.request_frames(client).await? {
            page_count += frame_count;
        }
        Ok(page_count)
    }

    /// Makes libSQL's next request the first of a pull.
    pub fn abandon_pull(&mut self) {
        if self.counts_uncommitted_frames {
            self.frame_count += self.open_frames.len();
        }
        self.open_frames.clear();
    }

    /// Sends one request of libSQL's pull. Returns the number of committed frames, or `None` if the pull has ended.
    pub async fn request_frames(&mut self, client: &Client) -> Result<Option<usize>> {
        let initial_count = self.frame_count;
        let start = initial_count + self.open_frames.len() + 1;
        let route = format!("sync/{}/{start}/{}", self.generation, start + 128);
        let response = self.send_get(client, &route).await?;
        if response.status == 400 {
            let generation = response.parse_json()?["generation"].as_u64();
            if generation.with_context(|| response.get_text())? <= self.generation {
                self.abandon_pull();
                return Ok(None);
            }
            ensure!(self.open_frames.is_empty(), "the generation ends inside a transaction");
            (self.generation, self.frame_count) = (self.generation + 1, 0);
            return Ok(Some(0));
        }
        let mut body = response.require_success()?.body;
        ensure!(body.starts_with(&1u32.to_be_bytes()), "the response does not begin with page 1");
        while !body.is_empty() {
            let frame = body.split_to(FRAME_HEADER_BYTES + PAGE_BYTES);
            let page_count = frame.slice(4..).get_u32() as usize;
            self.open_frames.push(frame);
            if page_count > 0 {
                let mut page_numbers = BTreeSet::new();
                let last_index = self.open_frames.len() - 1;
                for (index, frame) in std::mem::take(&mut self.open_frames).iter().enumerate() {
                    let page_number = frame.clone().get_u32() as usize;
                    // The client's WAL would fall behind its position, and so miss a conflict.
                    ensure!(
                        page_numbers.insert(page_number) || index == last_index,
                        "the transaction repeats page {page_number} before its commit"
                    );
                    if page_number <= page_count {
                        self.write_page(page_number - 1, &frame[FRAME_HEADER_BYTES..]);
                    }
                    self.frame_count += 1;
                }
                self.file.resize(page_count * PAGE_BYTES, FILLER_BYTE);
            }
        }
        ensure!(self.frame_count > initial_count, "the response has no commit");
        Ok(Some(self.frame_count - initial_count))
    }
}
