use flotilla_testkit::{STORE_PREFIX, wait_until};
use flotilla_teststore::{Fault, FaultEffect};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::Child;
use tokio::time::timeout;

use crate::harness::{HANG_TIMEOUT, Harness, Outcome};

/// Types `input`, and returns the output up to the next prompt.
async fn send_input(shell: &mut Child, input: &str) -> String {
    shell.stdin.as_mut().unwrap().write_all(input.as_bytes()).await.unwrap();
    let mut output = Vec::new();
    while !output.ends_with(b"app> ") && !output.ends_with(b"app*> ") {
        let read = timeout(HANG_TIMEOUT, shell.stdout.as_mut().unwrap().read_u8());
        output.push(read.await.expect("the shell prints no prompt").unwrap());
    }
    String::from_utf8(output).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn script_prints_tables_json_and_the_schema() {
    let harness = Harness::start(1).await;
    harness.run_command("db create app").await.expect_success();
    let script = "\u{feff}CREATE TABLE t(name, amount); CREATE TRIGGER d AFTER INSERT ON t BEGIN\r
  SELECT 1;
END;
.dbconfig defensive off
INSERT INTO t VALUES ('a;' || char(27), 9007199254740993), (x'00ff', 1.5), (NULL, NULL);
.tables
.schema t
SELECT * FROM t;
.mode json
SELECT * FROM t;
.quit
DROP TABLE missing;
";
    let expected = r#"t
CREATE TABLE t(name, amount);
CREATE TRIGGER d AFTER INSERT ON t BEGIN
  SELECT 1;
END;
┌──────────┬──────────────────┐
│ name     ┆ amount           │
╞══════════╪══════════════════╡
│ a;\u{1b} ┆ 9007199254740993 │
│ x'00ff'  ┆              1.5 │
│ NULL     ┆ NULL             │
└──────────┴──────────────────┘
3 rows
[{"name":"a;\u001b","amount":9007199254740993},{"name":{"base64":"AP8="},"amount":1.5},{"name":null,"amount":null}]
"#;
    assert_eq!(harness.run_with_input("shell app", script).await.expect_success(), expected);
    assert_eq!(
        harness.run_command("shell app --json SELECT(2)AS[a]").await.expect_success(),
        "[{\"a\":2}]\n"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_or_truncated_script_commits_no_open_transaction() {
    let harness = Harness::start(1).await;
    harness.run_command("db create app").await.expect_success();
    let setup = "CREATE TABLE t(a); BEGIN; INSERT INTO t VALUES (1); COMMIT;";
    harness.run_with_input("shell app", setup).await.expect_success();
    for (script, message) in [
        ("BEGIN;\nDELETE FROM t;\nSELECT missing;\nCOMMIT;", "line 3: no such column"),
        ("BEGIN;\nDELETE FROM t;", "no COMMIT"),
        ("\nDELETE FROM t", "line 2: the statement has no final semicolon"),
        ("-- Clean\rDELETE FROM t;\r", "line 1: a comment contains a CR"),
        ("SELECT 'a\nb';\r-- Clean\rDELETE FROM t;\r", "line 2: a comment contains a CR"),
        (".unknown\nDELETE FROM t;", "line 1: unknown command"),
    ] {
        harness.run_with_input("shell app", script).await.expect_failure(1, message);
        let row_count =
            harness.cluster.get_client(0).query_integer("app", "SELECT count(*) FROM t").await;
        assert_eq!(row_count.unwrap(), 1, "{script}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn dump_that_the_shell_cannot_run_names_the_import_command() {
    let harness = Harness::start(1).await;
    for name in ["app", "copy"] {
        harness.run_command(&format!("db create {name}")).await.expect_success();
    }
    let script = "CREATE VIRTUAL TABLE f USING fts5(body); INSERT INTO f VALUES ('a fox');";
    harness.run_with_input("shell app", script).await.expect_success();
    harness.run_command("db export app app.sql").await.expect_success();
    let dump = std::fs::read(harness.get_path("app.sql")).unwrap();
    harness.run_with_input("shell copy", dump).await.expect_failure(1, "flotilla db import");
    assert_eq!(harness.run_command("shell copy .tables").await.expect_success(), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn pragmas_outlast_a_refusal_and_an_interruption() {
    let harness = Harness::start(1).await;
    let client = harness.cluster.get_client(0);
    client.create_database("app").await.unwrap();
    let schema = [
        "CREATE TABLE parent (id INTEGER PRIMARY KEY)",
        "CREATE TABLE child (id REFERENCES parent ON DELETE CASCADE)",
        "INSERT INTO parent VALUES (1)",
        "INSERT INTO child VALUES (1)",
    ];
    client.execute_sql("app", &schema).await.unwrap();
    let mut shell = harness.spawn_on_terminal("shell app");
    let replacement = "REPLACE INTO parent VALUES (1);\n";
    // The assignment in the transaction has no effect, and that of the version must not be repeated.
    let settings = "PRAGMA foreign_keys = OFF; BEGIN; PRAGMA foreign_keys = ON; COMMIT; \
        PRAGMA user_version = 1; CREATE TEMP TABLE t (a);\n";
    for input in ["", settings] {
        send_input(&mut shell, input).await;
    }
    client.execute_sql("app", &["PRAGMA user_version = 2"]).await.unwrap();
    let check_replacement = async |shell: &mut Child| {
        assert!(send_input(shell, replacement).await.contains("1 row changed"));
        assert_eq!(client.query_integer("app", "SELECT count(*) FROM child").await.unwrap(), 1);
        assert_eq!(client.query_integer("app", "PRAGMA user_version").await.unwrap(), 2);
    };

    harness.run_command("db config app --block-writes true").await.expect_success();
    let refusal = send_input(&mut shell, replacement).await;
    harness.run_command("db config app --block-writes false").await.expect_success();
    check_replacement(&mut shell).await;
    assert!(refusal.contains("BLOCKED") && refusal.contains("temporary tables"), "{refusal}");

    let query = b"SELECT count(*) FROM generate_series(1, 1e15);\n";
    shell.stdin.as_mut().unwrap().write_all(query).await.unwrap();
    let check_query = || async {
        anyhow::ensure!(harness.run_command("top").await.stdout.contains("generate_series"));
        Ok(())
    };
    wait_until("the query runs", check_query).await.unwrap();
    let interruption = send_input(&mut shell, "\x03").await;
    assert!(interruption.contains("last_insert_rowid()"), "{interruption}");
    send_input(&mut shell, "ROLLBACK;\n").await;
    check_replacement(&mut shell).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn string_keeps_its_crlf_unless_the_script_has_such_line_ends() {
    let harness = Harness::start(1).await;
    harness.run_command("db create app").await.expect_success();
    for (line_end, expected) in [("\n", "610D0A62"), ("\r\n", "610A62")] {
        let script = format!("SELECT{line_end}hex('a\r\nb') AS bytes;{line_end}");
        let output = harness.run_with_input("shell app", script).await.expect_success();
        assert!(output.contains(expected), "{output}");
    }
    let mut command = harness.build_command(env!("CARGO_BIN_EXE_flotilla"));
    let process = command.args(["shell", "app", "SELECT hex('a\r\nb') AS bytes"]).spawn().unwrap();
    let output = Outcome::wait_for_process(process).await.expect_success();
    assert!(output.contains("610D0A62"), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn long_statement_with_mixed_line_ends_is_read_in_linear_time() {
    let harness = Harness::start(1).await;
    harness.run_command("db create app").await.expect_success();
    let script = format!("SELECT\nlength('{}') AS length;\n", "a\r\n".repeat(2_000_000));
    let run = harness.run_with_input("shell app", script);
    let outcome = timeout(std::time::Duration::from_secs(60), run).await.unwrap();
    assert!(outcome.expect_success().contains("6000000"));
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_runs_after_a_pasted_quit_or_the_error_comment_of_a_dump() {
    let harness = Harness::start(1).await;
    harness.run_command("db create app").await.expect_success();
    let mut shell = harness.spawn_on_terminal_of_type("shell app", "xterm");
    send_input(&mut shell, "").await;
    let mut input = shell.stdin.take().unwrap();
    let paste = b"\x1b[200~CREATE TABLE first(a);\n.quit\nCREATE TABLE second(a);\x1b[201~\r";
    input.write_all(paste).await.unwrap();
    Outcome::wait_for_process(shell).await;

    let dump = "BEGIN;\nCREATE TABLE third(a);\n/****** CORRUPTION ERROR *******/\nCOMMIT;\n";
    let outcome = harness.run_with_input("shell app", dump).await;
    let client = harness.cluster.get_client(0);
    let names = client.execute_sql("app", &["SELECT name FROM sqlite_schema"]).await.unwrap();
    assert_eq!(names, [["first"]]);
    outcome.expect_failure(1, "line 3: the dump has an ERROR comment");
}

const INTERRUPTION_END: &str = "Enter ROLLBACK to continue.";

async fn wait_for_output(shell: &mut Child, text: &str) {
    let mut output = Vec::new();
    while !String::from_utf8_lossy(&output).contains(text) {
        output.drain(..output.len().saturating_sub(text.len()));
        output.reserve(1 << 16);
        let read = shell.stdout.as_mut().unwrap().read_buf(&mut output);
        let length = timeout(HANG_TIMEOUT, read).await;
        assert_ne!(length.expect(text).unwrap(), 0, "{text}");
    }
}

/// Types each of `inputs` in one write, after the error of the previous one. Returns the final values of the table `t`.
async fn type_inputs(inputs: &[&str]) -> Vec<Vec<serde_json::Value>> {
    let harness = Harness::start(1).await;
    let client = harness.cluster.get_client(0);
    client.create_database("app").await.unwrap();
    let schema = ["CREATE TABLE t (a UNIQUE)", "INSERT INTO t VALUES (1), (2)"];
    client.execute_sql("app", &schema).await.unwrap();
    let mut shell = harness.spawn_on_terminal_of_type("shell app", "xterm");
    send_input(&mut shell, "").await;
    let (last_input, failing_inputs) = inputs.split_last().unwrap();
    for input in failing_inputs {
        shell.stdin.as_mut().unwrap().write_all(format!("{input}\r").as_bytes()).await.unwrap();
        wait_for_output(&mut shell, "error: ").await;
    }
    let text = format!("{last_input}\r.quit\r");
    shell.stdin.as_mut().unwrap().write_all(text.as_bytes()).await.unwrap();
    Outcome::wait_for_process(shell).await;
    client.execute_sql("app", &["SELECT '' || a FROM t ORDER BY a"]).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn lines_that_are_typed_ahead_all_run() {
    let input = "DELETE FROM t\rWHERE a = 1\r;\rINSERT INTO t VALUES ('3\t4');";
    assert_eq!(type_inputs(&[input]).await, [["2"], ["3\t4"]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn input_after_an_error_keeps_its_comment_and_its_transaction() {
    let comment = "DROP TABLE missing; /* not yet:\rDELETE FROM t;\r*/";
    // This exceeds the buffer of the editor.
    let long_input = format!("DROP TABLE missing; BEGIN;{}", "\rDELETE FROM t;".repeat(100));
    let inputs = [comment, &long_input, "ROLLBACK; INSERT INTO t VALUES (3);"];
    assert_eq!(type_inputs(&inputs).await, [["1"], ["2"], ["3"]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn rest_of_a_slow_paste_does_not_run_without_its_begin() {
    let rows = type_inputs(&["DROP TABLE missing;\rBEGIN;", "DELETE FROM t;\rROLLBACK;"]).await;
    assert_eq!(rows, [["1"], ["2"]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn commit_that_is_pasted_with_a_failed_statement_waits_for_a_decision() {
    let paste = "\x1b[200~BEGIN;\nSELECT missing;\nDELETE FROM t WHERE a = 1;\nCOMMIT;\x1b[201~";
    assert_eq!(type_inputs(&[paste, "ROLLBACK;"]).await, [["1"], ["2"]]);
    assert_eq!(type_inputs(&[paste, "COMMIT;"]).await, [["2"]]);
    let line = "SAVEPOINT first; SELECT missing; DELETE FROM t; RELEASE first;";
    assert_eq!(type_inputs(&[line, "ROLLBACK;"]).await, [["1"], ["2"]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn rest_of_a_lost_transaction_does_not_autocommit() {
    let inputs = [
        "BEGIN; SAVEPOINT first; INSERT OR ROLLBACK INTO t VALUES (1);",
        "ROLLBACK TO first;",
        "DELETE FROM t; SELECT missing;",
        "COMMIT;",
        "DELETE FROM t; SELECT missing;",
        "ROLLBACK; BEGIN MISSPELLED;",
        "DELETE FROM t; SELECT missing;",
        "ROLLBACK; INSERT INTO t VALUES (3);",
    ];
    assert_eq!(type_inputs(&inputs).await, [["1"], ["2"], ["3"]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn interruption_of_the_output_stops_the_next_statement() {
    let harness = Harness::start(1).await;
    let client = harness.cluster.get_client(0);
    client.create_database("app").await.unwrap();
    let schema = "CREATE TABLE t AS SELECT hex(zeroblob(1000000)) AS a";
    client.execute_sql("app", &[schema]).await.unwrap();
    let mut shell = harness.spawn_on_terminal_of_type("shell app", "xterm");
    send_input(&mut shell, "").await;
    let mut input = shell.stdin.take().unwrap();
    input.write_all(b".mode json\rSELECT a FROM t;\rDELETE FROM t;\r").await.unwrap();
    // The rest of the output exceeds the buffers between the shell and this test.
    wait_for_output(&mut shell, "0000000000").await;
    // `script` would forward Ctrl-C only after the output.
    let parent_id = shell.id().unwrap();
    let children = std::fs::read_to_string(format!("/proc/{parent_id}/task/{parent_id}/children"));
    let pid = Pid::from_raw(children.unwrap().trim().parse().unwrap()).unwrap();
    kill_process(pid, Signal::INT).unwrap();
    wait_for_output(&mut shell, INTERRUPTION_END).await;
    input
        .write_all(b"DELETE FROM t;\rROLLBACK;\rINSERT INTO t VALUES (1);\r.quit\r")
        .await
        .unwrap();
    Outcome::wait_for_process(shell).await;
    assert_eq!(client.query_integer("app", "SELECT count(*) FROM t").await.unwrap(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn interruption_discards_typed_lines_and_denies_no_commit() {
    let harness = Harness::start(1).await;
    let (client, store) = (harness.cluster.get_client(0), harness.cluster.get_store());
    client.create_database("app").await.unwrap();
    client.execute_sql("app", &["CREATE TABLE t (a)"]).await.unwrap();
    let mut shell = harness.spawn_on_terminal_of_type("shell app", "xterm");
    send_input(&mut shell, "").await;
    let fault = Fault::new(FaultEffect::Hold).with_key_prefix(format!("{STORE_PREFIX}/log/"));
    let fault_id = store.add_fault(fault).await.unwrap();
    let mut input = shell.stdin.take().unwrap();
    input.write_all(b"BEGIN; INSERT INTO t VALUES (1); COMMIT;\rDELETE FROM t;\r").await.unwrap();
    let check_commit = || async {
        anyhow::ensure!(store.get_trigger_count(fault_id).await? > 0);
        Ok(())
    };
    wait_until("the commit waits for the store", check_commit).await.unwrap();
    input.write_all(b"\x03").await.unwrap();
    wait_for_output(&mut shell, INTERRUPTION_END).await;
    store.remove_fault(fault_id).await.unwrap();
    input.write_all(b"ROLLBACK;\rINSERT INTO t VALUES (2);\r.quit\r").await.unwrap();
    let output = Outcome::wait_for_process(shell).await.stdout;
    assert!(output.contains("No transaction was open."), "{output}");
    assert_eq!(client.query_integer("app", "SELECT sum(a) FROM t").await.unwrap(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_that_is_pasted_without_brackets_does_not_commit_in_part() {
    let start = "BEGIN;\rSAVEPOINT a;\rSAVEPOINT a;\rDELETE FROM t WHERE a = 1;\rSELECT missing;";
    for end in [
        "COMMIT;",
        "RELEASE a;\rRELEASE a;\rCOMMIT;",
        "COMMIT;\rEND;",
        "COMMIT;\rBEGIN;\rCOMMIT;",
        "COMMIT; COMMIT;",
    ] {
        assert_eq!(type_inputs(&[start, end]).await, [["1"], ["2"]], "{end:?}");
    }
    assert_eq!(type_inputs(&[start, "COMMIT;", "commit;"]).await, [["2"]]);
}

#[tokio::test(flavor = "multi_thread")]
async fn transaction_whose_begin_is_part_of_another_statement_does_not_autocommit() {
    let rest = "DELETE FROM t WHERE a = 1;\rSELECT missing;\rCOMMIT;";
    for start in [
        "SELECT * FROM t\rBEGIN IMMEDIATE;",
        // This is valid, with `BEGIN` as an alias.
        "SELECT * FROM t\rBEGIN;",
        "SELECT 1\rSAVEPOINT a;",
        "BEGIN MISSPELLED;\rROLLBACK\rBEGIN DEFERRED;",
        "START TRANSACTION;",
        "\u{a0}BEGIN;",
    ] {
        assert_eq!(type_inputs(&[&format!("{start}\r{rest}")]).await, [["1"], ["2"]], "{start:?}");
    }
    let trigger = "CREATE TRIGGER d AFTER DELETE ON missing\rBEGIN\rSELECT 1;\rEND;";
    assert_eq!(type_inputs(&[trigger, "DELETE FROM t WHERE a = 1;"]).await, [["2"]]);
}
