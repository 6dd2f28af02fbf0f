//! Tests of the command line against a cluster of real processes.

mod admin;
mod bucket;
mod fixture;
mod harness;
mod migrate;
mod repair;
mod shell;
mod top;
mod transfer;
