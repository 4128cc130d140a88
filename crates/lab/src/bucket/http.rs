//! Connections, and the choice between S3's paths and our own.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use http_body_util::{BodyExt, Limited};
use hyper::{
    Method, Request, Response, StatusCode,
    body::Incoming,
    header::{AUTHORIZATION, CONNECTION, HeaderValue},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use s3s::{
    Body,
    service::{S3Service, S3ServiceBuilder},
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    task::JoinSet,
};
use tokio_rustls::TlsAcceptor;

use super::{
    Capacity, State,
    control::Switch,
    s3::{Client, HANG_UP, Operations},
    security::OneSecret,
};

/// Two hundred recovering nodes connect all at once. The kernel lowers this to its own limit.
const BACKLOG: u32 = 65_535;
/// The first connections get buffers that suit large bodies. The rest get small ones, so that a
/// crowd needs tens of kilobytes each, and not hundreds.
const ROOMY_CONNECTIONS: usize = 256;
const SMALL_BUFFER_BYTES: usize = 32 << 10;
/// What a slow server adds to each request.
const SLOW_BY: Duration = Duration::from_secs(1);

pub async fn listen(address: &str, capacity: Capacity) -> io::Result<TcpListener> {
    let address = tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::NotFound)?;
    let socket = host::bind(address)?;
    socket.set_nodelay(true)?;
    if capacity.bandwidth.is_some_and(|bandwidth| bandwidth > 0) {
        // The kernel sizes a sender's buffer in packets, and loopback's are of 64 KiB. It would take
        // megabytes from each client at once, and deliver them even if the client then gave up.
        socket2::SockRef::from(&socket).set_tcp_mss(1460)?;
        socket.set_recv_buffer_size(64 << 10)?;
    }
    socket.listen(BACKLOG)
}

pub async fn serve(listener: TcpListener, tls: Option<TlsAcceptor>, state: Arc<State>) {
    let mut s3 = S3ServiceBuilder::new(Operations(state.clone()));
    if tls.is_some() {
        s3.set_auth(OneSecret);
    }
    let s3 = s3.build();
    let mut connections = JoinSet::new();
    loop {
        while connections.try_join_next().is_some() {}
        match listener.accept().await {
            Ok((stream, _)) => {
                let mut http = http1::Builder::new();
                if connections.len() >= ROOMY_CONNECTIONS {
                    http.max_buf_size(SMALL_BUFFER_BYTES);
                }
                connections.spawn(attend(stream, tls.clone(), http, s3.clone(), state.clone()));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// A connection that begins with one of our own paths goes round the link, so that a bucket can be
/// watched and healed however crowded it is.
async fn attend(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    http: http1::Builder,
    s3: S3Service,
    state: Arc<State>,
) {
    let mut start = [0; "DELETE /_".len()];
    let Ok(1..) = stream.peek(&mut start).await else { return };
    if start.windows(3).any(|bytes| bytes == b" /_") {
        return converse(stream, http, s3, state, Capacity::ABSENT).await;
    }
    let Some(connection) = state.link.admit(stream) else { return };
    let capacity = state.habits.lock().capacity();
    match tls {
        None => converse(connection, http, s3, state, capacity).await,
        Some(tls) => {
            let Ok(connection) = tls.accept(connection).await else { return };
            converse(connection, http, s3, state, capacity).await
        }
    }
}

/// A connection keeps the `habits` that it began with.
async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    http: http1::Builder,
    s3: S3Service,
    state: Arc<State>,
    habits: Capacity,
) {
    let (is_slow, served) =
        (rand::random_range(0..100) < habits.slow_connections.unwrap_or(0), AtomicU64::new(0));
    let service = service_fn(move |request| {
        let is_last = habits.requests_per_connection == Some(served.fetch_add(1, Relaxed) + 1);
        let answer = route(s3.clone(), state.clone(), request);
        async move {
            if is_slow {
                tokio::time::sleep(SLOW_BY).await;
            }
            let mut response = answer.await?;
            if is_last {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            anyhow::Ok(response)
        }
    });
    // Clients hang up all the time, and so do we.
    let _ = http.serve_connection(TokioIo::new(stream), service).await;
}

/// An error closes the connection without a reply.
async fn route(
    s3: S3Service,
    state: Arc<State>,
    request: Request<Incoming>,
) -> anyhow::Result<Response<Body>> {
    match (request.method(), request.uri().path()) {
        (&Method::GET, "/_stats") => return json(&state.stats()),
        (&Method::GET, "/_census") => return json(&state.census()),
        (&Method::PUT, "/_faults") => {
            let body = Limited::new(request.into_body(), 64 << 10).collect().await;
            match serde_json::from_slice(&body.map_err(anyhow::Error::from_boxed)?.to_bytes()) {
                Ok(switch) => apply(&state, switch),
                Err(error) => return refusal(StatusCode::BAD_REQUEST, error),
            }
        }
        (&Method::DELETE, "/_faults") => {
            *state.faults.write() = Default::default();
            state.resize(Capacity::default());
        }
        _ => return call_s3(s3, request, state.capacity.secure_bucket).await,
    }
    Ok(Response::new(Body::empty()))
}

fn apply(state: &State, Switch { client, faults, keys, capacity }: Switch) {
    match (client, faults) {
        (None, Some(faults)) => state.faults.write().everyone = faults,
        (Some(id), Some(faults)) => drop(state.faults.write().clients.insert(id, (faults, keys))),
        (_, None) => {}
    }
    if let Some(capacity) = capacity {
        state.resize(capacity);
    }
}

async fn call_s3(
    s3: S3Service,
    mut request: Request<Incoming>,
    checks_signature: bool,
) -> anyhow::Result<Response<Body>> {
    // The library unwraps such bodies only while it checks signatures, which we seldom do.
    if request.headers().contains_key("x-amz-decoded-content-length") {
        return refusal(StatusCode::NOT_IMPLEMENTED, "aws-chunked uploads are not served");
    }
    let headers = request.headers_mut();
    let authorization =
        if checks_signature { headers.get(AUTHORIZATION).cloned() } else { headers.remove(AUTHORIZATION) };
    let credential = authorization.as_ref().and_then(|value| value.to_str().ok()?.split_once("Credential="));
    if let Some((id, _scope)) = credential.and_then(|(_, rest)| rest.split_once('/')) {
        request.extensions_mut().insert(Client(id.to_owned()));
    }
    match s3.call(request.map(Body::from)).await {
        Ok(response) if response.status() != HANG_UP => Ok(response),
        _ => Err(io::Error::from(io::ErrorKind::ConnectionAborted).into()),
    }
}

fn json(value: &impl serde::Serialize) -> anyhow::Result<Response<Body>> {
    let response = Response::builder().header("content-type", "application/json");
    Ok(response.body(serde_json::to_vec(value)?.into())?)
}

fn refusal(status: StatusCode, reason: impl ToString) -> anyhow::Result<Response<Body>> {
    Ok(Response::builder().status(status).body(reason.to_string().into())?)
}
