//! AWS Signature Version 4, for unsigned payloads. A signed checksum protects a body at a fraction of the cost of SHA-256.

use std::sync::Arc;

use aws_lc_rs::{digest, hmac};
use http::header::{AUTHORIZATION, InvalidHeaderValue};
use http::{HeaderName, HeaderValue, Request};
use jiff::Timestamp;
use object_store::aws::AwsCredential;
use parking_lot::Mutex;

const ALGORITHM: &str = "AWS4-HMAC-SHA256";
const UNSIGNED_PAYLOAD: &str = "UNSIGNED-PAYLOAD";
const DATE_HEADER: HeaderName = HeaderName::from_static("x-amz-date");
const PAYLOAD_HEADER: HeaderName = HeaderName::from_static("x-amz-content-sha256");
pub(super) const ROLE_TOKEN_HEADER: HeaderName = HeaderName::from_static("x-amz-security-token");
pub(super) const SESSION_TOKEN_HEADER: HeaderName =
    HeaderName::from_static("x-amz-s3session-token");

#[derive(Clone)]
pub(super) struct SigningScope {
    pub region: String,
    pub service: &'static str,
}

/// What all signatures of one second share.
struct SigningKey {
    unix_second: i64,
    date: HeaderValue,
    key: hmac::Key,
    /// The string to sign, up to the hash of the request.
    message_prefix: String,
    /// The `Authorization` header, up to the names of the signed headers.
    authorization_prefix: String,
}

pub(super) struct Signer {
    credential: Arc<AwsCredential>,
    scope: SigningScope,
    token: Option<(HeaderName, HeaderValue)>,
    key: Mutex<Option<Arc<SigningKey>>>,
}

impl Signer {
    pub fn new(
        credential: Arc<AwsCredential>,
        scope: SigningScope,
        token_header: HeaderName,
    ) -> Result<Self, InvalidHeaderValue> {
        HeaderValue::from_str(&credential.key_id)?;
        let token = credential.token.as_deref().map(HeaderValue::from_str).transpose()?;
        let token = token.map(|token| (token_header, token));
        Ok(Self { credential, scope, token, key: Mutex::default() })
    }

    /// Signs all headers. `request` must have a `Host`, an encoded path, and encoded parameters in sorted order.
    pub fn sign_request<B>(&self, request: &mut Request<B>, time: Timestamp) {
        let key = self.get_key(time);
        let headers = request.headers_mut();
        headers.insert(DATE_HEADER, key.date.clone());
        headers.insert(PAYLOAD_HEADER, HeaderValue::from_static(UNSIGNED_PAYLOAD));
        headers.extend(self.token.clone());
        let mut headers: Vec<_> = request.headers().iter().collect();
        headers.sort_unstable_by_key(|(name, _)| name.as_str());
        let names = Vec::from_iter(headers.iter().map(|(name, _)| name.as_str())).join(";");

        let mut canonical_request = Vec::with_capacity(1024);
        let mut append = |parts: &[&[u8]]| parts.iter().for_each(|p| canonical_request.extend(*p));
        let query = request.uri().query().unwrap_or_default();
        // A lone parameter without a value, such as `delete`.
        let empty_value = if query.is_empty() || query.contains('=') { "" } else { "=" };
        for text in
            [request.method().as_str(), "\n", request.uri().path(), "\n", query, empty_value, "\n"]
        {
            append(&[text.as_bytes()]);
        }
        for (name, value) in headers {
            append(&[name.as_ref(), b":", value.as_bytes(), b"\n"]);
        }
        append(&[b"\n", names.as_bytes(), b"\n", UNSIGNED_PAYLOAD.as_bytes()]);

        let hash = encode_hash(digest::digest(&digest::SHA256, &canonical_request).as_ref());
        let message = [key.message_prefix.as_bytes(), &hash].concat();
        let signature = encode_hash(hmac::sign(&key.key, &message).as_ref());
        let parts =
            [key.authorization_prefix.as_bytes(), names.as_bytes(), b", Signature=", &signature];
        let value = HeaderValue::try_from(parts.concat()).expect("`new` has checked the key id");
        request.headers_mut().insert(AUTHORIZATION, value);
    }

