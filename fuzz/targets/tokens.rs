//! Bearer tokens, claims behind a valid signature, and the external key's file.
#![no_main]

libfuzzer_sys::fuzz_target!(|text: &str| {
    drop(flotilla_server::ExternalKey::parse_all(text));
    flotilla_server::fuzzing::check_token(text);
});
