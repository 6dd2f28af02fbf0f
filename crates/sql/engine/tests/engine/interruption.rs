//! Every statement stops at its timeout and when its volume closes, wherever it spends its time.

use flotilla_engine::{EngineConfig, SqlError, Volume, VolumeError};
use futures::future::BoxFuture;
use serde_json::json;

use crate::support::*;

/// Far more than a statement below makes before its slow part.
const PROGRESS_CHECK_COUNT: usize = 500;

const SETUP: &[&str] = &[
    "CREATE TABLE inputs AS SELECT
         printf('%.*c', 4000000, 'a') AS long, printf('%.*c', 2000, 'a') || 'b' AS short,
         printf('%.*c', 4000000, 'z') AS other",
    "CREATE TABLE documents AS
         WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT 100000)
         SELECT jsonb_group_object('a' || n, 1) AS a, jsonb_group_object('b' || n, 1) AS b FROM numbers",
    "CREATE VIRTUAL TABLE search5 USING fts5(body)",
    "CREATE VIRTUAL TABLE search4 USING fts4(body)",
    "INSERT INTO search5 SELECT replace(substr(long, 1, 20000), 'a', 'a. ') FROM inputs",
    "INSERT INTO search4 SELECT body FROM search5",
];

fn repeat(text: &str, count: usize, separator: &str) -> String {
    vec![text; count].join(separator)
}

/// Each spends its time in one opcode, in few opcodes, or in the compiler.
fn build_slow_statements() -> Vec<String> {
    let terms = repeat("a", 300, " ");
    let expressions = [
        "long LIKE '%' || short".to_owned(),
        "long GLOB '*[' || upper(short) || ']'".to_owned(),
        "instr(long || long, long || 'b')".to_owned(),
        "replace(long || long, long || 'b', '')".to_owned(),
        "ltrim(long, substr(other, 1, 100000) || 'a')".to_owned(),
        "rtrim(long, substr(other, 1, 100000) || 'a')".to_owned(),
        "unhex(other, long || 'z')".to_owned(),
        "long REGEXP '(a{30}){30}b'".to_owned(),
        "text_like('%' || short, long)".to_owned(),
        "text_trim(long, substr(other, 1, 100000) || 'a')".to_owned(),
        "text_translate(long, other, '')".to_owned(),
        "(SELECT max(value) FROM generate_series(1, 1e18))".to_owned(),
        repeat("length(long)", 900, " + "),
    ];
    let mut statements: Vec<_> =
        expressions.iter().map(|expression| format!("SELECT {expression} FROM inputs")).collect();
    statements.extend([
        "SELECT json_patch(a, b) FROM documents".to_owned(),
        format!("SELECT json_extract(a, {}) FROM documents", repeat("'$.missing'", 999, ",")),
        "SELECT snippet(search5, 0, '', '', '', 5) FROM search5('a')".to_owned(),
        format!("SELECT rank FROM search5('{terms}')"),
        format!("SELECT 1 FROM search5('NEAR({terms})')"),
        format!(
            "SELECT snippet(search4, '', '', '', 0, 64) FROM search4 WHERE body MATCH '{terms}'"
        ),
        format!("SELECT offsets(search4) FROM search4 WHERE body MATCH '{terms}'"),
        format!("SELECT matchinfo(search4, 's') FROM search4 WHERE body MATCH '{terms}'"),
        // The parser searches the list of parameters for each one.
        format!(
            "SELECT 1 IN ({}, {})",
            (0..200).map(|index| format!(":p{index}")).collect::<Vec<_>>().join(","),
            repeat(":last", 1_000_000, ","),
        ),
    ]);
    statements
}

/// Starts `sql`, and returns once it is in its slow part.
fn start_statement(client: &Client, sql: &str) -> BoxFuture<'static, Result<Response, SqlError>> {
    let yield_count = client.platform.get_yield_count();
    let response = client.open_stream().start(build_requests(&[sql]));
    wait_until(|| client.platform.get_yield_count() > yield_count + PROGRESS_CHECK_COUNT);
    response
}

#[test]
fn every_statement_stops_at_its_timeout_and_when_its_volume_closes() {
    let mut client = Client::new();
    client.execute_all(SETUP);
    for sql in build_slow_statements() {
        let summary = &sql[..sql.len().min(80)];
        println!("{summary}");
        let response = start_statement(&client, &sql);
        client.platform.advance_clock(EngineConfig::default().statement_timeout);
        let result = &wait_for(response).unwrap().results[0];
        assert_eq!(result["error"]["code"], "STATEMENT_TIMEOUT", "{summary}");

        let response = start_statement(&client, &sql);
        client.engine.close_volume(client.volume.get_id());
        let is_closed = matches!(wait_for(response), Err(SqlError::Volume(VolumeError::Closed)));
        assert!(is_closed, "{summary}");
    }
}

