//! The Ed25519 keys that sign and verify tokens.

use aws_lc_rs::hkdf;
use aws_lc_rs::signature::{ED25519_PUBLIC_KEY_LEN, Ed25519KeyPair, KeyPair};
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};

use super::build_token_error;
use super::claims::{Claims, VerifiedClaims};
use crate::error::{ApiError, SetupError};

/// The public key of an issuer outside the cluster.
pub struct ExternalKey(DecodingKey);

impl ExternalKey {
    /// Parses a key file: PEM blocks, or raw keys in URL-safe base64, one on each line.
    pub fn parse_all(text: &str) -> Result<Vec<Self>, SetupError> {
        const PEM_START: &str = "-----BEGIN";
        let text = text.trim_start_matches('\u{feff}');
        let mut entries: Vec<String> = Vec::new();
        let mut is_in_block = false;
        for line in text.lines().map(str::trim).filter(|line| !line.is_empty()) {
            match entries.last_mut().filter(|_| is_in_block) {
                Some(block) => block.extend(["\n", line]),
                None if line.starts_with('#') => {}
                None => entries.push(line.to_owned()),
            }
            is_in_block =
                (is_in_block || line.starts_with(PEM_START)) && !line.contains("-----END");
        }
        let expectation =
            "expected an Ed25519 public key, as PEM or as 32 bytes in URL-safe base64";
        if entries.is_empty() {
            return Err(SetupError(format!("the file has no key: {expectation}")));
        }
        let parse_entry = |(entry, number): (&String, usize)| {
            Self::parse(entry).ok_or_else(|| SetupError(format!("key {number}: {expectation}")))
        };
        entries.iter().zip(1..).map(parse_entry).collect()
    }

    fn parse(entry: &str) -> Option<Self> {
        let key = if entry.starts_with("-----BEGIN PUBLIC KEY") {
            DecodingKey::from_ed_pem(entry.as_bytes())
        } else {
            DecodingKey::from_ed_components(entry.trim_end_matches('='))
        };
        let is_valid = |key: &DecodingKey| {
            key.try_get_as_bytes().is_ok_and(|bytes| bytes.len() == ED25519_PUBLIC_KEY_LEN)
        };
        key.ok().filter(is_valid).map(Self)
    }
}

pub struct TokenKeys {
    signing_key: EncodingKey,
    cluster_keys: Vec<DecodingKey>,
    external_keys: Vec<ExternalKey>,
    validation: Validation,
}

impl TokenKeys {
    /// All nodes derive the same key pairs, so a token is valid on each. The first of `secrets` signs.
    pub fn derive(secrets: &[[u8; 32]], external_keys: Vec<ExternalKey>) -> Self {
        let key_pairs: Vec<_> = secrets.iter().map(derive_key_pair).collect();
        let document = key_pairs[0].to_pkcs8v1().expect("a key pair can be serialized");

        // `Claims` checks the times, also of cached tokens.
        let mut validation = Validation::new(Algorithm::EdDSA);
        validation.required_spec_claims.clear();
        validation.validate_exp = false;
        Self {
            signing_key: EncodingKey::from_ed_der(document.as_ref()),
            cluster_keys: key_pairs
                .iter()
                .map(|pair| DecodingKey::from_ed_der(pair.public_key().as_ref()))
                .collect(),
            external_keys,
            validation,
        }
    }

    pub fn has_external_keys(&self) -> bool {
        !self.external_keys.is_empty()
    }

    pub fn sign_claims(&self, claims: &Claims) -> String {
        jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), claims, &self.signing_key)
            .expect("the signing key is an Ed25519 key")
    }

    pub fn verify_token(&self, token: &str) -> Result<VerifiedClaims, ApiError> {
        let decode = |key| jsonwebtoken::decode::<Claims>(token, key, &self.validation);
        let cluster_results = (self.cluster_keys.iter())
            .map(|key| decode(key).map(|data| VerifiedClaims::Cluster(data.claims)));
        let external_results = (self.external_keys.iter())
            .map(|ExternalKey(key)| decode(key).map(|data| VerifiedClaims::External(data.claims)));
        let result = (cluster_results.chain(external_results))
            .find(|result| {
                !result.as_ref().is_err_and(|error| *error.kind() == ErrorKind::InvalidSignature)
            })
            .unwrap_or_else(|| Err(ErrorKind::InvalidSignature.into()));
        result.map_err(|error| match error.kind() {
            ErrorKind::InvalidSignature => build_token_error("its signature matches no key"),
            ErrorKind::InvalidAudience => build_token_error("the claim aud is not supported"),
            _ => build_token_error("it is neither the admin token nor a well-formed EdDSA JWT"),
        })
    }
}

fn derive_key_pair(secret: &[u8; 32]) -> Ed25519KeyPair {
    let mut seed = [0; 32];
    hkdf::Salt::new(hkdf::HKDF_SHA256, &[])
        .extract(secret)
        .expand(&[b"flotilla token signing key"], hkdf::HKDF_SHA256)
        .and_then(|key_material| key_material.fill(&mut seed))
        .expect("the seed has the length of a SHA-256 digest");
    Ed25519KeyPair::from_seed_unchecked(&seed).expect("any seed is valid")
}
