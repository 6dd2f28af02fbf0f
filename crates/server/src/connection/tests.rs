//! Checks that a client cannot tell which of the two implementations of HTTP has served it.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::header::{CONNECTION, CONTENT_LENGTH};
use axum::response::Response;
use flotilla_runtime::CancellationToken;
use futures::{StreamExt, stream};
use proptest::prelude::*;
use proptest::sample::select;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::time::{sleep, timeout};

use super::http::HttpService;
use super::small_requests::parse_head;
use super::socket::{ClientSocket, SocketStatus};

const PIPELINE: &str = "POST /v2/pipeline HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}";
const STEP: Duration = Duration::from_millis(1);

/// Responds with the request, after a wait. The path selects a large or a streamed response.
async fn echo_request(request: Request) -> Response {
    let (mut parts, body) = request.into_parts();
    let body = to_bytes(body, usize::MAX).await.ok();
    sleep(STEP).await;
    let _ = [CONTENT_LENGTH, CONNECTION].map(|name| parts.headers.remove(name));
    let mut headers: Vec<_> = parts.headers.iter().map(|header| format!("{header:?}")).collect();
    headers.sort();
    let text = format!("{} {} {:?} {headers:?} {body:?}", parts.method, parts.uri, parts.version);
    Response::new(match parts.uri.path() {
        "/db/large/v2/pipeline" => text.repeat(2000).into(),
        "/stream" | "/v3/cursor" => Body::from_stream(
            stream::iter([text.repeat(100), String::new(), text]).then(async |chunk| {
                sleep(STEP).await;
                std::io::Result::Ok(chunk)
            }),
        ),
        "/late-end" => {
            let mut pending_count: u8 = parts.uri.query().unwrap().parse().unwrap();
            Body::from_stream(stream::once(ready(Ok(text))).chain(stream::poll_fn(
                move |context| {
                    let Some(count) = pending_count.checked_sub(1) else {
                        return Poll::Ready(None::<std::io::Result<String>>);
                    };
                    pending_count = count;
                    context.waker().wake_by_ref();
                    Poll::Pending
                },
            )))
        }
        _ => text.into(),
    })
}

/// Returns the output for `pieces`, without dates, and how many requests have bypassed hyper.
async fn exchange_pieces(pieces: &[Vec<u8>], uses_only_hyper: bool) -> (String, usize) {
    let (token, bypass_count) = (CancellationToken::new(), AtomicUsize::new(0));
    let service = HttpService {
        handle_request: |request: Request| {
            let has_bypassed = request.headers().is_empty() && request.method() == "POST";
            bypass_count.fetch_add(has_bypassed.into(), Relaxed);
            echo_request(request)
        },
        is_fenced: &|| false,
        stop_accepting: &token,
        close_idle: &token,
        overhead_pool: &Default::default(),
        state: None,
    };
    let (server, client) = duplex(4096);
    let serve = async {
        if !uses_only_hyper {
            return drop(service.serve_stream(server, 0).await);
        }
        let status = Arc::new(SocketStatus::default());
        let mut socket = ClientSocket::new(server, status.clone());
        // A socket that is not idle at first stays with hyper until a request has arrived.
        while let Ok(byte) = socket.read_u8().await {
            socket.unread_input(vec![byte].into());
            let Ok(Some(idle_socket)) = service.serve_with_hyper(socket, &status).await else {
                break;
            };
            socket = idle_socket;
        }
    };
    let ((), output) = tokio::join!(serve, run_client(client, pieces));
    let lines = output.split_inclusive("\r\n").filter(|line| !line.starts_with("date: "));
    (lines.collect(), bypass_count.into_inner())
}

async fn run_client(client: DuplexStream, pieces: &[Vec<u8>]) -> String {
    let ((mut input, mut output), mut text) = (tokio::io::split(client), String::new());
    let send_pieces = async {
        for piece in pieces {
            drop(output.write_all(piece).await);
            // A request may have a pause that is shorter or longer than `BODY_TIMEOUT`.
            sleep(if piece.ends_with(b"{") { STEP } else { 100 * STEP }).await;
        }
        drop(output.shutdown().await);
    };
    tokio::join!(send_pieces, input.read_to_string(&mut text)).1.unwrap();
    text
}

