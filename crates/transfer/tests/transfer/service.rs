use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use flotilla_format::DatabaseName;
use flotilla_node::{Credential, ErrorCode, NodeError, TokenScope};
use flotilla_runtime::Runtime;
use flotilla_system::SystemPlatform;
use flotilla_transfer::{Export, ExportFormat, ImportOptions, TransferConfig, Transfers};
use futures::{FutureExt, StreamExt, TryStreamExt, future, stream};
use rusqlite::Connection;
use tempfile::TempDir;

use crate::owner::MemoryOwner;
use crate::sample::*;

const LARGE_SQL: &str = "CREATE TABLE large AS SELECT randomblob(26000000) AS content;";
const ENDLESS_QUERY: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)";

struct Fixture {
    runtime: Runtime,
    transfers: Transfers,
    owner: Arc<MemoryOwner>,
    directory: TempDir,
}

fn parse_name(name: &str) -> DatabaseName {
    name.parse().unwrap()
}

fn create_file_bytes(sql: &str) -> Vec<u8> {
    fs::read(create_database(sql).path()).unwrap()
}

/// Runs `test`, and then waits until no temporary file and no transfer on the owner remains.
fn run_test(configure: impl FnOnce(&mut TransferConfig), test: impl AsyncFnOnce(&Fixture)) {
    let platform = SystemPlatform::new().unwrap();
    let runtime = Runtime::new(platform.clone());
    let directory = tempfile::tempdir().unwrap();
    let mut config = TransferConfig::new(directory.path().to_owned());
    config.min_free_bytes = 0;
    configure(&mut config);
    let transfers = Transfers::new(runtime.clone(), config);
    let fixture = Fixture { runtime, transfers, owner: Arc::default(), directory };
    platform.run_main(async {
        test(&fixture).await;
        let cleanup = async {
            while fixture.directory.path().read_dir().unwrap().count() > 0
                || !fixture.owner.0.lock().unwrap().transfers.is_empty()
            {
                fixture.runtime.sleep(Duration::from_millis(5)).await;
            }
        };
        fixture.runtime.run_with_timeout(Duration::from_secs(30), cleanup).await.unwrap();
    });
}

impl Fixture {
    async fn import_bytes(
        &self,
        name: &str,
        bytes: impl AsRef<[u8]>,
        options: ImportOptions,
    ) -> Result<Bytes, NodeError> {
        let chunks = bytes.as_ref().chunks(60_000).map(|chunk| Ok(Bytes::copy_from_slice(chunk)));
        let input = stream::iter(Vec::from_iter(chunks)).boxed();
        let name = parse_name(name);
        let result =
            self.transfers.import_database(self.owner.clone(), name.clone(), options, input).await;
        result.map(|_| self.owner.0.lock().unwrap().files[&name].clone())
    }

    async fn expect_refusal(
        &self,
        bytes: impl AsRef<[u8]>,
        options: ImportOptions,
        expected: &str,
    ) {
        let error = self.import_bytes("refused", bytes, options).await.map(drop).unwrap_err();
        assert!(error.message.contains(expected), "{error}");
        assert!(!self.owner.0.lock().unwrap().files.contains_key(&parse_name("refused")));
    }

    async fn begin_export(&self, name: &str, format: ExportFormat) -> Result<Export, NodeError> {
        let owner = self.owner.clone();
        self.transfers
            .export_database(owner, Credential::Admin, parse_name(name), format, None)
            .await
    }

    async fn export_bytes(&self, name: &str, format: ExportFormat) -> Result<Vec<u8>, NodeError> {
        self.begin_export(name, format).await?.chunks.map_ok(Vec::from).try_concat().await
    }

    fn fail_region(&self, region: u32) {
        assert_eq!(self.owner.0.lock().unwrap().failing_region.replace(region), None);
    }
}

