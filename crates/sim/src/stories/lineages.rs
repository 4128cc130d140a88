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
const LISTING: &str = "SELECT string_agg(datname, ' ' ORDER BY datname) FROM pg_database WHERE datname < 'd'";

/// For each database, the version of each row.
type World = BTreeMap<&'static str, BTreeMap<usize, usize>>;

struct Lineages<'a> {
    cluster: &'a Cluster,
    present: World,
    past: Vec<(Moment, World)>,
    backed_up: Option<World>,
    target: Arc<SimulatedBucket>,
}

/// The rest is left to the seed: the size of objects, and how soon snapshots and deletions come.
pub fn prepare(setup: &mut Setup) {
    (setup.running, setup.shape.nodes, setup.shape.databases) = (2, 2, 1);
}

pub async fn names_are_copied_and_restored_at_random(cluster: &Cluster) -> Step {
    let (dice, latency) = (&cluster.dice, cluster.setup.bucket_latency);
    let target = SimulatedBucket::new(&cluster.executor, &cluster.traps, latency);
    let mut lineages = Lineages { cluster, present: World::new(), past: Vec::new(), backed_up: None, target };
    let retention = dice.pick(&["3 s", "10 s", "1 day"]);
    lineages.run(None, &format!("ALTER SYSTEM SET bucketbound.retention = '{retention}'")).await?;
    for step in 0..STEPS {
        lineages.change(dice.pick(&NAMES), step).await?;
        let now = lineages.run(None, "SELECT now()").await?.as_deref().and_then(Moment::parse);
        lineages.past.push((now.ok_or(Halt::Astray)?, lineages.present.clone()));
        lineages.disturb().await?;
        let (moment, world) = &lineages.past[dice.within(0..step + 1)];
        lineages.check(Some(*moment), world).await?;
        lineages.check(None, &lineages.present).await?;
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

impl Lineages<'_> {
    async fn change(&mut self, name: &'static str, version: usize) -> Step {
        let dice = &self.cluster.dice;
        let first = dice.within(0..100);
        let last = first + dice.pick(&[0, 10, 100]);
        match (self.present.get_mut(name), dice.within(0..10)) {
            (None, _) => return self.create(name).await,
            (Some(_), 0..4) => {
                self.present.remove(name);
                self.run(None, &format!("DROP DATABASE {name}")).await
            }
            (Some(rows), 4) => {
                rows.retain(|id, _| !(first..=last).contains(id));
                self.run(None, &format!("DELETE FROM {name}.t WHERE id BETWEEN {first} AND {last}")).await
            }
            (Some(rows), _) => {
                rows.extend((first..=last).map(|id| (id, version)));
                let upsert = format!(
                    "INSERT INTO {name}.t SELECT id, version, {BODY}
                     FROM (SELECT id, {version} AS version FROM generate_series({first}, {last}) id) new
                     ON CONFLICT (id) DO UPDATE SET version = excluded.version, body = excluded.body"
                );
                self.run(None, &upsert).await
            }
        }
        .map(drop)
    }

    /// As a copy, unless the template that is drawn was not there.
    async fn create(&mut self, name: &'static str) -> Step {
        let dice = &self.cluster.dice;
        let recent = self.past.iter().rev().take(dice.pick(&[0, 3, 3, STEPS])).len();
        let then = (recent > 0).then(|| &self.past[self.past.len() - dice.within(1..recent + 1)]);
        let (as_of, world) = then.map_or((None, &self.present), |(moment, world)| (Some(*moment), world));
        let template = dice.pick(&NAMES);
        let create = match world.contains_key(template) {
            true => self.run(as_of, &format!("CREATE DATABASE {name} TEMPLATE {template}")).await?,
            false => {
                let table = format!("CREATE TABLE {name}.t (id int PRIMARY KEY, version int, body text)");
                self.run(None, &format!("CREATE DATABASE {name}; {table}")).await?
            }
        };
        let rows = world.get(template).cloned().unwrap_or_default();
        self.present.extend(create.map(|_| (name, rows)));
        Ok(())
    }

    async fn disturb(&mut self) -> Step {
        let (cluster, dice) = (self.cluster, &self.cluster.dice);
        let node = dice.within(cluster.machines());
        match dice.within(0..12) {
            0 => cluster.kill(node),
            1 => cluster.shut_down(node).await,
            2 => cluster.machines().for_each(|node| cluster.kill(node)),
            3 | 4 if back_up(cluster, &self.target, TO_THE_END).await? => {
                self.backed_up = Some(self.present.clone())
            }
            _ => cluster.sleep(dice.any_scale(millis(1), secs(4))).await,
        }
        futures::future::join_all(cluster.machines().map(|node| cluster.join(node))).await;
        Ok(())
    }

    async fn check(&self, as_of: Option<Moment>, world: &World) -> Step {
        for (query, expected) in questions(world) {
            if let Some(found) = self.run(as_of, &query).await?.filter(|found| *found != expected) {
                return Err(Halt::Wrong(format!("as of {as_of:?}, {query} gave {found}, not {expected}")));
            }
        }
        Ok(())
    }

    async fn check_backup(&self) -> Step {
        let Some(world) = &self.backed_up else { return Ok(()) };
        let (queries, expected): (Vec<_>, Vec<_>) = questions(world).into_iter().unzip();
        match restore(self.cluster, &self.target, &queries).await {
            Ok(found) if found == expected => Ok(()),
            found => Err(Halt::Wrong(format!("the backup gave {found:?}, not {expected:?}"))),
        }
    }

    /// A name keeps its leases, and its last manifest.
    async fn erase(&self) -> Step {
        for name in self.present.keys() {
            self.run(None, &format!("DROP DATABASE {name}")).await?;
        }
        self.run(None, "ALTER SYSTEM SET bucketbound.retention = '1 s'").await?;
        let left_of = |name: &str| {
            let mut keys = self.cluster.bucket.keys("");
            keys.retain(|key| key.contains(&format!("/{name}/")) && !key.contains("/lease/"));
            keys
        };
        let is_erased = async || NAMES.iter().all(|name| left_of(name).len() <= 1);
        match self.cluster.until(secs(600), is_erased).await {
            true => Ok(()),
            false => Err(Halt::Wrong(format!("these are still there: {:?}", NAMES.map(left_of)))),
        }
    }

    /// The first field of the answer, or `None` if the moment has expired.
    async fn run(&self, as_of: Option<Moment>, sql: &str) -> Step<Option<String>> {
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
