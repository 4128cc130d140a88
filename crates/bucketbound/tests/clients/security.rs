//! TLS, and roles that hold on every node.

use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};

use crate::{PASSWORD, Platform, attempt, run};

#[tokio::test]
async fn logins_are_encrypted_and_bound_to_the_certificate() {
    let platform = Platform::start().await;
    assert_eq!(run(platform.psql(0, "SELECT 1").env("PGCHANNELBINDING", "require")).await, "1");
    let plain = attempt(platform.psql(0, "SELECT 1").env("PGSSLMODE", "disable")).await.unwrap_err();
    assert!(plain.contains("only connections with TLS"), "{plain}");
    let wrong = attempt(platform.psql(0, "SELECT 1").env("PGPASSWORD", "wrong horse")).await.unwrap_err();
    assert!(wrong.contains("password authentication failed"), "{wrong}");
    let log = platform.cluster.node(0).log_tail();
    assert!(
        log.contains("login was refused") && !log.contains(PASSWORD) && !log.contains("wrong horse"),
        "{log}"
    );
}

#[tokio::test]
async fn a_role_made_on_one_node_holds_on_another_until_it_is_revoked() {
    let platform = Platform::start().await;
    run(&mut platform.psql(0, "CREATE USER mill PASSWORD 'flour'; GRANT SELECT ON DATABASE payee TO mill"))
        .await;
    let mill = [("PGUSER", "mill"), ("PGPASSWORD", "flour"), ("PGDATABASE", "payee")];
    let listed = run(platform.psql(1, "SELECT datname FROM pg_database ORDER BY 1").envs(mill)).await;
    assert_eq!(listed, "payee");
    for denied in ["SELECT * FROM payer.public.balances", "UPDATE balances SET cents = 1"] {
        let told = attempt(platform.psql(1, denied).envs(mill)).await.unwrap_err();
        assert!(told.contains("permission denied"), "{told}");
    }
    let pooled = [("PGDATABASE", "postgres"), ("PGOPTIONS", "-c search_path=payee")];
    let tables_of =
        async |pattern: &str| run(platform.psql(1, &format!(r"\dt {pattern}")).envs(mill).envs(pooled)).await;
    assert!(tables_of("payee.*").await.contains("balances"));
    assert_eq!([tables_of("payer.*").await, tables_of("absent.*").await], ["", ""]);

    let mut psql = platform.client(1, "psql");
    let piped = std::process::Stdio::piped;
    let mut session =
        psql.arg("-At").envs(mill).stdin(piped()).stdout(piped()).kill_on_drop(true).spawn().unwrap();
    let (mut input, mut output) =
        (session.stdin.take().unwrap(), BufReader::new(session.stdout.take().unwrap()).lines());
    let mut state_of_a_read = async || {
        input.write_all(b"SELECT cents FROM balances \\gset\n\\echo :SQLSTATE\n").await.unwrap();
        output.next_line().await.unwrap().unwrap()
    };
    assert_eq!(state_of_a_read().await, "00000");
    run(&mut platform.psql(0, "REVOKE ALL ON DATABASE payee FROM mill")).await;
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert_eq!(state_of_a_read().await, "42501");
}
