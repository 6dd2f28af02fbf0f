//! Golden files for every stored format, and property tests for every decoder.

use std::fmt::Debug;
use std::path::PathBuf;

use bytes::Bytes;
use flotilla_format::*;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use xxhash_rust::xxh3::xxh3_64;

const INCARNATION: IncarnationId = IncarnationId(0x0123_4567_89ab_cdef);
const DATABASE: DatabaseId = DatabaseId(0x0011_2233_4455_6677_8899_aabb_ccdd_eeff);
const PACK: PackId = PackId { epoch: Epoch(3), id: 0xfeed };
const SETTINGS: DatabaseSettings = DatabaseSettings {
    max_size_bytes: 1 << 30,
    token_generation: 2,
    tokens_valid_from_ms: 1234,
    restrictions: flotilla_format::Restrictions {
        block_reads: false,
        block_writes: false,
        delete_protection: false,
        max_requests_per_second: 0,
        statement_timeout_ms: 0,
    },
};
const PAGE_SIZE: u32 = 512;

fn create_generation() -> Generation {
    let log_buckets = vec![LogBucketId(1)];
    Generation {
        number: 7,
        nonce: u64::MAX,
        main_name: "s3://main/a".into(),
        log_buckets,
        copy_time: 0,
    }
}

fn create_page(seed: u8, period: usize) -> Vec<u8> {
    (0..PAGE_SIZE as usize).map(|index| xxh3_64(&[seed, (index % period) as u8]) as u8).collect()
}

fn create_layer(pages: &[(u32, Vec<u8>)]) -> (LayerRef, Vec<u8>) {
    let (mut builder, mut bytes) = (LayerBuilder::default(), Vec::new());
    pages.iter().for_each(|(page_number, page)| builder.add_page(*page_number, page));
    (builder.finish(0, PACK, &mut bytes), bytes)
}

fn read_layer(layer: &LayerRef, bytes: &[u8]) -> Result<Vec<(u32, Vec<u8>)>, FormatError> {
    let index = layer.decode_index(&bytes[..layer.index_length as usize])?;
    let read_page = |page: &LayerPage| {
        Ok((page.page_number, page.decode(&bytes[page.get_range(layer)], PAGE_SIZE)?.to_vec()))
    };
    index.0.iter().map(read_page).collect()
}

fn read_segment(bytes: &[u8], index_length: u32) -> Vec<LogEntry> {
    let index = SegmentIndex::decode(&bytes[..index_length as usize]).unwrap();
    let sections = index.locate_sections(INCARNATION, SegmentRef { id: 1, index_length });
    let read_section = |(shard, section): (ShardId, SectionRef)| {
        let range = section.get_range();
        let entries = Section::decode(&bytes[range.start as usize..range.end as usize]).unwrap().0;
        assert!(entries.iter().all(|entry| entry.shard == shard));
        assert_eq!(entries.last().unwrap().sequence, section.last_sequence);
        entries
    };
    sections.flat_map(read_section).collect()
}

fn create_sample_pages() -> Vec<(u32, Vec<u8>)> {
    vec![(1, create_page(1, 4)), (7, create_page(2, 255))]
}

fn create_receipts() -> Vec<Receipt> {
    let keys = [
        ReceiptKey::Forwarded { sender: INCARNATION, request_id: 9 },
        ReceiptKey::Client { database_id: DATABASE, key: "order-17".to_owned() },
    ];
    let response = Bytes::from_static(b"{}");
    keys.map(|key| Receipt { key, request_hash: 5, unix_time_ms: 6, response: response.clone() })
        .into()
}

fn create_records() -> Vec<Record> {
    let layers = vec![create_layer(&create_sample_pages()).0];
    let (base, mut page) = (create_page(1, 255), create_page(1, 255));
    page[100..110].fill(7);
    let diffs = vec![PageDiff::compute(1, Some(&base), &page), PageDiff::compute(2, None, &page)];
    let changes = [
        Change::Create { settings: SETTINGS, page_size: PAGE_SIZE, page_count: 7, layers },
        Change::Commit { transaction_id: 1, page_count: 7, diffs },
        Change::Configure { settings: SETTINGS },
        Change::Delete,
    ];
    let mut receipts = create_receipts().into_iter();
    let create_record = |change| Record {
        name: "app".parse().unwrap(),
        database_id: DATABASE,
        unix_time_ms: 1_800_000_000_000,
        change,
        receipt: receipts.next(),
    };
    changes.map(create_record).into()
}

