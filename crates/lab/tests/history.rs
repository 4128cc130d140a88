//! Hand-made histories: each check can fail, and its innocent twin passes.

use std::time::Duration;

use lab::{
    client::Style,
    history::{
        Action::{self, *},
        Anomaly::{self, *},
        Answer::{self, *},
        Contents, Findings, History, Moment, Now, OPENING_CENTS,
        Outcome::{self, *},
        Reading, Row, Step, Table, Transaction, Value, WriteId, check,
    },
};

const X: Row = Row { database: 0, table: Table::Lists, key: 0 };
const Y: Row = Row { database: 1, table: Table::Lists, key: 0 };
const ALICE: Row = Row { database: 0, table: Table::Accounts, key: 0 };
const BOB: Row = Row { database: 1, table: Table::Accounts, key: 0 };
const KEY: Row = Row { database: 0, table: Table::Payments, key: 7 };

/// Transactions are numbered from 1, so the write `201` is step 1 of the second.
#[derive(Default)]
struct Story(History);

fn story() -> Story {
    Story::default()
}

impl Story {
    fn tell(mut self, seconds: (u64, u64), outcome: Outcome, steps: &[(Action, Answer)]) -> Self {
        self.0.transactions.push(Transaction {
            id: (self.0.transactions.len() + self.0.past.readings.len()) as u64 + 1,
            node: 0,
            style: Style::Text,
            start: Duration::from_secs(seconds.0),
            end: Duration::from_secs(seconds.1),
            steps: steps.iter().cloned().map(|(action, answer)| Step { action, answer }).collect(),
            outcome,
            unvouched: 0,
        });
        self
    }

    fn interactively(mut self) -> Self {
        self.0.transactions.last_mut().unwrap().style = Style::Stepwise;
        self
    }

    fn with_unvouched(mut self, steps: usize) -> Self {
        self.0.transactions.last_mut().unwrap().unvouched = steps;
        self
    }

    /// Makes the last transaction a read of the past.
    fn at_moment(mut self, moment: u64) -> Self {
        let transaction = self.0.transactions.pop().unwrap();
        self.0.past.readings.push(Reading { as_of: Some(Moment(moment)), transaction, copy: None });
        self
    }

    fn looks_back(self, moment: u64, steps: &[(Action, Answer)]) -> Self {
        self.tell((100, 101), Committed, steps).at_moment(moment)
    }

    /// Makes the last transaction what was found in a copy of the present.
    fn in_copy(mut self, name: &str, original: &str, digest: u64) -> Self {
        let copy = Some(Contents { name: name.into(), original: original.into(), digest });
        let transaction = self.0.transactions.pop().unwrap();
        self.0.past.readings.push(Reading { as_of: None, transaction, copy });
        self
    }

    fn hears_now(mut self, moment: u64, node: usize, second: u64) -> Self {
        let second = Duration::from_secs(second);
        self.0.past.nows.push(Now { moment: Moment(moment), node, asked: second..second });
        self
    }

    fn ends_with(mut self, row: Row, writes: &[u64]) -> Self {
        self.0.read_back.rows.push((row, value(writes)));
        self
    }

    fn ends_with_balance(mut self, row: Row, writes: &[u64], change: i64) -> Self {
        self.0.read_back.rows.push((row, Value { cents: Some(OPENING_CENTS + change), ..value(writes) }));
        self
    }

    #[track_caller]
    fn shows(&self, anomalies: &[Anomaly]) -> Findings {
        let findings = check(&self.0);
        assert_eq!(Vec::from_iter(findings.anomalies.keys().copied()), anomalies, "{findings}");
        findings
    }

    #[track_caller]
    fn passes(&self) {
        self.shows(&[]);
    }
}

fn value(writes: &[u64]) -> Value {
    Value { length: writes.len(), tail: writes.iter().copied().map(WriteId).collect(), cents: None }
}

fn read(row: Row, writes: &[u64]) -> (Action, Answer) {
    (Read(row), Holds(value(writes)))
}

