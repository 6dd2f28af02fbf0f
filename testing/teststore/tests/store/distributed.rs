use flotilla_teststore::{
    Fault, FaultEffect, LatencyProfile, RequestKind, TestStore, TestStoreArgs,
};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{Error, ObjectStore};
use tokio::net::TcpListener;

use crate::support::*;

/// Starts three members. `configure` can change the arguments of each.
async fn start_members(configure: impl Fn(&mut TestStoreArgs)) -> Vec<Fixture> {
    let listeners = try_join_all((0..3).map(|_| TcpListener::bind("127.0.0.1:0"))).await.unwrap();
    let members: Vec<String> =
        listeners.iter().map(|listener| listener.local_addr().unwrap().to_string()).collect();
    let start_member = |(index, listener)| {
        let mut args = TestStoreArgs {
            members: members.clone(),
            member_index: Some(index),
            ..create_args(LatencyProfile::None)
        };
        configure(&mut args);
        Fixture::from_store(TestStore::start_with_listener(args, listener).unwrap())
    };
    listeners.into_iter().enumerate().map(start_member).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn writers_racing_through_different_members_have_one_winner() {
    let members = start_members(|_| {}).await;
    let clients: Vec<_> = members.iter().map(|member| member.client.clone()).collect();
    for index in 0..20 {
        for key in [format!("log/{index}/0"), format!("shards/{index}")] {
            // A miss must not be cached.
            for client in &clients {
                assert!(matches!(get_object(client, &key).await, Err(Error::NotFound { .. })));
            }
            assert_single_winners(&clients, &key).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn listings_deletes_and_counters_cover_all_members() {
    let members = start_members(|_| {}).await;
    let mut keys = Vec::new();
    for index in 0..600 {
        for key in [format!("p/log/{}/{index}", index % 6), format!("p/shards/{index}")] {
            create_object(&members[index % 3].client, &key, "x").await.unwrap();
            keys.push(key);
        }
    }
    keys.sort();
    for Fixture { client, control, .. } in &members {
        assert_eq!(list_keys(client, "p").await, keys);
        let listing = client.list_with_delimiter(Some(&"p".into())).await.unwrap();
        assert_eq!(listing.common_prefixes, ["p/log".into(), "p/shards".into()]);
        let counters = control.get_counters().await.unwrap();
        assert_eq!(counters.sum_requests(|row| row.kind == RequestKind::Put).request_count, 1_200);
        assert_eq!(counters.sum_stored().object_count, 1_200);
    }
    let paths = stream::iter(keys.split_off(1)).map(|key| Ok(key.into())).boxed();
    members[1].client.delete_stream(paths).try_collect::<Vec<_>>().await.unwrap();
    assert_eq!(list_keys(&members[2].client, "p").await, keys);
}

#[tokio::test]
async fn bulk_uploads_are_not_forwarded() {
    let members = start_members(|_| {}).await;
    let get_forwarded_bytes =
        async || members[0].control.get_counters().await.unwrap().forwarded_bytes;
    for (index, member) in members.iter().enumerate() {
        for class in ["log", "blobs", "layers/7"] {
            create_object(&member.client, &format!("p/{class}/{index}/0"), vec![1; 100_000])
                .await
                .unwrap();
        }
    }
    assert!(get_forwarded_bytes().await < 10_000);
    assert_eq!(get_object(&members[0].client, "p/log/1/0").await.unwrap(), vec![1; 100_000]);
    assert!(get_forwarded_bytes().await > 100_000);
}

#[tokio::test]
async fn faults_apply_at_all_members() {
    let members = start_members(|_| {}).await;
    let id = members[0].control.add_fault(Fault::new(FaultEffect::SlowDown)).await.unwrap();
    for member in &members {
        create_object(&member.client, "key", "x").await.unwrap_err();
    }
    assert_eq!(members[1].control.get_trigger_count(id).await.unwrap(), 3);
    members[2].control.remove_fault(id).await.unwrap();
    create_object(&members[0].client, "key", "x").await.unwrap();
}

#[tokio::test]
async fn inconsistent_member_lists_cause_errors() {
    let members = start_members(|args| {
        if args.member_index == Some(2) {
            args.members.swap(0, 1);
        }
    })
    .await;
    let error = members[0].control.list_keys(BUCKET, "").await.unwrap_err();
    assert!(format!("{error:#}").contains("--members disagree"), "{error:#}");
}