#[test]
fn files_of_every_page_size_and_encoding_round_trip() {
    run_test(
        |_| {},
        async |fixture| {
            let encodings = ["UTF-8", "UTF-16le", "UTF-16be"].into_iter().cycle();
            for (page_size, encoding) in (9..=16).map(|exponent| 1_u32 << exponent).zip(encodings) {
                let name = page_size.to_string();
                let original = create_database(&format!(
                    "PRAGMA page_size = {page_size}; PRAGMA encoding = '{encoding}'; {SAMPLE_SQL}"
                ));
                let bytes = fs::read(original.path()).unwrap();
                fixture.import_bytes(&name, &bytes, ImportOptions::default()).await.unwrap();
                assert!(fixture.export_bytes(&name, ExportFormat::Sqlite).await.unwrap() == bytes);

                let dump = fixture.export_bytes(&name, ExportFormat::Sql).await.unwrap();
                let restored =
                    fixture.import_bytes(&(name + "-sql"), dump, Default::default()).await;
                let restored = save_file(&restored.unwrap());
                assert_eq!(
                    read_sample_content(restored.path()),
                    read_sample_content(original.path())
                );
            }
        },
    );
}

#[test]
fn database_without_pages_round_trips() {
    run_test(
        |_| {},
        async |fixture| {
            fixture.owner.0.lock().unwrap().files.insert(parse_name("empty"), Bytes::new());
            for (name, format) in [("file", ExportFormat::Sqlite), ("dump", ExportFormat::Sql)] {
                let export = fixture.export_bytes("empty", format).await.unwrap();
                let file = save_file(
                    &fixture.import_bytes(name, export, Default::default()).await.unwrap(),
                );
                Connection::open(file.path()).unwrap().execute_batch(SAMPLE_SQL).unwrap();
            }
        },
    );
}

#[test]
fn damaged_or_incomplete_files_leave_no_database() {
    run_test(
        |_| {},
        async |fixture| {
            let options = ImportOptions::default();
            let bytes = create_file_bytes(SAMPLE_SQL);
            for length in [0, 10, 50, 4096, bytes.len() - 4096, bytes.len() - 1] {
                fixture.expect_refusal(&bytes[..length], options, "truncated").await;
            }
            let mut zeroed_page = bytes.clone();
            zeroed_page[4096..8192].fill(0);
            fixture.expect_refusal(zeroed_page, options, "integrity_check").await;
            // The row no longer matches its index entry.
            let mut changed_row = bytes.clone();
            changed_row[memchr::memmem::find(&bytes, b"O'Brien").unwrap()] = b'P';
            fixture.expect_refusal(changed_row, options, "integrity_check").await;

            let input =
                stream::iter([Ok(bytes.into()), Err(std::io::Error::other("reset"))]).boxed();
            let import = fixture.transfers.import_database(
                fixture.owner.clone(),
                parse_name("a"),
                options,
                input,
            );
            assert_eq!(import.await.unwrap_err().message, "the upload was interrupted: reset");
        },
    );
}

#[test]
fn files_of_older_versions_and_their_dumps_are_imported() {
    // The index has the values that a version with 15 significant digits computes.
    const STALE_EXPRESSION_INDEX: &str = "
        CREATE TABLE t(price); INSERT INTO t VALUES (1.1 * 3), (0.1 + 0.2), (2.5);
        CREATE INDEX i ON t(printf('%.15g', price));
        PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = 'CREATE INDEX i ON t(CAST(price AS TEXT))' WHERE name = 'i';";
    const STALE_FTS4_INDEX: &str = "
        CREATE TABLE t(body); CREATE VIRTUAL TABLE f USING fts4(content='t', body);
        INSERT INTO t VALUES ('a fox'); INSERT INTO f(f) VALUES ('rebuild');
        INSERT INTO t VALUES ('the fox');";
    const UNKNOWN_COLLATION: &str = "
        CREATE TABLE t(name COLLATE NOCASE); INSERT INTO t VALUES ('a'), ('b');
        PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(sql, 'NOCASE', 'LOCALIZED');";
    let indexed_query =
        "SELECT count(*) FROM t INDEXED BY i WHERE CAST(price AS TEXT) = CAST(1.1 * 3 AS TEXT)";
    run_test(
        |_| {},
        async |fixture| {
            for (name, sql, query, expected) in [
                ("index", STALE_EXPRESSION_INDEX, indexed_query, "Integer(1)"),
                ("fts", STALE_FTS4_INDEX, "SELECT docid FROM f WHERE f MATCH 'fox'", "Integer(1)"),
                ("collation", UNKNOWN_COLLATION, "SELECT count(name) FROM t", "Integer(2)"),
            ] {
                let file = fixture.import_bytes(name, create_file_bytes(sql), Default::default());
                let file = file.await.expect(name);
                let dump = fixture.export_bytes(name, ExportFormat::Sql).await.unwrap();
                let copy_name = format!("{name}-copy");
                let copy = fixture.import_bytes(&copy_name, dump, Default::default());
                for bytes in [file, copy.await.expect(name)] {
                    assert_eq!(query_rows(save_file(&bytes).path(), query), [expected], "{name}");
                }
            }
        },
    );
}

