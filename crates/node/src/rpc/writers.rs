//! Telling those who can write the bucket from those who can only read it.
//!
//! Every reader has the [cluster's key](super::secure), and the bucket can keep no secret from a reader. So from
//! format 14 each node's process makes a key of its own, which never leaves its memory, and *registers* it: it stores
//! an empty object that is named after the public half. Each end of a connection signs its TLS session, and the other
//! looks for that object. A tool has no such key, and may [only read](super::readers).
//!
//! One listing shows every key, so a node asks the bucket only when it meets a process for the first time. An object
//! that is lost, or deleted too early, is stored again by the next listing of its node, which any refusal causes.
//!
//! ```text
//! cluster/peers/<hash of the public key>-<hash of the node's address>
//! ```

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use bucket::{Bucket, Class, Listed};
use bytes::Bytes;
use host::{Access, Host, Stream};
use parking_lot::Mutex;
use protocol::Members;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::Notify,
};
use xxhash_rust::xxh3::xxh3_64;

const FOLDER: &str = "cluster/peers/";
/// When 200 nodes start together, each meets a new one all the time. This holds them to 800 listings a second.
const LIST_EVERY: Duration = Duration::from_millis(250);
/// A node registers before its first heartbeat, so a key without one is left alone for this long.
const GRACE_MICROS: i64 = 600_000_000;

/// The callee's first byte, if it asks for a proof. A [channel](super::channel) begins with another.
pub const CHALLENGE: u8 = 0;
const PUBLIC_KEY_BYTES: usize = 32;
/// A public key, and its signature.
type Proof = [u8; PUBLIC_KEY_BYTES + 64];
const NO_PROOF: Proof = [0; _];

/// A secret that the two ends of one TLS connection share, and no other connection has.
pub type Session = [u8; 32];

/// Each end signs its own side, so that it cannot be sent its own proof.
#[derive(Clone, Copy)]
enum Side {
    Caller,
    Callee,
}

impl Side {
    fn statement(self, session: &Session) -> Vec<u8> {
        [&session[..], &[self as u8]].concat()
    }
}

type Fingerprint = [u8; 32];

fn fingerprint(public: &[u8]) -> Fingerprint {
    blake3::hash(public).into()
}

#[derive(Clone, Copy, PartialEq)]
struct Registration {
    key: Fingerprint,
    address: u64,
}

impl Registration {
    fn object(self) -> String {
        format!("{FOLDER}{}-{:016x}", blake3::Hash::from(self.key), self.address)
    }

    fn parse(object: &str) -> Option<Self> {
        let (key, address) = object.strip_prefix(FOLDER)?.split_once('-')?;
        let (key, address) =
            (blake3::Hash::from_hex(key).ok()?.into(), u64::from_str_radix(address, 16).ok()?);
        let parsed = Self { key, address };
        (parsed.object() == object).then_some(parsed)
    }
}

#[derive(Default)]
struct Known {
    keys: BTreeSet<Fingerprint>,
    listings_begun: u64,
    listings_ended: u64,
}

/// The keys that writers of the bucket have registered.
pub struct Writers {
    host: Host,
    bucket: Bucket,
    own: Option<(Ed25519KeyPair, Registration)>,
    known: Mutex<Known>,
    listing_wanted: Notify,
    listing_ended: Notify,
}

impl Writers {
    /// For the node that peers find at `address`.
    pub fn join(host: &Host, bucket: &Bucket, address: &str) -> Arc<Self> {
        let pair = Ed25519KeyPair::from_seed_unchecked(&host.secret()).expect("any 32 bytes are a key");
        let (key, address) = (fingerprint(pair.public_key().as_ref()), xxh3_64(address.as_bytes()));
        Self::start(host, bucket, Some((pair, Registration { key, address })))
    }

    /// For a tool. It writes nothing.
    pub fn watch(host: &Host, bucket: &Bucket) -> Arc<Self> {
        Self::start(host, bucket, None)
    }

    fn start(host: &Host, bucket: &Bucket, own: Option<(Ed25519KeyPair, Registration)>) -> Arc<Self> {
        let (bucket, (known, listing_wanted, listing_ended)) =
            (bucket.for_class(Class::Heartbeat), Default::default());
        let writers =
            Arc::new(Self { host: host.clone(), bucket, own, known, listing_wanted, listing_ended });
        if Self::are_required() {
            writers.listing_wanted.notify_one();
        }
        host.spawn(writers.clone().keep_listing());
        writers
    }

