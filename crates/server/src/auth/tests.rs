use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD, Engine};
use flotilla_format::DatabaseId;
use flotilla_node::TokenScope;
use jsonwebtoken::{Algorithm, EncodingKey, Header};
use proptest::prelude::*;
use serde_json::{Value, json};

use super::*;

const NOW: Duration = Duration::from_secs(1_800_000_000);

fn create_external_key_pair() -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(&[9; 32]).unwrap()
}

fn create_authenticator(secret_byte: u8) -> Authenticator {
    let public_key = BASE64_URL_SAFE_NO_PAD.encode(create_external_key_pair().public_key());
    let cluster = ClusterRecord { shard_count: 1, secret: [secret_byte; 32] };
    Authenticator::new(
        vec!["admin".parse().unwrap()],
        &[Secret::default()],
        &cluster,
        ExternalKey::parse_all(&public_key).unwrap(),
    )
}

fn issue_token(authenticator: &Authenticator, access: Access) -> String {
    let info = DatabaseInfo {
        name: "app".parse().unwrap(),
        owner: String::new(),
        id: DatabaseId(u128::MAX - 1),
        token_generation: 7,
        created_at_ms: 0,
        last_commit_at_ms: 0,
        size_bytes: 0,
        max_size_bytes: 0,
        restrictions: Default::default(),
        commit_count: 0,
        written_bytes: 0,
        usage: Default::default(),
        earliest_restorable_at_ms: None,
        deleted_at_ms: None,
        shard_sequence: Default::default(),
    };
    authenticator.issue_token(&info, access, NOW, Some(Duration::from_secs(60)))
}

fn sign_externally(claims: &Value) -> String {
    let key = EncodingKey::from_ed_der(create_external_key_pair().to_pkcs8v1().unwrap().as_ref());
    jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), claims, &key).unwrap()
}

/// Returns `admin`, `rw`, `ro` or the error code.
fn get_access(authenticator: &Authenticator, token: &str, name: &str, time: Duration) -> String {
    match authenticator.authenticate(token, &name.parse().unwrap(), time) {
        Ok(Credential::Admin) => "admin".into(),
        Ok(Credential::Token { is_read_only, .. }) => if is_read_only { "ro" } else { "rw" }.into(),
        Err(error) => error.0.code.get_name().to_owned(),
    }
}

#[test]
fn token_names_the_database_id_and_generation_on_every_node() {
    let token = issue_token(&create_authenticator(1), Access::ReadOnly);
    let credential = create_authenticator(1).authenticate(&token, &"app".parse().unwrap(), NOW);
    let Ok(Credential::Token { is_read_only: true, scope, .. }) = credential else { panic!() };
    let TokenScope::Exact { database_id, token_generation } = scope else { panic!() };
    assert_eq!((database_id, token_generation), (DatabaseId(u128::MAX - 1), 7));
    assert_eq!(get_access(&create_authenticator(2), &token, "app", NOW), "AUTH_INVALID");
}

#[test]
fn cached_token_expires_and_opens_no_other_database() {
    let authenticator = create_authenticator(1);
    let token = issue_token(&authenticator, Access::ReadWrite);
    assert_eq!(get_access(&authenticator, &token, "app", NOW + Duration::from_secs(59)), "rw");
    assert_eq!(authenticator.grants.len(), 1);
    assert_eq!(get_access(&authenticator, &token, "other", NOW), "FORBIDDEN");
    let expiry_time = NOW + Duration::from_secs(60);
    assert_eq!(get_access(&authenticator, &token, "app", expiry_time), "AUTH_EXPIRED");
    assert_eq!(authenticator.authenticate_admin(&token).unwrap_err().get_status(), 403);
}

#[test]
fn admin_token_must_match_exactly() {
    let authenticator = create_authenticator(1);
    for (token, expected) in [
        ("admin", "admin"),
        ("", "AUTH_MISSING"),
        ("admi", "AUTH_INVALID"),
        ("admin1", "AUTH_INVALID"),
    ] {
        assert_eq!(get_access(&authenticator, token, "app", NOW), expected);
        assert_eq!(authenticator.authenticate_admin(token).is_ok(), expected == "admin");
    }
    assert!("".parse::<AdminToken>().is_err() && "a b".parse::<AdminToken>().is_err());
}

