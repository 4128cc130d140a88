//! Foreign keys to another database.

use std::cell::{Cell, RefCell};

use futures::{future::try_join_all, join};
use lab::client::Failure;

use super::{Step, joins::judge};
use crate::{Cluster, Halt, millis, storm::storm};

const USERS: usize = 400;

/// What clients have been told of one user. None is ever made again.
#[derive(Clone, Copy, Default)]
struct Told {
    is_used: bool,
    is_deleted: bool,
}

/// Merchants begin to refer to users while others delete them. No user may have both done to it.
pub async fn storm_of_references(cluster: &Cluster) -> Step {
    let (dice, is_over, told) = (&cluster.dice, Cell::new(false), RefCell::new([Told::default(); USERS]));
    let mut first = cluster.log_in(dice.pick(&cluster.alive())).await.map_err(|_| Halt::Astray)?;
    let users = format!(
        "CREATE SCHEMA people; CREATE TABLE people.users (id int PRIMARY KEY); INSERT INTO people.users SELECT generate_series(0, {USERS})"
    );
    let merchant = |name| {
        format!(
            "CREATE SCHEMA {name}; CREATE TABLE {name}.notes (author int REFERENCES people.users DEFERRABLE INITIALLY DEFERRED)"
        )
    };
    for definition in [users, merchant("shop0"), merchant("shop1")] {
        first.query(&definition).await.map_err(|_| Halt::Astray)?;
    }
    drop(first);
    let send = async |queries: &[&str]| {
        let mut connection = cluster.log_in(dice.within(cluster.machines())).await?;
        for query in queries {
            connection.query(query).await?;
        }
        Ok::<_, Failure>(())
    };
    let tries = Cell::new(0);
    let client = async |_| {
        while !is_over.get() {
            let (user, deletes) = ((tries.replace(tries.get() + 1) / 4) % USERS, dice.within(0..3) == 0);
            let insert = format!("INSERT INTO shop{}.notes VALUES ({user})", dice.within(0..2));
            let (refusal, sent) = match (deletes, dice.within(0..2) == 0) {
                (true, _) => ("0A000", send(&[&format!("DELETE FROM people.users WHERE id = {user}")]).await),
                (false, true) => ("23503", send(&[&insert]).await),
                (false, false) => ("23503", send(&["BEGIN", &insert, "COMMIT"]).await),
            };
            match sent {
                Ok(()) if deletes => told.borrow_mut()[user].is_deleted = true,
                Ok(()) => told.borrow_mut()[user].is_used = true,
                Err(Failure::Unknown(_)) => {}
                Err(failure) if [Some(refusal), Some("57014"), Some("40P01")].contains(&failure.code()) => {}
                Err(failure) => judge(&failure)?,
            }
            if let Told { is_used: true, is_deleted: true } = told.borrow()[user] {
                return Err(Halt::Wrong(format!("user {user} was both referred to and deleted")));
            }
            cluster.sleep(dice.any_scale(millis(5), millis(300))).await;
        }
        Ok(())
    };
    let faults = async {
        let stormed = storm(cluster).await;
        is_over.set(true);
        stormed
    };
    let (stormed, judged) = join!(faults, try_join_all((0..3).map(client)));
    judged?;
    stormed.and(told.into_inner().iter().any(|it| it.is_used).then_some(()).ok_or(Halt::Astray))
}