fn balance(row: Row, writes: &[u64], change: i64) -> (Action, Answer) {
    (Read(row), Holds(Value { cents: Some(OPENING_CENTS + change), ..value(writes) }))
}

fn append(row: Row) -> (Action, Answer) {
    (Append(row), Done)
}

/// A payment of 600 cents from Alice to Bob, as the first transaction.
fn paid(seconds: (u64, u64)) -> Story {
    story()
        .tell(seconds, Committed, &[(Claim(KEY), Done), (Move(ALICE, -600), Done), (Move(BOB, 600), Done)])
        .ends_with(KEY, &[100])
        .ends_with_balance(ALICE, &[101], -600)
        .ends_with_balance(BOB, &[102], 600)
}

#[test]
fn an_acknowledged_write_must_survive() {
    story().tell((0, 1), Committed, &[append(X)]).ends_with(X, &[100]).passes();
    story().tell((0, 1), Committed, &[append(X)]).shows(&[LostWrite]);
}

#[test]
fn a_write_must_not_be_applied_twice() {
    story().tell((0, 1), Committed, &[append(X)]).ends_with(X, &[100, 100]).shows(&[DoubledWrite]);
}

#[test]
fn an_idempotency_key_admits_one_payment() {
    paid((0, 1)).tell((0, 1), Committed, &[(Claim(KEY), Done)]).shows(&[DoubledWrite]);
}

#[test]
fn nothing_may_be_invented_or_reordered() {
    story().ends_with(X, &[100]).shows(&[WrongContents]);
    story()
        .tell((0, 1), Committed, &[append(X), append(X)])
        .ends_with(X, &[101, 100])
        .shows(&[WrongContents]);
}

#[test]
fn balances_must_match_their_entries() {
    paid((0, 1)).passes();
    story().ends_with_balance(ALICE, &[], 5).shows(&[WrongContents, MoneyNotConserved]);
    story()
        .tell((0, 1), Committed, &[(Move(ALICE, -1001), Done), (Move(BOB, 1001), Done)])
        .ends_with_balance(ALICE, &[100], -1001)
        .ends_with_balance(BOB, &[101], 1001)
        .shows(&[WrongContents]);
}

#[test]
fn what_did_not_commit_must_leave_no_trace() {
    for outcome in [Refused, Rejected, RolledBack] {
        story().tell((0, 1), outcome.clone(), &[append(X)]).passes();
        story().tell((0, 1), outcome, &[append(X)]).ends_with(X, &[100]).shows(&[AbortedWrite]);
    }
}

#[test]
fn a_savepoint_undoes_what_followed_it() {
    let steps =
        [append(X), (Savepoint, Done), append(X), read(X, &[100, 102]), (Undo, Done), read(X, &[100])];
    story().tell((0, 1), Committed, &steps).ends_with(X, &[100]).passes();
    story().tell((0, 1), Committed, &steps).ends_with(X, &[100, 102]).shows(&[AbortedWrite]);
}

#[test]
fn an_unknown_outcome_is_whole_or_absent() {
    let unknown = || story().tell((0, 1), Unknown, &[(Append(X), Silence), (Append(Y), Silence)]);
    unknown().passes();
    unknown().ends_with(X, &[100]).ends_with(Y, &[101]).passes();
    unknown().ends_with(X, &[100]).shows(&[TornTransaction]);
}

#[test]
fn an_unknown_outcome_may_commit_after_its_client_gave_up() {
    story()
        .tell((0, 1), Unknown, &[(Append(X), Silence), (Extend(Y), Silence)])
        .tell((2, 3), Committed, &[read(X, &[])])
        .ends_with(X, &[100])
        .passes();
}

#[test]
fn nobody_may_see_a_write_that_does_not_survive() {
    for outcome in [Refused, Unknown] {
        let written = story().tell((0, 1), outcome, &[append(X)]);
        written.tell((0, 1), RolledBack, &[read(X, &[100])]).shows(&[AbortedRead]);
    }
}

