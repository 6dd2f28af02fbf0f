//! Interleaves the scripts of the databases of one seed.

use std::collections::VecDeque;

use anyhow::{Context, Result, ensure};
use flotilla_differential::tenants::{Request, Script, Workload};
use flotilla_testkit::{ADMIN_TOKEN, Client};
use serde_json::Value;
use tempfile::TempDir;

use crate::socket::Socket;
use crate::stream::Stream;

const DATABASE_COUNT: usize = 4;
/// A timeout takes seconds, so a seed has only one.
const TIMEOUT_SCRIPT_INDEX: usize = 100;
const REPORTED_REQUEST_COUNT: usize = 30;

struct Tenant {
    database: String,
    /// `None` while `stream` uses it.
    socket: Option<Socket>,
    stream: Option<Stream>,
    requests: VecDeque<Request>,
}

pub struct Group {
    client: Client,
    directory: TempDir,
    recent_requests: VecDeque<String>,
    pub statement_count: usize,
    pub error_count: usize,
}

impl Group {
    /// Runs at least `statement_count` statements. An error lists the last requests.
    pub async fn run_seed(client: Client, seed: u64, statement_count: usize) -> Result<Self> {
        let mut group = Self {
            client,
            directory: tempfile::tempdir()?,
            recent_requests: VecDeque::new(),
            statement_count: 0,
            error_count: 0,
        };
        let result = group.run_workload(seed, statement_count).await;
        let requests = group.recent_requests.make_contiguous();
        result.with_context(|| format!("seed {seed} failed after:\n{}\n", requests.join("\n")))?;
        Ok(group)
    }

    async fn run_workload(&mut self, seed: u64, statement_count: usize) -> Result<()> {
        let mut workload = Workload::new(seed);
        let mut tenants = Vec::new();
        for index in 0..DATABASE_COUNT {
            let mut tenant = self.create_tenant(format!("seed-{seed}-{index}")).await?;
            self.start_script(&mut tenant, workload.generate_setup()).await?;
            tenants.push(tenant);
        }
        let mut script_indexes = 0..;
        while self.statement_count < statement_count {
            let tenant = &mut tenants[workload.choose_index(DATABASE_COUNT)];
            if tenant.stream.is_none() {
                let script = match script_indexes.next() {
                    Some(TIMEOUT_SCRIPT_INDEX) => workload.generate_timeout(),
                    _ => workload.generate_script(),
                };
                self.start_script(tenant, script).await?;
            }
            self.advance_script(tenant).await?;
        }
        for tenant in &mut tenants {
            while tenant.stream.is_some() {
                self.advance_script(tenant).await?;
            }
            self.start_script(tenant, workload.generate_full_read()).await?;
            self.advance_script(tenant).await?;
        }
        Ok(())
    }

    async fn create_tenant(&self, database: String) -> Result<Tenant> {
        self.client.create_database(&database).await?;
        let mut socket = Socket::connect(&self.client, &format!("/db/{database}/"), "hrana3").await;
        ensure!(socket.send_hello(Some(ADMIN_TOKEN)).await["type"] == "hello_ok");
        Ok(Tenant { database, socket: Some(socket), stream: None, requests: VecDeque::new() })
    }

    async fn start_script(&mut self, tenant: &mut Tenant, script: Script) -> Result<()> {
        let (database, directory) = (&tenant.database, self.directory.path());
        let socket = tenant.socket.take_if(|_| script.uses_websocket);
        let mut stream = Stream::open(&self.client, database, directory, socket).await?;
        tenant.requests = script.requests.into();
        if let Some(transaction) = script.preceding_transaction {
            let mut writer = Stream::open(&self.client, database, directory, None).await?;
            let result = writer.send_batch(&transaction).await?;
            self.check_result(database, &mut writer, &transaction, &result)?;
            let request = tenant.requests.pop_front().expect("a script has a request");
            // A COMMIT that fails on a deferred key keeps the lock.
            let commit = ["COMMIT", "ROLLBACK"].map(str::to_owned);
            let (result, commit_result) =
                tokio::try_join!(stream.send_batch(&request), writer.send_batch(&commit))?;
            self.check_result(database, &mut writer, &commit, &commit_result)?;
            self.check_result(database, &mut stream, &request, &result)?;
            writer.close().await?;
        }
        tenant.stream = Some(stream);
        Ok(())
    }

    /// Sends the next request, or closes the stream.
    async fn advance_script(&mut self, tenant: &mut Tenant) -> Result<()> {
        let mut stream = tenant.stream.take().expect("a script has started");
        if let Some(request) = tenant.requests.pop_front() {
            let result = stream.send_batch(&request).await?;
            self.check_result(&tenant.database, &mut stream, &request, &result)?;
            tenant.stream = Some(stream);
        } else if let Some(socket) = stream.close().await? {
            tenant.socket = Some(socket);
        }
        Ok(())
    }

    fn check_result(
        &mut self,
        database: &str,
        stream: &mut Stream,
        request: &[String],
        result: &Value,
    ) -> Result<()> {
        if self.recent_requests.len() == REPORTED_REQUEST_COUNT {
            self.recent_requests.pop_front();
        }
        self.recent_requests.push_back(format!("{database}: {}", request.join("; ")));
        self.statement_count += request.len();
        self.error_count += stream.reference.check_batch(request, result)?;
        Ok(())
    }
}
