//! Reads request bodies within the limits on size, time and memory.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use flotilla_engine::continues_transaction;
use flotilla_format::DatabaseName;
use flotilla_node::ErrorCode;
use futures::FutureExt;
use http_body_util::BodyExt;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout, timeout_at};

use crate::budget::{Exemption, MemoryBudget, Reservation, attach_reservation};
use crate::connection::set_authenticated;
use crate::error::ApiError;
use crate::limits::{
    CHUNK_BYTES, MAX_CONTROL_REQUEST_BYTES, MAX_REQUEST_BYTES, REFUSED_BODY_TIMEOUT,
    get_transfer_timeout,
};

/// Collects a request in one buffer, which a database's budget covers.
pub struct RequestBuffer<'a> {
    /// `None` for a control request: an admin request or a WebSocket's first message.
    account: Option<(&'a Arc<MemoryBudget>, &'a DatabaseName)>,
    reservation: Option<Reservation>,
    bytes: Vec<u8>,
    /// Set by a caller that knows it before the buffer has the baton.
    pub may_continue_transaction: bool,
}

impl<'a> RequestBuffer<'a> {
    pub fn new(budget: &'a Arc<MemoryBudget>, database: &'a DatabaseName) -> Self {
        Self { account: Some((budget, database)), ..Self::new_control() }
    }

    pub fn new_control() -> Self {
        Self {
            account: None,
            reservation: None,
            bytes: Vec::new(),
            may_continue_transaction: false,
        }
    }

    pub fn get_length(&self) -> usize {
        self.bytes.len()
    }

    /// Makes room for `byte_count` more bytes. A request of unknown length grows in three steps,
    /// which bounds the copying.
    pub async fn reserve_bytes(&mut self, byte_count: u64) -> Result<(), ApiError> {
        let length = byte_count.saturating_add(self.bytes.len() as u64);
        let Some((budget, database)) = self.account else {
            return check_length(length, MAX_CONTROL_REQUEST_BYTES).map(drop);
        };
        let length = check_length(length, MAX_REQUEST_BYTES)?;
        if self.reservation.is_some() && length <= self.bytes.capacity() {
            return Ok(());
        }
        let steps = [CHUNK_BYTES, 16 * CHUNK_BYTES, MAX_REQUEST_BYTES];
        let step = steps.into_iter().find(|step| self.reservation.is_some() && *step >= length);
        let capacity = step.unwrap_or(length);
        let find_exemption =
            || match self.may_continue_transaction || starts_with_transaction_baton(&self.bytes) {
                true => Some(Exemption::Transaction),
                false => self.reservation.as_ref().map(|_| Exemption::Growth),
            };
        let reservation = budget.reserve_exempt_request(database, capacity, find_exemption).await?;
        let previous_bytes = std::mem::replace(&mut self.bytes, Vec::with_capacity(capacity));
        self.append_bytes(&previous_bytes).await;
        self.reservation = Some(reservation);
        Ok(())
    }

    /// Appends `bytes`, for which room has been made. Yields after each `CHUNK_BYTES`, so that a
    /// large request does not delay the other tasks of its thread.
    pub async fn append_bytes(&mut self, bytes: &[u8]) {
        for chunk in bytes.chunks(CHUNK_BYTES) {
            let chunk_count = self.bytes.len() / CHUNK_BYTES;
            self.bytes.extend_from_slice(chunk);
            if self.bytes.len() / CHUNK_BYTES > chunk_count {
                tokio::task::yield_now().await;
            }
        }
    }

    pub fn into_parts(self) -> (Vec<u8>, Option<Reservation>) {
        (self.bytes, self.reservation)
    }
}

fn starts_with_transaction_baton(body: &[u8]) -> bool {
    continues_transaction(&body[..body.len().min(CHUNK_BYTES)])
}

fn check_length(length: u64, max_bytes: usize) -> Result<usize, ApiError> {
    usize::try_from(length).ok().filter(|length| *length <= max_bytes).ok_or_else(|| {
        let message = format!("the request is larger than the limit of {max_bytes} bytes");
        ApiError::new(ErrorCode::RequestTooLarge, message)
    })
}

/// Reads the chunks of a body, and fails if the client sends them too slowly.
pub struct BodyReader {
    body: Body,
    start_time: Instant,
    byte_count: usize,
    peeked_chunk: Option<Bytes>,
}