fn create_entries() -> Vec<LogEntry> {
    let blob = BlobRef { incarnation: INCARNATION, id: 77, part_count: 3 };
    let payloads = [Payload::Inline(Bytes::from_static(b"record")), Payload::Blob(blob)];
    let create_entry =
        |(shard, payload)| LogEntry { shard: ShardId(shard), sequence: Sequence(11), payload };
    (4..).zip(payloads).map(create_entry).collect()
}

fn create_usage_report() -> UsageReport {
    let mut totals = UsageTotals::default();
    let usage = Usage { request_count: 3, cpu_time_us: u64::MAX, ..Usage::default() };
    totals.raise_totals(&"idle".parse().unwrap(), DATABASE, usage);
    UsageReport { version: 2, shards: [(ShardId(5), (Sequence(11), totals))].into() }
}

fn create_manifest() -> Manifest {
    let metadata = DatabaseMetadata {
        id: DATABASE,
        settings: SETTINGS,
        created_at_ms: 1,
        last_commit_at_ms: 2,
        written_bytes: 3,
        usage: Usage::default(),
        sync_generation: 0,
    };
    Manifest {
        history: Default::default(),
        version: 5,
        writer: Some(INCARNATION),
        owner: None,
        epoch: Epoch(3),
        checkpoint: Sequence(10),
        inherited: vec![InheritedLog {
            incarnation: INCARNATION,
            last_sequence: Sequence(12),
            parts: Vec::new(),
        }],
        lost: LostRecords::default(),
        databases: vec![DatabaseEntry {
            name: "app".parse().unwrap(),
            metadata,
            transaction_id: 4,
            page_size: PAGE_SIZE,
            page_count: 7,
            layers: vec![create_layer(&create_sample_pages()).0],
        }],
        pack_sizes: vec![(PACK, 999)],
        receipts: create_receipts(),
        ..Manifest::default()
    }
}

fn create_node_record() -> NodeRecord {
    NodeRecord {
        version: 7,
        writer: INCARNATION,
        status: NodeStatus::Sealing,
        peer_address: "192.0.2.1:7000".to_owned(),
        read_lease_ms: 500,
        slot_window: 64,
        first_slot: Slot(300),
        segmented_lsn: Lsn(4000),
        segments: vec![SegmentRef { id: 8, index_length: 40 }],
        damaged_slot: None,
        log_buckets: Vec::new(),
        archived_sequences: Default::default(),
    }
}

/// With `WRITE_GOLDEN_FILES=1`, a missing file of the current version is written. An existing one is
/// never replaced: delete it only if its version was never released.
fn read_golden_file(name: &str, version: u16, encoded: &[u8]) -> Vec<u8> {
    let directory = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/golden");
    let path = directory.join(format!("{name}-v{version}.bin"));
    let is_writable = version == FORMAT_VERSION && std::env::var_os("WRITE_GOLDEN_FILES").is_some();
    if is_writable && !path.exists() {
        std::fs::write(&path, encoded).unwrap();
    }
    std::fs::read(&path).unwrap_or_else(|error| panic!("cannot read {}: {error}", path.display()))
}

fn check_golden_file<T: StoredFormat + PartialEq>(name: &str, version: u16, value: T) {
    let golden = read_golden_file(name, version, &value.encode());
    assert!(T::decode(&golden).unwrap() == value, "{name}-v{version} decodes to another value");
    assert!(version < T::VERSION || value.encode() == golden, "{name} encodes to other bytes");
}

fn check_golden_receipt_file(version: u16) -> ReceiptFileRef {
    let mut receipts = create_receipts();
    receipts.sort_by_key(|receipt| receipt.key.compute_fingerprint());
    let mut builder = ReceiptFileBuilder::default();
    receipts
        .iter()
        .for_each(|receipt| builder.add_receipt(receipt.key.compute_fingerprint(), receipt));
    let (bytes, _, file) = builder.finish(PACK);
    let golden = read_golden_file("receipts", version, &bytes);
    let (block, index) = golden.split_at(file.index_offset as usize);
    let index = ReceiptIndex::decode_for_file(index, &file).unwrap();
    for receipt in &receipts {
        assert_eq!(index.find_blocks(receipt.key.compute_fingerprint()).count(), 1);
    }
    assert_eq!(ReceiptBlock::decode_receipts(block), Ok(receipts));
    ReceiptFileRef { database: Some((DATABASE, 2048)), age_ms: 5000, ..file }
}

