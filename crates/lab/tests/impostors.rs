//! A proxy answers in the bucket's place, with every status, kind of header and body that proxies give. No such answer may pass
//! for "stored", "found", "absent", "taken" or "deleted", and no redirection may be followed.

#[allow(dead_code, reason = "other tests use the rest")]
mod proxy;

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::SeqCst},
};

use bucket::{Bucket, Created, Store};
use host::Host;
use http_body_util::Full;
use hyper::Response;
use lab::bucket::variables;
use parking_lot::Mutex;
use proxy::{Answer, Proxied, serve};
use stores::S3Store;

const STATUSES: [u16; 18] =
    [200, 201, 202, 204, 206, 301, 302, 303, 304, 307, 308, 403, 404, 409, 410, 412, 416, 503];
const BODIES: [&str; 5] = [
    "",
    "We will be back soon",
    "<!doctype html>\n<title>Maintenance</title>",
    "<html><ul><li>Code: NoSuchKey</li></ul><Code>NoSuchKey</Code></html>",
    r#"{"Code": "NoSuchKey"}"#,
];

const MD5_OF_NOTHING: &str = "\"d41d8cd98f00b204e9800998ecf8427e\"";

#[derive(Clone, Copy, Debug)]
enum Author {
    /// As with `return` in nginx.
    Proxy,
    /// A file on its disk.
    File,
    /// A page that it has fetched from a web site in another bucket.
    Site,
}

#[derive(Clone, Copy, Debug)]
struct Impostor(u16, Author, &'static str);

impl Impostor {
    fn all() -> impl Iterator<Item = Self> {
        let authors = [Author::Proxy, Author::File, Author::Site];
        let pairs = STATUSES.into_iter().flat_map(move |status| authors.map(|author| (status, author)));
        pairs.flat_map(|(status, author)| BODIES.map(|body| Self(status, author, body)))
    }

    fn answer(self, elsewhere: &str) -> Answer {
        let Self(status, author, body) = self;
        let range = format!("bytes 0-{}/{}", body.len().max(1) - 1, body.len().max(1));
        let head = Response::builder().status(status).header("location", elsewhere);
        let head =
            head.header("content-range", range).header("last-modified", "Mon, 01 Jan 2024 00:00:00 GMT");
        let head = match author {
            Author::Proxy => head,
            Author::File => head.header("etag", "\"659200a0-14\"").header("content-type", "text/plain"),
            Author::Site => head
                .header(
                    "etag",
                    if body.is_empty() { MD5_OF_NOTHING } else { "\"0123456789abcdef0123456789abcdef\"" },
                )
                .header("x-amz-request-id", "1")
                .header("content-type", "text/html"),
        };
        head.body(Full::new(body.into())).unwrap()
    }
}

/// While the impostor has turns left, it answers.
struct Scene {
    store: S3Store,
    impostor: Arc<Mutex<(Impostor, u32)>>,
    followed: Arc<AtomicU32>,
    _bucket: Proxied,
}

impl Scene {
    async fn new() -> Self {
        let followed = Arc::new(AtomicU32::new(0));
        let count = followed.clone();
        let elsewhere = serve(move |_| {
            count.fetch_add(1, SeqCst);
            async { proxy::answer(200, "") }
        })
        .await;
        let impostor = Arc::new(Mutex::new((Impostor(503, Author::Proxy, ""), 0_u32)));
        let part = impostor.clone();
        let bucket = Proxied::start(move |_| {
            let (impostor, turns) = &mut *part.lock();
            *turns = turns.checked_sub(1)?;
            Some(impostor.answer(&elsewhere))
        })
        .await;
        let store = S3Store::with_variables("s3://test/prefix", variables(&bucket.url, "client")).unwrap();
        Self { store, impostor, followed, _bucket: bucket }
    }
}

#[tokio::test]
async fn every_request_fails_if_another_answers_for_the_bucket() {
    let scene = Scene::new().await;
    let (store, mut believed) = (&scene.store, Vec::new());
    for impostor in Impostor::all() {
        *scene.impostor.lock() = (impostor, u32::MAX);
        let outcomes = [
            ("get", store.get("key", None).await.is_ok()),
            ("get a range", store.get("key", Some(0..1000)).await.is_ok()),
            ("get nothing", store.get("key", Some(0..0)).await.is_ok()),
            ("put", store.put("key", "body".into()).await.is_ok()),
            ("create", store.create("key", "body".into()).await.is_ok()),
            ("list", store.list("", None, 10).await.is_ok()),
            ("delete", store.delete(vec!["key".into()]).await.is_ok()),
        ];
        believed.extend(outcomes.into_iter().filter(|it| it.1).map(|(request, _)| (request, impostor)));
        assert_eq!(store.take_date(), None, "{impostor:?}");
    }
    assert!(believed.is_empty(), "{} were believed, first {:?}", believed.len(), believed[0]);
    assert_eq!(scene.followed.load(SeqCst), 0);
}

/// The ETag is S3's, and the type is that of Google's service.
#[tokio::test]
async fn an_empty_object_is_stored_by_an_answer_that_looks_like_an_empty_page() {
    let url = serve(async |_| {
        let mut stored = proxy::answer(200, "");
        stored.headers_mut().insert("content-type", "text/html; charset=UTF-8".parse().unwrap());
        stored.headers_mut().insert("etag", MD5_OF_NOTHING.parse().unwrap());
        stored
    });
    let store = S3Store::with_variables("s3://test/prefix", variables(&url.await, "client")).unwrap();
    store.put("key", "".into()).await.unwrap();
}

#[tokio::test]
async fn each_is_sent_again_and_gets_the_buckets_own_answer() {
    let scene = Scene::new().await;
    let page = BODIES[2];
    for (number, impostor) in [
        Impostor(200, Author::File, page),
        Impostor(200, Author::File, ""),
        Impostor(303, Author::Proxy, ""),
        Impostor(404, Author::Site, BODIES[3]),
        Impostor(416, Author::File, page),
    ]
    .into_iter()
    .enumerate()
    {
        let (bucket, key) = (Bucket::new(Host::real(), Arc::new(scene.store.clone())), number.to_string());
        let interrupt = || assert_eq!(std::mem::replace(&mut *scene.impostor.lock(), (impostor, 1)).1, 0);
        interrupt();
        assert!(matches!(bucket.create(&key, "first".into()).await, Created::Ours), "{impostor:?}");
        interrupt();
        assert_eq!(bucket.get_range(&key, 1..3).await.unwrap(), "ir", "{impostor:?}");
        interrupt();
        assert_eq!(bucket.list(&key, None).await.len(), 1, "{impostor:?}");
        interrupt();
        bucket.put(&format!("put/{key}"), "second".into()).await;
        interrupt();
        assert_eq!(bucket.get(&format!("put/{key}")).await.unwrap(), "second", "{impostor:?}");
        interrupt();
        assert!(bucket.delete(vec![key.clone()]).await.is_empty(), "{impostor:?}");
        assert_eq!(bucket.get(&key).await, None, "{impostor:?}");
    }
}
