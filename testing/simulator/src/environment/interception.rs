//! Rules that hold, delay or fail chosen requests. Cuts, outages and scripted races all use them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::executor::sleep;

/// Whether a rule applies before or after the request takes effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    Request,
    Response,
}

#[derive(Clone, Copy, Debug)]
pub enum Effect {
    /// The message waits until the interception ends.
    Hold,
    Delay(Duration),
    /// The message is lost and the caller gets an error.
    Fail,
}

type Filter<T> = Box<dyn FnMut(&T) -> bool + Send>;

struct Rule<T> {
    phase: Phase,
    effect: Effect,
    filter: Mutex<Filter<T>>,
    state: Arc<RuleState>,
}

#[derive(Default)]
struct RuleState {
    match_count: AtomicUsize,
    first_match: CancellationToken,
    end: CancellationToken,
    discards_held_messages: AtomicBool,
}

/// A rule in force. Dropping it ends the rule and delivers the messages that it holds.
#[must_use]
pub struct Interception(Arc<RuleState>);

impl Interception {
    pub async fn wait_for_match(&self) {
        self.0.first_match.cancelled().await;
    }

    pub fn get_match_count(&self) -> usize {
        self.0.match_count.load(Ordering::Relaxed)
    }

    /// Ends the rule and fails the messages that it holds.
    pub fn discard_messages(self) {
        self.0.discards_held_messages.store(true, Ordering::Relaxed);
    }
}

impl Drop for Interception {
    fn drop(&mut self) {
        self.0.end.cancel();
    }
}

/// The rules for requests of type `T`.
pub struct Interceptor<T> {
    rules: Mutex<Vec<Arc<Rule<T>>>>,
}

impl<T> Default for Interceptor<T> {
    fn default() -> Self {
        Self { rules: Mutex::default() }
    }
}

impl<T> Interceptor<T> {
    pub fn add_rule(
        &self,
        phase: Phase,
        effect: Effect,
        filter: impl FnMut(&T) -> bool + Send + 'static,
    ) -> Interception {
        let state = Arc::new(RuleState::default());
        let filter = Mutex::new(Box::new(filter) as Filter<T>);
        let mut rules = self.rules.lock();
        rules.retain(|rule| !rule.state.end.is_cancelled());
        rules.push(Arc::new(Rule { phase, effect, filter, state: state.clone() }));
        Interception(state)
    }

    /// Applies all rules that match `request`, and returns whether the message is delivered.
    pub(super) async fn apply_rules(&self, phase: Phase, request: &T) -> bool {
        let is_match = |rule: &&Arc<Rule<T>>| {
            rule.phase == phase && !rule.state.end.is_cancelled() && rule.filter.lock()(request)
        };
        let rules: Vec<_> = self.rules.lock().iter().filter(is_match).cloned().collect();
        for rule in rules {
            rule.state.match_count.fetch_add(1, Ordering::Relaxed);
            rule.state.first_match.cancel();
            match rule.effect {
                Effect::Hold => rule.state.end.cancelled().await,
                Effect::Delay(duration) => sleep(duration).await,
                Effect::Fail => return false,
            }
            if rule.state.discards_held_messages.load(Ordering::Relaxed) {
                return false;
            }
        }
        true
    }
}
