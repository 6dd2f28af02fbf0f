//! Schedules and payloads. Both are generated before the run, so they cost it no CPU time.

use std::time::Duration;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const LARGE_WRITE_SIZE: usize = 10_000_000;
const FLOOR_WRITE_SIZE: usize = 1_000;
const POOL_SIZE: usize = 32 << 20;
const WORDS: [&str; 8] = [
    "account ", "created ", "invoice ", "message ", "pending ", "product ", "updated ", "version ",
];

pub struct ScheduledWrite {
    /// The time since the start of the run.
    pub offset: Duration,
    pub key: String,
    pub value: Bytes,
}

impl ScheduledWrite {
    pub fn is_large(&self) -> bool {
        self.value.len() == LARGE_WRITE_SIZE
    }
}

/// Every value is a slice of one of two pools: random bytes, or compressible text.
pub struct Payloads {
    seed: u64,
    pools: [Bytes; 2],
}

impl Payloads {
    pub fn generate(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut random_pool = vec![0u8; POOL_SIZE];
        rng.fill(&mut random_pool[..]);
        let words = std::iter::from_fn(|| WORDS.choose(&mut rng));
        let text_pool: Vec<u8> = words.flat_map(|word| word.bytes()).take(POOL_SIZE).collect();
        Self { seed, pools: [random_pool.into(), text_pool.into()] }
    }

    /// Returns `rate` writes of 1-8 KB per second, and a large write in the middle of each period.
    pub fn schedule_commits(
        &self,
        rate: u32,
        large_write_period_seconds: u32,
        duration: Duration,
    ) -> Vec<ScheduledWrite> {
        let mut rng = StdRng::seed_from_u64(self.seed.wrapping_add(1));
        let mut writes = Vec::new();
        for (index, offset) in generate_arrivals(&mut rng, rate, duration).into_iter().enumerate() {
            let size = rng.random_range(1_000..=8_000);
            writes.push(self.create_write(&mut rng, index, offset, size));
        }
        let period = Duration::from_secs(large_write_period_seconds.into());
        if !period.is_zero() {
            let offsets = (0..).map(|index| period / 2 + period * index);
            for (index, offset) in offsets.take_while(|offset| *offset < duration).enumerate() {
                writes.push(self.create_write(&mut rng, index, offset, LARGE_WRITE_SIZE));
            }
        }
        writes.sort_by_key(|write| write.offset);
        writes
    }

    pub fn schedule_floor(&self, rate: u32, duration: Duration) -> Vec<ScheduledWrite> {
        let mut rng = StdRng::seed_from_u64(self.seed.wrapping_add(2));
        let arrivals = generate_arrivals(&mut rng, rate, duration).into_iter().enumerate();
        arrivals
            .map(|(index, offset)| self.create_write(&mut rng, index, offset, FLOOR_WRITE_SIZE))
            .collect()
    }

    /// `index` alternates between the pools. The key is unique for each `index` and `size`.
    fn create_write(
        &self,
        rng: &mut StdRng,
        index: usize,
        offset: Duration,
        size: usize,
    ) -> ScheduledWrite {
        let start = rng.random_range(0..POOL_SIZE - size);
        let value = self.pools[index % 2].slice(start..start + size);
        ScheduledWrite { offset, key: format!("{index:010}-{size}"), value }
    }
}

/// Returns the arrival times of a Poisson process.
fn generate_arrivals(rng: &mut StdRng, rate: u32, duration: Duration) -> Vec<Duration> {
    let arrivals = std::iter::successors(Some(Duration::ZERO), |previous| {
        let gap_seconds = -(1.0 - rng.random::<f64>()).ln() / f64::from(rate);
        Some(*previous + Duration::from_secs_f64(gap_seconds.abs()))
    });
    arrivals.take_while(|offset| *offset < duration).collect()
}
