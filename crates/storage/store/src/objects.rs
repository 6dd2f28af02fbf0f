//! Reads and compare-and-swap writes of values in a stored format.

use std::ops::Range;

use bytes::Bytes;
use flotilla_format::{FormatError, StoredFormat};

use crate::{ObjectVersion, PutCondition, PutOutcome, Store, StoredObject};

/// An object that stored metadata refers to cannot be used.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ObjectError {
    #[error("object {0} is missing from the store")]
    Missing(String),
    #[error("object {0} is unreadable: {1}")]
    Unreadable(String, FormatError),
}

#[derive(Clone, Debug)]
pub struct Versioned<T> {
    pub value: T,
    pub version: ObjectVersion,
}

pub enum SwapOutcome<T> {
    Stored(Versioned<T>),
    /// See `PutOutcome::Superseded`.
    Superseded(Versioned<T>),
}

impl<T> SwapOutcome<T> {
    pub fn into_current(self) -> Versioned<T> {
        let (Self::Stored(current) | Self::Superseded(current)) = self;
        current
    }
}

pub fn decode_object<T: StoredFormat>(key: &str, bytes: &[u8]) -> Result<T, ObjectError> {
    T::decode(bytes).map_err(|error| ObjectError::Unreadable(key.to_owned(), error))
}

fn decode_versioned<T: StoredFormat>(
    key: &str,
    object: Option<StoredObject>,
) -> Result<Versioned<T>, ObjectError> {
    let object = object.ok_or_else(|| ObjectError::Missing(key.to_owned()))?;
    Ok(Versioned { value: decode_object(key, &object.bytes)?, version: object.version })
}

impl Store {
    pub async fn read_value<T: StoredFormat>(
        &self,
        key: &str,
    ) -> Result<Versioned<T>, ObjectError> {
        decode_versioned(key, self.get(key, None).await)
    }

    /// Like `read_value`, for an object of about `expected_size` bytes.
    pub async fn read_large_value<T: StoredFormat>(
        &self,
        key: &str,
        expected_size: u64,
    ) -> Result<T, ObjectError> {
        Ok(decode_versioned(key, self.get_sized(key, None, expected_size).await)?.value)
    }

    /// Returns exactly the bytes `range` of the object.
    pub async fn read_range(&self, key: &str, range: Range<u64>) -> Result<Bytes, ObjectError> {
        let object = self.get(key, Some(range.clone())).await;
        let bytes = object.ok_or_else(|| ObjectError::Missing(key.to_owned()))?.bytes;
        if bytes.len() as u64 != range.end - range.start {
            let cause = FormatError::Corrupt(format!("it does not contain bytes {range:?}"));
            return Err(ObjectError::Unreadable(key.to_owned(), cause));
        }
        Ok(bytes)
    }

    /// Replaces version `expected` of the object, or creates the object if `expected` is `None`.
    pub async fn swap_value<T: StoredFormat>(
        &self,
        key: &str,
        expected: Option<&ObjectVersion>,
        value: T,
    ) -> Result<SwapOutcome<T>, ObjectError> {
        let condition = expected.cloned().map_or(PutCondition::Absent, PutCondition::Matches);
        match self.put_if(key, value.encode(), condition).await {
            PutOutcome::Stored(version) => Ok(SwapOutcome::Stored(Versioned { value, version })),
            PutOutcome::Superseded(object) => {
                decode_versioned(key, object).map(SwapOutcome::Superseded)
            }
        }
    }
}
