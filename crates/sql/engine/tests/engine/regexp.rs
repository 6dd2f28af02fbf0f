//! The cost of compiling a pattern. `flotilla-sqlite` tests the memory of a search.

use flotilla_engine::EngineConfig;
use flotilla_sqlite::MemoryLimits;

use crate::support::*;

#[test]
fn pattern_with_too_much_case_folding_is_refused() {
    let mut client = Client::new();
    let nested = format!("[{}a{}]", "[^[^a]".repeat(50), "]".repeat(50));
    for classes in [r"\p{Any}".repeat(100), r"[\S]".repeat(100), nested] {
        let error = client.execute_error(&format!("SELECT 'a' REGEXP '(?i){classes}'"));
        assert!(error.contains("case folding"), "{error:.100}");
        assert_eq!(client.execute(&format!("SELECT 'a' REGEXP '{classes}b'")), "0");
    }
    let pattern = format!(r"(?i)^[\s\S]*\p{{L}}[\w.]+{}$", "[^,]?[a-z]?".repeat(200));
    assert_eq!(client.execute(&format!("SELECT 'Éa.B' REGEXP '{pattern}'")), "1");
}

#[test]
fn parsed_classes_count_against_the_database() {
    let memory = MemoryLimits { max_bytes_per_database: 8 << 20, ..MemoryLimits::default() };
    let mut client = Client::with_config(EngineConfig { memory, ..EngineConfig::default() });
    // The compiled pattern is empty.
    let sql = format!("SELECT 'a' REGEXP '({}){{0}}'", r"\w".repeat(2400));
    assert_starts_with(client.execute_error(&sql), "SQLITE_NOMEM");
}
