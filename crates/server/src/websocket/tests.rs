//! Tests of the frame and message formats. The process tests cover sessions and streams.

use flotilla_hrana::{Error, ResponseWriter, ValueRef};
use proptest::prelude::*;
use serde_json::{Value, json};
use tungstenite::protocol::frame::coding::Data;
use tungstenite::protocol::frame::{Frame, FrameSocket};

use super::cursor::Cursor;
use super::frames::Received;
use super::messages::{ClientMessage, JsonText, SocketRequest, encode_response, parse_message};
use super::pipeline::{SqlWork, decode_cursor, decode_pipeline};
use super::*;
use crate::body::RequestBuffer;

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn run_future<T>(future: impl Future<Output = T>) -> T {
    future.await
}

fn encode_frames(frames: impl IntoIterator<Item = Frame>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for mut frame in frames {
        frame.header_mut().mask = Some([1, 20, 130, 255]);
        frame.format(&mut bytes).unwrap();
    }
    bytes
}

/// Returns the first message and the pings before its end.
async fn receive_message(
    input: impl tokio::io::AsyncRead + Unpin,
) -> Result<(Vec<u8>, Vec<Vec<u8>>), CloseReason> {
    let (budget, database) = (Arc::default(), "app".parse().unwrap());
    let mut buffer = RequestBuffer::new(&budget, &database);
    let mut reader = FrameReader::new(BufReader::with_capacity(1001, input));
    let mut pings = Vec::new();
    loop {
        match reader.receive_message(&mut buffer).await? {
            Received::Ping(payload) => pings.push(payload),
            Received::Pong => {}
            Received::Message => return Ok((buffer.into_parts().0, pings)),
        }
    }
}

fn parse_text(JsonText { prefix, middle, suffix }: JsonText) -> Value {
    serde_json::from_slice(&[prefix.as_bytes(), &middle, suffix.as_bytes()].concat()).unwrap()
}

