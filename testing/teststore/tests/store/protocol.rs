use std::collections::BTreeSet;

use flotilla_teststore::{KeyClass, LatencyProfile, RequestKind, StoredTotals};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use object_store::{Error, GetOptions, GetRange, ObjectStore, ObjectStoreExt, PutMode};

use crate::support::*;

#[tokio::test]
async fn conditional_puts_follow_s3() {
    let Fixture { client, store: _store, .. } = Fixture::start(LatencyProfile::None).await;
    let first = create_object(&client, "key", "a").await.unwrap();
    let update_first = PutMode::Update(first.clone().into());
    assert!(matches!(create_object(&client, "key", "b").await, Err(Error::AlreadyExists { .. })));
    put_object(&client, "key", "b", update_first.clone()).await.unwrap();
    let stale = put_object(&client, "key", "c", update_first.clone()).await;
    assert!(matches!(stale, Err(Error::Precondition { .. })));
    assert_eq!(get_object(&client, "key").await.unwrap(), "b");

    let repeated = put_object(&client, "key", "a", PutMode::Overwrite).await.unwrap();
    assert_eq!(repeated.e_tag, first.e_tag);

    client.delete(&"key".into()).await.unwrap();
    let missing = put_object(&client, "key", "d", update_first).await.unwrap_err();
    assert!(missing.to_string().contains("404"), "{missing}");
    create_object(&client, "key", "e").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn racing_writers_have_one_winner() {
    let fixture = Fixture::start(LatencyProfile::None).await;
    for index in 0..50 {
        assert_single_winners(std::slice::from_ref(&fixture.client), &format!("key-{index}")).await;
    }
}

#[tokio::test]
async fn reads_return_ranges_and_metadata() {
    let Fixture { client, store: _store, .. } = Fixture::start(LatencyProfile::None).await;
    let written = create_object(&client, "key", "0123456789").await.unwrap();
    let path = Path::from("key");
    for (range, expected) in [
        (GetRange::Bounded(2..5), "234"),
        (GetRange::Bounded(8..100), "89"),
        (GetRange::Offset(7), "789"),
        (GetRange::Suffix(2), "89"),
        (GetRange::Suffix(20), "0123456789"),
    ] {
        let options = GetOptions { range: Some(range), ..Default::default() };
        assert_eq!(client.get_opts(&path, options).await.unwrap().bytes().await.unwrap(), expected);
    }
    assert!(client.get_range(&path, 10..11).await.unwrap_err().to_string().contains("416"));
    let metadata = client.head(&path).await.unwrap();
    assert_eq!((metadata.size, metadata.e_tag), (10, written.e_tag));
    assert!(matches!(get_object(&client, "missing").await, Err(Error::NotFound { .. })));
    create_object(&client, "empty", "").await.unwrap();
    assert_eq!(get_object(&client, "empty").await.unwrap(), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn listing_and_bulk_delete_span_several_pages() {
    let Fixture { client, store: _store, .. } = Fixture::start(LatencyProfile::None).await;
    let keys: Vec<String> =
        (0..2_100).map(|index| format!("a/{}/{index:04} <&>+é", index / 700)).collect();
    for key in keys.iter().map(String::as_str).chain(["a/file", "ab/other"]) {
        create_object(&client, key, "x").await.unwrap();
    }
    assert_eq!(list_keys(&client, "a").await, [&keys[..], &["a/file".to_owned()]].concat());

    let listing = client.list_with_delimiter(Some(&"a".into())).await.unwrap();
    assert_eq!(listing.common_prefixes, ["a/0", "a/1", "a/2"].map(Path::from));
    assert_eq!(listing.objects.len(), 1);
    let offset = Path::parse(&keys[99]).unwrap();
    assert_eq!(client.list_with_offset(Some(&"a".into()), &offset).count().await, 2_001);

    let paths = stream::iter(keys).map(|key| Ok(Path::parse(key)?)).boxed();
    let deleted: BTreeSet<Path> = client.delete_stream(paths).try_collect().await.unwrap();
    assert_eq!(deleted.len(), 2_100);
    assert_eq!(list_keys(&client, "").await, ["a/file", "ab/other"]);
}

#[tokio::test]
async fn multipart_upload_is_invisible_until_complete() {
    let fixture = Fixture::start(LatencyProfile::None).await;
    let mut upload = fixture.client.put_multipart(&"key".into()).await.unwrap();
    let (first_part, second_part) =
        (upload.put_part("first ".into()), upload.put_part("second".into()));
    second_part.await.unwrap();
    first_part.await.unwrap();
    assert!(!fixture.has_key("key").await);
    upload.complete().await.unwrap();
    assert_eq!(get_object(&fixture.client, "key").await.unwrap(), "first second");
}

#[tokio::test]
async fn invalid_requests_are_refused_and_change_nothing() {
    let fixture = Fixture::start(LatencyProfile::None).await;
    create_object(&fixture.client, "key", "content").await.unwrap();
    let long_key_request = format!("PUT /bucket/{}", "k".repeat(1_025));
    for (request_line, headers, body, expected) in [
        ("PUT /", "", "x", "bucket name has length 0"),
        ("PUT /bucket/%ff", "", "x", "not UTF-8"),
        (&long_key_request, "", "x", "key has length 1025"),
        ("PUT /bucket/key?tagging", "", "x", "NotImplemented"),
        ("PUT /bucket/key", "x-amz-copy-source: bucket/other\r\n", "", "NotImplemented"),
        ("DELETE /bucket/key", "if-match: \"0\"\r\n", "", "NotImplemented"),
        ("GET /bucket/key", "range: bytes=a-b\r\n", "", "invalid Range"),
        ("GET /bucket?list-type=2&max-keys=0", "", "", "invalid max-keys"),
        ("GET /bucket?list-type=2&continuation-token=x", "", "", "invalid continuation-token"),
        ("POST /bucket?delete", "", "<Delete><Object><Key>key</Key>", "invalid XML"),
        ("PUT /bucket/key?uploadId=1&partNumber=1", "", "x", "NoSuchUpload"),
        ("POST /_control", "", "\"unknown\"", "unknown variant"),
    ] {
        let response = fixture.get_raw_response(request_line, headers, body).await;
        assert!(response.contains(expected), "{request_line}: {response}");
    }
    assert_eq!(list_keys(&fixture.client, "").await, ["key"]);
    assert_eq!(get_object(&fixture.client, "key").await.unwrap(), "content");
    assert!(
        fixture.get_raw_response("DELETE /bucket/key", "", "").await.starts_with("HTTP/1.1 204")
    );
    assert!(!fixture.has_key("key").await);
}

#[tokio::test]
async fn counters_distinguish_caller_kind_and_class() {
    let Fixture { client, control, store } = Fixture::start(LatencyProfile::None).await;
    let other_client = create_client(&store.get_endpoint(), "node-1");
    create_object(&client, "prefix/log/1/0", vec![0; 100]).await.unwrap();
    create_object(&client, "prefix/log/1/0", vec![0; 7]).await.unwrap_err();
    create_object(&client, "prefix/log/1/1", vec![0; 50]).await.unwrap();
    create_object(&other_client, "prefix/shards/1", vec![0; 10]).await.unwrap();
    put_object(&other_client, "prefix/shards/1", vec![0; 20], PutMode::Overwrite).await.unwrap();
    other_client.get_range(&"prefix/log/1/0".into(), 0..30).await.unwrap();
    client.delete(&"prefix/log/1/1".into()).await.unwrap();

    let counters = control.get_counters().await.unwrap();
    let rows: Vec<_> = (counters.requests.iter())
        .map(|row| {
            (
                row.caller.as_str(),
                row.kind,
                row.class,
                row.totals.request_count,
                row.totals.uploaded_bytes,
            )
        })
        .collect();
    assert_eq!(
        rows,
        [
            ("node-0", RequestKind::Put, KeyClass::Log, 3, 157),
            ("node-0", RequestKind::Delete, KeyClass::Log, 1, 0),
            ("node-1", RequestKind::Put, KeyClass::Shards, 2, 30),
            ("node-1", RequestKind::Get, KeyClass::Log, 1, 0),
        ]
    );
    assert_eq!(counters.sum_requests(|row| row.kind == RequestKind::Get).downloaded_bytes, 30);
    assert_eq!(
        counters.stored[&KeyClass::Log],
        StoredTotals { object_count: 1, stored_bytes: 100 }
    );
    assert_eq!(counters.sum_stored(), StoredTotals { object_count: 2, stored_bytes: 120 });
}
