//! Resolves the store's host name. S3 closes a connection after about 100 requests, so commits would
//! depend on DNS if a new connection waited for a lookup.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use hickory_resolver::TokioResolver;
use hyper_util::client::legacy::connect::dns::Name;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tower::{BoxError, Service};

use super::connection::CONNECT_TIMEOUT;

/// They share `CONNECT_TIMEOUT`, and an eighth of that is less than the round trip to a distant region.
const MAX_ADDRESSES_PER_FAMILY: usize = 2;

/// Returns a host's last answer at once, whatever its age, and refreshes it in the background.
#[derive(Clone, Debug, Default)]
pub(super) struct CachingResolver {
    /// `None` selects `getaddrinfo`, which also works without a valid `/etc/resolv.conf`.
    client: Option<TokioResolver>,
    /// For a host's first lookup. `getaddrinfo` answers from `/etc/hosts` without waiting for a name server.
    initial_client: Option<TokioResolver>,
    answers: Arc<Mutex<BTreeMap<String, Vec<IpAddr>>>>,
    refresh_lock: Arc<tokio::sync::Mutex<()>>,
}

impl CachingResolver {
    pub fn from_system_config() -> Self {
        let client = TokioResolver::builder_tokio().and_then(|builder| builder.build());
        Self { client: client.ok(), ..Self::default() }
    }

    async fn get_addresses(self, host: String) -> Result<Vec<IpAddr>, BoxError> {
        if !self.answers.lock().contains_key(&host) {
            let result = self.update_answer(&self.initial_client, &host).await;
            result.map_err(|error| format!("the lookup of {host} failed: {error}"))?;
        } else if let Ok(guard) = self.refresh_lock.clone().try_lock_owned() {
            let (resolver, host) = (self.clone(), host.clone());
            tokio::spawn(async move {
                if let Err(error) = resolver.update_answer(&resolver.client, &host).await {
                    tracing::warn!(host, %error, "a DNS lookup failed; keeping the last answer");
                    tokio::time::sleep(CONNECT_TIMEOUT).await;
                }
                drop(guard);
            });
        }
        let mut addresses = self.answers.lock()[&host].clone();
        addresses.shuffle(&mut rand::rng());
        // A missing route fails at once for IPv4, but often times out for IPv6.
        addresses.sort_by_key(IpAddr::is_ipv6);
        let families = addresses.chunk_by(|first, second| first.is_ipv6() == second.is_ipv6());
        Ok(families
            .flat_map(|family| family.iter().take(MAX_ADDRESSES_PER_FAMILY))
            .copied()
            .collect())
    }

    async fn update_answer(
        &self,
        client: &Option<TokioResolver>,
        host: &str,
    ) -> Result<(), BoxError> {
        let addresses = match client {
            Some(client) => client.lookup_ip(host).await?.iter().collect(),
            None => tokio::net::lookup_host((host, 0)).await?.map(|address| address.ip()).collect(),
        };
        self.answers.lock().insert(host.to_owned(), addresses);
        Ok(())
    }
}

impl Service<Name> for CachingResolver {
    type Response = std::vec::IntoIter<SocketAddr>;
    type Error = BoxError;
    type Future = BoxFuture<'static, Result<Self::Response, BoxError>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let addresses = self.clone().get_addresses(name.as_str().to_owned());
        // The URL's port replaces 0.
        Box::pin(async move {
            Ok(Vec::from_iter(addresses.await?.into_iter().map(|ip| SocketAddr::new(ip, 0)))
                .into_iter())
        })
    }
}

#[cfg(test)]
mod tests;