impl BodyReader {
    pub fn new(body: Body) -> Self {
        Self { body, start_time: Instant::now(), byte_count: 0, peeked_chunk: None }
    }

    /// Returns what the next call of `read_chunk` will return.
    async fn peek_chunk(&mut self) -> Result<&[u8], ApiError> {
        self.peeked_chunk = self.read_chunk().await?;
        Ok(self.peeked_chunk.as_deref().unwrap_or_default())
    }

    pub async fn read_chunk(&mut self) -> Result<Option<Bytes>, ApiError> {
        if self.peeked_chunk.is_some() || self.body.is_end_stream() {
            return Ok(self.peeked_chunk.take());
        }
        let deadline = self.start_time + get_transfer_timeout(self.byte_count);
        let frame = timeout_at(deadline, self.body.frame()).await.map_err(|_| {
            let message = format!("the request body timed out after {} bytes", self.byte_count);
            ApiError::new(ErrorCode::RequestTimeout, message)
        })?;
        let frame = frame.transpose().map_err(|error| {
            ApiError::from_invalid_request(format!("the request body is incomplete: {error}"))
        })?;
        // The only other kind of frame holds the trailers, which end the body.
        let chunk = frame.and_then(|frame| frame.into_data().ok());
        self.byte_count += chunk.as_ref().map_or(0, Bytes::len);
        Ok(chunk)
    }
}

/// After an error, `buffer` starts with what has been read, up to `CHUNK_BYTES`.
async fn fill_buffer(
    buffer: &mut RequestBuffer<'_>,
    reader: &mut BodyReader,
) -> Result<(), ApiError> {
    let length = reader.body.size_hint().lower();
    if buffer.reserve_bytes(length).now_or_never().transpose()?.is_none() {
        buffer.may_continue_transaction = starts_with_transaction_baton(reader.peek_chunk().await?);
        buffer.reserve_bytes(length).await?;
    }
    while let Some(chunk) = reader.read_chunk().await? {
        if let Err(error) = buffer.reserve_bytes(chunk.len() as u64).await {
            buffer.bytes.truncate(CHUNK_BYTES);
            buffer.bytes.extend(chunk.iter().take(CHUNK_BYTES - buffer.bytes.len()));
            return Err(error);
        }
        buffer.append_bytes(&chunk).await;
    }
    Ok(())
}

/// The body of a Hrana request, which stays available for the response to an error.
pub struct SqlBody {
    /// `None` once no more of the body will be read.
    reader: Option<BodyReader>,
    /// The whole body, or else at most its first `CHUNK_BYTES`.
    bytes: Bytes,
    /// That of the whole body.
    reservation: Option<Arc<Reservation>>,
}

impl SqlBody {
    pub fn new(body: Body) -> Self {
        Self { reader: Some(BodyReader::new(body)), bytes: Bytes::new(), reservation: None }
    }

    /// Returns the body, which counts against the database's budget until it and `self` are dropped.
    /// Fails if `refusal` completes first.
    pub async fn read_all(
        &mut self,
        budget: &Arc<MemoryBudget>,
        database: &DatabaseName,
        refusal: impl Future<Output = ApiError>,
    ) -> Result<Bytes, ApiError> {
        if let Some(reader) = &mut self.reader {
            let mut buffer = RequestBuffer::new(budget, database);
            let result = tokio::select! {
                biased;
                result = fill_buffer(&mut buffer, reader) => result,
                error = refusal => Err(error),
            };
            if let Err(error) = result {
                self.bytes = buffer.bytes.iter().take(CHUNK_BYTES).copied().collect();
                return Err(error);
            }
            (self.reader, self.reservation) = (None, buffer.reservation.map(Arc::new));
            return Ok(self.replace_bytes(buffer.bytes));
        }
        Ok(self.bytes.clone())
    }

    /// Replaces the body by its translation, which takes over its reservation. Requests that waited for a second one
    /// would wait for each other.
    pub fn replace_bytes(&mut self, bytes: Vec<u8>) -> Bytes {
        self.bytes = attach_reservation(bytes, self.reservation.clone());
        self.bytes.clone()
    }

