//! The S3 protocol subset: path-style requests, without signature verification.

mod multipart;
mod request;
mod response;

use bytes::Bytes;

pub(crate) use self::multipart::MultipartUploads;
pub(crate) use self::request::{Action, S3Request};
pub(crate) use self::response::S3Error;
use crate::cluster::Cluster;
use crate::listing::list_page;

pub(crate) type Response = hyper::Response<Bytes>;

pub(crate) const MAX_OBJECT_SIZE: usize = 1 << 30;

/// Applies `action` immediately.
pub(crate) async fn apply_action(
    cluster: &Cluster,
    uploads: &MultipartUploads,
    action: Action,
) -> Result<Response, S3Error> {
    Ok(match action {
        Action::Put { path, content, condition } => {
            response::encode_put(cluster.put(path, content, condition).await?)
        }
        Action::Get { path, range, condition, is_head } => {
            let is_partial = range.is_some();
            let slice = cluster.get(path, range).await?;
            condition.check(Some(&slice.metadata))?;
            response::encode_get(slice, is_partial, is_head)
        }
        Action::Delete { path } => {
            cluster.delete(vec![path]).await?;
            response::encode_no_content()
        }
        Action::BulkDelete { paths, failure_percent } => {
            let (failed_paths, paths): (Vec<_>, Vec<_>) =
                paths.into_iter().partition(|_| rand::random_ratio(failure_percent, 100));
            let response = response::encode_bulk_delete(&paths, &failed_paths);
            cluster.delete(paths).await?;
            response
        }
        Action::List(request) => response::encode_list(&list_page(cluster, request).await?),
        Action::CreateUpload { path } => response::encode_upload_id(uploads.create_upload(path)?),
        Action::UploadPart { path, upload_id, part_number, content } => {
            response::encode_put(uploads.add_part(&path, upload_id, part_number, content)?)
        }
        Action::CompleteUpload { path, upload_id, part_numbers, condition } => {
            let content = uploads.complete_upload(&path, upload_id, &part_numbers)?;
            response::encode_completed_upload(cluster.put(path, content, condition).await?)
        }
        Action::AbortUpload { path, upload_id } => {
            uploads.abort_upload(&path, upload_id);
            response::encode_no_content()
        }
    })
}
