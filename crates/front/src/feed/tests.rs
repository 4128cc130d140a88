//! The fleet's feed of commits as the release of format 12 records them, with no lineage, and only the events that an owner supplies.

use std::ops::Range;

use sql::{
    Answer, Column, Command, DatabaseId,
    feed::{Described, Event, Lsn, Operations, Publication},
};
use values::Type;

use super::{Commit, pgoutput::Encoder};

const EPOCH: u64 = 1_800_000_000_000_000;

/// For the table `dues` of every database.
fn encoder() -> Encoder {
    let options = [("proto_version", "1"), ("publication_names", "feed")].map(|(a, b)| (a.into(), b.into()));
    let mut encoder = Encoder::new(&"postgres".into(), &options).unwrap();
    let (name, databases, names) = ("feed".into(), vec!["*".into()], vec!["dues".into()]);
    encoder
        .heed(vec![Publication {
            name,
            databases,
            names,
            operations: Operations::ALL,
            ..Publication::default()
        }])
        .unwrap();
    encoder
}

fn record(kind: u8, body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + 5).to_be_bytes()[..], &[kind, 0, 0, 0, 1], body].concat()
}

/// A table gets a row at each of the moments 10, 20 and 30, and each is read `lag` later. Which of them are sent?
fn sent(while_attached: Range<u64>, lag: u64) -> Vec<u64> {
    let mut encoder = encoder();
    let description =
        postcard::to_stdvec(&Described { name: "part".into(), ..Described::default() }).unwrap();
    let is_sent = |moment: &u64| {
        let (stamp, rows) =
            (EPOCH + moment, [record(b'R', &description), record(b'I', b"N\0\0")].concat().into());
        let commit = |stamp, rows| Commit {
            stamp,
            transaction: 0,
            database: "shop".into(),
            identity: DatabaseId::NONE,
            rows,
        };
        let definitions = [while_attached.start, while_attached.end]
            .into_iter()
            .filter(|it| (moment - 10..*moment).contains(it));
        let supplied =
            definitions.map(|it| commit(EPOCH + it, Event::supply(None, pages::Outline::Redefines).unwrap()));
        encoder.load(supplied.chain([commit(stamp, rows)]).collect(), Lsn(0), stamp + lag).unwrap();
        let mut is_sent = false;
        while encoder.next_commit().is_some() {
            while let Some(lookup) = encoder.lacks() {
                let moment = lookup.query.terms.as_of.unwrap() as u64 - EPOCH;
                let ancestors = if while_attached.contains(&moment) { "{dues}" } else { "{}" };
                let columns = ["publications", "ancestors"].map(|it| Column::new(it, Type::Text.oid(), -1));
                encoder
                    .supply(Ok(Answer::one_row(
                        Command::Select,
                        columns.into(),
                        &[None, Some(ancestors.into())],
                    )))
                    .unwrap();
            }
            encoder
                .spell(&mut { usize::MAX }, true, &mut |_, _, parts: [&[u8]; 2]| {
                    is_sent |= parts[0][0] == b'I'
                })
                .unwrap();
        }
        is_sent
    };
    [10, 20, 30].into_iter().filter(is_sent).collect()
}

#[test]
fn a_table_is_sent_from_when_it_is_attached_until_it_is_detached() {
    for lag in [0, 1, 7, 12, 100] {
        assert_eq!(sent(15..u64::MAX, lag), [20, 30], "{lag}");
        assert_eq!(sent(25..u64::MAX, lag), [30], "{lag}");
        assert_eq!(sent(0..25, lag), [10, 20], "{lag}");
    }
}

#[test]
fn a_partition_that_comes_and_goes_between_two_lookups_is_sent() {
    assert_eq!(sent(15..25, 100), [20], "its row is missed");
}

fn dues() -> Vec<u8> {
    record(b'R', &postcard::to_stdvec(&Described { name: "dues".into(), ..Described::default() }).unwrap())
}

/// Commits of one stamp, each in its own database. A commit is a transaction's number and how many rows it inserted, or else a drop.
fn of_one_stamp(commits: &[Option<(u64, usize)>]) -> Vec<Commit> {
    let commits = commits.iter().enumerate().map(|(at, commit)| {
        let (transaction, rows) = match *commit {
            Some((number, rows)) => (number, [dues(), record(b'I', b"N\0\0").repeat(rows)].concat().into()),
            None => (u64::MAX, Event::supply(None, pages::Outline::Drops).unwrap()),
        };
        Commit {
            stamp: EPOCH,
            transaction,
            database: format!("m{at}").into(),
            identity: DatabaseId::NONE,
            rows,
        }
    });
    commits.collect()
}

/// The position and kind of each message.
fn messages(commits: &[Option<(u64, usize)>], from: Lsn) -> Vec<(Lsn, char)> {
    let (mut encoder, mut messages) = (encoder(), Vec::new());
    encoder.load(of_one_stamp(commits), from, EPOCH).unwrap();
    while encoder.next_commit().is_some() {
        if encoder.lacks().is_some() {
            let tables = Type::Bytea.to_text(&values::Value::Bytes(dues()), &Default::default());
            let columns = [Column::new("tables", Type::Bytea.oid(), -1)];
            encoder
                .supply(Ok(Answer::one_row(Command::Select, columns.into(), &[Some(tables.into())])))
                .unwrap();
        }
        let mut sink = |at, _, parts: [&[u8]; 2]| messages.push((at, char::from(parts[0][0])));
        encoder.spell(&mut { usize::MAX }, true, &mut sink).unwrap();
    }
    messages.retain(|(_, kind)| *kind != 'R');
    messages
}

fn kinds(commits: &[Option<(u64, usize)>]) -> String {
    messages(commits, Lsn(0)).into_iter().map(|(_, kind)| kind).collect()
}

#[test]
fn a_drop_is_sent_with_the_rest_of_its_transaction() {
    let (alone, across) = (Some((0, 1)), Some((7, 1)));
    assert_eq!(kinds(&[None, across]), "BITC");
    assert_eq!(kinds(&[across, None, alone, None, across]), "BICBIITTC");
    assert_eq!(kinds(&[None, alone]), "BICBTC");
    // A consumer may have been given that position by the last release.
    assert_eq!(messages(&[alone, across, None], Lsn(0)).last(), messages(&[alone, across], Lsn(0)).last());
}

#[test]
fn a_drop_joins_the_transactions_that_it_may_belong_to() {
    let commits = [Some((0, 1)), Some((7, 1)), None, Some((9, 1))];
    assert_eq!(kinds(&commits), "BICBIITC");
    // This consumer may have had the first of them from an earlier release.
    let between = Lsn::of_commit(EPOCH, 1).next();
    assert!(encoder().load(of_one_stamp(&commits), between, EPOCH).is_err());
    assert_eq!(messages(&commits, Lsn::of_commit(EPOCH, 2).next()), []);
}

/// `pg_recvlogical` confirms the highest position that it has written, even within a transaction.
#[test]
fn a_consumer_that_stops_at_any_message_loses_nothing_though_rows_share_positions() {
    let commits = [Some((0, 3)), Some((0, 200)), Some((7, 100)), Some((7, 100)), None];
    let all = messages(&commits, Lsn(0));
    assert!(!all.is_sorted_by_key(|(at, _)| *at), "the transactions must overlap");
    for had in (1..=all.len()).map(|count| &all[..count]) {
        let whole = had.iter().rposition(|(_, kind)| *kind == 'C').map_or(0, |at| at + 1);
        assert_eq!(messages(&commits, had.iter().max().unwrap().0), all[whole..]);
    }
}
