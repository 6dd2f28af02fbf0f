use std::collections::VecDeque;

use super::*;

const BUSY_DATABASE_COUNT: usize = 200;
const LIGHT_DATABASE_COUNT: usize = 100;

/// A resource that serves its waiters in order. Each function gets the time in milliseconds.
struct Model {
    kind: ResourceKind,
    /// The waits that can end in one millisecond.
    get_capacity: fn(u64) -> usize,
    get_min_wait_ms: fn(u64) -> u64,
    /// The new requests of busy databases in one millisecond. It also gets the number of waiters.
    count_arrivals: fn(u64, usize) -> usize,
    has_burst: bool,
}

const PROCESSOR: Model = Model {
    kind: ResourceKind::Processor,
    get_capacity: |_| 5,
    get_min_wait_ms: |_| 0,
    count_arrivals: |_, _| 4,
    has_burst: false,
};
const PAGES: Model = Model { kind: ResourceKind::Pages, get_min_wait_ms: |_| 50, ..PROCESSOR };

#[derive(Default)]
struct Outcome {
    refusal_times_ms: Vec<u64>,
    /// Of the last 10 s.
    served_count: usize,
    max_wait_ms: u64,
}

/// Runs for 30 s, beside light databases that together send a request each 20 ms. Panics if one of those is refused.
fn simulate_resource(model: Model) -> Outcome {
    let (mut policy, mut outcome) = (ResourcePolicy::new(model.kind), Outcome::default());
    let mut usages =
        Vec::from_iter((0..BUSY_DATABASE_COUNT + LIGHT_DATABASE_COUNT).map(|_| Usage::default()));
    let (mut arrival_times_ms, mut random_value) = (VecDeque::new(), 1_u64);
    for time_ms in 0..30_000 {
        let now = Duration::from_millis(time_ms);
        policy
            .advance_time(|| NodeBacklog { has_burst: model.has_burst, ..Default::default() }, now);
        let busy_indexes = (0..(model.count_arrivals)(time_ms, arrival_times_ms.len())).map(|_| {
            random_value = random_value.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (random_value >> 33) as usize % BUSY_DATABASE_COUNT
        });
        let light_index = BUSY_DATABASE_COUNT + time_ms as usize / 20 % LIGHT_DATABASE_COUNT;
        for index in busy_indexes.chain((time_ms % 20 == 0).then_some(light_index)) {
            let usage = usages[index].get_count(now) + 1.0;
            if policy.decide_refusal(usage) {
                assert!(index < BUSY_DATABASE_COUNT, "a light database is refused at {now:?}");
                outcome.refusal_times_ms.push(time_ms);
            } else {
                usages[index].add_count(1.0, now);
                policy.begin_wait(usage);
                arrival_times_ms.push_back(time_ms);
            }
        }
        for _ in 0..(model.get_capacity)(time_ms) {
            let is_due =
                |arrival_ms: &mut u64| time_ms >= *arrival_ms + (model.get_min_wait_ms)(time_ms);
            let Some(arrival_ms) = arrival_times_ms.pop_front_if(is_due) else { break };
            policy.end_wait(Duration::from_millis(time_ms - arrival_ms));
            if time_ms >= 20_000 {
                outcome.served_count += 1;
                outcome.max_wait_ms = outcome.max_wait_ms.max(time_ms - arrival_ms);
            }
        }
    }
    outcome
}

#[test]
fn overload_keeps_the_resource_busy_with_short_waits() {
    let arrivals: [fn(u64, usize) -> usize; 3] = [|_, _| 6, |_, _| 10, |_, _| 20];
    for count_arrivals in arrivals {
        for (model, max_wait_ms) in [(PROCESSOR, 30), (PAGES, 120)] {
            let outcome = simulate_resource(Model { count_arrivals, ..model });
            assert!((2000..3500).contains(&outcome.refusal_times_ms[0]));
            assert!(outcome.served_count > 49_000, "{}", outcome.served_count);
            assert!(outcome.max_wait_ms <= max_wait_ms, "{}", outcome.max_wait_ms);
        }
    }
}

#[test]
fn overload_is_found_although_some_samples_have_no_result() {
    let get_capacity = |time_ms| if time_ms % 500 < 200 { 0 } else { 5 };
    let outcome = simulate_resource(Model { count_arrivals: |_, _| 10, get_capacity, ..PAGES });
    assert!((2000..3500).contains(&outcome.refusal_times_ms[0]));
}

#[test]
fn overload_is_found_behind_the_backlog_of_an_outage() {
    let get_capacity = |time_ms| if time_ms < 15_000 { 0 } else { 5 };
    let outcome = simulate_resource(Model { count_arrivals: |_, _| 10, get_capacity, ..PROCESSOR });
    assert!((17_000..19_000).contains(&outcome.refusal_times_ms[0]));
}

#[test]
fn bursts_fixed_clients_and_outages_are_not_refused() {
    for model in [
        Model { count_arrivals: |time_ms, _| if time_ms < 1500 { 20 } else { 4 }, ..PROCESSOR },
        Model {
            count_arrivals: |_, waiter_count| 5000_usize.saturating_sub(waiter_count),
            ..PROCESSOR
        },
        Model {
            count_arrivals: |time_ms, _| if time_ms < 6000 { 8 } else { 3 },
            has_burst: true,
            ..PROCESSOR
        },
        Model {
            get_capacity: |time_ms| if (5000..15_000).contains(&time_ms) { 0 } else { 5 },
            ..PAGES
        },
        Model { get_min_wait_ms: |time_ms| if time_ms < 5000 { 10 } else { 500 }, ..PAGES },
    ] {
        assert_eq!(simulate_resource(model).refusal_times_ms.first(), None);
    }
}

#[test]
#[should_panic(expected = "known issue: a closed loop keeps an overload")]
fn fixed_clients_are_not_refused_after_an_overload() {
    let count_arrivals = |time_ms, waiter_count| match time_ms {
        ..10_000 => 10,
        _ => 1000_usize.saturating_sub(waiter_count).min(10),
    };
    let outcome = simulate_resource(Model { count_arrivals, ..PROCESSOR });
    let last_time_ms = *outcome.refusal_times_ms.last().unwrap();
    assert!(last_time_ms < 15_000, "known issue: a closed loop keeps an overload");
}

#[test]
fn expected_burst_that_does_not_end_is_refused() {
    let outcome =
        simulate_resource(Model { count_arrivals: |_, _| 10, has_burst: true, ..PROCESSOR });
    assert!((7000..8000).contains(&outcome.refusal_times_ms[0]));
}

/// With a fixed limit, each of these bursts had refusals, which kept a node with spare capacity overloaded.
#[test]
fn refusals_end_with_the_overload_although_requests_arrive_in_bursts() {
    let count_arrivals = |time_ms, _| match time_ms {
        ..10_000 => 10,
        _ if time_ms % 60 == 0 => 260,
        _ => 0,
    };
    let outcome = simulate_resource(Model { count_arrivals, ..PROCESSOR });
    assert!((9900..12_000).contains(outcome.refusal_times_ms.last().unwrap()));
}

#[test]
fn store_that_becomes_slower_in_an_overload_stays_busy() {
    let get_min_wait_ms = |time_ms| if time_ms < 8000 { 10 } else { 300 };
    let outcome = simulate_resource(Model { count_arrivals: |_, _| 10, get_min_wait_ms, ..PAGES });
    assert!(outcome.served_count > 45_000, "{}", outcome.served_count);
}
