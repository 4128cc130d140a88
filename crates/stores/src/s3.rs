//! Single requests to S3, or to anything that speaks its protocol.
//!
//! The library's own retries are off: after one, "already exists" could mean our own first try.
//! And an object is absent only if the bucket says `NoSuchKey`, never for any other 404: see [`crate::answers`].

use std::{error::Error, ops::Range, sync::Arc};

use bucket::{Bookmark, Fault, KEYS_PER_REQUEST, Listed, Reply, Store};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use host::Host;
use object_store::{
    GetOptions, ObjectStore, PutMode, PutOptions, RetryError,
    aws::AmazonS3,
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
};

use crate::{
    answers::{Page, element},
    connector::{Connector, LastDate, Substitute},
    pool::Pool,
    settings::Settings,
};

/// Past the end of any object, yet a number that every server can parse.
const FAR_END: u64 = 1 << 50;

/// Keys may not have control characters, or a segment that is empty, `.` or `..`. Listings leave out any such key,
/// as of a console's empty "folder". It is none of ours, and we could neither read nor delete it.
#[derive(Clone)]
pub struct S3Store {
    client: AmazonS3,
    /// Empty, or ends with a slash.
    prefix: Arc<str>,
    date: LastDate,
    bucket_url: Arc<str>,
}

impl S3Store {
    /// Opens `s3://NAME/PREFIX`, with endpoint and credentials from these `AWS_*` variables, or from the profile that they name.
    pub fn with_variables(
        url: &str,
        variables: impl IntoIterator<Item = (String, String)>,
    ) -> Result<Self, String> {
        let malformed = || format!("{url} is not a bucket: expected s3://NAME/PREFIX");
        let location = url.strip_prefix("s3://").ok_or_else(malformed)?;
        let (name, prefix) = location.split_once('/').unwrap_or((location, ""));
        let prefix = Path::parse(prefix).ok().filter(|_| !name.is_empty()).ok_or_else(malformed)?;

        let (host, date) = (Host::real(), LastDate::default());
        let open = || -> Result<_, String> {
            let settings = Settings::new(&host, name, variables.into_iter().collect())?;
            let (signer, pays_for_requests) =
                (settings.signer(&host)?.map(Arc::new), settings.pays_for_requests());
            let pool = Arc::new(Pool::new(settings.transport()?)?);
            let connector = Connector { pool, date: date.clone(), signer, pays_for_requests };
            let client = settings.unsigned().with_http_connector(connector).build();
            Ok((client.map_err(|error| error.to_string())?, settings.bucket_url()?.into()))
        };
        let (client, bucket_url) = open().map_err(|error| format!("cannot open {url}: {error}"))?;
        let prefix = if prefix.as_ref().is_empty() { String::new() } else { format!("{prefix}/") };
        Ok(Self { client, prefix: prefix.into(), date, bucket_url })
    }

    /// Where the bucket is. It ends with a slash.
    pub fn bucket_url(&self) -> &str {
        &self.bucket_url
    }

    /// The same, with the prefix.
    pub fn url(&self) -> String {
        [&*self.bucket_url, &self.prefix].concat()
    }

    /// This bucket, at the prefix that `other` has in its own.
    pub fn with_prefix_of(&self, other: &Self) -> Self {
        Self { prefix: other.prefix.clone(), ..self.clone() }
    }

    /// Uploads an object with one bit flipped after its digest was taken. A sound bucket refuses it.
    pub async fn put_damaged(&self, key: &str) -> Result<(), Fault> {
        let mut options = PutOptions::default();
        options.extensions.insert(Substitute(b"1998 cents".into()));
        self.client.put_opts(&self.path(key)?, "1999 cents".into(), options).await.map(drop).map_err(fault)
    }

    /// Uploads an object, and says whether the bucket gave it a version.
    pub async fn gives_a_version(&self, key: &str) -> Result<bool, Fault> {
        let stored = self.client.put_opts(&self.path(key)?, "one".into(), PutOptions::default()).await;
        Ok(stored.map_err(fault)?.version.is_some_and(|version| version != "null"))
    }

