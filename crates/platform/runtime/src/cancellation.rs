//! A signal that cancels futures.
//!
//! A request is polled through about ten of these, most of them shared by the whole node. The token of
//! `tokio_util` takes one or two mutexes for each poll, clone and drop. This one takes its mutex only when a
//! future starts and stops waiting.

use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use pin_project_lite::pin_project;
use slab::Slab;

/// Its clones share one signal.
#[derive(Clone, Default)]
pub struct CancellationToken(Arc<Signal>);

#[derive(Default)]
struct Signal {
    /// Set under the lock of `listeners`, which stays empty from then on.
    is_cancelled: AtomicBool,
    listeners: Mutex<Slab<Listener>>,
    /// The parent, and this signal's key among its listeners.
    parent: Option<(Arc<Signal>, usize)>,
}

enum Listener {
    Task(Waker),
    Child(Weak<Signal>),
}

impl Signal {
    /// Returns the key of `listener`, or `None` if the signal is cancelled.
    fn add_listener(&self, listener: Listener) -> Option<usize> {
        let mut listeners = self.listeners.lock();
        (!self.is_cancelled.load(Acquire)).then(|| listeners.insert(listener))
    }

    fn remove_listener(&self, key: usize) {
        // Dropping a waker may drop its task, which may have listeners of its own.
        let listener = self.listeners.lock().try_remove(key);
        drop(listener);
    }

    /// Sets the flags of all descendants before it wakes a task, so that no task sees only a part of them.
    fn cancel(&self, wakers: &mut Vec<Waker>) {
        let mut guard = self.listeners.lock();
        self.is_cancelled.store(true, Release);
        let listeners = std::mem::take(&mut *guard);
        drop(guard);
        for (_, listener) in listeners {
            match listener {
                Listener::Task(waker) => wakers.push(waker),
                Listener::Child(child) => {
                    child.upgrade().iter().for_each(|child| child.cancel(wakers))
                }
            }
        }
    }
}

impl Drop for Signal {
    fn drop(&mut self) {
        if let Some((parent, key)) = &self.parent {
            parent.remove_listener(*key);
        }
    }
}

impl CancellationToken {
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns a token that is cancelled with this one, and can also be cancelled alone.
    pub fn create_child(&self) -> Self {
        // Under this lock the parent cannot be cancelled while the child is incomplete.
        let mut listeners = self.0.listeners.lock();
        let key = (!self.is_cancelled()).then(|| listeners.vacant_key());
        let child = Arc::new(Signal {
            is_cancelled: AtomicBool::new(key.is_none()),
            listeners: Mutex::default(),
            parent: key.map(|key| (self.0.clone(), key)),
        });
        if key.is_some() {
            listeners.insert(Listener::Child(Arc::downgrade(&child)));
        }
        Self(child)
    }

    pub fn cancel(&self) {
        let mut wakers = Vec::new();
        self.0.cancel(&mut wakers);
        wakers.into_iter().for_each(Waker::wake);
    }

    pub fn is_cancelled(&self) -> bool {
        self.0.is_cancelled.load(Acquire)
    }

    pub async fn wait_until_cancelled(&self) {
        self.run_until_cancelled(std::future::pending::<()>()).await;
    }

    /// Returns the output of `future`, or `None` if the token is cancelled first. If it is cancelled before the
    /// first poll, `future` never runs. After that, an output that is ready has precedence.
    pub fn run_until_cancelled<F: Future>(&self, future: F) -> UntilCancelled<F> {
        UntilCancelled {
            future,
            subscription: Subscription { signal: self.0.clone(), entry: None },
        }
    }
}

struct Subscription {
    signal: Arc<Signal>,
    /// The key among the signal's listeners, and the waker that it has.
    entry: Option<(usize, Waker)>,
}

impl Subscription {
    fn unsubscribe(&mut self) {
        if let Some((key, _)) = self.entry.take() {
            self.signal.remove_listener(key);
        }
    }

    /// Returns false if the signal is cancelled.
    fn subscribe(&mut self, waker: &Waker) -> bool {
        if self.entry.as_ref().is_none_or(|(_, subscribed)| !subscribed.will_wake(waker)) {
            self.unsubscribe();
            let key = self.signal.add_listener(Listener::Task(waker.clone()));
            self.entry = key.map(|key| (key, waker.clone()));
        }
        !self.signal.is_cancelled.load(Acquire)
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.unsubscribe();
    }
}

pin_project! {
    /// Unlike an `async fn`, it holds one copy of `future` and not two.
    #[must_use = "futures do nothing unless they are polled"]
    pub struct UntilCancelled<F> {
        #[pin]
        future: F,
        subscription: Subscription,
    }
}

impl<F: Future> Future for UntilCancelled<F> {
    type Output = Option<F::Output>;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        let this = self.project();
        if this.subscription.entry.is_none() && this.subscription.signal.is_cancelled.load(Acquire)
        {
            return Poll::Ready(None);
        }
        match this.future.poll(context) {
            Poll::Ready(output) => Poll::Ready(Some(output)),
            Poll::Pending if this.subscription.subscribe(context.waker()) => Poll::Pending,
            Poll::Pending => Poll::Ready(None),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use futures::FutureExt;
    use futures::channel::oneshot;
    use futures::executor::block_on;

    use super::*;

    fn count_listeners(token: &CancellationToken) -> usize {
        token.0.listeners.lock().len()
    }

    #[test]
    fn cancellation_reaches_descendants_but_not_ancestors() {
        let root = CancellationToken::new();
        let (child, grandchild) = (root.create_child(), root.create_child().create_child());
        child.cancel();
        assert!(child.is_cancelled() && !root.is_cancelled() && !grandchild.is_cancelled());
        root.cancel();
        assert!(grandchild.is_cancelled() && root.create_child().is_cancelled());
    }

    #[test]
    fn ready_output_has_precedence_only_after_the_first_poll() {
        let (token, (sender, receiver)) = (CancellationToken::new(), oneshot::channel());
        let mut future = token.run_until_cancelled(receiver);
        assert_eq!((&mut future).now_or_never(), None);
        sender.send(7).unwrap();
        token.cancel();
        assert_eq!(block_on(future), Some(Ok(7)));
        assert_eq!(block_on(token.run_until_cancelled(ready(7))), None);
    }

    #[test]
    fn dropped_futures_and_children_leave_no_listeners() {
        let token = CancellationToken::new();
        let (child, mut future) =
            (token.create_child(), token.run_until_cancelled(pending::<()>()));
        for _ in 0..3 {
            assert_eq!((&mut future).now_or_never(), None);
        }
        assert_eq!(count_listeners(&token), 2);
        drop((child, future));
        assert_eq!(count_listeners(&token), 0);
    }

    #[test]
    fn concurrent_cancellation_wakes_the_latest_waker() {
        for _ in 0..500 {
            let token = CancellationToken::new();
            let mut future = token.run_until_cancelled(pending::<()>());
            assert_eq!((&mut future).now_or_never(), None);
            std::thread::scope(|scope| {
                scope.spawn(|| block_on(token.create_child().wait_until_cancelled()));
                scope.spawn(|| assert_eq!(block_on(future), None));
                scope.spawn(|| token.cancel());
            });
        }
    }
}
