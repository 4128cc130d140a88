//! `SELECT pay()` looks like a read, and a read whose reply is lost is sent again.

use futures::join;

use super::{
    Step,
    counters::{ask, log_in},
};
use crate::{Cluster, Halt, Point, Verb, millis, secs};

const BOOKS: &str = "CREATE TABLE paid (cents int);
    CREATE FUNCTION pay() RETURNS int LANGUAGE plpgsql SET search_path = public AS
    'BEGIN INSERT INTO paid VALUES (1); RETURN 1; END'";

/// The connection to the owner breaks while the payment is on its way to the bucket.
pub async fn the_reply_to_a_function_that_pays_is_lost(cluster: &Cluster) -> Step {
    let [owner, gateway, _] = cluster.cast()?;
    let (mut payer, mut auditor) = (log_in(cluster, gateway, 0).await?, log_in(cluster, owner, 0).await?);
    ask(&mut auditor, BOOKS).await?;
    let [before, request] = cluster.dice.pick(&[
        ["TABLE paid", "SELECT pay()"],
        ["TABLE paid", "SELECT * FROM pay()"],
        ["TABLE paid", "DO 'BEGIN PERFORM pay(); END'"],
        ["TABLE paid", "BEGIN; TABLE paid; SELECT pay(); COMMIT"],
        ["BEGIN; SELECT FROM paid WHERE cents = 0", "SELECT pay(); COMMIT"],
        ["BEGIN; SELECT pay(); ROLLBACK", "SELECT pay()"],
    ]);
    ask(&mut payer, before).await?;
    let entry = cluster.traps.stall(Point::before(Verb::Create, "/log/").by(owner));
    let lose_reply = async {
        cluster.sleep(millis(15)).await;
        cluster.wires.reset(owner, gateway);
        cluster.sleep(millis(50)).await;
        drop(entry);
    };
    let (told, ()) = join!(payer.query(request), lose_reply);
    cluster.sleep(secs(2)).await;
    let allowed = match &told {
        Ok(_) => 1..=1,
        Err(failure) if failure.to_string().contains("40003") => 0..=1,
        Err(_) => 0..=0,
    };
    match ask(&mut auditor, "SELECT count(*) FROM paid").await? {
        Some(paid) if allowed.contains(&paid) => Ok(()),
        paid => Err(Halt::Wrong(format!(
            "{request} paid {paid:?} times, and its client heard {:?}",
            told.map(drop)
        ))),
    }
}