fn generate_request() -> impl Strategy<Value = String> {
    let line = prop_oneof![
        4 => select(&["POST /v2/pipeline HTTP/1.1", "POST /db/large/v2/pipeline HTTP/1.1", "POST /v3/cursor HTTP/1.1"][..]),
        1 => select(&[
            "POST /v2/pipeline HTTP/1.0",
            "POST /stream?/v2/pipeline HTTP/1.1",
            "POST /v2/pipeline?a=b HTTP/1.1",
            "POST /db//v2/pipeline HTTP/1.1",
            "POST http://host/v2/pipeline HTTP/1.1",
            "POST /db/<a>/v2/pipeline HTTP/1.1",
            "\r\nPOST /v2/pipeline HTTP/1.1",
            "HEAD /v2/pipeline HTTP/1.1",
            "GET /stream HTTP/1.1",
        ][..]),
    ];
    let header = prop_oneof![
        6 => select(&["Host: a", "X-A:  b ", "x-a: é", "x-b:", "Connection: Keep-Alive"][..]),
        1 => select(&[
            "Connection: close",
            "Content-Length: 12",
            "Content-Length: +12",
            "Content-Length: 2",
            "Content-Length:",
            "Transfer-Encoding: chunked",
            "Expect: 100-continue",
            "Upgrade: websocket",
            " folded",
            "a b: c",
        ][..]),
    ];
    (line, prop::collection::vec(header, 0..4), prop::bool::weighted(0.9)).prop_map(
        |(line, mut headers, has_length)| {
            headers.extend(has_length.then_some("Content-Length: 12"));
            [&[line], &headers[..], &["", "2\r\n{}\r\n0\r\n\r\n"]].concat().join("\r\n")
        },
    )
}

