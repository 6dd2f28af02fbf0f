//! Records which writes a request has committed although another of its statements timed out.

use std::cell::RefCell;

use flotilla_runtime::mutation::COMMIT_OBSERVER;
use serde_json::Value;

/// In the row that each write of the workload returns.
const WRITE_ID_COLUMN: usize = 2;

thread_local! {
    static WRITE_IDS: RefCell<Vec<Vec<u64>>> = RefCell::default();
}

/// Call it at the start of each run.
pub fn start_recording() {
    WRITE_IDS.take();
    COMMIT_OBSERVER.set(record_response);
}

pub fn get_writes_beside_timeouts() -> Vec<Vec<u64>> {
    WRITE_IDS.with_borrow(Clone::clone)
}

fn record_response(response: &[u8]) {
    if !str::from_utf8(response).is_ok_and(|text| text.contains("\"STATEMENT_TIMEOUT\"")) {
        return;
    }
    let response: Value = serde_json::from_slice(response).unwrap_or_default();
    let results = response["results"].as_array().into_iter().flatten().flat_map(|result| {
        let result = &result["response"]["result"];
        result["step_results"].as_array().map_or(std::slice::from_ref(result), Vec::as_slice)
    });
    let parse_write_id =
        |result: &Value| result["rows"][0][WRITE_ID_COLUMN]["value"].as_str()?.parse().ok();
    crate::statistics::count_event("commit.beside_statement_timeout");
    WRITE_IDS.with_borrow_mut(|ids| ids.push(results.filter_map(parse_write_id).collect()));
}
