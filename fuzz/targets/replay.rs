//! Loads a shard from a manifest, log records and a layer with arbitrary fields and valid checksums,
//! and reads its pages.
#![no_main]

use bytes::Bytes;
use flotilla_format::keys::{
    CLUSTER_KEY, format_manifest_key, format_node_key, format_pack_key, format_segment_key,
};
use flotilla_format::*;
use flotilla_fuzz::{MemoryStore, PLATFORM, create_runtime};
use flotilla_shard::inspect::BucketReader;
use flotilla_store::Store;
use xxhash_rust::xxh3::xxh3_64;

const SHARD: ShardId = ShardId(0);
const PACK: PackId = PackId { epoch: Epoch(1), id: 1 };

/// A layer is its region, offset, length and page count. A page's diff is its number, whether it has
/// a base, and a byte that fills it.
type Input = (u64, u32, u32, Vec<[u32; 4]>, LayerIndex, Vec<(u32, Vec<(u32, bool, u8)>)>);

fn build_objects(input: &[u8]) -> Option<Vec<(String, Bytes)>> {
    let ((transaction_id, page_size, page_count, layers, mut index, commits), page_bytes) =
        postcard::take_from_bytes::<Input>(input).ok()?;
    index.0.iter_mut().for_each(|page| page.hash = hash_bytes(&[0; 512]));
    let index = index.encode();
    let (index_length, index_hash) = (index.len() as u32, xxh3_64(&index));
    let layers = layers.into_iter().map(|[region, offset, length, page_count]| LayerRef {
        region,
        pack: PACK,
        offset,
        length,
        index_length,
        index_hash,
        page_count,
    });
    let (name, database_id) = ("a".parse::<DatabaseName>().unwrap(), DatabaseId(1));
    let entries = commits.into_iter().zip(1..).map(|((page_count, pages), sequence)| {
        let compute_diff = |(page_number, has_base, byte): (u32, bool, u8)| {
            PageDiff::compute(page_number, has_base.then_some(&[0; 512]), &[byte; 512])
        };
        let diffs = pages.into_iter().map(compute_diff).collect();
        let transaction_id = transaction_id.wrapping_add(sequence);
        let change = Change::Commit { transaction_id, page_count, diffs };
        let record =
            Record { name: name.clone(), database_id, unix_time_ms: 0, change, receipt: None };
        LogEntry {
            shard: SHARD,
            sequence: Sequence(sequence),
            payload: Payload::Inline(record.encode()),
        }
    });
    let entries: Vec<_> = entries.collect();
    let (incarnation, last_sequence) = (IncarnationId(1), Sequence(entries.len() as u64));
    let (segment, index_length) = encode_segments(entries, usize::MAX).next().unwrap_or_default();
    let node_record = NodeRecord {
        version: 1,
        writer: incarnation,
        status: NodeStatus::Sealed,
        peer_address: String::new(),
        read_lease_ms: 0,
        slot_window: 1,
        first_slot: Slot::ZERO,
        segmented_lsn: Lsn(last_sequence.0),
        segments: vec![SegmentRef { id: 1, index_length }],
        damaged_slot: None,
        log_buckets: Vec::new(),
        archived_sequences: Default::default(),
    };
    let metadata = DatabaseMetadata {
        id: database_id,
        settings: DatabaseSettings {
            max_size_bytes: 0,
            token_generation: 0,
            tokens_valid_from_ms: 0,
            restrictions: Default::default(),
        },
        created_at_ms: 0,
        last_commit_at_ms: 0,
        written_bytes: 0,
        usage: Default::default(),
        sync_generation: 0,
    };
    let layers = layers.collect();
    let manifest = Manifest {
        inherited: vec![InheritedLog { incarnation, last_sequence, parts: Vec::new() }],
        databases: vec![DatabaseEntry {
            name,
            metadata,
            transaction_id,
            page_size,
            page_count,
            layers,
        }],
        ..Manifest::default()
    };
    Some(vec![
        (CLUSTER_KEY.to_owned(), ClusterRecord { shard_count: 1, secret: [0; 32] }.encode()),
        (format_manifest_key(SHARD), manifest.encode()),
        (format_segment_key(incarnation, 1), segment),
        (format_node_key(incarnation), node_record.encode()),
        (format_pack_key(SHARD, PACK), [&index, page_bytes].concat().into()),
    ])
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some(objects) = build_objects(input) else { return };
    let runtime = create_runtime();
    let backends = MemoryStore::create_backends(objects);
    let store = Store::new(runtime.clone(), &backends);
    PLATFORM.run_main(async {
        let reader = BucketReader::open(store).await.unwrap();
        for database in reader.read_shard(SHARD).await.unwrap_or_default().values() {
            let Some(last_region) = database.version.get_region_count().checked_sub(1) else {
                return;
            };
            for region in [0, last_region] {
                drop(reader.read_region(&database.version, region).await);
            }
        }
    });
    runtime.cancel();
});
