use base64::Engine as _;
use base64::engine::general_purpose::{STANDARD, STANDARD_NO_PAD};
use flotilla_hrana::{Error, Pipeline, ResponseWriter, SqlSource, StreamRequest, Value, ValueRef};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use serde_json::json;

const VALID_BODY: &str = r#"{"baton":"b","unknown":[{}],"requests":[
    {"type":"store_sql","sql_id":1,"sql":"SELECT \u00e9"},{"type":"describe","sql":null,"sql_id":1},
    {"type":"batch","batch":{"steps":[
        {"stmt":{"sql":"a","args":[{"type":"blob","base64":"AAE="},{"type":"float","value":1}]}},
        {"condition":{"type":"and","conds":[{"type":"not","cond":{"type":"ok","step":0}}]},
         "stmt":{"sql_id":1,"args":null,"named_args":[{"name":"a","value":{"type":"integer","value":"-1"}}]}}
    ],"replication_index":null}},{"type":"close"}]}"#;

fn generate_value() -> impl Strategy<Value = Value> {
    prop_oneof![
        Just(Value::Null),
        any::<i64>().prop_map(Value::Integer),
        (prop::num::f64::NORMAL | prop::num::f64::SUBNORMAL | prop::num::f64::ZERO)
            .prop_map(Value::Float),
        any::<Vec<char>>().prop_map(|characters| Value::Text(characters.into_iter().collect())),
        "[a-z]{0,600}[\\x00-\\x7f]?[a-z]{0,3}".prop_map(Value::Text),
        prop::collection::vec(any::<u8>(), 0..300).prop_map(Value::Blob),
    ]
}

fn encode_row<'a>(values: impl IntoIterator<Item = ValueRef<'a>>) -> serde_json::Value {
    let mut writer = ResponseWriter::for_pipeline();
    let result_start = writer.begin_execute();
    writer.begin_statement(&[]);
    writer.begin_row();
    for value in values {
        let initial_size = writer.get_size();
        writer.write_value(value);
        assert!(writer.get_size() - initial_size <= value.get_max_encoded_size());
    }
    writer.end_row();
    writer.end_statement(&Default::default());
    writer.end_execute(result_start, None);
    let mut body: serde_json::Value = serde_json::from_slice(&writer.finish(None, None)).unwrap();
    body["results"][0]["response"]["result"]["rows"][0].take()
}

fn decode_arguments(arguments: serde_json::Value) -> Vec<Value> {
    let body = json!({"requests": [{"type": "execute", "stmt": {"sql": "", "args": arguments}}]});
    match Pipeline::decode(body.to_string().as_bytes()).unwrap().requests.remove(0) {
        StreamRequest::Execute(statement) => statement.arguments.into(),
        request => panic!("expected execute, got {request:?}"),
    }
}

#[test]
fn null_and_unknown_fields_are_ignored() {
    assert_eq!(Pipeline::decode(VALID_BODY.as_bytes()).unwrap().requests.len(), 4);
}

/// The Go and Rust clients fail on a number that overflows, as `serde_json` does in `encode_row`.
#[test]
fn infinite_floats_are_texts() {
    assert_eq!(
        encode_row([f64::INFINITY, f64::NEG_INFINITY, f64::MAX].map(ValueRef::Float)),
        json!([
            {"type": "text", "value": "Infinity", "float": true},
            {"type": "text", "value": "-Infinity", "float": true},
            {"type": "float", "value": f64::MAX},
        ])
    );
}

