//! Sessions against the reference model, with each fault at each call to the backend.

use std::collections::BTreeSet;

use front::Config;
use lab::{
    conversation::{Conversation, Line, check, set_up},
    fuzz,
    postgres::Postgres,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
};
use values::SqlState;

use crate::{Server, databases::Fault};

async fn create_tables(stream: impl AsyncRead + AsyncWrite + Unpin) {
    let replies = Line::open(stream).await.unwrap().ask(&format!("Q {}", set_up())).await.unwrap();
    assert!(replies.join(" ").ends_with("C(CREATE TABLE) Z(I)"), "{replies:?}");
}

/// On one thread, this is long enough for a session to answer all that it has been sent.
async fn pause() {
    for _ in 0..8 {
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn postgres_follows_the_model() {
    let postgres = Postgres::start(&Default::default()).unwrap();
    let connect = async || {
        let stream = TcpStream::connect(postgres.address()).await.unwrap();
        stream.set_nodelay(true).unwrap();
        stream
    };
    create_tables(connect().await).await;
    let mut line = Line::open(connect().await).await.unwrap();
    for round in fuzz::rounds(3000) {
        let conversation = Conversation::generate(round as u32, fuzz::seed(1) << 32 | round);
        let mut replies = conversation.hold(&mut line, async || {}).await.unwrap();
        replies.extend(conversation.audit(&mut line).await.unwrap());
        assert!(check(&conversation, &replies).unwrap_or_else(|problem| panic!("{problem}")).is_empty());
        line.ask("Q DISCARD ALL").await.unwrap();
    }
}

#[tokio::test]
async fn sessions_follow_the_model_with_a_fault_at_every_call() {
    const FAULTS: [Fault; 5] = [
        Fault::Conflict,
        Fault::Refuse(SqlState::RETRY),
        Fault::Refuse(SqlState::CANCELED),
        Fault::Refuse(SqlState::OUTCOME_UNKNOWN),
        Fault::LoseReply,
    ];
    let mut seen = BTreeSet::new();
    let server = Server::new(Config::default());
    create_tables(server.accept().0).await;
    let mut number = 0;
    for round in fuzz::rounds(1500) {
        // Returns how many calls the session made.
        let mut hold = async |fault: Option<(usize, Fault)>| {
            number += 1;
            let conversation = Conversation::generate(number, fuzz::seed(1) << 32 | round);
            let mut line = Line::open(server.accept().0).await.unwrap();
            server.databases.take_calls();
            server.databases.fail_call(fault);
            let mut replies = conversation.hold(&mut line, pause).await.unwrap();
            let calls = server.databases.take_calls().matches('(').count();
            server.databases.fail_call(None);
            replies.extend(conversation.audit(&mut line).await.unwrap());
            let faults = check(&conversation, &replies).unwrap_or_else(|it| panic!("with {fault:?}\n{it}"));
            assert!(
                faults.len() <= usize::from(fault.is_some()),
                "{faults:?} with {fault:?}\n{conversation}"
            );
            seen.extend(faults);
            calls
        };
        for call in 0..hold(None).await {
            for fault in FAULTS {
                hold(Some((call, fault))).await;
            }
        }
    }
    println!("{number} conversations");
    assert_eq!(Vec::from_iter(seen), ["40001", "40003", "57014"]);
}

#[tokio::test]
async fn a_lost_connection_commits_nothing_that_it_did_not_ask_to() {
    let server = Server::new(Config::default());
    create_tables(server.accept().0).await;
    let mut auditor = Line::open(server.accept().0).await.unwrap();
    let mut number = 0;
    for round in fuzz::rounds(300) {
        for (place, cut) in Conversation::generate(0, fuzz::seed(1) << 32 | round).cuts().enumerate() {
            for fault in [None, Some((place % 4, Fault::LoseReply))] {
                number += 1;
                let mut conversation = cut.clone();
                conversation.number = number;
                let line = Line::open(server.accept().0).await.unwrap();
                server.databases.fail_call(fault);
                let mut replies = conversation.hang_up(line, pause).await.unwrap();
                server.databases.fail_call(None);
                replies.extend(conversation.audit(&mut auditor).await.unwrap());
                check(&conversation, &replies).unwrap_or_else(|it| panic!("with {fault:?}\n{it}"));
            }
        }
    }
    println!("{number} conversations");
}
