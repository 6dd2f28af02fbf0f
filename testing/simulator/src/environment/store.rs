use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use flotilla_store::{
    ConnectionCheck, ObjectEntry, ObjectVersion, PutCondition, StoreBackend, StoreBackends,
    StoreError, StoredObject,
};
use flotilla_teststore::link::Direction;
use flotilla_teststore::object_map::{
    ByteRange, Condition, ListQuery, Metadata, Object, ObjectMap,
};
use futures::stream::{self, BoxStream, StreamExt};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::interception::{Interceptor, Phase};
use super::log_buckets::{COPY_BUCKET, COPY_MACHINE, LogBucketStates};
use super::{Link, Method, StoreRequest, ZONE_COUNT, format_bucket_key};
use crate::executor::{self, ProcessId, random, sleep};
use crate::statistics::{count_event, count_events};

const STALL_DURATION: Duration = Duration::from_millis(300);
const TRANSFER_TIME_PER_BYTE: Duration = Duration::from_nanos(10);
const CROSS_ZONE_DELAY: Duration = Duration::from_millis(1);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);
const LATE_LANDING_RANGE_MS: Range<u64> = 4..32_768;

/// The latency, and the probabilities of faults that affect single requests.
#[derive(Clone, Debug)]
pub struct StoreProfile {
    pub latency: Range<Duration>,
    /// How much longer than other requests a PUT takes.
    pub put_delay: Duration,
    /// How much longer than those of a log bucket the requests of the main bucket take.
    pub main_bucket_delay: Range<Duration>,
    /// A request to a log bucket needs a new connection.
    pub reconnection_probability: f64,
    pub stall_probability: f64,
    /// The request fails without effect: status 503, or 409 for a conditional write.
    pub refusal_probability: f64,
    /// This machine gets no such refusal.
    pub unrefused_machine: Option<usize>,
    /// The request takes effect and the caller gets an error.
    pub lost_response_probability: f64,
    /// The caller gets an error, and the request takes effect up to 30 s later.
    pub late_landing_probability: f64,
}

impl Default for StoreProfile {
    fn default() -> Self {
        Self {
            latency: Duration::from_millis(5)..Duration::from_millis(10),
            put_delay: Duration::ZERO,
            main_bucket_delay: Duration::ZERO..Duration::ZERO,
            reconnection_probability: 0.01,
            stall_probability: 0.001,
            refusal_probability: 0.0,
            unrefused_machine: None,
            lost_response_probability: 0.0,
            late_landing_probability: 0.0,
        }
    }
}

#[derive(Default)]
pub struct Store {
    pub profile: Mutex<StoreProfile>,
    pub interceptor: Interceptor<StoreRequest>,
    /// The responses to all machines pass through it before their own links.
    pub shared_download_link: Link,
    pub log_buckets: Mutex<LogBucketStates>,
    /// By this much, the clock of all buckets is ahead.
    pub clock_error: Mutex<Duration>,
    objects: Mutex<ObjectMap>,
    links: Mutex<BTreeMap<usize, Arc<Link>>>,
}

impl Store {
    pub fn connect(self: &Arc<Self>, machine: usize, process: ProcessId) -> StoreBackends {
        let client = self.connect_bucket(
            machine,
            process,
            (machine == COPY_MACHINE).then_some(COPY_BUCKET),
            None,
        );
        StoreBackends { log: client.clone(), background: client }
    }

    pub(super) fn connect_bucket(
        self: &Arc<Self>,
        machine: usize,
        process: ProcessId,
        bucket: Option<usize>,
        check: Option<ConnectionCheck>,
    ) -> Arc<dyn StoreBackend> {
        let connection = Mutex::default();
        Arc::new(Client { store: self.clone(), machine, process, bucket, check, connection })
    }

    pub fn get_link(&self, machine: usize) -> Arc<Link> {
        self.links.lock().entry(machine).or_default().clone()
    }

    /// Reads an object at once, for checks and scripts.
    pub fn get_object(&self, key: &str) -> Option<StoredObject> {
        let object = self.objects.lock().get(key).ok()?.clone();
        let modified_time =
            Some(object.metadata.modified_at_ms as u64 / 1000).filter(|time| *time > 0);
        Some(StoredObject {
            bytes: object.content,
            version: get_version(&object.metadata),
            modified_time,
        })
    }

