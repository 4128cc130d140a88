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

#[tokio::test]
async fn migrate_logs_in_as_psql_does_and_needs_only_the_right_to_write() {
    let platform = Platform::start().await;
    let roles = "CREATE USER mill PASSWORD 'fl@ur'; GRANT ALL ON DATABASE payee TO mill; \
                 GRANT SELECT ON DATABASE payer TO mill";
    run(&mut platform.psql(0, roles)).await;
    let (dir, port) = (platform.dir.path(), platform.cluster.node(0).sql.port());
    std::fs::write(dir.join("1_notes.sql"), "CREATE TABLE notes (body text)").unwrap();
    let other = "req -x509 -newkey rsa:2048 -nodes -keyout other.key -out other.pem -subj /CN=localhost";
    run(tokio::process::Command::new("openssl").args(other.split(' ')).current_dir(dir)).await;
    let migrate = async |login: &str, options: &str| {
        let url = format!("postgresql://{login}:{port}/payee?{options}");
        let mut command = platform.client(0, env!("CARGO_BIN_EXE_bucketbound"));
        attempt(command.args(["migrate", "--databases", "pay??", "--url", &url, "."]).current_dir(dir)).await
    };

    for (login, options, expected) in [
        ("postgres:wrong%20horse@127.0.0.1", "", "password authentication failed"),
        ("postgres:wrong%20horse@127.0.0.1", "sslmode=strong", "no sslmode"),
        ("127.0.0.1", "sslmode=disable", "only connections with TLS"),
        ("127.0.0.1", "sslrootcert=other.pem", "invalid peer certificate"),
        ("127.0.0.1", "sslmode=require&sslrootcert=other.pem", "invalid peer certificate"),
        ("localhost", "", "not valid for name"),
        ("mill:fl%40ur@localhost", "sslmode=verify-ca", "permission denied for database payer"),
    ] {
        let told = migrate(login, options).await.unwrap_err();
        assert!(told.contains(expected) && !told.contains("horse"), "{login} {options}: {told}");
    }
    let told = migrate("127.0.0.1", "channel_binding=require").await.unwrap();
    assert_eq!(told, "Migrated 1. 2 current, 0 behind, 0 failed, 0 drifted.");

    // Rights are on whole databases, so they cover what the administrator has made there.
    let mill = [("PGUSER", "mill"), ("PGPASSWORD", "fl@ur"), ("PGDATABASE", "payer")];
    let read = "SELECT count(*) FROM notes; SELECT name FROM bucketbound_migrations";
    assert_eq!(run(platform.psql(1, read).envs(mill)).await, "0\n1_notes.sql");
}
