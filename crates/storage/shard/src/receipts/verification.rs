//! Checks the receipt files of a manifest, none of which a claim reads.

use flotilla_format::keys::{format_manifest_key, format_pack_key};
use flotilla_format::{
    FormatError, Manifest, PackId, ReceiptBlock, ReceiptFileRef, ReceiptIndex, ShardId,
};
use flotilla_store::{ObjectError, Store};

/// Returns an error for each missing or damaged receipt file of `shard`, and copy of an index.
pub async fn verify_receipt_files(
    store: &Store,
    shard: ShardId,
) -> Result<Vec<ObjectError>, ObjectError> {
    let manifest_key = format_manifest_key(shard);
    let manifest = store.read_value::<Manifest>(&manifest_key).await?.value;
    let mut errors = Vec::new();
    for file in &manifest.receipt_files {
        for pack in [file.pack, file.get_index_copy()] {
            // A running node deletes an expired file after it has removed it from the manifest.
            if manifest.has_pack(pack)
                && let Err(error) = verify_pack(store, shard, file, pack).await
                && store.read_value::<Manifest>(&manifest_key).await?.value.has_pack(pack)
            {
                errors.push(error);
            }
        }
    }
    Ok(errors)
}

async fn verify_pack(
    store: &Store,
    shard: ShardId,
    file: &ReceiptFileRef,
    pack: PackId,
) -> Result<(), ObjectError> {
    let key = format_pack_key(shard, pack);
    let Some(object) = store.get_sized(&key, None, file.length.into()).await else {
        return Err(ObjectError::Missing(key));
    };
    let result = match pack == file.pack {
        true => decode_file(&object.bytes, file),
        false => ReceiptIndex::decode_for_file(&object.bytes, file).map(drop),
    };
    result.map_err(|error| ObjectError::Unreadable(key, error))
}

fn decode_file(bytes: &[u8], file: &ReceiptFileRef) -> Result<(), FormatError> {
    let (blocks, index) = bytes.split_at_checked(file.index_offset as usize).unwrap_or_default();
    // The blocks of a valid index end at `index_offset`.
    ReceiptIndex::decode_for_file(index, file)?.list_blocks().try_for_each(|range| {
        ReceiptBlock::decode_receipts(&blocks[range.start as usize..range.end as usize]).map(drop)
    })
}