/// The tokenizers sort these characters by insertion.
#[test]
fn long_tokenizer_option_stops_at_the_timeout() {
    let characters: String = ('\u{4e00}'..'\u{9e00}').rev().cycle().take(400_000).collect();
    for module in [
        format!("fts5(body, tokenize = \"unicode61 separators '{characters}'\")"),
        format!("fts4(body, tokenize = unicode61 'separators={characters}')"),
    ] {
        let client = Client::new();
        let response = start_statement(&client, &format!("CREATE VIRTUAL TABLE t USING {module}"));
        client.platform.advance_clock(EngineConfig::default().statement_timeout);
        let result = &wait_for(response).unwrap().results[0];
        assert_eq!(result["error"]["code"], "STATEMENT_TIMEOUT", "{module:.4}");
    }
}

/// Its compilation would take quadratic time, with few checks of the timeout.
#[test]
fn long_compound_is_refused_even_if_it_ends_in_values() {
    let client = Client::new();
    let sql = format!("{}VALUES (1)", "SELECT 1 UNION ".repeat(20_000));
    let response = wait_for(client.start(build_requests(&[&sql]))).unwrap();
    assert!(response.results[0].to_string().contains("too many terms in compound SELECT"));
}

#[test]
fn incomplete_result_of_a_stopped_function_is_not_stored() {
    let mut client = Client::with_table();
    client.execute(SETUP[0]);
    let response =
        start_statement(&client, "INSERT INTO items SELECT long LIKE '%' || short FROM inputs");
    client.platform.advance_clock(EngineConfig::default().statement_timeout);
    assert_starts_with(format_error(&wait_for(response).unwrap().results[0]), "STATEMENT_TIMEOUT");
    assert_eq!(client.execute(COUNT), "0");
}

/// The query allocates more than it computes, so an allocation is the first to see the deadline.
#[test]
fn timeout_of_a_query_leaves_its_transaction_open() {
    let mut client = Client::with_table();
    client.execute_all(&["BEGIN", INSERT]);
    let query = ENDLESS_QUERY
        .replace("max(n)", "max(length(hex(zeroblob(3000 + n % 2)))), (SELECT value FROM items)");
    for _ in 0..10 {
        let yield_count = client.platform.get_yield_count();
        let response = client.start(build_requests(&[&query]));
        wait_until(|| client.platform.get_yield_count() > yield_count + 10);
        client.platform.advance_clock(EngineConfig::default().statement_timeout);
        let response = wait_for(response).unwrap();
        assert_starts_with(format_error(&response.results[0]), "STATEMENT_TIMEOUT");
        client.baton = response.baton;
    }
    client.execute("COMMIT");
    assert_eq!(client.execute(COUNT), "1");
}

#[test]
fn waiting_for_a_core_does_not_count_against_the_timeout() {
    let client = Client::new();
    let timeout = EngineConfig::default().statement_timeout;
    let response = start_statement(&client, ENDLESS_QUERY);
    *client.platform.waiting_time.write() = timeout;
    client.platform.advance_clock(timeout);
    let yield_count = client.platform.get_yield_count();
    wait_until(|| client.platform.get_yield_count() > yield_count + PROGRESS_CHECK_COUNT);
    client.platform.advance_clock(timeout);
    assert_starts_with(format_error(&wait_for(response).unwrap().results[0]), "STATEMENT_TIMEOUT");
}

#[test]
fn functions_accept_long_arguments() {
    let mut client = Client::new();
    client.execute(SETUP[0]);
    let sql =
        "SELECT instr(long, long), length(trim(long, short)), long REGEXP 'b', long REGEXP '^a+$',
               length(replace(long, 'aaaa', 'b')) FROM inputs";
    assert_eq!(client.execute(sql), "1,0,0,1,1000000");
}

/// A parameter occupies its memory once, however often it is an argument.
#[test]
fn total_size_of_arguments_is_limited() {
    let sql = format!("SELECT max({})", repeat("?1", 300, ","));
    let statement = json!({"sql": sql, "args": [{"type": "text", "value": "a".repeat(1 << 20)}]});
    let response = Client::new().send(json!([{"type": "execute", "stmt": statement}]));
    assert_starts_with(format_error(&response.results[0]), "SQLITE_TOOBIG");
}