#[test]
fn a_provisional_answer_is_judged_once_something_has_vouched_for_it() {
    let seen = |outcome| {
        story().tell((0, 1), Refused, &[append(X)]).tell((0, 1), outcome, &[read(X, &[100]), append(Y)])
    };
    seen(Refused).with_unvouched(2).passes();
    seen(Refused).with_unvouched(1).shows(&[AbortedRead]);
    seen(Unknown).with_unvouched(2).ends_with(Y, &[201]).shows(&[AbortedRead]);
}

#[test]
fn nobody_may_see_a_transaction_half_done() {
    story()
        .tell((0, 1), Committed, &[append(X), append(X)])
        .tell((0, 1), Committed, &[read(X, &[100])])
        .ends_with(X, &[100, 101])
        .shows(&[IntermediateRead]);
}

#[test]
fn a_read_must_match_a_version() {
    let two = || story().tell((0, 1), Committed, &[append(X)]).tell((0, 1), Committed, &[append(X)]);
    two().tell((0, 1), Committed, &[read(X, &[200])]).ends_with(X, &[100, 200]).shows(&[WrongRead]);
    paid((0, 1)).tell((2, 3), Committed, &[balance(BOB, &[102], 599)]).shows(&[WrongRead]);
}

#[test]
fn a_transaction_sees_its_own_past_and_not_its_future() {
    story().tell((0, 1), Committed, &[append(X), read(X, &[])]).ends_with(X, &[100]).shows(&[WrongRead]);
    story().tell((0, 1), Committed, &[read(X, &[101]), append(X)]).ends_with(X, &[101]).shows(&[WrongRead]);
}

#[test]
fn writes_must_agree_on_one_order() {
    let both = [append(X), append(Y)];
    let race = || story().tell((0, 1), Committed, &both).tell((0, 1), Committed, &both);
    race().ends_with(X, &[200, 100]).ends_with(Y, &[201, 101]).passes();
    race().ends_with(X, &[100, 200]).ends_with(Y, &[201, 101]).shows(&[Cycle]);
}

#[test]
fn write_skew_is_a_cycle() {
    story()
        .tell((0, 1), Committed, &[read(X, &[]), append(Y)])
        .tell((0, 1), Committed, &[read(Y, &[]), append(X)])
        .ends_with(X, &[201])
        .ends_with(Y, &[101])
        .shows(&[Cycle]);
}

#[test]
fn half_a_payment_must_not_be_read_even_before_a_rollback() {
    for outcome in [Committed, RolledBack, Refused] {
        paid((0, 1))
            .tell((0, 1), outcome, &[balance(ALICE, &[], 0), balance(BOB, &[102], 600)])
            .shows(&[Cycle]);
    }
}

#[test]
fn a_read_begun_after_an_acknowledgment_sees_the_write() {
    paid((0, 2)).tell((1, 3), Committed, &[balance(BOB, &[], 0)]).passes();
    paid((0, 1)).tell((2, 3), Committed, &[balance(BOB, &[], 0)]).shows(&[RealTimeCycle]);
}

#[test]
fn a_later_reader_must_not_see_an_earlier_state() {
    paid((0, 9))
        .tell((1, 2), RolledBack, &[balance(ALICE, &[101], -600)])
        .tell((3, 4), Committed, &[balance(BOB, &[], 0)])
        .shows(&[RealTimeCycle]);
}

#[test]
fn a_duplicate_key_means_already_paid() {
    for answer in [(Claim(KEY), Duplicate), (ClaimIfFree(KEY), NoRows)] {
        let answer = [answer];
        paid((0, 9)).tell((1, 2), Rejected, &answer).passes();
        paid((3, 9)).tell((1, 2), Rejected, &answer).shows(&[RealTimeCycle]);
        let lost = story().tell((0, 9), Unknown, &[(Claim(KEY), Silence)]);
        lost.tell((1, 2), Rejected, &answer).shows(&[FalseImplication]);
    }
}

