//! Databases that share pages, while their template goes on, expires and is dropped.

use futures::{future::join_all, join};
use lab::client::Failure;

use super::{STEP_LIMIT, Step};
use crate::{Cluster, Halt, Point, Setup, Verb, secs};

/// Long enough for a snapshot, an expiry, and another try at what that had to spare.
const EXPIRY: std::time::Duration = secs(14);

pub fn keeping_nothing(setup: &mut Setup) {
    super::trio(setup);
    setup.node.protocol.retention = secs(0);
}

pub fn keeping_everything(setup: &mut Setup) {
    super::trio(setup);
    setup.node.protocol.retention = secs(3600);
}

impl Cluster {
    /// The first field of the last answer. It is not recorded, so it suits the story's own databases.
    pub(super) async fn ask(&self, node: usize, sql: &str) -> Result<String, Failure> {
        let answers = self.log_in(node).await?.query(sql).await?;
        let row = answers.iter().rev().find_map(|answer| answer.rows.first());
        Ok(row.and_then(|row| row.text(0)).unwrap_or_default().into())
    }

    /// The same through any node, until the answer is not to try again.
    pub(super) async fn insist(&self, sql: &str) -> Step<String> {
        let mut answer = Ok(String::new());
        let is_final = async || {
            answer = self.ask(self.dice.pick(&self.alive()), sql).await;
            answer.as_ref().err().is_none_or(|failure| failure.code().is_some_and(|code| code != "40001"))
        };
        self.until(3 * STEP_LIMIT, is_final).await;
        answer.map_err(|failure| match failure.code() {
            None | Some("40001" | "40003") => Halt::Astray,
            Some(_) => Halt::Wrong(format!("{sql}: {failure}")),
        })
    }

    /// Makes a database whose pages are in objects, and returns its digest.
    pub(super) async fn open_shop(&self) -> Step<String> {
        self.insist(
            "CREATE DATABASE shop; CREATE TABLE shop.t AS SELECT n, '' AS v FROM generate_series(1, 200) n",
        )
        .await?;
        self.rewrite("shop").await?;
        self.sleep(secs(2)).await;
        self.digest("shop").await
    }

    /// Changes every page.
    pub(super) async fn rewrite(&self, name: &str) -> Step {
        self.insist(&format!("UPDATE {name}.t SET v = repeat(md5(v || n), 6)")).await.map(drop)
    }

    async fn digest(&self, name: &str) -> Step<String> {
        self.insist(&digest_of(name)).await
    }

    /// Reads with empty caches.
    async fn must_hold(&self, name: &str, any_of: &[&str]) -> Step {
        self.machines().for_each(|node| self.kill(node));
        join_all(self.machines().map(|node| self.join(node))).await;
        let found = self.digest(name).await?;
        any_of.contains(&&*found).then_some(()).ok_or(Halt::Wrong(format!("{name} holds other rows")))
    }

    /// Once every database of the story has been dropped.
    async fn must_free_everything(&self) -> Step {
        let left = || {
            let pages = self.bucket.keys("/pages/").into_iter().filter(|key| !key.contains("/db/d"));
            Vec::from_iter(pages.chain(self.bucket.keys("/pins/")))
        };
        let is_freed = self.until(20 * EXPIRY, async || left().is_empty()).await;
        is_freed.then_some(()).ok_or_else(|| Halt::Wrong(format!("{:?} are never deleted", left())))
    }
}

pub(super) fn digest_of(name: &str) -> String {
    format!("SELECT md5(string_agg(v, '' ORDER BY n)) FROM {name}.t")
}

/// The second link of the chain is made once the first has a manifest.
pub async fn a_copy_of_a_copy_outlives_both(cluster: &Cluster) -> Step {
    cluster.open_shop().await?;
    cluster.insist("CREATE DATABASE copy TEMPLATE shop").await?;
    cluster.insist("UPDATE copy.t SET v = 'changed' WHERE n = 7").await?;
    cluster.sleep(secs(2)).await;
    outlive_both(cluster, ()).await
}

/// Here it has only its entry, which names the first template's manifest.
pub async fn a_copy_is_copied_before_its_first_snapshot(cluster: &Cluster) -> Step {
    cluster.open_shop().await?;
    let no_snapshot = cluster.traps.stall(Point::before(Verb::Create, "/copy/image/"));
    cluster.insist("CREATE DATABASE copy TEMPLATE shop").await?;
    outlive_both(cluster, no_snapshot).await
}

