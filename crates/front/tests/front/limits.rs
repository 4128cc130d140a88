//! Settings that are stored for roles and databases, and who may change a limit.

use crate::{
    roles::{ask, log_in, platform},
    wire::{Wire, startup},
};

#[tokio::test]
async fn stored_settings_reach_new_sessions_in_order_of_precedence() {
    let (server, administrator) = platform().await;
    let shown = "SHOW TimeZone; SHOW statement_timeout";
    let scopes = [
        ("ROLE ALL", "Asia/Tokyo", "5s"),
        ("DATABASE mine", "Europe/Paris", "4s"),
        ("ROLE merchant", "Europe/Rome", "7s"),
        ("ROLE merchant IN DATABASE mine", "Europe/Oslo", "2min"),
    ];
    for (scope, zone, timeout) in scopes {
        let set = format!(
            "ALTER {scope} SET TIME ZONE '{zone}'; ALTER {scope} SET statement_timeout TO '{timeout}'"
        );
        assert_eq!(ask(&administrator, &set).await, "");
        let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
        assert_eq!(
            ask(&merchant, &format!("SET TIME ZONE 'UTC'; RESET ALL; {shown}")).await,
            format!("{zone},{timeout}")
        );
    }
    let reset = "ALTER ROLE merchant IN DATABASE mine RESET ALL; ALTER ROLE merchant RESET timezone";
    assert_eq!(ask(&administrator, reset).await, "");
    assert_eq!(
        ask(&log_in(&server, "merchant", "first", "mine").await.unwrap(), shown).await,
        "Europe/Paris,7s"
    );

    let path = "SET search_path = theirs, \"A b\"; ALTER ROLE postgres SET search_path FROM CURRENT";
    assert_eq!(ask(&administrator, path).await, "");
    let fresh = log_in(&server, "postgres", "secret", "postgres").await.unwrap();
    assert_eq!(ask(&fresh, "SELECT a FROM t; SHOW search_path").await, "7,theirs, \"A b\"");

    let limits = "SELECT rolconnlimit FROM pg_roles ORDER BY rolname; SELECT datconnlimit FROM pg_database WHERE datname = 'mine'";
    assert_eq!(
        ask(&administrator, "ALTER ROLE merchant CONNECTION LIMIT 5; ALTER DATABASE mine CONNECTION LIMIT 7")
            .await,
        ""
    );
    assert_eq!(ask(&administrator, limits).await, "5,-1,7");

    // Nothing passes to the next role or database of the same name.
    let again = "DROP ROLE merchant; DROP DATABASE mine; CREATE DATABASE mine; \
                 CREATE USER merchant PASSWORD 'first'; GRANT ALL ON DATABASE mine TO merchant";
    assert_eq!(ask(&administrator, again).await, "");
    assert_eq!(
        ask(&log_in(&server, "merchant", "first", "mine").await.unwrap(), shown).await,
        "Asia/Tokyo,5s"
    );
    for (mistake, told) in [
        ("ALTER DATABASE absent SET statement_timeout = 1", "3D000"),
        ("ALTER ROLE nobody SET statement_timeout = 1", "42704"),
        ("ALTER ROLE merchant SET timezone = 'Nowhere'", "22023"),
        ("ALTER ROLE merchant SET bucketbound.max_sise = 1", "42602"),
        ("ALTER ROLE merchant CONNECTION LIMIT -2", "22023"),
        ("ALTER DATABASE pg_access SET statement_timeout = 1", "42501"),
    ] {
        assert_eq!(ask(&administrator, mistake).await, told, "{mistake}");
    }
}

#[tokio::test]
async fn a_misspelt_setting_of_ours_is_refused_on_every_route() {
    let (server, administrator) = platform().await;
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    for sql in [
        "SET bucketbound.asof = '2020-01-01'",
        "BEGIN; SET LOCAL \"Bucketbound\".as.of = 1",
        "RESET bucketbound.asof",
        "SET bucketbound.asof TO DEFAULT",
        "SELECT set_config('BucketBound.asof', '', false)",
        "DO $$ BEGIN SET LOCAL bucketbound.asof = 1; END $$",
        "DO $$ BEGIN PERFORM set_config('bucketbound.asof', '', true); END $$",
        "CREATE FUNCTION f() RETURNS int SET bucketbound.asof = 1 LANGUAGE sql AS 'SELECT 1'",
        "ALTER ROLE merchant SET bucketbound.asof = 1",
        "ALTER ROLE merchant IN DATABASE mine RESET bucketbound.asof",
    ] {
        assert_eq!(ask(&merchant, sql).await, "42602", "{sql}");
        ask(&merchant, "ROLLBACK").await;
    }
    assert_eq!(ask(&administrator, "ALTER DATABASE mine SET bucketbound.asof = 1").await, "42602");
    assert_eq!(ask(&merchant, "SHOW bucketbound.asof").await, "42704");
    assert_eq!(ask(&merchant, "SET bucketbounds.asof = 1; SHOW bucketbounds.asof").await, "1");

    let (server, _) = crate::Server::with_table().await;
    for option in [["options", "-c bucketbound.asof=2020-01-01"], ["bucketbound.read", "leased"]] {
        let mut client = Wire::new(server.accept().0);
        client.write(&startup(&[["user", "postgres"], option].concat())).await;
        client.expect("E(42602) closed").await;
    }
}

