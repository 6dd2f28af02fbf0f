use std::sync::Arc;

use bytes::Bytes;
use flotilla_store::{PutCondition, S3Credentials, S3Settings, StoreError, create_s3_backends};
use flotilla_teststore::{LatencyProfile, TestStore, TestStoreArgs};
use rcgen::{CertifiedKey, generate_simple_self_signed};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

/// Returns the endpoint of a TLS front of `store`, and its certificate for `subject_name`.
async fn start_front(store: &TestStore, subject_name: &str) -> (String, Vec<u8>) {
    let CertifiedKey { cert, signing_key } =
        generate_simple_self_signed([subject_name.to_owned()]).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let builder = rustls::ServerConfig::builder_with_provider(provider);
    let config = builder.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = config.with_single_cert(vec![cert.der().clone()], signing_key.into()).unwrap();
    let (acceptor, address) = (TlsAcceptor::from(Arc::new(config)), store.get_address());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("https://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            let handshake = acceptor.accept(listener.accept().await.unwrap().0);
            tokio::spawn(async move {
                let mut client = handshake.await?;
                client.get_ref().0.set_nodelay(true)?;
                copy_bidirectional(&mut client, &mut TcpStream::connect(address).await?).await
            });
        }
    });
    (endpoint, cert.pem().into_bytes())
}

#[tokio::test]
async fn store_needs_a_trusted_certificate_for_its_host() {
    let args = TestStoreArgs { latency: LatencyProfile::None, ..TestStoreArgs::default() };
    let store = TestStore::start(args).await.unwrap();
    let (endpoint, certificate) = start_front(&store, "127.0.0.1").await;
    let (other_endpoint, other_certificate) = start_front(&store, "other.invalid").await;
    let create_backend = |endpoint: &str, ca_bundle: &[u8]| {
        let credentials = S3Credentials::Static {
            access_key_id: "test".into(),
            secret_access_key: "secret-key".into(),
            session_token: None,
        };
        let settings = S3Settings::new(Some(endpoint.into()), None, credentials);
        let settings = S3Settings { ca_bundle: Some(ca_bundle.to_vec()), ..settings };
        create_s3_backends("s3://bucket", &settings).unwrap().log
    };
    for endpoint in [&endpoint, &other_endpoint] {
        let result = create_backend(endpoint, &other_certificate).get("key", None).await;
        let Err(StoreError::Misconfigured(cause)) = result else { panic!("{result:?}") };
        assert!(cause.contains("certificate"), "{cause}");
    }
    // The store closes a connection after 100 requests.
    let backend = create_backend(&endpoint, &certificate);
    for size in (0..120).chain([3_000_000]) {
        let content: Bytes = (0..size).map(|index| (index % 251) as u8).collect();
        backend.put("key", content.clone(), PutCondition::None).await.unwrap();
        assert!(backend.get("key", None).await.unwrap().bytes == content, "size {size}");
    }
}
