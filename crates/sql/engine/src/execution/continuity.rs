//! Keeps a stream's state for a client that will drop its baton, or refuses the request that depends on that state
//! (journal/session-url.md).

use flotilla_hrana::Error;
use flotilla_sqlite::get_setting_mask;

use super::Execution;
use crate::job::Job;
use crate::sql::{StatementKind, find_counter_call, find_pragma};
use crate::{BatonLoss, ErrorCode, SessionState};

/// What the latest statements of a request have prepared for statements that have not run yet.
#[derive(Clone, Copy, Default)]
pub(super) struct PendingSetup {
    /// The `get_setting_mask` of each assigned pragma.
    setting_mask: u16,
    has_unused_begin: bool,
    has_temporary_object: bool,
    /// Whether the stream's latest transaction began in a `sequence`.
    is_script_transaction: bool,
}

impl PendingSetup {
    /// Call it after `sql` has succeeded.
    pub fn record_statement(&mut self, kind: StatementKind, sql: &str, is_in_sequence: bool) {
        if kind.may_begin(sql) {
            self.has_unused_begin = true;
            self.is_script_transaction |= is_in_sequence;
        } else if let Some(pragma) = find_pragma(kind, sql) {
            match (pragma.is_assignment, get_setting_mask(&pragma.name)) {
                (true, mask) => self.setting_mask |= mask,
                (false, 0) => {
                    // No reading pragma depends on this setting.
                    let unused_mask = self.setting_mask & get_setting_mask("foreign_keys");
                    self.record_use();
                    self.setting_mask = unused_mask;
                }
                // A program that reads a setting back has not used it yet.
                (false, _) => {}
            }
        } else if kind.creates_temporary_object(sql) {
            self.has_temporary_object = true;
        } else if matches!(kind, StatementKind::Commit | StatementKind::Rollback) {
            *self = Self::default();
        } else if kind != StatementKind::JournalMode {
            self.record_use();
        }
    }

    /// Also for a statement that has failed, whose error a refusal would hide.
    pub fn record_use(&mut self) {
        *self = Self { is_script_transaction: self.is_script_transaction, ..Self::default() };
    }
}

impl Execution<'_> {
    /// Returns the `base_url` of the response, or `None` if the client's URL stays. After an error, the
    /// request must have no effect. Call it after `save_stream_state`.
    pub(super) fn select_base_url(&self, job: &Job) -> Result<Option<String>, Error> {
        self.check_continuity(job).map_err(|refusal| match &self.last_error {
            Some(Error { code, message, .. }) => create_refusal(format!(
                "{}. A statement of the request has also failed with {code}: {message}",
                refusal.message
            )),
            None => refusal,
        })
    }

    fn check_continuity(&self, job: &Job) -> Result<Option<String>, Error> {
        let (options, session) = (&job.options, self.stream.session);
        let PendingSetup {
            setting_mask,
            has_unused_begin,
            has_temporary_object,
            is_script_transaction,
        } = self.setup;
        if options.client.omits_step_conditions && self.last_error.is_some() {
            return Err(create_refusal(
                "the batch repeats one statement without conditions, as executemany of django-libsql-backend does, so \
                 it would commit the rows after a failed one; none is committed. Give each step a condition, or use \
                 flotilla_db"
                    .to_owned(),
            ));
        }
        let has_transaction = !self.stream.is_autocommit();
        let begins_transaction = self.begin_kind.is_some() && self.stream.has_open_transaction();
        if self.is_closed
            && begins_transaction
            && self.last_error.is_none()
            && (has_unused_begin || is_script_transaction)
        {
            return Err(create_refusal(
                "the request closes its stream inside the transaction that it begins, so later statements \
                 would autocommit; use the client's transaction or batch function, or send BEGIN first and \
                 COMMIT last in one script"
                    .to_owned(),
            ));
        }
        if self.is_closed && has_temporary_object {
            return Err(create_refusal(
                "the request closes its stream, which drops the temporary object that it creates; use that object \
                 in the same script, batch or transaction"
                    .to_owned(),
            ));
        }
        let state = match options.client.baton_loss {
            BatonLoss::Never => SessionState::default(),
            // Only the first statement shows whether a pool has taken the connection back.
            BatonLoss::BetweenCalls => {
                self.capture_state(begins_transaction || has_transaction && job.has_lost_baton())
            }
            BatonLoss::AfterError => self.capture_state(has_transaction),
            BatonLoss::AtClose => {
                SessionState { has_temporary_objects: false, ..self.capture_state(false) }
            }
        };
        if let Some(url) = &options.database_url {
            return Ok((state != options.session).then(|| state.format_url(url)));
        }
        let lost_setting = match options.client.baton_loss {
            BatonLoss::BetweenCalls | BatonLoss::AfterError => {
                session.find_changed_setting(u16::MAX)
            }
            // A query keeps its stream, but the next write closes it.
            BatonLoss::AtClose => session
                .find_changed_setting(setting_mask)
                .filter(|_| self.is_closed || !has_transaction),
            BatonLoss::Never => {
                session.find_changed_setting(setting_mask).filter(|_| self.is_closed)
            }
        };
        let subject = match lost_setting {
            _ if state.has_transaction => "a transaction of several requests".to_owned(),
            _ if state.has_temporary_objects => "a temporary object".to_owned(),
            Some(name) => format!("PRAGMA {name}"),
            None => return Ok(None),
        };
        Err(create_refusal(match options.client.baton_loss {
            BatonLoss::Never => format!(
                "the request closes its stream, so {subject} would apply to no statement; send it in one script \
                 or batch with the statements that need it"
            ),
            _ => format!(
                "this client can lose {subject} without an error, unless the node is started with \
                 --public-url; set that option, or send one script or batch that ends its transaction, drops its \
                 temporary objects and resets its pragmas, as with PRAGMA foreign_keys = ON"
            ),
        }))
    }

    /// Refuses `sql` if it asks a new stream about the previous write, whose stream the client has closed unseen.
    pub(super) fn check_counters_are_kept(
        &self,
        kind: StatementKind,
        sql: &str,
    ) -> Result<(), Error> {
        let is_new_stream = match self.client.baton_loss {
            BatonLoss::BetweenCalls => self.job.baton.is_none(),
            // It opens a stream with `describe`.
            BatonLoss::AtClose => self.stream.session.total_change_count == 0,
            BatonLoss::Never | BatonLoss::AfterError => false,
        };
        let is_first_statement = is_new_stream && self.stream.connection.is_none();
        let is_evaluated = kind == StatementKind::Query || kind.changes_rows();
        match (is_first_statement && is_evaluated).then(|| find_counter_call(sql)).flatten() {
            Some(name) => Err(create_refusal(format!(
                "this client closes its stream after a write, so {name}() would be 0; use the result of that \
                 write, RETURNING, or one transaction for both statements"
            ))),
            None => Ok(()),
        }
    }

    fn capture_state(&self, has_transaction: bool) -> SessionState {
        let is_open = !self.is_closed;
        SessionState {
            has_transaction: has_transaction && is_open,
            has_temporary_objects: self.stream.has_temporary_objects && is_open,
            pragmas: self.stream.session.encode_pragmas(),
        }
    }
}

pub(super) fn create_refusal(message: String) -> Error {
    Error::new(ErrorCode::UnsafeRequest.get_name(), message)
}