fn check_golden_files(version: u16) {
    check_golden_file("heartbeat", version, Heartbeat(42));
    check_golden_file("node", version, create_node_record());
    check_golden_file(
        "batch",
        version,
        SlotContent::Batch(Lsn(20).iterate_upward().zip(create_entries()).collect()),
    );
    if version >= 2 {
        let summary = BatchSummary {
            durable_lsn: Lsn(19),
            last_lsn: Lsn(21),
            entries: vec![(ShardId(5), Sequence(11))],
        };
        check_golden_file("summary", version, summary);
    }
    check_golden_file("seal", version, SlotContent::Seal);
    check_golden_file("blob", version, BlobPart(Bytes::from_static(b"part")));
    let (segment, index_length) = encode_segments(create_entries(), 1 << 20).next().unwrap();
    let golden = read_golden_file("segment", version, &segment);
    assert_eq!(read_segment(&golden, index_length), create_entries());

    // The hash of a layer's index covers its format version.
    let (mut layer, bytes) = create_layer(&create_sample_pages());
    let golden = read_golden_file("layer", version, &bytes);
    layer.index_hash = xxh3_64(&golden[..layer.index_length as usize]);
    assert_eq!(read_layer(&layer, &golden), Ok(create_sample_pages()));
    let mut manifest = create_manifest();
    manifest.databases[0].layers = vec![layer];
    if version >= 2 {
        manifest.receipt_files.push(check_golden_receipt_file(version));
    }
    check_golden_file("manifest", version, manifest);
    for (index, mut record) in create_records().into_iter().enumerate() {
        if let Change::Create { layers, .. } = &mut record.change {
            *layers = vec![layer];
        }
        let golden = read_golden_file(&format!("record{index}"), version, &record.encode());
        assert_eq!(Record::decode(&golden).unwrap(), record);
        assert_eq!(Record::decode_required_name(&golden), Ok(Some(record.name)));
    }
}

fn describe_block(block: &CatalogBlock) -> CatalogBlockRef {
    let bytes = block.encode();
    let extent = LayerRef::from_extent(PACK, 7, bytes.len() as u32, xxh3_64(&bytes));
    CatalogBlockRef::new(block.0[0].name.clone(), extent)
}

proptest! {
    #[test]
    fn catalog_blocks_keep_their_entries_and_refuse_other_bytes(
        layer_counts in proptest::collection::vec(0..40usize, 0..100),
        block_bytes in 1..5000usize,
    ) {
        let template = create_manifest().databases.remove(0);
        let create_entry = |(index, &layer_count)| DatabaseEntry {
            name: format!("app-{index:03}").parse().unwrap(),
            layers: vec![template.layers[0]; layer_count],
            ..template.clone()
        };
        let entries: Vec<_> = layer_counts.iter().enumerate().map(create_entry).collect();
        let blocks = CatalogBlock::split_entries(entries.clone(), block_bytes);
        let decode = |block: &CatalogBlock| describe_block(block).decode_entries(&block.encode()).unwrap();
        prop_assert_eq!(&blocks.iter().flat_map(decode).collect::<Vec<_>>(), &entries);
        for block in &blocks {
            let earlier_entries = CatalogBlock(block.0[..block.0.len() - 1].to_vec());
            prop_assert!(earlier_entries.encode().len() < block_bytes + 32);
            prop_assert!(describe_block(block).decode_entries(&earlier_entries.encode()).is_err());
        }
        let mut catalog = Catalog::default();
        entries.iter().for_each(|entry| catalog.add_live_bytes(entry));
        for entry in entries.iter().filter(|entry| !entry.layers.is_empty()) {
            prop_assert!(catalog.live_bytes.contains_key(&PACK));
            catalog.remove_live_bytes(entry);
        }
        prop_assert_eq!(catalog, Catalog::default());
    }
}

