//! Carries the table in which Turso's replicas record their pushes into a restored state. With its earlier rows, a
//! replica would push the changes again that the restore has undone.

use std::sync::Arc;

use flotilla_sqlite::{Connection, Error, PageChanges, Schema, Snapshot, Value, ValueRef};

use crate::database::Database;
use crate::{Engine, VolumeError, VolumeId};

const FIND_TABLE: &str = "SELECT 1 FROM sqlite_schema WHERE name = 'turso_sync_last_change_id'";
const CREATE_TABLE: &str = "CREATE TABLE IF NOT EXISTS turso_sync_last_change_id (client_id TEXT PRIMARY KEY, pull_gen INTEGER, change_id INTEGER)";
const READ_ROWS: &str = "SELECT client_id, pull_gen, change_id FROM turso_sync_last_change_id";
const WRITE_ROW: &str = "INSERT INTO turso_sync_last_change_id VALUES (?1, ?2, ?3) ON CONFLICT (client_id) DO UPDATE SET pull_gen = ?2, change_id = ?3";

impl Engine {
    /// Returns the changes to `restored` that give it the rows of `current`. Call it from a blocking job.
    /// `VolumeError::Failed` means that one of the states is damaged.
    pub fn copy_push_progress(
        &self,
        id: VolumeId,
        page_size: u32,
        current: Arc<dyn Snapshot>,
        restored: Arc<dyn Snapshot>,
    ) -> Result<Option<PageChanges>, VolumeError> {
        let database = self.get_database(id);
        let open = |snapshot| self.open_unpooled_connection(&database, page_size, snapshot);
        let copy = || {
            let source = open(current)?;
            if source.query(FIND_TABLE, &[])?.is_empty() {
                return Ok(None);
            }
            let target = open(restored)?;
            target.set_writable(true);
            source
                .run_with_metered_results(|| write_rows(&target, &source.query(READ_ROWS, &[])?))?;
            Ok(target.take_changes())
        };
        copy().map_err(|error| match error {
            Error::Volume(error) => error,
            Error::Timeout | Error::MemoryLimit(_) => VolumeError::Overloaded(format!(
                "the restore cannot copy the table turso_sync_last_change_id: {error}"
            )),
            error => VolumeError::Failed(error.to_string()),
        })
    }

    fn open_unpooled_connection(
        &self,
        database: &Database,
        page_size: u32,
        snapshot: Arc<dyn Snapshot>,
    ) -> Result<Connection, Error> {
        let Database { runtime, account, .. } = database;
        let schema = Arc::new(Schema::read(&*snapshot, &|| runtime.yield_blocking())?);
        let deadline = runtime.get_monotonic_time() + self.config.statement_timeout;
        let connection =
            Connection::open(runtime.clone(), account, page_size, snapshot, schema, deadline)?;
        connection.set_max_size(u64::MAX / 4);
        Ok(connection)
    }
}

fn write_rows(target: &Connection, rows: &[Vec<Value>]) -> Result<(), Error> {
    target.run_without_triggers(|| {
        target.query("BEGIN", &[])?;
        target.query(CREATE_TABLE, &[])?;
        for row in rows {
            target.query(WRITE_ROW, &Vec::from_iter(row.iter().map(ValueRef::from)))?;
        }
        target.query("COMMIT", &[]).map(drop)
    })?
}
