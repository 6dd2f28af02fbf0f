//! Tests of the command line against a cluster of real processes.

mod admin;
mod bucket;
mod damage_fixture;
mod fixture;
mod harness;
mod migrate;
mod repair;
mod repair_beside_nodes;
mod shell;
mod top;
mod transfer;
mod vector_exports;
mod verify;
