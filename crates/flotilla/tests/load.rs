//! The load generator against a real cluster.

use flotilla_load::{Report, execute_command_line};
use flotilla_testkit::{ADMIN_TOKEN, Cluster, ClusterConfig};

const BINARY: &str = env!("CARGO_BIN_EXE_flotilla");
const SMALL_WORKLOAD: &str = "--databases 10 --active 5 --database-size 20KB --commit-rate 50 \
    --read-rate 20 --import-period 2s --import-size 500KB --duration 3s --timeout 100s";

async fn execute_load(arguments: &str, path_option: [&str; 2]) -> Report {
    let command = format!("flotilla-load {arguments} {SMALL_WORKLOAD}");
    execute_command_line(command.split_whitespace().chain(path_option)).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn takeover_scenario_measures_a_kill_and_verifies_through_empty_caches() {
    let arguments = "takeover --local 3 --repeat 1 --verify-cold --node-flags=--shard-count=32";
    let report = execute_load(arguments, ["--binary", BINARY]).await;
    assert_eq!(report.violations.count, 0, "{report}");
    assert_eq!(report.takeovers.len(), 1);
    assert!(report.resources.takeover_count > 0 && report.rerouted_count > 0, "{report}");
    assert!(report.derived["store_writes_per_commit"] > 0.0);
    for class in ["commit", "read", "import", "floor", "probe"] {
        assert!(report.latencies[class].count > 0);
    }
    // The set-up commits once to each of the 30 databases.
    assert_eq!(report.verification.unwrap().commit_count, report.commit_count + 30);
}

#[tokio::test(flavor = "multi_thread")]
async fn faults_scenario_reports_each_event_on_limited_links() {
    let arguments = "faults --local 3 --events kill,return,rolling-restart --interval 3s --restart-interval 0s \
        --link-rate 60MB --link-delay 20ms --busy-database-size 1MB --busy-database-rate 20 \
        --node-flags=--shard-count=32";
    let report = execute_load(arguments, ["--binary", BINARY]).await;
    assert_eq!(report.violations.count, 0, "{report}");
    let names: Vec<_> = report.phases.iter().map(|phase| &phase.name).collect();
    assert_eq!(names, ["steady", "kill", "return", "rolling-restart"]);
    let restart = &report.phases[3];
    assert!(restart.drains_s.len() == 3 && restart.usage.move_count > 0, "{report}");
    assert!(restart.commit.p50_ms > 25.0 && restart.busy_commit.count > 0, "{report}");
    assert!(report.resources.takeover_count > 0, "{report}");
    assert_eq!(report.verification.unwrap().commit_count, report.commit_count + 31);
}

#[tokio::test(flavor = "multi_thread")]
async fn application_scenario_commits_interactive_transactions() {
    let arguments = "application --local 2 --route-to-owner --node-flags=--shard-count=32";
    let report = execute_load(arguments, ["--binary", BINARY]).await;
    assert_eq!(report.violations.count, 0, "{report}");
    for class in ["commit", "transaction", "read"] {
        let latencies = &report.latencies[class];
        assert!(latencies.count > latencies.get_failure_count(), "{report}");
    }
    assert_eq!(report.verification.unwrap().commit_count, report.commit_count + 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn closed_loop_scenario_commits_several_rows() {
    let arguments =
        "closed-loop --local 1 --concurrency 8 --max-rows 4 --node-flags=--shard-count=32";
    let report = execute_load(arguments, ["--binary", BINARY]).await;
    assert_eq!(report.violations.count, 0, "{report}");
    assert!(report.figures["requests_per_cpu_s"] > 0.0, "{report}");
    assert_eq!(report.verification.unwrap().commit_count, report.commit_count + 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn overload_scenario_reports_heavy_and_light_databases_apart() {
    for (flags, class) in [("--share-connections", "heavy_commit"), ("--reads", "heavy_read")] {
        let arguments = format!(
            "overload --local 1 --capacity 50 --factor 5 --heavy-databases 3 {flags} \
             --node-flags=--shard-count=32"
        );
        let report = execute_load(&arguments, ["--binary", BINARY]).await;
        assert_eq!(report.violations.count, 0, "{report}");
        assert!(report.figures["overload_goodput_per_s"] > 0.0, "{report}");
        let [heavy, light] = [class, "commit.during"].map(|name| report.latencies[name].count);
        assert!(heavy > 2 * light, "{report}");
        assert_eq!(report.verification.unwrap().commit_count, report.commit_count + 13);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn scenarios_of_the_history_and_the_archive_report_their_figures() {
    for (scenario, figure) in [
        ("restores --restore-size 1MB --repeat 2", "max_restore_s"),
        ("archive-outage --outage 1s", "catch_up_s"),
        ("bucket-loss", "all_served_after_s"),
    ] {
        let arguments = format!("{scenario} --local 1 --node-flags=--shard-count=32");
        let report = execute_load(&arguments, ["--binary", BINARY]).await;
        assert!(report.violations.count == 0 && report.figures[figure] > 0.0, "{report}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn final_check_reports_each_damaged_database() {
    let cluster = Cluster::start(ClusterConfig::new_small(BINARY, 1)).await.unwrap();
    let client = cluster.get_client(0);
    let state_path = cluster.get_directory().join("state");
    let execute_phases = async |phases: &str| {
        let url = client.get_url();
        let arguments =
            format!("standard --nodes {url} --admin-token {ADMIN_TOKEN} --phases {phases}");
        execute_load(&arguments, ["--state", state_path.to_str().unwrap()]).await
    };
    let report = execute_phases("setup,run,verify").await;
    assert_eq!(report.violations.count, 0, "{report}");

    let damages = [
        ("DELETE FROM items WHERE id = 1", "committed row 1 is missing"),
        ("UPDATE items SET payload = zeroblob(size) WHERE id = 1", "the payload differs"),
        ("UPDATE items SET version = version + 1 WHERE id = 1", "row 1 has version"),
        ("UPDATE items SET history = history + 1 WHERE id = 1", "the history of row 1"),
        ("INSERT INTO events VALUES (1000000, 1)", "events exist"),
    ];
    for (index, (sql, _)) in damages.iter().enumerate() {
        client.execute_sql(&format!("app-0-{index}"), &[sql]).await.unwrap();
    }
    client.delete_database("app-0-9").await.unwrap();

    let violations = execute_phases("verify").await.violations;
    assert_eq!(violations.count, damages.len() as u64 + 1, "{violations:?}");
    for (index, (_, message)) in damages.iter().enumerate() {
        let is_match =
            |text: &String| text.contains(&format!("app-0-{index}:")) && text.contains(message);
        assert!(violations.examples.iter().any(is_match), "{message}: {violations:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn takeover_scenario_loses_a_zone_and_verifies_without_its_log_store() {
    let arguments = "takeover --local 3 --three-zones --fault kill-zone --verify-cold --node-flags=--shard-count=32";
    let report = execute_load(arguments, ["--binary", BINARY]).await;
    assert_eq!(report.violations.count, 0, "{report}");
    assert_eq!(report.figures["failed_through_survivors"], 0.0, "{report}");
    assert!(
        report.takeovers.len() == 1 && report.latencies["commit.zone_down"].count > 0,
        "{report}"
    );
}
