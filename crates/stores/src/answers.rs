//! Reads S3's answers before the library does, because the library believes too much and too little.
//!
//! Only S3's own answer to a request means "stored", "found", "absent" or "taken". A proxy can give any status with a page of
//! its own, with a static file's ETag, or with nothing. So each kind of request has one form of answer, and any other is a failure.
//!
//! S3 itself can report a failure with status 200, and the library takes any XML for a listing with no keys. It also fails
//! a whole listing for one key that it dislikes, and drops the slash that ends another. It takes a key that was not deleted
//! for a broken connection, and panics if that key is spelt otherwise than it was sent. So we parse those answers ourselves.

use bucket::Listed;
use bytes::Bytes;
use http::HeaderMap;
use object_store::client::{HttpError, HttpRequest, HttpResponse};
use quick_xml::{Reader, escape::escape, events::Event};
use serde::{Deserialize, de::IgnoredAny};

/// The least that the library takes for a success.
const ALL_DELETED: &str = "<DeleteResult><Deleted><Key>all</Key></Deleted></DeleteResult>";

const MD5_OF_NOTHING: &str = "d41d8cd98f00b204e9800998ecf8427e";

/// One answer to a LIST, with whole keys. It passes through the library as an extension of an empty listing.
#[derive(Clone)]
pub struct Page {
    pub objects: Vec<Listed>,
    /// Asks for the next page, if there is one.
    pub token: Option<String>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Asked {
    Listing,
    Download,
    Deletion,
    Upload {
        is_empty: bool,
    },
    /// A DELETE of one key, for a bucket that has been set to take no others.
    Removal,
}

impl Asked {
    pub fn by(request: &HttpRequest) -> Self {
        let is_listing = request.uri().query().is_some_and(|it| it.split('&').any(|it| it == "list-type=2"));
        match request.method().as_str() {
            "GET" if is_listing => Self::Listing,
            // The library's `is_empty` says the opposite.
            "PUT" => Self::Upload { is_empty: request.body().content_length() == 0 },
            "POST" => Self::Deletion,
            "DELETE" => Self::Removal,
            _ => Self::Download,
        }
    }
}

/// The answer that the library should see.
pub async fn check(asked: Asked, response: HttpResponse) -> Result<HttpResponse, HttpError> {
    let status = response.status().as_u16();
    if response.status().is_redirection() {
        return Ok(redirected(response));
    }
    // An object may hold anything, and may be large.
    if asked == Asked::Download && matches!(status, 200 | 206) && says_found(response.headers()) {
        return Ok(response);
    }
    let (mut head, body) = response.into_parts();
    let body = body.bytes().await?;
    let (status, body) = match (asked, status) {
        (Asked::Listing, 200) if let Some(page) = Page::parse(&body) => {
            head.extensions.insert(page);
            (200, "<ListBucketResult/>".into())
        }
        (Asked::Deletion, 200) if let Some(result) = DeleteResult::parse(&body) => {
            let (status, body) = result.verdict();
            (status, body.into())
        }
        (Asked::Upload { is_empty }, 200) if body.is_empty() && says_stored(&head.headers, is_empty) => {
            (200, body)
        }
        (Asked::Removal, 204) => (204, body),
        _ => failure(status, body),
    };
    head.status = status.try_into().expect("it is a status");
    Ok(HttpResponse::from_parts(head, body.into()))
}

/// A status that says something of an object stands only with S3's own error.
fn failure(status: u16, body: Bytes) -> (u16, Bytes) {
    let text = String::from_utf8_lossy(&body);
    let code = if has_root(&body, "Error") { element(&text, "Code") } else { None };
    match (status, code) {
        (..300, Some("SlowDown")) => (503, body),
        (..300, Some(_)) => (502, body),
        (404 | 409 | 412, Some(_)) | (416, Some("InvalidRange")) => (status, body),
        (..300 | 404 | 409 | 412 | 416, _) => {
            let why = format!(
                "<Message>an answer with status {status} is not S3's, so check the endpoint and any proxy</Message>"
            );
            (502, why.into())
        }
        _ => (status, body),
    }
}

/// Buckets give a digest for an ETag, or else name the request. A web server's ETag is a file's time and size.
fn describes_an_object(headers: &HeaderMap) -> bool {
    let has_digest =
        header(headers, "etag").split(|it: char| !it.is_ascii_hexdigit()).any(|it| it.len() >= 32);
    let is_named =
        ["x-amz-request-id", "x-guploader-uploadid"].iter().any(|name| headers.contains_key(*name));
    has_digest || is_named
}

/// We store no web page.
fn says_found(headers: &HeaderMap) -> bool {
    describes_an_object(headers) && !header(headers, "content-type").starts_with("text/html")
}

/// A proxy that serves an empty page from another bucket gives the digest of nothing.
fn says_stored(headers: &HeaderMap, was_empty: bool) -> bool {
    let etag = header(headers, "etag");
    !etag.is_empty() && describes_an_object(headers) && (was_empty || !etag.contains(MD5_OF_NOTHING))
}

fn header<'a>(headers: &'a HeaderMap, name: &str) -> &'a str {
    headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

