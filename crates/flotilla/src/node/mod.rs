//! The `node` command: checks the settings, opens the cluster, and starts the supervisor.

mod abort_report;
mod archive;
mod arguments;
mod cache_device;
mod cache_file;
mod log_queue;
mod logging;
mod read_latency;
mod scratch_disk;
mod secrets;
mod supervisor;

use std::net::SocketAddr;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use flotilla_node::{
    LogBucketOptions, NodeConfig, NodeServices, open_cluster, open_log_buckets, unlock_cluster,
};
use flotilla_peer::{PeerKey, TcpTransport};
use flotilla_runtime::{CancellationToken, Runtime};
use flotilla_server::{
    Authenticator, ExternalKey, MetricsExporter, ServerConfig, bind_listener, load_tls_acceptor,
};
use flotilla_sqlite::ScratchSpace;
use flotilla_system::{SystemPlatform, abort_on_panic, collapse_code_pages, reserve_descriptors};
use flotilla_transfer::{TransferConfig, Transfers, set_temporary_directory};
use tokio::net::TcpListener;

pub use arguments::NodeArguments;
use log_queue::LOG_QUEUE;
use supervisor::Supervisor;

use crate::signals::StopSignals;

pub const ADMIN_TOKEN_VARIABLE: &str = "FLOTILLA_ADMIN_TOKEN";
pub const PEER_SECRET_VARIABLE: &str = "FLOTILLA_PEER_SECRET";

/// An idle connection takes about 20 KB.
const MAX_CONNECTION_COUNT: u64 = 32_768;

pub fn run_node(arguments: NodeArguments) -> Result<ExitCode> {
    abort_on_panic();
    crate::dev::exit_with_parent()?;
    logging::start_logging(&arguments.log)?;
    if let Err(error) = collapse_code_pages() {
        tracing::debug!(%error, "cannot map the program's code with huge pages");
    }
    let result = run_until_drained(arguments);
    // A direct write to standard error could block the exit.
    if let Err(error) = &result {
        LOG_QUEUE.push_line(format!("error: {error:#}\n").into_bytes(), false);
    }
    LOG_QUEUE.flush_lines();
    Ok(result.map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS))
}

fn run_until_drained(arguments: NodeArguments) -> Result<()> {
    let platform = match arguments.core_count {
        Some(core_count) => SystemPlatform::with_core_count(core_count.into()),
        None => SystemPlatform::new(),
    };
    let platform = platform.context("cannot start threads")?;
    let runtime = Runtime::new(platform.clone());
    platform.run_main(async {
        let drain_request = CancellationToken::new();
        let mut signals = StopSignals::register()?;
        let forced_stop = async {
            signals.wait_for_signal().await;
            drain_request.cancel();
            signals.wait_for_signal().await;
        };
        tokio::select! {
            result = serve_node(&arguments, &runtime, &drain_request) => result,
            () = forced_stop => anyhow::bail!("a second signal interrupted the drain"),
        }
    })
}