#[test]
fn both_exports_of_tables_with_failing_or_stale_expressions_are_imported() {
    const FAILING_COLUMN: &str = "
        CREATE TABLE t(body); INSERT INTO t VALUES (''); ALTER TABLE t ADD first TEXT AS (body ->> 0);
        INSERT INTO t VALUES ('[7]'); CREATE INDEX i ON t(first) WHERE json_valid(body);";
    const UNKNOWN_FUNCTION: &str = "
        CREATE TABLE t(a CHECK (abs(a)), b AS (abs(a)) STORED, c TEXT AS (abs(a))); INSERT INTO t VALUES (-7);
        PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'abs', 'missing');";
    const NOT_NULL_COLUMNS: &str = "
        CREATE TABLE t(a, b AS (nullif(a LIKE 'x', 1)) NOT NULL, c AS (b + 7) STORED NOT NULL);
        PRAGMA case_sensitive_like = ON; INSERT INTO t VALUES ('X');";
    const LIKE_INDEX: &str = "
        CREATE TABLE t(a); CREATE UNIQUE INDEX folded ON t(lower(a)) WHERE a LIKE 'x%';
        CREATE UNIQUE INDEX i ON t(a) WHERE a LIKE 'x%'; PRAGMA case_sensitive_like = ON; INSERT INTO t VALUES ('x'), ('X');";
    // Only `folded` needs the pragma. The entries of `i` follow both settings.
    const MIXED_LIKE_INDEXES: &str = "
        CREATE TABLE t(a); CREATE UNIQUE INDEX folded ON t(lower(a)) WHERE a LIKE 'x%';
        CREATE TABLE u(a); CREATE INDEX i ON u(a) WHERE a LIKE 'x%';
        INSERT INTO t VALUES ('xy'); INSERT INTO u VALUES ('XY');
        PRAGMA case_sensitive_like = ON; INSERT INTO t VALUES ('x'), ('X'); INSERT INTO u VALUES ('X');";
    const STALE_PARTIAL_INDEX: &str = "
        CREATE TABLE t(a); INSERT INTO t VALUES (0.1 + 0.2); CREATE INDEX i ON t(a) WHERE printf('%.15g', a) != '0.3';
        PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, 'printf(''%.15g'', a)', 'a || ''''');";
    // The index has the tokens that a version with 15 significant digits computes.
    let build_full_text_table = |module: &str, column: &str, value: &str| {
        format!(
            "CREATE VIRTUAL TABLE t USING {module}(price, name); INSERT INTO t VALUES (0.3, 'pen'), ('', 'ink');
             UPDATE t_content SET {column} = {value} WHERE rowid = 1;"
        )
    };
    let build_external_table = |module: &str, indexed_rows: &str| {
        format!(
            "CREATE TABLE c(price, name); INSERT INTO c VALUES (0.1 + 0.2, 'pen'), ('', 'ink');
             CREATE VIRTUAL TABLE t USING {module}(price, name, content=c);
             INSERT INTO t(rowid, price, name) VALUES {indexed_rows};"
        )
    };
    let all_rows = "(1, 0.3, 'pen'), (2, '', 'ink')";
    let search = "SELECT count(*) FROM t WHERE t MATCH '30000000000000004 pen'";
    run_test(
        |_| {},
        async |fixture| {
            for (name, sql, query, expected) in [
                (
                    "column",
                    FAILING_COLUMN,
                    "SELECT count(*) + (SELECT first FROM t WHERE rowid = 2) FROM t",
                    9,
                ),
                ("not-null", NOT_NULL_COLUMNS, "SELECT c FROM t", 7),
                (
                    "ignore",
                    &NOT_NULL_COLUMNS.replace("NOT NULL", "NOT NULL ON CONFLICT IGNORE"),
                    "SELECT c FROM t",
                    7,
                ),
                ("like", LIKE_INDEX, "SELECT count(*) FROM t INDEXED BY i WHERE a LIKE 'x%'", 2),
                (
                    "mixed",
                    MIXED_LIKE_INDEXES,
                    "SELECT count(*) + (SELECT count(*) FROM t) FROM u INDEXED BY i WHERE a LIKE 'x%'",
                    5,
                ),
                (
                    "two-indexes",
                    &MIXED_LIKE_INDEXES.replace("XY", "Y"),
                    "SELECT count(*) + (SELECT count(*) FROM t) FROM u INDEXED BY i WHERE a LIKE 'x%'",
                    4,
                ),
                (
                    "virtual-like",
                    &MIXED_LIKE_INDEXES.replace(
                        "u(a); CREATE INDEX i ON u(a) WHERE a LIKE 'x%'",
                        "u(a, b AS (a LIKE 'x%')); CREATE INDEX i ON u(b)",
                    ),
                    "SELECT count(*) FROM u INDEXED BY i WHERE b = 1",
                    2,
                ),
                ("function", UNKNOWN_FUNCTION, "SELECT b FROM t", 7),
                (
                    "partial",
                    STALE_PARTIAL_INDEX,
                    "SELECT count(*) FROM t INDEXED BY i WHERE a || '' != '0.3'",
                    1,
                ),
                ("fts5", &build_full_text_table("fts5", "c0", "0.1 + 0.2"), search, 1),
                (
                    "nul",
                    &build_full_text_table("fts5", "c0", "'30000000000000004' || char(0)"),
                    search,
                    1,
                ),
                ("fts4", &build_full_text_table("fts4", "c0price", "0.1 + 0.2"), search, 1),
                (
                    "fts4-rounding",
                    &build_full_text_table("fts4", "c0price", "0.1 + 0.2").replace("0.3,", "0.4,"),
                    search,
                    1,
                ),
                ("fts4-external", &build_external_table("fts4", all_rows), search, 1),
                ("fts5-external", &build_external_table("fts5", all_rows), search, 1),
                ("subset", &build_external_table("fts5", "(2, '', 'ink')"), search, 0),
                ("fts3", &build_full_text_table("fts3", "c0price", "0.1 + 0.2"), search, 1),
            ] {
                let bytes = create_file_bytes(sql);
                fixture.owner.0.lock().unwrap().files.insert(parse_name(name), bytes.into());
                for (suffix, format) in
                    [("file", ExportFormat::Sqlite), ("dump", ExportFormat::Sql)]
                {
                    let (export, name) =
                        (fixture.export_bytes(name, format).await, format!("{name}-{suffix}"));
                    let import =
                        fixture.import_bytes(&name, export.expect(&name), Default::default());
                    let file = save_file(&import.await.expect(&name));
                    assert_eq!(
                        query_rows(file.path(), query),
                        [format!("Integer({expected})")],
                        "{name}"
                    );
                }
            }
            let damaged_table = build_full_text_table("fts5", "c0", "'other'");
            let damaged_index = format!(
                "{FAILING_COLUMN} CREATE INDEX j ON t(length(body)); CREATE TABLE u(a, b); CREATE INDEX k ON u(a);
                 INSERT INTO u VALUES (1, 2); PRAGMA writable_schema = ON;
                 UPDATE sqlite_schema SET sql = 'CREATE INDEX k ON u(b)' WHERE name = 'k';"
            );
            for sql in [damaged_table, damaged_index] {
                fixture
                    .expect_refusal(create_file_bytes(&sql), Default::default(), "integrity_check")
                    .await;
            }
        },
    );
}

#[test]
fn dump_export_has_a_memory_limit() {
    run_test(
        |_| {},
        async |fixture| {
            // Converting each text from UTF-16 allocates outside of any step.
            let columns = ["printf('%.*c', 15000000, 'a')"; 7].join(",");
            let sql = format!("PRAGMA encoding = 'UTF-16'; CREATE TABLE t AS SELECT {columns};");
            let bytes = create_file_bytes(&format!("PRAGMA page_size = 512; {sql}"));
            fixture.owner.0.lock().unwrap().files.insert(parse_name("app"), bytes.into());
            let error = fixture.export_bytes("app", ExportFormat::Sql).await.map(drop).unwrap_err();
            assert!(error.message.starts_with("out of memory"), "{error}");
            assert_eq!(fixture.transfers.get_heap_bytes(), 0);
        },
    );
}

#[test]
fn fork_runs_beside_stalled_imports_and_waits_for_a_busy_owner() {
    run_test(
        |_| {},
        async |fixture| {
            let bytes = fixture.import_bytes("app", SAMPLE_SQL, Default::default()).await.unwrap();
            let (transfers, owner) = (&fixture.transfers, &fixture.owner);
            let mut imports = future::join_all(["a", "b", "c", "d"].map(|name| {
                let input = stream::pending().boxed();
                transfers.import_database(
                    owner.clone(),
                    parse_name(name),
                    Default::default(),
                    input,
                )
            }));
            assert!((&mut imports).now_or_never().is_none());
            owner.0.lock().unwrap().refusal_count = 8;
            let fork = transfers.fork_database(
                owner.clone(),
                parse_name("app"),
                parse_name("e"),
                None,
                None,
            );
            fork.await.unwrap();
            assert!(owner.0.lock().unwrap().files[&parse_name("e")] == bytes);
            assert!(imports.now_or_never().is_none());
        },
    );
}

#[test]
fn file_in_wal_mode_requires_the_checkpointed_option() {
    run_test(
        |_| {},
        async |fixture| {
            let bytes = create_file_bytes("PRAGMA journal_mode = WAL; CREATE TABLE t(a);");
            fixture.expect_refusal(&bytes, ImportOptions::default(), "WAL mode").await;
            let options = ImportOptions { checkpointed: true, ..Default::default() };
            let imported = fixture.import_bytes("app", &bytes, options).await.unwrap();
            assert!(imported[18..20] == [1, 1] && imported[20..] == bytes[20..]);
        },
    );
}

#[test]
fn imports_have_size_and_memory_limits() {
    run_test(
        |_| {},
        async |fixture| {
            let options = ImportOptions { max_size_bytes: Some(10_000), ..Default::default() };
            let endless_table =
                format!("CREATE TABLE t AS {ENDLESS_QUERY} SELECT zeroblob(999) FROM n;");
            for input in [create_file_bytes(SAMPLE_SQL), SAMPLE_SQL.into(), endless_table.into()] {
                fixture.expect_refusal(input, options, "max_size_bytes is 10000").await;
            }
            let wide_query = format!("SELECT {};", ["randomblob(30000000)"; 10].join(","));
            fixture.expect_refusal(wide_query, Default::default(), "line 1: out of memory").await;
            let long_statement = format!("SELECT '{}", "a".repeat(70 << 20));
            fixture.expect_refusal(long_statement, Default::default(), "exceeds the limit").await;
        },
    );
}

#[test]
fn journal_is_deleted_after_statements_outside_a_transaction() {
    run_test(
        |_| {},
        async |fixture| {
            let dump = "BEGIN; CREATE TABLE t (a); COMMIT; INSERT INTO t VALUES (1);";
            fixture.import_bytes("app", dump, ImportOptions::default()).await.unwrap();
        },
    );
}

#[test]
fn temporary_files_of_a_dump_have_a_quota() {
    run_test(
        |_| {},
        async |fixture| {
            let options = ImportOptions { max_size_bytes: Some(100 << 20), ..Default::default() };
            let rows = format!("{ENDLESS_QUERY} SELECT zeroblob(100000) AS value FROM n");
            let sort = "ORDER BY random();";
            for dump in [format!("{rows} {sort}"), format!("CREATE TEMP TABLE t AS {rows};")] {
                fixture.expect_refusal(dump, options, "the limit of 209715200 bytes").await;
            }
            // Each sort is above SQLite's cache size, and together they are above the quota.
            let sorts =
                format!("{} {sort}", rows.replace("FROM n)", "FROM n LIMIT 900)")).repeat(3);
            fixture.import_bytes("app", sorts + "CREATE TABLE t (a);", options).await.unwrap();
        },
    );
}

#[test]
fn endless_statement_times_out() {
    run_test(
        |config| config.timeout = Duration::from_millis(300),
        async |fixture| {
            let dump = format!("{ENDLESS_QUERY} SELECT count(*) FROM n;");
            fixture.expect_refusal(dump, ImportOptions::default(), "timeout").await;
        },
    );
}

#[test]
fn import_does_not_fill_the_disk() {
    run_test(
        |config| config.min_free_bytes = u64::MAX,
        async |fixture| {
            for input in [create_file_bytes(SAMPLE_SQL), SAMPLE_SQL.into()] {
                fixture.expect_refusal(input, ImportOptions::default(), "free space").await;
            }
        },
    );
}

#[test]
fn lost_transfers_restart_or_resume() {
    run_test(
        |_| {},
        async |fixture| {
            let bytes = create_file_bytes(LARGE_SQL);
            fixture.fail_region(2);
            assert!(
                fixture.import_bytes("app", &bytes, Default::default()).await.unwrap() == bytes
            );
            fixture.fail_region(2);
            let fork = fixture.transfers.fork_database(
                fixture.owner.clone(),
                parse_name("app"),
                parse_name("fork"),
                None,
                None,
            );
            fork.await.unwrap();
            fixture.fail_region(2);
            let dump = fixture.export_bytes("fork", ExportFormat::Sql).await.unwrap();
            assert!(dump == dump_database(save_file(&bytes).path()).as_bytes());
            fixture.fail_region(2);
            assert!(fixture.export_bytes("fork", ExportFormat::Sqlite).await.unwrap() == bytes);
        },
    );
}

#[test]
fn transfers_past_the_limit_are_refused_and_cancellation_frees_resources() {
    let configure =
        |config: &mut TransferConfig| (config.max_running_count, config.max_waiting_count) = (1, 0);
    run_test(configure, async |fixture| {
        let dump = format!("{ENDLESS_QUERY} SELECT count(*) FROM n;");
        let mut endless_import = Box::pin(fixture.import_bytes("app", dump, Default::default()));
        assert!((&mut endless_import).now_or_never().is_none());
        fixture.runtime.sleep(Duration::from_millis(100)).await;
        fixture.expect_refusal(SAMPLE_SQL, Default::default(), "too many concurrent").await;
    });
}

#[test]
fn tokens_cannot_occupy_all_transfers() {
    run_test(
        |config| (config.max_running_count, config.max_waiting_count) = (2, 0),
        async |fixture| {
            fixture.import_bytes("app", LARGE_SQL, Default::default()).await.unwrap();
            let begin_token_export = || {
                let scope = TokenScope::IssuedAt { unix_time_ms: 0 };
                let credential =
                    Credential::Token { is_read_only: true, scope, expiry_time_ms: u64::MAX };
                fixture.transfers.export_database(
                    fixture.owner.clone(),
                    credential,
                    parse_name("app"),
                    ExportFormat::Sqlite,
                    None,
                )
            };
            let stalled_export = begin_token_export().await.unwrap();
            let mut waiting_export = Box::pin(begin_token_export());
            assert!((&mut waiting_export).now_or_never().is_none());
            assert_eq!(begin_token_export().await.err().unwrap().code, ErrorCode::TooManyTransfers);
            fixture.export_bytes("app", ExportFormat::Sqlite).await.unwrap();
            assert!((&mut waiting_export).now_or_never().is_none());
            drop(stalled_export);
            waiting_export.await.unwrap();
        },
    );
}

#[test]
fn stalled_clients_time_out() {
    run_test(
        |config| config.idle_timeout = Duration::from_millis(200),
        async |fixture| {
            let (owner, input) = (fixture.owner.clone(), stream::pending().boxed());
            let import = fixture.transfers.import_database(
                owner,
                parse_name("a"),
                Default::default(),
                input,
            );
            assert_eq!(import.await.unwrap_err().code, ErrorCode::TransferTimeout);

            let file = create_file_bytes(LARGE_SQL).into();
            fixture.owner.0.lock().unwrap().files.insert(parse_name("app"), file);
            let export = fixture.begin_export("app", ExportFormat::Sqlite).await.unwrap();
            while !fixture.owner.0.lock().unwrap().transfers.is_empty() {
                fixture.runtime.sleep(Duration::from_millis(5)).await;
            }
            let result = export.chunks.try_for_each(async |_| Ok(())).await;
            assert_eq!(result.unwrap_err().code, ErrorCode::TransferTimeout);
        },
    );
}

#[test]
fn export_continues_while_its_client_reads_slowly() {
    run_test(
        |config| config.idle_timeout = Duration::from_secs(2),
        async |fixture| {
            let file = create_file_bytes(LARGE_SQL).into();
            fixture.owner.0.lock().unwrap().files.insert(parse_name("app"), file);
            let mut export = fixture.begin_export("app", ExportFormat::Sqlite).await.unwrap();
            // At 3 MB/s, a region takes longer than the timeout.
            while let Some(chunk) = export.chunks.try_next().await.unwrap() {
                fixture.runtime.sleep(Duration::from_micros(chunk.len() as u64 / 3)).await;
            }
        },
    );
}

#[test]
fn exports_leave_a_slot_to_the_imports_that_read_them() {
    run_test(
        |_| {},
        async |fixture| {
            fixture.import_bytes("app", LARGE_SQL, Default::default()).await.unwrap();
            let scope = TokenScope::IssuedAt { unix_time_ms: 0 };
            let token = Credential::Token { is_read_only: true, scope, expiry_time_ms: u64::MAX };
            let begin_export = |credential| {
                let (owner, name) = (fixture.owner.clone(), parse_name("app"));
                fixture.transfers.export_database(
                    owner,
                    credential,
                    name,
                    ExportFormat::Sqlite,
                    None,
                )
            };
            let mut stalled_exports = Vec::new();
            for credential in [Credential::Admin, Credential::Admin, token.clone()] {
                stalled_exports.push(begin_export(credential).await.unwrap());
            }
            let mut fourth_export = Box::pin(begin_export(token));
            assert!((&mut fourth_export).now_or_never().is_none());
            let import = fixture.import_bytes("copy", SAMPLE_SQL, Default::default());
            let result = fixture.runtime.run_with_timeout(Duration::from_secs(30), import).await;
            result.expect("the import has no slot").unwrap();
        },
    );
}

#[test]
fn index_on_a_float_default_of_an_older_version_is_imported() {
    let index_definitions = [
        "t(b)",
        "t(b) WHERE a > 0",
        "t(b, abs(a))",
        "t(a) WHERE b = '0.50'",
        "t(b); CREATE INDEX stale ON t(printf('%.15g', a))",
    ];
    let cases = index_definitions.map(|definition| (definition, "0.50"));
    for (definition, default) in cases.into_iter().chain([("t(b) WHERE a > 0", "( 0.50 )")]) {
        // SQLite 3.40 reads this default as '0.50', which the index holds.
        let bytes = create_file_bytes(&format!(
            "CREATE TABLE t(a); INSERT INTO t VALUES (0.1 + 0.2); ALTER TABLE t ADD b TEXT DEFAULT '0.50';
             CREATE INDEX i ON {definition}; ALTER TABLE t ADD zip TEXT DEFAULT 00000; PRAGMA writable_schema = ON;
             UPDATE sqlite_schema SET sql = replace(sql, 'DEFAULT ''0.50''', 'DEFAULT {default}');
             UPDATE sqlite_schema SET sql = replace(sql, 'printf(''%.15g'', a)', 'a || ''''');"
        ));
        let mut result = None;
        run_test(
            |_| {},
            async |fixture| {
                result = Some(fixture.import_bytes("app", &bytes, Default::default()).await)
            },
        );
        let file = save_file(&result.unwrap().unwrap());
        let rows = query_rows(file.path(), "SELECT b = '0.50' AND zip = '0' FROM t NOT INDEXED");
        assert_eq!(rows, ["Integer(1)"], "{definition}");
    }
}

#[test]
fn unique_index_that_was_filled_under_case_sensitive_like_is_imported() {
    let bytes = create_file_bytes(
        "CREATE TABLE t(a); CREATE UNIQUE INDEX i ON t(lower(a)) WHERE a LIKE 'x%';
         PRAGMA case_sensitive_like = ON; INSERT INTO t VALUES ('X'), ('x')",
    );
    run_test(
        |_| {},
        async |fixture| {
            fixture.import_bytes("app", &bytes, Default::default()).await.unwrap();
        },
    );
}

/// Zeroes part of an overflow page in the largest temporary file, which leaves its structure valid.
fn damage_temporary_file(directory: &Path) {
    let entries = directory.read_dir().unwrap().map(Result::unwrap);
    let path = entries.max_by_key(|entry| entry.metadata().unwrap().len()).unwrap().path();
    let file = fs::File::options().write(true).open(path).unwrap();
    let offset = (8 << 20) + 100;
    assert!(file.metadata().unwrap().len() > offset);
    file.write_all_at(&[0; 100], offset).unwrap();
}

#[test]
fn damage_to_a_temporary_file_fails_its_transfer() {
    run_test(
        |_| {},
        async |fixture| {
            let rows =
                format!("{ENDLESS_QUERY} SELECT randomblob(1000000) AS content FROM n LIMIT 26");
            let padding = "\n".repeat(1 << 20);
            let dump = format!("CREATE TABLE large AS {rows};{padding}");
            let file_bytes = create_file_bytes(&dump);
            // The journal of this update is larger than the database.
            let update =
                format!("{dump} BEGIN; UPDATE large SET content = zeroblob(1000000);{padding}");
            for (bytes, rest) in [
                (dump.into_bytes(), ""),
                (file_bytes.clone(), ""),
                (update.into_bytes(), "ROLLBACK;"),
            ] {
                let directory = fixture.directory.path().to_owned();
                let input = stream::iter([Ok(bytes.into())]).chain(stream::once(async move {
                    damage_temporary_file(&directory);
                    Ok(rest.into())
                }));
                let (owner, options) = (fixture.owner.clone(), ImportOptions::default());
                let import = fixture.transfers.import_database(
                    owner,
                    parse_name("a"),
                    options,
                    input.boxed(),
                );
                assert_eq!(import.await.unwrap_err().code, ErrorCode::TransferFailed);
            }
            fixture.import_bytes("a", file_bytes, ImportOptions::default()).await.unwrap();
            let export = fixture.begin_export("a", ExportFormat::Sql).await.unwrap();
            damage_temporary_file(fixture.directory.path());
            let result = export.chunks.try_for_each(|_| future::ok(())).await;
            assert_eq!(result.unwrap_err().code, ErrorCode::TransferFailed);
        },
    );
}
