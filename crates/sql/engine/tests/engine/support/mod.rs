//! A Hrana client that calls the engine directly.

pub mod cold_volume;
pub mod platform;
pub mod volume;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use flotilla_engine::{
    Access, Confirmation, Endpoint, Engine, EngineConfig, SqlError, SqlOptions, SqlOutcome,
    SqlRequest, Volume,
};
use flotilla_runtime::{CancellationToken, Runtime};
use futures::FutureExt;
use futures::future::BoxFuture;
use serde_json::{Value, json};

use self::cold_volume::{ColdCache, ColdVolume};
use self::platform::{ManualClockPlatform, TOKIO};
use self::volume::MemoryVolume;

pub const INSERT: &str = "INSERT INTO items VALUES (1)";
pub const COUNT: &str = "SELECT count(*) FROM items";
pub const ENDLESS_QUERY: &str = "WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers) SELECT max(n) FROM numbers";

/// One stream. A clone shares the engine and the database.
#[derive(Clone)]
pub struct Client {
    pub platform: Arc<ManualClockPlatform>,
    pub engine: Arc<Engine>,
    pub volume: Arc<MemoryVolume>,
    /// Without it, no read misses.
    pub cold_cache: Option<Arc<ColdCache>>,
    pub access: Access,
    pub options: SqlOptions,
    pub baton: Value,
    pub abandonment: CancellationToken,
    pub continuation_count: Arc<AtomicUsize>,
}

pub struct Response {
    pub results: Vec<Value>,
    pub baton: Value,
    pub transaction_id: u64,
    pub confirmation: Confirmation,
}

impl Client {
    pub fn new() -> Self {
        Self::with_config(EngineConfig::default())
    }

    /// Returns a client of an engine that offers each idle connection to other databases at once.
    pub fn without_retention() -> Self {
        Self::with_config(EngineConfig { retained_connection_bytes: 0, ..Default::default() })
    }

    pub fn with_config(config: EngineConfig) -> Self {
        let platform = Arc::new(ManualClockPlatform::default());
        Self {
            engine: Engine::start(Runtime::new(platform.clone()), config),
            platform,
            volume: MemoryVolume::new(1, 4096),
            cold_cache: None,
            access: Access::ReadWrite,
            options: SqlOptions::default(),
            abandonment: CancellationToken::new(),
            baton: Value::Null,
            continuation_count: Arc::default(),
        }
    }

    /// Returns a client of a database with the empty table `items(value)`.
    pub fn with_table() -> Self {
        let client = Self::new();
        client.create_table();
        client
    }

    pub fn create_table(&self) {
        self.open_stream().execute("CREATE TABLE items(value)");
    }

    pub fn open_stream(&self) -> Self {
        Self { baton: Value::Null, ..self.clone() }
    }

    pub fn open_database(&self, database_id: u128) -> Self {
        Self { volume: MemoryVolume::new(database_id, 4096), ..self.open_stream() }
    }

    /// Moves the database to a new engine, and keeps the baton.
    pub fn simulate_takeover(&mut self) {
        self.engine = Engine::start(Runtime::new(self.platform.clone()), EngineConfig::default());
        self.volume = self.volume.create_successor();
    }

