//! Hrana request bodies, the batons in them, and the response that aborts a transaction.
#![no_main]

use flotilla_engine::{Endpoint, build_aborting_response};
use flotilla_fuzz::assert_is_json;
use flotilla_hrana::Pipeline;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    drop((Pipeline::decode(input), Pipeline::decode_cursor(input)));
    // A stream id and a nonce of zeros, and an open transaction.
    let baton = format!("{}AQ{}", "A".repeat(32), "A".repeat(17));
    let body_with_baton = [format!(r#"{{"baton":"{baton}","#).as_bytes(), input].concat();
    for body in [input, &body_with_baton] {
        for endpoint in [Endpoint::Pipeline, Endpoint::Cursor] {
            let response = build_aborting_response(endpoint, body, false, false, "CODE", "message");
            assert!(response.is_some() || !input.is_empty() || body.is_empty());
            let response = response.unwrap_or_default();
            response.split_inclusive(|byte| *byte == b'\n').for_each(assert_is_json);
        }
    }
});
