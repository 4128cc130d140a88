//! Servers on loopback that misbehave as a test tells them to.

use std::{convert::Infallible, sync::Arc};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{Request, Response, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use lab::bucket::{Args, Server};
use stores::Latency;
use tokio::net::TcpListener;

pub type Answer = Response<Full<Bytes>>;

/// Returns the server's URL.
pub async fn serve<F: Future<Output = Answer> + Send + 'static>(
    answer: impl Fn(Request<Bytes>) -> F + Clone + Send + Sync + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let respond = service_fn(move |request: Request<Incoming>| {
        let (answer, (head, body)) = (answer.clone(), request.into_parts());
        async move {
            let body = body.collect().await.unwrap_or_default().to_bytes();
            Ok::<_, Infallible>(answer(Request::from_parts(head, body)).await)
        }
    });
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), respond.clone()));
        }
    });
    url
}

pub fn answer(status: u16, body: impl Into<Bytes>) -> Answer {
    let head = Response::builder().status(status).header("etag", "\"1\"").header("x-amz-request-id", "1");
    head.body(Full::new(body.into())).unwrap()
}

pub fn error(status: u16, code: &str) -> Answer {
    answer(status, format!("<Error><Code>{code}</Code></Error>"))
}

/// A local bucket behind a proxy, which may change a request or answer it itself.
pub struct Proxied {
    pub url: String,
    _server: Server,
    _dir: tempfile::TempDir,
}

impl Proxied {
    pub async fn start(
        meddle: impl Fn(&mut Request<Bytes>) -> Option<Answer> + Send + Sync + 'static,
    ) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let server = Server::start(Args::new(dir.path(), Latency::millis(0, 0))).await.unwrap();
        Self { url: before(server.url(), meddle).await, _server: server, _dir: dir }
    }
}

/// The same proxy, before a `bucket` that is running already. Returns its URL.
pub async fn before(
    bucket: String,
    meddle: impl Fn(&mut Request<Bytes>) -> Option<Answer> + Send + Sync + 'static,
) -> String {
    let (meddle, client) = (Arc::new(meddle), reqwest::Client::new());
    serve(move |mut request| {
        let own = meddle(&mut request);
        let (head, body) = request.into_parts();
        let forwarded = client.request(head.method, format!("{bucket}{}", head.uri));
        async move {
            if let Some(own) = own {
                return own;
            }
            let reply = Response::from(forwarded.headers(head.headers).body(body).send().await.unwrap());
            let (head, body) = reply.into_parts();
            Response::from_parts(head, Full::new(body.collect().await.unwrap().to_bytes()))
        }
    })
    .await
}
