//! Reads a directory of versioned SQL files.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use flotilla_sqlite::lexer::{Lexer, split_statements};
use xxhash_rust::xxh3::xxh3_64;

pub struct Migration {
    pub version: i64,
    pub file_name: String,
    pub checksum: String,
    pub statements: Vec<String>,
}

/// Returns the `.sql` files of `directory`, in the order of their versions.
pub fn read_migrations(directory: &Path) -> Result<Vec<Migration>> {
    let describe_path = |path: &Path| format!("cannot use {}", path.display());
    let mut migrations = Vec::new();
    for entry in fs::read_dir(directory).with_context(|| describe_path(directory))? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("sql")) {
            migrations.push(read_migration(&path).with_context(|| describe_path(&path))?);
        }
    }
    ensure!(!migrations.is_empty(), "{} has no .sql file", directory.display());
    migrations.sort_by_key(|migration| migration.version);
    if let Some([first, second]) =
        migrations.windows(2).find(|pair| pair[0].version == pair[1].version)
    {
        bail!("{} and {} have the same version", first.file_name, second.file_name);
    }
    Ok(migrations)
}

fn read_migration(path: &Path) -> Result<Migration> {
    let file_name = path.file_name().unwrap_or_default().to_string_lossy().into_owned();
    let digits = file_name.split(|character: char| !character.is_ascii_digit()).next();
    let version = (digits.and_then(|digits| digits.parse().ok()))
        .context("the name must start with a version number, as in 0001_users.sql")?;
    let sql = fs::read_to_string(path)?;
    let statements: Vec<_> = split_statements(&sql).map(str::to_owned).collect();
    for statement in &statements {
        ensure!(
            !Lexer::new(statement).accept(&["BEGIN", "COMMIT", "END", "ROLLBACK"]),
            "remove {statement:.40}, since the command runs the files in a transaction of its own"
        );
    }
    // A checkout on Windows must have the same checksum.
    let checksum = format!("{:016x}", xxh3_64(sql.replace("\r\n", "\n").as_bytes()));
    Ok(Migration { version, file_name, checksum, statements })
}