    pub fn is_registration(key: &str) -> bool {
        Registration::parse(key).is_some()
    }

    pub(super) fn are_required() -> bool {
        bucket::format::active() >= 14
    }

    /// For one whose peer has heard of a finished upgrade first.
    pub(super) async fn catch_up(&self) -> io::Result<()> {
        if !Self::are_required() {
            self.bucket.follow_format().await.map_err(invalid)?;
        }
        if Self::are_required() { Ok(()) } else { Err(invalid("it is of a later format than its bucket")) }
    }

    /// The caller's part. It takes no longer than the wait for the callee's first frame would.
    pub(super) async fn greet(&self, callee: &mut impl Stream, session: &Session) -> io::Result<()> {
        self.prove(callee, Side::Caller, session).await?;
        if callee.read_u8().await? != CHALLENGE {
            return Err(invalid("it gave no proof that it can write the bucket"));
        }
        // If it hangs up now, it has not found our key.
        let proof = read_proof(callee).await.inspect_err(|_| self.listing_wanted.notify_one())?;
        self.check(&proof, Side::Callee, session).await
    }

    /// The callee's part.
    pub(super) async fn admit(&self, caller: &mut impl Stream, session: &Session) -> io::Result<Access> {
        caller.write_u8(CHALLENGE).await?;
        caller.flush().await?;
        let proof = read_proof(caller).await?;
        let access = if proof == NO_PROOF {
            // A tool is never called, so this is our only chance to learn that it cannot find our key.
            self.listing_wanted.notify_one();
            Access::Read
        } else {
            self.check(&proof, Side::Caller, session).await?;
            Access::Write
        };
        self.prove(caller, Side::Callee, session).await?;
        Ok(access)
    }

    async fn prove(&self, stream: &mut impl Stream, side: Side, session: &Session) -> io::Result<()> {
        let mut proof = NO_PROOF;
        if let Some((pair, _)) = &self.own {
            if self.known.lock().listings_ended == 0 {
                self.until_listing(1).await;
            }
            let (public, signature) = proof.split_at_mut(PUBLIC_KEY_BYTES);
            public.copy_from_slice(pair.public_key().as_ref());
            signature.copy_from_slice(pair.sign(&side.statement(session)).as_ref());
        }
        stream.write_all(&proof).await?;
        stream.flush().await
    }

    async fn check(&self, proof: &Proof, side: Side, session: &Session) -> io::Result<()> {
        let (public, signature) = proof.split_at(PUBLIC_KEY_BYTES);
        let verified = UnparsedPublicKey::new(&ED25519, public).verify(&side.statement(session), signature);
        verified.map_err(|_| invalid("its proof that it can write the bucket is not for this connection"))?;
        let is_known = || self.known.lock().keys.contains(&fingerprint(public));
        // It had registered before it signed, so only a listing that begins from now on is sure to show that.
        let sure = self.known.lock().listings_begun + 1;
        for listing in sure - 1..=sure {
            if !is_known() {
                self.until_listing(listing).await;
            }
        }
        if is_known() {
            Ok(())
        } else {
            Err(invalid(format!("its own key is not under {FOLDER} in this bucket")))
        }
    }

    async fn until_listing(&self, number: u64) {
        if self.known.lock().listings_begun < number {
            self.listing_wanted.notify_one();
        }
        loop {
            let ended = self.listing_ended.notified();
            if self.known.lock().listings_ended >= number {
                return;
            }
            ended.await;
        }
    }

    /// It is a task of its own, so that a slow bucket's answer is of use to the connection after the one that gave up.
    async fn keep_listing(self: Arc<Self>) {
        let own = self.own.as_ref().map(|&(_, own)| own);
        let register = async |own: Registration| self.bucket.put(&own.object(), Bytes::new()).await;
        for number in 1.. {
            self.listing_wanted.notified().await;
            let next_at = self.host.now() + LIST_EVERY;
            self.known.lock().listings_begun = number;
            if let (Some(own), 1) = (own, number) {
                register(own).await;
            }
            let listed = self.bucket.list(FOLDER, None).await;
            let keys =
                BTreeSet::from_iter(listed.iter().filter_map(|it| Some(Registration::parse(&it.key)?.key)));
            let lost = own.filter(|own| !keys.contains(&own.key));
            *self.known.lock() = Known { keys, listings_begun: number, listings_ended: number };
            self.listing_ended.notify_waiters();
            if let Some(lost) = lost {
                tracing::warn!("object {} is missing, and is stored again", lost.object());
                register(lost).await;
            } else if let (Some(own), 1) = (own, number) {
                self.host.spawn(delete_outdated(self.bucket.for_class(Class::Background), own, listed));
            }
            self.host.sleep_until(next_at).await;
        }
    }
}

