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
    /// Parses either form that sqld accepts: PEM, or the raw key in URL-safe base64.
    pub fn parse(text: &str) -> Result<Self, SetupError> {
        let text = text.trim();
        let key = if text.starts_with("-----BEGIN PUBLIC KEY") {
            DecodingKey::from_ed_pem(text.as_bytes())
        } else {
            DecodingKey::from_ed_components(text.trim_end_matches('='))
        };
        let is_valid = |key: &DecodingKey| {
            key.try_get_as_bytes().is_ok_and(|bytes| bytes.len() == ED25519_PUBLIC_KEY_LEN)
        };
        let message = "expected an Ed25519 public key, as PEM or as 32 bytes in URL-safe base64";
        key.ok().filter(is_valid).map(Self).ok_or_else(|| SetupError(message.to_owned()))
    }
}

pub struct TokenKeys {
    signing_key: EncodingKey,
    cluster_key: DecodingKey,
    external_key: Option<ExternalKey>,
    validation: Validation,
}

impl TokenKeys {
    /// All nodes derive the same key pair, so a token is valid on each without any set-up.
    pub fn derive(cluster_secret: &[u8; 32], external_key: Option<ExternalKey>) -> Self {
        let mut seed = [0; 32];
        hkdf::Salt::new(hkdf::HKDF_SHA256, &[])
            .extract(cluster_secret)
            .expand(&[b"flotilla token signing key"], hkdf::HKDF_SHA256)
            .and_then(|key_material| key_material.fill(&mut seed))
            .expect("the seed has the length of a SHA-256 digest");
        let key_pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any seed is valid");
        let document = key_pair.to_pkcs8v1().expect("a key pair can be serialized");

        // `Claims` checks the times, also of cached tokens.
        let mut validation = Validation::new(Algorithm::EdDSA);
        validation.required_spec_claims.clear();
        validation.validate_exp = false;
        Self {
            signing_key: EncodingKey::from_ed_der(document.as_ref()),
            cluster_key: DecodingKey::from_ed_der(key_pair.public_key().as_ref()),
            external_key,
            validation,
        }
    }

    pub fn sign_claims(&self, claims: &Claims) -> String {
        jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), claims, &self.signing_key)
            .expect("the signing key is an Ed25519 key")
    }

    pub fn verify_token(&self, token: &str) -> Result<VerifiedClaims, ApiError> {
        let decode = |key| jsonwebtoken::decode::<Claims>(token, key, &self.validation);
        let result = match (decode(&self.cluster_key), &self.external_key) {
            (Err(error), Some(key)) if *error.kind() == ErrorKind::InvalidSignature => {
                decode(&key.0).map(|token| VerifiedClaims::External(token.claims))
            }
            (result, _) => result.map(|token| VerifiedClaims::Cluster(token.claims)),
        };
        result.map_err(|error| match error.kind() {
            ErrorKind::InvalidSignature => build_token_error("its signature matches no key"),
            ErrorKind::InvalidAudience => build_token_error("the claim aud is not supported"),
            _ => build_token_error("it is neither the admin token nor a well-formed EdDSA JWT"),
        })
    }
}
