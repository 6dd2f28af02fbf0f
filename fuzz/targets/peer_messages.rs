//! The frames of a peer connection, and a running node's handling of arbitrary message headers.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/coordination/peer/src/frame.rs"]
mod frame;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use flotilla_fuzz::{PLATFORM, create_runtime, execute_request, start_node};
use flotilla_node::{Node, Operation};
use flotilla_peer::{MAX_MESSAGE_BYTES, Message, MessageHandler};
use flotilla_runtime::Runtime;

/// Inputs add members and databases, so the node is replaced after this many.
const INPUTS_PER_NODE: usize = 5000;

/// The node, its runtime, and the number of inputs that it has handled.
static NODE: Mutex<Option<(Arc<Node>, Runtime, usize)>> = Mutex::new(None);

async fn create_node() -> (Arc<Node>, Runtime, usize) {
    let runtime = create_runtime();
    let node = start_node(&runtime).await;
    execute_request(&node, Operation::Create { max_size_bytes: None }, "").await.unwrap();
    (node, runtime, 0)
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some(Ok(prefix)) =
        input.first_chunk().map(|p| frame::FramePrefix::decode(p, MAX_MESSAGE_BYTES))
    {
        assert!(prefix.header_length + prefix.body_length <= MAX_MESSAGE_BYTES);
    }
    let Some((&sender, request)) = input.split_first() else { return };
    let mut state = NODE.lock().unwrap();
    if let Some((_, runtime, _)) = state.take_if(|state| state.2 == INPUTS_PER_NODE) {
        runtime.cancel();
    }
    let (node, runtime, input_count) =
        state.get_or_insert_with(|| PLATFORM.run_main(create_node()));
    *input_count += 1;
    let target = node.get_status().incarnation.0;
    let header = [&u64::from(sender).to_le_bytes(), &target.to_le_bytes(), request].concat();
    let message =
        Message { header: header.into(), body: Bytes::from_static(br#"{"requests":[]}"#) };
    let timeout = Duration::from_millis(10);
    PLATFORM
        .run_main(async { runtime.run_with_timeout(timeout, node.handle_message(message)).await });
});
