//! Reads S3's answers before the library does, because the library believes too much and too little.
//!
//! S3 and the proxies before it can report a failure with status 200, and the library takes any XML for a listing
//! with no keys. It also fails a whole listing for one key that it dislikes, and drops the slash that ends another.
//! It takes a key that was not deleted for a broken connection, and panics if that key is spelt otherwise than it was sent.
//! So a failure gets a status that says so, and we parse the answers to listings and deletes ourselves.

use bucket::Listed;
use object_store::client::{HttpError, HttpRequest, HttpResponse};
use quick_xml::{Reader, escape::escape, events::Event};
use serde::{Deserialize, de::IgnoredAny};

/// The least that the library takes for a success.
const ALL_DELETED: &str = "<DeleteResult><Deleted><Key>all</Key></Deleted></DeleteResult>";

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
    Other,
}

impl Asked {
    pub fn by(request: &HttpRequest) -> Self {
        let is_listing = request.uri().query().is_some_and(|it| it.split('&').any(|it| it == "list-type=2"));
        match request.method().as_str() {
            "GET" if is_listing => Self::Listing,
            "GET" => Self::Download,
            "POST" => Self::Deletion,
            _ => Self::Other,
        }
    }
}

/// The answer that the library should see.
pub async fn check(asked: Asked, response: HttpResponse) -> Result<HttpResponse, HttpError> {
    if response.status().is_redirection() {
        return Ok(wrong_region(response));
    }
    // An object may hold anything, and may be large.
    if !response.status().is_success()
        || (asked == Asked::Download && response.headers().contains_key("etag"))
    {
        return Ok(response);
    }
    let (mut head, body) = response.into_parts();
    let body = body.bytes().await?;
    if asked == Asked::Listing
        && let Some(page) = Page::parse(&body)
    {
        head.extensions.insert(page);
        return Ok(HttpResponse::from_parts(head, "<ListBucketResult/>".to_owned().into()));
    }
    if asked == Asked::Deletion
        && let Some(result) = DeleteResult::parse(&body)
    {
        let (status, body) = result.verdict();
        head.status = status.try_into().expect("it is a status");
        return Ok(HttpResponse::from_parts(head, body.into()));
    }
    if matches!(asked, Asked::Listing | Asked::Deletion)
        || has_root(&body, "Error")
        || has_root(&body, "html")
    {
        let is_throttled = element(&String::from_utf8_lossy(&body), "Code") == Some("SlowDown");
        head.status = if is_throttled { 503 } else { 502 }.try_into().expect("both are statuses");
    }
    Ok(HttpResponse::from_parts(head, body.into()))
}

/// Also says whether it is a refusal that other keys, or another date, might not have met.
pub async fn doubts_signature(response: HttpResponse) -> Result<(HttpResponse, bool), HttpError> {
    if response.status() != 400 {
        let is_denied = matches!(response.status().as_u16(), 401 | 403);
        return Ok((response, is_denied));
    }
    let (head, body) = response.into_parts();
    let body = body.bytes().await?;
    let is_doubt = |code: &str| code.contains("Token") || code == "RequestExpired";
    let is_doubt = element(&String::from_utf8_lossy(&body), "Code").is_some_and(is_doubt);
    Ok((HttpResponse::from_parts(head, body.into()), is_doubt))
}

/// The text of an error's first element that is called `name`.
pub fn element<'a>(body: &'a str, name: &str) -> Option<&'a str> {
    Some(body.split_once(&format!("<{name}>"))?.1.split_once('<')?.0)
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
