//! The database or shard for which a task or a job works. A fatal error is blamed on it (`journal/quarantine.md`).

use std::cell::Cell;
use std::pin::Pin;
use std::task::{Context, Poll};

use pin_project_lite::pin_project;

const MAX_NAME_BYTES: usize = 63;

/// A signal handler copies it, so it has no allocation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkSubject {
    /// The name, padded with zeros.
    Database([u8; MAX_NAME_BYTES]),
    Shard(u32),
}

impl WorkSubject {
    pub fn from_database_name(name: &str) -> Self {
        let mut bytes = [0; MAX_NAME_BYTES];
        bytes[..name.len()].copy_from_slice(name.as_bytes());
        Self::Database(bytes)
    }
}

thread_local! {
    static SUBJECT: Cell<Option<WorkSubject>> = const { Cell::new(None) };
}

pub fn get_work_subject() -> Option<WorkSubject> {
    SUBJECT.get()
}

/// Applies to the rest of the calling task of a `Runtime`, and to the tasks and jobs that it then starts.
pub fn set_work_subject(subject: Option<WorkSubject>) {
    SUBJECT.set(subject);
}

pin_project! {
    pub(crate) struct TaskWithSubject<F> {
        pub subject: Option<WorkSubject>,
        #[pin]
        pub future: F,
    }
}

impl<F: Future> Future for TaskWithSubject<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<F::Output> {
        let task = self.project();
        SUBJECT.set(*task.subject);
        let result = task.future.poll(context);
        *task.subject = SUBJECT.take();
        result
    }
}

/// Returns `job` with the subject of the caller.
pub(crate) fn inherit_subject(job: impl FnOnce() + Send + 'static) -> Box<dyn FnOnce() + Send> {
    let subject = SUBJECT.get();
    Box::new(move || {
        SUBJECT.set(subject);
        job();
        SUBJECT.set(None);
    })
}