#[test]
fn golden_files_of_every_version_decode_to_the_same_values() {
    (1..=2).for_each(check_golden_files);
    (4..=5).for_each(|version| check_golden_file("heartbeat", version, Heartbeat(42)));
    let mut manifest = create_manifest();
    let block = CatalogBlock(manifest.databases.clone());
    manifest.catalog.blocks.push(describe_block(&block));
    manifest.catalog.deleted.push("gone".parse().unwrap());
    manifest.catalog.add_live_bytes(&block.0[0]);
    manifest.usage = create_usage_report().shards[&ShardId(5)].1.clone();
    check_golden_file("usage", 4, create_usage_report());
    check_golden_file("catalog-block", 4, block);
    check_golden_file("watermark", 4, ManifestWatermark::from(&manifest));
    check_golden_file("manifest", 4, manifest);
    let ids = [1, 2, u64::MAX].map(LogBucketId);
    check_golden_file("node", 4, NodeRecord { log_buckets: ids.into(), ..create_node_record() });
    check_golden_file("identity", 4, ids[2]);
    let [current, retired] =
        [0, 1].map(|index| vec![LogBucketEntry { id: ids[index], url: format!("s3://{index}") }]);
    let abandoned_ids = vec![retired[0].id];
    let registry =
        LogBucketRegistry { version: 3, current, retired, abandoned_ids, ..Default::default() };
    check_golden_file("log-buckets", 4, registry.clone());
    let registry = LogBucketRegistry { read_only_ids: vec![ids[2]], change_time_ms: 9, ..registry };
    check_golden_file("log-buckets", 5, registry);
    check_golden_file("generation", 5, create_generation());
    for version in 1..=ClusterRecord::VERSION {
        check_golden_file("cluster", version, ClusterRecord { shard_count: 1024, secret: [7; 32] });
    }
}

#[test]
fn optional_trailing_fields_are_skipped_and_required_ones_are_refused() {
    let decode_with_fields = |fields: &[u8]| {
        let mut bytes = create_manifest().encode().to_vec();
        let checksum_offset = bytes.len() - 8;
        bytes.splice(checksum_offset..checksum_offset, fields.iter().copied());
        repair_checksum(&mut bytes);
        Manifest::decode(&bytes)
    };
    assert_eq!(decode_with_fields(&[1, 2, 0xaa, 0xbb, 7, 0]), Ok(create_manifest()));
    assert_eq!(decode_with_fields(&[1, 0, 4, 1, 0xaa]), Err(FormatError::UnsupportedField(4)));
    assert!(matches!(decode_with_fields(&[1, 2, 0xaa]), Err(FormatError::Corrupt(_))));
}

#[test]
fn keys_and_shards_are_stable() {
    assert_eq!(
        keys::format_slot_key(INCARNATION, Slot(255)),
        "log/0123456789abcdef/00000000000000ff"
    );
    assert_eq!(keys::format_pack_key(ShardId(9), PACK), "layers/9/3/000000000000feed");
    assert_eq!(keys::parse_pack_key("layers/9/3/000000000000feed"), Some(PACK));
    assert_eq!(keys::parse_key_id("blobs/0123456789abcdef/000000000000004d-2"), Some(77));
    assert_eq!("app".parse::<DatabaseName>().unwrap().get_shard(1024), ShardId(800));
}

/// Gives changed bytes a valid checksum, so that they reach the decoder behind it.
fn repair_checksum(bytes: &mut [u8]) {
    let (content, checksum) = bytes.split_last_chunk_mut().unwrap();
    *checksum = xxh3_64(content).to_le_bytes();
}

#[test]
fn newer_version_and_wrong_kind_are_named() {
    let mut bytes = Heartbeat(1).encode().to_vec();
    assert!(Manifest::decode(&bytes).unwrap_err().to_string().contains("BEAT, expected SHRD"));
    bytes[8..10].copy_from_slice(&(FORMAT_VERSION + 1).to_le_bytes());
    repair_checksum(&mut bytes);
    assert_eq!(Heartbeat::decode(&bytes), Err(FormatError::UnsupportedVersion(FORMAT_VERSION + 1)));
}

#[test]
fn invalid_sizes_behind_a_valid_checksum_are_refused() {
    let cluster = ClusterRecord { shard_count: 0, secret: [7; 32] };
    assert!(matches!(ClusterRecord::decode(&cluster.encode()), Err(FormatError::Corrupt(_))));
    for (page_size, layer_length) in [(0, 100), (1000, 100), (1 << 17, 100), (4096, u32::MAX)] {
        let (mut manifest, mut record) = (create_manifest(), create_records().remove(0));
        let database = &mut manifest.databases[0];
        (database.page_size, database.layers[0].length) = (page_size, layer_length);
        let layers = database.layers.clone();
        record.change = Change::Create { settings: SETTINGS, page_size, page_count: 7, layers };
        assert!(matches!(Manifest::decode(&manifest.encode()), Err(FormatError::Corrupt(_))));
        assert!(matches!(Record::decode(&record.encode()), Err(FormatError::Corrupt(_))));
    }
}

