//! Databases with equal schema texts and different histories, whose requests interleave on one node. Each must
//! behave as its own plain SQLite file. The caller sends the requests.

mod stream;
mod templates;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

pub use self::stream::ReferenceStream;
use self::templates::*;
use crate::template::expand_template;

/// The statements of one request.
pub type Request = Vec<String>;

/// The life of one stream.
#[derive(Default)]
pub struct Script {
    pub uses_websocket: bool,
    /// Opens a write transaction on another stream. The caller commits it while the first of `requests`
    /// waits for the write lock, so that this request reads a commit that is not durable, and is replayed.
    pub preceding_transaction: Option<Request>,
    pub requests: Vec<Request>,
}

/// Each seed uses a few features, so that their combinations are frequent and one defect hides no other.
pub struct Workload {
    seed: u64,
    rng: StdRng,
    setting: &'static str,
    features: Vec<&'static str>,
    writes: Vec<&'static str>,
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut features = FEATURES[seed as usize % FEATURES.len()].to_vec();
        for _ in 0..*[0, 0, 1, 2, 8].choose(&mut rng).unwrap() {
            features.extend(*FEATURES.choose(&mut rng).unwrap());
        }
        let setting = SETTINGS[seed as usize % SETTINGS.len()];
        // After a write to an R-Tree, this pragma would break LIKE in all references of the process.
        features.retain(|sql| setting != "case_sensitive_like" || !sql.contains("rtree"));
        // Writes to one table conflict more often.
        let table = *["", "", "items", "tags"].choose(&mut rng).unwrap();
        let writes = WRITES.iter().copied().filter(|sql| sql.contains(table)).collect();
        Self { seed, rng, writes, setting, features }
    }

    pub fn choose_index(&mut self, count: usize) -> usize {
        self.rng.random_range(0..count)
    }

    /// Creates the schema, with random root pages and a random cookie. No other seed has an equal one, so a
    /// seed's result does not depend on those that run beside it.
    pub fn generate_setup(&mut self) -> Script {
        let filler = format!("filler_{}", self.seed);
        let mut request =
            vec![format!("CREATE TABLE {filler}(id INTEGER PRIMARY KEY AUTOINCREMENT, content)")];
        for sql in SCHEMA {
            let size_bytes = self.rng.random_range(0..3) * 4000;
            request.push(format!("INSERT INTO {filler}(content) VALUES (zeroblob({size_bytes}))"));
            request.extend(self.rng.random_ratio(1, 8).then(|| "VACUUM".to_owned()));
            request.push((*sql).to_owned());
        }
        Script { requests: vec![request], ..Script::default() }
    }

    pub fn generate_full_read(&mut self) -> Script {
        Script { requests: vec![self.expand_template(FULL_READ)], ..Script::default() }
    }

    /// The last statement runs until the statement timeout.
    pub fn generate_timeout(&mut self) -> Script {
        let mut script = self.generate_script();
        let mut request = self.expand_template("PRAGMA query_only = 0");
        request.extend(self.expand_any(TIMEOUTS));
        script.requests.push(request);
        script
    }

    pub fn generate_script(&mut self) -> Script {
        let mut script = Script { uses_websocket: self.rng.random(), ..Script::default() };
        let changes_schema = self.features.iter().any(|sql| !sql.contains("PRAGMA"));
        let first_request = match self.rng.random_range(0..16) {
            0 => self.expand_any(STREAM_STATE),
            1..3 => self.expand_template(
                "PRAGMA $ | SELECT last_insert_rowid(), changes(), total_changes()",
            ),
            3..6 if changes_schema => self.expand_template(CLEANUP),
            6..10 => {
                let begin = self.expand_template("BEGIN IMMEDIATE");
                script.preceding_transaction = Some([begin, self.generate_write()].concat());
                let begin = self.expand_any(&["BEGIN", "PRAGMA $ = ~ | BEGIN"]);
                [begin, self.generate_write()].concat()
            }
            _ => self.generate_request(),
        };
        script.requests.push(first_request);
        for _ in 0..self.rng.random_range(0..4) {
            script.requests.push(self.generate_request());
        }
        script
    }

    fn generate_request(&mut self) -> Request {
        // The other requests mostly leave their connection shareable.
        let kind_count = if self.rng.random_ratio(1, 3) { 12 } else { 7 };
        let mut request = Request::new();
        for _ in 0..self.rng.random_range(1..8) {
            let templates = match self.rng.random_range(0..kind_count) {
                0..3 => &self.writes,
                3 => INSPECTIONS,
                4..6 => QUERIES,
                6 => TRANSACTION_CONTROL,
                _ => &self.features,
            };
            let template = *templates.choose(&mut self.rng).unwrap();
            request.extend(self.expand_template(template));
        }
        request
    }

    fn generate_write(&mut self) -> Request {
        let template = *self.writes.choose(&mut self.rng).unwrap();
        self.expand_template(template)
    }

    fn expand_any(&mut self, templates: &[&str]) -> Request {
        let template = templates.choose(&mut self.rng).unwrap();
        self.expand_template(template)
    }

    fn expand_template(&mut self, template: &str) -> Request {
        let text = template.replace('$', self.setting).replace("ENDLESS", ENDLESS_QUERY);
        expand_template(&text, &mut self.rng)
    }
}
