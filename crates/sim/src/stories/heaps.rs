//! A heap that is several times the cache, under faults. So runs meet stand-ins, patches move cells, and dirty pages shrink.

use std::cell::Cell;

use futures::{future::try_join_all, join};

use super::{Step, indexes::insist};
use crate::{Cluster, Halt, Setup, millis, storm::storm};

const ROWS: usize = 1200;
const CUSTOMERS: usize = 200;
/// Each has its own customers.
const CLERKS: usize = 4;
/// What a row holds, and how long it is, follow from its number and its version.
const MEMO: &str = "repeat(md5(n || '-' || version), 8 + version % 5)";

pub fn prepare(setup: &mut Setup) {
    (setup.cache_bytes, setup.memory_bytes, setup.node.shrink_above) = (192 << 10, 1 << 30, Some(0));
    setup.pages = pages::Tuning { shrinks_any_page: true, ..pages::Tuning::default() };
}

fn insert(numbers: &str) -> String {
    format!(
        "INSERT INTO shop.bills SELECT md5(n::text)::uuid, n, n % {CUSTOMERS}, version, {MEMO} \
         FROM generate_series({numbers}) n, (SELECT 0 AS version) first"
    )
}

pub async fn storm_with_a_heap(cluster: &Cluster) -> Step {
    let create = format!(
        "CREATE DATABASE shop; \
         CREATE TABLE shop.bills (id uuid PRIMARY KEY, n int, customer int, version int, memo text); \
         CREATE INDEX ON shop.bills (customer); CREATE INDEX ON shop.bills (version); {}",
        insert(&format!("0, {}", ROWS - 1))
    );
    cluster.ask(0, &create).await.map_err(|_| Halt::Astray)?;
    let is_over = Cell::new(false);
    let weather = async {
        let weather = storm(cluster).await;
        is_over.set(true);
        weather
    };
    let clerks = try_join_all((0..CLERKS).map(|clerk| keep_books(cluster, clerk, &is_over)));
    let (weather, kept) = join!(weather, clerks);
    kept.and(weather)?;
    match insist(cluster, &insert("7, 7")).await {
        Err(Halt::Wrong(error)) if error.contains("bills_pkey") => Ok(()),
        other => Err(Halt::Wrong(format!("a second row with the same key gave {:?}", other.ok()))),
    }
}

/// A write that is sent again, or arrives late, changes nothing.
async fn keep_books(cluster: &Cluster, clerk: usize, is_over: &Cell<bool>) -> Step {
    // The versions of each customer's bills.
    let mut books = vec![vec![0; ROWS / CUSTOMERS]; CUSTOMERS / CLERKS];
    let customer = |at: usize| at * CLERKS + clerk;
    for turn in (1..).take_while(|_| !is_over.get()) {
        let at = cluster.dice.within(0..books.len());
        let bill = cluster.dice.within(0..books[at].len() + 1);
        let number = bill * CUSTOMERS + customer(at);
        if let Some(version) = books[at].get_mut(bill) {
            let memo = MEMO.replace("version", &turn.to_string());
            let row = format!("id = md5('{number}')::uuid AND version < {turn}");
            insist(cluster, &format!("UPDATE shop.bills SET version = {turn}, memo = {memo} WHERE {row}"))
                .await?;
            *version = turn;
        } else {
            insist(cluster, &(insert(&format!("{number}, {number}")) + " ON CONFLICT DO NOTHING")).await?;
            books[at].push(0);
        }
        let at = cluster.dice.within(0..books.len());
        check(cluster, customer(at), &books[at]).await?;
        cluster.sleep(millis(20)).await;
    }
    for (at, versions) in books.iter().enumerate() {
        check(cluster, customer(at), versions).await?;
    }
    Ok(())
}

async fn check(cluster: &Cluster, customer: usize, versions: &[usize]) -> Step {
    let read = format!(
        "SELECT version || ' ' || (memo = {MEMO}) || ',' FROM shop.bills WHERE customer = {customer} ORDER BY n"
    );
    let (found, expected) =
        (insist(cluster, &read).await?, String::from_iter(versions.iter().map(|it| format!("{it} true,"))));
    if found != expected {
        return Err(Halt::Wrong(format!("customer {customer} has {found} and should have {expected}")));
    }
    Ok(())
}
