//! What the S3 client makes of answers that have status 200, and are not what they seem.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use bucket::{Bucket, Fault, Store};
use hyper::{Request, Response, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use lab::bucket::variables;
use stores::S3Store;
use tokio::net::TcpListener;

const FAILURE: &str = "<?xml version=\"1.0\"?>\n<Error><Code>InternalError</Code></Error>";
const PROXYS_PAGE: &str = "<!DOCTYPE html>\n<html><body>Down for maintenance</body></html>";

/// A store whose every request gets status 200, and the body that `answer` makes of its query.
async fn answering(answer: impl Fn(&str) -> String + Send + Sync + 'static) -> S3Store {
    let (listener, answer) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(answer));
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            let answer = answer.clone();
            let respond = service_fn(move |request: Request<_>| {
                let mut response = Response::new(answer(request.uri().query().unwrap_or_default()));
                if request.method() == "PUT" {
                    response.headers_mut().insert("etag", "\"1\"".parse().unwrap());
                    response.headers_mut().insert("x-amz-request-id", "1".parse().unwrap());
                }
                async { Ok::<_, Infallible>(response) }
            });
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), respond));
        }
    });
    S3Store::with_variables("s3://test/prefix", variables(&url, "client")).unwrap()
}

fn listing(keys: &[&str], rest: &str) -> String {
    let facts = "<Size>1</Size><LastModified>1970-01-01T00:00:01.000Z</LastModified><ETag>\"1\"</ETag>";
    let objects = keys.iter().map(|key| format!("<Contents><Key>prefix/{key}</Key>{facts}</Contents>"));
    format!("<ListBucketResult>{}{rest}</ListBucketResult>", objects.collect::<String>())
}

const LAST: &str = "<IsTruncated>false</IsTruncated>";

#[tokio::test]
async fn only_a_whole_listing_is_taken_for_one() {
    let whole = listing(&["a/1"], LAST);
    for body in [
        FAILURE.into(),
        PROXYS_PAGE.into(),
        String::new(),
        whole.replace("ListBucketResult", "ListAllMyBucketsResult"),
        whole.replace("</ListBucketResult>", ""),
        listing(&[], ""),
        listing(&["a/1"], "<IsTruncated>true</IsTruncated>"),
        listing(&["a/1"], &format!("{LAST}<Error><Code>InternalError</Code></Error>")),
        listing(&["b/1"], LAST),
    ] {
        let store = answering({
            let body = body.clone();
            move |_| body.clone()
        });
        assert!(store.await.list("a/", None, 10).await.is_err(), "{body}");
    }
    let listed = answering(move |_| whole.clone()).await.list("a/", None, 10).await.unwrap();
    assert_eq!((&*listed[0].key, listed[0].modified), ("a/1", Some(1_000_000)));
}

#[tokio::test]
async fn a_failure_with_status_200_fails_any_request() {
    for body in [FAILURE, PROXYS_PAGE] {
        let store = answering(move |_| body.into()).await;
        assert!(store.get("key", None).await.is_err());
        assert!(store.put("key", "body".into()).await.is_err());
        assert!(store.create("key", "body".into()).await.is_err());
        assert!(store.delete(vec!["one".into(), "another".into()]).await.is_err());
    }
    let store = answering(|_| FAILURE.replace("InternalError", "SlowDown")).await;
    assert!(matches!(store.list("", None, 1).await, Err(Fault::Throttled)));
}

#[tokio::test]
async fn a_delete_fares_as_its_keys_do_however_they_are_spelt() {
    let delete = async |code: &'static str| {
        let error = format!("<Error><Key>prefix%2Fanother</Key><Code>{code}</Code></Error>");
        let deleted = "<Deleted><Key>prefix/one</Key></Deleted>";
        let store =
            answering(move |_| format!("<DeleteResult>{deleted}{error}{deleted}</DeleteResult>")).await;
        store.delete(vec!["one".into(), "another".into()]).await
    };
    assert!(
        matches!(delete("AccessDenied").await, Err(Fault::Refused(why)) if why.contains("cannot delete"))
    );
    assert!(matches!(delete("InternalError").await, Err(Fault::Unknown(_))));
    assert!(matches!(delete("SlowDown").await, Err(Fault::Throttled)));
    assert!(delete("NoSuchKey").await.is_ok());
    assert!(answering(|_| "<DeleteResult/>".into()).await.delete(vec!["one".into()]).await.is_ok());
    assert!(answering(|_| listing(&[], LAST)).await.delete(vec!["one".into()]).await.is_err());
}

#[tokio::test]
async fn keys_that_we_could_not_have_written_neither_fail_a_listing_nor_end_it() {
    let more = "<IsTruncated>true</IsTruncated><NextContinuationToken>2</NextContinuationToken>";
    let store = answering(move |query| match query.contains("continuation-token=2") {
        false => listing(&["a/", "a/&#x1;", "a/../1", "a//1", "a/1/"], more),
        true => listing(&["a/2 ", "a/3&amp;"], LAST),
    });
    let listed = store.await.list("a/", None, 5).await.unwrap();
    assert_eq!(Vec::from_iter(listed.iter().map(|it| &it.key)), ["a/2 ", "a/3&"]);
}

#[tokio::test]
async fn a_listing_keeps_its_place_among_empty_pages_when_a_request_fails() {
    let requests = Arc::new(AtomicU32::new(0));
    let count = requests.clone();
    let store = answering(move |query| {
        let token = query.split('&').find_map(|it| it.strip_prefix("continuation-token=")?.parse().ok());
        match token.unwrap_or(0) + 1 {
            _ if count.fetch_add(1, Relaxed) % 3 == 2 => FAILURE.into(),
            10 => listing(&["a/1"], LAST),
            next => listing(
                &[],
                &format!(
                    "<IsTruncated>true</IsTruncated><NextContinuationToken>{next}</NextContinuationToken>"
                ),
            ),
        }
    });
    let bucket = Bucket::new(host::Host::real(), Arc::new(store.await));
    let listed = tokio::time::timeout(Duration::from_secs(20), bucket.list("a/", None)).await;
    assert_eq!(listed.map(|keys| keys.len()), Ok(1), "after {requests:?} requests");
}
