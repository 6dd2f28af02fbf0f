//! Diffs that are combined, and stored in a layer.

use flotilla_format::{Epoch, LayerBuilder, PackId, PageDiff};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const PAGE_BYTES: usize = 2048;

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn combined_diffs_have_the_effect_of_their_sequence(
        base in prop::collection::vec(any::<u8>(), PAGE_BYTES),
        edits in prop::collection::vec((0..PAGE_BYTES, 0..1100usize, any::<u8>()), 1..12),
        position: usize,
    ) {
        let mut page = base.clone();
        let mut combined = PageDiff::compute(1, Some(&base), &base);
        for (start, length, byte) in edits {
            let previous = page.clone();
            page[start..(start + length).min(PAGE_BYTES)].fill(byte);
            combined = combined.combine_with(&PageDiff::compute(1, Some(&previous), &page))?;
        }
        prop_assert!(combined.get_size() <= PAGE_BYTES + 4);

        let (mut builder, mut pack) = (LayerBuilder::default(), Vec::new());
        builder.add_diff(&combined);
        let layer = builder.finish(0, PackId { epoch: Epoch(1), id: 1 }, &mut pack);
        let entry = layer.decode_index(&pack[..layer.index_length as usize])?.0[0];
        prop_assert!(entry.is_diff());
        let encoded = &mut pack[entry.get_range(&layer)];
        let mut replayed = base;
        entry.decode_diff(encoded)?.apply(&mut replayed)?;
        prop_assert_eq!(replayed, page);
        encoded[position % encoded.len()] ^= 1;
        prop_assert!(entry.decode_diff(encoded).is_err());
    }
}
