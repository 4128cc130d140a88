//! A database or a role is dropped and its name is used again, before a node has heard of it.

use std::pin::pin;

use bytes::Bytes;
use front::Config;
use futures::SinkExt;
use tokio_postgres::{Client, error::SqlState};

use crate::{
    Server,
    databases::Caller,
    roles::{ask, log_in, platform},
};

const HAND_OVER: &str = "DROP SCHEMA mine CASCADE; CREATE DATABASE mine; CREATE TABLE mine.t (a int); INSERT INTO mine.t VALUES (7)";

/// A node that gets no hint of changes, so that it goes by old rights for seconds. With its administrator and its merchant.
async fn slow_to_hear() -> (Server, Client, Client) {
    let (first, _) = platform().await;
    let server = Server::over(first.databases.copy(), Config::default(), Caller::MisledDuties);
    let administrator = log_in(&server, "postgres", "", "postgres").await.unwrap();
    let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
    (server, administrator, merchant)
}

#[tokio::test]
async fn old_rights_open_no_route_to_the_new_database() {
    const ROUTES: &[&str] = &[
        "SELECT a FROM t",
        "UPDATE t SET a = 0",
        "DROP TABLE t",
        "SELECT relname FROM pg_class",
        "SELECT datname FROM pg_database",
        "COPY t TO STDOUT",
        "EXECUTE earlier",
        "BEGIN; DECLARE c CURSOR FOR SELECT a FROM t; FETCH c",
    ];
    for change in [HAND_OVER, "DROP DATABASE mine"] {
        for (route, has_used_its_grant) in ROUTES.iter().flat_map(|route| [(route, true), (route, false)]) {
            let (_server, administrator, merchant) = slow_to_hear().await;
            if has_used_its_grant {
                assert_eq!(ask(&merchant, "PREPARE earlier AS SELECT a FROM t; EXECUTE earlier").await, "");
            } else if route.starts_with("EXECUTE") {
                continue;
            }
            administrator.batch_execute(change).await.unwrap();
            assert_eq!(ask(&merchant, route).await, "42501", "{route}, after {change}");
        }
    }
}

#[tokio::test]
async fn prepared_statements_and_a_copy_under_way_stay_with_their_database() {
    let (server, administrator, merchant) = slow_to_hear().await;
    let prepared = merchant.prepare("SELECT a FROM t").await.unwrap();
    let loader = log_in(&server, "merchant", "first", "mine").await.unwrap();
    let mut copy = pin!(loader.copy_in("COPY t FROM STDIN").await.unwrap());
    copy.send(Bytes::from("1\n")).await.unwrap();

    administrator.batch_execute(HAND_OVER).await.unwrap();
    let errors = [
        merchant.query(&prepared, &[]).await.unwrap_err(),
        merchant.prepare("SELECT * FROM t").await.unwrap_err(),
        copy.finish().await.unwrap_err(),
    ];
    assert!(errors.iter().all(|error| error.code() == Some(&SqlState::INSUFFICIENT_PRIVILEGE)), "{errors:?}");
    assert_eq!(ask(&administrator, "SELECT a FROM mine.t").await, "7");
}

#[tokio::test]
async fn a_list_of_databases_does_not_show_that_a_name_is_in_use_again() {
    let (server, administrator, _) = slow_to_hear().await;
    assert_eq!(ask(&administrator, "GRANT ALL ON DATABASE theirs TO merchant").await, "");
    let merchant = log_in(&server, "merchant", "first", "theirs").await.unwrap();
    let list = "SELECT datname FROM pg_database ORDER BY 1";
    assert_eq!(ask(&merchant, list).await, "mine,theirs");
    administrator.batch_execute(HAND_OVER).await.unwrap();
    assert_eq!(ask(&merchant, list).await, "theirs");
}

#[tokio::test]
async fn a_new_grant_is_for_the_new_database_even_if_it_comes_first() {
    let (server, administrator, merchant) = slow_to_hear().await;
    assert_eq!(ask(&merchant, "SELECT a FROM t").await, "");
    let again = "DROP SCHEMA mine CASCADE; GRANT ALL ON DATABASE theirs TO merchant";
    assert_eq!(ask(&administrator, again).await, "");
    // Earlier builds took a grant on a name that no database had.
    server.databases.run_directly("pg_access", "UPDATE grants SET database = 'mine'").await;
    let merchant = log_in(&server, "merchant", "first", "postgres").await.unwrap();
    assert_eq!(ask(&merchant, "SELECT a FROM mine.t").await, "42P01");
    assert_eq!(ask(&administrator, "CREATE DATABASE mine; CREATE TABLE mine.t AS SELECT 8 AS a").await, "");
    assert_eq!(ask(&merchant, "SELECT a FROM mine.t").await, "8");
}

#[tokio::test]
async fn a_node_resolves_a_grant_once() {
    let (server, administrator, merchant) = slow_to_hear().await;
    server.databases.take_calls();
    assert_eq!(ask(&merchant, "SELECT a FROM t").await, "");
    assert_eq!(server.databases.take_calls(), "whole(mine)", "its login resolved this one");

    assert_eq!(ask(&administrator, "GRANT ALL ON DATABASE theirs TO merchant").await, "");
    for calls in ["whole(theirs) whole(theirs)", "whole(theirs)"] {
        server.databases.take_calls();
        let merchant = log_in(&server, "merchant", "first", "mine").await.unwrap();
        assert!(!server.databases.take_calls().contains("whole(mine)"));
        assert_eq!(ask(&merchant, "SELECT 1 FROM theirs.public.t WHERE false").await, "");
        assert_eq!(server.databases.take_calls(), calls);
    }
}

#[tokio::test]
async fn a_dropped_role_is_not_shown_the_sessions_of_the_next_of_its_name() {
    let (server, _administrator, _merchant) = slow_to_hear().await;
    let name = String::from("merchant");
    let role = Some(front::RoleId { name, identity: "that of an earlier role".into() });
    assert!(server.front.answer(&front::Inquiry::List { role }).sessions.is_empty());
    assert_eq!(server.front.answer(&front::Inquiry::List { role: None }).sessions.len(), 2);
}
