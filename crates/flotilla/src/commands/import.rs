//! The `db import` command.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use anyhow::{Context, Result};
use bytes::Bytes;
use bytesize::ByteSize;
use flotilla_format::DatabaseName;
use flotilla_server::responses::{ImportedNamespace, Namespace};
use flotilla_transfer::LocalInput;
use futures::StreamExt;
use indicatif::ProgressBar;
use reqwest::{Body, Method};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::api::ApiClient;
use super::output::{format_database_line, start_progress, start_spinner};

const CHUNK_BYTES: usize = 1 << 20;

#[derive(clap::Args)]
#[command(after_help = "\
A -wal or -journal file beside FILE is applied to a temporary copy. No file is changed.
A failed import leaves no database.

Examples:
  flotilla db import shop shop.db
  gunzip < shop.sql.gz | flotilla db import shop -")]
pub struct ImportArguments {
    /// Name of the new database
    name: DatabaseName,

    /// SQLite file or SQL dump, or - for standard input
    file: PathBuf,

    /// Size limit of the database, such as 500MiB
    #[arg(long, value_name = "SIZE")]
    max_size: Option<ByteSize>,

    /// Accept a piped SQLite file in WAL mode; commits in its -wal file are then missing
    #[arg(long)]
    checkpointed: bool,

    #[arg(skip)]
    replace: bool,
}

impl ImportArguments {
    pub fn for_restore(name: DatabaseName, file: PathBuf) -> Self {
        Self { name, file, max_size: None, checkpointed: false, replace: true }
    }
}

/// Returns the reader of `path`, and its length if it is a regular file.
fn open_input(path: &Path) -> Result<(Box<dyn Read + Send>, Option<u64>)> {
    if path == "-" {
        return Ok((Box::new(io::stdin()), None));
    }
    if !path.metadata()?.is_file() {
        return Ok((Box::new(File::open(path)?), None));
    }
    let _spinner = start_spinner("reading");
    let input = LocalInput::open(path)?;
    let length = input.get_remaining_bytes();
    Ok((Box::new(input), Some(length)))
}

pub async fn import_database(client: &ApiClient, arguments: ImportArguments) -> Result<Namespace> {
    let ImportArguments { name, file, max_size, checkpointed, replace } = arguments;
    let input_context = format!("cannot read {}", file.display());
    let (input, length) =
        spawn_blocking(move || open_input(&file)).await?.context(input_context.clone())?;
    let progress = start_progress(length, "uploading");

    let (sender, mut receiver) = mpsc::channel(4);
    let reader = spawn_blocking({
        let progress = progress.clone();
        move || send_chunks(input, &sender, &progress)
    });
    let has_progressed = client.has_upload_progressed.clone();
    // The body ends only at the marker `None`. After a read error it stays open until the request is
    // dropped, so that the node cannot take a part of the input for all of it.
    let mut chunks = futures::stream::poll_fn(move |context| match receiver.poll_recv(context) {
        Poll::Ready(Some(chunk)) => Poll::Ready(chunk.map(Ok::<_, io::Error>)),
        Poll::Ready(None) | Poll::Pending => Poll::Pending,
    })
    .inspect(move |_| has_progressed.store(true, Relaxed))
    .peekable();
    let request = client
        .build_transfer_request(Method::POST, &format!("v1/namespaces/{name}/import"))
        .query(&[("checkpointed", checkpointed || length.is_some())])
        .query(&[("replace", replace.then_some(true))])
        .query(&[("max_size_bytes", max_size.map(|size| size.as_u64()))]);
    let import = async {
        // The producer may be an export that waits for the transfer slot which this import would take.
        Pin::new(&mut chunks).peek().await;
        client.fetch_transfer_result(request.body(Body::wrap_stream(chunks))).await
    };
    let result = tokio::select! {
        result = import => result,
        Ok(Err(error)) = reader => Err(error).context(input_context),
    };
    progress.finish_and_clear();
    let ImportedNamespace { namespace, warnings } = result?;
    for warning in warnings {
        eprint!("{}", format_database_line("warning", &warning));
    }
    Ok(namespace)
}

fn send_chunks(
    input: impl Read,
    sender: &mpsc::Sender<Option<Bytes>>,
    progress: &ProgressBar,
) -> io::Result<()> {
    let mut input = BufReader::with_capacity(CHUNK_BYTES, input);
    loop {
        let chunk = Bytes::copy_from_slice(input.fill_buf()?);
        let length = chunk.len();
        input.consume(length);
        if sender.blocking_send((length > 0).then_some(chunk)).is_err() || length == 0 {
            progress.set_message("checking and storing");
            return Ok(());
        }
        progress.inc(length as u64);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn bytes_of_a_slow_producer_are_sent_as_they_arrive() {
        let (reader, mut writer) = io::pipe().unwrap();
        let (sender, mut receiver) = mpsc::channel(1);
        spawn_blocking(move || send_chunks(reader, &sender, &ProgressBar::hidden()));
        writer.write_all(b"SELECT").unwrap();
        let chunk = tokio::time::timeout(Duration::from_secs(20), receiver.recv()).await;
        assert_eq!(chunk.unwrap(), Some(Some("SELECT".into())));
    }
}
