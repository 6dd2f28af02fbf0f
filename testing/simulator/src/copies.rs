//! Exports and imports, which the checked workload lacks. They pin layers and write packs outside
//! snapshots, so they race with garbage collection in their own ways.

use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use flotilla_checker::{Outcome, get_database_name};
use flotilla_format::ShardId;
use flotilla_node::{ErrorCode, NodeError, Operation, Reply};
use flotilla_pages::PageError;
use flotilla_shard::inspect::BucketReader;

use crate::client::{Target, create_request};
use crate::cluster::Cluster;
use crate::executor::{random, sleep, start_task};
use crate::failure::{Failure, require};
use crate::statistics::count_event;

const PAUSE_RANGE_MS: std::ops::Range<u64> = 1..1024;

/// A database that was imported, or whose import was attempted.
pub struct DatabaseCopy {
    pub name: String,
    file: Bytes,
    outcome: Outcome,
}

impl DatabaseCopy {
    /// Requires that `file` is intact or absent, as the outcome of the import says.
    pub fn check_file(&self, file: Option<&Bytes>) -> Result<(), Failure> {
        let is_intact = file.map(|file| *file == self.file);
        let is_valid = match is_intact {
            Some(is_intact) => is_intact && self.outcome != Outcome::Failed,
            None => self.outcome != Outcome::Succeeded,
        };
        let Self { name, outcome, .. } = self;
        require(is_valid, || {
            format!("the import of {name} was {outcome:?}, but intact: {is_intact:?}")
        })
    }
}

impl Cluster {
    /// Starts to export a database of the workload, slowly, and to import the file as `name`.
    pub fn start_copy(self: &Rc<Self>, name: String) {
        // An earlier fault phase may have used the name.
        if self.copies.borrow().iter().any(|copy| copy.name == name) {
            return;
        }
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
            Err(error) if error.is_outcome_unknown() => Outcome::Unknown,
            Err(_) => Outcome::Failed,
        };
        count_event(&format!("import.{outcome:?}").to_lowercase());
        Some(DatabaseCopy { name, file, outcome })
    }

    /// Returns the file of database `name`, or `None` if there is no such database.
    pub async fn export_file(&self, name: &str) -> Result<Option<Bytes>, Failure> {
        match self.export_database(name, false).await {
            Ok((_, file)) => Ok(Some(file)),
            Err(error) if error.code == ErrorCode::DatabaseNotFound => Ok(None),
            Err(error) => Err(format!("cannot export {name}: {error}").into()),
        }
    }

    /// Returns the files of all databases of one region, read without a node as `flotilla export` does.
    pub async fn read_files_from_bucket(&self) -> Result<BTreeMap<String, Bytes>, Failure> {
        let result = self.run_store_tool(async |store| {
            let (reader, mut files) = (BucketReader::open(store).await?, BTreeMap::new());
            reader.omit_pending_commits();
            for shard in (0..reader.shard_count).map(ShardId) {
                for (name, database) in reader.read_shard(shard).await? {
                    if database.version.get_region_count() == 1 {
                        let file = reader.read_region(&database.version, 0).await?;
                        files.insert(name.to_string(), file.into());
                    }
                }
            }
            Ok::<_, PageError>(files)
        });
        result.await.map_err(|error| format!("cannot read the bucket: {error}").into())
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
                Err(error) if error.code == ErrorCode::TransferLost && !is_slow => {}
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
