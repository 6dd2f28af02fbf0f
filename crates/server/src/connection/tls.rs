use std::path::Path;
use std::sync::Arc;

use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ServerConfig, crypto};

use crate::SetupError;

/// Loads a certificate chain and its private key from PEM files.
pub fn load_tls_acceptor(chain_path: &Path, key_path: &Path) -> Result<TlsAcceptor, SetupError> {
    let describe_error = |content: &str, path: &Path, error: pem::Error| {
        SetupError(format!("cannot read the TLS {content} from {}: {error}", path.display()))
    };
    let chain = CertificateDer::pem_file_iter(chain_path)
        .and_then(Iterator::collect)
        .map_err(|error| describe_error("certificate", chain_path, error))?;
    let key = PrivateKeyDer::from_pem_file(key_path)
        .map_err(|error| describe_error("private key", key_path, error))?;
    let mut config =
        ServerConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()))
            .with_safe_default_protocol_versions()
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|error| {
                let (chain_path, key_path) = (chain_path.display(), key_path.display());
                SetupError(format!("cannot use {chain_path} with the key {key_path}: {error}"))
            })?;
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(TlsAcceptor::from(Arc::new(config)))
}
