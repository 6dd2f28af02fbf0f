//! A differential test: one stream of seeded random SQL must give the same results over Hrana as on plain
//! SQLite. The caller sends the requests, and causes evictions and takeovers between them.

mod generator;
mod reference;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::generator::Generator;
use crate::reference::Reference;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Matched,
    /// The server reported that the open transaction was lost. The reference has rolled it back too.
    TransactionLost,
}

pub struct Comparison {
    generator: Generator,
    reference: Reference,
    baton: Value,
    /// The statements of the request in progress.
    statements: Vec<String>,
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
            success_count: 0,
            error_count: 0,
        })
    }

    pub fn is_in_transaction(&self) -> bool {
        self.reference.is_in_transaction()
    }

    /// Returns the body of the next pipeline request.
    pub fn generate_request(&mut self) -> Value {
        self.statements = self.generator.generate_statements(self.is_in_transaction());
        self.build_request()
    }

    /// Returns the body of a request that reads the whole database and checks its integrity.
    pub fn generate_full_read(&mut self) -> Value {
        self.statements = generator::build_full_read();
        self.build_request()
    }

    /// Runs the last request on the reference, and compares `response` with its results.
    pub fn check_response(&mut self, response: &Value) -> Result<Outcome> {
        let results = response["results"].as_array().context("the response has no results")?;
        ensure!(results.len() == self.statements.len(), "wrong number of results in {response}");
        self.baton = response["baton"].clone();
        if self.baton.is_null() {
            let is_lost = results.iter().all(|result| result["error"]["code"] == "STREAM_EXPIRED");
            ensure!(is_lost && self.is_in_transaction(), "the stream was closed: {response}");
            self.reference.roll_back()?;
            return Ok(Outcome::TransactionLost);
        }
        for (sql, result) in self.statements.iter().zip(results) {
            let expected = self.reference.execute(sql);
            let actual = match result["type"].as_str() {
                Some("ok") => {
                    let result = &result["response"]["result"];
                    Ok(json!([result["cols"], result["rows"], result["affected_row_count"]]))
                }
                _ => Err(result["error"]["message"].as_str().unwrap_or_default().to_owned()),
            };
            ensure!(
                actual == expected,
                "results differ for {sql}\nexpected {:.2000}\nactual   {:.2000}",
                format!("{expected:?}"),
                format!("{actual:?}"),
            );
            *if expected.is_ok() { &mut self.success_count } else { &mut self.error_count } += 1;
        }
        Ok(Outcome::Matched)
    }

    fn build_request(&self) -> Value {
        let build_execute = |sql| json!({"type": "execute", "stmt": {"sql": sql}});
        let requests: Value = self.statements.iter().map(build_execute).collect();
        json!({"baton": self.baton, "requests": requests})
    }
}
