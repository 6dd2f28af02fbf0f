//! Sorts, temporary tables, journals and uncommitted pages that exceed the database's memory.

use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

use flotilla_engine::{
    EngineConfig, MemoryLimits, Page, ScratchDisk, ScratchFile, ScratchSpace, SqlError, VolumeError,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::*;

const MIB: usize = 1 << 20;
/// 12 MB, which is twice the memory limit.
const FILL_TABLE: &str = "INSERT INTO items SELECT format('%0500d', value * 7919 % 24000) FROM generate_series(1, 24000)";
const UPDATE_TABLE: &str = "UPDATE items SET value = 'x' || substr(value, 2)";
const COUNT_UPDATED: &str = "SELECT count(*) FROM items WHERE value GLOB 'x*'";
const INSERT_LARGE_ROW: &str = "INSERT INTO items VALUES (zeroblob(10000))";

#[derive(Default)]
struct Faults {
    fails_writes: AtomicBool,
    fails_reads: AtomicBool,
    flips_bits: AtomicBool,
    file_count: AtomicUsize,
}

struct TestDisk(Arc<Faults>);

struct TestFile(std::fs::File, Arc<Faults>);

impl ScratchDisk for TestDisk {
    fn create_file(&self) -> io::Result<Box<dyn ScratchFile>> {
        self.0.file_count.fetch_add(1, Relaxed);
        Ok(Box::new(TestFile(tempfile::tempfile()?, self.0.clone())))
    }
}

impl ScratchFile for TestFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if self.1.fails_reads.load(Relaxed) {
            return Err(io::Error::other("injected read failure"));
        }
        self.0.read_exact_at(buffer, offset)?;
        buffer[buffer.len() - 1] ^= u8::from(self.1.flips_bits.load(Relaxed));
        Ok(())
    }

    fn write_pages(&self, pages: Vec<(u64, Page)>) -> io::Result<()> {
        // A failed write leaves garbage.
        if self.1.fails_writes.load(Relaxed) {
            self.0.write_all_at(b"garbage", pages[0].0)?;
            return Err(io::ErrorKind::StorageFull.into());
        }
        pages.iter().try_for_each(|(offset, page)| self.0.write_all_at(page, *offset))
    }
}

struct Fixture {
    client: Client,
    space: Arc<ScratchSpace>,
    faults: Arc<Faults>,
}

fn create_fixture(quota_bytes: usize, spill_threshold_bytes: usize) -> Fixture {
    create_fixture_with_memory(quota_bytes, spill_threshold_bytes, 6 * MIB)
}

fn create_fixture_with_memory(
    quota_bytes: usize,
    spill_threshold_bytes: usize,
    memory_bytes: usize,
) -> Fixture {
    let faults = Arc::<Faults>::default();
    let space =
        ScratchSpace::new(TestDisk(faults.clone()), quota_bytes as u64, spill_threshold_bytes);
    let memory = MemoryLimits { max_bytes_per_database: memory_bytes, ..Default::default() };
    let client = create_client(EngineConfig {
        memory,
        scratch_space: Some(space.clone()),
        ..Default::default()
    });
    Fixture { client, space, faults }
}

fn create_filled_fixture() -> Fixture {
    let mut fixture = create_fixture(1024 * MIB, MIB);
    fixture.client.execute(FILL_TABLE);
    fixture
}

#[test]
fn statements_that_exceed_the_memory_limit_succeed() {
    let Fixture { mut client, space, .. } = create_filled_fixture();
    assert_eq!(
        client.execute("SELECT count(*) FROM (SELECT 1 FROM items GROUP BY value)"),
        "24000"
    );
    assert_eq!(client.execute("SELECT count(DISTINCT value) FROM items"), "24000");
    for sql in [
        "CREATE UNIQUE INDEX by_value ON items(value)",
        UPDATE_TABLE,
        "ALTER TABLE items ADD other DEFAULT 1",
        "ALTER TABLE items ALTER other TO other TEXT NOT NULL",
        "ALTER TABLE items DROP other",
        "CREATE TEMP TABLE copy AS SELECT * FROM items",
        "DELETE FROM items",
        "INSERT INTO items SELECT * FROM copy",
        "DROP TABLE copy",
        "VACUUM",
    ] {
        client.execute(sql);
    }
    client.send(serde_json::json!([{"type": "close"}]));
    let mut client = client.open_stream();
    assert_eq!(client.execute(COUNT_UPDATED), "24000");
    assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
    wait_until(|| space.get_used_bytes() == 0);
}

/// The rowids would occupy 17 MB, in a statement of its own and in a cascade.
#[test]
fn delete_with_a_foreign_key_exceeds_the_memory_limit() {
    for sql in ["DELETE FROM events WHERE user_id = 1", "DELETE FROM users WHERE id = 1"] {
        let Fixture { mut client, .. } = create_fixture_with_memory(1024 * MIB, MIB, 12 * MIB);
        client.execute_all(&[
            "CREATE TABLE users(id INTEGER PRIMARY KEY)",
            "CREATE TABLE events(user_id REFERENCES users ON DELETE CASCADE)",
            "INSERT INTO users VALUES (0), (1)",
            "INSERT INTO events SELECT value % 100000 > 0 FROM generate_series(1, 700000)",
            sql,
        ]);
        assert_eq!(client.execute("SELECT count(*), max(user_id) FROM events"), "7,0", "{sql}");
    }
}

