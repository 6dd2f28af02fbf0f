//! Checksums that a byte order mark, line endings and final newlines do not change.

use xxhash_rust::xxh3::xxh3_64;

/// Returns the checksum to record for `sql`, followed by those that earlier releases recorded for its other forms.
pub fn compute_checksums(sql: &str) -> Vec<String> {
    let normalized = sql.replace("\r\n", "\n");
    let content = normalized.trim_end_matches('\n');
    let mut checksums = Vec::new();
    for ending in ["\n", "", "\n\n", &normalized[content.len()..]] {
        for byte_order_mark in ["", "\u{feff}"] {
            for line_ending in ["\n", "\r"] {
                let form = [byte_order_mark, content, ending].concat().replace('\n', line_ending);
                checksums.push(format!("{:016x}", xxh3_64(form.as_bytes())));
            }
        }
    }
    checksums
}
