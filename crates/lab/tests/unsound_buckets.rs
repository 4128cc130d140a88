//! A damaged upload, a wrong setting, a listing out of order and a failing issuer of credentials, each on loopback.

mod proxy;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::SeqCst},
    },
    time::Duration,
};

use bucket::{Bucket, Fault, Store};
use bytes::Bytes;
use host::Host;
use hyper::Request;
use lab::bucket::variables;
use proxy::{Proxied, answer, error, serve};
use stores::S3Store;
use tokio::time::timeout;

impl Proxied {
    fn bucket(&self, settings: &[(&str, &str)]) -> Bucket {
        let mut variables = Vec::from(variables(&self.url, "client"));
        variables.extend(settings.iter().map(|&(name, value)| (name.to_owned(), value.to_owned())));
        Bucket::new(Host::real(), Arc::new(S3Store::with_variables("s3://test/prefix", variables).unwrap()))
    }

    async fn complaint(&self) -> String {
        timeout(Duration::from_secs(10), self.bucket(&[]).probe()).await.expect("it is prompt").unwrap_err()
    }
}

#[tokio::test]
async fn an_upload_that_is_damaged_on_its_way_is_sent_again_whatever_the_settings() {
    for settings in [
        &[][..],
        &[("AWS_UNSIGNED_PAYLOAD", "true")],
        &[("AWS_UNSIGNED_PAYLOAD", "1"), ("AWS_CHECKSUM_ALGORITHM", "sha256")],
        &[("AWS_SKIP_SIGNATURE", "true")],
    ] {
        let is_armed = Arc::new(AtomicBool::new(false));
        let flips = is_armed.clone();
        let proxied = Proxied::start(move |request| {
            if request.body() == "1999 cents" && flips.swap(false, SeqCst) {
                *request.body_mut() = "1998 cents".into();
            }
            None
        })
        .await;
        let bucket = proxied.bucket(settings);
        is_armed.store(true, SeqCst);
        bucket.put("put", "1999 cents".into()).await;
        assert!(!is_armed.swap(true, SeqCst));
        bucket.create("created", "1999 cents".into()).await;
        assert!(!is_armed.load(SeqCst));
        for key in ["put", "created"] {
            assert_eq!(bucket.get(key).await.unwrap(), "1999 cents", "{settings:?}");
        }
        assert!(matches!(bucket.last_fault(), Some(Fault::Unknown(why)) if why.contains("BadDigest")));
    }
}

#[tokio::test]
async fn a_setting_that_the_bucket_rejects_is_named_at_once() {
    for (method, code) in
        [("GET", "AuthorizationHeaderMalformed"), ("GET", "ExpiredToken"), ("PUT", "InvalidRequest")]
    {
        let proxied = Proxied::start(move |request| (request.method() == method).then(|| error(400, code)));
        let complaint = proxied.await.complaint().await;
        assert!(complaint.contains("refuses us") && complaint.contains(code), "{complaint}");
    }
    let elsewhere = Proxied::start(|_| {
        let mut moved = error(301, "PermanentRedirect");
        moved.headers_mut().insert("x-amz-bucket-region", "eu-west-2".parse().unwrap());
        Some(moved)
    });
    let complaint = elsewhere.await.complaint().await;
    assert!(complaint.contains("the bucket is in eu-west-2, so set AWS_REGION"), "{complaint}");
}

#[tokio::test]
async fn a_bucket_whose_listings_are_wrong_is_refused() {
    let is_listing = |request: &Request<Bytes>| request.uri().to_string().contains("list-type");
    let ignores_the_start = Proxied::start(|request| {
        *request.uri_mut() = request.uri().to_string().replace("start-after", "ignored").parse().unwrap();
        None
    });
    assert!(ignores_the_start.await.complaint().await.contains("out of order"));
    let lags = Proxied::start(move |request| {
        let empty = "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>";
        is_listing(request).then(|| answer(200, empty))
    });
    assert!(lags.await.complaint().await.contains("not complete and in order"));
    let sound = Proxied::start(|_| None).await;
    assert_eq!(sound.bucket(&[]).probe().await, Ok(()));
}

#[tokio::test]
async fn requests_go_on_while_credentials_cannot_be_renewed() {
    const FAILING: u32 = 2;
    const HANGING: u32 = 3;
    static ISSUER: AtomicU32 = AtomicU32::new(1);
    static LAST_ASKED: AtomicU32 = AtomicU32::new(0);
    static LAST_USED: AtomicU32 = AtomicU32::new(0);
    let url = serve(async |request: Request<Bytes>| {
        if request.uri().path() != "/credentials" {
            let signature = request.headers()["authorization"].to_str().unwrap();
            LAST_USED.store(signature.split_once("Credential=").unwrap().1[..1].parse().unwrap(), SeqCst);
            return answer(200, "");
        }
        let state = ISSUER.load(SeqCst);
        LAST_ASKED.store(state, SeqCst);
        // They are good for four more minutes, so a renewal is always due.
        let end = humantime_serde::Serde::from(std::time::SystemTime::now() + Duration::from_secs(240));
        let issued = serde_json::json!({
            "AccessKeyId": state.to_string(), "SecretAccessKey": "s", "Token": "t", "Expiration": end,
        });
        match state {
            FAILING => answer(500, ""),
            HANGING => std::future::pending().await,
            _ => answer(200, issued.to_string()),
        }
    })
    .await;
    let token = tempfile::NamedTempFile::new().unwrap();
    let variables = [
        ("AWS_ENDPOINT_URL", url.clone()),
        ("AWS_METADATA_ENDPOINT", url.clone()),
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", format!("{url}/credentials")),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token.path().display().to_string()),
    ];
    let variables = variables.map(|(name, value)| (name.to_owned(), value));
    let store = S3Store::with_variables("s3://test/prefix", variables).unwrap();
    let write_until = async |seen: &AtomicU32, state| {
        ISSUER.store(state, SeqCst);
        // The last write begins after the issuer has been asked.
        let mut is_last = false;
        while !is_last {
            is_last = seen.load(SeqCst) == state;
            timeout(Duration::from_secs(5), store.put("key", "body".into())).await.unwrap().unwrap();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let story = async {
        write_until(&LAST_USED, 1).await;
        write_until(&LAST_ASKED, FAILING).await;
        write_until(&LAST_ASKED, HANGING).await;
        write_until(&LAST_USED, 4).await;
    };
    timeout(Duration::from_secs(60), story).await.expect("new credentials come into use");
}