    /// Overwrites an object at once, or deletes it if `content` is `None`. It then has no modification time, so only
    /// its content can expose that.
    pub fn replace_object(&self, key: &str, content: Option<Bytes>) {
        match content {
            Some(content) => {
                drop(self.put_object(key, content, PutCondition::None, Duration::ZERO))
            }
            None => drop(self.objects.lock().delete(key)),
        }
    }

    /// Gives an object the present modification time, as its upload by a tool would.
    pub fn touch_object(&self, key: &str) {
        let content = self.get_object(key).expect("it exists").bytes;
        drop(self.put_object(key, content, PutCondition::None, self.get_clock_time()));
    }

    fn get_clock_time(&self) -> Duration {
        super::get_true_unix_time() + *self.clock_error.lock()
    }

    /// Lists objects at once, in key order.
    pub fn list_objects(&self, prefix: &str) -> Vec<ObjectEntry> {
        let query = ListQuery { prefix: prefix.to_owned(), ..ListQuery::default() };
        let entries = self.objects.lock().list(&query).into_iter();
        entries
            .filter_map(|entry| Some(ObjectEntry { key: entry.name, size: entry.metadata?.size }))
            .collect()
    }

    fn put_object(
        &self,
        key: &str,
        content: Bytes,
        condition: PutCondition,
        time: Duration,
    ) -> Result<ObjectVersion, StoreError> {
        let condition = match condition {
            PutCondition::None => Condition::None,
            PutCondition::Absent => Condition::Absent,
            PutCondition::Matches(version) => Condition::Matches(version.e_tag.unwrap_or_default()),
        };
        let metadata = Metadata::from_content(&content, time.as_millis() as i64);
        let result = self.objects.lock().put(key, Object { metadata, content }, &condition);
        result.map(|_| get_version(&metadata)).map_err(|_| StoreError::Rejected)
    }

    fn get_range(&self, key: &str, range: Option<Range<u64>>) -> Result<StoredObject, StoreError> {
        let mut object = self.get_object(key).ok_or(StoreError::NotFound)?;
        if let Some(range) = range {
            let range = ByteRange::Bounded(range).resolve(object.bytes.len() as u64);
            // The S3 backend returns no bytes for status 416.
            let range = range.unwrap_or_default();
            object.bytes = object.bytes.slice(range.start as usize..range.end as usize);
        }
        Ok(object)
    }

    /// Returns a shuffled listing that is no snapshot: its two pages are read at different times.
    async fn list_in_pages(&self, prefix: &str) -> Vec<ObjectEntry> {
        let mut entries = self.list_objects(prefix);
        entries.truncate(random::generate_integer(0..entries.len() + 1));
        sleep(random::generate_duration(Duration::ZERO..Duration::from_millis(3))).await;
        let last_key = entries.last().map(|entry| entry.key.clone()).unwrap_or_default();
        entries.extend(self.list_objects(prefix).into_iter().filter(|entry| entry.key > last_key));
        random::shuffle_items(&mut entries);
        entries
    }
}

fn get_version(metadata: &Metadata) -> ObjectVersion {
    ObjectVersion { e_tag: Some(metadata.e_tag.to_string()) }
}

fn create_error(message: &str) -> StoreError {
    StoreError::Failed(message.to_owned())
}

fn create_slow_down_error() -> StoreError {
    StoreError::Throttled("status 503".to_owned())
}

fn draw_fault(name: &str, probability: f64) -> bool {
    let is_drawn = random::generate_bool(probability);
    if is_drawn {
        count_event(name);
    }
    is_drawn
}

struct Client {
    store: Arc<Store>,
    machine: usize,
    process: ProcessId,
    bucket: Option<usize>,
    check: Option<ConnectionCheck>,
    /// The restart count of the bucket when the last connection was established.
    connection: Mutex<Option<u64>>,
}

impl Client {
    /// Returns the restart count of the store process that the connection leads to.
    async fn acquire_connection(&self) -> Result<u64, StoreError> {
        let restart_count = self.store.get_restart_count(self.bucket);
        let probability = self.store.profile.lock().reconnection_probability;
        if let Some(check) = &self.check
            && (*self.connection.lock() != Some(restart_count)
                || random::generate_bool(probability))
        {
            let result = executor::run_with_timeout(CONNECT_TIMEOUT, check()).await;
            result.unwrap_or_else(|| Err(create_error("the connection timed out")))?;
            *self.connection.lock() = Some(restart_count);
        }
        Ok(restart_count)
    }

