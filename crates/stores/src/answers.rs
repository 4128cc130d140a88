//! Reads S3's answers before the library does, because the library believes too much and too little.
//!
//! S3 and the proxies before it can report a failure with status 200, and the library takes any XML for a listing
//! with no keys. It also fails a whole listing for one key that it dislikes, and drops the slash that ends another.
//! So a failure gets a status that says so, and we parse listings ourselves.

use std::sync::Arc;

use async_trait::async_trait;
use bucket::Listed;
use object_store::{
    ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
    },
};
use parking_lot::Mutex;
use quick_xml::{Reader, events::Event};
use serde::{Deserialize, de::IgnoredAny};

/// Lookups and takeovers read less, so they share their connections with all other requests.
const LARGE_READ_BYTES: u64 = 128 << 10;

/// One answer to a LIST, with whole keys. It passes through the library as an extension of an empty listing.
#[derive(Clone)]
pub struct Page {
    pub objects: Vec<Listed>,
    /// Asks for the next page, if there is one.
    pub token: Option<String>,
}

/// An extension of a request: the body to send in place of the one that was signed.
#[derive(Clone)]
pub struct Substitute(pub Vec<u8>);

/// The `Date` of the last answer to an upload that succeeded, in microseconds.
pub type LastDate = Arc<Mutex<Option<i64>>>;

#[derive(Debug)]
pub struct Connector(pub LastDate);

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = || ReqwestConnector::default().connect(options);
        Ok(HttpClient::new(Checked { usual: client()?, for_large_reads: client()?, date: self.0.clone() }))
    }
}

#[derive(Debug)]
struct Checked {
    usual: HttpClient,
    /// A connection that has carried one keeps a buffer of 400 KB. Among the usual ones, hundreds soon would.
    for_large_reads: HttpClient,
    date: LastDate,
}

fn date_of(response: &HttpResponse) -> Option<i64> {
    let date = jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(response.headers().get("date")?);
    date.ok().map(jiff::Timestamp::as_microsecond)
}

fn range_bytes(request: &HttpRequest) -> Option<u64> {
    let (first, last) =
        request.headers().get("range")?.to_str().ok()?.strip_prefix("bytes=")?.split_once('-')?;
    last.parse::<u64>().ok()?.checked_sub(first.parse().ok()?)
}

#[async_trait]
impl HttpService for Checked {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(Substitute(body)) = request.extensions_mut().remove() {
            *request.body_mut() = body.into();
        }
        let is_listing = request.uri().query().is_some_and(|it| it.split('&').any(|it| it == "list-type=2"));
        let is_download = request.method() == "GET" && !is_listing;
        // A source of credentials is sent PUTs too, but its answers have no tag.
        let is_put = request.method() == "PUT";
        let is_large = range_bytes(&request).is_some_and(|bytes| bytes > LARGE_READ_BYTES);
        let response = if is_large { &self.for_large_reads } else { &self.usual }.execute(request).await?;
        if response.status().is_redirection() {
            return Ok(wrong_region(response));
        }
        if is_put && response.status().is_success() && response.headers().contains_key("etag") {
            *self.date.lock() = date_of(&response);
        }
        // An object may hold anything, and may be large.
        if !response.status().is_success() || (is_download && response.headers().contains_key("etag")) {
            return Ok(response);
        }
        let (mut head, body) = response.into_parts();
        let body = body.bytes().await?;
        if is_listing && let Some(page) = Page::parse(&body) {
            head.extensions.insert(page);
            return Ok(HttpResponse::from_parts(head, "<ListBucketResult/>".to_owned().into()));
        }
        if is_listing || has_root(&body, "Error") || has_root(&body, "html") {
            let status = if String::from_utf8_lossy(&body).contains("<Code>SlowDown<") { 503 } else { 502 };
            head.status = status.try_into().expect("both are statuses");
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

/// S3 answers a request that went to another region with a redirection that leads nowhere. The library would drop its
/// status and its headers, and it would pass for a failure of the network.
fn wrong_region(response: HttpResponse) -> HttpResponse {
    let (mut head, _) = response.into_parts();
    let advice = match head.headers.get("x-amz-bucket-region").and_then(|it| it.to_str().ok()) {
        Some(region) => format!("the bucket is in {region}, so set AWS_REGION to that"),
        None => "the bucket is elsewhere, so check AWS_REGION and AWS_ENDPOINT_URL".into(),
    };
    head.status = 400.try_into().expect("it is a status");
    HttpResponse::from_parts(head, format!("<Code>Redirect</Code><Message>{advice}</Message>").into())
}

/// Whether `body` is a document whose outermost element is called `name`.
fn has_root(body: &[u8], name: &str) -> bool {
    let mut reader = Reader::from_reader(body);
    loop {
        match reader.read_event() {
            Ok(Event::Start(root) | Event::Empty(root)) => {
                return root.local_name().as_ref().eq_ignore_ascii_case(name);
            }
            Ok(Event::Text(text)) if text.trim().is_empty() => {}
            Ok(Event::Decl(_) | Event::DocType(_) | Event::Comment(_)) => {}
            _ => return false,
        }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct ListBucketResult {
    is_truncated: bool,
    next_continuation_token: Option<String>,
    #[serde(default)]
    contents: Vec<Contents>,
    error: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Contents {
    key: String,
    size: u64,
    last_modified: String,
    #[serde(default)]
    e_tag: String,
}

impl Page {
    /// `None` unless the body is a whole listing that says where it goes on.
    fn parse(body: &[u8]) -> Option<Self> {
        let result: ListBucketResult = quick_xml::de::from_reader(body).ok()?;
        let token = result.next_continuation_token.filter(|token| !token.is_empty());
        let is_whole = result.error.is_none() && (token.is_some() || !result.is_truncated);
        let describe = |Contents { key, size, last_modified, e_tag }| {
            let modified = last_modified.parse().ok().map(jiff::Timestamp::as_microsecond);
            Listed { key, size, etag: e_tag, modified }
        };
        let objects = result.contents.into_iter().map(describe).collect();
        (is_whole && has_root(body, "ListBucketResult")).then_some(Self { objects, token })
    }
}
