use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use flotilla_format::{Payload, Sequence, ShardId};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const INTERVAL: Duration = Duration::from_millis(3);
/// An upload is overdue after 10.8 ms.
const LATENCIES: Latencies = Latencies {
    p25: Duration::from_millis(7),
    p90: Duration::from_micros(9600),
    recent: Duration::from_millis(8),
};

fn create_batcher(interval: Duration, eager_repeat_count: u32) -> Batcher {
    let mut batcher = Batcher::new(interval, eager_repeat_count);
    batcher.set_latencies(LATENCIES);
    batcher
}

fn append_entry(batcher: &mut Batcher, size: usize, now_ms: u64) {
    let payload = Payload::Inline(Bytes::from(vec![0; size]));
    let entry =
        LogEntry { shard: ShardId(0), sequence: Sequence(batcher.get_last_lsn().0 + 1), payload };
    batcher.append(entry, Duration::from_millis(now_ms));
}

fn take_batch(batcher: &mut Batcher, now_ms: u64) -> Option<(u64, Vec<u64>)> {
    match batcher.take_step(Duration::from_millis(now_ms)) {
        Step::Send(batch) => {
            Some((batch.slot.0, batch.entries.iter().map(|pair| pair.0.0).collect()))
        }
        _ => None,
    }
}

fn record_upload(batcher: &mut Batcher, slot: u64, lsns: &[u64]) -> Vec<LogEntry> {
    batcher.record_upload(Slot(slot), &Vec::from_iter(lsns.iter().copied().map(Lsn)))
}

#[test]
fn next_batch_makes_a_stalled_batch_durable() {
    let mut batcher = create_batcher(INTERVAL, 1);
    append_entry(&mut batcher, 100, 0);
    assert_eq!(take_batch(&mut batcher, 0), Some((0, vec![1])));
    append_entry(&mut batcher, 100, 0);
    assert_eq!(take_batch(&mut batcher, 1), None);
    assert_eq!(take_batch(&mut batcher, 3), Some((1, vec![1, 2])));
    assert_eq!(record_upload(&mut batcher, 1, &[1, 2]).len(), 2);
    assert!(record_upload(&mut batcher, 0, &[1]).is_empty());
}

#[test]
fn throttling_delays_a_full_batch_which_then_repeats_the_refused_entries() {
    let mut batcher = create_batcher(INTERVAL, 0);
    batcher.set_request_spacing(Some(Duration::from_millis(5)));
    append_entry(&mut batcher, 100, 0);
    assert_eq!(take_batch(&mut batcher, 0), Some((0, vec![1])));
    batcher.record_failure(&[Lsn(1)]);
    append_entry(&mut batcher, FULL_BATCH_BYTES, 1);
    assert_eq!(take_batch(&mut batcher, 4), None);
    assert_eq!(take_batch(&mut batcher, 5), Some((1, vec![1, 2])));
    append_entry(&mut batcher, MAX_BATCH_BYTES, 6);
    assert_eq!(take_batch(&mut batcher, 6), Some((2, vec![3])));
}

#[test]
fn entry_behind_a_gap_is_durable_only_after_the_overdue_repeat() {
    let mut batcher = create_batcher(INTERVAL, 0);
    for (now_ms, slot) in [(0, 0), (3, 1)] {
        append_entry(&mut batcher, 100, now_ms);
        assert_eq!(take_batch(&mut batcher, now_ms), Some((slot, vec![slot + 1])));
    }
    assert!(record_upload(&mut batcher, 1, &[2]).is_empty());
    assert_eq!(take_batch(&mut batcher, 10), None);
    assert_eq!(take_batch(&mut batcher, 11), Some((2, vec![1])));
    assert_eq!(batcher.get_first_pending_slot(), Slot(0));
    assert_eq!(record_upload(&mut batcher, 2, &[1]).len(), 2);
}

#[test]
fn window_closes_without_a_successful_upload() {
    let mut batcher = create_batcher(INTERVAL, 1);
    append_entry(&mut batcher, 100, 0);
    let sent_count = (0..1000).filter_map(|second| take_batch(&mut batcher, second * 1000)).count();
    assert_eq!(sent_count as u64, SLOT_WINDOW);
}

#[test]
fn entry_is_repeated_in_a_new_batch_once_it_is_slower_than_the_lower_quartile() {
    let mut batcher = create_batcher(INTERVAL, 0);
    let batches = [0, 4, 8].map(|now_ms| {
        append_entry(&mut batcher, 100, now_ms);
        take_batch(&mut batcher, now_ms).unwrap().1
    });
    assert_eq!(batches, [vec![1], vec![2], vec![1, 3]]);
}