/// Deletes the keys of processes that have ended. Nobody has their private halves, so this only keeps listings short.
async fn delete_outdated(bucket: Bucket, own: Registration, listed: Vec<Listed>) {
    let Some(now) = listed.iter().find(|it| it.key == own.object()).and_then(|it| it.modified) else {
        return;
    };
    let running =
        BTreeSet::from_iter(Members::survey(&bucket).await.iter().map(|it| xxh3_64(it.1.as_bytes())));
    let is_outdated = |object: &Listed| {
        let Some(other) = Registration::parse(&object.key) else { return false };
        let is_old = object.modified.is_some_and(|stored| stored < now - GRACE_MICROS);
        if other.address == own.address { other != own } else { is_old && !running.contains(&other.address) }
    };
    bucket.delete(listed.into_iter().filter(is_outdated).map(|it| it.key).collect()).await;
}

async fn read_proof(stream: &mut impl Stream) -> io::Result<Proof> {
    let mut proof = NO_PROOF;
    stream.read_exact(&mut proof).await?;
    Ok(proof)
}

fn invalid(problem: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem.into())
}

#[cfg(test)]
mod tests {
    use stores::{Latency, MemoryStore};

    use super::*;

    fn empty_bucket() -> Bucket {
        Bucket::new(Host::real(), Arc::new(MemoryStore::new(Host::real(), Latency::NONE)))
    }

    /// Whether the caller accepts the callee, and what the callee allows it. They are in these sessions.
    async fn meet(caller: &Writers, callee: &Writers, sessions: [u8; 2]) -> (bool, Option<Access>) {
        let (mut near, mut far) = tokio::io::duplex(1024);
        tokio::join!(async move { caller.greet(&mut near, &[sessions[0]; 32]).await.is_ok() }, async move {
            callee.admit(&mut far, &[sessions[1]; 32]).await.ok()
        },)
    }

    #[tokio::test]
    async fn only_a_key_that_is_in_the_bucket_makes_a_node() {
        let (host, bucket) = (Host::real(), empty_bucket());
        let [first, second] = ["first", "second"].map(|address| Writers::join(&host, &bucket, address));
        let (tool, stranger) =
            (Writers::watch(&host, &bucket), Writers::join(&host, &empty_bucket(), "third"));
        assert_eq!(meet(&first, &second, [1, 1]).await, (true, Some(Access::Write)));
        assert_eq!(meet(&tool, &second, [1, 1]).await, (true, Some(Access::Read)));
        assert_eq!(meet(&stranger, &second, [1, 1]).await, (false, None));
        assert!(!meet(&tool, &stranger, [1, 1]).await.0);
        assert!(!meet(&tool, &tool, [1, 1]).await.0);
        // As if a reader stood between the two, and passed the proof on.
        assert_eq!(meet(&first, &second, [1, 2]).await, (false, None));
    }

    #[tokio::test]
    async fn a_lost_key_is_stored_again_and_a_replaced_one_is_deleted() {
        let (host, bucket) = (Host::real(), empty_bucket());
        let objects = async || Vec::from_iter(bucket.list(FOLDER, None).await.into_iter().map(|it| it.key));
        let until_there_are = async |count| {
            while objects().await.len() != count {
                host.sleep(host::POLL_EVERY).await;
            }
        };
        let story = async {
            let old = Writers::join(&host, &bucket, "first");
            old.until_listing(1).await;
            bucket.delete(objects().await).await;
            let new = Writers::join(&host, &bucket, "second");
            assert_eq!(meet(&old, &new, [1, 1]).await, (false, None));
            until_there_are(2).await;
            assert_eq!(meet(&old, &new, [1, 1]).await, (true, Some(Access::Write)));

            let restarted = Writers::join(&host, &bucket, "first");
            restarted.until_listing(1).await;
            until_there_are(2).await;
            assert_eq!(meet(&restarted, &new, [1, 1]).await, (true, Some(Access::Write)));
        };
        host.timeout(Duration::from_secs(60), story).await.expect("the bucket gets the right keys");
    }
}
