use flotilla_format::{
    DatabaseId, Epoch, PackId, Receipt, ReceiptBlock, ReceiptFileBuilder, ReceiptIndex, ReceiptKey,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

fn create_receipt(index: usize, response_bytes: usize) -> Receipt {
    let key = ReceiptKey::Client { database_id: DatabaseId(7), key: format!("key-{index}") };
    let response = vec![index as u8; response_bytes].into();
    Receipt { key, request_hash: 1, unix_time_ms: 2, response }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 64, ..ProptestConfig::default() })]

    /// The few distinct fingerprints make equal ones span blocks.
    #[test]
    fn index_finds_exactly_the_receipts_with_a_fingerprint(
        mut entries in prop::collection::vec((0..20_u32, 0..40_000_usize), 1..60),
        damaged_index: prop::sample::Index,
    ) {
        entries.sort_unstable();
        let receipts: Vec<_> =
            entries.iter().enumerate().map(|(index, entry)| create_receipt(index, entry.1)).collect();
        let mut builder = ReceiptFileBuilder::default();
        for ((fingerprint, _), receipt) in entries.iter().zip(&receipts) {
            builder.add_receipt(fingerprint * 0x0100_00ff, receipt);
        }
        let (bytes, index, file) = builder.finish(PackId { epoch: Epoch(1), id: 2 });
        let mut index_bytes = bytes[file.index_offset as usize..file.length as usize].to_vec();
        prop_assert_eq!(&ReceiptIndex::decode_for_file(&index_bytes, &file).unwrap(), &index);
        for fingerprint in 0..21 {
            let read_block = |range: std::ops::Range<u64>| {
                ReceiptBlock::decode_receipts(&bytes[range.start as usize..range.end as usize]).unwrap()
            };
            let found: Vec<_> = index.find_blocks(fingerprint * 0x0100_00ff).flat_map(read_block).collect();
            let matches = entries.iter().zip(&receipts).filter(|(entry, _)| entry.0 == fingerprint);
            let expected: Vec<_> = matches.map(|(_, receipt)| receipt).collect();
            prop_assert!(expected.iter().all(|receipt| found.contains(receipt)));
            prop_assert_eq!(found.is_empty(), expected.is_empty());
        }
        *damaged_index.get_mut(&mut index_bytes) ^= 1;
        prop_assert!(ReceiptIndex::decode_for_file(&index_bytes, &file).is_err());
    }
}
