//! Tests of the command line against a cluster of real processes.

mod admin;
mod archive;
mod bucket;
mod bucket_beside_writes;
mod check;
mod damage_fixture;
mod fixture;
mod fixture_v4;
mod foreign_files;
mod harness;
mod history;
mod migrate;
mod migration_baseline;
mod migration_formats;
mod pipelines;
mod proxy;
mod repair;
mod repair_beside_nodes;
mod replicas;
mod restored_bucket;
mod shell;
mod status;
mod top;
mod transfer;
mod vector_exports;
mod verify;
