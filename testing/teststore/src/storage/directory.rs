//! Durable objects, one file each. A file is named by the hash of `BUCKET/KEY`, so no key can name
//! a file outside the directory. It holds the content, a JSON trailer and the trailer's length.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::object_map::{Metadata, Object};

const OBJECT_EXTENSION: &str = "object";
const PARTIAL_EXTENSION: &str = "partial-object";

#[derive(Serialize, Deserialize)]
struct Trailer {
    path: String,
    metadata: Metadata,
}

pub(super) struct ObjectDirectory {
    root: PathBuf,
    /// Holds an exclusive lock on the directory.
    handle: File,
}

impl ObjectDirectory {
    pub fn open(root: &Path) -> anyhow::Result<Self> {
        let handle = fs::create_dir_all(root)
            .and_then(|()| File::open(root.join(".."))?.sync_all())
            .and_then(|()| File::open(root))
            .with_context(|| format!("cannot open data directory {}", root.display()))?;
        handle.try_lock().with_context(|| {
            format!("data directory {} is in use by another process", root.display())
        })?;
        Ok(Self { root: root.to_owned(), handle })
    }

    /// Returns every object's path and metadata, and removes the files of interrupted writes.
    pub fn scan_objects(&self) -> anyhow::Result<Vec<(String, Metadata)>> {
        let mut objects = Vec::new();
        for entry in fs::read_dir(&self.root)? {
            let file_path = entry?.path();
            match file_path.extension().and_then(|extension| extension.to_str()) {
                Some(PARTIAL_EXTENSION) => fs::remove_file(&file_path)?,
                Some(OBJECT_EXTENSION) => {
                    let trailer = read_trailer(&file_path).with_context(|| {
                        format!("object file {} is corrupt", file_path.display())
                    })?;
                    objects.push((trailer.path, trailer.metadata));
                }
                _ => {}
            }
        }
        Ok(objects)
    }

    /// Replaces the object atomically and durably. Calls for one `path` must not overlap.
    pub fn write_object(&self, path: &str, object: &Object) -> anyhow::Result<()> {
        let mut trailer =
            serde_json::to_vec(&Trailer { path: path.to_owned(), metadata: object.metadata })?;
        trailer.extend((trailer.len() as u16).to_le_bytes());
        let file_path = self.get_file_path(path);
        let partial_path = file_path.with_extension(PARTIAL_EXTENSION);
        File::create(&partial_path)
            .and_then(|mut file| {
                file.write_all(&object.content)?;
                file.write_all(&trailer)?;
                file.sync_data()?;
                fs::rename(&partial_path, &file_path)
            })
            .inspect_err(|_| drop(fs::remove_file(&partial_path)))
            .with_context(|| format!("cannot write {}", file_path.display()))?;
        self.sync_entries()
    }

    pub fn read_range(&self, path: &str, range: Range<u64>) -> anyhow::Result<Bytes> {
        let file_path = self.get_file_path(path);
        let mut content = vec![0; (range.end - range.start) as usize];
        File::open(&file_path)
            .and_then(|file| file.read_exact_at(&mut content, range.start))
            .with_context(|| format!("cannot read {}", file_path.display()))?;
        Ok(content.into())
    }

    /// The removal is durable after `sync_entries`.
    pub fn remove_object(&self, path: &str) -> anyhow::Result<()> {
        let file_path = self.get_file_path(path);
        fs::remove_file(&file_path)
            .with_context(|| format!("cannot remove {}", file_path.display()))
    }

    pub fn sync_entries(&self) -> anyhow::Result<()> {
        self.handle.sync_all().with_context(|| format!("cannot sync {}", self.root.display()))
    }

    fn get_file_path(&self, path: &str) -> PathBuf {
        self.root.join(format!("{:032x}.{OBJECT_EXTENSION}", xxh3_128(path.as_bytes())))
    }
}

fn read_trailer(file_path: &Path) -> anyhow::Result<Trailer> {
    let file = File::open(file_path)?;
    let mut length = [0; 2];
    let trailer_end = file.metadata()?.len().checked_sub(2).context("the file has no trailer")?;
    file.read_exact_at(&mut length, trailer_end)?;
    let mut encoded = vec![0; usize::from(u16::from_le_bytes(length))];
    let content_size =
        trailer_end.checked_sub(encoded.len() as u64).context("the trailer is truncated")?;
    file.read_exact_at(&mut encoded, content_size)?;
    let trailer: Trailer = serde_json::from_slice(&encoded)?;
    let expected_size = trailer.metadata.size;
    anyhow::ensure!(
        content_size == expected_size,
        "content has {content_size} bytes, expected {expected_size}"
    );
    Ok(trailer)
}
