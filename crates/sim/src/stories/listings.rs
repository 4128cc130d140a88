//! Which databases and roles exist is an answer like any other: never stale, and true of one moment
//! together with the rest of its transaction's.

use std::cell::Cell;

use futures::{future::try_join_all, join, try_join};
use lab::{
    client::{Answer, Failure, Statement, Style},
    history::database_name,
};

use super::Step;
use crate::{Cluster, Halt, millis, secs, storm::storm};

async fn send(cluster: &Cluster, node: usize, style: Style, sql: &[&str]) -> Result<Vec<Answer>, Failure> {
    let statements: Vec<_> = sql.iter().copied().map(Statement::new).collect();
    let attempt = async { cluster.log_in(node).await?.transaction(style, &statements).await };
    cluster.world.timeout(secs(20), attempt).await.unwrap_or(Err(Failure::Unknown("no answer".into())))
}

fn check(holds: bool, problem: impl FnOnce() -> String) -> Step {
    if holds { Ok(()) } else { Err(Halt::Wrong(problem())) }
}

pub async fn a_deposed_owner_is_asked_about_a_dropped_database(cluster: &Cluster) -> Step {
    let name = format!("x{:x}", cluster.dice.bits());
    let create = format!("CREATE DATABASE {name}; CREATE TABLE {name}.t (n BIGINT)");
    send(cluster, 0, Style::Text, &[&create]).await.map_err(|_| Halt::Astray)?;
    let owner = cluster.owner_of(&name).ok_or(Halt::Astray)?;
    cluster.sleep(secs(2)).await;
    let _ignorance = cluster.make_zombie(owner);
    let drop = format!("DROP DATABASE IF EXISTS {name}");
    cluster.expect(async || send(cluster, (owner + 1) % 3, Style::Text, &[&drop]).await.is_ok()).await?;

    let lists = async |filter: &str| {
        let sql = format!("SELECT FROM pg_database WHERE datname {filter} '{name}'");
        send(cluster, owner, Style::Text, &[&sql]).await.is_ok_and(|answers| !answers[0].rows.is_empty())
    };
    let describes = async { cluster.log_in(owner).await?.describe(&format!("SELECT n FROM {name}.t")).await };
    let (one, all, login, description) =
        join!(lists("="), lists("LIKE"), cluster.log_in_to(owner, &name), describes);
    let stale = [one, all, login.is_ok(), description.is_ok()];
    check(stale == [false; 4], || format!("by name, in the list, at login, described: {stale:?}"))
}

/// Each creates its database only if the other's is not there. Sometimes both names have had a lease.
pub async fn two_create_what_the_other_looked_for(cluster: &Cluster) -> Step {
    let [a, b] = [(); 2].map(|()| format!("x{:x}", cluster.dice.bits()));
    if cluster.dice.chance(0.5) {
        let claim = format!("DROP DATABASE IF EXISTS {a}; DROP DATABASE IF EXISTS {b}");
        send(cluster, 0, Style::Text, &[&claim]).await.map_err(|_| Halt::Astray)?;
    }
    let questions = [
        "SELECT FROM pg_database WHERE datname = 'X'",
        "SELECT FROM pg_catalog.pg_database d WHERE d.datname = 'X' AND d.datallowconn",
        "SELECT FROM pg_database WHERE datname LIKE 'X'",
        "SELECT FROM pg_namespace WHERE nspname = 'X'",
    ];
    let question = cluster.dice.pick(&questions);
    let create_unless = async |node: usize, own: &str, other: &str| {
        let mut connection = cluster.log_in(node).await.ok()?;
        let seen = connection.query(&format!("BEGIN; {}", question.replace('X', other))).await.ok()?;
        cluster.sleep(cluster.dice.up_to(millis(600))).await;
        let create = format!("CREATE DATABASE {own}{}", cluster.dice.pick(&["", "; COMMIT"]));
        seen[1].rows.is_empty().then_some(connection.query(&create).await.ok()?)?;
        connection.query("COMMIT").await.ok()
    };
    let (first, second) = join!(create_unless(1, &a, &b), create_unless(2, &b, &a));
    check(first.is_none() || second.is_none(), || format!("both were created after: {question}"))
}

/// The grant is acknowledged before the DROP commits, so it must not pass to the next database of that name.
pub async fn the_first_grant_races_a_drop(cluster: &Cluster) -> Step {
    let name = format!("x{:x}", cluster.dice.bits());
    let run =
        async |node, sql: &str| send(cluster, node, Style::Text, &[sql]).await.map_err(|_| Halt::Astray);
    run(0, &format!("CREATE DATABASE {name}")).await?;
    let mut dropper = cluster.log_in(1).await.map_err(|_| Halt::Astray)?;
    dropper.query(&format!("BEGIN; DROP DATABASE {name}")).await.map_err(|_| Halt::Astray)?;
    run(2, &format!("CREATE ROLE first; GRANT ALL ON DATABASE {name} TO first")).await?;
    if dropper.query("COMMIT").await.is_err() {
        run(1, &format!("DROP DATABASE {name}")).await?;
    }
    let grants = run(0, "SELECT FROM pg_access.grants").await?;
    check(grants[0].rows.is_empty(), || "a grant has outlived its database".into())
}