/// Each has a loop within one call of SQLite that allocates little or nothing.
#[test]
fn loops_of_json_labels_and_full_text_tables_stop_at_the_timeout() {
    let label = r"repeat('\' || char(10), 100000) || 'z'";
    let object = r#"jsonb('{' || repeat('"a":1,', 50000) || '"b":1}')"#;
    let prefixes = repeat("9", 5000, ",");
    let mut client = Client::new();
    client.execute_all(&[
        &format!("CREATE TABLE inputs AS SELECT {label} AS label, {object} AS object"),
        "CREATE TABLE texts AS SELECT repeat('a ', 500000) AS words, repeat('. (.) ', 30000) AS punctuation",
        "CREATE VIRTUAL TABLE search4 USING fts4(body)",
        "CREATE VIRTUAL TABLE search5 USING fts5(body, detail = none)",
        &format!("CREATE VIRTUAL TABLE prefixed USING fts4(body, prefix='{prefixes}')"),
        "INSERT INTO search4 SELECT words FROM texts",
        "INSERT INTO search5 SELECT words || 'b' FROM texts",
    ]);
    let mut completed_statements = Vec::new();
    for sql in [
        r#"SELECT json_extract(object, '$."' || label || '"') FROM inputs"#,
        r#"SELECT length(json_patch(object, '{"' || label || '":1}')) FROM inputs"#,
        "SELECT 1 FROM search4 WHERE body MATCH (SELECT punctuation FROM texts)",
        "SELECT length(matchinfo(search4, repeat('y', 10000))) FROM search4 WHERE body MATCH 'a'",
        "SELECT length(highlight(search5, 0, '', '')) FROM search5(repeat('b ', 1000))",
        "INSERT INTO prefixed SELECT words FROM texts",
    ] {
        let timeout = EngineConfig::default().statement_timeout;
        client.platform.schedule_clock_advance(4 * PROGRESS_CHECK_COUNT, timeout);
        let result = &client.send_statements(&[sql]).results[0];
        if result["error"]["code"] != "STATEMENT_TIMEOUT" {
            completed_statements.push(format!("{sql}: {}", result["error"]));
        }
    }
    assert_eq!(completed_statements, [""; 0]);
}

/// Each takes quadratic time without an allocation, so only a progress check in its loop can stop it.
#[test]
fn comparisons_of_terms_and_renames_check_their_progress() {
    let count_yields = |template: &str, term: &str, term_count: usize| {
        let mut client = Client::new();
        let terms =
            Vec::from_iter((0..term_count).map(|index| term.replace('#', &index.to_string())));
        let sql = template.replace('@', &terms.join(", "));
        client.execute("CREATE TABLE t(a)");
        client.execute_all(&Vec::from_iter(sql.split(';')));
        client.platform.get_yield_count()
    };
    for (template, term) in [
        ("SELECT @ FROM t ORDER BY @", "a + #"),
        ("SELECT @ FROM t", "sum(a + #)"),
        ("CREATE VIEW v AS SELECT 1 IN (@, @, @) FROM t; ALTER TABLE t RENAME a TO b", "a"),
    ] {
        // Without those checks the counts are about 1,000, 2,000 and 200.
        let yield_count = count_yields(template, term, 2000);
        assert!(yield_count > 2400, "{template}: {yield_count} checks");
    }
}

#[test]
fn searches_of_virtual_columns_and_compound_terms_check_their_progress() {
    let mut client = Client::new();
    let list = repeat("1", 5000, ",");
    client.execute_all(&[
        &format!("CREATE TABLE chain(a, b AS (a), c AS (b), d AS (a IN ({list})))"),
        "CREATE TABLE mixed(a INT, b INT, c TEXT)",
    ]);
    let terms = repeat("EXCEPT SELECT a, b FROM mixed", 100, " ");
    let queries = [
        format!("SELECT 1 FROM chain WHERE a IN ({})", repeat("c", 5000, ",")),
        format!(
            "SELECT * FROM (SELECT a, c FROM mixed {terms}) WHERE 1 IN ({}) OR c = 'x'",
            repeat("a", 5000, ",")
        ),
    ];
    let yield_counts = queries.map(|query| {
        let initial_count = client.platform.get_yield_count();
        client.execute(&query);
        let yield_count = client.platform.get_yield_count() - initial_count;
        client
            .platform
            .schedule_clock_advance(yield_count / 2, EngineConfig::default().statement_timeout);
        assert_starts_with(client.execute_error(&query), "STATEMENT_TIMEOUT");
        yield_count
    });
    assert!(yield_counts.iter().all(|count| *count > 2000), "{yield_counts:?} checks");
}

#[test]
fn opening_a_connection_stops_at_the_timeout() {
    let mut client = Client::new();
    client.execute(&format!("CREATE VIEW v AS SELECT 0 IN ({})", repeat("1", 500_000, ",")));
    client.simulate_takeover();
    let initial_count = client.platform.get_yield_count();
    client.execute("SELECT 1");
    let complete_count = client.platform.get_yield_count() - initial_count;
    client.simulate_takeover();
    let initial_count = client.platform.get_yield_count();
    let response = start_statement(&client, "SELECT 1");
    client.platform.advance_clock(EngineConfig::default().statement_timeout);
    assert_eq!(wait_for(response).unwrap().results[0]["error"]["code"], "STATEMENT_TIMEOUT");
    assert!(client.platform.get_yield_count() - initial_count < complete_count * 9 / 10);
    assert_eq!(client.execute("SELECT 1"), "1");
}