/// Everything local is checked before the first store request, which may initialize a cluster.
async fn serve_node(
    arguments: &NodeArguments,
    runtime: &Runtime,
    drain_request: &CancellationToken,
) -> Result<()> {
    let secrets = secrets::read_secrets()?;
    let client_port = &arguments.client_port;
    let external_keys = client_port.jwt_key_file.as_ref().map(|path| {
        let read_keys = || anyhow::Ok(ExternalKey::parse_all(&std::fs::read_to_string(path)?)?);
        read_keys().with_context(|| format!("cannot use --jwt-key-file {}", path.display()))
    });
    let external_keys = external_keys.transpose()?.unwrap_or_default();
    let tls_paths = client_port.tls_cert.as_ref().zip(client_port.tls_key.as_ref());
    let tls_acceptor = tls_paths.map(|(chain, key)| load_tls_acceptor(chain, key)).transpose()?;
    ensure!(
        arguments.advertise.is_some() || !arguments.peer_listen.ip().is_unspecified(),
        "other nodes cannot connect to --peer-listen {}: pass --advertise HOST:PORT",
        arguments.peer_listen
    );

    let descriptor_limit = reserve_descriptors();
    let exporter = MetricsExporter::install(runtime)?;
    let (store, mut log_settings) = arguments.stores.connect_stores()?;
    let backup_options = archive::create_backup_options(arguments)?;
    crate::store_arguments::check_log_stores(&log_settings.urls)?;
    let log_options = LogBucketOptions {
        allows_any_change: arguments.change_log_stores,
        allows_adoption: arguments.adopt_log_stores,
        is_copy: arguments.store_is_copy,
        start_time: runtime.get_unix_time(),
    };
    log_settings.zone = arguments.zone.clone();
    let cache_context = || format!("cannot use --cache-dir {}", arguments.cache_dir.display());
    let (cache_file, _directory_lock) =
        cache_file::open_cache_file(&arguments.cache_dir, arguments.tuning.disk_cache.as_u64())
            .with_context(cache_context)?;
    set_temporary_directory(&arguments.cache_dir).with_context(cache_context)?;
    let client_listener = bind_port("--listen", arguments.listen)?;
    let peer_listener = bind_port("--peer-listen", arguments.peer_listen)?;
    let bound_peer_address = peer_listener.local_addr()?.to_string();
    let peer_address = arguments.advertise.clone().unwrap_or(bound_peer_address);
    let scheme = if tls_acceptor.is_some() { "https" } else { "http" };
    let client_address = client_listener.local_addr()?;
    let client_url = arguments.advertise_url.clone();
    let client_url =
        client_url.unwrap_or_else(|| derive_client_url(scheme, client_address, &peer_address));
    let mut node_config = arguments.tuning.build_config(peer_address, client_url)?;
    node_config.drain_timeout = arguments.drain_timeout.into();
    node_config.engine.scratch_space = Some(ScratchSpace::new(
        scratch_disk::ScratchDirectory::new(arguments.cache_dir.clone())?,
        arguments.tuning.scratch_space.as_u64(),
        ScratchSpace::DEFAULT_SPILL_THRESHOLD_BYTES,
    ));

    let opening = async {
        open_cluster(runtime, &store, arguments.shard_count).await?;
        unlock_cluster(runtime, &store, secrets.build_node_keys()).await
    };
    let Some(cluster) = drain_request.run_until_cancelled(opening).await else { return Ok(()) };
    let cluster = cluster
        .with_context(|| format!("cannot open the store {}", arguments.stores.describe_store()))?;
    // After the secrets, so that only a node of this cluster changes its log stores.
    let opening = open_log_buckets(runtime, &store, log_settings, log_options);
    let Some(log_buckets) = drain_request.run_until_cancelled(opening).await.transpose()? else {
        return Ok(());
    };
    let opening = flotilla_node::open_backup(runtime, &store, backup_options);
    let Some(backup) = drain_request.run_until_cancelled(opening).await.transpose()? else {
        return Ok(());
    };
    abort_report::start_abort_reporter(runtime, &store).context("cannot start a thread")?;
    let mut authenticator =
        Authenticator::new(secrets.admin_tokens, &secrets.token_secrets, &cluster, external_keys);
    authenticator.read_only_admin_token = secrets.read_only_admin_token;
    let max_issuer_skew = authenticator.get_max_issuer_skew().unwrap_or_default();
    let node_config = NodeConfig { max_issuer_skew, zone: arguments.zone.clone(), ..node_config };

    let url = format!("{scheme}://{client_address}");
    tracing::info!(
        version = env!("CARGO_PKG_VERSION"),
        url,
        peer_address = node_config.peer_address,
        store = arguments.stores.describe_store(),
        shard_count = cluster.shard_count,
        "opened the cluster"
    );
    crate::dev::announce_url(url)?;

    let peer_key = PeerKey::derive(&secrets.peer_secret.derive_key_material(&cluster));
    let transport =
        Arc::new(TcpTransport::new(runtime.clone(), &peer_key, arguments.peer_listen.ip()));
    let server_config = ServerConfig {
        authenticator,
        exporter,
        transfers: Transfers::new(
            runtime.clone(),
            TransferConfig::new(arguments.cache_dir.clone()),
        ),
        has_private_metrics: client_port.private_metrics,
        domain: client_port.domain.clone(),
        public_url: client_port.public_url.clone(),
        tls_acceptor,
        // Clients must not take the descriptors that the store and the peers need.
        max_connection_count: (descriptor_limit / 4 * 3).min(MAX_CONNECTION_COUNT) as usize,
        max_refusal_delay: client_port.max_refusal_delay.into(),
        drain_request: drain_request.clone(),
        has_audit_capacity: || LOG_QUEUE.has_audit_capacity(),
    };
    let supervisor = Supervisor {
        services: NodeServices {
            runtime: runtime.clone(),
            store,
            backup,
            log_buckets: Some(log_buckets),
            transport: transport.clone(),
            cache_device: Arc::new(cache_device::CacheFile::new(cache_file)?),
            cluster,
        },
        node_config,
        server_config: Arc::new(server_config),
        peer_listener: peer_listener.into_std()?,
        peer_key,
        transport,
        advertised_address: arguments.advertise.clone(),
    };
    supervisor.run_incarnations(client_listener).await
}

/// A node that listens on all addresses is reachable at the host by which its peers reach it.
fn derive_client_url(scheme: &str, client_address: SocketAddr, peer_address: &str) -> String {
    match peer_address.rsplit_once(':').filter(|_| client_address.ip().is_unspecified()) {
        Some((peer_host, _)) => format!("{scheme}://{peer_host}:{}", client_address.port()),
        None => format!("{scheme}://{client_address}"),
    }
}

fn bind_port(flag: &str, address: SocketAddr) -> Result<TcpListener> {
    bind_listener(address).with_context(|| format!("cannot listen on {flag} {address}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn client_url_has_the_peer_host_only_for_a_wildcard_address() {
        for (client_address, peer_address, expected) in [
            ("192.0.2.1:80", "10.0.0.1:7070", "http://192.0.2.1:80"),
            ("0.0.0.0:8080", "node-1.internal:7070", "http://node-1.internal:8080"),
            ("[::]:8080", "[fd00::1]:7070", "http://[fd00::1]:8080"),
        ] {
            let url = derive_client_url("http", client_address.parse().unwrap(), peer_address);
            assert_eq!(url, expected);
        }
    }
}
