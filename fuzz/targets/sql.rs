//! SQL text on a running node: the lexer, ALTER COLUMN, the added functions, the VFS and the responses.
//! Each line is one request of a stream.
#![no_main]

use std::sync::{Arc, LazyLock};

use flotilla_fuzz::{PLATFORM, assert_is_json, create_runtime, execute_request, start_node};
use flotilla_node::{Node, Operation, Reply};
use serde_json::{Value, json};

const SCHEMA: &str = "CREATE TABLE t (a INTEGER PRIMARY KEY, b TEXT UNIQUE, c DEFAULT 1); \
                      INSERT INTO t VALUES (1, 'x', 2.5), (2, NULL, x'00ff')";

static NODE: LazyLock<Arc<Node>> =
    LazyLock::new(|| PLATFORM.run_main(start_node(&create_runtime())));

#[derive(serde::Deserialize)]
struct Response {
    baton: Value,
}

libfuzzer_sys::fuzz_target!(|text: &str| {
    let node = &*NODE;
    PLATFORM.run_main(async {
        execute_request(node, Operation::Create { max_size_bytes: Some(1 << 20) }, "")
            .await
            .unwrap();
        let mut baton = Value::Null;
        for sql in [SCHEMA].into_iter().chain(text.lines().take(8)) {
            let request = match sql.split_at_checked(1) {
                Some(("?", sql)) => json!({"type": "describe", "sql": sql}),
                _ if sql.contains(';') => json!({"type": "sequence", "sql": sql}),
                _ => json!({"type": "execute", "stmt": {"sql": sql}}),
            };
            let body = json!({"baton": baton, "requests": [request]}).to_string();
            if let Ok(Reply::Body(body)) =
                execute_request(node, Operation::Sql(Default::default()), body).await
            {
                assert_is_json(&body);
                baton = serde_json::from_slice::<Response>(&body).unwrap().baton;
            }
        }
        execute_request(node, Operation::Delete, "").await.unwrap();
    });
});