#[test]
fn infinite_arguments_are_floats() {
    let arguments = ["Infinity", "-Infinity"].map(|text| json!({"type": "float", "value": text}));
    assert_eq!(
        decode_arguments(json!(arguments)),
        [f64::INFINITY, f64::NEG_INFINITY].map(Value::Float)
    );
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn values_round_trip(values in prop::collection::vec(generate_value(), 0..5)) {
        prop_assert_eq!(decode_arguments(encode_row(values.iter().map(Value::as_ref))), values);
    }

    #[test]
    fn base64_is_accepted_with_and_without_padding(blob: Vec<u8>) {
        for (field, encoding) in [("base64", STANDARD), ("base64", STANDARD_NO_PAD), ("value", STANDARD)] {
            let arguments = json!([{"type": "blob", field: encoding.encode(&blob)}]);
            prop_assert_eq!(decode_arguments(arguments), [Value::Blob(blob.clone())]);
        }
    }

    /// The Go client decodes with `base64.NoPadding`, and returns NULL if that fails.
    #[test]
    fn base64_is_written_without_padding(blob: Vec<u8>) {
        prop_assert_eq!(&encode_row([ValueRef::Blob(&blob)])[0]["base64"], &*STANDARD_NO_PAD.encode(&blob));
    }

    /// A backslash before `u` must not be taken for the start of an escape.
    #[test]
    fn unpaired_surrogates_are_replaced(
        code_units in prop::collection::vec(prop::sample::select(&[0xd83d_u16, 0xde00, 0xe9, 0x5c]), 0..6),
    ) {
        let mut literal = String::new();
        for code_unit in &code_units {
            literal += &if *code_unit == 0x5c { r"\\ud83d".to_owned() } else { format!(r"\u{code_unit:04x}") };
        }
        let expected = String::from_utf16_lossy(&code_units).replace('\\', r"\ud83d");
        let statement = format!(r#"{{"sql":"{literal}","args":[{{"type":"text","value":"{literal}"}}]}}"#);
        let body = format!(r#"{{"requests":[{{"type":"execute","stmt":{statement}}}]}}"#);
        let requests = Pipeline::decode(body.as_bytes()).unwrap().requests;
        let [StreamRequest::Execute(statement)] = &requests[..] else { panic!("expected one statement") };
        prop_assert_eq!(&statement.sql, &SqlSource::Text(expected.as_str().into()));
        prop_assert_eq!(&statement.arguments[..], [Value::Text(expected)]);
    }

    #[test]
    fn invalid_utf8_is_replaced(bytes: Vec<u8>) {
        prop_assert_eq!(&encode_row([ValueRef::Text(&bytes)])[0]["value"], &*String::from_utf8_lossy(&bytes));
    }

    #[test]
    fn only_json_is_accepted(
        start in 0..VALID_BODY.len(),
        length in 0..20_usize,
        replacement in r#"[\[\]{}",:\\0-9a-z-]{0,4}"#,
    ) {
        let end = (start + length).min(VALID_BODY.len());
        let body = [&VALID_BODY[..start], &replacement, &VALID_BODY[end..]].concat();
        let is_json = serde_json::from_str::<serde::de::IgnoredAny>(&body).is_ok();
        prop_assert!(is_json || Pipeline::decode(body.as_bytes()).is_err());
        prop_assert!(is_json || Pipeline::decode_cursor(body.as_bytes()).is_err());
    }

    /// Each step is skipped, succeeds, or fails after a partial row.
    #[test]
    fn batch_has_one_entry_per_step(outcomes: Vec<Option<bool>>, message: String) {
        let error = Error::new("CODE", message.repeat(100));
        let mut writer = ResponseWriter::for_pipeline();
        writer.begin_batch();
        for (index, outcome) in outcomes.iter().enumerate() {
            let Some(is_success) = *outcome else { writer.skip_step(); continue };
            writer.begin_step(index);
            writer.begin_statement(&[]);
            if is_success { writer.end_statement(&Default::default()) } else { writer.begin_row() }
            writer.end_step((!is_success).then_some(&error));
        }
        writer.end_batch();
        let body: serde_json::Value = serde_json::from_slice(&writer.finish(Some("b"), None)).unwrap();
        for (field, expected_outcome) in [("step_results", true), ("step_errors", false)] {
            let entries = body["results"][0]["response"]["result"][field].as_array().unwrap();
            let expected = outcomes.iter().map(|outcome| *outcome == Some(expected_outcome));
            prop_assert!(entries.iter().map(|entry| entry.is_object()).eq(expected));
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    /// Replaces a value of any type by a long string.
    #[test]
    fn error_quotes_a_bounded_part_of_a_long_string(
        pointer_index in any::<prop::sample::Index>(),
        text in "[\\x7f\\n\"é\u{80}]{3000}",
    ) {
        let mut body: serde_json::Value = serde_json::from_str(VALID_BODY).unwrap();
        let pointers = list_pointers(&body, String::new());
        *body.pointer_mut(&pointers[pointer_index.index(pointers.len())]).unwrap() = text.into();
        if let Err(error) = Pipeline::decode(body.to_string().as_bytes()) {
            prop_assert!(error.to_string().len() < 1000, "{error}");
        }
    }
}

fn list_pointers(value: &serde_json::Value, pointer: String) -> Vec<String> {
    let fields = value.as_object().into_iter().flatten().map(|(key, child)| (key.clone(), child));
    let elements = value.as_array().into_iter().flatten().enumerate();
    let children = fields.chain(elements.map(|(index, child)| (index.to_string(), child)));
    let pointers =
        children.flat_map(|(key, child)| list_pointers(child, format!("{pointer}/{key}")));
    pointers.chain([pointer.clone()]).collect()
}