    fn get_key(&self, time: Timestamp) -> Arc<SigningKey> {
        let mut key = self.key.lock();
        key.take_if(|key| key.unix_second != time.as_second());
        key.get_or_insert_with(|| Arc::new(self.derive_key(time))).clone()
    }

    fn derive_key(&self, time: Timestamp) -> SigningKey {
        let AwsCredential { key_id, secret_key, .. } = &*self.credential;
        let date = time.strftime("%Y%m%dT%H%M%SZ").to_string();
        let scope_parts = [&date[..8], &self.scope.region, self.scope.service, "aws4_request"];
        let create_key = |bytes: &[u8]| hmac::Key::new(hmac::HMAC_SHA256, bytes);
        let first_key = create_key(format!("AWS4{secret_key}").as_bytes());
        let scope = scope_parts.join("/");
        SigningKey {
            unix_second: time.as_second(),
            date: HeaderValue::from_str(&date).expect("a date is ASCII"),
            key: (scope_parts.iter()).fold(first_key, |key, part| {
                create_key(hmac::sign(&key, part.as_bytes()).as_ref())
            }),
            message_prefix: format!("{ALGORITHM}\n{date}\n{scope}\n"),
            authorization_prefix: format!(
                "{ALGORITHM} Credential={key_id}/{scope}, SignedHeaders="
            ),
        }
    }
}

fn encode_hash(hash: &[u8]) -> [u8; 64] {
    let mut digits = [0; 64];
    hex::encode_to_slice(hash, &mut digits).expect("SHA-256 has 32 bytes");
    digits
}

#[cfg(test)]
mod tests {
    use object_store::aws::AwsAuthorizer;
    use object_store::client::HttpRequestBody;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::super::client::{Endpoint, format_query};
    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn signature_equals_that_of_an_independent_implementation(
            key in "[a-z][^/.\\pC]{0,8}(/[a-z][^/\\pC]{0,8}){0,2}",
            parameter in proptest::option::of("\\PC{0,8}"),
            token in proptest::option::of("[!-~]{1,20}"),
            secret_key in "\\PC{1,80}",
            is_deletion: bool,
        ) {
            let credential = Arc::new(AwsCredential { key_id: "id".into(), secret_key, token });
            let query = match &parameter {
                Some(value) => format_query([("list-type", "2"), ("prefix", value.as_str())]),
                None => if is_deletion { "delete" } else { "" }.to_owned(),
            };
            let endpoint = Endpoint::new(&"http://store:9000/bucket".parse().unwrap());
            let builder = endpoint.create_request(http::Method::PUT, Some(&key), &query);
            let mut request = builder.header("if-none-match", "*").body(()).unwrap();
            let mut expected = request.clone().map(|()| HttpRequestBody::empty());
            *expected.uri_mut() = format!("http://store:9000{}", request.uri()).parse().unwrap();
            let authorizer = AwsAuthorizer::new(&credential, "s3", "region").with_sign_payload(false);
            authorizer.try_authorize(&mut expected, None).unwrap();

            let time = expected.headers()[DATE_HEADER].to_str().unwrap().parse().unwrap();
            let scope = SigningScope { region: "region".into(), service: "s3" };
            let signer = Signer::new(credential.clone(), scope, ROLE_TOKEN_HEADER).unwrap();
            signer.sign_request(&mut request.clone(), Timestamp::UNIX_EPOCH);
            signer.sign_request(&mut request, time);
            prop_assert_eq!(&request.headers()[AUTHORIZATION], &expected.headers()[AUTHORIZATION]);
        }
    }
}
