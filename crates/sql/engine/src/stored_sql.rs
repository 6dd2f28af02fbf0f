//! The SQL texts of a stream's `store_sql` requests.

use std::collections::BTreeMap;
use std::sync::Arc;

use flotilla_hrana::Error;
use flotilla_sqlite::{MemoryAccount, MemoryLimitError, Reservation};

use crate::sql;

const MAX_TEXT_COUNT: usize = 1000;
const MAX_TOTAL_BYTES: usize = 4 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 512;

/// Each text, and whether it writes.
type Texts = BTreeMap<i32, (Arc<str>, bool)>;

pub(crate) struct StoredSql {
    texts: Texts,
    reservation: Reservation,
}

pub(crate) struct SavedTexts {
    texts: Texts,
    size_bytes: usize,
}

impl StoredSql {
    pub fn new(account: &Arc<MemoryAccount>) -> Self {
        Self { texts: BTreeMap::new(), reservation: account.create_reservation() }
    }

    pub fn is_empty(&self) -> bool {
        self.texts.is_empty()
    }

    pub fn contains_write(&self, sql_id: i32) -> bool {
        self.texts.get(&sql_id).is_some_and(|&(_, is_write)| is_write)
    }

    pub fn get_text(&self, sql_id: i32) -> Result<Arc<str>, Error> {
        let text = self.texts.get(&sql_id).map(|(text, _)| text.clone());
        text.ok_or_else(|| Error::new("SQL_NOT_FOUND", format!("no SQL text has sql_id {sql_id}")))
    }

    pub fn insert(&mut self, sql_id: i32, text: &str) -> Result<(), Error> {
        if self.texts.contains_key(&sql_id) {
            return Err(Error::new("SQL_ID_IN_USE", format!("sql_id {sql_id} is already in use")));
        }
        let size_bytes = self.reservation.get_size() + text.len() + ENTRY_OVERHEAD_BYTES;
        if self.texts.len() >= MAX_TEXT_COUNT || size_bytes > MAX_TOTAL_BYTES {
            let message = format!(
                "a stream stores at most {MAX_TEXT_COUNT} SQL texts and {MAX_TOTAL_BYTES} bytes"
            );
            return Err(Error::new("SQL_STORE_TOO_MANY", message));
        }
        let result = self.reservation.resize(size_bytes);
        result.map_err(|error| Error::new("SQLITE_NOMEM", error.to_string()))?;
        self.texts.insert(sql_id, (text.into(), sql::contains_write(text)));
        Ok(())
    }

    pub fn save_texts(&self) -> SavedTexts {
        SavedTexts { texts: self.texts.clone(), size_bytes: self.reservation.get_size() }
    }

    pub fn restore_texts(&mut self, saved: SavedTexts) -> Result<(), MemoryLimitError> {
        self.reservation.resize(saved.size_bytes)?;
        self.texts = saved.texts;
        Ok(())
    }

    pub fn remove(&mut self, sql_id: i32) {
        if let Some((text, _)) = self.texts.remove(&sql_id) {
            self.reservation
                .shrink(self.reservation.get_size() - text.len() - ENTRY_OVERHEAD_BYTES);
        }
    }
}
