//! The fleet's feed of commits as the release of format 12 records them, with no lineage, and only the events that an owner supplies.

use std::ops::Range;

use sql::{
    Answer, Column, Command, DatabaseId,
    feed::{Described, Event, Lsn, Operations, Publication},
};
use values::Type;

use super::{Commit, pgoutput::Encoder};

const EPOCH: u64 = 1_800_000_000_000_000;

/// A table gets a row at each of the moments 10, 20 and 30, and each is read `lag` later. Which of them are sent?
fn sent(while_attached: Range<u64>, lag: u64) -> Vec<u64> {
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
    let record =
        |kind, body: &[u8]| [&(body.len() as u32 + 5).to_be_bytes()[..], &[kind, 0, 0, 0, 1], body].concat();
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
        encoder.load(supplied.chain([commit(stamp, rows)]).collect(), Lsn(0), stamp + lag);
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
