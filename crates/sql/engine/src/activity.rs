//! What a database is running, for an operator who watches it or cancels a statement.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use arrayvec::ArrayString;
use flotilla_runtime::set_current_work;
use flotilla_sqlite::CancellationFlag;
use flotilla_sqlite::lexer::Lexer;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::database::Database;
use crate::{Engine, Volume, VolumeId};

const MAX_NAME_BYTES: usize = 64;
const MAX_SQL_BYTES: usize = 200;
/// How long a statement remains the slowest, unless a slower one ends.
const SLOWEST_RETENTION: Duration = Duration::from_secs(10);
/// Shorter than the period at which the engine drops idle databases.
const SCAN_PERIOD: Duration = Duration::from_millis(100);
/// Together they take a second, so the counts of a measurement are rates.
const SCAN_COUNT: usize = 10;
/// Takes the place of a statement's text, which never has a comment.
const BLOCKING_TRANSACTION_TEXT: &str = "-- an idle transaction blocks writers";
pub const MAX_REPORTED_DATABASE_COUNT: usize = 20;

/// The fields are those of the admin API.
#[derive(Serialize, Deserialize)]
pub struct DatabaseActivity {
    pub name: String,
    /// The total time of its statements during one second, and of an idle transaction that blocks writers.
    pub busy_ms: f64,
    pub statements_per_second: u64,
    pub running: Vec<StatementActivity>,
    pub slowest: Option<StatementActivity>,
}

#[derive(Serialize, Deserialize)]
pub struct StatementActivity {
    pub id: u64,
    pub duration_ms: f64,
    /// The start of the text, without its literals.
    pub sql: String,
}

#[derive(Clone, Copy)]
struct Statement {
    sql: ArrayString<MAX_SQL_BYTES>,
    start_time: Duration,
    is_revocable: bool,
}

impl Statement {
    fn get_id(&self) -> u64 {
        self.start_time.as_micros() as u64
    }

    fn describe(&self, end_time: Duration) -> StatementActivity {
        let duration_ms = convert_to_ms(end_time.saturating_sub(self.start_time));
        StatementActivity {
            id: self.get_id(),
            duration_ms,
            sql: RedactedSql(&self.sql).to_string(),
        }
    }
}

#[derive(Default)]
struct State {
    name: ArrayString<MAX_NAME_BYTES>,
    /// With the cancellation flags of their connections.
    running: Vec<(Statement, Arc<CancellationFlag>)>,
    /// With its end time.
    slowest: Option<(Statement, Duration)>,
    finished_time: Duration,
    finished_count: u64,
}

#[derive(Default)]
pub(crate) struct Activity(Mutex<State>);

thread_local! {
    /// The database and the text of the statement that this thread has begun last.
    static THREAD_STATEMENT: Cell<(ArrayString<MAX_NAME_BYTES>, ArrayString<MAX_SQL_BYTES>)> =
        const { Cell::new((ArrayString::new_const(), ArrayString::new_const())) };
}

fn format_thread_statement(output: &mut dyn fmt::Write) -> fmt::Result {
    let (name, sql) = THREAD_STATEMENT.get();
    write!(output, " in database {name}, while it ran: {}", RedactedSql(&sql))
}

impl Activity {
    pub fn begin_statement(
        &self,
        volume: &dyn Volume,
        sql: &str,
        cancellation: &Arc<CancellationFlag>,
        now: Duration,
    ) {
        let (name, is_revocable) = (volume.get_name(), volume.is_revocable());
        let statement = Statement { sql: truncate_text(sql), start_time: now, is_revocable };
        THREAD_STATEMENT.set((truncate_text(name), statement.sql));
        set_current_work(Some(format_thread_statement));
        flotilla_runtime::inject_fault(format_args!("statement-{name}"));
        let mut state = self.0.lock();
        if state.running.capacity() == 0 {
            state.name = truncate_text(name);
            state.running.reserve_exact(1);
        }
        cancellation.reset_state();
        state.running.push((statement, cancellation.clone()));
    }

    /// Returns whether the statement was cancelled. That does not affect the connection's next one.
    pub fn end_statement(&self, cancellation: &Arc<CancellationFlag>, now: Duration) -> bool {
        set_current_work(None);
        let mut state = self.0.lock();
        let index = state.running.iter().position(|(_, flag)| Arc::ptr_eq(flag, cancellation));
        let (statement, _) = state.running.swap_remove(index.expect("the statement has begun"));
        let duration = now.saturating_sub(statement.start_time);
        state.finished_time += duration;
        state.finished_count += 1;
        if state.slowest.as_ref().is_none_or(|(slowest, end_time)| {
            duration > end_time.saturating_sub(slowest.start_time)
                || now > *end_time + SLOWEST_RETENTION
        }) {
            state.slowest = Some((statement, now));
        }
        cancellation.reset_state()
    }

    /// Returns the time of all statements up to `now`, and the number that have ended.
    fn get_totals(&self, now: Duration) -> (Duration, u64) {
        let state = self.0.lock();
        let times =
            state.running.iter().map(|(statement, _)| now.saturating_sub(statement.start_time));
        (state.finished_time + times.sum(), state.finished_count)
    }
}

