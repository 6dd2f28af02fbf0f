use std::collections::BTreeSet;

use parking_lot::Mutex;

/// Owners keep a response of up to 4 KiB for each request that has finished after an older open one: 64 MiB in all.
const MAX_UNREPORTED_REQUEST_COUNT: u64 = 16_384;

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

    /// Returns whether the end of request `id` must be reported at once, since `first_open_id` is too far behind it.
    pub fn needs_own_report(&self, id: u64) -> bool {
        let first_open_id = self.0.lock().open_ids.first().copied();
        first_open_id.is_some_and(|first_open_id| id > first_open_id + MAX_UNREPORTED_REQUEST_COUNT)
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

    #[test]
    fn slow_request_hides_a_bounded_number_of_finished_ones() {
        let requests = OpenRequests::default();
        let count_unreported = || {
            (0..50_000).filter(|_| !requests.needs_own_report(requests.open_request().id)).count()
        };
        let slow_request = requests.open_request();
        assert_eq!(count_unreported() as u64, MAX_UNREPORTED_REQUEST_COUNT);
        drop(slow_request);
        assert_eq!(count_unreported(), 50_000);
    }
}
