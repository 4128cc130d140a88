//! Temporary credentials, renewed beside the requests that use them.
//!
//! The library renews them in the last five minutes of their life, on the path of a request. While the issuer is
//! slow or failing, every request would wait or fail with it, though the credentials at hand are still good.

use std::{fmt, sync::Arc, time::Duration};

use async_trait::async_trait;
use host::{Host, Instant};
use object_store::{
    CredentialProvider, Result,
    aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, AwsCredentialProvider},
};
use parking_lot::Mutex;

/// The library answers from memory until a renewal is due, so this gives the issuer 300 tries at most.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// An issuer that hangs still gets 25.
const ISSUER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Renewed {
    host: Host,
    library: AwsCredentialProvider,
    held: Arc<Mutex<Option<Held>>>,
}

struct Held {
    credential: Arc<AwsCredential>,
    /// `None` while we are asking.
    ask_at: Option<Instant>,
}

impl Renewed {
    /// Wraps the source that the library would choose. Fixed keys need no renewal.
    pub fn install(builder: AmazonS3Builder) -> Result<AmazonS3Builder> {
        if builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_some() {
            return Ok(builder);
        }
        let library = builder.clone().build()?.credentials().clone();
        Ok(builder.with_credentials(Arc::new(Self { host: Host::real(), library, held: Arc::default() })))
    }

    async fn ask(&self) -> Result<Arc<AwsCredential>> {
        self.host.timeout(ISSUER_TIMEOUT, self.library.get_credential()).await.unwrap_or_else(|| {
            let source = format!("no credentials were issued in {ISSUER_TIMEOUT:?}").into();
            Err(object_store::Error::Generic { store: "S3", source })
        })
    }

    fn hold(&self, credential: Arc<AwsCredential>) {
        *self.held.lock() = Some(Held { credential, ask_at: Some(self.host.now() + ASK_EVERY) });
    }

    /// The old ones are kept even once they have expired: the bucket then refuses them, and the request is retried.
    async fn renew(self, old: Arc<AwsCredential>) {
        let renewed = self.ask().await;
        self.hold(renewed.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot renew the bucket's credentials, so the old ones stay in use");
            old
        }));
    }
}

#[async_trait]
impl CredentialProvider for Renewed {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> Result<Arc<AwsCredential>> {
        if let Some(held) = &mut *self.held.lock() {
            if held.ask_at.take_if(|due| *due <= self.host.now()).is_some() {
                self.host.spawn(self.clone().renew(held.credential.clone()));
            }
            return Ok(held.credential.clone());
        }
        self.ask().await.inspect(|first| self.hold(first.clone()))
    }
}

impl fmt::Debug for Renewed {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Renewed").finish_non_exhaustive()
    }
}