#[tokio::test]
async fn a_merchant_can_lower_a_limit_and_never_raise_it() {
    let sizes =
        ["temp_file_limit", "bucketbound.statement_memory", "bucketbound.max_size", "bucketbound.write_rate"];
    let timeouts = ["statement_timeout", "idle_in_transaction_session_timeout"];
    let limits = sizes.map(|name| (name, ["1MB", "2MB", "3MB", "-1"]));
    for (name, [low, ceiling, high, none]) in
        limits.into_iter().chain(timeouts.map(|name| (name, ["10s", "20s", "30s", "0"])))
    {
        let (server, administrator) = platform().await;
        let owner = if name.len() % 2 == 0 { "ROLE merchant" } else { "DATABASE mine" };
        assert_eq!(ask(&administrator, &format!("ALTER {owner} SET {name} = '{ceiling}'")).await, "");
        let connect = async || log_in(&server, "merchant", "first", "mine").await.unwrap();
        let (merchant, show) = (connect().await, format!("SHOW {name}"));
        for attempt in [
            format!("SET {name} = '{high}'"),
            format!("SET {name} = {none}"),
            format!("SET {name} TO DEFAULT; RESET {name}; RESET ALL"),
            format!("SELECT set_config('{name}', '{high}', false)"),
            format!("ALTER ROLE merchant SET {name} = '{high}'"),
            format!("ALTER ROLE merchant IN DATABASE mine SET {name} = {none}"),
            format!("ALTER ROLE merchant RESET {name}; ALTER ROLE merchant RESET ALL"),
            format!("ALTER DATABASE mine RESET {name}"),
            format!("ALTER ROLE ALL SET {name} = '{high}'"),
        ] {
            ask(&merchant, &attempt).await;
            assert_eq!(
                [ask(&merchant, &show).await, ask(&connect().await, &show).await],
                [ceiling; 2],
                "{attempt}"
            );
        }
        assert_eq!(ask(&merchant, &format!("SET {name} = '{low}'; {show}")).await, low);
        assert_eq!(ask(&merchant, &format!("ALTER ROLE merchant SET {name} = '{low}'")).await, "");
        assert_eq!(ask(&connect().await, &show).await, low);
        assert_eq!(
            ask(&administrator, &format!("SET search_path = mine; SET {name} = '{high}'; {show}")).await,
            high
        );
    }
}

#[tokio::test]
async fn startup_options_and_the_defaults_are_no_way_round() {
    let (server, mut administrator) = crate::Server::with_table().await;
    administrator
        .check("Q CREATE USER m1; GRANT ALL ON DATABASE m1 TO m1", "C(CREATE ROLE) C(GRANT) Z(I)")
        .await;
    let mut merchant = Wire::new(server.accept().0);
    merchant.write(&startup(&["user", "m1", "options", "-c bucketbound.statement_memory=1TB"])).await;
    merchant.expect("E(42501) closed").await;
    let mut merchant = Wire::new(server.accept().0);
    merchant.write(&startup(&["user", "m1", "options", "-c statement_timeout=0"])).await;
    merchant.receive_until_ready(1).await;
    merchant.check("Q SHOW statement_timeout", "T(statement_timeout:25) D(1min) C(SHOW) Z(I)").await;
    merchant.check("Q SET bucketbound.write_rate = -1", "E(42501) Z(I)").await;
}

#[tokio::test]
async fn a_search_path_neither_shows_nor_lends_the_limits_of_anothers_database() {
    let (server, administrator) = platform().await;
    let set = "ALTER DATABASE theirs SET statement_timeout = '1h'; ALTER DATABASE mine SET statement_timeout = '5s'";
    assert_eq!(ask(&administrator, set).await, "");
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    assert_eq!(ask(&merchant, "SET search_path = theirs; SHOW statement_timeout").await, "5s");
}

#[tokio::test]
async fn a_databases_limit_on_idling_binds_whoever_has_used_it() {
    let (server, administrator) = platform().await;
    assert_eq!(
        ask(&administrator, "ALTER DATABASE mine SET idle_in_transaction_session_timeout = 20").await,
        ""
    );
    let merchant = log_in(&server, "merchant", "first", "postgres").await.unwrap();
    assert_eq!(ask(&merchant, "BEGIN; INSERT INTO mine.t VALUES (1)").await, "");
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert!(["25P03", "closed"].contains(&&*ask(&merchant, "COMMIT").await));
}

#[tokio::test]
async fn a_databases_limits_bind_a_statement_that_reads_no_table() {
    let (server, administrator) = platform().await;
    let set_up = "ALTER DATABASE mine SET bucketbound.statement_memory = '4MB';
        CREATE USER reports PASSWORD 'x'; GRANT SELECT ON DATABASE mine, theirs TO reports";
    administrator.batch_execute(set_up).await.unwrap();
    for (role, password, path, expected) in [
        ("merchant", "first", "mine", "53200"),
        ("merchant", "first", "public", "53200"),
        ("merchant", "first", "theirs", "53200"),
        ("reports", "x", "mine", "53200"),
        ("reports", "x", "theirs", "8000000"),
    ] {
        let client = log_in(&server, role, password, "postgres").await.unwrap();
        let query = format!("SET search_path = {path}; SELECT length(repeat('x', 8000000))");
        assert_eq!(ask(&client, &query).await, expected, "{role} in {path}");
    }
}

#[tokio::test]
async fn the_ways_of_reading_and_answering_can_be_stored_for_a_role() {
    let (server, administrator) = platform().await;
    for (name, value, default) in [("answers", "provisional", "proven"), ("reads", "leased", "confirmed")] {
        for (change, shown) in [
            (format!("SET bucketbound.{name} = {value}"), value),
            (format!("RESET bucketbound.{name}"), default),
        ] {
            assert_eq!(ask(&administrator, &format!("ALTER ROLE merchant {change}")).await, "", "{change}");
            let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
            assert_eq!(ask(&merchant, &format!("SHOW bucketbound.{name}")).await, shown);
        }
    }
}