#[test]
fn external_claims_grant_only_what_they_name() {
    let (authenticator, now) = (create_authenticator(1), NOW.as_secs());
    for (claims, expected) in [
        (json!({"iat": now, "id": "app", "a": "rw"}), "rw"),
        (json!({"iat": now, "id": "app", "a": "ro", "sub": "user"}), "ro"),
        (json!({"iat": now, "p": {"ro": {"ns": ["app"]}, "rw": {"ns": ["other"]}}}), "ro"),
        (json!({"iat": now, "p": {"ro": {"ns": ["app"]}, "rw": {"ns": ["app"]}}}), "rw"),
        (json!({"iat": now, "p": {"rw": {"ns": ["other"]}}}), "FORBIDDEN"),
        (json!({"iat": now, "p": {"rw": {}}}), "FORBIDDEN"),
        (json!({"iat": now}), "FORBIDDEN"),
        (json!({"iat": now, "id": "app"}), "FORBIDDEN"),
        (json!({"iat": now, "a": "rw"}), "FORBIDDEN"),
        (json!({"iat": now, "id": "app", "a": "all"}), "AUTH_INVALID"),
        (json!({"id": "app", "a": "rw"}), "AUTH_INVALID"),
        (json!({"id": "app", "a": "rw", "dbid": "1", "gen": 0}), "AUTH_INVALID"),
        (json!({"iat": now + 60, "id": "app", "a": "rw"}), "AUTH_INVALID"),
        (json!({"iat": now, "nbf": now + 60, "id": "app", "a": "rw"}), "AUTH_INVALID"),
        (json!({"iat": now, "aud": "another service", "id": "app", "a": "rw"}), "AUTH_INVALID"),
        (json!({"iat": now, "exp": "never", "id": "app", "a": "rw"}), "AUTH_INVALID"),
        (json!({"iat": now, "exp": now, "id": "app", "a": "rw"}), "AUTH_EXPIRED"),
    ] {
        let access = get_access(&authenticator, &sign_externally(&claims), "app", NOW);
        assert_eq!(access, expected, "{claims}");
    }
}

#[test]
fn token_of_another_algorithm_is_refused() {
    let claims = json!({"iat": NOW.as_secs(), "id": "app", "a": "rw"});
    let key = EncodingKey::from_secret(create_external_key_pair().public_key().as_ref()).unwrap();
    let hmac_token = jsonwebtoken::encode(&Header::new(Algorithm::HS256), &claims, &key).unwrap();
    let [header, payload] = [json!({"alg": "none"}), claims]
        .map(|part| BASE64_URL_SAFE_NO_PAD.encode(part.to_string()));
    for token in [hmac_token, format!("{header}.{payload}.")] {
        assert_eq!(get_access(&create_authenticator(1), &token, "app", NOW), "AUTH_INVALID");
    }
}

#[test]
fn every_key_of_a_key_file_counts() {
    use aws_lc_rs::encoding::AsDer;

    let der =
        BASE64_STANDARD.encode(create_external_key_pair().public_key().as_der().unwrap().as_ref());
    let pem = format!("-----BEGIN PUBLIC KEY-----\r\n{der}\r\n-----END PUBLIC KEY-----\r\n");
    let other_key = Ed25519KeyPair::from_seed_unchecked(&[200; 32]).unwrap();
    let other_der = BASE64_STANDARD.encode(other_key.public_key().as_der().unwrap().as_ref());
    let other_pem = pem.replace(&der, &other_der);
    let other_line = BASE64_URL_SAFE_NO_PAD.encode(other_key.public_key());
    for (text, is_accepted) in [
        (pem.clone(), true),
        (other_pem.clone(), false),
        (format!("{pem}{other_pem}"), true),
        (format!("\u{feff}{other_pem}\n# The next key\n{pem}"), true),
        (format!("{other_line}\n{pem}"), true),
    ] {
        let keys = TokenKeys::derive(&[[1; 32]], ExternalKey::parse_all(&text).unwrap());
        assert_eq!(keys.verify_token(&sign_externally(&json!({}))).is_ok(), is_accepted, "{text}");
    }
    for (text, cause) in [
        ("AAAA".to_owned(), "key 1: "),
        (format!("{pem}{}", pem.replace("PUBLIC", "PRIVATE")), "key 2: "),
        (format!("{pem}{}", &pem[..40]), "key 2: "),
    ] {
        let error = ExternalKey::parse_all(&text).err().unwrap();
        assert!(error.to_string().starts_with(cause), "{error}");
    }
}

proptest! {
    #![proptest_config(crate::build_proptest_config(256))]

    #[test]
    fn changed_token_is_refused(index: prop::sample::Index, character: char) {
        let authenticator = create_authenticator(1);
        let token = issue_token(&authenticator, Access::ReadOnly);
        prop_assert_eq!(get_access(&authenticator, &token, "app", NOW), "ro");
        let (index, mut changed_token) = (index.index(token.len()), token.clone());
        changed_token.replace_range(index..=index, &character.to_string());
        prop_assume!(changed_token != token);
        prop_assert_eq!(get_access(&authenticator, &changed_token, "app", NOW), "AUTH_INVALID");
    }
}
