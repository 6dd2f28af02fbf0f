use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rusqlite::fallible_iterator::FallibleIterator;

use super::*;

/// Statements that SQLite compiles against `items(value)`. Each `~` becomes whitespace or a comment, and
/// each `?` a literal.
const TEMPLATES: &[&str] = &[
    "SELECT~?~AS~\"a;\"\"b\",~1~AS~[;],~2~AS~`;`",
    "select~replace(?,~'a',~'b')",
    "VALUES~(?)",
    "INSERT~INTO~items~VALUES~(?)",
    "REPLACE~INTO~items~VALUES~(?)",
    "Update~items~SET~value~=~?",
    "WITH~replace(x)~AS~(SELECT~?)~SELECT~*~FROM~replace",
    "WITH~a~AS~(SELECT~(?)),~b(x)~AS~NOT~MATERIALIZED~(VALUES~(1))~DELETE~FROM~items",
    "CREATE~TABLE~\"trigger\"(value~DEFAULT~?)",
    "CREATE~TRIGGER~t~AFTER~INSERT~ON~items~BEGIN~SELECT~CASE~1~WHEN~1~THEN~?~END;~SELECT~1;~END",
    "DROP~TABLE~items",
    "PRAGMA~main~.~user_version",
    "PRAGMA~[user_version]~=~1",
    "BEGIN~DEFERRED~TRANSACTION",
    "BEGIN~IMMEDIATE",
    "ROLLBACK~TO~point",
];
const SEPARATORS: &[&str] = &[" ", "\n\t", "/* ; ' */", " -- ; \" INSERT\n", "/**/", " \u{feff}"];

fn generate_statement() -> impl Strategy<Value = String> {
    let literal =
        "[a-z;'\"`\\[\\]()/*é\n-]{0,10}".prop_map(|text| format!("'{}'", text.replace('\'', "''")));
    (prop::sample::select(TEMPLATES), prop::sample::select(SEPARATORS), literal).prop_map(
        |(template, separator, literal)| template.replace('~', separator).replace('?', &literal),
    )
}

fn open_reference() -> rusqlite::Connection {
    let connection = rusqlite::Connection::open_in_memory().unwrap();
    connection.execute_batch("CREATE TABLE items(value)").unwrap();
    connection
}

#[test]
fn whitespace_around_a_statement_is_that_of_sqlite() {
    let connection = open_reference();
    for prefix in ["", " ", "/**/", "--\n", "\u{feff}"] {
        for character in ('\u{1}'..=' ').chain(['\u{7f}', '\u{a0}']) {
            let sql = format!("{prefix}{character}SELECT 1");
            let is_skipped = split_statements(&sql).eq(["SELECT 1"]);
            assert_eq!(is_skipped, connection.prepare(&sql).is_ok(), "{sql:?}");
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn splitting_and_classification_agree_with_sqlite(
        statements in prop::collection::vec(generate_statement(), 0..5),
        separator in prop::sample::select(SEPARATORS),
    ) {
        let sql = statements.join(&format!("{separator};;{separator}"));
        prop_assert_eq!(&split_statements(&sql).collect::<Vec<_>>(), &statements);
        let connection = open_reference();
        let expected_writes: Vec<_> =
            rusqlite::Batch::new(&connection, &sql).map(|statement| Ok(!statement.readonly())).collect().unwrap();
        let writes: Vec<_> = statements.iter().map(|sql| StatementKind::classify(sql).is_write()).collect();
        prop_assert_eq!(writes, expected_writes);
    }

    #[test]
    fn arbitrary_text_splits_into_its_own_statements(
        sql in "(ALTER TABLE t ALTER c TO |CREATE TRIGGER |WITH |END|PRAGMA |[ ;'\"`\\[\\](),./*é\u{0}\n-]){0,20}",
    ) {
        for statement in split_statements(&sql) {
            StatementKind::classify(statement);
            prop_assert_eq!(split_statements(statement).collect::<Vec<_>>(), [statement]);
        }
    }

    #[test]
    fn only_the_named_column_is_replaced(name in "[a-z\"',() ]{1,8}", default in "[a-z,()]{0,8}") {
        let quoted_name = quote_identifier(&name);
        let build_table = |definition: &str| {
            format!("CREATE TABLE \"t(\"(first_ DEFAULT '{default}', {definition} /* , */, CHECK (1))")
        };
        let definition = format!("{quoted_name} DECIMAL(1, 2) DEFAULT ('{default}')");
        let statement = format!("ALTER TABLE t ALTER COLUMN {quoted_name} TO {definition}");
        let alteration = ColumnAlteration::parse(&statement).unwrap();
        let old_table = build_table(&format!("{} TEXT", quoted_name.to_uppercase()));
        prop_assert_eq!(
            replace_column_definition(&old_table, &alteration.column, alteration.definition),
            Some(build_table(&definition))
        );
    }
}