/// Twin databases, a role and a row come and go in one transaction, and must be seen all or none.
struct Twins<'a> {
    cluster: &'a Cluster,
    register: String,
    is_over: Cell<bool>,
    lists_given: Cell<u32>,
}

impl Twins<'_> {
    async fn come_and_go(&self) -> Step {
        let (Self { cluster, register, .. }, mut number) = (self, 0);
        while !self.is_over.get() {
            number += u32::from(cluster.dice.chance(0.3));
            let [a, b, role] = ["a", "b", "role"].map(|name| format!("twin_{name}{number}"));
            let come = format!(
                "CREATE DATABASE {a}; CREATE ROLE {role}; INSERT INTO {register} VALUES ({number}); CREATE DATABASE {b}"
            );
            let go = format!(
                "DROP DATABASE {b}; DROP ROLE {role}; DELETE FROM {register} WHERE n = {number}; DROP DATABASE {a}"
            );
            for change in [come, go] {
                let _ = send(cluster, cluster.dice.within(cluster.machines()), Style::Text, &[&change]).await;
                cluster.sleep(cluster.dice.any_scale(millis(1), secs(1))).await;
            }
        }
        Ok(())
    }

    async fn watch(&self) -> Step {
        let Self { cluster, register, .. } = self;
        let twins = "FROM pg_database WHERE datname LIKE 'twin%'";
        // Each gives twice the number of pairs.
        let questions = [
            format!("SELECT count(*) {twins}"),
            format!("SELECT 2 * count(*) FROM {register}"),
            format!("SELECT (SELECT count(*) {twins}) FROM {register} UNION ALL SELECT 0"),
            "SELECT 2 * count(*) FROM pg_roles WHERE rolname LIKE 'twin%'".to_owned(),
        ];
        while !self.is_over.get() {
            let asked = Vec::from_iter(
                (0..cluster.dice.within(1..4)).map(|_| &*questions[cluster.dice.within(0..4)]),
            );
            let style = cluster.dice.pick(&[Style::Text, Style::Pipeline, Style::Stepwise]);
            let answers = match send(cluster, cluster.dice.within(cluster.machines()), style, &asked).await {
                Ok(answers) => answers,
                Err(Failure::Refused(refusal)) => {
                    check(matches!(&*refusal.code, "40001" | "57P01" | "57P03"), || {
                        format!("{asked:?} gave {refusal}")
                    })?;
                    refusal.answers
                }
                Err(_) => Vec::new(),
            };
            let counts = Vec::from_iter(
                answers.iter().filter_map(|it| it.rows.iter().filter_map(|row| row.integer(0)).max()),
            );
            let agree = counts.iter().all(|&count| count % 2 == 0 && count == counts[0]);
            check(agree, || format!("{asked:?} gave {counts:?}"))?;
            let lists = asked.iter().take(counts.len()).filter(|question| question.contains(twins));
            self.lists_given.set(self.lists_given.get() + lists.count() as u32);
            cluster.sleep(cluster.dice.up_to(millis(200)) + millis(10)).await;
        }
        Ok(())
    }
}

/// Returns how many lists of databases were checked.
async fn twins_during(cluster: &Cluster, weather: impl Future<Output = Step>) -> Step<u32> {
    let register = format!("{}.twins", database_name(0));
    send(cluster, 0, Style::Text, &[&format!("CREATE TABLE {register} (n BIGINT)")])
        .await
        .map_err(|_| Halt::Astray)?;
    let twins = Twins { cluster, register, is_over: Cell::default(), lists_given: Cell::default() };
    let weather = async {
        let ended = weather.await;
        twins.is_over.set(true);
        ended
    };
    // The weather must run its course even if an answer is wrong.
    let (ended, watched) =
        join!(weather, async { try_join!(twins.come_and_go(), try_join_all((0..3).map(|_| twins.watch()))) });
    watched.and(ended).map(|()| twins.lists_given.get())
}

pub async fn twins_come_and_go(cluster: &Cluster) -> Step {
    let calm = async {
        cluster.sleep(secs(15)).await;
        Ok(())
    };
    let lists = twins_during(cluster, calm).await?;
    check(lists > 0, || "no list was ever given".into())
}

pub async fn twins_come_and_go_in_a_storm(cluster: &Cluster) -> Step {
    twins_during(cluster, storm(cluster)).await.map(drop)
}
