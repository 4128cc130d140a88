//! Connections, and the choice between S3's paths and our own.

use std::{io, sync::Arc, time::Duration};

use http_body_util::{BodyExt, Limited};
use hyper::{
    Method, Request, Response, StatusCode, body::Incoming, header::AUTHORIZATION, server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::TokioIo;
use s3s::{
    Body,
    service::{S3Service, S3ServiceBuilder},
};
use tokio::{net::TcpListener, task::JoinSet};

use super::{
    State,
    control::Switch,
    s3::{Client, HANG_UP, Operations},
};

/// Two hundred recovering nodes connect all at once. The kernel lowers this to its own limit.
const BACKLOG: u32 = 65_535;

pub async fn listen(address: &str) -> io::Result<TcpListener> {
    let address = tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::NotFound)?;
    let socket = host::bind(address)?;
    socket.set_nodelay(true)?;
    socket.listen(BACKLOG)
}

pub async fn serve(listener: TcpListener, state: Arc<State>) {
    let s3 = S3ServiceBuilder::new(Operations(state.clone())).build();
    let mut connections = JoinSet::new();
    loop {
        while connections.try_join_next().is_some() {}
        match listener.accept().await {
            Ok((stream, _)) => {
                let (s3, state) = (s3.clone(), state.clone());
                let service = service_fn(move |request| route(s3.clone(), state.clone(), request));
                connections.spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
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
                Ok(Switch { client: None, faults, .. }) => state.faults.write().everyone = faults,
                Ok(Switch { client: Some(id), faults, keys }) => {
                    state.faults.write().clients.insert(id, (faults, keys));
                }
                Err(error) => return refusal(StatusCode::BAD_REQUEST, error),
            }
        }
        (&Method::DELETE, "/_faults") => *state.faults.write() = Default::default(),
        _ => return call_s3(s3, request).await,
    }
    Ok(Response::new(Body::empty()))
}

async fn call_s3(s3: S3Service, mut request: Request<Incoming>) -> anyhow::Result<Response<Body>> {
    // The library unwraps such bodies only while it checks signatures, which we do not.
    if request.headers().contains_key("x-amz-decoded-content-length") {
        return refusal(StatusCode::NOT_IMPLEMENTED, "aws-chunked uploads are not served");
    }
    let authorization = request.headers_mut().remove(AUTHORIZATION);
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
