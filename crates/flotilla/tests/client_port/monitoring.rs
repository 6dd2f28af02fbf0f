use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use crate::{configure_cluster, start_cluster};

fn get_repository_path(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

/// Returns the metric names that the dashboard, the alert rules and the manual use.
fn read_used_names(prefix: &str) -> BTreeSet<String> {
    let paths = [
        "deploy/monitoring/dashboard.json",
        "deploy/monitoring/alerts.yaml",
        "deploy/monitoring/README.md",
        "docs/operations.md",
    ];
    let text = paths.map(|path| fs::read_to_string(get_repository_path(path)).unwrap()).join(" ");
    let words =
        text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    words.filter(|word| word.starts_with(prefix)).map(str::to_owned).collect()
}

fn read_sources(path: &Path) -> String {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| read_sources(&entry.unwrap().path())).collect(),
        Err(_) if path.extension() == Some("rs".as_ref()) => fs::read_to_string(path).unwrap(),
        Err(_) => String::new(),
    }
}

/// Reads the source, because no short run causes every event.
#[test]
fn used_metric_names_are_emitted_by_the_code() {
    let source: String = read_sources(&get_repository_path("crates")).split_whitespace().collect();
    let names = read_used_names("flotilla_");
    assert!(names.len() > 20, "{names:?}");
    for name in names {
        let histogram_name = name.trim_end_matches("_bucket").trim_end_matches("_count");
        let calls = [("counter", &*name), ("gauge", &name), ("histogram", histogram_name)];
        let is_emitted =
            calls.iter().any(|(kind, name)| source.contains(&format!("{kind}!(\"{name}\"")));
        assert!(is_emitted, "no code emits {name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn node_exports_process_metrics_histograms_and_json_logs() {
    let (cluster, client) =
        start_cluster(configure_cluster(1).with_node_flag("--log-format", "json")).await;
    client.with_token(None).execute_sql("app", &["SELECT 1"]).await.unwrap_err();

    let metrics = client.get_metrics().await.unwrap();
    for name in read_used_names("process_") {
        assert!(metrics.get_value(&name) > 0.0, "{name}");
    }
    for (series, expected) in [
        (r#"flotilla_request_duration_seconds_bucket{interface="pipeline",le="+Inf"}"#, 2.0),
        (r#"flotilla_request_errors_total{status="401",code="AUTH_MISSING"}"#, 1.0),
        (r#"flotilla_commit_durability_seconds_bucket{le="+Inf"}"#, 1.0),
        ("flotilla_fenced_total", 0.0),
        ("flotilla_ready", 1.0),
    ] {
        assert_eq!(metrics.0.get(series), Some(&expected), "{series}");
    }

    let log = cluster.get_node(0).read_log();
    let line = log.lines().find(|line| line.contains("opened the cluster")).unwrap();
    let event: serde_json::Value = serde_json::from_str(line).unwrap();
    assert!(event["level"] == "INFO" && event["shard_count"] == 32, "{event}");
}