proptest! {
    #![proptest_config(crate::build_proptest_config(512))]

    #[test]
    fn responses_equal_those_of_hyper(
        requests in prop::collection::vec((generate_request(), prop::option::weighted(0.3, any::<prop::sample::Index>())), 1..5),
    ) {
        // A piece ends with its request, or else inside it, and then the rest precedes the next request.
        let mut pieces = vec![Vec::new()];
        for (request, split) in requests {
            let (start, rest) = request.as_bytes().split_at(split.map_or(request.len(), |split| split.index(request.len())));
            pieces.last_mut().unwrap().extend(start);
            pieces.push(rest.to_vec());
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build()?;
        let [actual, expected] = [false, true].map(|uses_only_hyper| runtime.block_on(exchange_pieces(&pieces, uses_only_hyper)).0);
        prop_assert!(actual == expected, "{actual:.400} differs from {expected:.400}");
    }
}

#[tokio::test(start_paused = true)]
async fn connection_returns_from_hyper_after_each_complete_response() {
    let large_request = "GET /db/large/v2/pipeline HTTP/1.1\r\n\r\n";
    let (start, rest) = PIPELINE.split_at(10);
    let (two_requests, early_start) = (PIPELINE.repeat(2), format!("{large_request}{start}"));
    for (pieces, response_count, expected_text) in [
        (&[large_request][..], 1, "GET /db/large/v2/pipeline HTTP/1.1 [] Some(b\"\")".repeat(2000)),
        (&["GET /stream HTTP/1.1\r\n\r\n"], 1, "\r\n0\r\n\r\n".to_owned()),
        (&[start, rest], 1, String::new()),
        (&[&two_requests], 2, String::new()),
        (&[&early_start, rest], 2, String::new()),
    ] {
        let pieces: Vec<_> =
            [&[PIPELINE], pieces, &[PIPELINE]].concat().into_iter().map(Vec::from).collect();
        let (output, bypass_count) = exchange_pieces(&pieces, false).await;
        assert_eq!(
            (output.matches("HTTP/1.1 200 OK").count(), bypass_count),
            (response_count + 2, 2)
        );
        assert!(output.contains(&expected_text));
    }
}

#[tokio::test(start_paused = true)]
async fn cursor_and_split_body_bypass_hyper_unless_the_body_is_late() {
    let cursor = PIPELINE.replace("/v2/pipeline", "/v3/cursor");
    for (request, missing_bytes, expected_count) in
        [(&*cursor, 0, 1), (PIPELINE, 1, 1), (PIPELINE, 2, 0)]
    {
        let (start, rest) = request.as_bytes().split_at(request.len() - missing_bytes);
        let pieces = [start.to_vec(), rest.to_vec()];
        let (expected, _) = exchange_pieces(&pieces, true).await;
        assert!(expected.contains("Some(b\"{}\")"));
        assert_eq!(exchange_pieces(&pieces, false).await, (expected, expected_count));
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_cursor_is_dropped_by_a_disconnection() {
    let token = CancellationToken::new();
    let service = HttpService {
        handle_request: async |_| {
            Response::new(Body::from_stream(stream::pending::<std::io::Result<String>>()))
        },
        is_fenced: &|| false,
        stop_accepting: &token,
        close_idle: &token,
        overhead_pool: &Default::default(),
        state: None,
    };
    let (server, mut client) = duplex(4096);
    let run_client = async move {
        client.write_all(PIPELINE.replace("/v2/pipeline", "/v3/cursor").as_bytes()).await.unwrap();
        client.read_u8().await.unwrap();
    };
    assert!(
        tokio::join!(timeout(100 * STEP, service.serve_stream(server, 0)), run_client).0.is_ok()
    );
}

#[tokio::test(start_paused = true)]
async fn running_pipeline_is_dropped_by_a_disconnection_but_not_by_the_next_request() {
    let token = CancellationToken::new();
    let handle_request = echo_request;
    let service = HttpService {
        handle_request,
        is_fenced: &|| false,
        stop_accepting: &token,
        close_idle: &token,
        overhead_pool: &Default::default(),
        state: None,
    };
    for (next_request, expected_count) in [("", 0), (PIPELINE, 2)] {
        let (server, mut client) = duplex(4096);
        let run_client = async {
            client.write_all(PIPELINE.as_bytes()).await.unwrap();
            tokio::task::yield_now().await;
            client.write_all(next_request.as_bytes()).await.unwrap();
            sleep(10 * STEP * expected_count).await;
            client.shutdown().await.unwrap();
            let mut output = String::new();
            client.read_to_string(&mut output).await.unwrap();
            output.matches("200 OK").count()
        };
        assert_eq!(
            tokio::join!(service.serve_stream(server, 0), run_client).1,
            expected_count as usize
        );
    }
}

#[tokio::test(start_paused = true)]
async fn connection_closes_after_its_last_streamed_response() {
    let token = CancellationToken::new();
    let service = HttpService {
        handle_request: echo_request,
        is_fenced: &|| false,
        stop_accepting: &token,
        close_idle: &token,
        overhead_pool: &Default::default(),
        state: None,
    };
    for head in ["HTTP/1.0", "HTTP/1.1\r\nConnection: close"] {
        for pending_count in 0..4 {
            let (server, mut client) = duplex(4096);
            let request = format!("GET /late-end?{pending_count} {head}\r\n\r\n");
            let run_client = async move {
                client.write_all(request.as_bytes()).await.unwrap();
                timeout(100 * STEP, client.read_to_string(&mut String::new())).await.is_ok()
            };
            let (_, is_closed) = tokio::join!(service.serve_stream(server, 0), run_client);
            assert!(is_closed, "{head:?} with pending_count {pending_count} stays open");
        }
    }
}

#[test]
fn pipeline_without_a_database_name_is_left_to_hyper() {
    let is_bypassed = |name: &str| {
        parse_head(&PIPELINE.replace("/v2", &format!("/db/{name}/v2")).into()).is_some()
    };
    assert_eq!((is_bypassed("shop"), is_bypassed("")), (true, false));
}

/// Like TLS with an incomplete handshake message, its reads consume input and yield nothing.
struct BufferingReader;

impl tokio::io::AsyncRead for BufferingReader {
    fn poll_read(
        self: std::pin::Pin<&mut Self>,
        _: &mut std::task::Context,
        _: &mut tokio::io::ReadBuf,
    ) -> Poll<std::io::Result<()>> {
        super::overhead::record_input(&[0; 60_000]);
        Poll::Pending
    }
}

#[tokio::test]
async fn idle_connections_that_buffer_input_are_evicted() {
    let token = CancellationToken::new();
    let service = HttpService {
        handle_request: echo_request,
        is_fenced: &|| false,
        stop_accepting: &token,
        close_idle: &token,
        overhead_pool: &Default::default(),
        state: None,
    };
    let serve_stream =
        |_| Box::pin(service.serve_stream(tokio::io::join(BufferingReader, tokio::io::sink()), 0));
    let connections = futures::future::select_all((0..1000).map(serve_stream));
    let (result, ..) = timeout(Duration::from_secs(60), connections).await.unwrap();
    assert_eq!(result.unwrap_err().kind(), std::io::ErrorKind::OutOfMemory);
}

#[tokio::test(start_paused = true)]
async fn head_that_ends_during_a_drain_is_answered() {
    let token = CancellationToken::new();
    let service = HttpService {
        handle_request: echo_request,
        is_fenced: &|| false,
        stop_accepting: &token,
        close_idle: &token,
        overhead_pool: &Default::default(),
        state: None,
    };
    let (server, mut client) = duplex(4096);
    let send_request = async {
        client.write_all(&PIPELINE.as_bytes()[..10]).await.unwrap();
        sleep(STEP).await;
        token.cancel();
        sleep(STEP).await;
        client.write_all(&PIPELINE.as_bytes()[10..]).await.unwrap();
        let mut response = String::new();
        client.read_to_string(&mut response).await.unwrap();
        response
    };
    let (_, response) = tokio::join!(service.serve_stream(server, 0), send_request);
    assert!(response.starts_with("HTTP/1.1 200"), "{response}");
}
