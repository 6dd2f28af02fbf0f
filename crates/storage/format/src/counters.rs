//! The counters that order records, batches and owners. They are distinct types, encoded as a `u64`.

use std::fmt;
use std::ops::{Add, AddAssign, Sub};

use serde::{Deserialize, Serialize};

macro_rules! define_counter {
    ($(#[$documentation:meta])* $name:ident) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub u64);

        impl $name {
            pub const ZERO: Self = Self(0);

            /// For a value from the store or a peer, which may be the maximum.
            pub fn saturating_add(self, count: u64) -> Self {
                Self(self.0.saturating_add(count))
            }

            pub fn get_previous(self) -> Option<Self> {
                self.0.checked_sub(1).map(Self)
            }

            /// Returns `self - base`, or `None` if `base` is higher.
            pub fn get_offset_from(self, base: Self) -> Option<u64> {
                self.0.checked_sub(base.0)
            }

            /// Returns the values from `self` up to `end`, which is excluded.
            pub fn iterate_until(self, end: Self) -> impl DoubleEndedIterator<Item = Self> + Clone {
                (self.0..end.0).map(Self)
            }

            /// Returns `self` and all later values.
            pub fn iterate_upward(self) -> impl Iterator<Item = Self> {
                (self.0..).map(Self)
            }
        }

        impl Add<u64> for $name {
            type Output = Self;

            fn add(self, count: u64) -> Self {
                Self(self.0 + count)
            }
        }

        impl AddAssign<u64> for $name {
            fn add_assign(&mut self, count: u64) {
                self.0 += count;
            }
        }

        impl Sub<u64> for $name {
            type Output = Self;

            fn sub(self, count: u64) -> Self {
                Self(self.0 - count)
            }
        }

        impl Sub for $name {
            type Output = u64;

            fn sub(self, base: Self) -> u64 {
                self.0 - base.0
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, formatter)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(&self.0, formatter)
            }
        }
    };
}

define_counter! {
    /// The position of a record in an incarnation's log, counted from 1.
    Lsn
}
define_counter! {
    /// The position of a batch in an incarnation's log, counted from 0.
    Slot
}
define_counter! {
    /// The position of a record in a shard's history, counted from 1, across all owners.
    Sequence
}
define_counter! {
    /// The number of times that a shard has been claimed.
    Epoch
}