    fn path(&self, key: &str) -> Result<Path, Fault> {
        Path::parse([&self.prefix, key].concat()).map_err(|error| Fault::Refused(error.to_string()))
    }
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
                    Some((404, body)) if element(body, "Code") == Some("NoSuchKey") => Ok(None),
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
        self.resume_list(prefix, after, limit, &Bookmark::default())
    }

    fn resume_list(
        &self,
        prefix: &str,
        after: Option<&str>,
        limit: usize,
        bookmark: &Bookmark,
    ) -> Reply<Vec<Listed>> {
        let Self { client, prefix: root, .. } = self.clone();
        let (prefix, limit) = ([&root, prefix].concat(), limit.min(KEYS_PER_REQUEST));
        let (offset, bookmark) = (after.map(|after| [&root, after].concat()), bookmark.clone());
        Box::pin(async move {
            let (mut found, page_token) = bookmark.lock().clone();
            let mut previous =
                found.last().map(|it| [&root, &*it.key].concat()).or(offset.clone()).unwrap_or_default();
            let mut options = PaginatedListOptions { offset, page_token, ..PaginatedListOptions::default() };
            // S3 may cut a page short, but our callers take a short page for the end.
            while found.len() < limit {
                options.max_keys = Some(limit - found.len());
                let page = client.list_paginated(Some(&prefix), options.clone()).await;
                // A server that has restarted may have forgotten its token.
                if matches!(page.as_ref().map_err(response), Err(Some((400, _)))) {
                    *bookmark.lock() = Default::default();
                }
                let mut page = page.map_err(fault)?;
                let Page { objects, token } =
                    page.result.extensions.remove().expect("the connector fails any other answer");
                for object in objects {
                    if !object.key.starts_with(&prefix) {
                        return Err(Fault::Unknown(format!("{} was listed under {prefix}", object.key)));
                    }
                    if Path::parse(&object.key).is_ok_and(|path| path.as_ref() == object.key) {
                        if object.key <= previous {
                            let order = format!("{} was listed after {previous}", object.key);
                            return Err(Fault::Refused(format!("its listings are out of order: {order}")));
                        }
                        found.push(Listed { key: object.key[root.len()..].to_owned(), ..object });
                        previous = object.key;
                    }
                }
                let used = std::mem::replace(&mut options.page_token, token);
                if options.page_token.is_none() {
                    break;
                }
                // Another attempt may be further on.
                let mut place = bookmark.lock();
                if place.1 == used {
                    *place = (found.clone(), options.page_token.clone());
                }
            }
            Ok(found)
        })
    }

    fn take_date(&self) -> Option<i64> {
        self.date.lock().take()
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
    if let Some(ours) = causes(&error).find_map(|cause| cause.downcast_ref::<Fault>()) {
        return ours.clone();
    }
    let Some((status, body)) = response(&error) else {
        let root = causes(&error).last().map(ToString::to_string).unwrap_or_default();
        // The error of TLS comes inside one of I/O, which shows only its text.
        if root.contains("invalid peer certificate") {
            return Fault::Refused(format!(
                "{root}. If its authority is a private one, name that in AWS_CA_BUNDLE"
            ));
        }
        return Fault::Disconnected(format!("{error} ({root})"));
    };
    let details = [element(body, "Code"), element(body, "Message")].into_iter().flatten();
    let reason = details.fold(format!("HTTP {status}"), |reason, detail| format!("{reason}: {detail}"));
    match status {
        429 | 503 => Fault::Throttled,
        // A body that was damaged or cut short on its way also gets 400, and so do some proxies' own troubles.
        400 if element(body, "Code").is_none_or(is_about_the_transfer) => Fault::Unknown(reason),
        400 | 401 | 403 | 404 | 405 | 501 => Fault::Refused(reason),
        _ => Fault::Unknown(reason),
    }
}

fn is_about_the_transfer(code: &str) -> bool {
    matches!(code, "BadDigest" | "IncompleteBody" | "RequestTimeout") || code.starts_with("XAmzContent")
}