    /// Starts a request, which has joined its queue when this call returns.
    pub fn start_body(
        &self,
        endpoint: Endpoint,
        body: String,
    ) -> BoxFuture<'static, Result<SqlOutcome, SqlError>> {
        let Self { engine, volume, access, abandonment, continuation_count, .. } = self.clone();
        let options = SqlOptions { endpoint, ..self.options.clone() };
        let request = SqlRequest { options, access, body: body.into(), abandonment };
        let on_continuation = move || _ = continuation_count.fetch_add(1, Relaxed);
        let committer = volume.create_committer();
        let volume: Arc<dyn Volume> = match &self.cold_cache {
            Some(cache) => ColdVolume::new(volume, cache.clone()),
            None => volume,
        };
        let mut future =
            async move { engine.execute(volume, request, committer, on_continuation).await }
                .boxed();
        match future.as_mut().now_or_never() {
            Some(result) => std::future::ready(result).boxed(),
            None => TOKIO.spawn(future).map(Result::unwrap).boxed(),
        }
    }

    pub fn start(&self, requests: Value) -> BoxFuture<'static, Result<Response, SqlError>> {
        let body = json!({"baton": self.baton, "requests": requests}).to_string();
        let decode_response = |outcome: SqlOutcome| {
            let SqlOutcome { response, condition, .. } = outcome;
            let mut body: Value = serde_json::from_slice(&response?).unwrap();
            assert_eq!(body.get("base_url"), Some(&Value::Null));
            let Value::Array(results) = body["results"].take() else { panic!("no results") };
            Ok(Response {
                results,
                baton: body["baton"].take(),
                transaction_id: condition.transaction_id,
                confirmation: condition.confirmation,
            })
        };
        self.start_body(Endpoint::Pipeline, body)
            .map(move |result| result.and_then(decode_response))
            .boxed()
    }

    pub fn try_send(&mut self, requests: Value) -> Result<Response, SqlError> {
        wait_for(self.start(requests)).inspect(|response| self.baton = response.baton.clone())
    }

    pub fn send(&mut self, requests: Value) -> Response {
        self.try_send(requests).unwrap()
    }

    /// Sends one `execute` request for each statement, in one pipeline.
    pub fn send_statements(&mut self, statements: &[&str]) -> Response {
        self.send(build_requests(statements))
    }

    /// Returns the statement's rows, as `format_rows` does, and panics if it fails.
    #[track_caller]
    pub fn execute(&mut self, sql: &str) -> String {
        format_rows(&self.send_statements(&[sql]).results[0])
    }

    #[track_caller]
    pub fn execute_all(&mut self, statements: &[&str]) {
        self.send_statements(statements)
            .results
            .iter()
            .for_each(|result| drop(format_rows(result)));
    }

    /// Returns `CODE: message`, and panics if the statement succeeds.
    #[track_caller]
    pub fn execute_error(&mut self, sql: &str) -> String {
        format_error(&self.send_statements(&[sql]).results[0])
    }

    pub fn count_page_reads(&mut self, function: impl FnOnce(&mut Self)) -> usize {
        let read_count = Arc::new(AtomicUsize::new(0));
        let hook_count = read_count.clone();
        self.volume.set_read_hook(Some(Box::new(move || _ = hook_count.fetch_add(1, Relaxed))));
        function(self);
        self.volume.set_read_hook(None);
        read_count.load(Relaxed)
    }

    /// Advances the clock in steps that let the engine's timers fire, until `condition` holds.
    #[track_caller]
    pub fn advance_clock_until(&self, condition: impl Fn() -> bool) {
        wait_until(|| {
            condition() || {
                self.platform.advance_clock(Duration::from_millis(250));
                false
            }
        });
    }
}

pub fn wait_for<T>(future: impl Future<Output = T>) -> T {
    futures::executor::block_on(future)
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not become true");
        std::thread::sleep(Duration::from_millis(2));
    }
}

pub fn build_requests(statements: &[&str]) -> Value {
    statements.iter().map(|sql| json!({"type": "execute", "stmt": {"sql": sql}})).collect()
}

/// Formats the rows of a successful `execute` result, as in `1,a;2,null`.
#[track_caller]
pub fn format_rows(result: &Value) -> String {
    assert_eq!(result["type"], "ok", "{result}");
    let format_value = |value: &Value| match value.get("base64").unwrap_or(&value["value"]) {
        Value::String(text) => text.clone(),
        other => other.to_string(),
    };
    let format_row = |row: &Value| {
        row.as_array().unwrap().iter().map(format_value).collect::<Vec<_>>().join(",")
    };
    let rows = result["response"]["result"]["rows"].as_array().unwrap();
    rows.iter().map(format_row).collect::<Vec<_>>().join(";")
}

#[track_caller]
pub fn format_error(result: &Value) -> String {
    assert_eq!(result["type"], "error", "{result}");
    let get_field = |name| result["error"][name].as_str().unwrap();
    format!("{}: {}", get_field("code"), get_field("message"))
}

#[track_caller]
pub fn get_refusal<T>(result: Result<T, SqlError>) -> &'static str {
    match result {
        Err(SqlError::Refused { code, .. }) => code.get_name(),
        Err(error) => panic!("expected a refusal, got {error}"),
        Ok(_) => panic!("expected a refusal, got a response"),
    }
}

#[track_caller]
pub fn assert_starts_with(actual: String, expected_prefix: &str) {
    assert!(actual.starts_with(expected_prefix), "expected {expected_prefix:?}, got {actual:?}");
}

#[track_caller]
pub fn assert_transaction_is_aborted(client: &mut Client, expected_code: &str) {
    for sql in [INSERT, "COMMIT", "ROLLBACK TO point", INSERT] {
        assert_starts_with(client.execute_error(sql), expected_code);
    }
    let response = client.send(json!([{"type": "get_autocommit"}]));
    assert_eq!(response.results[0]["response"]["is_autocommit"], false);
    client.execute("ROLLBACK");
}

/// Returns a client of a database with the empty table `items(value)`.
pub fn create_client(config: EngineConfig) -> Client {
    let client = Client::with_config(config);
    client.create_table();
    client
}
