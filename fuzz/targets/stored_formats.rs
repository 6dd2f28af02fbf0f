//! Each stored format behind a valid checksum, and records, page diffs and keys.
#![no_main]

use flotilla_format::*;
use xxhash_rust::xxh3::xxh3_64;

fn decode_payload<T: StoredFormat + PartialEq>(payload: &[u8]) -> Option<T> {
    let mut bytes = [b"FLOT", &T::KIND[..], &T::VERSION.to_le_bytes(), payload].concat();
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    let value = T::decode(&bytes).ok()?;
    assert!(T::decode(&value.encode()).unwrap() == value);
    Some(value)
}

fn check_input(input: &[u8]) -> Option<()> {
    let (kind, payload) = input.split_first()?;
    match kind {
        0 => {
            let shard_count = decode_payload::<ClusterRecord>(payload)?.shard_count;
            assert!("a".parse::<DatabaseName>().unwrap().get_shard(shard_count).0 < shard_count);
        }
        1 => drop(decode_payload::<Heartbeat>(payload)),
        2 => drop(decode_payload::<NodeRecord>(payload)),
        3 => drop(decode_payload::<Manifest>(payload)),
        4 => drop(decode_payload::<SlotContent>(payload)),
        5 => drop(decode_payload::<BlobPart>(payload)),
        6 => drop(decode_payload::<Section>(payload)),
        7 => {
            let segment = SegmentRef { id: 0, index_length: 30 };
            let index = decode_payload::<SegmentIndex>(payload)?;
            index.locate_sections(IncarnationId(0), segment).for_each(|(_, section)| {
                assert_eq!(section.get_range().count(), section.length as usize);
            });
        }
        8 => drop(decode_payload::<LayerIndex>(payload)?.0.first()?.decode(payload, 512)),
        9 => drop(Record::decode(payload)),
        10 => {
            let record: Record = postcard::from_bytes_exact(payload).ok()?;
            assert_eq!(Record::decode(&record.encode()).unwrap(), record);
        }
        11 => drop(postcard::from_bytes_exact::<PageDiff>(payload).ok()?.apply(&mut [0; 512])),
        12 => {
            let (base, page) = payload[..payload.len() / 16 * 16].split_at(payload.len() / 16 * 8);
            let mut replayed = base.to_vec();
            PageDiff::compute(1, Some(base), page).apply(&mut replayed).unwrap();
            assert_eq!(replayed, page);
        }
        13 => drop(keys::parse_pack_key(str::from_utf8(payload).ok()?)),
        _ => drop(Manifest::decode(payload)),
    }
    Some(())
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    check_input(input);
});
