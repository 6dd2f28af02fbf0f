//! Several streams of one database, whose requests and transactions interleave. Each must behave as its own
//! connection to one plain SQLite file in WAL mode.

mod templates;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use self::templates::*;
use crate::build_pipeline;
use crate::reference::{Reference, compare_results, decode_result};
use crate::template::expand_template;

const STREAM_COUNT: usize = 5;

/// One empty database.
pub trait Server {
    /// Returns the response to a pipeline request, without waiting for the upload of its commit.
    fn send_pipeline(&mut self, request: Value) -> Value;

    /// While uploads are paused, readers see the state before the pause.
    fn set_uploads_paused(&mut self, is_paused: bool);
}

struct Stream {
    reference: Reference,
    baton: Value,
}

impl Stream {
    fn open(path: &Path) -> Result<Self> {
        Ok(Self { reference: Reference::open_file(path, "WAL")?, baton: Value::Null })
    }

    fn compare_request(&mut self, server: &mut dyn Server, statements: &[String]) -> Result<()> {
        let response = server.send_pipeline(build_pipeline(&self.baton, statements));
        self.baton = response["baton"].clone();
        for (index, sql) in statements.iter().enumerate() {
            let result = &response["results"][index];
            let actual = decode_result(&result["response"]["result"], &result["error"]);
            compare_results(sql, &self.reference.execute(sql), &actual)?;
            self.reference.end_implicit_transaction()?;
            if INTEGRITY_CHECKS.contains(&sql.as_str()) && !self.reference.is_aborted() {
                let rows = &result["response"]["result"]["rows"];
                ensure!(*rows == json!([[{"type": "text", "value": "ok"}]]), "{sql}: {result}");
            }
        }
        Ok(())
    }
}

struct Workload<'a> {
    server: &'a mut dyn Server,
    path: PathBuf,
    rng: StdRng,
    streams: Vec<Stream>,
    /// The stream that holds the write lock. The others only read meanwhile, since a write would wait.
    writer_index: Option<usize>,
}

/// Runs `request_count` random requests. The reference's file is created in `directory`.
pub fn compare_streams(
    server: &mut dyn Server,
    directory: &Path,
    seed: u64,
    request_count: usize,
) -> Result<()> {
    let path = directory.join("reference.db");
    let streams = (0..STREAM_COUNT).map(|_| Stream::open(&path)).collect::<Result<_>>()?;
    let rng = StdRng::seed_from_u64(seed);
    let mut workload = Workload { server, path, rng, streams, writer_index: None };
    workload.compare_request(0, &SCHEMA.join(" | "))?;
    for (index, template) in STREAM_STATE.iter().enumerate() {
        workload.compare_request(index, template)?;
    }
    for index in 0..request_count {
        workload.run_step().with_context(|| format!("request {index} of seed {seed}"))?;
    }
    let full_read = [&["ROLLBACK"], QUERIES, INTEGRITY_CHECKS].concat().join(" | ");
    (0..STREAM_COUNT).try_for_each(|index| workload.compare_request(index, &full_read))
}

impl Workload<'_> {
    fn run_step(&mut self) -> Result<()> {
        let index = self.rng.random_range(0..STREAM_COUNT);
        let is_in_transaction = self.streams[index].reference.is_in_transaction();
        let can_write = self.writer_index.map_or(!is_in_transaction, |writer| writer == index);
        let (write, query) = (self.choose_template(WRITES), self.choose_template(QUERIES));
        let template = match self.rng.random_range(0..20) {
            0..6 if is_in_transaction => self.choose_template(&["COMMIT", "ROLLBACK"]).to_owned(),
            0..2 => format!("BEGIN | SELECT count(*) FROM owners | {query}"),
            2..4 if can_write => {
                self.writer_index = Some(index);
                format!("BEGIN IMMEDIATE | {write}")
            }
            4..6 if can_write => return self.read_beside_upload(index, write, query),
            6..13 if can_write => write.to_owned(),
            13..16 if can_write => format!("{write} | {query}"),
            16 => self.choose_template(INTEGRITY_CHECKS).to_owned(),
            _ => query.to_owned(),
        };
        self.compare_request(index, &template)
    }

    /// Makes a pooled connection return from a commit that is not durable to the state before it. Then a write
    /// transaction reads that commit, and is replayed on the earlier state.
    fn read_beside_upload(&mut self, index: usize, write: &str, query: &str) -> Result<()> {
        let mut reader = Stream::open(&self.path)?;
        reader.reference.begin_read_transaction()?;
        self.server.set_uploads_paused(true);
        self.compare_request(index, &format!("{write} | {query}"))?;
        reader.compare_request(self.server, &expand_template(query, &mut self.rng))?;
        self.writer_index = Some(index);
        let second_write = self.choose_template(WRITES);
        self.compare_request(index, &format!("{second_write} | BEGIN IMMEDIATE | {query}"))?;
        self.server.set_uploads_paused(false);
        Ok(())
    }

    fn compare_request(&mut self, index: usize, template: &str) -> Result<()> {
        let stream = &mut self.streams[index];
        stream.compare_request(self.server, &expand_template(template, &mut self.rng))?;
        self.writer_index
            .take_if(|writer| *writer == index && !stream.reference.is_in_transaction());
        Ok(())
    }

    fn choose_template(&mut self, templates: &[&'static str]) -> &'static str {
        templates.choose(&mut self.rng).expect("templates is not empty")
    }
}
