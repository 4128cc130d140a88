//! The keys that requests are signed with, renewed beside those requests.
//!
//! Were they renewed on the path of a request, every request would wait or fail with a slow issuer, though the keys at
//! hand are still good. And keys can end without warning, as those in a file do, so a refusal renews them too.

use std::{sync::Arc, time::Duration};

use aws_config::provider_config::ProviderConfig;
use aws_credential_types::{Credentials, provider::error::CredentialsError};
use aws_smithy_async::time::TimeSource;
use aws_types::region::Region;
use bucket::Fault;
use host::{Host, Instant};
use object_store::{
    ClientOptions,
    aws::{AmazonS3Builder, AwsCredentialProvider},
};
use parking_lot::Mutex;

use crate::{
    profile::{Profile, causes},
    signature::BucketClock,
};

/// An issuer is asked no more often than this, so it gets 300 tries at most in the last five minutes of a key's life.
const ASK_EVERY: Duration = Duration::from_secs(1);
/// One that hangs still gets 25.
const ISSUER_TIMEOUT: Duration = Duration::from_secs(10);
const RENEW_BEFORE: Duration = Duration::from_secs(300);
/// For keys that do not say when they end.
const READ_EVERY: Duration = Duration::from_secs(30);

pub enum Issuer {
    Fixed(Credentials),
    /// A web identity, or the role of a container or a machine. It answers from memory until a renewal is due.
    Library {
        settings: Box<AmazonS3Builder>,
        provider: Option<AwsCredentialProvider>,
    },
    Profile {
        profile: Profile,
        region: String,
        http: Box<ClientOptions>,
    },
}

impl Issuer {
    /// Also says how long it will be until there may be newer ones. If `were_refused`, it forgets those that it has.
    async fn issue(
        &mut self,
        clock: &BucketClock,
        were_refused: bool,
    ) -> Result<(Credentials, Duration), Fault> {
        match self {
            Self::Fixed(keys) => Ok((keys.clone(), READ_EVERY)),
            Self::Library { settings, provider } => {
                let provider = match provider {
                    Some(provider) if !were_refused => provider,
                    _ => {
                        let built =
                            settings.clone().build().map_err(|error| Fault::Refused(error.to_string()))?;
                        provider.insert(built.credentials().clone())
                    }
                };
                let issued = provider.get_credential().await;
                let keys = issued.map_err(|error| Fault::Disconnected(format!("no credentials: {error}")))?;
                Ok((Credentials::from_keys(&keys.key_id, &keys.secret_key, keys.token.clone()), ASK_EVERY))
            }
            Self::Profile { profile, region, http } => {
                let config = ProviderConfig::without_region().with_region(Some(Region::new(region.clone())));
                let issued = profile.credentials(&config.with_time_source(clock.clone()), http).await;
                let keys = issued.map_err(|error| {
                    let reason = format!("the AWS profile gives no credentials: {}", causes(&error));
                    match error {
                        CredentialsError::InvalidConfiguration(_) => Fault::Refused(reason),
                        _ => Fault::Disconnected(reason),
                    }
                })?;
                let Some(end) = keys.expiry() else { return Ok((keys, READ_EVERY)) };
                let life = end.duration_since(clock.now()).unwrap_or_default();
                Ok((keys, life.saturating_sub(RENEW_BEFORE).max(life / 2).max(ASK_EVERY)))
            }
        }
    }
}

pub struct Keys {
    host: Host,
    clock: BucketClock,
    /// Locked while it is being asked.
    issuer: tokio::sync::Mutex<Issuer>,
    held: Mutex<Held>,
}

struct Held {
    /// Once there have been any they are kept, even past their end, until there are newer ones.
    keys: Result<Credentials, Fault>,
    /// When the issuer may next be asked in its turn, and when because of a refusal. The first must not put off the second,
    /// since it may have answered from memory.
    rests_until: [Instant; 2],
    /// `None` while a task is asking.
    due_at: Option<Instant>,
}

impl Keys {
    pub fn new(host: &Host, clock: &BucketClock, issuer: Issuer) -> Arc<Self> {
        let keys = Err(Fault::Unknown("no credentials have been asked for".into()));
        let held = Mutex::new(Held { keys, rests_until: Default::default(), due_at: None });
        Arc::new(Self { host: host.clone(), clock: clock.clone(), issuer: issuer.into(), held })
    }

    /// It waits only if there have never been any.
    pub async fn current(self: &Arc<Self>) -> Result<Credentials, Fault> {
        if let Held { keys: Ok(keys), due_at, .. } = &mut *self.held.lock() {
            if due_at.take_if(|due| *due <= self.host.now()).is_some() {
                let this = self.clone();
                self.host.spawn(async move { drop(this.renew(false).await) });
            }
            return Ok(keys.clone());
        }
        self.renew(false).await
    }

    /// Whether there are others now, in place of those that the bucket has `refused`.
    pub async fn replace(&self, refused: &Credentials) -> bool {
        let differ = |keys: Result<Credentials, Fault>| keys.is_ok_and(|keys| keys != *refused);
        let held = self.held.lock().keys.clone();
        differ(held) || differ(self.renew(true).await)
    }

    /// All who wait for this together share one answer.
    async fn renew(&self, were_refused: bool) -> Result<Credentials, Fault> {
        let mut issuer = self.issuer.lock().await;
        {
            let mut held = self.held.lock();
            let rests_until = held.rests_until[usize::from(were_refused)];
            if self.host.now() < rests_until {
                held.due_at.get_or_insert(rests_until);
                return held.keys.clone();
            }
        }
        let late = || Err(Fault::Disconnected(format!("no credentials were issued in {ISSUER_TIMEOUT:?}")));
        let issue = self.host.timeout(ISSUER_TIMEOUT, issuer.issue(&self.clock, were_refused));
        let issued = issue.await.unwrap_or_else(late);
        let (mut held, now) = (self.held.lock(), self.host.now());
        (held.rests_until[usize::from(were_refused)], held.due_at) = (now + ASK_EVERY, Some(now + ASK_EVERY));
        match issued {
            Ok((keys, rest)) => (held.keys, held.due_at) = (Ok(keys), Some(now + rest)),
            Err(error) if held.keys.is_ok() => {
                tracing::warn!(%error, "cannot renew the bucket's credentials, so the old ones stay in use");
            }
            Err(error) => held.keys = Err(error),
        }
        held.keys.clone()
    }
}