    /// Returns the body if it has been read, or else as much of its start as arrives in time.
    pub async fn recover_bytes(&mut self) -> Bytes {
        let Some(mut reader) = self.reader.take() else { return self.bytes.clone() };
        let mut prefix = Vec::from(std::mem::take(&mut self.bytes));
        let read_prefix = async {
            while prefix.len() < CHUNK_BYTES
                && let Ok(Some(chunk)) = reader.read_chunk().await
            {
                prefix.extend(chunk.iter().take(CHUNK_BYTES - prefix.len()));
            }
        };
        drop(timeout(REFUSED_BODY_TIMEOUT, read_prefix).await);
        self.bytes = prefix.into();
        self.bytes.clone()
    }
}

/// Reads a body without SQL, which is small.
pub async fn read_control_body(body: Body) -> Result<Vec<u8>, ApiError> {
    let mut buffer = RequestBuffer::new_control();
    // No database's budget counts it, so its connection stays in the `OverheadPool`.
    let is_authenticated = set_authenticated(false);
    fill_buffer(&mut buffer, &mut BodyReader::new(body)).await?;
    set_authenticated(is_authenticated);
    Ok(buffer.into_parts().0)
}

/// Reads the JSON body of an admin request, whatever its content type. No body means `{}`.
pub async fn read_json_body<T: DeserializeOwned>(body: Body) -> Result<T, ApiError> {
    let bytes = read_control_body(body).await?;
    let bytes = if bytes.is_empty() { b"{}" } else { &bytes[..] };
    serde_json::from_slice(bytes).map_err(|error| {
        ApiError::from_invalid_request(format!("the request body is invalid: {error}"))
    })
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;
    use std::future::pending;

    use futures::future::join_all;
    use futures::{StreamExt, stream};
    use proptest::prelude::*;

    use super::*;

    async fn read_chunks(chunks: Vec<Bytes>, has_end: bool) -> Result<Bytes, ApiError> {
        let tail = stream::pending().take(usize::from(!has_end));
        let body = Body::from_stream(stream::iter(chunks).chain(tail).map(Ok::<_, Infallible>));
        SqlBody::new(body).read_all(&Arc::default(), &"app".parse().unwrap(), pending()).await
    }

    proptest! {
        #![proptest_config(crate::build_proptest_config(24))]

        #[test]
        fn body_of_unknown_length_equals_its_chunks(
            lengths in prop::collection::vec(prop_oneof![0..100usize, 0..600_000usize], 0..8),
        ) {
            let chunks: Vec<Bytes> =
                lengths.iter().map(|length| (0..*length).map(|index| index as u8).collect()).collect();
            let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
            prop_assert!(runtime.block_on(read_chunks(chunks.clone(), true)).unwrap() == chunks.concat());
        }
    }

    #[tokio::test]
    async fn body_of_unknown_length_is_limited() {
        let mut chunks = vec![Bytes::from(vec![0; MAX_REQUEST_BYTES / 32]); 32];
        assert_eq!(read_chunks(chunks.clone(), true).await.unwrap().len(), MAX_REQUEST_BYTES);
        chunks.push("x".into());
        assert_eq!(read_chunks(chunks, false).await.unwrap_err().get_status(), 413);
    }

    #[tokio::test(start_paused = true)]
    async fn start_of_a_failed_body_is_recovered() {
        let large_chunk = Bytes::from(vec![b'b'; MAX_REQUEST_BYTES]);
        let expected = [b"a", &large_chunk[..CHUNK_BYTES - 1]].concat();
        for (chunks, expected) in
            [(vec!["a".into()], &b"a"[..]), (vec!["a".into(), large_chunk], &expected)]
        {
            let chunks = stream::iter(chunks).chain(stream::pending());
            let mut body = SqlBody::new(Body::from_stream(chunks.map(Ok::<Bytes, Infallible>)));
            body.read_all(&Arc::default(), &"app".parse().unwrap(), pending()).await.unwrap_err();
            assert!(body.recover_bytes().await == expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_bodies_of_unknown_length_are_all_read() {
        let (budget, database) = (Arc::default(), "app".parse().unwrap());
        let chunks = [Bytes::from(vec![0; 16 * CHUNK_BYTES]), "x".into()];
        let read_body = async |_| {
            let body = Body::from_stream(stream::iter(chunks.clone()).map(Ok::<_, Infallible>));
            SqlBody::new(body).read_all(&budget, &database, pending()).await.is_ok()
        };
        let results = join_all((0..100).map(read_body)).await;
        assert!(!results.contains(&false), "each body waits for the buffers of the others");
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_body_times_out() {
        assert_eq!(read_chunks(vec!["{".into()], false).await.unwrap_err().get_status(), 408);
    }
}
