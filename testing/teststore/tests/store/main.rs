//! Tests the store through `object_store`'s S3 client.

mod distributed;
mod durability;
mod faults;
mod latency;
mod limits;
mod protocol;
mod support;
