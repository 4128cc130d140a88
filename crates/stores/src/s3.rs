//! Single requests to S3, or to anything that speaks its protocol.
//!
//! The library's own retries are off: after one, "already exists" could mean our own first try.
//! And an object is absent only if the bucket says `NoSuchKey`, never for any other 404.

use std::{error::Error, ops::Range, sync::Arc};

use bucket::{Fault, KEYS_PER_REQUEST, Listed, Reply, Store};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{
    ClientConfigKey, GetOptions, ObjectStore, PutMode, RetryConfig, RetryError,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Setting},
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
};

use crate::answers::{Connector, Page};

/// Past the end of any object, yet a number that every server can parse.
const FAR_END: u64 = 1 << 50;

/// Keys may not have control characters, or a segment that is empty, `.` or `..`. Listings leave out any such key,
/// as of a console's empty "folder". It is none of ours, and we could neither read nor delete it.
#[derive(Clone)]
pub struct S3Store {
    client: AmazonS3,
    /// Empty, or ends with a slash.
    prefix: Arc<str>,
}

impl S3Store {
    /// Opens `s3://NAME/PREFIX`, with endpoint and credentials from the `AWS_*` variables.
    pub fn open(url: &str) -> Result<Self, String> {
        Self::with_variables(url, environment())
    }

    /// As [`open`](Self::open), at another endpoint than the variables'.
    pub fn open_at(url: &str, endpoint: &str) -> Result<Self, String> {
        let others = environment().filter(|(name, _)| !name.starts_with("AWS_ENDPOINT"));
        Self::with_variables(url, others.chain([("AWS_ENDPOINT_URL".into(), endpoint.into())]))
    }

    /// As [`open`](Self::open), with these variables in place of the environment's.
    pub fn with_variables(
        url: &str,
        variables: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Self, String> {
        let malformed = || format!("{url} is not a bucket: expected s3://NAME/PREFIX");
        let location = url.strip_prefix("s3://").ok_or_else(malformed)?;
        let (name, prefix) = location.split_once('/').unwrap_or((location, ""));
        let prefix = Path::parse(prefix).ok().filter(|_| !name.is_empty()).ok_or_else(malformed)?;

        let settings: Vec<(Setting, String)> = variables
            .into_iter()
            .filter(|(name, _)| name.starts_with("AWS_"))
            .filter_map(|(name, value)| Some((name.to_ascii_lowercase().parse().ok()?, value)))
            .collect();
        let plain_host = settings
            .iter()
            .filter(|(setting, _)| matches!(setting, Setting::Endpoint | Setting::S3Endpoint))
            .find_map(|(_, endpoint)| endpoint.strip_prefix("http://"));

        let client = (defaults(plain_host).into_iter().chain(settings))
            .fold(AmazonS3Builder::new(), |builder, (setting, value)| builder.with_config(setting, value))
            .with_bucket_name(name)
            .with_http_connector(Connector)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .build()
            .map_err(|error| format!("cannot open {url}: {error}"))?;
        let prefix = if prefix.as_ref().is_empty() { String::new() } else { format!("{prefix}/") };
        Ok(Self { client, prefix: prefix.into() })
    }

    fn path(&self, key: &str) -> Result<Path, Fault> {
        Path::parse([&self.prefix, key].concat()).map_err(|error| Fault::Refused(error.to_string()))
    }
}

fn environment() -> impl Iterator<Item = (String, String)> {
    let text = |word: std::ffi::OsString| word.to_string_lossy().into_owned();
    std::env::vars_os().map(move |(name, value)| (text(name), text(value)))
}

/// Settings that variables may override. `plain_host` is the endpoint, if it is not HTTPS.
fn defaults(plain_host: Option<&str>) -> [(Setting, String); 5] {
    // Signing a body costs more CPU than sending it, and guards only against damage on the way,
    // which neither TLS nor loopback allows.
    let way_is_safe = plain_host.is_none_or(|host| host.starts_with("127.") || host.starts_with("localhost"));
    [
        (Setting::UnsignedPayload, way_is_safe.to_string()),
        (Setting::Client(ClientConfigKey::AllowHttp), plain_host.is_some().to_string()),
        (Setting::Client(ClientConfigKey::NoSystemCertificates), plain_host.is_some().to_string()),
        // In a mass restart the bucket may have no more connections to give, and a node that has finished
        // with its own is keeping them from one that has not.
        (Setting::Client(ClientConfigKey::PoolIdleTimeout), "1500ms".to_owned()),
        // Only a backstop: `Bucket` decides how long a request may take.
        (Setting::Client(ClientConfigKey::Timeout), "10m".to_owned()),
    ]
}

impl Store for S3Store {
    fn get(&self, key: &str, range: Option<Range<u64>>) -> Reply<Option<Bytes>> {
        let (client, path) = (self.client.clone(), self.path(key));
        let wants_nothing = range.as_ref().is_some_and(Range::is_empty);
        // HTTP has no empty range, and we must still learn whether the object exists.
        let range = range.map(|range| {
            let start = range.start.min(FAR_END);
            (start..range.end.min(FAR_END).max(start + 1)).into()
        });
        Box::pin(async move {
            match client.get_opts(&path?, GetOptions { range, ..GetOptions::default() }).await {
                Ok(_) if wants_nothing => Ok(Some(Bytes::new())),
                Ok(found) => found.bytes().await.map(Some).map_err(fault),
                Err(error) => match response(&error) {
                    Some((404, body)) if body.contains("NoSuchKey") => Ok(None),
                    Some((416, _)) => Ok(Some(Bytes::new())),
                    _ => Err(fault(error)),
                },
            }
        })
    }

