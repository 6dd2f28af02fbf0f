//! One replacement in SQLite's source.

/// Replaces the first `target` that follows `anchor` in the same definition.
pub struct Patch {
    /// Occurs once in the source.
    pub anchor: &'static str,
    pub target: &'static str,
    /// `$0` stands for `target`.
    pub replacement: &'static str,
}

pub const fn patch(anchor: &'static str, target: &'static str, replacement: &'static str) -> Patch {
    Patch { anchor, target, replacement }
}

/// Replaces `target`, which occurs once in the source.
pub const fn patch_unique(target: &'static str, replacement: &'static str) -> Patch {
    patch(target, target, replacement)
}

/// Panics if the source differs from what `patch` expects, as it may after an upgrade of SQLite.
pub fn apply_patch(source: &mut String, patch: &Patch) {
    let Patch { anchor, target, replacement } = patch;
    let anchors: Vec<_> = source.match_indices(anchor).map(|(offset, _)| offset).collect();
    let [anchor_offset] = anchors[..] else {
        panic!("anchor {anchor:?} occurs {} times in sqlite3.c, expected once", anchors.len());
    };
    // The definition that contains the anchor ends at the next brace in the first column.
    let definition = source[anchor_offset..].split("\n}").next().unwrap_or_default();
    let Some(offset) = definition.find(target) else {
        panic!("target {target:?} does not follow anchor {anchor:?} in sqlite3.c");
    };
    let start = anchor_offset + offset;
    source.replace_range(start..start + target.len(), &replacement.replace("$0", target));
}
