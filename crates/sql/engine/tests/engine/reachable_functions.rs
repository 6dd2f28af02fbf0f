//! The functions and modules that a tenant's SQL can reach, in a database or in an import.
//!
//! A schema can call a function without the authorizer, so one that is not safe must be absent from the build.
//! Before listing a new name, read its source: it must not show or change anything outside its database.

use std::collections::BTreeSet;

use serde_json::json;

use crate::support::*;

/// Lines of the form `group: name name ...`.
const ALLOWED_NAMES: &str = include_str!("reachable_functions.txt");

#[test]
fn build_has_exactly_the_allowed_names() {
    let mut client = Client::new();
    let import_connection = rusqlite::Connection::open_in_memory().unwrap();
    flotilla_sqlite::confine_connection(&import_connection).unwrap();
    for (group, query) in [
        ("function", "SELECT group_concat(name, ' ') FROM pragma_function_list"),
        ("module", "SELECT group_concat(name, ' ') FROM pragma_module_list"),
        // Most pragmas are modules too, which SQLite registers at their first use.
        ("pragma", "SELECT group_concat(name, ' ') FROM pragma_pragma_list"),
        // An option can add such a module, as `ENABLE_CARRAY` does.
        (
            "option",
            "SELECT group_concat(compile_options, ' ') FROM pragma_compile_options
             WHERE compile_options GLOB 'ENABLE_*'",
        ),
    ] {
        let lines =
            ALLOWED_NAMES.lines().filter_map(|line| line.strip_prefix(group)?.strip_prefix(": "));
        let expected: BTreeSet<_> = lines.flat_map(str::split_whitespace).collect();
        let import_names = import_connection.query_row(query, [], |row| row.get(0)).unwrap();
        for names in [client.execute(query), import_names] {
            let actual = names.split_whitespace().collect();
            let difference: Vec<_> = expected.symmetric_difference(&actual).collect();
            assert!(
                difference.is_empty(),
                "the list and the build differ in {group} {difference:?}"
            );
        }
    }
}

#[test]
fn fts3_tokenizer_does_not_exist() {
    let name = json!({"type": "text", "value": "simple"});
    let address = json!({"type": "blob", "base64": "AAAAAAAAAAA"});
    for statement in [
        json!({"sql": "SELECT fts3_tokenizer(?)", "args": [name]}),
        json!({"sql": "SELECT fts3_tokenizer(?, ?)", "args": [name, address]}),
    ] {
        let response = Client::new().send(json!([{"type": "execute", "stmt": statement}]));
        let expected = "SQLITE_ERROR: no such function: fts3_tokenizer";
        assert_eq!(format_error(&response.results[0]), expected);
    }
}