fn check_damage<T: StoredFormat + PartialEq + Debug>(value: T, position: usize, mask: u8) {
    let mut bytes = value.encode().to_vec();
    let position = position % bytes.len();
    assert!(T::decode(&bytes[..position]).is_err());
    bytes[position] ^= mask;
    assert!(T::decode(&bytes).is_err());
    repair_checksum(&mut bytes);
    if let Ok(decoded) = T::decode(&bytes) {
        assert_eq!(T::decode(&decoded.encode()), Ok(decoded));
    }
}

fn generate_page() -> impl Strategy<Value = Vec<u8>> {
    (any::<u8>(), 1..256usize).prop_map(|(seed, period)| create_page(seed, period))
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn damaged_objects_are_refused(position: usize, mask in 1..=255u8) {
        check_damage(create_manifest(), position, mask);
        check_damage(create_node_record(), position, mask);
        check_damage(create_generation(), position, mask);
        let read_only_ids = vec![LogBucketId(1)];
        check_damage(LogBucketRegistry { read_only_ids, ..Default::default() }, position, mask);
        check_damage(SlotContent::Batch(Lsn(20).iterate_upward().zip(create_entries()).collect()), position, mask);
        check_damage(Section(create_entries()), position, mask);
    }

    #[test]
    fn damaged_record_decodes_consistently_or_fails(index in 0..4usize, position: usize, mask: u8) {
        let mut bytes = create_records()[index].encode().to_vec();
        let position = position % bytes.len();
        bytes[position] ^= mask;
        if let Ok(record) = Record::decode(&bytes) {
            prop_assert_eq!(Record::decode(&record.encode()), Ok(record));
        }
    }

    #[test]
    fn catalog_entry_of_a_record_is_optional(layer_count in 0..40usize, position: usize, mask: u8) {
        let mut entry = create_manifest().databases.remove(0);
        entry.layers = vec![entry.layers[0]; layer_count];
        let record = Record { change: Change::Unchanged, ..create_records().remove(0) };
        let mut bytes = record.encode_with_catalog_entry(&entry).to_vec();
        prop_assert_eq!(Record::decode_catalog_entry(&record.encode()), Ok(None));
        prop_assert_eq!(Record::decode_catalog_entry(&bytes), Ok(Some(entry)));
        prop_assert_eq!(Record::decode(&bytes), Ok(record.clone()));
        let position = position % bytes.len();
        bytes[position] ^= mask;
        if let Ok(Some(entry)) = Record::decode_catalog_entry(&bytes) {
            let bytes = record.encode_with_catalog_entry(&entry);
            prop_assert_eq!(Record::decode_catalog_entry(&bytes), Ok(Some(entry)));
        }
    }

    #[test]
    fn diff_reproduces_the_page_only_on_its_base(
        base in generate_page(),
        edits in prop::collection::vec((0..512usize, 0..80usize, any::<u8>()), 0..6),
    ) {
        let mut page = base.clone();
        for (start, length, byte) in edits {
            page[start..(start + length).min(512)].fill(byte);
        }
        let mut replayed = vec![0; 512];
        PageDiff::compute(1, None, &page).apply(&mut replayed).unwrap();
        prop_assert_eq!(&replayed, &page);
        let diff = PageDiff::compute(1, Some(&base), &page);
        replayed.clone_from(&base);
        diff.apply(&mut replayed).unwrap();
        prop_assert_eq!(&replayed, &page);
        let mut wrong_base: Vec<u8> = base.iter().map(|byte| !byte).collect();
        prop_assert!(diff.apply(&mut wrong_base).is_err() || wrong_base == page);
    }

    #[test]
    fn layer_returns_its_pages_or_reports_damage(
        pages in prop::collection::btree_map(1..100u32, generate_page(), 1..8),
        position: usize,
        mask in 1..=255u8,
    ) {
        let pages: Vec<_> = pages.into_iter().collect();
        let (layer, mut bytes) = create_layer(&pages);
        prop_assert_eq!(&read_layer(&layer, &bytes).unwrap(), &pages);
        let position = position % bytes.len();
        bytes[position] ^= mask;
        prop_assert!(read_layer(&layer, &bytes).ok().is_none_or(|read_pages| read_pages == pages));
    }

    #[test]
    fn batch_parts_have_the_entries_of_their_shards(entries in prop::collection::vec((0..5u32, 0..300usize), 1..30)) {
        let batch: Vec<_> = (100..).zip(entries).map(|(lsn, (shard, size))| {
            let payload = Payload::Inline(vec![1; size].into());
            (Lsn(lsn), LogEntry { shard: ShardId(shard), sequence: Sequence(lsn), payload })
        }).collect();
        let summary = BatchSummary { durable_lsn: Lsn(1), last_lsn: Lsn(2), entries: Vec::new() };
        let (bytes, parts) = summary.encode_batch(Slot(7), batch.clone());
        prop_assert_eq!(parts.len(), batch.len());
        for (lsn, part) in parts {
            let shard = batch[lsn.0 as usize - 100].1.shard;
            let expected = batch.iter().map(|(_, entry)| entry).filter(|entry| entry.shard == shard);
            let bytes = &bytes[part.get_range().start as usize..part.get_range().end as usize];
            prop_assert!(part.decode_entries(bytes)?.iter().eq(expected));
            prop_assert!(part.decode_entries(&bytes[1..]).is_err());
        }
    }

    #[test]
    fn segments_keep_the_order_within_each_shard(
        entries in prop::collection::vec((0..5u32, 0..300usize), 0..60),
        segment_bytes in 1..3000usize,
    ) {
        let create_entry = |(sequence, (shard, size))| {
            LogEntry { shard: ShardId(shard), sequence, payload: Payload::Inline(vec![1; size].into()) }
        };
        let mut entries: Vec<_> = Sequence(1).iterate_upward().zip(entries).map(create_entry).collect();
        let segments = encode_segments(entries.clone(), segment_bytes);
        let decoded: Vec<_> = segments.flat_map(|(bytes, length)| read_segment(&bytes, length)).collect();
        for (bytes, length) in encode_segments(entries.clone(), segment_bytes) {
            let (index, sections) = bytes.split_at(length as usize);
            prop_assert_eq!(SegmentIndex::rebuild(sections), SegmentIndex::decode(index));
        }
        entries.sort_by_key(|entry| (entry.shard, entry.sequence));
        prop_assert_eq!(decoded, entries);
    }
}