#[test]
fn a_failed_check_means_that_the_money_was_short() {
    let overdraft = [(Move(ALICE, -500), Overdrawn)];
    paid((0, 9)).tell((1, 2), Rejected, &overdraft).passes();
    paid((3, 9)).tell((1, 2), Rejected, &overdraft).shows(&[FalseImplication]);
    paid((0, 1)).tell((2, 3), Rejected, &[(Move(BOB, -1500), Overdrawn)]).shows(&[FalseImplication]);
}

#[test]
fn a_retried_payment_hears_duplicate_key_before_insufficient_funds() {
    let retry = [(Claim(KEY), Done), (Move(ALICE, -600), Overdrawn)];
    paid((0, 9)).tell((1, 2), Rejected, &retry).shows(&[Cycle]);
}

#[test]
fn zero_rows_must_be_true_but_only_commit_vouches_for_a_count() {
    let written = || story().tell((0, 1), Committed, &[append(X)]).ends_with(X, &[100]);
    written().tell((2, 3), RolledBack, &[(Extend(X), NoRows)]).interactively().shows(&[RealTimeCycle]);
    story().tell((2, 3), RolledBack, &[(Extend(X), Done)]).interactively().passes();
    story().tell((2, 3), Committed, &[(Extend(X), Done)]).ends_with(X, &[100]).shows(&[FalseImplication]);
}

#[test]
fn strange_errors_and_unreadable_databases_are_violations() {
    story().tell((0, 1), Unexpected("XX000".into()), &[append(X)]).shows(&[UnexpectedError]);
    let mut unreadable = story().tell((0, 1), Committed, &[append(X)]);
    unreadable.0.read_back.unreadable.push((0, "40001".into()));
    unreadable.shows(&[Unreadable]);
}

#[test]
fn a_database_serves_again_within_30_seconds() {
    let outage = |until| {
        let served = story().tell((0, 1), Committed, &[read(X, &[])]);
        served.tell((10, 11), Refused, &[append(X)]).tell((until, until), Committed, &[read(X, &[])])
    };
    assert_eq!(outage(40).shows(&[]).outages[0].length(), Duration::from_secs(30));
    outage(41).shows(&[LongOutage]);

    for (until, anomalies) in [(100, &[][..]), (101, &[LongOutage])] {
        let mut bucket_down = outage(until);
        bucket_down.0.excused.push(Duration::from_secs(12)..Duration::from_secs(70));
        bucket_down.shows(anomalies);
    }
}

#[test]
fn a_past_moment_may_be_old_but_holds_whole_payments() {
    let (before, after) = (balance(ALICE, &[], 0), balance(BOB, &[102], 600));
    paid((0, 1)).looks_back(5, &[before.clone(), balance(BOB, &[], 0)]).passes();
    paid((0, 1)).looks_back(5, &[balance(ALICE, &[101], -600), after.clone()]).passes();
    paid((0, 1)).looks_back(5, &[before, after]).shows(&[BrokenMoment]);
}

#[test]
fn a_moment_reads_the_same_again_and_a_later_one_holds_no_less() {
    let seen = || paid((0, 1)).looks_back(5, &[balance(ALICE, &[101], -600)]);
    seen().looks_back(4, &[balance(BOB, &[], 0)]).passes();
    seen().looks_back(5, &[balance(BOB, &[], 0)]).shows(&[BrokenMoment]);
    seen().looks_back(6, &[balance(BOB, &[], 0)]).shows(&[BrokenMoment]);
}

#[test]
fn a_moment_holds_what_its_transactions_depended_on() {
    let second = |steps: &[_], write| {
        let both = story().tell((0, 1), Committed, &[append(X)]).tell((2, 3), Committed, steps);
        both.ends_with(X, &[100]).ends_with(Y, &[write]).looks_back(5, &[read(X, &[]), read(Y, &[write])])
    };
    // With skewed clocks, the later of two unrelated transactions may have the earlier timestamp.
    second(&[append(Y)], 200).passes();
    second(&[read(X, &[100]), append(Y)], 201).shows(&[BrokenMoment]);
}

