//! The check of a database that was restored to an earlier time.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::{Entry, History};

/// Describes a restored database in one text value, for `check_earlier_state`.
pub const EARLIER_STATE_SQL: &str = "SELECT (SELECT * FROM pragma_integrity_check) || ' ' || \
    (SELECT count(*) FROM payloads LEFT JOIN entries USING (position) \
     WHERE payloads.write_id IS NOT entries.write_id OR length(body) != byte_count) || ' ' || \
    (SELECT json_group_array(json_array(generation, position, write_id, digest) ORDER BY position) FROM entries)";

/// Requires that `description` is a state of `database`, which was never deleted, at one of the elapsed `times`: a
/// prefix of its list with each entry that a client had received before, and with no write that was sent later.
pub fn check_earlier_state(
    history: &History,
    database: usize,
    times: RangeInclusive<Duration>,
    description: &str,
) -> Result<(), String> {
    let entries = parse_entries(description)
        .ok_or_else(|| format!("the restored database is damaged: {description:.200}"))?;
    let is_chain = entries
        .first()
        .is_some_and(|first| *first == Entry::new_first(first.generation))
        && entries.windows(2).all(|pair| pair[0].compute_successor(pair[1].write_id) == pair[1]);
    if !is_chain {
        return Err(format!("the restored entries are no prefix of a list: {description:.200}"));
    }
    for operation in history.operations.iter().filter(|operation| operation.database == database) {
        for entry in operation.iter_entries() {
            match entries.get(entry.position as usize) {
                Some(restored) if restored != entry => {
                    return Err(format!(
                        "{operation} returned {entry}, but {restored} is restored"
                    ));
                }
                None if operation.completed.elapsed_time < *times.start() => {
                    return Err(format!("the state at {times:?} lacks {entry} of {operation}"));
                }
                _ => {}
            }
        }
        let is_own = |entry: &&Entry| {
            operation.transactions.iter().any(|own| own.write_ids.contains(&entry.write_id))
        };
        if operation.invoked.elapsed_time > *times.end()
            && let Some(entry) = entries.iter().find(is_own)
        {
            return Err(format!("the state at {times:?} has {entry} of {operation}"));
        }
    }
    Ok(())
}

fn parse_entries(description: &str) -> Option<Vec<Entry>> {
    let rows: Vec<[u64; 4]> = serde_json::from_str(description.strip_prefix("ok 0 ")?).ok()?;
    let create_entry = |[generation, position, write_id, digest]: [u64; 4]| Entry {
        generation,
        position,
        write_id,
        digest,
    };
    Some(rows.into_iter().map(create_entry).collect())
}
