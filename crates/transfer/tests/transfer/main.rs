//! Tests of dumps, local files and the transfer service, against an owner in memory.

mod dump;
mod local;
mod owner;
mod sample;
mod service;
