//! Tests of dumps, local files and the transfer service, against an owner in memory.

mod dump;
mod foreign_dumps;
mod local;
mod owner;
mod sample;
mod service;
mod stalled_disk;