proptest! {
    #![proptest_config(crate::build_proptest_config(128))]

    #[test]
    fn fragments_and_pings_are_separated(
        lengths in prop::collection::vec(prop_oneof![0..130usize, 65_530..65_540usize], 1..5),
    ) {
        let fragments: Vec<Vec<u8>> =
            lengths.iter().map(|length| (0..*length).map(|index| index as u8).collect()).collect();
        let bytes = encode_frames(fragments.iter().enumerate().flat_map(|(index, fragment)| {
            let opcode = OpCode::Data(if index == 0 { Data::Text } else { Data::Continue });
            let frame = Frame::message(fragment.clone(), opcode, index + 1 == fragments.len());
            [Frame::ping(vec![index as u8; 5]), Frame::pong(vec![]), frame]
        }));
        let (message, pings) = run_future(receive_message(&bytes[..])).unwrap();
        prop_assert!(message == fragments.concat());
        prop_assert_eq!(pings, (0..fragments.len()).map(|index| vec![index as u8; 5]).collect::<Vec<_>>());
    }

    #[test]
    fn arbitrary_bytes_yield_no_more_than_was_sent(bytes: Vec<u8>, first_byte in 0x80..0x8bu8) {
        let bytes = [&[first_byte][..], &bytes].concat();
        if let Ok((message, _)) = run_future(receive_message(&bytes[..])) {
            prop_assert!(message.len() + 6 <= bytes.len());
        }
    }

    #[test]
    fn written_frame_is_read_by_tungstenite(length in prop_oneof![0..130usize, 65_530..65_540usize]) {
        let (payload, mut bytes) = (vec![b'x'; length], Vec::new());
        run_future(write_frame(&mut bytes, OpCode::Data(Data::Text), &[b"[", &payload])).unwrap();
        let frame = FrameSocket::new(&bytes[..]).read(None)?.unwrap();
        prop_assert!(frame.header().is_final && frame.payload() == [b"[", &payload[..]].concat());
    }

    #[test]
    fn pipeline_contains_the_request_and_its_stored_sql(sql: String, argument: String, sql_id: i32) {
        let statement = json!({"sql_id": sql_id, "args": [{"type": "text", "value": argument}]});
        let request = json!({"type": "batch", "stream_id": 2, "batch": {"steps": [{"stmt": statement}]}});
        let message = json!({"type": "request", "request_id": 1, "request": request});
        let message = serde_json::to_vec_pretty(&message)?;
        let ClientMessage::Request { request: SocketRequest::Sql { stream_id: 2, source }, .. } =
            parse_message(&message, true)?
        else {
            panic!("expected a SQL request");
        };
        prop_assert_eq!(Vec::from_iter(source.sql_ids.clone()), [sql_id]);

        let stored_sql = vec![(sql_id, json!(sql).to_string().into())];
        let work = SqlWork { message, source, is_cursor: false, stored_sql, reservation: None };
        let expected_requests = json!([
            {"type": "store_sql", "sql_id": sql_id, "sql": sql},
            {"type": "batch", "batch": request["batch"]},
            {"type": "close_sql", "sql_id": sql_id},
        ]);
        let pipeline: Value = serde_json::from_slice(&work.encode_body(None, false))?;
        prop_assert_eq!(pipeline, json!({"baton": null, "requests": expected_requests}));
        let cursor: Value = serde_json::from_slice(&SqlWork { is_cursor: true, ..work }.encode_body(None, false))?;
        prop_assert_eq!(cursor, json!({"baton": null, "stored_sql": [expected_requests[0]], "batch": request["batch"]}));
    }

    #[test]
    fn each_result_of_a_pipeline_is_found(
        results in prop::collection::vec((0..3, r#"(\{"type":"ok","response":|\{"type":"error","error":|\],"baton":|\\|.){0,4}"#), 1..5),
        baton: Option<String>,
    ) {
        let mut writer = ResponseWriter::for_pipeline();
        for (kind, text) in &results {
            let error = Error::new("SQLITE_ERROR", text);
            match kind {
                0 => writer.write_error(&error),
                1 => writer.write_empty_result("close_sql"),
                _ => {
                    writer.begin_batch();
                    for error in [None, Some(&error)] {
                        writer.begin_step(0);
                        writer.begin_statement(&[]);
                        writer.begin_row();
                        writer.write_value(ValueRef::Text(text.as_bytes()));
                        writer.end_row();
                        writer.end_statement(&Default::default());
                        writer.end_step(error);
                    }
                    writer.end_batch();
                }
            }
        }
        let body = writer.finish(baton.as_deref(), None).into();
        prop_assert!(decode_pipeline(&body, results.len()).is_none());
        let expected: Value = serde_json::from_slice(&body)?;
        for index in 0..results.len() {
            let outcome = decode_pipeline(&body, index).unwrap();
            let (field, text) = outcome.result.map_or_else(|error| ("error", error.0), |text| ("response", text));
            prop_assert_eq!(&serde_json::from_slice::<Value>(&text)?, &expected["results"][index][field]);
            prop_assert_eq!(json!(outcome.baton), json!(baton));
        }
    }

    #[test]
    fn cursor_returns_every_entry_once(row_count in 0..20usize, max_count in 1..8u32) {
        let rows: Vec<Value> = (0..row_count).map(|index| json!([{"value": format!("{index},\n")}])).collect();
        let error = json!({"message": "failed", "code": "SQLITE_ERROR"});
        let mut expected = vec![json!({"type": "step_begin", "step": 0, "cols": []})];
        expected.extend(rows.iter().map(|row| json!({"type": "row", "row": row})));
        expected.push(json!({"type": "step_end", "affected_row_count": 3, "last_insert_rowid": "9"}));
        expected.push(json!({"type": "step_error", "step": 2, "error": error}));
        let lines: String = expected.iter().map(|entry| format!("{entry}\n")).collect();
        let outcome = decode_cursor(&format!("{{\"baton\":\"a\"}}\n{lines}").into()).unwrap();
        prop_assert_eq!(outcome.baton.unwrap().get().to_owned(), "\"a\"");
        let mut cursor = Cursor::from_lines(&[outcome.result.ok().unwrap()]);
        for chunk in expected.chunks(max_count as usize).chain([&[][..]]) {
            let is_done = chunk.is_empty() || chunk.last() == expected.last();
            let message = parse_text(encode_response(5, Ok(cursor.fetch_entries(max_count))));
            let response = json!({"type": "fetch_cursor", "entries": chunk, "done": is_done});
            prop_assert_eq!(message, json!({"type": "response_ok", "request_id": 5, "response": response}));
        }
    }
}

#[test]
fn invalid_frames_get_their_close_codes() {
    let encode_data = |kind| encode_frames([Frame::message("x", OpCode::Data(kind), true)]);
    let oversized_header = [&[0x81, 0xff][..], &u64::MAX.to_be_bytes(), &[0; 4]].concat();
    for (bytes, expected) in [
        (encode_data(Data::Binary), CloseCode::Unsupported),
        (encode_data(Data::Continue), CloseCode::Protocol),
        (vec![0x81, 0x01, b'x'], CloseCode::Protocol),
        (encode_frames([Frame::ping(vec![0; 126])]), CloseCode::Protocol),
        (oversized_header, CloseCode::Size),
        (encode_frames([Frame::close(None)]), CloseCode::Normal),
    ] {
        assert_eq!(run_future(receive_message(&bytes[..])).unwrap_err().code, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn incomplete_message_times_out() {
    let bytes = encode_frames([Frame::message("text", OpCode::Data(Data::Text), false)]);
    for length in 1..=bytes.len() {
        let (input, mut client) = tokio::io::duplex(64);
        client.write_all(&bytes[..length]).await.unwrap();
        let receive =
            tokio::time::timeout(2 * crate::limits::SOCKET_TIMEOUT, receive_message(input));
        assert!(receive.await.unwrap().unwrap_err().reason.contains("timed out"));
    }
}
