//! Signing requests, by the bucket's time.
//!
//! S3 refuses a signature that is dated 15 minutes from its own clock. We trust no clock of ours, so a refusal's `Date`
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
}

impl TimeSource for BucketClock {
    fn now(&self) -> SystemTime {
        let micros = self.0.wall_micros() + self.1.load(Relaxed);
        SystemTime::UNIX_EPOCH + Duration::from_micros(micros.try_into().unwrap_or(0))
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

/// What a request was signed with.
pub struct Signed(Credentials, SystemTime);

impl Signer {
    pub async fn sign(&self, request: &mut HttpRequest) -> Result<Signed, Fault> {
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
        let signed = Signed(self.keys.current().await?, self.clock.now());
        let mut settings = SigningSettings::default();
        settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
        settings.percent_encoding_mode = PercentEncodingMode::Single;
        settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
        let identity = signed.0.clone().into();
        let parameters = SigningParams::builder().identity(&identity).region(&self.region).name("s3");
        let parameters = parameters.time(signed.1).settings(settings).build().map_err(unsignable)?;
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
        Ok(signed)
    }

    /// Learns from a refusal that has this `date`. Returns whether a new signature would be a better one.
    pub async fn mend(&self, Signed(keys, time): Signed, date: Option<i64>) -> bool {
        let signed_at = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as i64;
        match date {
            Some(date) if Duration::from_micros(date.abs_diff(signed_at)) > TOLERATED_SKEW => {
                let BucketClock(host, correction) = &self.clock;
                let ahead = date - host.wall_micros();
                if Duration::from_micros(correction.swap(ahead, Relaxed).abs_diff(ahead)) > TOLERATED_SKEW {
                    tracing::warn!(
                        seconds = ahead / 1_000_000,
                        "requests are now signed by the bucket's clock, which is so far ahead of ours"
                    );
                }
                true
            }
            _ => self.keys.replace(&keys).await,
        }
    }
}

fn unsignable(error: impl std::fmt::Display) -> Fault {
    Fault::Refused(format!("cannot sign a request with these credentials: {error}"))
}