/// In microseconds.
pub fn date_of(response: &HttpResponse) -> Option<i64> {
    let date = jiff::fmt::rfc2822::DateTimeParser::new().parse_timestamp(header(response.headers(), "date"));
    date.ok().map(jiff::Timestamp::as_microsecond)
}

/// A refusal that other keys, or another date, might not have met.
pub struct Doubt {
    /// The bucket's own time if it says that, since a proxy may replace the `Date`.
    pub time: Option<i64>,
}

pub async fn doubts_signature(response: HttpResponse) -> Result<(HttpResponse, Option<Doubt>), HttpError> {
    let status = response.status().as_u16();
    if !matches!(status, 400 | 401 | 403) {
        return Ok((response, None));
    }
    let date = date_of(&response);
    let (head, body) = response.into_parts();
    let body = body.bytes().await?;
    let text = String::from_utf8_lossy(&body);
    let is_about_keys = |code: &str| code.contains("Token") || code == "RequestExpired";
    let is_doubt = status != 400 || element(&text, "Code").is_some_and(is_about_keys);
    let time =
        element(&text, "ServerTime").and_then(|it| it.parse().ok()).map(jiff::Timestamp::as_microsecond);
    let doubt = is_doubt.then_some(Doubt { time: time.or(date) });
    Ok((HttpResponse::from_parts(head, body.into()), doubt))
}

/// The text of an error's first element that is called `name`.
pub fn element<'a>(body: &'a str, name: &str) -> Option<&'a str> {
    Some(body.split_once(&format!("<{name}>"))?.1.split_once('<')?.0)
}

/// S3 redirects a request that went to another region, and a proxy may do so while the bucket is down. The library would
/// drop the status and the headers, and it would pass for a failure of the network.
fn redirected(response: HttpResponse) -> HttpResponse {
    let (mut head, _) = response.into_parts();
    let advice = match (header(&head.headers, "x-amz-bucket-region"), header(&head.headers, "location")) {
        ("", "") => "the bucket is elsewhere, so check AWS_REGION and AWS_ENDPOINT_URL".into(),
        ("", place) => {
            format!("we follow no redirection, as to {place}, so check AWS_REGION and AWS_ENDPOINT_URL")
        }
        (region, _) => format!("the bucket is in {region}, so set AWS_REGION to that"),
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

#[derive(Deserialize)]
struct DeleteResult {
    #[serde(default, rename = "Error")]
    errors: Vec<KeyError>,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct KeyError {
    code: String,
    message: String,
}

impl DeleteResult {
    fn parse(body: &[u8]) -> Option<Self> {
        has_root(body, "DeleteResult").then(|| quick_xml::de::from_reader(body).ok())?
    }

    /// The status and the body of the whole request, had it fared as its first failed key did.
    fn verdict(self) -> (u16, String) {
        let Some(KeyError { code, message }) = self.errors.into_iter().find(|it| it.code != "NoSuchKey")
        else {
            return (200, ALL_DELETED.into());
        };
        let status = match &*code {
            "AccessDenied" | "AllAccessDisabled" => 403,
            "SlowDown" => 503,
            _ => 502,
        };
        (
            status,
            format!("<Code>{}</Code><Message>cannot delete: {}</Message>", escape(&code), escape(&message)),
        )
    }
}