/// The rowids of the first two terms would occupy 17 MB. The outer loop starts the search twice.
#[test]
fn search_of_several_indexes_exceeds_the_memory_limit() {
    let Fixture { mut client, .. } = create_fixture_with_memory(1024 * MIB, MIB, 12 * MIB);
    client.execute_all(&[
        "CREATE TABLE events(time)",
        "CREATE INDEX by_time ON events(time)",
        "INSERT INTO events SELECT value FROM generate_series(1, 700001)",
    ]);
    let sql = "SELECT count(*), sum(time) FROM generate_series(0, 1) CROSS JOIN events
        WHERE likelihood(time BETWEEN value AND 200000, 0.001) OR likelihood(time BETWEEN 100000 AND 699999, 0.001)
           OR likelihood(time BETWEEN 690000 AND 700000, 0.001)";
    let plan = client.execute(&format!("EXPLAIN QUERY PLAN {sql}"));
    assert!(plan.contains("MULTI-INDEX OR"), "{plan}");
    assert_eq!(client.execute(sql), "1400000,490000700000");
}

/// Each row is a run of the sorter, and needs a buffer of 2 MiB in a merge.
#[test]
fn sort_of_large_rows_exceeds_the_memory_limit() {
    let Fixture { mut client, space, .. } = create_fixture_with_memory(1024 * MIB, MIB, 64 * MIB);
    client.execute_all(&[
        "CREATE TABLE photos(number, data CHECK (length(data) = 1100000 + number))",
        "INSERT INTO photos SELECT value, zeroblob(1100000 + value) FROM generate_series(0, 48) ORDER BY value % 7",
    ]);
    let mut numbers: Vec<usize> = (0..49).collect();
    numbers.sort_by_key(|number| number % 7);
    let expected_rows: Vec<_> = numbers.iter().map(usize::to_string).collect();
    assert_eq!(client.execute("SELECT number FROM photos"), expected_rows.join(";"));
    wait_until(|| space.get_used_bytes() == 0);
}

/// The sorter's buffer is as large as a value for which each opcode needs a check.
#[test]
fn sort_makes_fewer_progress_checks_than_it_has_rows() {
    let Fixture { mut client, .. } = create_filled_fixture();
    let initial_count = client.platform.get_yield_count();
    client.execute("CREATE INDEX by_value ON items(value)");
    let yield_count = client.platform.get_yield_count() - initial_count;
    assert!(yield_count < 2400, "{yield_count} progress checks for 24,000 rows");
}

#[test]
fn small_transactions_create_no_file() {
    let Fixture { mut client, faults, .. } = create_fixture(1024 * MIB, MIB);
    client.execute_all(&[
        "INSERT INTO items VALUES (zeroblob(100000))",
        "UPDATE items SET value = randomblob(100000)",
    ]);
    assert_eq!(faults.file_count.load(Relaxed), 0);
}

#[test]
fn journal_has_no_copy_of_a_committed_page() {
    let Fixture { mut client, space, .. } = create_filled_fixture();
    client.execute_all(&["BEGIN", UPDATE_TABLE]);
    assert!(space.get_used_bytes() <= client.volume.read_file().len() as u64, "{space:?}");
}

#[test]
fn vacuum_reads_no_free_page() {
    let Fixture { mut client, .. } = create_filled_fixture();
    client.execute_all(&[FILL_TABLE, "DELETE FROM items WHERE rowid <= 24000"]);
    let read_count = client.count_page_reads(|client| drop(client.execute("VACUUM")));
    let page_count: usize = client.execute("PRAGMA page_count").parse().unwrap();
    assert!(read_count < page_count * 5 / 4, "{read_count} reads for {page_count} pages");
    assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
}

/// A connection is also dropped by threads that must not wait for the store.
#[test]
fn complete_rollback_reads_only_the_first_page_and_a_drop_reads_none() {
    for rolls_back_by_drop in [false, true] {
        let Fixture { mut client, space, .. } = create_filled_fixture();
        // The commit leaves page 1 in a scratch file, and so the connection without a copy of it.
        client.send_statements(&[FILL_TABLE, "BEGIN", UPDATE_TABLE, INSERT_LARGE_ROW]);
        let read_count = client.count_page_reads(|client| match rolls_back_by_drop {
            true => client.advance_clock_until(|| space.get_used_bytes() == 0),
            false => drop(client.execute("ROLLBACK")),
        });
        assert!(read_count <= usize::from(!rolls_back_by_drop), "{read_count}");
        assert_eq!(client.open_stream().execute(COUNT_UPDATED), "0");
    }
}

#[test]
fn timeout_rolls_back_a_spilled_statement() {
    let Fixture { mut client, .. } = create_filled_fixture();
    client.platform.schedule_clock_advance(200, 10 * EngineConfig::default().statement_timeout);
    assert_starts_with(client.execute_error(UPDATE_TABLE), "STATEMENT_TIMEOUT");
    assert_eq!(client.execute(COUNT_UPDATED), "0");
    assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
}

