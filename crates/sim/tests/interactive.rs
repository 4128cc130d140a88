//! Month-end as `bench --interactive` sends it at 30,000 transactions a second, scaled down so that each account and
//! each database is as busy. Work takes no time here, so these are the waits for the bucket and for locks alone.

use std::{cell::RefCell, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use sim::{Cluster, Executor, Setup, Story};

const MERCHANTS: usize = 100;
/// Of the transactions that write. A fifth of those are payments.
const RATE: u32 = 1500;

/// So many for each merchant on average, by Zipf's law.
fn accounts(each: u64) -> Vec<(usize, usize)> {
    let weight = |merchant: usize| (merchant as f64 + 1.0).powf(-0.8);
    let scale = each as f64 * MERCHANTS as f64 / (0..MERCHANTS).map(weight).sum::<f64>();
    let of =
        |merchant| (0..(weight(merchant) * scale).round() as usize).map(move |number| (merchant, number));
    (0..MERCHANTS).flat_map(of).collect()
}

/// Returns how long each payment took, in order.
async fn pay(cluster: &Cluster, seconds: u32, begin: &str) -> Vec<Duration> {
    join_all(cluster.machines().map(|node| cluster.join(node))).await;
    let accounts = accounts(lab::fuzz::setting("ACCOUNTS", 500));
    let create = async |merchant| {
        let rows = 2 * accounts.iter().filter(|it| it.0 == merchant).count();
        let table = format!("m{merchant}.balances");
        let sql = format!(
            "CREATE DATABASE m{merchant}; CREATE TABLE {table} (id int PRIMARY KEY, cents int); \
             INSERT INTO {table} SELECT generate_series(0, {rows}), 0"
        );
        cluster.log_in(0).await.unwrap().query(&sql).await.unwrap();
    };
    join_all((0..MERCHANTS).map(create)).await;
    let (idle, waits) = (RefCell::new(Vec::new()), RefCell::new(Vec::new()));
    let transact = async |number: u32| {
        let (began, spare) = (cluster.world.now(), idle.borrow_mut().pop());
        let mut client = match spare {
            Some(client) => client,
            None => cluster.log_in(number as usize % 3).await.unwrap(),
        };
        let mut legs =
            Vec::from_iter((0..=u32::from(number.is_multiple_of(5))).map(|_| cluster.dice.pick(&accounts)));
        legs.sort_unstable();
        legs.dedup();
        let mut writes = Vec::new();
        client.query(begin).await.unwrap();
        // An invoice locks its customer, and a payment its balances.
        for (merchant, id) in legs.iter().map(|(merchant, id)| (merchant, 2 * id + legs.len() - 1)) {
            let read = client
                .query(&format!("SELECT cents FROM m{merchant}.balances WHERE id = {id} FOR UPDATE"))
                .await;
            let cents = read.unwrap()[0].rows[0].integer(0).unwrap() + 1;
            writes.push(format!("UPDATE m{merchant}.balances SET cents = {cents} WHERE id = {id}"));
        }
        for statement in writes.iter().map(String::as_str).chain(["COMMIT"]) {
            client.query(statement).await.unwrap();
        }
        waits.borrow_mut().extend((legs.len() == 2).then(|| cluster.world.now() - began));
        idle.borrow_mut().push(client);
    };
    let rate = lab::fuzz::setting("RATE", RATE.into()) as u32;
    let arrive =
        async |number| (cluster.sleep(cluster.dice.up_to(Duration::from_secs(2) / rate)).await, number).1;
    stream::iter(0..rate * seconds).then(arrive).for_each_concurrent(None, transact).await;
    let mut waits = waits.take();
    waits.sort_unstable();
    waits
}

#[test]
fn interactive_payments_on_busy_accounts_never_conflict_and_are_prompt() {
    for (reads, begin, most_ms) in [
        (front::Reads::Confirmed, "BEGIN", 330),
        (front::Reads::Leased, "BEGIN", 310),
        (front::Reads::Confirmed, "BEGIN; SET LOCAL bucketbound.answers = provisional", 190),
    ] {
        let executor = Executor::new(lab::fuzz::setting("SEED", 0));
        let mut setup = Setup::draw(&executor.dice);
        (Story::named("a_whole_transaction_never_conflicts").unwrap().prepare)(&mut setup);
        (setup.cache_bytes, setup.memory_bytes, setup.reads) = (256 << 20, 4 << 30, reads);
        executor.make_work_free();
        let cluster = Cluster::new(&executor, setup);
        let waits = executor.block_on(pay(&cluster, lab::fuzz::setting("ROUNDS", 4) as u32, begin));
        assert_eq!(executor.first_panic(), None);
        executor.clear();
        let waits = waits.unwrap();
        let [median, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100].as_millis());
        println!("{reads:?}, {begin}: a median of {median} ms, and a p99 of {p99}");
        assert!(p99 < most_ms);
    }
}
