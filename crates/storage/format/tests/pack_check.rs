//! Property tests of the check of a whole pack.

use flotilla_format::archive::find_damaged_ranges;
use flotilla_format::{CatalogBlock, Epoch, LayerBuilder, LayerRef, PackId, StoredFormat};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const PAGE_SIZE: usize = 512;

/// A catalog block follows each layer.
fn create_pack(layers: &[Vec<Vec<u8>>]) -> (Vec<u8>, Vec<LayerRef>) {
    let (mut pack, mut references) = (Vec::new(), Vec::new());
    for patterns in layers {
        let mut builder = LayerBuilder::default();
        for (page_number, pattern) in (1..).zip(patterns) {
            builder.add_page(page_number, &pattern.repeat(PAGE_SIZE)[..PAGE_SIZE]);
        }
        references.push(builder.finish(0, PackId { epoch: Epoch(1), id: 2 }, &mut pack));
        pack.extend_from_slice(&CatalogBlock(Vec::new()).encode());
    }
    (pack, references)
}

fn is_readable(pack: &[u8], layer: &LayerRef) -> bool {
    let bytes = &pack[layer.offset as usize..][..layer.length as usize];
    layer.decode_index(&bytes[..layer.index_length as usize]).is_ok_and(|index| {
        index
            .0
            .iter()
            .all(|page| page.decode(&bytes[page.get_range(layer)], PAGE_SIZE as u32).is_ok())
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn each_unreadable_layer_is_in_a_damaged_range(
        layers in prop::collection::vec(
            prop::collection::vec(prop::collection::vec(any::<u8>(), 1..2 * PAGE_SIZE), 1..4),
            1..4,
        ),
        offset: usize,
        mask in 1..=u8::MAX,
    ) {
        let (mut pack, references) = create_pack(&layers);
        prop_assert_eq!(find_damaged_ranges(&pack), []);
        let offset = offset % pack.len();
        pack[offset] ^= mask;
        let ranges = find_damaged_ranges(&pack);
        prop_assert!(ranges.iter().all(|range| range.contains(&(offset as u64))), "{ranges:?}");
        prop_assert!(!ranges.is_empty() || references.iter().all(|layer| is_readable(&pack, layer)));
    }

    #[test]
    fn arbitrary_bytes_are_damaged(bytes in prop::collection::vec(any::<u8>(), 1..200), kind: bool) {
        let pack = [&(if kind { *b"FLOTLAYR\x02\0" } else { *b"FLOTCATB\x04\0" })[..], &bytes].concat();
        prop_assert_eq!(find_damaged_ranges(&pack).pop(), Some(0..pack.len() as u64));
    }
}
