//! Finds the objects of a `HistoryIndex`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use flotilla_format::{FormatError, HistoryIndex, HistoryObject, HistoryRef};
use flotilla_store::{ObjectError, Store, decode_object};
use parking_lot::Mutex;

/// A key, and a range unless it is the whole object.
type ObjectLocation = (String, Option<Range<u64>>);
type Reference<O> = HistoryRef<<O as HistoryObject>::Target>;

/// The objects between it and the previous reference of its index are out of reach too.
pub struct UnreadableObject<T> {
    pub reference: HistoryRef<T>,
    pub error: ObjectError,
}

impl<T> From<UnreadableObject<T>> for ObjectError {
    fn from(object: UnreadableObject<T>) -> Self {
        object.error
    }
}

/// It keeps the objects that it has read, so consecutive searches read each once.
pub struct HistorySearch<O: HistoryObject> {
    store: Store,
    locate_object: Box<dyn Fn(O::Target) -> ObjectLocation + Send + Sync>,
    objects: Mutex<BTreeMap<u64, Arc<O>>>,
}

impl<O: HistoryObject> HistorySearch<O> {
    pub fn new(
        store: Store,
        locate_object: impl Fn(O::Target) -> ObjectLocation + Send + Sync + 'static,
    ) -> Self {
        Self { store, locate_object: Box::new(locate_object), objects: Mutex::default() }
    }

    pub async fn read_object(&self, reference: Reference<O>) -> Result<Arc<O>, ObjectError> {
        if let Some(object) = self.objects.lock().get(&reference.number) {
            return Ok(object.clone());
        }
        let (key, range) = (self.locate_object)(reference.target);
        let stored =
            self.store.get(&key, range).await.ok_or_else(|| ObjectError::Missing(key.clone()))?;
        let object = Arc::new(decode_object::<O>(&key, &stored.bytes)?);
        // It also ends every search, since each read then leads to lower numbers.
        let previous = object.get_previous_index().get_references();
        let last_number = previous.last().map_or(0, |last| last.number);
        if Some(last_number) != reference.number.checked_sub(1)
            || !previous.is_sorted_by(|left, right| left.number < right.number)
        {
            let cause = format!("it is not object {} of its history", reference.number);
            return Err(ObjectError::Unreadable(key, FormatError::Corrupt(cause)));
        }
        self.objects.lock().insert(reference.number, object.clone());
        Ok(object)
    }

    /// Returns the first object whose reference `is_match`, which must hold for all later ones too.
    pub async fn find_first(
        &self,
        index: &HistoryIndex<O::Target>,
        is_match: impl Fn(&Reference<O>) -> bool,
    ) -> Result<Option<(Reference<O>, Arc<O>)>, UnreadableObject<O::Target>> {
        let find_match =
            |index: &HistoryIndex<_>| index.get_references().iter().copied().find(&is_match);
        let (mut found, mut candidate) = (None, find_match(index));
        while let Some(reference) = candidate {
            let object = self.read_object(reference).await;
            let object = object.map_err(|error| UnreadableObject { reference, error })?;
            candidate = find_match(object.get_previous_index());
            found = Some((reference, object));
        }
        Ok(found)
    }

    /// Returns the first object after `last_number` that ends after `start_time_ms`, or the unreadable one that hides
    /// it. It advances `last_number` to that, and frees the earlier objects.
    pub async fn read_next(
        &self,
        index: &HistoryIndex<O::Target>,
        last_number: &mut u64,
        start_time_ms: u64,
    ) -> Option<(Reference<O>, Result<Arc<O>, ObjectError>)> {
        let number = *last_number;
        self.objects.lock().retain(|kept, _| *kept >= number);
        let is_match =
            |next: &Reference<O>| next.number > number && next.end_time_ms > start_time_ms;
        let (reference, result) = match self.find_first(index, is_match).await {
            Ok(found) => found.map(|(reference, object)| (reference, Ok(object)))?,
            Err(UnreadableObject { reference, error }) => (reference, Err(error)),
        };
        *last_number = reference.number;
        Some((reference, result))
    }
}

/// Visits each object once after it has expired, from the oldest on. It needs no stored position: a new cursor skips
/// the deleted objects with a few reads.
#[derive(Clone, Copy, Default)]
pub struct HistoryCursor {
    last_number: u64,
    /// That of the next object, or earlier.
    next_end_time_ms: u64,
}

impl HistoryCursor {
    /// Returns whether an object that has not been visited may end by `start_time_ms`. It reads nothing.
    pub fn may_have_expired<T: Copy>(&self, index: &HistoryIndex<T>, start_time_ms: u64) -> bool {
        index.get_references().last().is_some_and(|last| last.number > self.last_number)
            && self.next_end_time_ms <= start_time_ms
    }

    /// Returns the next object if it ends by `start_time_ms`. It skips unreadable ones once they have expired.
    pub async fn take_expired<O: HistoryObject>(
        &mut self,
        search: &HistorySearch<O>,
        index: &HistoryIndex<O::Target>,
        start_time_ms: u64,
    ) -> Option<(Reference<O>, Arc<O>)> {
        while self.may_have_expired(index, start_time_ms) {
            let mut number = self.last_number;
            let (reference, object) = search.read_next(index, &mut number, 0).await?;
            self.next_end_time_ms = reference.end_time_ms;
            if reference.end_time_ms <= start_time_ms {
                self.last_number = reference.number;
                if let Ok(object) = object {
                    return Some((reference, object));
                }
            } else if let Err(error) = object {
                tracing::warn!(%error, "a part of the history cannot be read");
            }
        }
        None
    }
}
