//! A sequence that moves to a temporary file once it is long, for commands that visit millions of databases.

use std::io::{BufReader, BufWriter, Seek, Write};
use std::marker::PhantomData;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::SpooledTempFile;

const MAX_MEMORY_BYTES: usize = 4 << 20;
const ERROR_CONTEXT: &str = "cannot use a temporary file for the list of databases";

pub struct Spool<T> {
    file: BufWriter<SpooledTempFile>,
    count: usize,
    item_type: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> Spool<T> {
    pub fn new() -> Self {
        let file = BufWriter::new(SpooledTempFile::new(MAX_MEMORY_BYTES));
        Self { file, count: 0, item_type: PhantomData }
    }

    pub fn get_count(&self) -> usize {
        self.count
    }

    pub fn push_item(&mut self, item: &T) -> Result<()> {
        self.count += 1;
        serde_json::to_writer(&mut self.file, item).context(ERROR_CONTEXT)?;
        self.file.write_all(b"\n").context(ERROR_CONTEXT)
    }

    pub fn read_items(self) -> Result<impl ExactSizeIterator<Item = Result<T>>> {
        let mut file = self.file.into_inner().context(ERROR_CONTEXT)?;
        file.rewind().context(ERROR_CONTEXT)?;
        let mut items = serde_json::Deserializer::from_reader(BufReader::new(file)).into_iter();
        Ok((0..self.count)
            .map(move |_| items.next().context(ERROR_CONTEXT)?.context(ERROR_CONTEXT)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_beyond_the_memory_limit_come_back_in_order() {
        let items = (0..100_000).map(|index| (format!("{index:063}"), index));
        let mut spool = Spool::new();
        items.clone().for_each(|item| spool.push_item(&item).unwrap());
        assert!(spool.file.get_ref().is_rolled());
        assert!(spool.read_items().unwrap().map(Result::unwrap).eq(items));
    }
}