#[test]
fn records_that_version_4_has_added_match_their_golden_files() {
    let restrictions = Restrictions {
        max_requests_per_second: u32::MAX,
        statement_timeout_ms: 90_000,
        ..SETTINGS.restrictions
    };
    let layers = vec![create_layer(&create_sample_pages()).0];
    let totals = Usage {
        read_row_count: 1,
        written_row_count: 2,
        request_count: 3,
        error_count: 4,
        cpu_time_us: u64::MAX,
    };
    for (name, change) in [
        (
            "record-timeout",
            Change::Configure { settings: DatabaseSettings { restrictions, ..SETTINGS } },
        ),
        ("record-usage", Change::Usage { totals }),
        ("record-sync", Change::Sync { generation: 1 << 30 }),
        (
            "record-undelete",
            Change::Undelete {
                settings: SETTINGS,
                created_at_ms: 1,
                page_size: PAGE_SIZE,
                page_count: 7,
                layers: layers.clone(),
                totals: ContinuedTotals::default(),
            },
        ),
        (
            "record-replace",
            Change::Replace {
                transaction_id: 2,
                page_count: 7,
                layers,
                pack_sizes: vec![(PACK, 999)],
            },
        ),
    ] {
        let record = Record { change, ..create_records().remove(0) };
        let required_name = (name != "record-usage").then(|| record.name.clone());
        assert_eq!(Record::decode_required_name(&record.encode()), Ok(required_name));
        assert_eq!(Record::decode(&read_golden_file(name, 4, &record.encode())), Ok(record));
    }
}

fn create_history() -> (Manifest, HistoryStep) {
    let mut manifest = create_manifest();
    let DatabaseEntry { name, metadata, transaction_id, page_size, page_count, .. } =
        manifest.databases[0].clone();
    let (sequence, unix_time_ms, is_reversal) = (Sequence(9), 40, false);
    let deletions = vec![DeletionEvent {
        name,
        sequence,
        unix_time_ms,
        is_reversal,
        metadata,
        transaction_id,
        page_size,
        page_count,
    }];
    let mut steps = HistoryIndex::default();
    let reference = steps.push_reference(
        50,
        StepLocation { pack: PACK, offset: 100, length: 200, last_sequence: Sequence(10) },
    );
    let step = HistoryStep {
        start_time_ms: 0,
        previous: steps.clone(),
        checkpoint: manifest.checkpoint,
        databases: manifest.databases.clone(),
        catalog: Catalog::default(),
        logs: vec![(INCARNATION, Sequence(12))],
        lost: LostRecords::default(),
        packs: vec![PACK],
        deletions: deletions.clone(),
    };
    manifest.history = ShardHistory {
        start_time_ms: 20,
        sweep_time_ms: 30,
        steps,
        deletion_steps: vec![reference],
        deletions,
        time_reversals: TimeReversals::default(),
    };
    (manifest, step)
}

