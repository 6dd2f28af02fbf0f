//! Mutual authentication. Every node derives the same key pair from the cluster's secret, and
//! trusts only certificates that this key has signed.

use std::error::Error;
use std::io;
use std::sync::Arc;

use aws_lc_rs::hkdf::{HKDF_SHA256, Salt};
use aws_lc_rs::signature::Ed25519KeyPair;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::server::WebPkiClientVerifier;
use rustls::version::TLS13;
use rustls::{AlertDescription, ClientConfig, CommonState, RootCertStore, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

pub(crate) const SERVER_NAME: &str = "peer.flotilla.invalid";
/// The TLS handshake fails unless both ends name this version (ALPN). Raise it with any change of a frame or a message.
pub const PROTOCOL_VERSION: &str = "flotilla/7";

/// Fails if the handshake has ended without a version. It fails by itself if both ends name different ones.
pub(crate) fn require_version(connection: &CommonState) -> io::Result<()> {
    let error = || io::Error::new(io::ErrorKind::InvalidData, rustls::Error::NoApplicationProtocol);
    connection.alpn_protocol().map(drop).ok_or_else(error)
}

pub(crate) fn is_version_mismatch(error: &io::Error) -> bool {
    matches!(
        error.get_ref().and_then(|error| error.downcast_ref()),
        Some(
            rustls::Error::NoApplicationProtocol
                | rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol)
        )
    )
}

/// The TLS configuration of both ends of a peer connection.
#[derive(Clone)]
pub struct PeerKey {
    pub(crate) connector: TlsConnector,
    pub(crate) acceptor: TlsAcceptor,
}

impl PeerKey {
    pub fn derive(cluster_secret: &[u8; 32]) -> Self {
        Self::derive_with_versions(cluster_secret, &[PROTOCOL_VERSION])
    }

    /// Like `derive`, for a node that names `versions` instead of `PROTOCOL_VERSION`.
    pub fn derive_with_versions(cluster_secret: &[u8; 32], versions: &[&str]) -> Self {
        Self::configure_tls(cluster_secret, versions)
            .expect("every 32-byte seed is a valid Ed25519 key")
    }

    fn configure_tls(cluster_secret: &[u8; 32], versions: &[&str]) -> Result<Self, Box<dyn Error>> {
        let mut seed = [0; 32];
        let pseudorandom_key = Salt::new(HKDF_SHA256, b"flotilla").extract(cluster_secret);
        pseudorandom_key.expand(&[b"peer TLS key"], HKDF_SHA256)?.fill(&mut seed)?;
        let document = Ed25519KeyPair::from_seed_unchecked(&seed)?.to_pkcs8v1()?;
        let private_key = PrivatePkcs8KeyDer::from(document.as_ref().to_vec());

        // The default validity is 1975 to 4096, so a wrong clock cannot disconnect a node.
        let parameters = rcgen::CertificateParams::new([SERVER_NAME.to_owned()])?;
        let certificate = parameters.self_signed(&rcgen::KeyPair::try_from(&private_key)?)?;
        let chain = vec![certificate.der().clone()];
        let mut roots = RootCertStore::empty();
        roots.add(certificate.der().clone())?;
        let roots = Arc::new(roots);

        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(chain.clone(), private_key.clone_key().into())?;
        // All peers share one server name, so a ticket would be offered to the wrong node.
        server.send_tls13_tickets = 0;
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, private_key.into())?;
        client.alpn_protocols = versions.iter().map(|version| version.as_bytes().into()).collect();
        server.alpn_protocols = client.alpn_protocols.clone();
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }
}
