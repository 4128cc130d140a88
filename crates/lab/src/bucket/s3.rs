//! S3's operations, each passed through the latency, the limits and the faults.

use std::{
    io,
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures::TryStreamExt;
use http_body_util::{BodyExt, Limited};
use hyper::StatusCode;
use s3s::{Body, S3, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, dto::*, s3_error};
use tokio::time::{Instant, sleep_until};

use super::{
    State,
    bodies::{self, Upload},
    digests::Digests,
    faults::{Fate, Reply, Verb},
    habits::TooMany,
    objects::Objects,
    segment::Facts,
};

const MOST_KEYS: usize = ::bucket::KEYS_PER_REQUEST;
const MOST_OBJECT_BYTES: usize = 1 << 30;
/// Up to this, the page cache is quicker than handing the work to another thread.
const INLINE_BYTES: u64 = 256 << 10;
/// What HTTP adds to an answer.
const HEADER_BYTES: u64 = 500;

/// The access key id behind a request.
#[derive(Clone, Default)]
pub struct Client(pub String);

/// Not a real status: it tells the HTTP layer to close the connection in place of answering.
pub const HANG_UP: StatusCode = StatusCode::IM_A_TEAPOT;

pub struct Operations(pub Arc<State>);

impl Operations {
    /// Runs `effect` at a random point of the request's latency, if its fate allows.
    async fn request<T: Send + 'static, Effect: Future<Output = S3Result<T>> + Send + 'static>(
        &self,
        extensions: &hyper::http::Extensions,
        verb: Verb,
        paths: Vec<String>,
        effect: impl FnOnce(Arc<State>, Vec<String>) -> Effect,
    ) -> S3Result<S3Response<T>> {
        let fate = self.admit(extensions.get().map_or("", |Client(id)| id), verb, &paths);
        self.0.reach_server(paths.first().map_or("", String::as_str), true, HEADER_BYTES).await;
        let (before, after) = self.0.latency.draw(verb.method(), rand::random());
        let effect_at = Instant::now() + before + fate.delays.0;
        let reply_at = effect_at + after + fate.delays.1;

        let effect = effect(self.0.clone(), paths);
        let effect = async move {
            wait_until(effect_at).await;
            effect.await
        };
        let answer = match (fate.takes_effect, verb.writes()) {
            // In a task of its own, because a write lands even if its client stops waiting.
            (true, true) => tokio::spawn(effect).await.map_err(S3Error::internal_error)?,
            (true, false) => effect.await,
            (false, _) => Err(s3_error!(InternalError)),
        };
        wait_until(reply_at).await;

        let (code, status) = match fate.reply {
            Reply::Truth => return answer.map(S3Response::new),
            Reply::Silence => std::future::pending().await,
            Reply::Conflict => ("ConditionalRequestConflict", StatusCode::CONFLICT),
            Reply::Error => ("InternalError", StatusCode::INTERNAL_SERVER_ERROR),
            Reply::SlowDown => ("SlowDown", StatusCode::SERVICE_UNAVAILABLE),
            Reply::BusyKey => ("TooManyRequests", StatusCode::TOO_MANY_REQUESTS),
            Reply::HangUp => ("HangUp", HANG_UP),
        };
        let mut error = S3Error::new(S3ErrorCode::Custom(code.into()));
        error.set_status_code(status);
        Err(error)
    }

    fn admit(&self, client: &str, verb: Verb, paths: &[String]) -> Fate {
        let mut fate = self.0.faults.read().draw(client, verb, paths);
        let within_limits = || {
            self.0.habits.lock().admit(verb.method(), paths, self.0.started.elapsed())?;
            let has_room = self.0.limits.as_ref().is_none_or(|limits| limits.admit(paths, verb.writes()));
            has_room.then_some(()).ok_or(TooMany::Requests)
        };
        match fate.takes_effect.then(within_limits) {
            Some(Err(TooMany::Requests)) => fate = Fate::refusal(Reply::SlowDown),
            Some(Err(TooMany::WritesToOneKey)) => fate = Fate::refusal(Reply::BusyKey),
            _ => {}
        }
        self.0.count(paths.first().map_or("", String::as_str), |requests| {
            requests.throttled += u64::from(matches!(fate.reply, Reply::SlowDown | Reply::BusyKey));
            match verb {
                Verb::Get => requests.get += 1,
                Verb::List => requests.list += 1,
                Verb::Put | Verb::Create => requests.put += 1,
                Verb::Delete => requests.delete += paths.len() as u64,
            }
        });
        fate
    }

    async fn receive(&self, body: Body, length: Option<i64>, mut digests: Digests) -> S3Result<Upload> {
        let room = length.and_then(|length| self.0.budget.reserve(length.try_into().ok()?));
        let mut upload = Upload::new(room, &self.0.objects.dir).map_err(disk_failure)?;
        let mut pieces = Limited::new(body, MOST_OBJECT_BYTES).into_data_stream();
        while let Some(piece) =
            pieces.try_next().await.map_err(|error| s3_error!(IncompleteBody, "{error}"))?
        {
            digests.update(&piece);
            upload.push(piece).map_err(disk_failure)?;
        }
        digests.verify()?;
        Ok(upload)
    }
}

#[async_trait::async_trait]
impl S3 for Operations {
    async fn put_object(&self, request: S3Request<PutObjectInput>) -> S3Result<S3Response<PutObjectOutput>> {
        let PutObjectInput { bucket, key, body, content_length, if_match, if_none_match, .. } = request.input;
        let verb = match (if_match, if_none_match) {
            (None, None) => Verb::Put,
            (None, Some(ETagCondition::Any)) => Verb::Create,
            _ => return Err(s3_error!(NotImplemented, "the only condition served is If-None-Match: *")),
        };
        let path = path(&bucket, &key);
        let digests = Digests::claimed_in(&request.headers);
        let body = self.receive(body.map_or_else(Body::empty, Body::from), content_length, digests).await?;
        self.0.count(&path, |stats| stats.bytes_received += body.size());
        self.0.reach_server(&path, false, body.size()).await;

        self.request(&request.extensions, verb, vec![path], async move |state, paths| {
            let stored =
                on_disk(body.size(), move || state.objects.put(&paths[0], &body, verb == Verb::Create));
            let facts = stored.await?.ok_or_else(|| s3_error!(PreconditionFailed))?;
            Ok(PutObjectOutput { e_tag: etag(facts), ..Default::default() })
        })
        .await
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> S3Result<S3Response<GetObjectOutput>> {
        let GetObjectInput { bucket, key, range, .. } = request.input;
        self.request(&request.extensions, Verb::Get, vec![path(&bucket, &key)], async move |state, paths| {
            let record = state.objects.find(&paths[0]).ok_or_else(|| s3_error!(NoSuchKey))?;
            let facts = record.facts;
            let part = range.map(|range| range.check(facts.size)).transpose()?;
            let content_range =
                part.as_ref().map(|part| format!("bytes {}-{}/{}", part.start, part.end - 1, facts.size));
            let part = part.unwrap_or(0..facts.size);
            let length = part.end - part.start;
            state.count(&paths[0], |stats| stats.bytes_sent += length);
            state.reach_server(&paths[0], true, length).await;
            let body = match state.budget.reserve(length) {
                Some(room) => Body::from(room.fill(on_disk(length, move || record.read(part)).await?)).into(),
                None => StreamingBlob::wrap(bodies::download(record, part)),
            };
            Ok(GetObjectOutput {
                content_length: Some(length as i64),
                content_range,
                body: Some(body),
                e_tag: etag(facts),
                last_modified: modified(facts),
                ..Default::default()
            })
        })
        .await
    }

    async fn head_object(
        &self,
        request: S3Request<HeadObjectInput>,
    ) -> S3Result<S3Response<HeadObjectOutput>> {
        let paths = vec![path(&request.input.bucket, &request.input.key)];
        self.request(&request.extensions, Verb::Get, paths, async |state, paths| {
            let facts = state.objects.find(&paths[0]).ok_or_else(|| s3_error!(NoSuchKey))?.facts;
            Ok(HeadObjectOutput {
                content_length: Some(facts.size as i64),
                e_tag: etag(facts),
                last_modified: modified(facts),
                ..Default::default()
            })
        })
        .await
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> S3Result<S3Response<DeleteObjectOutput>> {
        let paths = vec![path(&request.input.bucket, &request.input.key)];
        self.request(&request.extensions, Verb::Delete, paths, async |state, paths| {
            delete(state, paths).await.map(|()| DeleteObjectOutput::default())
        })
        .await
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> S3Result<S3Response<DeleteObjectsOutput>> {
        let DeleteObjectsInput { bucket, delete: Delete { objects, quiet }, .. } = request.input;
        if objects.len() > MOST_KEYS {
            return Err(s3_error!(MalformedXML, "at most {MOST_KEYS} keys can be deleted at once"));
        }
        let paths = objects.iter().map(|object| path(&bucket, &object.key)).collect();
        let deleted =
            objects.into_iter().map(|object| DeletedObject { key: Some(object.key), ..Default::default() });
        let deleted = (quiet != Some(true)).then(|| deleted.collect());
        self.request(&request.extensions, Verb::Delete, paths, async |state, paths| {
            delete(state, paths).await.map(|()| DeleteObjectsOutput { deleted, ..Default::default() })
        })
        .await
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> S3Result<S3Response<ListObjectsV2Output>> {
        let input = request.input;
        let paths = vec![path(&input.bucket, input.prefix.as_deref().unwrap_or_default())];
        self.request(&request.extensions, Verb::List, paths, async |state, paths| {
            let (after, page) = (start_of(&input), list(&state.objects, &paths[0], input));
            let last = page.next_continuation_token.as_deref();
            let among_markers = state.habits.lock().time_among_markers(&paths[0], &after, last);
            wait_until(Instant::now() + among_markers).await;
            Ok(page)
        })
        .await
    }

    async fn create_bucket(
        &self,
        _: S3Request<CreateBucketInput>,
    ) -> S3Result<S3Response<CreateBucketOutput>> {
        Ok(S3Response::new(CreateBucketOutput::default()))
    }
}

async fn delete(state: Arc<State>, paths: Vec<String>) -> S3Result<()> {
    // Each deletion dirties one page of a file.
    on_disk(paths.len() as u64 * 4096, move || paths.iter().try_for_each(|path| state.objects.delete(path)))
        .await
}

/// The path after which a listing begins.
fn start_of(input: &ListObjectsV2Input) -> String {
    let start_after = path(&input.bucket, input.start_after.as_deref().unwrap_or_default());
    input.continuation_token.clone().unwrap_or(start_after)
}

/// One page of keys. With a delimiter, all that share a folder below `prefix` count as one.
fn list(objects: &Objects, prefix: &str, input: ListObjectsV2Input) -> ListObjectsV2Output {
    let limit = input.max_keys.map_or(MOST_KEYS, |keys| (keys.max(0) as usize).min(MOST_KEYS));
    let delimiter = input.delimiter.as_deref().filter(|delimiter| !delimiter.is_empty());
    let key = |path: &str| Some(path[input.bucket.len() + 1..].to_owned());
    let mut after = start_of(&input);

    let (mut contents, mut folders) = (Vec::new(), Vec::new());
    let is_truncated = 'page: loop {
        // Only one at a time with a delimiter, since the next may be a folder to jump over.
        let wanted = if delimiter.is_some() { 1 } else { limit + 1 };
        let found = objects.list(prefix, &after, wanted);
        let is_last = found.len() < wanted;
        for (path, facts) in found {
            if contents.len() + folders.len() == limit {
                break 'page true;
            }
            let end =
                delimiter.and_then(|text| Some(prefix.len() + path[prefix.len()..].find(text)? + text.len()));
            if let Some(end) = end {
                folders.push(CommonPrefix { prefix: key(&path[..end]) });
                after = format!("{}{}", &path[..end], char::MAX);
            } else {
                let (size, e_tag, last_modified) = (Some(facts.size as i64), etag(facts), modified(facts));
                contents.push(Object { key: key(&path), size, e_tag, last_modified, ..Default::default() });
                after = path;
            }
        }
        if is_last {
            break false;
        }
    };
    ListObjectsV2Output {
        key_count: Some((contents.len() + folders.len()) as i32),
        max_keys: Some(limit as i32),
        is_truncated: Some(is_truncated),
        next_continuation_token: is_truncated.then_some(after),
        contents: Some(contents),
        common_prefixes: Some(folders),
        name: Some(input.bucket),
        prefix: input.prefix,
        delimiter: input.delimiter,
        ..Default::default()
    }
}

fn path(bucket: &str, key: &str) -> String {
    [bucket, "/", key].concat()
}

fn etag(facts: Facts) -> Option<ETag> {
    Some(ETag::Strong(format!("{:032x}", facts.digest)))
}

fn modified(facts: Facts) -> Option<Timestamp> {
    Some((SystemTime::UNIX_EPOCH + Duration::from_secs(facts.modified)).into())
}

/// Timers round up to a millisecond, which a bucket without latency should not pay.
async fn wait_until(moment: Instant) {
    if moment > Instant::now() {
        sleep_until(moment).await;
    }
}

async fn on_disk<T: Send + 'static>(
    bytes: u64,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> S3Result<T> {
    let outcome = match bytes {
        ..=INLINE_BYTES => work(),
        _ => tokio::task::spawn_blocking(work).await.map_err(S3Error::internal_error)?,
    };
    outcome.map_err(disk_failure)
}

fn disk_failure(error: io::Error) -> S3Error {
    s3_error!(InternalError, "the bucket's disk failed: {error}")
}
