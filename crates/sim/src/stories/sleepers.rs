//! A write is held up for long, its client gives up, and the row is written again by another way.
//! The first write must not land on top of that.

use futures::future::{join_all, try_join_all};
use host::Stream;
use lab::client::{Connection, Login};
use tokio::io::AsyncWriteExt;

use super::{Step, gray::commit};
use crate::{Cluster, Halt, secs};

/// The writes wait in the sockets of a node that is paused, and replaced. Some are so many that it is still working
/// through them when it has joined again. It may sleep until its marks have been deleted.
pub async fn a_woken_node_runs_no_abandoned_write(cluster: &Cluster) -> Step {
    let [sleeper, other, _] = cluster.cast()?;
    create_payees(cluster).await?;
    let mut requests = Vec::from_iter(cluster.databases().map(|it| set(it, "old")));
    requests.push("ALTER SYSTEM SET bucketbound.retention = '3 days'".into());
    let clients = try_join_all(requests.iter().map(|_| open_session(cluster, sleeper))).await?;
    cluster.pause(sleeper);
    cluster.set_clock_speed(sleeper, cluster.dice.pick(&[0, 100]));
    let abandon = clients.into_iter().zip(&requests).map(async |(mut client, sql)| {
        let query = [b"Q", &(sql.len() as u32 + 5).to_be_bytes()[..], sql.as_bytes(), b"\0"].concat();
        client.write_all(&query.repeat(cluster.dice.pick(&[1, 200]))).await.ok()?;
        // Nothing may show that it has gone, as when its machine has.
        cluster.dice.chance(0.5).then_some(client)
    });
    let _vanished = join_all(abandon).await;
    cluster.denounce(sleeper);
    set_all(cluster, other, "new").await?;
    cluster.sleep(cluster.dice.up_to(secs(12))).await;
    cluster.set_clock_speed(sleeper, 100);
    cluster.wake(sleeper);
    cluster.sleep(secs(6)).await;
    if read(cluster, other, "SHOW bucketbound.retention").await? == "3 days" {
        return Err(Halt::Wrong("an abandoned change of the retention was made".into()));
    }
    expect_new(cluster, other).await
}

/// The write waits in a cut between its node and the owner. Neither is replaced, and they talk through the third.
pub async fn a_healed_link_delivers_no_abandoned_write(cluster: &Cluster) -> Step {
    write_across_a_cut(cluster, |_, _| {}).await
}

/// The end of the stream would cancel the write, but it need not arrive with it.
pub async fn a_healed_link_delivers_a_write_without_its_hang_up(cluster: &Cluster) -> Step {
    write_across_a_cut(cluster, |gateway, owner| cluster.wires.lose_hang_ups(gateway, owner)).await
}

async fn write_across_a_cut(cluster: &Cluster, before_healing: impl FnOnce(usize, usize)) -> Step {
    let [owner, gateway, _] = cluster.cast()?;
    create_payees(cluster).await?;
    cluster.wires.set_cut(gateway, owner, true);
    set_all(cluster, gateway, "old").await?;
    set_all(cluster, gateway, "new").await?;
    before_healing(gateway, owner);
    cluster.wires.set_cut(gateway, owner, false);
    cluster.sleep(secs(2)).await;
    expect_new(cluster, owner).await
}

/// A stream that has logged in, on which requests can be sent ahead.
async fn open_session(cluster: &Cluster, node: usize) -> Step<Box<dyn Stream>> {
    let mut stream = cluster.connect(node).map_err(|_| Halt::Astray)?;
    Connection::open(&mut stream, &Login::default()).await.map_err(|_| Halt::Astray)?;
    Ok(stream)
}

async fn create_payees(cluster: &Cluster) -> Step {
    for database in cluster.databases() {
        commit(cluster, 0, &format!("CREATE TABLE d{database}.payee AS SELECT 'first'::text AS iban"))
            .await?;
    }
    Ok(())
}

fn set(database: u32, iban: &str) -> String {
    format!("UPDATE d{database}.payee SET iban = '{iban}'")
}

async fn set_all(cluster: &Cluster, node: usize, iban: &str) -> Step {
    for database in cluster.databases() {
        commit(cluster, node, &set(database, iban)).await?;
    }
    Ok(())
}

async fn read(cluster: &Cluster, node: usize, sql: &str) -> Step<String> {
    let answers = async { cluster.log_in(node).await?.query(sql).await }.await.map_err(|_| Halt::Astray)?;
    Ok(answers[0].rows[0].text(0).unwrap_or_default().into())
}

async fn expect_new(cluster: &Cluster, node: usize) -> Step {
    for database in cluster.databases() {
        if read(cluster, node, &format!("SELECT iban FROM d{database}.payee")).await? != "new" {
            return Err(Halt::Wrong(format!("an abandoned write has undone a later one in d{database}")));
        }
    }
    Ok(())
}
