//! The delay of responses with status 429.

use flotilla_testkit::build_pipeline;
use futures::future::join_all;
use serde_json::json;

use crate::{check_error, configure_cluster, start_cluster};

/// The few accepted requests give credits for almost none of the refusals.
#[tokio::test(flavor = "multi_thread")]
async fn node_with_free_threads_does_not_hold_refusals() {
    let config = configure_cluster(1).with_node_flag("--max-refusal-delay", "1h");
    let (_cluster, client) = start_cluster(config).await;
    let settings = json!({"max_requests_per_second": 1});
    let response = client.post_json("/v1/namespaces/app/config", &settings).await;
    response.unwrap().require_success().unwrap();

    let pipeline = build_pipeline(&["SELECT 1"]);
    let responses = join_all((0..200).map(|_| client.send_pipeline("app", &pipeline))).await;
    let refusals =
        responses.into_iter().map(Result::unwrap).filter(|response| response.status != 200);
    let messages =
        Vec::from_iter(refusals.map(|refusal| check_error(&refusal, 429, "RATE_LIMITED")));
    assert!(messages.len() > 100, "{} requests were refused", messages.len());
    let metrics = client.get_metrics().await.unwrap();
    assert_eq!(metrics.get_value("flotilla_refusal_delay_seconds_count"), messages.len() as f64);
}
