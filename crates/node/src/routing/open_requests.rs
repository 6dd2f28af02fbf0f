use std::collections::BTreeSet;

use parking_lot::Mutex;

/// The ids of the forwarded requests that may still be repeated.
#[derive(Default)]
pub(super) struct OpenRequests(Mutex<State>);

#[derive(Default)]
struct State {
    last_id: u64,
    open_ids: BTreeSet<u64>,
}

pub(super) struct OpenRequest<'a> {
    requests: &'a OpenRequests,
    pub id: u64,
    /// All requests below this id had finished when this one was opened.
    pub first_open_id: u64,
}

impl OpenRequests {
    pub fn open_request(&self) -> OpenRequest<'_> {
        let State { last_id, open_ids } = &mut *self.0.lock();
        *last_id += 1;
        let first_open_id = open_ids.first().copied().unwrap_or(*last_id);
        open_ids.insert(*last_id);
        OpenRequest { requests: self, id: *last_id, first_open_id }
    }
}

impl Drop for OpenRequest<'_> {
    fn drop(&mut self) {
        self.requests.0.lock().open_ids.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An owner keeps a response until `first_open_id` passes its request (journal/responses-behind-a-slow-request.md).
    #[test]
    #[should_panic(expected = "known issue: a slow request hides later finished ones")]
    fn finished_request_is_reported_beside_a_slow_one() {
        let requests = OpenRequests::default();
        let _slow_request = requests.open_request();
        let finished_id = requests.open_request().id;
        let is_reported = finished_id < requests.open_request().first_open_id;
        assert!(is_reported, "known issue: a slow request hides later finished ones");
    }
}
