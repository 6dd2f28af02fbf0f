//! Makes several processes one strongly consistent store. Every object has one home process, which
//! never changes and which executes all operations on it.
//!
//! The home of a bulk directory, such as `log/INCARNATION/`, is the first process that writes to
//! it, so a node's bulk uploads are not forwarded. The process that the directory hashes to
//! arbitrates. The home of any other object is the process that its path hashes to.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::http_client::HttpClient;
use crate::key_class::KeyClass;
use crate::latency::get_unix_time;
use crate::object_map::{
    ByteRange, Condition, ETag, ListEntry, ListQuery, Metadata, Object, ObjectError, merge_listings,
};
use crate::storage::{ObjectSlice, Storage, StorageError};

pub(crate) const MEMBER_ROUTE: &str = "/_member";

/// The time that a request's latency reserves for forwarding: one round trip to the arbiter and
/// one to the home.
const FORWARDING_ALLOWANCE: Duration = Duration::from_millis(2);

#[derive(Serialize, Deserialize)]
enum Operation {
    Put {
        path: String,
        content: Bytes,
        condition: Condition,
    },
    Get {
        path: String,
        range: Option<ByteRange>,
    },
    Delete {
        paths: Vec<String>,
    },
    List(ListQuery),
    /// Returns the home of `directory`. If it has none, `candidate` becomes its home.
    ResolveHome {
        directory: String,
        candidate: Option<usize>,
    },
}

#[derive(Serialize, Deserialize)]
enum Output {
    Written(ETag),
    Read(ObjectSlice),
    Deleted,
    Listed(Vec<ListEntry>),
    Home(Option<usize>),
}

pub(crate) struct Cluster {
    pub storage: Arc<Storage>,
    pub http_client: HttpClient,
    /// Empty for a single process.
    members: Vec<String>,
    own_index: usize,
    /// Detects processes that were started with different member lists.
    members_hash: u64,
    /// Authoritative for the directories that this process arbitrates, and a cache for the others.
    directory_homes: RwLock<HashMap<String, usize>>,
    forwarded_bytes: AtomicU64,
}

impl Cluster {
    pub fn new(storage: Storage, members: Vec<String>, own_index: usize) -> Self {
        Self {
            storage: Arc::new(storage),
            http_client: HttpClient::new(),
            members_hash: xxh3_64(members.join(",").as_bytes()),
            members,
            own_index,
            directory_homes: RwLock::default(),
            forwarded_bytes: AtomicU64::new(0),
        }
    }

    pub fn get_other_members(&self) -> impl Iterator<Item = &String> {
        let members = self.members.iter().enumerate();
        members.filter(|(index, _)| *index != self.own_index).map(|(_, address)| address)
    }

    pub fn get_forwarded_bytes(&self) -> u64 {
        self.forwarded_bytes.load(Ordering::Relaxed)
    }

    /// Returns how long before its response time an operation on `path` must start.
    pub fn get_forwarding_allowance(&self, path: Option<&str>) -> Duration {
        let is_local = self.get_member_count() == 1
            || path.is_some_and(|path| self.get_known_home(path) == Ok(self.own_index));
        if is_local { Duration::ZERO } else { FORWARDING_ALLOWANCE }
    }

    pub async fn put(
        &self,
        path: String,
        content: Bytes,
        condition: Condition,
    ) -> Result<ETag, StorageError> {
        let home = self.resolve_home(&path, Some(self.own_index)).await?;
        let home = home.context("the arbiter assigned no home")?;
        match self.execute_at(home, Operation::Put { path, content, condition }).await? {
            Output::Written(e_tag) => Ok(e_tag),
            _ => Err(create_output_error()),
        }
    }

    pub async fn get(
        &self,
        path: String,
        range: Option<ByteRange>,
    ) -> Result<ObjectSlice, StorageError> {
        let home = self.resolve_home(&path, None).await?.ok_or(ObjectError::NotFound)?;
        match self.execute_at(home, Operation::Get { path, range }).await? {
            Output::Read(slice) => Ok(slice),
            _ => Err(create_output_error()),
        }
    }

    pub async fn delete(&self, paths: Vec<String>) -> Result<(), StorageError> {
        let mut paths_by_home = BTreeMap::<usize, Vec<String>>::new();
        for path in paths {
            if let Some(home) = self.resolve_home(&path, None).await? {
                paths_by_home.entry(home).or_default().push(path);
            }
        }
        let deletions = paths_by_home
            .into_iter()
            .map(|(home, paths)| self.execute_at(home, Operation::Delete { paths }));
        try_join_all(deletions).await.map(drop)
    }