#[test]
fn spare_bucket_defers_that_repeat() {
    let mut batcher = create_batcher(INTERVAL, 0);
    batcher.has_spare_bucket = true;
    let batches = [0, 8, 10].map(|now_ms| {
        append_entry(&mut batcher, 100, now_ms);
        take_batch(&mut batcher, now_ms).unwrap().1
    });
    assert_eq!(batches, [vec![1], vec![2], vec![1, 3]]);
}

#[test]
fn load_shortens_the_wait_at_a_bounded_number_of_batches() {
    for (interval, rate, expected_size) in
        [(INTERVAL, 10_000, 16), (INTERVAL, 100_000, 50), (10 * INTERVAL, 10_000, 160)]
    {
        let (mut batcher, mut last_size) = (create_batcher(interval, 0), 0);
        for index in 0..20_000 {
            let now = Duration::from_secs(index) / rate;
            let payload = Payload::Inline(Bytes::from_static(&[0; 100]));
            batcher.append(LogEntry { shard: ShardId(0), sequence: Sequence(index), payload }, now);
            if let Step::Send(Batch { slot, entries }) = batcher.take_step(now) {
                last_size = entries.len();
                batcher.record_upload(slot, &Vec::from_iter(entries.iter().map(|pair| pair.0)));
            }
        }
        assert_eq!(last_size, expected_size, "{rate} entries a second, interval {interval:?}");
    }
}

#[test]
fn queue_on_the_link_causes_a_bounded_share_of_repeats() {
    let (mut batcher, mut uploads, mut sent_count) =
        (create_batcher(INTERVAL, 0), VecDeque::new(), 0);
    for now_ms in 0..9000 {
        append_entry(&mut batcher, 10_000, now_ms);
        let batch = take_batch(&mut batcher, now_ms).inspect(|(_, lsns)| sent_count += lsns.len());
        uploads.push_back(batch);
        if uploads.len() > 100
            && let Some(Some((slot, lsns))) = uploads.pop_front()
        {
            record_upload(&mut batcher, slot, &lsns);
        }
    }
    assert!(batcher.get_durable_lsn() > Lsn(8800));
    assert!(sent_count <= 13_500 + MAX_REPEATABLE_BYTES / 10_000, "{sent_count} entries were sent");
}

#[test]
fn large_batch_that_shares_a_full_link_is_not_repeated_before_it_can_have_ended() {
    let find_repeat_time = |entry_count, recent_ms| {
        let mut batcher = create_batcher(INTERVAL, 0);
        (0..entry_count).for_each(|_| append_entry(&mut batcher, 64 << 10, 0));
        take_batch(&mut batcher, 3).unwrap();
        batcher.repeatable_bytes = 0;
        batcher.set_latencies(Latencies { recent: Duration::from_millis(recent_ms), ..LATENCIES });
        (3..).find(|now_ms| take_batch(&mut batcher, *now_ms).is_some()).unwrap() - 3
    };
    assert_eq!(
        [(1, 100), (8, 8), (8, 100)].map(|(count, ms)| find_repeat_time(count, ms)),
        [250, 250, 1600]
    );
}

#[test]
fn batch_in_a_growing_queue_waits_for_twice_the_latest_latency() {
    let mut batcher = create_batcher(INTERVAL, 0);
    append_entry(&mut batcher, 10_000, 0);
    take_batch(&mut batcher, 3).unwrap();
    batcher.set_latencies(Latencies { recent: Duration::from_millis(300), ..LATENCIES });
    batcher.last_latency = Duration::from_millis(800);
    assert_eq!((3..).find(|now_ms| take_batch(&mut batcher, *now_ms).is_some()), Some(1603));
}

/// Returns the number of batches and the longest wait in the second half of 6 s of `gap_ms` gaps.
fn measure_steady_load(gap_ms: u64) -> (u64, u64) {
    let mut batcher = create_batcher(4 * INTERVAL, 0);
    let (mut batch_count, mut max_wait_ms) = (0, 0);
    for now_ms in 0..6000 {
        if now_ms % gap_ms == 0 {
            append_entry(&mut batcher, 100, now_ms);
        }
        let Some((slot, lsns)) = take_batch(&mut batcher, now_ms) else { continue };
        record_upload(&mut batcher, slot, &lsns);
        if now_ms >= 3000 {
            batch_count += 1;
            max_wait_ms = max_wait_ms.max(now_ms - (lsns[0] - 1) * gap_ms);
        }
    }
    (batch_count, max_wait_ms)
}

