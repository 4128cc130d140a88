//! A few names are written, dropped, copied to each other and restored from each other's past, at random.
//!
//! So one name holds many databases in turn, each sharing pages with others, while nodes come and go and history
//! expires. A model says what every name held at every moment. The present, the past and the last backup must agree
//! with it, and once all are dropped nothing of them may be left.

use std::{collections::BTreeMap, sync::Arc};

use lab::{client::Failure, history::Moment};

use super::{
    Step,
    backups::{TO_THE_END, back_up, restore},
};
use crate::{Cluster, Halt, Setup, SimulatedBucket, millis, secs};

const NAMES: [&str; 3] = ["ash", "birch", "cedar"];
const STEPS: usize = 40;
const BODY: &str = "repeat(md5(id || '.' || version), 30)";
const LISTING: &str = "SELECT string_agg(datname, ' ' ORDER BY datname) FROM pg_database WHERE datname NOT IN ('d0', 'postgres')";

/// For each database, the version of each row.
type World = BTreeMap<&'static str, BTreeMap<usize, usize>>;

pub(super) struct Lineages<'a> {
    cluster: &'a Cluster,
    names: &'a [&'static str],
    pub present: World,
    pub past: Vec<(Moment, World)>,
    backed_up: Option<World>,
    target: Arc<SimulatedBucket>,
}

/// The rest is left to the seed: the size of objects, and how soon snapshots and deletions come.
pub fn prepare(setup: &mut Setup) {
    (setup.running, setup.shape.nodes, setup.shape.databases) = (2, 2, 1);
}

pub async fn names_are_copied_and_restored_at_random(cluster: &Cluster) -> Step {
    let (dice, mut lineages) = (&cluster.dice, Lineages::new(cluster, &NAMES));
    lineages.keep_for(dice.pick(&["3 s", "10 s", "1 day"])).await?;
    for step in 0..STEPS {
        lineages.change(dice.pick(&NAMES), step).await?;
        lineages.note_moment().await?;
        lineages.disturb(true).await?;
        lineages.check_a_moment_and_the_present().await?;
    }
    lineages.check_backup().await?;
    lineages.erase().await
}

/// Each query that shows a world, with its answer.
fn questions(world: &World) -> Vec<(String, String)> {
    let rows = world.iter().map(|(name, rows)| {
        let query = format!(
            "SELECT string_agg(id || ':' || version, ' ' ORDER BY id) FROM {name}.t WHERE body = {BODY}"
        );
        (query, Vec::from_iter(rows.iter().map(|(id, version)| format!("{id}:{version}"))).join(" "))
    });
    rows.chain([(LISTING.into(), Vec::from_iter(world.keys().copied()).join(" "))]).collect()
}

pub(super) fn upsert(name: &str, first: usize, last: usize, version: usize) -> String {
    format!(
        "INSERT INTO {name}.t SELECT id, version, {BODY}
         FROM (SELECT id, {version} AS version FROM generate_series({first}, {last}) id) new
         ON CONFLICT (id) DO UPDATE SET version = excluded.version, body = excluded.body"
    )
}