fn create_manifest_with_purge_and_revocation() -> Manifest {
    let token_revocation = TokenRevocation { sequence: Sequence(12), unix_time_ms: 60 };
    Manifest { token_revocation, packs_to_purge: [(PACK, 70)].into(), ..create_manifest() }
}

fn create_abort_reports() -> AbortReports {
    let subjects =
        [AbortSubject::Database("shop".parse().unwrap()), AbortSubject::Shard(ShardId(7))];
    let create_report =
        |subject| AbortReport { subject, unix_time_ms: 1234, program_version: "0.6.0".to_owned() };
    AbortReports(subjects.map(create_report).into())
}

fn create_backup_policy() -> BackupPolicy {
    BackupPolicy {
        version: 3,
        retention_ms: Some(86_400_000),
        start_time_ms: 20,
        horizon_ms: 30,
        archive_url: Some("s3://archive/a?region=b".to_owned()),
    }
}

fn create_manifest_with_time_reversal() -> Manifest {
    let mut manifest = create_history().0;
    manifest.history.time_reversals.add_record(Sequence(8), 35, 45);
    manifest
}

fn create_archive_objects()
-> (archive::ArchiveChunk, archive::ArchiveProgress, archive::ShardProblems) {
    use flotilla_format::archive::*;
    let lost =
        LostRecords { ranges: vec![(Sequence(8), Sequence(9))], last_sequence: Sequence(10) };
    let records = vec![(Sequence(11), Bytes::from_static(b"record"))];
    let chunk = ArchiveChunk { records, losses: vec![RecordedLoss { records: lost, time_ms: 40 }] };
    let [complete, chunks] =
        [10, 11].map(|number| ChunkEnd { sequence: Sequence(number), time_ms: 5 * number });
    let progress = ShardProgress { complete, chunks: Some(chunks) };
    let problems = ShardProblems {
        has_gap: true,
        incomplete_databases: ["shop".parse().unwrap()].into(),
        pending_databases: ["copy".parse().unwrap()].into(),
        causes: ["cause".to_owned()].into(),
    };
    (chunk, ArchiveProgress([(ShardId(5), progress)].into()), problems)
}