    fn put(&self, key: &str, body: Bytes) -> Reply<()> {
        let (client, path) = (self.client.clone(), self.path(key));
        Box::pin(async move {
            client.put_opts(&path?, body.into(), PutMode::Overwrite.into()).await.map(drop).map_err(fault)
        })
    }

    fn create(&self, key: &str, body: Bytes) -> Reply<bool> {
        let (client, path) = (self.client.clone(), self.path(key));
        Box::pin(async move {
            match client.put_opts(&path?, body.into(), PutMode::Create.into()).await {
                Ok(_) => Ok(true),
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                Err(error) => Err(fault(error)),
            }
        })
    }

    fn delete(&self, keys: Vec<String>) -> Reply<()> {
        let client = self.client.clone();
        let paths: Result<Vec<_>, _> = keys.iter().map(|key| self.path(key)).collect();
        Box::pin(async move {
            let deleted = client.delete_stream(stream::iter(paths?).map(Ok).boxed());
            deleted.try_for_each(|_| async { Ok(()) }).await.map_err(fault)
        })
    }

    fn list(&self, prefix: &str, after: Option<&str>, limit: usize) -> Reply<Vec<Listed>> {
        let Self { client, prefix: root } = self.clone();
        let (prefix, limit) = ([&root, prefix].concat(), limit.min(KEYS_PER_REQUEST));
        let offset = after.map(|after| [&root, after].concat());
        Box::pin(async move {
            let mut options = PaginatedListOptions { offset, ..PaginatedListOptions::default() };
            let mut found = Vec::new();
            // S3 may cut a page short, but our callers take a short page for the end.
            while found.len() < limit {
                options.max_keys = Some(limit - found.len());
                let mut page = client.list_paginated(Some(&prefix), options.clone()).await.map_err(fault)?;
                let Page { objects, token } =
                    page.result.extensions.remove().expect("the connector fails any other answer");
                for object in objects {
                    if !object.key.starts_with(&prefix) {
                        return Err(Fault::Unknown(format!("{} was listed under {prefix}", object.key)));
                    }
                    if Path::parse(&object.key).is_ok_and(|path| path.as_ref() == object.key) {
                        found.push(Listed { key: object.key[root.len()..].to_owned(), ..object });
                    }
                }
                options.page_token = token;
                if options.page_token.is_none() {
                    break;
                }
            }
            Ok(found)
        })
    }
}

fn causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn Error + 'static)> {
    std::iter::successors(Some(error as &dyn Error), |&error| error.source())
}

/// The status and body, if the server answered at all.
fn response(error: &object_store::Error) -> Option<(u16, &str)> {
    let failure = causes(error).find_map(|cause| cause.downcast_ref::<RetryError>())?;
    Some((failure.status()?.as_u16(), failure.body().unwrap_or_default()))
}

fn fault(error: object_store::Error) -> Fault {
    let Some((status, body)) = response(&error) else {
        let root = causes(&error).last().map(ToString::to_string).unwrap_or_default();
        return Fault::Disconnected(format!("{error} ({root})"));
    };
    let element = |name: &str| Some(body.split_once(&format!("<{name}>"))?.1.split_once('<')?.0);
    let details = [element("Code"), element("Message")].into_iter().flatten();
    let reason = details.fold(format!("HTTP {status}"), |reason, detail| format!("{reason}: {detail}"));
    match status {
        429 | 503 => Fault::Throttled,
        301 | 401 | 403 | 404 | 501 => Fault::Refused(reason),
        _ => Fault::Unknown(reason),
    }
}
