//! A listener hears of every commit once and in its database's order, and of nothing else, or its connection ends.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    time::Duration,
};

use futures::{future::join_all, join};
use lab::history::database_name;

use super::{
    Step,
    counters::{ask, log_in},
};
use crate::{Cluster, Halt, Setup, aborts::storm_of_aborts, millis, secs, storm::storm};

/// Each commit says its place in its database's order, and a number that no other try has.
const BOOKS: &str = "CREATE TABLE said (place bigint PRIMARY KEY, try bigint);
    CREATE FUNCTION say(try bigint) RETURNS void LANGUAGE plpgsql SET search_path = public AS $$
    DECLARE next bigint := (SELECT coalesce(max(place), 0) + 1 FROM said);
    BEGIN INSERT INTO said VALUES (next, try); PERFORM pg_notify('said', next || ' ' || try); END $$";
const DATABASES: u32 = 4;

pub fn prepare(setup: &mut Setup) {
    super::watched_trio(setup);
    setup.running = 2;
}

/// What one connection has heard of one database.
struct Hearing {
    /// The last place when it had begun to listen.
    began_after: i64,
    heard: Vec<(i64, i64)>,
}

struct Scene<'a> {
    cluster: &'a Cluster,
    databases: u32,
    /// How long a listener stays in a transaction before it first waits.
    busy_for: Duration,
    speakers_go_on: Cell<bool>,
    listeners_go_on: Cell<bool>,
    tries: Cell<i64>,
    /// For each connection that has listened, whether it lasted, and what it heard.
    connections: RefCell<Vec<(bool, BTreeMap<u32, Hearing>)>>,
}

impl Scene<'_> {
    async fn speak(&self) {
        let Cluster { dice, world, .. } = self.cluster;
        while self.speakers_go_on.get() {
            let number = self.tries.replace(self.tries.get() + 1);
            let say = || {
                format!(
                    "SELECT {}.say({number})",
                    database_name(dice.within(0..self.databases as usize) as u32)
                )
            };
            let sql = match dice.within(0..4) {
                0 => say(),
                1 => format!("BEGIN; {}; SAVEPOINT s; {}; ROLLBACK TO s; COMMIT", say(), say()),
                _ => format!("{}; {}", say(), say()),
            };
            let send =
                async { self.cluster.log_in(dice.within(self.cluster.machines())).await?.query(&sql).await };
            world.timeout(secs(5), send).await;
            self.cluster.sleep(millis(5) + dice.up_to(millis(100))).await;
        }
    }

    /// Listens to one database, or to all, and connects again whenever it must.
    async fn keep_listening(&self, node: Option<usize>, only: Option<u32>) {
        while self.listeners_go_on.get() {
            let node = node.unwrap_or_else(|| self.cluster.dice.within(self.cluster.machines()));
            let _ = self.listen(node, only).await;
            self.cluster.sleep(millis(100)).await;
        }
    }

    async fn listen(&self, node: usize, only: Option<u32>) -> Step {
        let begin = async {
            let mut client = match only {
                Some(database) => log_in(self.cluster, node, database).await?,
                None => self.cluster.log_in(node).await.map_err(|_| Halt::Astray)?,
            };
            ask(&mut client, "LISTEN said").await?;
            let mut hearings = BTreeMap::new();
            for database in only.map_or(0..self.databases, |only| only..only + 1) {
                let count = format!("SELECT count(*) FROM {}.public.said", database_name(database));
                let began_after = ask(&mut client, &count).await?.ok_or(Halt::Astray)?;
                hearings.insert(database, Hearing { began_after, heard: Vec::new() });
            }
            Ok((client, hearings))
        };
        let (mut client, mut hearings) =
            self.cluster.world.timeout(secs(5), begin).await.ok_or(Halt::Astray)??;
        if !self.busy_for.is_zero() {
            ask(&mut client, "BEGIN").await?;
            self.cluster.sleep(self.busy_for).await;
            ask(&mut client, "COMMIT").await?;
        }
        let mut has_lasted = true;
        while has_lasted && self.listeners_go_on.get() {
            has_lasted = !matches!(
                self.cluster.world.timeout(secs(1), client.await_notification()).await,
                Some(Err(_))
            );
        }
        for (channel, payload) in client.notifications {
            let is_from = |database: &u32| channel == format!("{}.said", database_name(*database));
            let database = only.or((0..self.databases).find(is_from)).expect("a channel names its database");
            let [place, number] = [0, 1].map(|at| payload.split(' ').nth(at).unwrap().parse().unwrap());
            hearings.entry(database).and_modify(|it| it.heard.push((place, number)));
        }
        self.connections.borrow_mut().push((has_lasted, hearings));
        Ok(())
    }

    /// The try that took each place.
    async fn said_in(&self, database: u32) -> Option<Vec<i64>> {
        let mut client =
            log_in(self.cluster, self.cluster.dice.pick(&self.cluster.alive()), database).await.ok()?;
        let answer = client.query("SELECT try FROM said ORDER BY place").await.ok()?.pop()?;
        answer.rows.iter().map(|row| row.integer(0)).collect()
    }
}