async fn outlive_both(cluster: &Cluster, until_copied: impl Sized) -> Step {
    let rows = cluster.digest("copy").await?;
    cluster.insist("CREATE DATABASE heir TEMPLATE copy").await?;
    drop(until_copied);
    cluster.insist("DROP DATABASE shop; DROP DATABASE copy").await?;
    cluster.sleep(3 * EXPIRY).await;
    cluster.must_hold("heir", &[&rows]).await?;
    cluster.insist("DROP DATABASE heir").await?;
    cluster.must_free_everything().await
}

/// The template deletes the snapshot that it has lent, since it sees no pin yet.
pub async fn a_pin_comes_too_late(cluster: &Cluster) -> Step {
    let before = cluster.open_shop().await?;
    let (pinning, lent) =
        (cluster.traps.stall(Point::before(Verb::Put, "/pins/")), cluster.bucket.keys("/shop/image/"));
    let expire = async {
        cluster.reach(&pinning).await?;
        cluster.rewrite("shop").await?;
        cluster.expect(async || lent.iter().all(|key| cluster.bucket.keys(key).is_empty())).await?;
        drop(pinning);
        cluster.digest("shop").await
    };
    let (copied, after) = join!(cluster.insist("CREATE DATABASE copy TEMPLATE shop"), expire);
    copied?;
    cluster.must_hold("copy", &[&before, &after?]).await
}

/// The template's owner vouches for a snapshot that only an image in its memory keeps. That image goes while an expiry
/// waits for its listing of the pins, which was made before the pin.
pub async fn a_lent_image_goes_while_pins_are_listed(cluster: &Cluster) -> Step {
    cluster.open_shop().await?;
    let traps = &cluster.traps;
    let publishing = traps.stall(Point::before(Verb::Create, "/shop/image/"));
    cluster.insist("UPDATE shop.t SET v = 'changed' WHERE n = 7").await?;
    cluster.reach(&publishing).await?;
    // The stalled snapshot falls behind the horizon, and the moment does not.
    cluster.sleep(secs(30)).await;
    let (rows, moment) = (cluster.digest("shop").await?, cluster.insist("SELECT now()").await?);
    cluster.insist("UPDATE shop.t SET v = 'later' WHERE n = 8").await?;
    let past = format!("SET bucketbound.as_of = '{moment}'");
    let pinning = traps.stall(Point::before(Verb::Put, "/pins/"));
    let listing = traps.stall(Point::after(Verb::List, format!("/pins/{}/db/shop/", bucket::spread("shop"))));
    let expire = async {
        cluster.reach(&pinning).await?;
        drop(publishing);
        cluster.reach(&listing).await.map(|_| drop(pinning))
    };
    let restore = format!("{past}; CREATE DATABASE copy TEMPLATE shop");
    let (copied, expired) = join!(cluster.insist(&restore), expire);
    copied.and(expired)?;
    cluster.sleep(secs(4)).await;
    drop(listing);
    cluster.insist("DROP DATABASE shop").await?;
    cluster.sleep(4 * EXPIRY).await;
    // The copy's rows would not show this, since expiry spares the pages of a pinned manifest that is lost.
    let is_kept = |pin: &String| manifest_of(pin).is_some_and(|key| !cluster.bucket.keys(&key).is_empty());
    if !cluster.bucket.keys("/db/shop/manifest-").iter().any(is_kept) {
        return Err(Halt::Wrong("the manifest that the copy has pinned is gone".into()));
    }
    cluster.must_hold("copy", &[&rows]).await
}

/// The end of the key of the manifest of `shop` that a pin names. Manifests are listed newest first.
fn manifest_of(pin: &str) -> Option<String> {
    let (epoch, number) = pin.split_once("/manifest-")?.1.split('/').next()?.split_once('-')?;
    let [epoch, number] = [epoch, number].map(|it| u64::from_str_radix(it, 16).ok());
    Some(format!("/shop/image/{:016x}-{:016x}", !epoch?, !number?))
}

