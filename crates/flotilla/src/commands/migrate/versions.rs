//! Reads the version of a migration from its path.

use anyhow::{Context, Result};

/// Returns the number by which databases record the migration at `path`, which is in lower case. It must never
/// change for a path, or they would get the file again. It does not order subdirectories.
pub fn parse_version(path: &str) -> Result<i64> {
    if let Some((version, _)) = path.strip_prefix(['v', 'u']).and_then(|rest| rest.split_once("__"))
    {
        return version
            .parse()
            .ok()
            .with_context(|| format!("the version is {version}, expected one integer"));
    }
    // Diesel's directories start with a time, as in 2024-01-31-120000.
    let characters = path.chars().filter(|character| *character != '-' || !path.contains('/'));
    let digits: String = characters.take_while(char::is_ascii_digit).collect();
    digits
        .parse()
        .ok()
        .context("the name must start with a version number, as in 0001_users.sql or V1__users.sql")
}
