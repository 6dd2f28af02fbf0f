use std::path::Path;
use std::process::{Command, ExitStatus};
use std::sync::Mutex;

use anyhow::{Context, ensure};
use flotilla_testkit::{ChildProcess, Client, wait_until};
use flotilla_teststore::ControlClient;
use rustix::process::{Pid, Signal, kill_process};

use crate::BINARY;

struct DevProcess {
    process: Mutex<ChildProcess>,
    output_file: tempfile::NamedTempFile,
}

impl DevProcess {
    fn spawn(directory: &Path, port: u16) -> Self {
        let mut command = Command::new(BINARY);
        command.args(["dev", "--nodes", "2", "--port", &port.to_string(), "--data-dir"]);
        command.arg(directory).env_remove("FLOTILLA_ADMIN_TOKEN");
        let output_file = tempfile::NamedTempFile::new().unwrap();
        let process = ChildProcess::spawn(&command, output_file.path(), None).unwrap();
        Self { process: process.into(), output_file }
    }

    /// Returns the rest of the first line that starts with `prefix`.
    async fn read_line(&self, prefix: &str) -> String {
        let find_line = || async {
            let output = std::fs::read_to_string(self.output_file.path())?;
            let mut lines = output.split_inclusive('\n').filter(|line| line.ends_with('\n'));
            let rest = lines.find_map(|line| line.trim().strip_prefix(prefix));
            Ok(rest.with_context(|| format!("the output is {output:?}"))?.trim().to_owned())
        };
        wait_until(&format!("a line starts with {prefix}"), find_line).await.unwrap()
    }

    async fn create_client(&self) -> Client {
        let url = self.read_line("URL:").await.replace("/db/demo/", "");
        Client::new(url, Some(&self.read_line("Token:").await))
    }

    async fn wait_for_exit(&self) -> ExitStatus {
        let get_status =
            || async { self.process.lock().unwrap().get_exit_status().context("it is running") };
        wait_until("the command exits", get_status).await.unwrap()
    }

    /// Sends `signal`, and waits until the command and its three children have ended.
    async fn stop(&self, signal: Signal) -> ExitStatus {
        let pid = self.process.lock().unwrap().get_pid();
        let children = std::fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap();
        assert_eq!(children.split_whitespace().count(), 3);
        kill_process(Pid::from_raw(pid.cast_signed()).unwrap(), signal).unwrap();
        for child_pid in children.split_whitespace() {
            // A zombie process has no executable.
            let check_exit = || async {
                ensure!(std::fs::read_link(format!("/proc/{child_pid}/exe")).is_err());
                Ok(())
            };
            wait_until("the child has ended", check_exit).await.unwrap();
        }
        self.wait_for_exit().await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn data_and_token_survive_restarts_and_no_child_outlives_the_command() {
    let directory = tempfile::tempdir().unwrap();
    let dev = DevProcess::spawn(directory.path(), 0);
    let (client, token) = (dev.create_client().await, dev.read_line("Token:").await);
    let query = format!("curl --noproxy '*' {}", dev.read_line("curl").await);
    let output = Command::new("sh").args(["-c", &query]).output().unwrap();
    assert!(String::from_utf8(output.stdout).unwrap().contains(r#""value":"3."#));
    client.execute_sql("demo", &["CREATE TABLE items AS SELECT 1 AS value"]).await.unwrap();

    let second_dev = DevProcess::spawn(directory.path(), 0);
    assert!(second_dev.read_line("error:").await.contains("another `flotilla dev` is using it"));
    assert!(dev.stop(Signal::INT).await.success());

    for (expected_value, signal) in [(2, Signal::KILL), (3, Signal::TERM)] {
        let dev = DevProcess::spawn(directory.path(), 0);
        assert_eq!(dev.read_line("Token:").await, token);
        let sql = "UPDATE items SET value = value + 1 RETURNING value";
        let value = dev.create_client().await.query_integer("demo", sql).await.unwrap();
        assert_eq!(value, expected_value);
        assert_eq!(dev.stop(signal).await.success(), signal == Signal::TERM);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn store_takes_no_control_commands() {
    let directory = tempfile::tempdir().unwrap();
    let dev = DevProcess::spawn(directory.path(), 0);
    dev.read_line("Token:").await;
    let log = std::fs::read_to_string(directory.path().join("logs/node-0.log")).unwrap();
    let (_, rest) = log.split_once("at the endpoint ").expect(&log);
    let store = ControlClient::new(rest.split(['"', ' ']).next().unwrap());
    let error = store.get_counters().await.unwrap_err();
    assert!(format!("{error:#}").contains("--no-control"), "{error:#}");
    dev.stop(Signal::TERM).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn port_in_use_is_reported() {
    let directory = tempfile::tempdir().unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let dev = DevProcess::spawn(directory.path(), listener.local_addr().unwrap().port());
    assert!(dev.read_line("error: cannot listen").await.contains("Address already in use"));
    assert_eq!(dev.wait_for_exit().await.code(), Some(1));
}