#[test]
fn batches_keep_the_mean_interval_with_a_shorter_wait() {
    let (batch_count, max_wait_ms) = measure_steady_load(3);
    assert!((245..=255).contains(&batch_count), "{batch_count} batches in 3 s, expected 250");
    assert!(max_wait_ms < 12, "an entry waited {max_wait_ms} ms");
    assert_eq!(measure_steady_load(50), (60, 0));
}

/// Returns the p99 and p99.9 in ms, and the batches per entry, on the standard store. It pauses once for `pause`.
fn simulate_store(rate: u32, pause: Duration) -> ([f64; 2], f64) {
    let (mut batcher, mut rng) = (create_batcher(INTERVAL, 0), StdRng::seed_from_u64(1));
    let (mut uploads, mut append_times, mut latencies) =
        (BTreeMap::new(), VecDeque::new(), Vec::new());
    let (source, mut arrival_time) = (Bytes::from(vec![0; 8192]), Duration::ZERO);
    let pause_times = Duration::from_secs(1)..Duration::from_secs(1) + pause;
    for now in (0..200_000).map(|step| step * Duration::from_micros(50)) {
        while arrival_time <= now {
            let payload = Payload::Inline(source.slice(..rng.random_range(1024..8192)));
            batcher.append(LogEntry { shard: ShardId(0), sequence: Sequence(0), payload }, now);
            append_times.push_back(now);
            arrival_time += Duration::from_secs_f64(-rng.random::<f64>().ln()) / rate;
        }
        if pause_times.contains(&now) {
            continue;
        }
        while let Some(upload) =
            uploads.first_entry().filter(|upload| *upload.key() <= (now, Slot(u64::MAX)))
        {
            let ((_, slot), lsns): (_, Vec<_>) = upload.remove_entry();
            let durable_times = append_times.drain(..batcher.record_upload(slot, &lsns).len());
            latencies.extend(
                durable_times.filter(|time| *time > pause_times.end + pause).map(|time| now - time),
            );
        }
        while let Step::Send(Batch { slot, entries }) = batcher.take_step(now) {
            let size: usize = entries.iter().map(|(_, entry)| entry.get_size()).sum();
            let stall_us = if rng.random_bool(0.001) { 300_000 } else { 0 };
            let latency = Duration::from_micros(
                rng.random_range(5000..10_000) + size as u64 / 100 + stall_us,
            );
            uploads.insert((now + latency, slot), entries.iter().map(|(lsn, _)| *lsn).collect());
        }
    }
    latencies.sort();
    let get_ms = |permille: usize| latencies[latencies.len() * permille / 1000].as_secs_f64() * 1e3;
    ([990, 999].map(get_ms), batcher.next_slot.0 as f64 / batcher.get_last_lsn().0 as f64)
}

#[test]
fn stalls_stay_hidden_at_any_rate_and_after_a_pause() {
    for (rate, max_batches_per_entry) in [(1500, 0.23), (15_000, 0.065), (50_000, 0.045)] {
        for pause in [0, 100].map(Duration::from_millis) {
            let ([p99_ms, p999_ms], batches_per_entry) = simulate_store(rate, pause);
            let result = format!("{rate}/s, {pause:?}: {p99_ms} {p999_ms} ms, {batches_per_entry}");
            assert!(p99_ms < 16.5 && p999_ms < 22.0, "{result}");
            assert!(batches_per_entry < max_batches_per_entry, "{result}");
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn durable_lsn_is_the_gap_free_prefix_of_stored_entries(
        events in prop::collection::vec((0..3u8, 0..60_000usize), 1..400),
        eager_repeat_count in 0..3u32,
    ) {
        let mut batcher = create_batcher(INTERVAL, eager_repeat_count);
        let (mut uploads, mut stored_lsns) = (Vec::new(), BTreeSet::new());
        for (now_ms, (event, number)) in (0..).zip(events) {
            match event {
                0 => append_entry(&mut batcher, number, now_ms),
                1 => uploads.extend(take_batch(&mut batcher, now_ms)),
                _ if uploads.is_empty() => {}
                _ => {
                    let (slot, lsns) = uploads.swap_remove(number % uploads.len());
                    prop_assert!(!lsns.is_empty());
                    record_upload(&mut batcher, slot, &lsns);
                    stored_lsns.extend(lsns);
                }
            }
            let prefix_length = (1..).take_while(|lsn| stored_lsns.contains(lsn)).count();
            prop_assert_eq!(batcher.get_durable_lsn(), Lsn(prefix_length as u64));
        }
    }
}
