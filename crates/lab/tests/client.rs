//! The client against a real PostgreSQL.

use lab::{
    client::{Connection, Failure, Login, Statement, Style},
    postgres::{Options, Postgres},
};

fn insert(id: i64, note: &str) -> Statement {
    Statement::new("INSERT INTO notes VALUES ($1, $2, $3)").with(id).with(note).with(true)
}

#[tokio::test]
async fn every_style_is_atomic_and_survives_errors() {
    let postgres = Postgres::start(&Options::default()).unwrap();
    let mut client = Connection::connect(&postgres.address(), &Login::default()).await.unwrap();
    client.query("CREATE TABLE notes (id BIGINT PRIMARY KEY, note TEXT, done BOOLEAN)").await.unwrap();
    for style in [Style::Text, Style::Pipeline, Style::Prepared, Style::Stepwise] {
        let read = Statement::new("SELECT id-$1, note, done, NULL FROM notes").with(-1);
        let doomed = [insert(1, ""), insert(1, ""), read.clone()];
        let Err(Failure::Refused(refusal)) = client.transaction(style, &doomed).await else { panic!() };
        assert_eq!((&*refusal.code, refusal.answers.len()), ("23505", 1), "{style:?}");

        let statements = [insert(1, "it's $1"), read, Statement::new("DELETE FROM notes")];
        let answers = client.transaction(style, &statements).await.unwrap();
        assert_eq!((&*answers[0].tag, answers[2].count()), ("INSERT 0 1", Some(1)));
        assert_eq!(format!("{:?}", answers[1].rows), r#"[["2", "it's $1", "t", "NULL"]]"#);
    }

    let explicit = [Statement::new("BEGIN"), insert(1, ""), insert(1, ""), Statement::new("COMMIT")];
    assert_eq!(client.transaction(Style::Text, &explicit).await.unwrap_err().code(), Some("23505"));

    for number in 0..1000 {
        let statement = [Statement::new(format!("SELECT {}", number % 400))];
        let answers = client.transaction(Style::Prepared, &statement).await.unwrap();
        assert_eq!(answers[0].rows[0].integer(0), Some(number % 400));
    }
    let held = client.query("SELECT count(*) FROM pg_prepared_statements").await.unwrap();
    assert!(held[0].rows[0].integer(0).unwrap() <= 256);
}

#[tokio::test]
async fn failures_say_whether_a_commit_is_possible() {
    let password = Some("secret".to_owned());
    let postgres = Postgres::start(&Options { password: password.clone(), ..Options::default() }).unwrap();
    let address = postgres.address();
    let wrong = Login { password: Some("guess".into()), ..Login::default() };
    assert_eq!(Connection::connect(&address, &wrong).await.err().unwrap().code(), Some("28P01"));

    let login = Login { password, ..Login::default() };
    let die = [Statement::new("SELECT pg_terminate_backend(pg_backend_pid())")];
    let mut client = Connection::connect(&address, &login).await.unwrap();
    assert!(matches!(
        client.query("DO 'BEGIN RAISE SQLSTATE ''40003''; END'").await,
        Err(Failure::Unknown(_))
    ));
    assert!(matches!(client.transaction(Style::Text, &die).await, Err(Failure::Unknown(_))));
    assert!(matches!(client.query("SELECT 1").await, Err(Failure::NeverSent(_))));

    let mut client = Connection::connect(&address, &login).await.unwrap();
    assert!(matches!(client.transaction(Style::Stepwise, &die).await, Err(Failure::NeverSent(_))));

    drop(postgres);
    assert!(matches!(Connection::connect(&address, &login).await, Err(Failure::NeverSent(_))));
}
