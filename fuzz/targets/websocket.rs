//! WebSocket frames and messages, and their translation into pipelines.
#![no_main]

use flotilla_server::fuzzing::{read_frames, translate_message};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    flotilla_fuzz::PLATFORM.run_main(read_frames(input));
    translate_message(input).as_deref().map(flotilla_fuzz::assert_is_json);
});