#[test]
fn unreadable_or_damaged_file_fails_only_its_transaction() {
    for is_damaged in [false, true] {
        for last_statement in ["COMMIT", "PRAGMA integrity_check", "ROLLBACK TO point"] {
            let Fixture { mut client, faults, .. } = create_filled_fixture();
            // Only pages that the transaction has already changed go into a journal.
            let update_again = UPDATE_TABLE.replace("'x'", "'y'");
            client.execute_all(&["BEGIN", UPDATE_TABLE, "SAVEPOINT point", &update_again]);
            let fault = if is_damaged { &faults.flips_bits } else { &faults.fails_reads };
            fault.store(true, Relaxed);
            let error = client.execute_error(last_statement);
            assert!(
                error.starts_with("SQLITE_IOERR") && error.contains("scratch space is unreadable"),
                "{error}"
            );
            client.execute_error("COMMIT");
            client.execute_all(&["ROLLBACK", INSERT]);
            let result = client.try_send(build_requests(&[UPDATE_TABLE]));
            assert!(matches!(result, Err(SqlError::Volume(VolumeError::Failed(_)))));
            assert_eq!(client.execute(COUNT_UPDATED), "0");
            assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
        }
    }
}

#[test]
fn full_disk_fails_only_what_exceeds_the_memory_limit() {
    let Fixture { mut client, faults, .. } = create_filled_fixture();
    faults.fails_writes.store(true, Relaxed);
    let error = client.execute_error(UPDATE_TABLE);
    assert!(error.starts_with("SQLITE_FULL") && error.contains("scratch space"), "{error}");
    client.execute(&format!("{UPDATE_TABLE} WHERE rowid <= 3000"));
    assert_eq!(client.execute(COUNT_UPDATED), "3000");
    assert_eq!(client.execute("PRAGMA integrity_check"), "ok");
}

#[test]
fn database_leaves_as_much_of_the_quota_as_it_holds() {
    let Fixture { mut client, space, .. } = create_fixture(40 * MIB, MIB);
    client.execute_all(&["BEGIN", FILL_TABLE]);
    let mut other_client = client.open_database(2);
    other_client.create_table();
    other_client.execute(FILL_TABLE);
    let error = client.execute_error(&FILL_TABLE.replace("1, 24000", "1, 48000"));
    assert!(error.starts_with("SQLITE_FULL") && error.contains("--scratch-space"), "{error}");
    assert!(space.get_used_bytes() <= 20 * MIB as u64);
}

/// Writes fail at random too, after which their pages stay in memory.
#[test]
fn random_scripts_give_the_results_of_plain_sqlite() {
    const CONTENT: &str = "SELECT count(*) || ',' || total(rowid * length(value)) || ',' || total(unicode(value)) FROM items";
    for seed in 0..12 {
        let Fixture { mut client, faults, .. } = create_fixture(1024 * MIB, 0);
        let (mut random, reference) =
            (StdRng::seed_from_u64(seed), rusqlite::Connection::open_in_memory().unwrap());
        reference.execute_batch("CREATE TABLE items(value)").unwrap();
        for _ in 0..25 {
            let statements = Vec::from_iter(
                (0..random.random_range(1..6)).map(|_| generate_statement(&mut random)),
            );
            faults.fails_writes.store(random.random_bool(0.2), Relaxed);
            let results = client
                .send_statements(&Vec::from_iter(statements.iter().map(String::as_str)))
                .results;
            for (sql, result) in statements.iter().zip(results) {
                assert_eq!(
                    result["type"] == "ok",
                    reference.execute_batch(sql).is_ok(),
                    "seed {seed}, {sql}: {result}"
                );
            }
            let expected: String = reference.query_row(CONTENT, [], |row| row.get(0)).unwrap();
            assert_eq!(client.execute(CONTENT), expected, "seed {seed}, {statements:?}");
        }
        assert_eq!(client.open_stream().execute("PRAGMA integrity_check"), "ok");
        assert!(faults.file_count.load(Relaxed) > 0);
    }
}

fn generate_statement(random: &mut StdRng) -> String {
    let (divisor, letter) = (random.random_range(1..5), random.random_range('a'..='z'));
    let text = format!("format('%.*c', {}, '{letter}')", random.random_range(500..2500));
    match random.random_range(0..14) {
        0..3 => format!(
            "WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + {divisor} FROM ids WHERE id < 400)
             REPLACE INTO items(rowid, value) SELECT id, {text} FROM ids"
        ),
        3..5 => format!("UPDATE items SET value = {text} WHERE rowid % {divisor} = 0"),
        // It fails after it has changed many rows.
        5 => format!("UPDATE items SET value = {text}, rowid = iif(rowid < 350, rowid, 'text')"),
        6 => format!("DELETE FROM items WHERE rowid > 400 / {divisor}"),
        index => ["BEGIN", "COMMIT", "ROLLBACK", "SAVEPOINT point", "ROLLBACK TO point", "RELEASE point", "VACUUM"][index - 7].to_owned(),
    }
}
