//! A damaged upload, a wrong setting, a listing out of order and credentials that fail or end, each on loopback.

mod proxy;

use std::{
    path::Path,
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
use parking_lot::Mutex;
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

fn header<'a>(request: &'a Request<Bytes>, name: &str) -> &'a str {
    request.headers().get(name).map_or("", |value| value.to_str().unwrap())
}

#[tokio::test]
async fn a_bucket_with_object_lock_takes_our_uploads() {
    let locked = Proxied::start(|request| {
        let is_summed = request.headers().keys().any(|name| name.as_str().starts_with("x-amz-checksum-"));
        (request.method() == "PUT" && !is_summed).then(|| error(400, "InvalidRequest"))
    });
    assert_eq!(locked.await.bucket(&[]).probe().await, Ok(()));
}

#[tokio::test]
async fn requests_are_signed_by_the_buckets_clock_whichever_way_it_leaps() {
    static DATE: Mutex<[&str; 2]> = Mutex::new(["", ""]);
    let proxied = Proxied::start(|request| {
        let [signed, answered] = *DATE.lock();
        let mut refusal = error(403, "RequestTimeTooSkewed");
        refusal.headers_mut().insert("date", answered.parse().unwrap());
        (!header(request, "x-amz-date").starts_with(signed)).then_some(refusal)
    })
    .await;
    let store = S3Store::with_variables("s3://test/prefix", variables(&proxied.url, "client")).unwrap();
    for date in
        [["20300101T00", "Tue, 01 Jan 2030 00:10:00 GMT"], ["20200101T00", "Wed, 01 Jan 2020 00:10:00 GMT"]]
    {
        *DATE.lock() = date;
        store.put("key", "body".into()).await.unwrap();
    }
}

#[tokio::test]
async fn a_proxys_wrong_date_on_a_refusal_is_not_kept() {
    static REFUSES: AtomicBool = AtomicBool::new(true);
    let proxied = Proxied::start(|request| {
        let mut refusal = error(403, "AccessDenied");
        refusal.headers_mut().insert("date", "Wed, 01 Jan 2020 00:10:00 GMT".parse().unwrap());
        (REFUSES.load(SeqCst) || header(request, "x-amz-date").starts_with("2020")).then_some(refusal)
    })
    .await;
    let store = S3Store::with_variables("s3://test/prefix", variables(&proxied.url, "client")).unwrap();
    store.put("key", "body".into()).await.unwrap_err();
    REFUSES.store(false, SeqCst);
    store.put("key", "body".into()).await.unwrap();
}

/// A store whose keys come from the profile `ledger` in this folder. Everything that it could ask is at `url`.
fn with_profile(url: &str, dir: &Path) -> S3Store {
    let home = dir.to_str().unwrap();
    let variables = [
        ("AWS_ENDPOINT_URL", url),
        ("AWS_METADATA_ENDPOINT", url),
        ("AWS_PROFILE", "ledger"),
        ("HOME", home),
        ("AWS_PROXY_URL", url),
        ("AWS_PROXY_EXCLUDES", "127.0.0.1"),
    ];
    S3Store::with_variables("s3://test/prefix", variables.map(|(name, it)| (name.into(), it.into()))).unwrap()
}

fn write_profiles(dir: &Path, file: &str, text: &str) {
    std::fs::create_dir_all(dir.join(".aws")).unwrap();
    std::fs::write(dir.join(".aws").join(file), text).unwrap();
}

/// A bucket that takes only the session token that is `good`.
async fn taking_only(good: &'static Mutex<&'static str>) -> Proxied {
    Proxied::start(|request| {
        (header(request, "x-amz-security-token") != *good.lock()).then(|| error(400, "ExpiredToken"))
    })
    .await
}

#[tokio::test]
async fn keys_that_are_renewed_in_their_file_replace_those_that_have_expired() {
    static GOOD: Mutex<&str> = Mutex::new("");
    let (proxied, home) = (taking_only(&GOOD).await, tempfile::tempdir().unwrap());
    let store = with_profile(&proxied.url, home.path());
    for token in ["first", "second"] {
        let keys =
            format!("aws_access_key_id = k\r\naws_secret_access_key = s#;=\r\naws_session_token = {token}");
        write_profiles(home.path(), "credentials", &format!("\u{feff}[ledger]\r\n{keys}"));
        *GOOD.lock() = token;
        store.put("key", "body".into()).await.unwrap();
        tokio::time::sleep(Duration::from_millis(1100)).await;
    }
    // An agent that is caught in the middle of its write takes nothing away.
    write_profiles(home.path(), "credentials", "[led");
    *GOOD.lock() = "third";
    assert!(store.put("key", "body".into()).await.is_err());
    *GOOD.lock() = "second";
    store.put("key", "body".into()).await.unwrap();
}

#[tokio::test]
async fn a_profile_assumes_its_role_with_the_keys_that_a_program_gives() {
    static GOOD: Mutex<&str> = Mutex::new("of-the-role");
    let issuer = serve(async |request: Request<Bytes>| {
        assert!(header(&request, "authorization").contains("Credential=of-the-program/"));
        let keys = "<AccessKeyId>k</AccessKeyId><SecretAccessKey>s</SecretAccessKey>\
                    <SessionToken>of-the-role</SessionToken><Expiration>2100-01-01T00:00:00Z</Expiration>";
        let result = format!("<AssumeRoleResult><Credentials>{keys}</Credentials></AssumeRoleResult>");
        answer(200, format!("<AssumeRoleResponse>{result}</AssumeRoleResponse>"))
    })
    .await;
    let (proxied, home) = (taking_only(&GOOD).await, tempfile::tempdir().unwrap());
    let program = r#"echo '{"Version": 1, "AccessKeyId": "of-the-program", "SecretAccessKey": "s"}'"#;
    let config = format!(
        "[profile ledger]\nrole_arn = arn:aws:iam::1:role/ledger\nsource_profile = staff\nendpoint_url = {issuer}\n\
         [profile staff]\ncredential_process = {program}\nendpoint_url = {issuer}\n"
    );
    write_profiles(home.path(), "config", &config);
    with_profile(&proxied.url, home.path()).put("key", "body".into()).await.unwrap();
}

#[tokio::test]
async fn a_roles_keys_that_are_refused_before_their_end_are_renewed() {
    static GOOD: Mutex<&str> = Mutex::new("");
    let issuer = serve(async |_| {
        let (token, end) = (*GOOD.lock(), "2100-01-01T00:00:00Z");
        let keys = serde_json::json!({"AccessKeyId": "k", "SecretAccessKey": "s", "Token": token, "Expiration": end});
        answer(200, keys.to_string())
    })
    .await;
    let (proxied, token) = (taking_only(&GOOD).await, tempfile::NamedTempFile::new().unwrap());
    let variables = [
        ("AWS_ENDPOINT_URL", &*proxied.url),
        ("AWS_METADATA_ENDPOINT", &issuer),
        ("AWS_CONTAINER_CREDENTIALS_FULL_URI", &issuer),
        ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token.path().to_str().unwrap()),
    ];
    let store =
        S3Store::with_variables("s3://test/prefix", variables.map(|(name, it)| (name.into(), it.into())))
            .unwrap();
    for token in ["first", "second"] {
        *GOOD.lock() = token;
        store.put("key", "body".into()).await.unwrap();
        tokio::time::sleep(Duration::from_millis(1100)).await;
    }
}
