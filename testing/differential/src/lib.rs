//! A differential test: one stream of seeded random SQL must give the same results over Hrana as on plain
//! SQLite. The caller sends the requests, and causes evictions and takeovers between them.

pub mod concurrent;
mod generator;
mod reference;
mod template;
pub mod tenants;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::generator::Generator;
use crate::reference::{Reference, compare_results, decode_result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Matched,
    /// The server reported that the open transaction was lost. The next request rolls it back.
    TransactionLost,
}

pub struct Comparison {
    generator: Generator,
    reference: Reference,
    baton: Value,
    /// The statements of the request in progress.
    statements: Vec<String>,
    is_aborted: bool,
    pub success_count: usize,
    pub error_count: usize,
}

impl Comparison {
    pub fn new(seed: u64, page_size: u32) -> Result<Self> {
        Ok(Self {
            generator: Generator::new(seed),
            reference: Reference::open(page_size)?,
            baton: Value::Null,
            statements: Vec::new(),
            is_aborted: false,
            success_count: 0,
            error_count: 0,
        })
    }

    pub fn is_in_transaction(&self) -> bool {
        self.reference.is_in_transaction()
    }

    /// Returns the body of the next pipeline request.
    pub fn generate_request(&mut self) -> Value {
        self.statements = match self.is_aborted || self.reference.is_aborted() {
            true => vec!["ROLLBACK".to_owned()],
            false => self.generator.generate_statements(self.is_in_transaction()),
        };
        self.build_request()
    }

    /// Returns the body of a request that ends any transaction, reads the whole database and checks
    /// its integrity.
    pub fn generate_full_read(&mut self) -> Value {
        self.statements = generator::build_full_read();
        self.statements.insert(0, "ROLLBACK".to_owned());
        self.build_request()
    }

    /// Runs the last request on the reference, and compares `response` with its results.
    pub fn check_response(&mut self, response: &Value) -> Result<Outcome> {
        let results = response["results"].as_array().context("the response has no results")?;
        ensure!(results.len() == self.statements.len(), "wrong number of results in {response}");
        self.baton = response["baton"].clone();
        ensure!(self.baton.is_string(), "the stream was closed: {response}");
        // A ROLLBACK ends a lost transaction without an error, and is compared as usual.
        if results[0]["error"]["code"] == "STREAM_EXPIRED" {
            ensure!(self.is_in_transaction(), "no transaction was open: {response}");
            let rollback_index = self.statements.iter().position(|sql| sql == "ROLLBACK");
            let failed_count = rollback_index.unwrap_or(results.len());
            let is_expired = |result: &Value| result["error"]["code"] == "STREAM_EXPIRED";
            ensure!(results[..failed_count].iter().all(is_expired), "a statement ran: {response}");
            self.is_aborted = rollback_index.is_none();
            self.compare_results(results, failed_count)?;
            return Ok(Outcome::TransactionLost);
        }
        self.is_aborted = false;
        self.compare_results(results, 0)?;
        Ok(Outcome::Matched)
    }

    fn compare_results(&mut self, results: &[Value], first_index: usize) -> Result<()> {
        for (sql, result) in self.statements.iter().zip(results).skip(first_index) {
            let expected = self.reference.execute(sql);
            let actual = decode_result(&result["response"]["result"], &result["error"]);
            compare_results(sql, &expected, &actual)?;
            *if expected.is_ok() { &mut self.success_count } else { &mut self.error_count } += 1;
        }
        Ok(())
    }

    fn build_request(&self) -> Value {
        build_pipeline(&self.baton, &self.statements)
    }
}

fn build_pipeline(baton: &Value, statements: &[String]) -> Value {
    let build_execute = |sql| json!({"type": "execute", "stmt": {"sql": sql}});
    let requests: Value = statements.iter().map(build_execute).collect();
    json!({"baton": baton, "requests": requests})
}
