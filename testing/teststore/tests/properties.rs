//! Compares paginated listings and ranges with direct definitions, on seeded random inputs.

use std::collections::BTreeSet;

use flotilla_teststore::object_map::{
    ByteRange, Condition, ListQuery, Metadata, Object, ObjectMap, merge_listings,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn merged_pages_contain_each_name_once(
        keys in prop::collection::btree_set("[aé./]{1,5}", 0..60),
        prefix in "[aé/]{0,2}",
        delimiter in prop::option::of(Just('/')),
        limit in 1..6usize,
    ) {
        let mut maps: [ObjectMap<()>; 3] = Default::default();
        for (index, key) in keys.iter().enumerate() {
            let object = Object { metadata: Metadata::from_content(b"", 0), content: () };
            maps[index % 3].put(key, object, &Condition::Absent).unwrap();
        }
        let expected: BTreeSet<String> = keys
            .iter()
            .filter_map(|key| key.strip_prefix(&prefix))
            .map(|suffix| match suffix.split_once('/') {
                Some((directory, _)) if delimiter.is_some() => format!("{prefix}{directory}/"),
                _ => format!("{prefix}{suffix}"),
            })
            .collect();

        let mut query = ListQuery { prefix, delimiter, start_after: String::new(), limit: Some(limit) };
        let mut listed = Vec::new();
        loop {
            let page = merge_listings(maps.iter().map(|map| map.list(&query)), query.limit);
            prop_assert!(page.len() <= limit);
            let Some(last_entry) = page.last() else { break };
            query.start_after = last_entry.name.clone();
            listed.extend(page.into_iter().map(|entry| entry.name));
        }
        prop_assert_eq!(listed, Vec::from_iter(expected));
    }

    #[test]
    fn range_selects_the_offsets_inside_the_object(start in 0..20u64, end in 0..20u64, size in 0..20u64) {
        let expected: Vec<u64> = (0..size).filter(|offset| (start..end).contains(offset)).collect();
        let resolved = ByteRange::Bounded(start..end).resolve(size).ok().map(Vec::from_iter);
        prop_assert_eq!(resolved, (!expected.is_empty()).then_some(expected));
    }
}
