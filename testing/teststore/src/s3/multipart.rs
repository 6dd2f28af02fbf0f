//! Unfinished multipart uploads. They stay in the memory of the process that created them.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use parking_lot::Mutex;

use super::{MAX_OBJECT_SIZE, S3Error};
use crate::object_map::ETag;

const MAX_UPLOAD_COUNT: usize = 1_000;

type Parts = BTreeMap<u16, Bytes>;

#[derive(Default)]
pub(crate) struct MultipartUploads {
    uploads: Mutex<HashMap<(String, u64), Parts>>,
}

impl MultipartUploads {
    pub fn create_upload(&self, path: String) -> Result<u64, S3Error> {
        let mut uploads = self.uploads.lock();
        if uploads.len() == MAX_UPLOAD_COUNT {
            return Err(S3Error::InvalidArgument(format!(
                "{MAX_UPLOAD_COUNT} multipart uploads are unfinished"
            )));
        }
        let upload_id = rand::random();
        uploads.insert((path, upload_id), Parts::new());
        Ok(upload_id)
    }

    pub fn add_part(
        &self,
        path: &str,
        upload_id: u64,
        part_number: u16,
        content: Bytes,
    ) -> Result<ETag, S3Error> {
        let e_tag = ETag::from_content(&content);
        let mut uploads = self.uploads.lock();
        let parts = uploads.get_mut(&(path.to_owned(), upload_id)).ok_or(S3Error::NoSuchUpload)?;
        if parts.values().map(Bytes::len).sum::<usize>() + content.len() > MAX_OBJECT_SIZE {
            return Err(S3Error::EntityTooLarge);
        }
        parts.insert(part_number, content);
        Ok(e_tag)
    }

    /// Removes the upload and returns the concatenation of `part_numbers`.
    pub fn complete_upload(
        &self,
        path: &str,
        upload_id: u64,
        part_numbers: &[u16],
    ) -> Result<Bytes, S3Error> {
        let upload_key = (path.to_owned(), upload_id);
        let mut uploads = self.uploads.lock();
        let parts = uploads.get(&upload_key).ok_or(S3Error::NoSuchUpload)?;
        let contents: Option<Vec<Bytes>> =
            part_numbers.iter().map(|number| parts.get(number).cloned()).collect();
        let contents = contents
            .filter(|_| part_numbers.is_sorted_by(|left, right| left < right))
            .ok_or_else(|| {
            S3Error::InvalidArgument(
                "part numbers must be ascending and name uploaded parts".to_owned(),
            )
        })?;
        uploads.remove(&upload_key);
        drop(uploads);
        Ok(contents.concat().into())
    }

    pub fn abort_upload(&self, path: &str, upload_id: u64) {
        self.uploads.lock().remove(&(path.to_owned(), upload_id));
    }
}
