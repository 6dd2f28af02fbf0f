use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

const PAGE_BYTES: usize = 512;

struct FileSnapshot(Vec<u8>);

impl Snapshot for FileSnapshot {
    fn get_transaction_id(&self) -> u64 {
        1
    }

    fn get_page_count(&self) -> u32 {
        (self.0.len() / PAGE_BYTES) as u32
    }

    fn read_page(&self, page_number: u32) -> Result<Page, VolumeError> {
        Ok(self.0[(page_number as usize - 1) * PAGE_BYTES..][..PAGE_BYTES].to_vec().into())
    }
}

/// Returns the file of a database with a table for each default value, and its root pages.
fn create_file(defaults: &[String], row_bytes: usize) -> (FileSnapshot, Vec<u32>) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let connection = rusqlite::Connection::open(&file).unwrap();
    let mut sql = format!("PRAGMA page_size = {PAGE_BYTES}; PRAGMA synchronous = OFF; BEGIN;");
    for (index, default) in defaults.iter().enumerate() {
        sql += &format!(
            "CREATE TABLE t{index}(a UNIQUE DEFAULT '{default}'); CREATE VIEW v{index} AS SELECT 1;
             INSERT INTO t{index} VALUES (zeroblob({row_bytes}));"
        );
    }
    connection.execute_batch(&(sql + "COMMIT")).unwrap();
    let mut statement = connection.prepare("SELECT rootpage FROM sqlite_schema").unwrap();
    let root_pages =
        statement.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect();
    (FileSnapshot(std::fs::read(&file).unwrap()), root_pages)
}

fn read_schema(snapshot: &FileSnapshot) -> Schema {
    Schema::read(snapshot, &|| {}).unwrap()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 50, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn digest_depends_on_every_character_and_on_no_root_page(
        mut defaults in prop::collection::vec("[a-z]{1,1500}", 1..30),
        table_index: prop::sample::Index,
        character_index: prop::sample::Index,
    ) {
        let schemas = [0, 2000].map(|row_bytes| {
            let (snapshot, root_pages) = create_file(&defaults, row_bytes);
            let schema = read_schema(&snapshot);
            assert_eq!(*schema.root_pages, root_pages);
            schema.digest.unwrap()
        });
        prop_assert_eq!(schemas[0], schemas[1]);

        let default = table_index.get_mut(&mut defaults);
        let offset = character_index.index(default.len());
        default.replace_range(offset..=offset, "X");
        prop_assert_ne!(read_schema(&create_file(&defaults, 0).0).digest.unwrap(), schemas[0]);
    }

    #[test]
    fn damaged_pages_give_no_duplicate_root_page(changes in prop::collection::vec(any::<(usize, u8)>(), 100)) {
        let (snapshot, _) = create_file(&["a".repeat(700), "b".into(), "c".repeat(300)], 0);
        for (offset, byte) in changes {
            let mut bytes = snapshot.0.clone();
            bytes[offset % snapshot.0.len()] = byte;
            let mut root_pages = read_schema(&FileSnapshot(bytes)).root_pages.into_vec();
            root_pages.retain(|&root_page| root_page != 0);
            root_pages.sort_unstable();
            prop_assert!(root_pages.is_sorted_by(|first, second| first < second));
        }
    }
}