#[test]
fn the_past_holds_only_what_has_committed() {
    story().tell((0, 1), Refused, &[append(X)]).looks_back(5, &[read(X, &[100])]).shows(&[AbortedRead]);
    let seen = paid((90, 110)).looks_back(5, &[balance(BOB, &[102], 600)]);
    seen.tell((102, 103), Committed, &[balance(BOB, &[], 0)]).shows(&[RealTimeCycle]);
}

#[test]
fn now_divides_what_went_through_any_node() {
    let missed = || paid((2, 3)).looks_back(5, &[balance(BOB, &[], 0)]);
    missed().hears_now(5, 0, 1).passes();
    missed().hears_now(5, 0, 4).shows(&[WrongNow]);
    missed().hears_now(5, 1, 4).shows(&[WrongNow]);
    missed().hears_now(6, 0, 4).hears_now(7, 1, 5).passes();
    missed().hears_now(6, 0, 4).hears_now(5, 1, 5).hears_now(7, 1, 6).shows(&[WrongNow]);

    let seen = || paid((2, 3)).looks_back(5, &[balance(BOB, &[102], 600)]);
    seen().hears_now(5, 0, 4).passes();
    seen().hears_now(5, 0, 1).shows(&[WrongNow]);
    seen().hears_now(5, 1, 1).shows(&[WrongNow]);
    seen().hears_now(5, 1, 0).hears_now(4, 0, 1).shows(&[WrongNow]);
    seen().hears_now(4, 1, 1).hears_now(5, 0, 4).passes();
}

#[test]
fn a_moment_that_now_gave_is_in_the_order_of_the_present() {
    let opposite_orders = || {
        story()
            .tell((0, 9), Committed, &[append(X)])
            .tell((2, 3), Committed, &[append(Y)])
            .tell((4, 5), Committed, &[read(X, &[])])
            .looks_back(5, &[read(X, &[100]), read(Y, &[])])
            .ends_with(X, &[100])
            .ends_with(Y, &[200])
    };
    opposite_orders().passes();
    opposite_orders().hears_now(5, 0, 1).shows(&[RealTimeCycle]);
}

#[test]
fn a_copy_is_of_the_time_when_it_was_made_and_stays_so() {
    let copied =
        |seconds| paid((2, 3)).tell(seconds, Committed, &[balance(BOB, &[], 0)]).in_copy("a", "a", 7);
    copied((4, 5)).shows(&[RealTimeCycle]);
    copied((0, 1)).tell((0, 1), Committed, &[]).in_copy("b", "a", 7).passes();
    copied((0, 1)).tell((0, 1), Committed, &[]).in_copy("b", "a", 8).shows(&[ChangedCopy]);
}

#[test]
fn one_stale_read_among_a_million_transactions_is_shown_as_two() {
    let mut long = story();
    for round in 0..100_000 {
        let (row, mut writes) = (Row { key: round, ..X }, Vec::new());
        for second in (round * 10..).step_by(2).take(5) {
            writes.push((second + 1) * 100);
            long = long.tell((second * 2, second * 2 + 1), Committed, &[append(row)]);
            long = long.tell((second * 2 + 2, second * 2 + 3), Committed, &[read(row, &writes)]);
        }
        long = long.ends_with(row, &writes);
    }
    let stale = long.tell((1_500_000, 1_500_001), Committed, &[read(Row { key: 70_000, ..X }, &[])]);
    let findings = stale.shows(&[RealTimeCycle]);
    assert_eq!(findings.violations[0].witnesses.len(), 2, "{findings}");
}

#[test]
fn a_saved_history_loads_unchanged() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let present = paid((0, 1)).tell((2, 3), Refused, &[balance(BOB, &[102], 600)]);
    let history = present.looks_back(5, &[balance(BOB, &[], 0)]).hears_now(5, 0, 1).0;
    history.save(file.path()).unwrap();
    assert_eq!(History::load(file.path()).unwrap(), history);
}
