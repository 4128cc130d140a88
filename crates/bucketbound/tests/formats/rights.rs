//! Rights that earlier builds stored wrongly, or that would mean more today. `make_rights_sample` says what the sample holds.

use anyhow::Result;

use crate::sample::Sample;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_role_keeps_what_an_earlier_build_gave_it_by_mistake() -> Result<()> {
    let sample = Sample::unpack("rights", "live").await?;
    sample.start().await?;
    let owners =
        "SELECT string_agg(typname || ' ' || pg_get_userbyid(typowner), ', ' ORDER BY typname) FROM pg_type
        WHERE typname IN ('state', 'price', 'held', 'own', 'spare')";
    let mended = "held postgres, own clerk, price postgres, spare author, state postgres";
    let steps = [
        ("postgres", owners, mended),
        ("clerk", "DROP TYPE state CASCADE", "ERROR 42501"),
        ("clerk", "DROP TYPE shared.viewed CASCADE", "ERROR 42501"),
        ("clerk", "DROP TYPE shared.checked CASCADE", "ERROR 42501"),
        ("clerk", "DROP TYPE shared.nested CASCADE", "ERROR 42501"),
        ("clerk", "DROP TYPE shared.called CASCADE", "ERROR 42501"),
        ("clerk", "ALTER TYPE shared.held RENAME VALUE 'a' TO 'b'", "ERROR 42501"),
        ("clerk", "ALTER TYPE shared.own ADD VALUE 'b'", ""),
        ("postgres", owners, mended),
        // From here on, an owner stands however unlikely it is.
        ("postgres", "ALTER TYPE state OWNER TO clerk", ""),
        ("clerk", "ALTER TYPE state ADD VALUE 'void'", ""),
        // 0.1.0 made this function, and ran it as its caller.
        ("clerk", "SELECT secret(1)", "ERROR 42501"),
        ("clerk", "SELECT secret((random() * 0)::int + 1)", "ERROR 42501"),
        ("postgres", "SELECT secret((random() * 0)::int + 1)", "hush"),
    ];
    for (user, query, answer) in steps {
        assert_eq!(sample.ask(user, "shop", &[query]).await, answer, "{user}: {query}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn drop_role_finds_what_an_earlier_build_gave_the_role() -> Result<()> {
    let sample = Sample::unpack("rights", "live").await?;
    sample.start().await?;
    crate::finish_upgrade(&sample).await?;
    for (database, query, answer) in [
        ("postgres", "REVOKE ALL ON DATABASE shop FROM author", ""),
        ("postgres", "DROP ROLE author", "ERROR 2BP01"),
        ("postgres", "SELECT last_name FROM pg_access.survey", "NULL"),
        ("shop", "DROP SCHEMA authors CASCADE", ""),
        ("postgres", "DROP ROLE author", ""),
    ] {
        assert_eq!(sample.ask("postgres", database, &[query]).await, answer, "{query}");
    }
    Ok(())
}

/// `make_policies_sample` says who made each table. Its policy shows 5 of its 12 cents.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn row_security_with_no_owner_on_record_refuses_roles_with_all_on_the_database() -> Result<()> {
    const DENIED: &str = "ERROR 42501";
    let sample = Sample::unpack("policies", "live").await?;
    sample.start().await?;
    let sums = async |table: &str, expected: [&str; 3]| {
        for (user, sum) in ["postgres", "merchant", "app"].into_iter().zip(expected) {
            let query = format!("SELECT sum(cents) FROM {table}");
            assert_eq!(sample.ask(user, "shop", &[&query]).await, sum, "{user}: {query}");
        }
    };
    let run = async |user, query, answer: &str| {
        assert_eq!(sample.ask(user, "shop", &[query]).await, answer, "{user}: {query}")
    };
    let tables = ["for_all", "for_app", "for_clerk", "for_nobody", "granted_to_app", "unclear"];
    let listed =
        "SELECT string_agg(name, ' ' ORDER BY name) FROM unnest(bucketbound_tables_without_owner()) name";
    let all = tables.map(|table| format!("public.{table}")).join(" ");
    for is_finished in [false, true] {
        if is_finished {
            crate::finish_upgrade(&sample).await?;
        }
        run("postgres", listed, &all).await;
        for table in tables {
            sums(table, ["12", DENIED, DENIED]).await;
        }
        run("clerk", "SELECT sum(cents) FROM unclear", "5").await;
        for way_round in [
            "ALTER TABLE for_all DISABLE ROW LEVEL SECURITY",
            "ALTER TABLE for_all OWNER TO app",
            "ALTER TABLE unclear OWNER TO app",
            "ALTER POLICY own ON for_all TO clerk",
            "DROP POLICY own ON for_app",
            "CREATE POLICY mine ON for_nobody TO clerk USING (true)",
            "CREATE POLICY mine ON for_clerk TO app USING (true)",
            "UPDATE unclear SET cents = 0",
            "CREATE VIEW lent AS TABLE for_clerk; TABLE lent",
        ] {
            run("app", way_round, DENIED).await;
        }
        run("app", "CREATE TABLE own (a int); CREATE INDEX ON own (a); DROP TABLE own", "").await;
    }
    // No change of policies or grants settles whose a table is.
    run("postgres", "ALTER POLICY own ON for_all TO clerk; GRANT SELECT ON for_nobody TO clerk", "").await;
    run("postgres", listed, &all).await;
    // Its owner would be bound too.
    run("postgres", "ALTER TABLE granted_to_app FORCE ROW LEVEL SECURITY", "").await;
    sums("granted_to_app", ["12", "5", "5"]).await;
    run("postgres", "ALTER TABLE for_app OWNER TO postgres; ALTER TABLE unclear OWNER TO merchant", "").await;
    sums("for_app", ["12", "NULL", "5"]).await;
    sums("unclear", ["12", "12", "5"]).await;
    run("postgres", listed, "public.for_all public.for_clerk public.for_nobody public.granted_to_app").await;
    Ok(())
}
