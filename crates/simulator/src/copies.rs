//! Exports and imports, which the checked workload lacks. They pin layers and write packs outside
//! snapshots, so they race with garbage collection in their own ways.

use std::rc::Rc;

use bytes::Bytes;
use flotilla_checker::{Outcome, get_database_name};
use flotilla_node::{NodeError, Operation, Reply};

use crate::client::{Target, UNKNOWN_CODE, create_request};
use crate::cluster::Cluster;
use crate::executor::{random, sleep, start_task};
use crate::failure::{Failure, require};
use crate::statistics::count_event;

const PAUSE_RANGE_MS: std::ops::Range<u64> = 1..1024;

/// A database that was imported, or whose import was attempted.
pub struct DatabaseCopy {
    name: String,
    file: Bytes,
    outcome: Outcome,
}

impl Cluster {
    /// Starts to export a database of the workload, slowly, and to import the file as `name`.
    pub fn start_copy(self: &Rc<Self>, name: String) {
        let cluster = self.clone();
        self.add_pending_operations(start_task(async move {
            let copy = cluster.copy_database(name).await;
            cluster.copies.borrow_mut().extend(copy);
        }));
    }

    /// Returns `None` if the last step of the import was not reached.
    async fn copy_database(&self, name: String) -> Option<DatabaseCopy> {
        let source = random::generate_integer(0..self.config.workload.database_count);
        let (page_size, file) =
            self.export_database(&get_database_name(source), true).await.ok()?;
        let begin = self.execute(&name, Operation::BeginImport { page_size }, Bytes::new());
        let Ok(Reply::Import { transfer }) = begin.await else { return None };
        self.execute(&name, Operation::WriteImport { transfer, region: 0 }, file.clone())
            .await
            .ok()?;
        sleep(random::generate_log_uniform_duration(PAUSE_RANGE_MS)).await;
        let page_count = file.len() as u32 / page_size;
        let finish = Operation::FinishImport { transfer, page_count, max_size_bytes: None };
        let outcome = match self.execute(&name, finish, Bytes::new()).await {
            Ok(_) => Outcome::Succeeded,
            Err(error) if error.code == UNKNOWN_CODE => Outcome::Unknown,
            Err(_) => Outcome::Failed,
        };
        count_event(&format!("import.{outcome:?}").to_lowercase());
        Some(DatabaseCopy { name, file, outcome })
    }

    /// Requires that `copy` is intact or absent, as the outcome of its import says.
    pub async fn check_copy(&self, copy: &DatabaseCopy) -> Result<(), Failure> {
        let DatabaseCopy { name, file, outcome } = copy;
        let export = self.export_database(name, false).await;
        let is_valid = match &export {
            Ok((_, exported_file)) => *outcome != Outcome::Failed && exported_file == file,
            Err(error) => *outcome != Outcome::Succeeded && error.status == 404,
        };
        require(is_valid, || {
            let result = export.map(|(_, exported_file)| exported_file == file);
            format!(
                "the import of {name} was {outcome:?}, but comparing its export gives {result:?}"
            )
        })
    }

    /// Returns the page size and the file of a database of one region.
    async fn export_database(&self, name: &str, is_slow: bool) -> Result<(u32, Bytes), NodeError> {
        loop {
            let reply = self.execute(name, Operation::BeginExport, Bytes::new()).await?;
            let Reply::Export { transfer, page_size, .. } = reply else { panic!("got {reply:?}") };
            if is_slow {
                sleep(random::generate_log_uniform_duration(PAUSE_RANGE_MS)).await;
            }
            let read =
                self.execute(name, Operation::ReadExport { transfer, region: 0 }, Bytes::new());
            let result = read.await;
            drop(self.execute(name, Operation::EndTransfer { transfer }, Bytes::new()).await);
            match result {
                Ok(Reply::Body(file)) => return Ok((page_size, file)),
                Ok(reply) => panic!("got {reply:?}"),
                Err(error) if error.code == "TRANSFER_LOST" && !is_slow => {}
                Err(error) => return Err(error),
            }
        }
    }

    async fn execute(
        &self,
        name: &str,
        operation: Operation,
        body: Bytes,
    ) -> Result<Reply, NodeError> {
        let selector = random::generate_u64() as usize;
        self.send_request(Target::Any, selector, create_request(name, operation, body)).await
    }
}