impl Hearing {
    fn check(&self, said: &[i64], has_lasted: bool) -> Result<(), String> {
        let first = self.heard.first().map_or(i64::MAX, |it| it.0).min(self.began_after + 1);
        for (due, &(place, number)) in (first..).zip(&self.heard) {
            if said.get(place as usize - 1) != Some(&number) {
                return Err(format!("heard of try {number}, which did not commit in place {place}"));
            } else if place != due {
                return Err(format!("heard of place {place} when {due} was due"));
            }
        }
        match first + self.heard.len() as i64 {
            due if has_lasted && due <= said.len() as i64 => {
                Err(format!("is connected, and never heard of place {due}"))
            }
            _ => Ok(()),
        }
    }
}

/// Returns how many connections were ended. The listeners connect to `node`, or else anywhere.
async fn play(
    cluster: &Cluster,
    node: Option<usize>,
    busy_for: Duration,
    faults: impl Future<Output = Step>,
) -> Step<usize> {
    let databases = cluster.databases().end.min(DATABASES);
    for database in 0..databases {
        ask(&mut log_in(cluster, 0, database).await?, BOOKS).await?;
    }
    let ([speakers_go_on, listeners_go_on], (tries, connections)) =
        ([true; 2].map(Cell::new), Default::default());
    let scene = Scene { cluster, databases, busy_for, speakers_go_on, listeners_go_on, tries, connections };
    let events = async {
        let faults = async {
            cluster.sleep(secs(1)).await;
            let ended = faults.await;
            scene.speakers_go_on.set(false);
            ended
        };
        join!(faults, join_all((0..3).map(|_| scene.speak()))).0?;
        let mut said = Vec::new();
        for database in 0..databases {
            let has_read = async || scene.said_in(database).await.map(|it| said.push(it)).is_some();
            cluster.until(secs(40), has_read).await.then_some(()).ok_or(Halt::Astray)?;
        }
        cluster.sleep(secs(5)).await;
        Ok(said)
    };
    let events = async { (events.await, scene.listeners_go_on.set(false)).0 };
    let listeners = (0..databases).map(Some).chain([None]).map(|only| scene.keep_listening(node, only));
    let said: Vec<_> = join!(events, join_all(listeners)).0?;
    let connections = scene.connections.take();
    for (has_lasted, hearings) in &connections {
        for (&database, hearing) in hearings {
            let wrong = |what| Halt::Wrong(format!("a listener to database {database} {what}"));
            hearing.check(&said[database as usize], *has_lasted).map_err(wrong)?;
        }
    }
    let has_heard = connections.iter().flat_map(|it| it.1.values()).any(|it| !it.heard.is_empty());
    has_heard.then(|| connections.iter().filter(|it| !it.0).count()).ok_or(Halt::Astray)
}

pub async fn listeners_miss_nothing_in_a_storm(cluster: &Cluster) -> Step {
    play(cluster, None, secs(0), async { storm(cluster).await.map(|()| crate::run::heal(cluster)) })
        .await
        .map(drop)
}

pub async fn listeners_hear_nothing_of_an_abort(cluster: &Cluster) -> Step {
    play(cluster, None, secs(0), storm_of_aborts(cluster)).await.map(drop)
}

/// The owner of database 0 dies with commits in flight, which its successor will find in the bucket.
pub async fn listeners_learn_that_an_owner_has_died(cluster: &Cluster) -> Step {
    let [owner, other, _] = cluster.cast()?;
    let kill = async {
        cluster.kill(owner);
        cluster.sleep(secs(4)).await;
        Ok(())
    };
    play(cluster, Some(other), secs(0), kill).await.map(drop)
}

/// A node joins and another leaves.
pub async fn listeners_follow_handovers(cluster: &Cluster) -> Step {
    let (home, leaver, newcomer) = (0, 1, 2);
    let moves = async {
        cluster.join(newcomer).await;
        cluster.sleep(cluster.dice.up_to(secs(6))).await;
        cluster.shut_down(leaver).await;
        cluster.sleep(secs(2)).await;
        Ok(())
    };
    none_ended(play(cluster, Some(home), secs(0), moves).await?)
}

/// By the time that a listener fetches them, a giver and a taker both have notifications of one database.
pub async fn a_busy_listener_keeps_the_order_of_a_handover(cluster: &Cluster) -> Step {
    let moves = async {
        cluster.join(2).await;
        cluster.sleep(secs(9)).await;
        Ok(())
    };
    none_ended(play(cluster, Some(0), secs(10), moves).await?)
}

fn none_ended(connections: usize) -> Step {
    match connections {
        0 => Ok(()),
        ended => Err(Halt::Wrong(format!("{ended} listeners lost their connections, though no node failed"))),
    }
}
