//! Signing requests, by the bucket's time.
//!
//! S3 refuses a signature that is dated 15 minutes from its own clock. We trust no clock of ours, so a refusal's time
//! corrects it. The library that builds our requests can sign only by the machine's, and so it signs nothing.

use std::{
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use aws_credential_types::Credentials;
use aws_sigv4::{
    http_request::{
        PayloadChecksumKind, PercentEncodingMode, SignableBody, SignableRequest, SigningSettings,
        UriPathNormalizationMode, sign,
    },
    sign::v4::SigningParams,
};
use aws_smithy_async::time::TimeSource;
use base64::{Engine, prelude::BASE64_STANDARD};
use bucket::Fault;
use host::Host;
use http_body_util::BodyExt;
use object_store::client::HttpRequest;

use crate::credentials::Keys;

/// Some services allow five minutes. A refusal that is dated closer than this to its request is for another reason.
const TOLERATED_SKEW: Duration = Duration::from_secs(240);

/// The machine's clock, and how far the bucket's was ahead of it when that last mattered, in microseconds.
#[derive(Clone)]
pub struct BucketClock(Host, Arc<AtomicI64>);

impl BucketClock {
    pub fn new(host: &Host) -> Self {
        Self(host.clone(), Arc::default())
    }

    pub fn correction(&self) -> i64 {
        self.1.load(Relaxed)
    }

    /// The one that would give this time, unless ours is near enough.
    pub fn correction_to(&self, time: i64) -> Option<i64> {
        let ahead = time - self.0.wall_micros();
        is_far(ahead, self.correction()).then_some(ahead)
    }

    pub fn correct(&self, ahead: i64) {
        if is_far(self.1.swap(ahead, Relaxed), ahead) {
            tracing::warn!(
                seconds = ahead / 1_000_000,
                "requests are now signed by the bucket's clock, which is so far ahead of ours"
            );
        }
    }

    fn now_with(&self, correction: i64) -> SystemTime {
        let micros = self.0.wall_micros() + correction;
        SystemTime::UNIX_EPOCH + Duration::from_micros(micros.try_into().unwrap_or(0))
    }
}

fn is_far(one: i64, other: i64) -> bool {
    Duration::from_micros(one.abs_diff(other)) > TOLERATED_SKEW
}

impl TimeSource for BucketClock {
    fn now(&self) -> SystemTime {
        self.now_with(self.correction())
    }
}

impl std::fmt::Debug for BucketClock {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.1.fmt(formatter)
    }
}

pub struct Signer {
    pub keys: Arc<Keys>,
    pub clock: BucketClock,
    pub region: String,
    pub signs_bodies: bool,
}

impl Signer {
    /// Returns the keys that it used.
    pub async fn sign(&self, request: &mut HttpRequest, correction: i64) -> Result<Credentials, Fault> {
        // The library has hashed most bodies already.
        let digest =
            request.headers().get("x-amz-checksum-sha256").and_then(|it| BASE64_STANDARD.decode(it).ok());
        let bytes;
        let body = match digest {
            _ if !self.signs_bodies => SignableBody::UnsignedPayload,
            Some(digest) => SignableBody::Precomputed(hex::encode(digest)),
            None => {
                bytes = request.body().clone().collect().await.map_err(unsignable)?.to_bytes();
                SignableBody::Bytes(&bytes)
            }
        };
        let keys = self.keys.current().await?;
        let mut settings = SigningSettings::default();
        settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
        settings.percent_encoding_mode = PercentEncodingMode::Single;
        settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
        let identity = keys.clone().into();
        let parameters = SigningParams::builder().identity(&identity).region(&self.region).name("s3");
        let parameters = parameters
            .time(self.clock.now_with(correction))
            .settings(settings)
            .build()
            .map_err(unsignable)?;
        let headers =
            request.headers().iter().filter_map(|(name, it)| Some((name.as_str(), it.to_str().ok()?)));
        let signable =
            SignableRequest::new(request.method().as_str(), request.uri().to_string(), headers, body);
        let (additions, _) =
            sign(signable.map_err(unsignable)?, &parameters.into()).map_err(unsignable)?.into_parts();
        // The library's own way to add them panics on a key that no header can hold.
        for (name, value) in additions.headers() {
            let name = http::HeaderName::try_from(name).map_err(unsignable)?;
            request.headers_mut().insert(name, value.try_into().map_err(unsignable)?);
        }
        Ok(keys)
    }
}

fn unsignable(error: impl std::fmt::Display) -> Fault {
    Fault::Refused(format!("cannot sign a request with these credentials: {error}"))
}
