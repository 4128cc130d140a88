//! A node's endpoints for monitors and load balancers. They name no database, and ask for no password.

use std::{
    collections::VecDeque,
    convert::Infallible,
    sync::{Arc, OnceLock},
    time::Duration,
};

use host::Usage;
use http_body_util::Full;
use hyper::{Request, Response, StatusCode, body::Bytes, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use node::Node;
use tokio::{
    net::TcpListener,
    task::JoinHandle,
    time::{sleep, timeout},
};

/// Whoever holds more open must not use up the sockets that clients and peers need.
const CONNECTIONS: usize = 256;
const DEADLINE: Duration = Duration::from_secs(10);
/// Also the most that a request's headers may hold.
const BUFFER_BYTES: usize = 16 << 10;

/// Empty until the node has joined and accepts clients.
pub type Slot = Arc<OnceLock<Arc<Node>>>;

/// Answering takes milliseconds, so when there are too many connections the oldest is an idle or slow
/// one, and makes room. Each gets one request, so that none can keep the node busy by pipelining.
pub async fn serve(listener: TcpListener, node: Slot) {
    let mut open = VecDeque::<JoinHandle<()>>::new();
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        open.retain(|connection| !connection.is_finished());
        if open.len() == CONNECTIONS
            && let Some(oldest) = open.pop_front()
        {
            oldest.abort();
            // Its socket is closed before another is accepted, and the newer ones get their turn.
            let _ = oldest.await;
        }
        let node = node.clone();
        let answer = service_fn(move |request: Request<_>| {
            std::future::ready(Ok::<_, Infallible>(respond(request.uri().path(), node.get())))
        });
        open.push_back(tokio::spawn(async move {
            let mut http = http1::Builder::new();
            let connection = http
                .keep_alive(false)
                .max_buf_size(BUFFER_BYTES)
                .serve_connection(TokioIo::new(stream), answer);
            let _ = timeout(DEADLINE, connection).await;
        }));
    }
}

fn respond(path: &str, node: Option<&Arc<Node>>) -> Response<Full<Bytes>> {
    let (status, text) = match (path, node) {
        // Restarting a node cures no trouble with the bucket or its peers, so this ignores them.
        ("/health", _) => (StatusCode::OK, "alive\n".into()),
        ("/ready" | "/metrics", None) => (StatusCode::SERVICE_UNAVAILABLE, "it is starting\n".into()),
        ("/ready", Some(node)) => match node.readiness() {
            Ok(()) => (StatusCode::OK, "ready\n".into()),
            Err(trouble) => (StatusCode::SERVICE_UNAVAILABLE, trouble + "\n"),
        },
        ("/metrics", Some(node)) => (StatusCode::OK, node.metrics() + &log_metrics() + &process_metrics()),
        _ => (StatusCode::NOT_FOUND, "try /metrics, /health or /ready\n".into()),
    };
    let response = Response::builder().status(status).header("content-type", "text/plain; version=0.0.4");
    response.body(text.into()).expect("the headers are valid")
}

fn log_metrics() -> String {
    let name = "bucketbound_log_lines_dropped_total";
    let dropped = crate::logging::dropped_lines();
    format!("# HELP {name} Lines that standard error did not take\n# TYPE {name} counter\n{name} {dropped}\n")
}

/// Under the names that every Prometheus client uses.
fn process_metrics() -> String {
    let Ok(Usage { cpu, resident_bytes }) = Usage::of(std::process::id()) else { return String::new() };
    format!(
        "# TYPE process_cpu_seconds_total counter\nprocess_cpu_seconds_total {}\n\
         # TYPE process_resident_memory_bytes gauge\nprocess_resident_memory_bytes {resident_bytes}\n",
        cpu.as_secs_f64()
    )
}
