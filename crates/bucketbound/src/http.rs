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
use prometheus_client::{
    encoding::prometheus_text,
    metrics::{counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};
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
        ("/metrics", Some(node)) => (StatusCode::OK, metrics(node)),
        _ => (StatusCode::NOT_FOUND, "try /metrics, /health or /ready\n".into()),
    };
    let response = Response::builder().status(status).header("content-type", prometheus_text::CONTENT_TYPE);
    response.body(text.into()).expect("the headers are valid")
}

fn metrics(node: &Node) -> String {
    let mut registry = Registry::default();
    let ours = registry.sub_registry_with_prefix("bucketbound");
    node.register_metrics(ours);
    let dropped = ConstCounter::new(crate::logging::dropped_lines());
    ours.register("log_lines_dropped", "Lines that standard error did not take", dropped);
    // These have the names that every Prometheus client uses.
    if let Ok(Usage { cpu, resident_bytes }) = Usage::of(std::process::id()) {
        registry.register(
            "process_cpu_seconds",
            "User and system time",
            ConstCounter::new(cpu.as_secs_f64()),
        );
        registry.register(
            "process_resident_memory_bytes",
            "Resident memory",
            ConstGauge::new(resident_bytes),
        );
    }
    let mut text = String::new();
    prometheus_text::encode(&mut text, &registry).expect("a string takes any amount of text");
    text
}
