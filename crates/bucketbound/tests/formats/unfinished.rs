//! What format 12 stored less of than later ones. `make_unfinished_sample` says what the sample holds.

use std::sync::Arc;

use anyhow::Result;
use bucket::{Bucket, envelope, format::FORMAT_KEY};
use host::Host;

use crate::sample::Sample;

async fn unpack() -> Result<(Sample, Bucket)> {
    let sample = Sample::unpack("unfinished", "live").await?;
    let bucket = Bucket::new(Host::real(), Arc::new(sample.cluster.store()?));
    assert_eq!(bucket.get(FORMAT_KEY).await.map(|it| envelope::format_of(&it)), Some(12));
    Ok((sample, bucket))
}

/// Format 12 keeps a function's path as the ids of lasting schemas.
#[tokio::test(flavor = "multi_thread")]
async fn a_function_of_format_12_never_guesses_at_its_path() -> Result<()> {
    const DEFINE: &str =
        "CREATE OR REPLACE FUNCTION mark() RETURNS int LANGUAGE plpgsql SET search_path = live
        AS 'BEGIN RETURN (SELECT n FROM marks); END'";
    const CREATE: &str = "CREATE SCHEMA live; CREATE TABLE live.marks AS SELECT 2 AS n";
    const SHADOW: &str = "CREATE TEMP TABLE marks AS SELECT 9 AS n";
    const CALL: &str = "SELECT mark()";
    let (sample, _) = unpack().await?;
    sample.start().await?;
    let ask = async |queries: &[&str]| sample.ask("keeper", "shop", queries).await;
    assert_eq!(ask(&["SELECT mark() + nested() + named('marks')"]).await, "3");
    for call in [CALL, "SELECT nested()", "SELECT named('marks')"] {
        assert_eq!(ask(&[SHADOW, call]).await, "ERROR 0A000", "{call}");
    }
    assert_eq!(ask(&["SELECT proconfig FROM pg_proc WHERE proname = 'mark'"]).await, "{search_path=live}");

    assert_eq!(ask(&["ALTER SCHEMA live RENAME TO retired", CREATE, CALL]).await, "2");
    assert_eq!(ask(&[SHADOW, CALL]).await, "ERROR 0A000");
    assert_eq!(ask(&[DEFINE, SHADOW, CALL]).await, "9");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backlog_of_format_12_has_its_partitions_and_outlasts_a_rename() -> Result<()> {
    let (sample, _) = unpack().await?;
    sample.start().await?;
    assert_eq!(sample.ask("postgres", "shop", &["ALTER PUBLICATION feed RENAME TO renamed"]).await, "");
    for (database, publication) in [("postgres", "feed"), ("shop", "renamed")] {
        // Each row is one digit.
        let query = format!(
            "SELECT chr(get_byte(data, length(data) - 1)) FROM pg_logical_slot_get_binary_changes('slot', NULL, NULL, \
             'proto_version', '1', 'publication_names', '{publication}') WHERE get_byte(data, 0) = ascii('I')"
        );
        assert_eq!(sample.ask("postgres", database, &[&query]).await, "2\n4\n6", "{database}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_database_does_not_stop_the_survey_of_roles() -> Result<()> {
    let (sample, bucket) = unpack().await?;
    let keys = bucket.list("", None).await.into_iter().map(|it| it.key);
    assert!(bucket.delete(keys.filter(|key| key.contains("/frail/image/")).collect()).await.is_empty());
    sample.start().await?;
    for (query, answer) in [
        ("SELECT cents FROM frail.balance", "ERROR XX001"),
        ("DROP ROLE idle", ""),
        ("DROP ROLE staff", "ERROR 2BP01"),
    ] {
        assert_eq!(sample.ask("postgres", "postgres", &[query]).await, answer, "{query}");
    }
    Ok(())
}