/// Nobody tries the name again, and still the template's pages must go in the end.
pub async fn an_owner_dies_between_its_pin_and_its_entry(cluster: &Cluster) -> Step {
    cluster.open_shop().await?;
    let pinned = cluster.traps.freeze(Point::after(Verb::Put, "/pins/"));
    let kill = async { cluster.reach(&pinned).await.map(|owner| cluster.kill(owner)) };
    join!(cluster.ask(0, "CREATE DATABASE copy TEMPLATE shop"), kill).1?;
    drop(pinned);
    cluster.insist("DROP DATABASE shop").await?;
    // The round of closed names would find it too, but that comes only once an hour at the usual retention.
    if !cluster.until(2 * EXPIRY, async || cluster.bucket.keys("/pins/").is_empty()).await {
        return Err(Halt::Wrong("the takeover left a pin that nobody needs".into()));
    }
    cluster.must_free_everything().await
}

/// The template is written while the copy is being made. Whoever then finds no copy, at the time or as of that time,
/// has seen the write come first, so the copy must hold it.
pub async fn a_write_overtakes_a_copy(cluster: &Cluster) -> Step {
    let before = cluster.open_shop().await?;
    let pinning = cluster.traps.stall(Point::before(Verb::Put, "/pins/"));
    let is_absent = async |sql: &str| cluster.ask(1, sql).await.is_err_and(|it| it.code() == Some("42P01"));
    let overtake = async {
        cluster.reach(&pinning).await?;
        cluster.rewrite("shop").await?;
        let seen = (cluster.insist("SELECT now()").await?, is_absent("SELECT FROM copy.t").await);
        drop(pinning);
        Ok(seen)
    };
    let (copied, seen) = join!(cluster.insist("CREATE DATABASE copy TEMPLATE shop"), overtake);
    let (moment, was_absent) = copied.and(seen)?;
    let was_absent =
        was_absent || is_absent(&format!("SET bucketbound.as_of = '{moment}'; SELECT FROM copy.t")).await;
    match was_absent && cluster.digest("copy").await? == before {
        true => Err(Halt::Wrong("the copy came both before a write to its template and after it".into())),
        false => Ok(()),
    }
}

/// Two databases number their objects alike. One name holds each in turn, and its past is read across the change.
pub async fn a_name_is_given_to_a_copy(cluster: &Cluster) -> Step {
    let rows = cluster.open_shop().await?;
    cluster.insist("CREATE DATABASE other; CREATE TABLE other.t AS SELECT n, 'x' AS v FROM generate_series(1, 200) n").await?;
    cluster.rewrite("other").await?;
    cluster.sleep(secs(2)).await;
    let (others, moment) = (cluster.digest("other").await?, cluster.insist("SELECT now()").await?);
    let past = format!("SET bucketbound.as_of = '{moment}'");
    for (creation, expected) in [
        ("CREATE DATABASE shop TEMPLATE other".into(), &others),
        (format!("{past}; CREATE DATABASE shop TEMPLATE shop"), &rows),
    ] {
        cluster.insist("DROP DATABASE shop").await?;
        cluster.insist(&creation).await?;
        for _ in 0..2 {
            let found = (
                cluster.digest("shop").await?,
                cluster.insist(&format!("{past}; {}", digest_of("shop"))).await?,
            );
            if (&found.0, &found.1) != (expected, &rows) {
                return Err(Halt::Wrong(format!("after {creation}, it holds or held other rows")));
            }
            cluster.sleep(secs(2)).await;
        }
    }
    // It must heed its own pin.
    cluster.insist("ALTER SYSTEM SET bucketbound.retention = '0'").await?;
    cluster.sleep(2 * EXPIRY).await;
    cluster.must_hold("shop", &[&rows]).await
}

/// The name looks free to its owner, but the DROP that freed it is undecided, and may never commit.
pub async fn a_name_is_copied_from_itself_during_its_drop(cluster: &Cluster) -> Step {
    cluster.open_shop().await?;
    // A login would wait for the DROP, which changes the roles too.
    let mut session = cluster.log_in(0).await.map_err(|_| Halt::Astray)?;
    let undecided = cluster.traps.stall(Point::before(Verb::Create, "/decision/"));
    let copy = async {
        cluster.sleep(secs(1)).await;
        let refusal = session.query("CREATE DATABASE shop TEMPLATE shop").await.err();
        (refusal, cluster.world.now())
    };
    let decide = async {
        cluster.sleep(secs(2)).await;
        drop(undecided);
        cluster.world.now()
    };
    match join!(cluster.ask(1, "DROP DATABASE shop"), copy, decide) {
        (_, (Some(refusal), refused_at), decided_at)
            if refusal.code() == Some("3D000") && refused_at < decided_at =>
        {
            Err(Halt::Wrong("a client heard of a DROP that had not committed".into()))
        }
        _ => Ok(()),
    }
}