    fn describe_request(&self, method: Method, key: &str, body: Bytes) -> StoreRequest {
        StoreRequest {
            machine: self.machine,
            bucket: self.bucket,
            method,
            key: key.to_owned(),
            body,
            offset: 0,
            download_bytes: 0,
            is_conditional: false,
        }
    }

    async fn send_put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
        paced_chunks: Option<BoxStream<'static, Bytes>>,
    ) -> Result<ObjectVersion, StoreError> {
        let request = StoreRequest {
            is_conditional: condition != PutCondition::None,
            ..self.describe_request(Method::Put, key, bytes.clone())
        };
        let is_conflict = request.is_conditional && random::generate_bool(0.5);
        let refusal = if is_conflict { StoreError::Rejected } else { create_slow_down_error() };
        let (store, key) = (self.store.clone(), format_bucket_key(self.bucket, key));
        let effect =
            async move { store.put_object(&key, bytes, condition, store.get_clock_time()) };
        self.send_request(request, paced_chunks, refusal, effect).await
    }

    /// Sends `request`, whose `effect` happens in a task that outlives the caller and its process.
    async fn send_request<T: ResponseBody + Send + 'static>(
        &self,
        request: StoreRequest,
        paced_chunks: Option<BoxStream<'static, Bytes>>,
        refusal: StoreError,
        effect: impl Future<Output = Result<T, StoreError>> + Send + 'static,
    ) -> Result<T, StoreError> {
        if self.process.is_killed() {
            return Err(create_error("the process was killed"));
        }
        let restart_count = self.acquire_connection().await?;
        let class = format!("{}.{}", request.method, request.get_directory());
        count_event(&format!("store.{class}"));
        let count_bytes = |byte_count: &usize| {
            if *byte_count > 0 {
                count_events(&format!("store_bytes.{class}"), *byte_count as u64);
            }
        };
        executor::record_event(&request);
        let link = self.store.get_link(self.machine);
        // The transfers are in the caller's task, because a cancelled request sends no further chunk.
        let round_trip = async {
            let chunks =
                paced_chunks.unwrap_or_else(|| stream::iter([request.body.clone()]).boxed());
            link.upload_request(chunks.map(|chunk| chunk.len()).inspect(count_bytes)).await;
            let (sender, receiver) = oneshot::channel();
            let exchange = Exchange {
                store: self.store.clone(),
                process: self.process,
                request,
                restart_count,
            };
            executor::spawn(exchange.run(refusal, effect, sender));
            let response = receiver.await.map_err(|_| create_error("connection reset"))?;
            let body_bytes = response.as_ref().map_or(0, T::get_size);
            count_bytes(&body_bytes);
            let shared_link = &self.store.shared_download_link;
            shared_link.transfer(Direction::Download, stream::iter([body_bytes])).await;
            link.transfer(Direction::Download, stream::iter([body_bytes])).await;
            response
        };
        let response = executor::run_with_timeout(CLIENT_TIMEOUT, round_trip).await;
        response.unwrap_or_else(|| Err(create_error("timed out")))
    }
}

trait ResponseBody {
    fn get_size(&self) -> usize {
        0
    }
}

impl ResponseBody for () {}
impl ResponseBody for ObjectVersion {}
impl ResponseBody for Vec<ObjectEntry> {}
impl ResponseBody for StoredObject {
    fn get_size(&self) -> usize {
        self.bytes.len()
    }
}

/// One request in flight.
struct Exchange {
    store: Arc<Store>,
    process: ProcessId,
    request: StoreRequest,
    /// See `Client::acquire_connection`.
    restart_count: u64,
}

