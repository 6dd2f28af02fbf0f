//! Undoes what a discarded run has done to its stream.

use flotilla_hrana::StreamRequest;
use flotilla_sqlite::Session;

use crate::job::Job;
use crate::stored_sql::SavedTexts;
use crate::stream::{Abort, Stream, Transaction};

/// The state of a stream without a connection, before a request.
pub(super) struct RestartPoint {
    session: Session,
    abort: Option<Abort>,
    has_temporary_objects: bool,
    has_write_lock: bool,
    /// `None` if the request does not change them.
    stored_texts: Option<SavedTexts>,
}

impl RestartPoint {
    pub fn from_stream(stream: &Stream, job: &Job) -> Option<Self> {
        let abort = match &stream.transaction {
            _ if stream.connection.is_some() => return None,
            Transaction::Open { .. } => return None,
            Transaction::Aborted(abort) => Some(abort.clone()),
            Transaction::None => None,
        };
        let changes_texts = job.plan.pipeline.requests.iter().any(|request| {
            matches!(request, StreamRequest::StoreSql { .. } | StreamRequest::CloseSql { .. })
        });
        Some(Self {
            session: stream.session,
            abort,
            has_temporary_objects: stream.has_temporary_objects,
            has_write_lock: stream.write_lock.is_some(),
            stored_texts: changes_texts.then(|| stream.stored_sql.save_texts()),
        })
    }

    /// Returns `None` if the stream's texts no longer fit in memory.
    pub fn restore_stream(self, mut stream: Stream) -> Option<Stream> {
        // Dropping the connection discards what it has committed.
        stream.connection = None;
        if let Some(texts) = self.stored_texts {
            stream.stored_sql.restore_texts(texts).ok()?;
        }
        Some(Stream {
            session: self.session,
            stored_sql: stream.stored_sql,
            transaction: self.abort.map_or(Transaction::None, Transaction::Aborted),
            has_temporary_objects: self.has_temporary_objects,
            has_written: false,
            connection: None,
            permit: None,
            write_lock: stream.write_lock.filter(|_| self.has_write_lock),
        })
    }
}
