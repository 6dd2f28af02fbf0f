//! Reads a directory of migrations. No file that may be a migration is skipped.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use flotilla_transfer::read_text;
use serde::Deserialize;
use walkdir::WalkDir;

use super::checksum::compute_checksums;
use super::directives::extract_up_statements;
use super::down_sections::DOWN_WORDS;
use super::order::{have_equal_widths, sort_migrations};
use super::steps::{Step, build_steps};
use super::versions::parse_version;

const DRIZZLE_JOURNAL_PATH: &str = "meta/_journal.json";
/// Notes, metadata and editors' backups. Any other file with a version may be a program that migrates.
const IGNORED_SUFFIXES: &[&str] = &[".bak", ".json", ".md", ".orig", ".toml", ".txt", "~"];

pub struct Migration {
    pub version: i64,
    /// Relative to the directory.
    pub path: String,
    /// The first is recorded, and all are accepted.
    pub checksums: Vec<String>,
    /// An error matters only if a database lacks the migration.
    pub steps: Result<Vec<Step>>,
}

enum FileKind {
    Up(i64),
    /// A file that reverts a migration, or has a version and one of `IGNORED_SUFFIXES`.
    Companion(i64),
    Unrelated,
}

/// Returns the migrations in the order in which they run.
pub fn read_migrations(directory: &Path) -> Result<Vec<Migration>> {
    let (mut migrations, mut companions) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    let journal_path = directory.join(DRIZZLE_JOURNAL_PATH);
    let has_journal = journal_path.exists();
    let entries = WalkDir::new(directory).min_depth(1).follow_links(true).sort_by_file_name();
    for entry in entries
        .into_iter()
        .filter_entry(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."))
    {
        let entry = entry.with_context(|| format!("cannot use {}", directory.display()))?;
        if entry.file_type().is_dir() {
            continue;
        }
        let path = entry.path().strip_prefix(directory)?.to_string_lossy().into_owned();
        let describe_file = || format!("cannot use {}", entry.path().display());
        match classify_file(&path).with_context(describe_file)? {
            FileKind::Up(version) => {
                let migration = read_migration(directory, &path, version, has_journal)
                    .with_context(describe_file)?;
                let siblings = migrations.entry(version).or_default();
                if let Some(other) =
                    siblings.iter().find(|other| !may_share_version(other, &migration))
                {
                    bail!(
                        "{} and {path} have the same version, {version}; renumber the one that no database has",
                        other.path
                    );
                }
                siblings.push(migration);
            }
            FileKind::Companion(version) => companions.push((version, path)),
            FileKind::Unrelated => {}
        }
    }
    for (version, path) in companions {
        ensure!(
            migrations.contains_key(&version),
            "cannot use {path}: version {version} has no .sql file that migrates up"
        );
    }
    ensure!(!migrations.is_empty(), "{} is not a directory with a .sql file", directory.display());
    let mut migrations: Vec<_> = migrations.into_values().flatten().collect();
    sort_migrations(&mut migrations);
    if has_journal {
        check_journal(&journal_path, &migrations)
            .with_context(|| format!("cannot use {}", journal_path.display()))?;
    }
    Ok(migrations)
}

/// Wrangler identifies a file by its name, so two branches can use one number. But a copy, a variant for
/// another dialect, or a file that reverts the other must not run beside it.
fn may_share_version(first: &Migration, second: &Migration) -> bool {
    let may_be_sibling = |path: &str| {
        let mut words = path.split(|character: char| !character.is_alphanumeric());
        path.ends_with(".up.sql") || !words.any(|word| DOWN_WORDS.contains(&word))
    };
    let paths = [first, second].map(|migration| migration.path.to_ascii_lowercase());
    let [first_stem, second_stem] = paths.each_ref().map(|path| {
        path.trim_start_matches(|character: char| !character.is_alphabetic()).split('.').next()
    });
    paths.iter().all(|path| !path.contains('/') && !path.starts_with('v') && may_be_sibling(path))
        && first_stem != second_stem
        && first.checksums[0] != second.checksums[0]
        && have_equal_widths(&first.path, &second.path)
}

fn classify_file(path: &str) -> Result<FileKind> {
    let path = path.to_ascii_lowercase();
    ensure!(!path.ends_with(".sql.conf"), "Flyway's script configuration is not supported");
    let version = parse_version(&path);
    let Some(stem) = path.strip_suffix(".sql") else {
        ensure!(
            IGNORED_SUFFIXES.iter().any(|suffix| path.ends_with(suffix))
                || version.is_err() && !has_flyway_name(&path),
            "its name has a version, but only .sql files can run; move it out of the directory"
        );
        return Ok(version.map_or(FileKind::Unrelated, FileKind::Companion));
    };
    let is_up = match stem.split_once('/') {
        Some((_, "migration" | "up")) => true,
        Some((_, "down")) => false,
        Some(_) => bail!("a subdirectory can have only migration.sql or up.sql, and down.sql"),
        None => {
            !stem.starts_with('u')
                && !stem.split('.').any(|part| matches!(part, "down" | "rollback" | "undo"))
        }
    };
    version.map(if is_up { FileKind::Up } else { FileKind::Companion })
}

/// Returns whether the file name of `path`, in lower case, is one such as `v1_1__users.java` or `r__views.java`.
fn has_flyway_name(path: &str) -> bool {
    let name = path.rsplit_once('/').map_or(path, |(_, name)| name);
    name.split_once("__").is_some_and(|(prefix, _)| {
        matches!(prefix.as_bytes(), [b'r'] | [b'b' | b'u' | b'v', b'0'..=b'9', ..])
    })
}

fn read_migration(
    directory: &Path,
    path: &str,
    version: i64,
    has_journal: bool,
) -> Result<Migration> {
    let is_declared_up = has_journal
        || path.contains('/')
        || path.starts_with(['V', 'v'])
        || path.to_ascii_lowercase().ends_with(".up.sql");
    let sql = read_text(fs::File::open(directory.join(path))?)?;
    let parse_steps = || {
        ensure!(!sql.contains('\0'), "it contains a NUL byte; save it as UTF-8");
        ensure!(
            !(path.starts_with(['V', 'v']) && sql.contains("${")),
            "Flyway's placeholders are not supported"
        );
        check_direction(path)?;
        // `read_text` keeps CRLF after a first line with LF, which the checksum does not distinguish.
        build_steps(&extract_up_statements(&sql.replace("\r\n", "\n"), is_declared_up)?)
    };
    Ok(Migration {
        version,
        path: path.to_owned(),
        checksums: compute_checksums(&sql),
        steps: parse_steps(),
    })
}

/// Refuses a name such as `2_scale_down.sql`, which may or may not revert a migration. Flyway's `V` means up.
fn check_direction(path: &str) -> Result<()> {
    let stem = &path[..path.len() - ".sql".len()];
    let last_word = stem.rsplit(['_', '-', ' ']).next().unwrap_or(stem).to_ascii_lowercase();
    ensure!(
        path.starts_with(['V', 'v']) || !DOWN_WORDS.contains(&&*last_word),
        "its name is ambiguous; rename it to {stem}.up.sql to run it, or to {stem}.down.sql"
    );
    Ok(())
}

/// Drizzle applies exactly the files that its journal lists, in that order.
fn check_journal(path: &Path, migrations: &[Migration]) -> Result<()> {
    #[derive(Deserialize)]
    struct Journal {
        entries: Vec<Entry>,
    }
    #[derive(Deserialize)]
    struct Entry {
        tag: String,
    }

    let journal: Journal = serde_json::from_str(&read_text(fs::File::open(path)?)?)?;
    let order: Vec<_> = journal.entries.into_iter().map(|entry| entry.tag + ".sql").collect();
    let listed: BTreeSet<_> = order.iter().collect();
    let present = migrations.iter().map(|migration| &migration.path).collect();
    match listed.symmetric_difference(&present).next() {
        Some(path) if listed.contains(path) => bail!("it lists {path}, which is missing"),
        Some(path) => bail!("it does not list {path}"),
        None => {}
    }
    for (path, Migration { path: expected, .. }) in order.iter().zip(migrations) {
        ensure!(path == expected, "it lists {path} before {expected}, which has a lower version");
    }
    Ok(())
}
