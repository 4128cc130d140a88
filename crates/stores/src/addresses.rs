//! The bucket's addresses, kept for when DNS fails.
//!
//! S3 closes a connection after about a hundred requests, so a node makes new ones all the time. If each had to wait for
//! DNS, every commit would depend on a second service. A name is still looked up as often as it is needed, since S3
//! spreads its load by its answers, but the last good answer stands in for one that is late or fails.

use std::{
    collections::BTreeMap,
    fmt,
    net::{IpAddr, SocketAddr},
    panic::AssertUnwindSafe,
    sync::Arc,
    time::Duration,
};

use futures::future::BoxFuture;
use host::{Host, Instant};
use object_store::client::{DnsFuture, DnsResolver};
use parking_lot::Mutex;
use tokio::sync::SetOnce;

/// S3's answers are good for five seconds.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// A resolver that is well answers in a millisecond or two.
const PATIENCE: Duration = Duration::from_millis(20);

type LookUp = fn(String) -> BoxFuture<'static, std::io::Result<Vec<IpAddr>>>;

#[derive(Default)]
struct Name {
    addresses: Vec<IpAddr>,
    /// Why the last look-up failed, if it did.
    failure: Option<String>,
    /// When the one that is under way began, and its end.
    asking: Option<(Instant, Arc<SetOnce<()>>)>,
    fresh_until: Instant,
}

/// The library asks for unwind safety, and no lock here is held over anything that could panic.
pub struct Addresses(AssertUnwindSafe<Arc<Names>>);

impl Clone for Addresses {
    fn clone(&self) -> Self {
        Self(AssertUnwindSafe(self.0.0.clone()))
    }
}

struct Names {
    host: Host,
    look_up: LookUp,
    names: Mutex<BTreeMap<String, Name>>,
}

impl Addresses {
    pub fn new(host: &Host) -> Self {
        Self::with(host, |name| {
            Box::pin(async move { Ok(tokio::net::lookup_host((name, 0)).await?.map(|it| it.ip()).collect()) })
        })
    }

    fn with(host: &Host, look_up: LookUp) -> Self {
        Self(AssertUnwindSafe(Arc::new(Names { host: host.clone(), look_up, names: Mutex::default() })))
    }
}

impl Names {
    async fn resolve(self: Arc<Self>, name: String) -> Result<Vec<IpAddr>, String> {
        match self.refresh(&name) {
            Some((ended, None)) => _ = ended.wait().await,
            Some((ended, Some(patience))) => _ = self.host.timeout(patience, ended.wait()).await,
            None => {}
        }
        let Name { addresses, failure, .. } = &self.names.lock()[&name];
        let first = (self.host.random() as usize).checked_rem(addresses.len());
        let first = first.ok_or_else(|| failure.clone().unwrap_or_default())?;
        Ok([&addresses[first..], &addresses[..first]].concat())
    }

    /// Begins a look-up if one is due. Gives the end of any that is worth waiting for, and for how long, unless we must.
    fn refresh(self: &Arc<Self>, name: &str) -> Option<(Arc<SetOnce<()>>, Option<Duration>)> {
        let (mut names, now) = (self.names.lock(), self.host.now());
        let known = names.entry(name.into()).or_default();
        if known.asking.is_none() && (known.addresses.is_empty() || known.fresh_until <= now) {
            known.asking = Some((now, Arc::default()));
            self.host.spawn(self.clone().ask(name.into()));
        }
        let (since, ended) = known.asking.clone()?;
        if known.addresses.is_empty() {
            return Some((ended, None));
        }
        (known.failure.is_none() && now < since + PATIENCE).then(|| (ended, Some(since + PATIENCE - now)))
    }

    /// A task of its own, since its answer is for later connections too. A hung resolver holds only this one thread.
    async fn ask(self: Arc<Self>, name: String) {
        let answer = (self.look_up)(name.clone()).await;
        let mut names = self.names.lock();
        let known = names.get_mut(&name).expect("no name is forgotten");
        match answer {
            Ok(addresses) if !addresses.is_empty() => (known.addresses, known.failure) = (addresses, None),
            failed => {
                let failure = failed.map_or_else(|error| error.to_string(), |_| "it has no address".into());
                if known.failure.is_none() && !known.addresses.is_empty() {
                    tracing::warn!(
                        name,
                        failure,
                        "DNS fails, so we go on with the addresses that it last gave"
                    );
                }
                known.failure = Some(format!("cannot look up {name}: {failure}"));
            }
        }
        known.fresh_until = self.host.now() + FRESH_FOR;
        if let Some((_, ended)) = known.asking.take() {
            let _ = ended.set(());
        }
    }
}

impl DnsResolver for Addresses {
    fn resolve(&self, name: &str) -> DnsFuture {
        let resolved = self.0.0.clone().resolve(name.to_owned());
        Box::pin(async move { Ok(resolved.await?) })
    }
}

impl reqwest::dns::Resolve for Addresses {
    fn resolve(&self, name: reqwest::dns::Name) -> reqwest::dns::Resolving {
        let resolved = self.0.0.clone().resolve(name.as_str().to_owned());
        Box::pin(
            async move { Ok(Box::new(resolved.await?.into_iter().map(|it| SocketAddr::new(it, 0))) as _) },
        )
    }
}

impl fmt::Debug for Addresses {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.debug_struct("Addresses").finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU8, Ordering::SeqCst};

    use super::*;

    const FAILS: u8 = 0;
    const HANGS: u8 = 255;
    /// Any other value is the last byte of its answer.
    static RESOLVER: AtomicU8 = AtomicU8::new(FAILS);

    #[tokio::test]
    async fn the_last_answer_stands_in_for_one_that_fails_or_hangs() {
        let host = Host::real();
        let addresses = Addresses::with(&host, |_| {
            Box::pin(async {
                while RESOLVER.load(SeqCst) == HANGS {
                    tokio::time::sleep(PATIENCE).await;
                }
                match RESOLVER.load(SeqCst) {
                    FAILS => Err(std::io::ErrorKind::TimedOut.into()),
                    last => Ok(vec![IpAddr::from([127, 0, 0, last])]),
                }
            })
        });
        assert!(addresses.resolve("bucket").await.unwrap_err().to_string().contains("cannot look up bucket"));
        for (resolver, expected) in [(1, 1), (FAILS, 1), (HANGS, 1), (2, 2)] {
            RESOLVER.store(resolver, SeqCst);
            let twice = async {
                addresses.resolve("bucket").await?;
                host.sleep(FRESH_FOR).await;
                addresses.resolve("bucket").await
            };
            let found = host.timeout(30 * FRESH_FOR, twice).await.expect("it does not wait for the resolver");
            assert_eq!(found.unwrap(), [IpAddr::from([127, 0, 0, expected])]);
        }
    }
}