impl<'a> Lineages<'a> {
    pub fn new(cluster: &'a Cluster, names: &'a [&'static str]) -> Self {
        let target = SimulatedBucket::new(&cluster.executor, &cluster.traps, cluster.setup.bucket_latency);
        Self { cluster, names, present: World::new(), past: Vec::new(), backed_up: None, target }
    }

    pub async fn keep_for(&self, retention: &str) -> Step {
        self.run(None, &format!("ALTER SYSTEM SET bucketbound.retention = '{retention}'")).await.map(drop)
    }

    pub async fn note_moment(&mut self) -> Step {
        let now = self.run(None, "SELECT now()").await?.as_deref().and_then(Moment::parse);
        self.past.push((now.ok_or(Halt::Astray)?, self.present.clone()));
        Ok(())
    }

    pub async fn change(&mut self, name: &'static str, version: usize) -> Step {
        let dice = &self.cluster.dice;
        let (first, more) = (dice.within(0..100), dice.pick(&[0, 10, 100]));
        match (self.present.get_mut(name), dice.within(0..10)) {
            (None, _) => self.create(name).await,
            (Some(_), 0..4) => self.drop_database(name).await,
            (Some(rows), 4) => {
                let last = first + more;
                rows.retain(|id, _| !(first..=last).contains(id));
                let delete = format!("DELETE FROM {name}.t WHERE id BETWEEN {first} AND {last}");
                self.run(None, &delete).await.map(drop)
            }
            (Some(_), _) => self.write(name, first, more, version).await,
        }
    }

    pub async fn write(&mut self, name: &'static str, first: usize, more: usize, version: usize) -> Step {
        self.present.entry(name).or_default().extend((first..=first + more).map(|id| (id, version)));
        self.run(None, &upsert(name, first, first + more, version)).await.map(drop)
    }

    pub async fn drop_database(&mut self, name: &'static str) -> Step {
        self.present.remove(name);
        self.run(None, &format!("DROP DATABASE {name}")).await.map(drop)
    }

    pub async fn create_empty(&mut self, name: &'static str) -> Step {
        self.present.insert(name, BTreeMap::new());
        let table = format!("CREATE TABLE {name}.t (id int PRIMARY KEY, version int, body text)");
        self.run(None, &format!("CREATE DATABASE {name}; {table}")).await.map(drop)
    }

    /// As a copy, unless the template that is drawn was not there.
    async fn create(&mut self, name: &'static str) -> Step {
        let dice = &self.cluster.dice;
        let recent = self.past.iter().rev().take(dice.pick(&[0, 3, 3, STEPS])).len();
        let then = (recent > 0).then(|| &self.past[self.past.len() - dice.within(1..recent + 1)]);
        let (as_of, world) = then.map_or((None, &self.present), |(moment, world)| (Some(*moment), world));
        let template = dice.pick(self.names);
        let Some(rows) = world.get(template).cloned() else { return self.create_empty(name).await };
        let copied = self.run(as_of, &format!("CREATE DATABASE {name} TEMPLATE {template}")).await?;
        self.present.extend(copied.map(|_| (name, rows)));
        Ok(())
    }

    pub async fn disturb(&mut self, backs_up: bool) -> Step {
        let (cluster, dice) = (self.cluster, &self.cluster.dice);
        let node = dice.within(cluster.machines());
        match dice.within(0..12) {
            0 => cluster.kill(node),
            1 => cluster.shut_down(node).await,
            2 => cluster.machines().for_each(|node| cluster.kill(node)),
            3 | 4 if backs_up && back_up(cluster, &self.target, TO_THE_END).await? => {
                self.backed_up = Some(self.present.clone())
            }
            _ => cluster.sleep(dice.any_scale(millis(1), secs(4))).await,
        }
        futures::future::join_all(cluster.machines().map(|node| cluster.join(node))).await;
        Ok(())
    }

    pub async fn check_a_moment_and_the_present(&self) -> Step {
        if let Some((moment, world)) = self.past.get(self.cluster.dice.within(0..self.past.len().max(1))) {
            self.check(Some(*moment), world).await?;
        }
        self.check(None, &self.present).await
    }

    pub async fn check(&self, as_of: Option<Moment>, world: &World) -> Step {
        for (query, expected) in questions(world) {
            if let Some(found) = self.run(as_of, &query).await?.filter(|found| *found != expected) {
                return Err(Halt::Wrong(format!("as of {as_of:?}, {query} gave {found}, not {expected}")));
            }
        }
        Ok(())
    }

    pub async fn check_backup(&self) -> Step {
        let Some(world) = &self.backed_up else { return Ok(()) };
        let (queries, expected): (Vec<_>, Vec<_>) = questions(world).into_iter().unzip();
        match restore(self.cluster, &self.target, &queries).await {
            Ok(found) if found == expected => Ok(()),
            found => Err(Halt::Wrong(format!("the backup gave {found:?}, not {expected:?}"))),
        }
    }

    /// A name keeps its leases and its last manifest. A node that is killed while it times a request leaves an empty probe.
    pub async fn erase(&self) -> Step {
        for name in self.present.keys() {
            self.run(None, &format!("DROP DATABASE {name}")).await?;
        }
        self.keep_for("1 s").await?;
        let left_of = |name: &str| {
            let mut keys = self.cluster.bucket.keys("");
            keys.retain(|key| {
                key.contains(&format!("/{name}/")) && !key.contains("/lease/") && !key.contains("/probe/")
            });
            keys
        };
        let is_erased = async || self.names.iter().all(|name| left_of(name).len() <= 1);
        match self.cluster.until(secs(600), is_erased).await {
            true => Ok(()),
            false => Err(Halt::Wrong(format!(
                "these are still there: {:?}",
                Vec::from_iter(self.names.iter().copied().map(left_of))
            ))),
        }
    }

    /// The first field of the answer, or `None` if the moment has expired.
    pub async fn run(&self, as_of: Option<Moment>, sql: &str) -> Step<Option<String>> {
        let cluster = self.cluster;
        let attempt = async || {
            let mut connection = cluster.log_in(cluster.dice.within(cluster.machines())).await?;
            if let Some(moment) = as_of {
                connection.query(&moment.setting()).await?;
            }
            connection.query(sql).await
        };
        for _ in 0..300 {
            match attempt().await {
                Ok(answers) => {
                    let field = answers[0].rows.first().and_then(|row| row.text(0));
                    return Ok(Some(field.unwrap_or_default().into()));
                }
                Err(Failure::Refused(refusal)) if refusal.message.contains("too old") => return Ok(None),
                Err(Failure::Refused(refusal)) if refusal.code != "40001" => {
                    return Err(Halt::Wrong(format!("as of {as_of:?}, {sql} gave {refusal}")));
                }
                Err(Failure::Unknown(_)) => return Err(Halt::Astray),
                Err(_) => cluster.sleep(millis(100)).await,
            }
        }
        Err(Halt::Wrong(format!("as of {as_of:?}, {sql} is never answered")))
    }
}
