//! Compiles SQLite with our options, `patches.rs`, `corrections.rs` and `extension.c` (journal/sqlite-build.md).
//!
//! The source is the amalgamation of `libsqlite3-sys`. That crate compiles its own copy, which the linker
//! never loads: this library precedes it and defines the same symbols.

mod corrections;
mod patch;
mod patches;

use std::path::PathBuf;
use std::{env, fs};

use corrections::CORRECTIONS;
use patch::apply_patch;
use patches::PATCHES;

const OPTIONS: &[&str] = &[
    "SQLITE_DEFAULT_FOREIGN_KEYS",
    "SQLITE_ENABLE_API_ARMOR",
    "SQLITE_ENABLE_COLUMN_METADATA",
    "SQLITE_ENABLE_DBSTAT_VTAB",
    "SQLITE_ENABLE_FTS3",
    "SQLITE_ENABLE_FTS3_PARENTHESIS",
    "SQLITE_ENABLE_FTS5",
    "SQLITE_ENABLE_MATH_FUNCTIONS",
    "SQLITE_ENABLE_RTREE",
    "SQLITE_ENABLE_STAT4",
    "SQLITE_OMIT_LOAD_EXTENSION",
    "SQLITE_SOUNDEX",
    "SQLITE_USE_URI",
    "HAVE_ISNAN",
    "HAVE_USLEEP",
    // Each of these removes a mutex from a frequent call.
    "HAVE_LOCALTIME_R",
    "SQLITE_DISABLE_PAGECACHE_OVERFLOW_STATS",
    "SQLITE_OMIT_SHARED_CACHE",
];

fn main() {
    let get_path =
        |name| PathBuf::from(env::var_os(name).unwrap_or_else(|| panic!("{name} is not set")));
    let source_path = get_path("DEP_SQLITE3_INCLUDE").join("sqlite3.c");
    let output_directory = get_path("OUT_DIR");
    println!("cargo::rerun-if-changed=build");
    println!("cargo::rerun-if-changed={}", source_path.display());

    let mut source = fs::read_to_string(&source_path).expect("cannot read sqlite3.c");
    PATCHES
        .iter()
        .chain(CORRECTIONS.iter().copied().flatten())
        .for_each(|patch| apply_patch(&mut source, patch));
    fs::write(output_directory.join("sqlite3.c"), source).expect("cannot write sqlite3.c");

    let mut build = cc::Build::new();
    for option in OPTIONS {
        build.define(option, "1");
    }
    build.file("build/extension.c").include(output_directory);
    build
        .flag_if_supported("-mprfchw")
        .opt_level(2)
        .debug(false)
        .warnings(false)
        .compile("flotilla_sqlite3");
}
