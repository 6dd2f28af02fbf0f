//! The cost of compiling a pattern. `flotilla-sqlite` tests the memory of a search.

use flotilla_engine::EngineConfig;
use flotilla_sqlite::MemoryLimits;

use crate::support::*;

#[test]
fn pattern_with_too_much_case_folding_is_refused() {
    let mut client = Client::new();
    let nested = format!("[{}a{}]", "[^[^a]".repeat(60), "]".repeat(60));
    for classes in [r"\p{Any}".repeat(300), r"[\S]".repeat(300), nested] {
        let error = client.execute_error(&format!("SELECT 'a' REGEXP '(?i){classes}'"));
        assert!(error.contains("case folding"), "{error:.100}");
        assert_eq!(client.execute(&format!("SELECT 'a' REGEXP '{classes}b'")), "0");
    }
    let pattern = format!(r"(?i)^[\s\S]*\p{{L}}[\w.]+{}$", "[^,]?[a-z]?".repeat(200));
    assert_eq!(client.execute(&format!("SELECT 'Éa.B' REGEXP '{pattern}'")), "1");
}

#[test]
fn classes_outside_the_scope_of_the_flag_are_not_folded() {
    let mut client = Client::new();
    for prefix in ["(?i:spam)|", "((?i)spam)|", "(?i)spam|(?-i)"] {
        let pattern = format!("{prefix}{}", r"[\s\S]".repeat(300));
        assert_eq!(client.execute(&format!("SELECT 'SPAM' REGEXP '{pattern}'")), "1");
    }
}

#[test]
fn parsed_classes_count_against_the_database() {
    let memory = MemoryLimits { max_bytes_per_database: 8 << 20, ..MemoryLimits::default() };
    let mut client = Client::with_config(EngineConfig { memory, ..EngineConfig::default() });
    // The compiled pattern is empty.
    let sql = format!("SELECT 'a' REGEXP '({}){{0}}'", r"\w".repeat(2400));
    assert_starts_with(client.execute_error(&sql), "SQLITE_NOMEM");
}
