//! One client's changes to one database, the file after each, and the check of an earlier state against those.

use std::cell::RefCell;
use std::time::Duration;

use bytes::Bytes;
use flotilla_node::{DatabaseInfo, EarlierState, ErrorCode, NodeError, Operation, Timestamp};

use super::client::{DatabaseClient, is_transient, retry_transient};
use crate::environment::get_true_unix_time;
use crate::executor::random::{self, choose_item};
use crate::executor::sleep;
use crate::statistics::count_event;

/// SQLite's header has the counters that a restore raises.
const HEADER_BYTES: usize = 100;

/// The result of one change.
#[derive(Clone)]
struct State {
    /// Unix times.
    request_time: Duration,
    response_time: Duration,
    commit_time_ms: Option<u64>,
    /// `None` while the database is deleted.
    file: Option<Bytes>,
    /// The number of rows in the table `writes`.
    write_count: u64,
}

/// An export of an earlier state.
pub struct Sample {
    pub time: Timestamp,
    pub result: Result<Bytes, NodeError>,
    request_time: Duration,
    response_time: Duration,
}

pub struct Timeline<'a> {
    pub client: DatabaseClient<'a>,
    states: RefCell<Vec<State>>,
    /// When a change was sent whose outcome is unknown. It is the last one.
    end_time: RefCell<Option<Duration>>,
}

fn convert_time(time: Duration) -> Timestamp {
    Timestamp(time.as_millis() as u64)
}

impl<'a> Timeline<'a> {
    pub async fn create(client: DatabaseClient<'a>) -> Result<Self, String> {
        client.create_database().await.map_err(|error| error.to_string())?;
        let timeline = Self { client, states: RefCell::default(), end_time: None.into() };
        timeline
            .write_rows(
                "CREATE TABLE writes (n); CREATE TABLE items (id INTEGER PRIMARY KEY, payload)",
            )
            .await?;
        Ok(timeline)
    }

    pub fn has_ended(&self) -> bool {
        self.end_time.borrow().is_some()
    }

    pub async fn make_random_change(&self) -> Result<(), String> {
        let (id, size) =
            (random::generate_integer(0..12), choose_item(&[10, 500, 500, 6000, 100_000]));
        let name = random::generate_u64();
        match random::generate_integer(0..20) {
            0 if !self.client.has_delayed_write.get() => self.delete_and_undelete().await,
            1..3 => self.restore_in_place().await,
            3 => {
                self.write_rows(&format!(
                    "CREATE TABLE t{name} (a); INSERT INTO t{name} VALUES (1)"
                ))
                .await
            }
            4..7 => self.write_rows(&format!("DELETE FROM items WHERE id > {id}")).await,
            _ => {
                self.write_rows(&format!("REPLACE INTO items VALUES ({id}, randomblob({size}))"))
                    .await
            }
        }
    }

    /// The count shows whether the write has seen the last restore.
    pub async fn write_rows(&self, script: &str) -> Result<(), String> {
        let request_time = get_true_unix_time();
        let expected = self.states.borrow().last().map_or(0, |state| state.write_count) + 1;
        let script = format!("BEGIN; {script}; INSERT INTO writes VALUES (0); COMMIT");
        let query = "SELECT (SELECT count(*) FROM writes) || (SELECT * FROM pragma_quick_check)";
        let result = self.client.run_script(&script, query).await?;
        if result != format!("{expected}ok") {
            return Err(format!("write {expected} of {} found {result}", self.client.name));
        }
        self.record_state(request_time, expected).await.map(drop)
    }

    async fn record_state(
        &self,
        request_time: Duration,
        write_count: u64,
    ) -> Result<Bytes, String> {
        let response_time = get_true_unix_time();
        let commit_time_ms = Some(self.describe_database().await?.last_commit_at_ms);
        let file = retry_transient(async || self.client.export_file(None).await).await;
        let file = file.map_err(|error| format!("cannot export {}: {error}", self.client.name))?;
        let state = State {
            request_time,
            response_time,
            commit_time_ms,
            file: Some(file.clone()),
            write_count,
        };
        self.states.borrow_mut().push(state);
        Ok(file)
    }

    async fn describe_database(&self) -> Result<DatabaseInfo, String> {
        self.client.describe_database().await.map_err(|error| error.to_string())
    }

    /// Records the result of an import of `source`, which was requested at `request_time`.
    async fn record_import(
        &self,
        request_time: Duration,
        source: &State,
        result: Result<(), NodeError>,
    ) -> Result<(), String> {
        match result {
            Ok(()) => {
                let file = self.record_state(request_time, source.write_count).await?;
                let is_equal = source
                    .file
                    .as_ref()
                    .is_some_and(|source| source[HEADER_BYTES..] == file[HEADER_BYTES..]);
                is_equal
                    .then_some(())
                    .ok_or_else(|| format!("{} differs from its source", self.client.name))
            }
            Err(error) => self.end_timeline(request_time, &error),
        }
    }

    fn end_timeline(&self, request_time: Duration, error: &NodeError) -> Result<(), String> {
        self.end_time.replace(Some(request_time));
        is_transient(error)
            .then_some(())
            .ok_or_else(|| format!("a change of {} got {error:?}", self.client.name))
    }

    pub async fn restore_in_place(&self) -> Result<(), String> {
        let source = choose_item(&self.states.borrow());
        let Some(file) = &source.file else { return Ok(()) };
        let (id, request_time) = (self.describe_database().await?.id, get_true_unix_time());
        let result = self.client.import_file(file, id, false).await;
        count_event("history.restore");
        self.record_import(request_time, &source, result).await
    }