impl Exchange {
    async fn run<T>(
        self,
        refusal: StoreError,
        effect: impl Future<Output = Result<T, StoreError>>,
        sender: oneshot::Sender<Result<T, StoreError>>,
    ) {
        let Self { store, process, request, restart_count } = self;
        let start_time = executor::get_time();
        let profile = store.profile.lock().clone();
        let mut latency = random::generate_duration(profile.latency)
            + TRANSFER_TIME_PER_BYTE * request.body.len() as u32;
        if request.method == Method::Put {
            latency += profile.put_delay;
        }
        match request.get_bucket_zone() {
            Some(zone) if zone != request.machine % ZONE_COUNT => latency += CROSS_ZONE_DELAY,
            None if !profile.main_bucket_delay.is_empty() => {
                latency += random::generate_duration(profile.main_bucket_delay)
            }
            _ => {}
        }
        if draw_fault("fault.store_stall", profile.stall_probability) {
            latency += STALL_DURATION;
        }
        let request_delay = random::generate_duration(Duration::ZERO..latency);
        sleep(request_delay).await;

        if profile.unrefused_machine != Some(request.machine)
            && draw_fault("fault.store_refusal", profile.refusal_probability)
        {
            return drop(sender.send(Err(refusal)));
        }
        // Of a killed process's requests, some were never sent and some land much later.
        if process.is_killed() && random::generate_bool(0.3) {
            return;
        }
        let mut sender = Some(sender);
        if draw_fault("fault.store_late_landing", profile.late_landing_probability)
            || process.is_killed() && draw_fault("fault.store_landing_after_death", 0.4)
        {
            sender = None;
            sleep(random::generate_log_uniform_duration(LATE_LANDING_RANGE_MS)).await;
        }
        if !store.interceptor.apply_rules(Phase::Request, &request).await
            || store.get_restart_count(request.bucket) != restart_count
        {
            return;
        }
        let response = effect.await;
        tracing::debug!(
            "node-{}: {} {} ({} bytes, sent at {start_time:.6?}): {:?}",
            request.machine,
            request.method,
            format_bucket_key(request.bucket, &request.key),
            request.body.len(),
            response.as_ref().map(drop),
        );
        sleep(latency - request_delay).await;
        if !draw_fault("fault.store_lost_response", profile.lost_response_probability)
            && store.interceptor.apply_rules(Phase::Response, &request).await
            && let Some(sender) = sender
        {
            drop(sender.send(response));
        }
    }
}

#[async_trait]
impl StoreBackend for Client {
    async fn put(
        &self,
        key: &str,
        bytes: Bytes,
        condition: PutCondition,
    ) -> Result<ObjectVersion, StoreError> {
        self.send_put(key, bytes, condition, None).await
    }

    async fn put_paced(
        &self,
        key: &str,
        bytes: Bytes,
        chunks: BoxStream<'static, Bytes>,
    ) -> Result<ObjectVersion, StoreError> {
        self.send_put(key, bytes, PutCondition::None, Some(chunks)).await
    }

    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<StoredObject, StoreError> {
        let object = self.store.get_range(&format_bucket_key(self.bucket, key), range.clone());
        let request = StoreRequest {
            offset: range.as_ref().map_or(0, |range| range.start),
            download_bytes: object.map_or(0, |object| object.bytes.len()),
            ..self.describe_request(Method::Get, key, Bytes::new())
        };
        let (store, key) = (self.store.clone(), format_bucket_key(self.bucket, key));
        let effect = async move { store.get_range(&key, range) };
        self.send_request(request, None, create_slow_down_error(), effect).await
    }

    fn get_server_time(&self) -> Option<Duration> {
        Some(Duration::from_secs(self.store.get_clock_time().as_secs()))
    }

    async fn list(&self, prefix: &str) -> Result<Vec<ObjectEntry>, StoreError> {
        let request = self.describe_request(Method::List, prefix, Bytes::new());
        let (store, bucket_prefix) = (self.store.clone(), format_bucket_key(self.bucket, ""));
        let prefix = format_bucket_key(self.bucket, prefix);
        let effect = async move {
            let mut entries = store.list_in_pages(&prefix).await;
            entries.iter_mut().for_each(|entry| drop(entry.key.drain(..bucket_prefix.len())));
            Ok(entries)
        };
        self.send_request(request, None, create_slow_down_error(), effect).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        let Some(first_key) = keys.first() else { return Ok(()) };
        let request = self.describe_request(Method::Delete, first_key, Bytes::new());
        let store = self.store.clone();
        let mut keys: Vec<_> = keys.iter().map(|key| format_bucket_key(self.bucket, key)).collect();
        // A bulk deletion is not atomic: it may fail after any subset of its keys.
        let is_partial =
            draw_fault("fault.store_partial_deletion", store.profile.lock().refusal_probability);
        if is_partial {
            keys.retain(|_| random::generate_bool(0.5));
        }
        let effect = async move {
            tracing::debug!("deleting {keys:?}");
            keys.iter().for_each(|key| drop(store.objects.lock().delete(key)));
            if is_partial { Err(create_error("some keys were not deleted")) } else { Ok(()) }
        };
        self.send_request(request, None, create_slow_down_error(), effect).await
    }
}