impl Database {
    /// Counts `wait` as the running statement `text` of `volume`. Returns `None` if an operator cancels it.
    pub async fn wait_as_statement<T>(
        &self,
        volume: &dyn Volume,
        text: &str,
        wait: impl Future<Output = T>,
    ) -> Option<T> {
        let (cancellation, start_time) = (Arc::default(), self.runtime.get_monotonic_time());
        self.activity.begin_statement(volume, text, &cancellation, start_time);
        // The thread runs other tasks during the wait.
        set_current_work(None);
        let wait_until_cancelled = async {
            loop {
                let signal = self.cancellation_signal.notified();
                if cancellation.is_cancelled() {
                    return;
                }
                signal.await;
            }
        };
        let output = tokio::select! {
            biased;
            output = wait => Some(output),
            () = wait_until_cancelled => None,
        };
        let is_cancelled =
            self.activity.end_statement(&cancellation, self.runtime.get_monotonic_time());
        output.filter(|_| !is_cancelled)
    }
}

impl Engine {
    /// Cancels the volume's running statement `statement_id`, or all of them. Returns their number, which omits
    /// those that have begun to commit.
    pub fn cancel_statements(&self, id: VolumeId, statement_id: Option<u64>) -> usize {
        self.cancel_matching(id, |statement| statement_id.is_none_or(|id| id == statement.get_id()))
    }

    /// Call it when the volume's tokens have just been revoked.
    pub fn cancel_revoked_statements(&self, id: VolumeId) {
        self.cancel_matching(id, |statement| statement.is_revocable);
    }

    fn cancel_matching(&self, id: VolumeId, is_match: impl Fn(&Statement) -> bool) -> usize {
        let Some(database) = self.databases.read().get(&id).cloned() else { return 0 };
        let (state, mut count) = (database.activity.0.lock(), 0);
        for (statement, cancellation) in &state.running {
            if is_match(statement) {
                count += usize::from(cancellation.try_cancel());
            }
        }
        drop(state);
        database.cancellation_signal.notify_waiters();
        count
    }

    /// Observes the databases for a second, and returns the busiest, in descending order.
    pub async fn measure_activity(&self) -> Vec<DatabaseActivity> {
        // A reference keeps the engine from dropping a database, and its totals with it.
        let mut observed = BTreeMap::new();
        for scan_index in 0..SCAN_COUNT {
            let databases: Vec<_> = self.databases.read().values().cloned().collect();
            let now = self.runtime.get_monotonic_time();
            for database in databases {
                observed.entry(database.pool_key).or_insert_with(|| {
                    let totals = (scan_index == 0).then(|| database.activity.get_totals(now));
                    (database, totals.unwrap_or_default())
                });
            }
            self.runtime.sleep(SCAN_PERIOD).await;
        }
        let now = self.runtime.get_monotonic_time();
        let mut ranking = Vec::new();
        for (database, (initial_time, initial_count)) in observed.into_values() {
            let (time, count) = database.activity.get_totals(now);
            let blocking_time = find_blocking_time(&database, now);
            let busy_time = time.saturating_sub(initial_time)
                + blocking_time.unwrap_or_default().min(SCAN_PERIOD * SCAN_COUNT as u32);
            if !busy_time.is_zero() {
                ranking.push((busy_time, count - initial_count, blocking_time, database));
            }
        }
        ranking.sort_unstable_by_key(|(busy_time, ..)| std::cmp::Reverse(*busy_time));
        ranking.truncate(MAX_REPORTED_DATABASE_COUNT);
        let describe = ranking.into_iter().map(|(busy_time, count, blocking_time, database)| {
            let state = database.activity.0.lock();
            let blocking_transaction = blocking_time.map(|time| StatementActivity {
                id: 0,
                duration_ms: convert_to_ms(time),
                sql: BLOCKING_TRANSACTION_TEXT.to_owned(),
            });
            DatabaseActivity {
                name: state.name.to_string(),
                busy_ms: convert_to_ms(busy_time),
                statements_per_second: count,
                running: state
                    .running
                    .iter()
                    .map(|(statement, _)| statement.describe(now))
                    .chain(blocking_transaction)
                    .collect(),
                slowest: state.slowest.map(|(statement, end_time)| statement.describe(end_time)),
            }
        });
        describe.collect()
    }
}

/// Returns the idle time of the holder of the write lock, if another writer waits for it.
fn find_blocking_time(database: &Database, now: Duration) -> Option<Duration> {
    database.writer_queue.has_waiters().then_some(())?;
    Some(now.saturating_sub(database.streams.lock().find_idle_writer()?))
}

fn convert_to_ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

fn truncate_text<const CAPACITY: usize>(text: &str) -> ArrayString<CAPACITY> {
    ArrayString::from(&text[..text.floor_char_boundary(CAPACITY)]).unwrap_or_default()
}

/// Omits literals, comments, and the control characters with which a tenant could affect a terminal.
struct RedactedSql<'a>(&'a str);

impl fmt::Display for RedactedSql<'_> {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut previous_end = None;
        for token in Lexer::new(self.0) {
            if previous_end.replace(token.get_end()).is_some_and(|end| token.start > end) {
                output.write_str(" ")?;
            }
            if token.text.starts_with(|first: char| first == '\'' || first.is_ascii_digit()) {
                output.write_str("?")?;
            } else {
                token.text.split(char::is_control).try_for_each(|part| output.write_str(part))?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn literals_and_comments_are_removed_from_a_truncated_text() {
        let sql = format!(
            "/* a */ SELECT t1.a, x'ff', 1.5e3, 'it''s',\n\"\u{1b}b\" -- c\n, '{}'",
            "é".repeat(200)
        );
        let redacted = RedactedSql(&truncate_text::<MAX_SQL_BYTES>(&sql)).to_string();
        assert_eq!(redacted, r#"SELECT t1.a, x?, ?.?, ?, "b" , ?"#);
    }
}
