//! Procedures of `postgres` that use other databases, which PostgreSQL has nothing to compare with.

use tokio_postgres::Client;

use crate::{
    Server,
    databases::Caller,
    roles::{ask, log_in, platform},
};

const BALANCES: &str = "TABLE theirs.t; TABLE mine.t";

async fn bank() -> (Server, Client) {
    let (server, administrator) = platform().await;
    let set_up = "INSERT INTO mine.t VALUES (0); ALTER TABLE theirs.t ADD CHECK (a >= 0);
        CREATE PROCEDURE pay(payer text, payee text, cents int) LANGUAGE plpgsql AS $$ BEGIN
          EXECUTE format('UPDATE %I.t SET a = a + $1', payee) USING cents;
          EXECUTE format('UPDATE %I.t SET a = a - $1', payer) USING cents;
          IF cents = 3 THEN RAISE 'unlucky' USING ERRCODE = 'BB003'; END IF; END $$;
        CREATE PROCEDURE sweep(payer text, INOUT moved int DEFAULT 0) LANGUAGE plpgsql AS $$ DECLARE r record; BEGIN LOOP
          EXECUTE format('SELECT a FROM %I.t', payer) INTO STRICT r;
          EXIT WHEN r.a < 2;
          EXECUTE format('UPDATE %I.t SET a = a - 2; UPDATE mine.t SET a = a + 2', payer);
          moved := moved + 2;
          IF moved = 4 THEN ROLLBACK; ELSE COMMIT; END IF; END LOOP; END $$";
    administrator.batch_execute(set_up).await.unwrap();
    (server, administrator)
}

#[tokio::test]
async fn a_payment_is_made_whole_or_not_at_all() {
    let (_server, client) = bank().await;
    client.execute("CALL pay($1, $2, $3)", &[&"theirs", &"mine", &2]).await.unwrap();
    for (call, expected) in [
        ("CALL pay('theirs', 'mine', 6)", "23514"),
        ("CALL pay('theirs', 'mine', 3)", "BB003"),
        ("CALL pay('theirs', 'mine')", "42883"),
        ("BEGIN; CALL pay('theirs', cents => 1, payee => 'mine'); TABLE mine.t; ROLLBACK", "3"),
    ] {
        assert_eq!(ask(&client, call).await, expected, "{call}");
        assert_eq!(ask(&client, BALANCES).await, "5,2", "{call}");
    }
}

#[tokio::test]
async fn a_procedure_reads_commits_and_is_replaced() {
    let (_server, client) = bank().await;
    assert_eq!(ask(&client, "SELECT; CALL sweep('theirs')").await, "2D000");
    assert_eq!(client.query_one("CALL sweep($1)", &[&"theirs"]).await.unwrap().get::<_, i32>(0), 8);
    assert_eq!(ask(&client, BALANCES).await, "1,6");
    let replace =
        "CREATE OR REPLACE PROCEDURE sweep(payer text, INOUT moved int DEFAULT 0) LANGUAGE plpgsql AS $$
        BEGIN FOR moved IN EXECUTE 'TABLE mine.t' LOOP END LOOP; END $$";
    client.batch_execute(replace).await.unwrap();
    assert_eq!(ask(&client, "CALL sweep('theirs')").await, "6");
}

#[tokio::test]
async fn a_procedure_has_only_its_callers_rights() {
    let (server, administrator) = bank().await;
    let roles = "CREATE USER clerk PASSWORD 'x'; GRANT SELECT ON DATABASE postgres, theirs TO clerk; GRANT ALL ON DATABASE mine TO clerk";
    administrator.batch_execute(roles).await.unwrap();
    let clerk = log_in(&server, "clerk", "x", "postgres").await.unwrap();
    assert_eq!(ask(&clerk, "CALL pay('mine', 'mine', 1)").await, "");
    assert_eq!(ask(&clerk, "CALL pay('theirs', 'mine', 1)").await, "42501");
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    assert_eq!(ask(&merchant, "CALL postgres.public.pay('mine', 'mine', 1)").await, "42501");
    assert_eq!(ask(&administrator, BALANCES).await, "7,0");
}

#[tokio::test]
async fn a_definition_is_in_force_at_once_on_another_node() {
    let (server, administrator) = bank().await;
    let elsewhere = Server::over(server.databases.clone(), Default::default(), Caller::Duties);
    let client = log_in(&elsewhere, "postgres", "", "postgres").await.unwrap();
    assert_eq!(ask(&client, "CALL pay('theirs', 'mine', 1)").await, "");
    administrator.batch_execute("DROP PROCEDURE pay").await.unwrap();
    assert_eq!(ask(&client, "CALL pay('theirs', 'mine', 1)").await, "42883");
    assert_eq!(ask(&client, BALANCES).await, "6,1");
}