    pub async fn delete_and_undelete(&self) -> Result<(), String> {
        let source = self.states.borrow().last().cloned().expect("`create` records a state");
        let (id, deletion_time) = (self.describe_database().await?.id, get_true_unix_time());
        if let Err(error) = self.client.execute(Operation::Delete).await {
            return self.end_timeline(deletion_time, &error);
        }
        let (request_time, response_time) = (deletion_time, get_true_unix_time());
        let deleted =
            State { request_time, response_time, commit_time_ms: None, file: None, write_count: 0 };
        self.states.borrow_mut().push(deleted);
        sleep(random::generate_log_uniform_duration(1..1024)).await;
        let request_time = get_true_unix_time();
        let undelete = async {
            let state = Some(EarlierState::Deletion(id));
            let file = retry_transient(async || self.client.export_file(state).await).await?;
            self.client.import_file(&file, id, true).await
        };
        match undelete.await {
            Err(_) if self.is_expired(convert_time(deletion_time), get_true_unix_time()) => {
                self.end_time.replace(Some(request_time));
                Ok(())
            }
            result => {
                count_event("history.undelete");
                self.record_import(request_time, &source, result).await
            }
        }
    }

    pub fn is_expired(&self, time: Timestamp, now: Duration) -> bool {
        time <= convert_time(now.saturating_sub(self.client.cluster.config.node.history_retention))
    }

    pub fn list_commit_times(&self) -> Vec<Timestamp> {
        self.states
            .borrow()
            .iter()
            .filter_map(|state| state.commit_time_ms)
            .map(Timestamp)
            .collect()
    }

    /// Half of the times are at a commit, or just before one.
    pub fn draw_time(&self) -> Timestamp {
        let states = self.states.borrow();
        let (start_time, end_time) =
            (states[0].response_time, self.end_time.borrow().unwrap_or_else(get_true_unix_time));
        let time =
            convert_time(random::generate_duration(start_time..end_time + Duration::from_nanos(1)));
        let commit_time_ms =
            choose_item(&states).commit_time_ms.filter(|_| random::generate_bool(0.5));
        let time = commit_time_ms.map_or(time, |time_ms| Timestamp(time_ms - choose_item(&[0, 1])));
        time.max(Timestamp(states[0].commit_time_ms.unwrap_or_default()))
    }

    pub async fn take_sample(&self, time: Timestamp) -> Sample {
        let request_time = get_true_unix_time();
        let result =
            retry_transient(async || self.client.export_file(Some(EarlierState::Time(time))).await)
                .await;
        Sample { time, result, request_time, response_time: get_true_unix_time() }
    }

    /// Requires that `file`, or its absence, is the state at a time from `start_time` to `end_time`.
    pub fn check_recovered_file(
        &self,
        file: Option<&Bytes>,
        start_time: Timestamp,
        end_time: Timestamp,
    ) -> Result<(), String> {
        if self.end_time.borrow().is_some_and(|time| end_time >= convert_time(time)) {
            return Ok(());
        }
        let states = self.states.borrow();
        let first_index =
            states.iter().rposition(|state| convert_time(state.response_time) < start_time);
        let mut allowed = states[first_index.unwrap_or(0)..]
            .iter()
            .take_while(|state| convert_time(state.request_time) <= end_time);
        let is_allowed = allowed.any(|state| state.file.as_ref() == file)
            || first_index.is_none() && file.is_none_or(Bytes::is_empty);
        is_allowed.then_some(()).ok_or_else(|| {
            let found = states.iter().position(|state| state.file.as_ref() == file);
            format!("the recovered {} is state {found:?}, expected {first_index:?} or one up to {end_time}", self.client.name)
        })
    }

    /// Call it once no change is in progress.
    pub fn check_sample(
        &self,
        Sample { time, result, request_time, response_time }: &Sample,
    ) -> Result<(), String> {
        if self.end_time.borrow().is_some_and(|end_time| *time >= convert_time(end_time)) {
            return Ok(());
        }
        let states = self.states.borrow();
        let may_be_included = |state: &State| {
            state.commit_time_ms.unwrap_or(convert_time(state.request_time).0) <= time.0
        };
        let must_be_included = |state: &State| {
            let is_exact = state.response_time < *request_time;
            convert_time(state.response_time) < *time
                || is_exact && state.commit_time_ms.is_some_and(|time_ms| time_ms <= time.0)
        };
        let first_index = states.iter().rposition(must_be_included).unwrap_or(0);
        let allowed = &states[first_index..=states.iter().rposition(may_be_included).unwrap_or(0)];
        // The whole history of a deleted database expires with its deletion.
        let is_refusal = |error: &NodeError| {
            matches!(error.code, ErrorCode::TimestampOutOfRange | ErrorCode::DatabaseNotFound)
        };
        let (is_allowed, event) = match result {
            Ok(file) => {
                (allowed.iter().any(|state| state.file.as_ref() == Some(file)), "history.equal")
            }
            Err(error) if self.is_expired(*time, *response_time) => {
                (is_refusal(error), "history.expired")
            }
            Err(error) => (
                is_refusal(error) && allowed.iter().any(|state| state.file.is_none()),
                "history.absent",
            ),
        };
        count_event(event);
        let found = result
            .as_ref()
            .map(|file| states.iter().position(|state| state.file.as_ref() == Some(file)));
        is_allowed.then_some(()).ok_or_else(|| {
            let (name, count) = (&self.client.name, allowed.len());
            format!("{name} at {time} is state {found:?}, expected one of {count} from state {first_index} on")
        })
    }
}
