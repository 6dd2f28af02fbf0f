use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use flotilla_testkit::{ADMIN_TOKEN, Cluster, ClusterConfig, STORE_PREFIX};
use rusqlite::Connection;
use serde_json::Value;
use tempfile::TempDir;
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};

/// Above the longest time for which a command repeats a request.
pub const HANG_TIMEOUT: Duration = Duration::from_secs(300);
pub const BINARY: &str = env!("CARGO_BIN_EXE_flotilla");
/// The access key id by which the test store knows the command line.
pub const STORE_CALLER: &str = "command-line";

/// Runs commands against node 0 and the bucket of a cluster, in a temporary directory.
pub struct Harness {
    pub cluster: Cluster,
    directory: TempDir,
}

#[derive(Debug)]
pub struct Outcome {
    pub exit_code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Outcome {
    pub async fn wait_for_process(process: Child) -> Self {
        let wait = tokio::time::timeout(HANG_TIMEOUT, process.wait_with_output());
        let output = wait.await.expect("the command does not exit").unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Self { exit_code: output.status.code(), stdout, stderr }
    }

    #[track_caller]
    pub fn expect_success(self) -> String {
        assert_eq!(self.exit_code, Some(0), "{self:?}");
        self.stdout
    }

    #[track_caller]
    pub fn expect_json(self) -> Value {
        serde_json::from_str(&self.expect_success()).unwrap()
    }

    #[track_caller]
    pub fn expect_failure(self, exit_code: i32, message: &str) -> String {
        assert!(self.exit_code == Some(exit_code) && self.stderr.contains(message), "{self:?}");
        self.stdout
    }
}

impl Harness {
    pub async fn start(node_count: usize) -> Self {
        Self::new(Cluster::start(ClusterConfig::new_small(BINARY, node_count)).await.unwrap())
    }

    pub fn new(cluster: Cluster) -> Self {
        Self { cluster, directory: tempfile::tempdir().unwrap() }
    }

    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.directory.path().join(file_name)
    }

    pub fn get_bucket(&self) -> String {
        self.cluster.get_store_endpoint(STORE_CALLER).bucket
    }

    /// `arguments` are separated by spaces. `STORE` stands for the cluster's location.
    pub fn spawn_command(&self, arguments: &str) -> Child {
        self.build_command(BINARY)
            .args(self.expand_arguments(arguments).split(' '))
            .spawn()
            .unwrap()
    }

    /// Runs the command on a pseudo-terminal, whose input and output are those of the process.
    pub fn spawn_on_terminal(&self, arguments: &str) -> Child {
        self.spawn_on_terminal_of_type(arguments, "dumb")
    }

    pub fn spawn_on_terminal_of_type(&self, arguments: &str, terminal_type: &str) -> Child {
        let command = format!("exec '{BINARY}' {}", self.expand_arguments(arguments));
        (self.build_command("script").args(["--quiet", "--command", &command, "/dev/null"]))
            .env("HOME", self.directory.path())
            .env("TERM", terminal_type)
            .spawn()
            .expect("script, of util-linux, is installed")
    }

    fn expand_arguments(&self, arguments: &str) -> String {
        arguments.replace("STORE", &format!("s3://{}/{STORE_PREFIX}", self.get_bucket()))
    }

    pub fn build_command(&self, program: &str) -> Command {
        let store = self.cluster.get_store_endpoint(STORE_CALLER);
        let url = self.cluster.get_nodes().first().map(|node| node.client.get_url().to_owned());
        let mut command = Command::new(program);
        command
            .current_dir(self.directory.path())
            .env_clear()
            .envs(url.map(|url| ("FLOTILLA_URL", url)))
            .env("FLOTILLA_ADMIN_TOKEN", ADMIN_TOKEN)
            .env("AWS_ENDPOINT_URL", store.url)
            .env("AWS_ACCESS_KEY_ID", store.access_key_id)
            .env("AWS_SECRET_ACCESS_KEY", store.secret_access_key)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .kill_on_drop(true);
        command
    }

    pub async fn run_command(&self, arguments: &str) -> Outcome {
        self.run_with_input(arguments, "").await
    }

    pub async fn run_with_input(&self, arguments: &str, input: impl AsRef<[u8]>) -> Outcome {
        let mut process = self.spawn_command(arguments);
        let mut stdin = process.stdin.take().unwrap();
        // A command that fails may not read all of its input.
        let write_input = async move { drop(stdin.write_all(input.as_ref()).await) };
        tokio::join!(write_input, Outcome::wait_for_process(process)).1
    }

    pub fn create_file(&self, file_name: &str, sql: &str) -> Connection {
        let connection = Connection::open(self.get_path(file_name)).unwrap();
        connection.execute_batch(sql).unwrap();
        connection
    }

    #[track_caller]
    pub fn assert_equal_files(&self, first_name: &str, second_name: &str) {
        let [first, second] =
            [first_name, second_name].map(|name| std::fs::read(self.get_path(name)).unwrap());
        assert!(first == second, "{first_name} differs from {second_name}");
    }
}

/// Checks the integrity of the SQLite file `path`, and returns the one integer that `sql` selects.
pub fn query_file(path: &Path, sql: &str) -> i64 {
    let connection = Connection::open(path).unwrap();
    let report: String =
        connection.query_row("PRAGMA integrity_check", [], |row| row.get(0)).unwrap();
    assert_eq!(report, "ok");
    connection.query_row(sql, [], |row| row.get(0)).unwrap()
}

/// Returns SQL that creates the indexed table `items`, with about 1 KB in each row.
pub fn format_items_sql(row_count: u32) -> String {
    format!(
        "CREATE TABLE items(id INTEGER PRIMARY KEY, label TEXT, content BLOB);
         CREATE INDEX items_by_label ON items(label);
         WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {row_count})
         INSERT INTO items SELECT i, 'item ' || i, randomblob(900) FROM n;"
    )
}