    pub async fn list(&self, query: &ListQuery) -> Result<Vec<ListEntry>, StorageError> {
        let listings = (0..self.get_member_count()).map(|index| async move {
            match self.execute_at(index, Operation::List(query.clone())).await? {
                Output::Listed(entries) => Ok(entries),
                _ => Err(create_output_error()),
            }
        });
        Ok(merge_listings(try_join_all(listings).await?, query.limit))
    }

    /// Executes an operation that another process sent, and returns the encoded result.
    pub async fn handle_member_request(&self, body: &[u8]) -> anyhow::Result<Vec<u8>> {
        let (members_hash, index, operation): (u64, usize, Operation) = postcard::from_bytes(body)?;
        ensure!(
            (members_hash, index) == (self.members_hash, self.own_index),
            "the sender's --members disagree with the receiver's --members {} --member-index {}",
            self.members.join(","),
            self.own_index
        );
        Ok(postcard::to_vec(&self.execute_locally(operation).await)?)
    }

    fn get_member_count(&self) -> usize {
        self.members.len().max(1)
    }

    fn hash_to_member(&self, text: &str) -> usize {
        // The low bits select the storage shard.
        (xxh3_64(text.as_bytes()) >> 32) as usize % self.get_member_count()
    }

    /// Returns the home of `path`, or the directory whose arbiter must be asked for it.
    fn get_known_home<'a>(&self, path: &'a str) -> Result<usize, &'a str> {
        match path.rsplit_once('/') {
            Some((directory, _))
                if self.get_member_count() > 1 && KeyClass::from_path(directory).is_bulk() =>
            {
                self.directory_homes.read().get(directory).copied().ok_or(directory)
            }
            _ => Ok(self.hash_to_member(path)),
        }
    }

    /// Returns `None` if nothing has been written to the directory of `path`.
    async fn resolve_home(
        &self,
        path: &str,
        candidate: Option<usize>,
    ) -> Result<Option<usize>, StorageError> {
        let directory = match self.get_known_home(path) {
            Ok(home) => return Ok(Some(home)),
            Err(directory) => directory,
        };
        let operation = Operation::ResolveHome { directory: directory.to_owned(), candidate };
        let Output::Home(home) = self.execute_at(self.hash_to_member(directory), operation).await?
        else {
            return Err(create_output_error());
        };
        if let Some(home) = home {
            self.directory_homes.write().insert(directory.to_owned(), home);
        }
        Ok(home)
    }

    async fn execute_at(&self, index: usize, operation: Operation) -> Result<Output, StorageError> {
        if index == self.own_index {
            return self.execute_locally(operation).await;
        }
        let address = self
            .members
            .get(index)
            .with_context(|| format!("member index {index} is out of range"))?;
        let request = postcard::to_vec(&(self.members_hash, index, operation))
            .context("cannot encode the operation")?;
        let request_size = request.len();
        let response =
            self.http_client.post(&format!("http://{address}{MEMBER_ROUTE}"), request).await?;
        self.forwarded_bytes.fetch_add((request_size + response.len()) as u64, Ordering::Relaxed);
        postcard::from_bytes(&response)
            .with_context(|| format!("invalid response from {address}"))?
    }

    async fn execute_locally(&self, operation: Operation) -> Result<Output, StorageError> {
        match operation {
            Operation::Put { path, content, condition } => {
                let metadata = Metadata::from_content(&content, get_unix_time().as_millis() as i64);
                let object = Object { metadata, content };
                self.access_storage(move |storage| storage.put(&path, object, &condition)).await?;
                Ok(Output::Written(metadata.e_tag))
            }
            Operation::Get { path, range } => self
                .access_storage(move |storage| storage.get(&path, range.as_ref()))
                .await
                .map(Output::Read),
            Operation::Delete { paths } => self
                .access_storage(move |storage| storage.delete(&paths))
                .await
                .map(|()| Output::Deleted),
            Operation::List(query) => Ok(Output::Listed(self.storage.list(&query))),
            Operation::ResolveHome { directory, candidate } => {
                let mut homes = self.directory_homes.write();
                Ok(Output::Home(match candidate {
                    Some(candidate) => Some(*homes.entry(directory).or_insert(candidate)),
                    None => homes.get(&directory).copied(),
                }))
            }
        }
    }

    async fn access_storage<T: Send + 'static>(
        &self,
        access: impl FnOnce(&Storage) -> Result<T, StorageError> + Send + 'static,
    ) -> Result<T, StorageError> {
        if !self.storage.is_durable() {
            return access(&self.storage);
        }
        let storage = self.storage.clone();
        tokio::task::spawn_blocking(move || access(&storage))
            .await
            .context("the storage task failed")?
    }
}

fn create_output_error() -> StorageError {
    anyhow!("a member's output does not match the operation").into()
}
