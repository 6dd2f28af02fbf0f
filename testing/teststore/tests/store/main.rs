//! Tests the store through `object_store`'s S3 client.

mod distributed;
mod durability;
mod faults;
mod latency;
mod protocol;
mod support;