#[test]
fn objects_of_the_history_and_the_archive_match_their_golden_files() {
    use flotilla_format::archive::*;
    let (manifest, step) = create_history();
    check_golden_file("manifest-with-history", 4, manifest);
    check_golden_file("manifest-with-time-reversal", 5, create_manifest_with_time_reversal());
    check_golden_file("manifest-with-purge", 5, create_manifest_with_purge_and_revocation());
    check_golden_file("aborts", 5, create_abort_reports());
    check_golden_file("backup-policy", 5, create_backup_policy());
    let last_replacement = Some(Sequence(7));
    check_golden_file(
        "manifest-with-replacement",
        5,
        Manifest { last_replacement, ..create_manifest() },
    );
    let mut claimed_manifest = create_manifest();
    claimed_manifest.record_claim(INCARNATION);
    check_golden_file("manifest-with-claim", 5, claimed_manifest);
    let mut late_report = LateReport::new(INCARNATION, Sequence(9));
    late_report.increments.insert(DATABASE, Usage { request_count: 2, ..Usage::default() });
    late_report.deleted_ids.insert(DATABASE);
    let released_manifest = Manifest { late_report: Some(late_report), ..create_manifest() };
    check_golden_file("manifest-with-late-report", 5, released_manifest);
    check_golden_file("history-step", 4, step);
    let mut history = LogHistory::default();
    history.0.push_reference(50, 0xbeef);
    let list = SegmentList {
        previous: history.0.clone(),
        segments: vec![SegmentRef { id: 1, index_length: 30 }],
        blobs: vec![BlobRef { incarnation: INCARNATION, id: 2, part_count: 3 }],
        last_sequences: [(ShardId(5), Sequence(11))].into(),
    };
    check_golden_file("segment-list", 4, list);
    check_golden_file("log-history", 4, history);
    check_golden_file("timeline", 4, Timeline { id: 7, start_time_ms: 8 });
    check_golden_file(
        "archive-base",
        4,
        ArchiveBase {
            manifest: create_manifest(),
            unused_packs: vec![PACK],
            deletions: create_history().1.deletions,
            chunk_end: ChunkEnd { sequence: Sequence(9), time_ms: 1000 },
        },
    );
    let records = vec![(Sequence(11), Bytes::from_static(b"record"))];
    check_golden_file("archive-chunk", 4, ArchiveChunk { records, losses: Vec::new() });
    let complete = ChunkEnd { sequence: Sequence::ZERO, time_ms: 50 };
    let progress = ShardProgress { complete, chunks: None };
    check_golden_file("archive-progress", 4, ArchiveProgress([(ShardId(5), progress)].into()));
    let (chunk, progress, problems) = create_archive_objects();
    check_golden_file("archive-chunk", 5, chunk);
    check_golden_file("archive-progress", 5, progress);
    check_golden_file("recovery-problems", 5, problems);
    check_golden_file(
        "recovery",
        4,
        RecoveryMarker {
            timeline: Timeline { id: 7, start_time_ms: 8 },
            time_ms: None,
            complete_time_ms: Some(50),
        },
    );
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn changed_history_objects_are_refused_or_survive_encoding(offset: usize, byte: u8) {
        fn check_object<T: StoredFormat + PartialEq>(value: T, offset: usize, byte: u8) -> bool {
            let mut bytes = value.encode().to_vec();
            let offset = offset % bytes.len();
            bytes[offset] = byte;
            repair_checksum(&mut bytes);
            T::decode(&bytes).map_or(true, |changed| T::decode(&changed.encode()).is_ok_and(|copy| copy == changed))
        }
        let (manifest, step) = create_history();
        prop_assert!(check_object(manifest, offset, byte) && check_object(step, offset, byte));
        prop_assert!(check_object(create_manifest_with_time_reversal(), offset, byte));
        prop_assert!(check_object(create_manifest_with_purge_and_revocation(), offset, byte));
        prop_assert!(check_object(create_abort_reports(), offset, byte));
        prop_assert!(check_object(create_backup_policy(), offset, byte));
        prop_assert!(check_object(create_usage_report(), offset, byte));
        let (chunk, progress, problems) = create_archive_objects();
        prop_assert!(check_object(chunk, offset, byte) && check_object(progress, offset, byte));
        prop_assert!(check_object(problems, offset, byte));
    }
}

#[test]
fn undelete_record_of_version_5_has_its_totals() {
    let usage = Usage { request_count: 9, ..Usage::default() };
    let totals = ContinuedTotals { transaction_id: 3, written_bytes: 1 << 40, usage };
    let mut record = Record::decode(&read_golden_file("record-undelete", 4, &[])).unwrap();
    let Change::Undelete { totals: field, .. } = &mut record.change else { panic!("{record:?}") };
    *field = totals;
    assert_eq!(read_golden_file("record-undelete", 5, &record.encode()), record.encode());
    assert_eq!(Record::decode(&record.encode()), Ok(record));
}

#[test]
fn records_of_version_5_have_copy_marks() {
    let target = "fork".parse().unwrap();
    let mark = CopyMark { target, target_sequence: Sequence(1 << 40), transaction_id: 7 };
    let record = Record { change: Change::Copied(mark), ..create_records().remove(0) };
    assert_eq!(read_golden_file("record-copied", 5, &record.encode()), record.encode());
    assert_eq!(Record::decode_required_name(&record.encode()), Ok(Some(record.name.clone())));
    assert_eq!(Record::decode(&record.encode()), Ok(record));
}

#[test]
fn node_record_of_version_5_has_archived_sequences() {
    let record = NodeRecord::decode(&read_golden_file("node", 4, &[])).unwrap();
    let archived_sequences = [(ShardId(7), Sequence(1 << 40))].into();
    check_golden_file("node-with-archive", 5, NodeRecord { archived_sequences, ..record });
}

#[test]
fn objects_of_version_5_have_modification_times() {
    let (origin, time) = (Origin(u64::MAX), 1_800_000_000);
    check_golden_file("origin", 5, origin);
    check_golden_file(
        "origin-time",
        5,
        OriginTime { origin, modified_time: Some(time), copy_time: time },
    );
    check_golden_file("generation-time", 5, GenerationTime(time));
    check_golden_file(
        "generation-of-copy",
        5,
        Generation { copy_time: time, ..Generation::default() },
    );
}

#[test]
fn step_of_version_5_has_its_start_time() {
    let step = HistoryStep::decode(&read_golden_file("history-step", 4, &[])).unwrap();
    check_golden_file("history-step-with-start", 5, HistoryStep { start_time_ms: 1 << 40, ..step });
}
