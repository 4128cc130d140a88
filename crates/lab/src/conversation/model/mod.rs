//! The reference model of a session: PostgreSQL's rules, one message at a time.
//!
//! This file has the protocol, [`statements`] the SQL and its transactions, and [`faults`] what a fault adds.

mod faults;
mod statements;
mod trace;

use std::collections::BTreeMap;

use self::trace::Trace;
use super::{Conversation, Database, Message, Name, Row, Sql};

const UNKNOWN: &str = "40003";
const CANCELED: &str = "57014";
const FAULTS: [&str; 3] = ["40001", CANCELED, UNKNOWN];

/// An SQLSTATE.
type Outcome<T = ()> = Result<T, &'static str>;
type Rows = Vec<(Database, Row)>;

/// Checks a conversation's replies, followed by those of its audit. Returns the faults that they show.
pub fn check(conversation: &Conversation, replies: &[String]) -> Result<Vec<&'static str>, String> {
    let audit = Message::Query(Conversation::AUDIT.into());
    let hang_up = conversation.last_bytes.is_some().then_some(Step::HangUp);
    let steps =
        Vec::from_iter(conversation.messages.iter().flat_map(steps).chain(hang_up).chain(steps(&audit)));
    let (mut readings, mut furthest) = (vec![Model::new(&steps, replies)], Trace::DEAF);
    while let Some(mut model) = readings.pop() {
        while model.at < steps.len() && model.trace.missed.is_none() {
            readings.extend(model.landings());
            model.step();
        }
        if model.trace.missed.is_none() && model.trace.read == replies.len() {
            return Ok(model.faults);
        } else if model.trace.read >= furthest.read {
            furthest = model.trace;
        }
    }
    let (before, after) = replies.split_at(furthest.read);
    let expected = furthest.missed.unwrap_or("nothing more".into());
    Err(format!(
        "{conversation}< {}\nThe model then expects {expected}, not {}",
        before.join(" "),
        after.join(" ")
    ))
}

/// A query is taken apart into its statements.
#[derive(Clone, Copy)]
enum Step<'a> {
    QueryStart,
    Statement {
        sql: Sql,
        is_alone: bool,
    },
    QueryEnd {
        is_empty: bool,
    },
    Extended(&'a Message),
    /// The connection is lost, and what follows is said on a new one.
    HangUp,
}

fn steps(message: &Message) -> Vec<Step<'_>> {
    let Message::Query(statements) = message else { return vec![Step::Extended(message)] };
    let inner = statements.iter().map(|&sql| Step::Statement { sql, is_alone: statements.len() == 1 });
    [Step::QueryStart]
        .into_iter()
        .chain(inner)
        .chain([Step::QueryEnd { is_empty: statements.is_empty() }])
        .collect()
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Block {
    #[default]
    None,
    Open,
    /// With the error that its statements get.
    Failed(&'static str),
}

#[derive(Clone, Copy, PartialEq)]
enum Dropping {
    Nothing,
    RestOfQuery,
    UntilSync,
}

#[derive(Clone, Copy, Default)]
struct Settings {
    path: Database,
    application: Option<u8>,
}

/// What ROLLBACK TO takes back.
#[derive(Clone, Default)]
struct Work {
    rows: Rows,
    /// As they will be if the transaction commits.
    settings: Settings,
    local_path: Option<Database>,
    read_only: bool,
}

#[derive(Clone, Default)]
struct Transaction {
    block: Block,
    work: Work,
    /// Each with the step that made it.
    savepoints: Vec<(Name, usize, Work)>,
    portals: BTreeMap<Name, Portal>,
    has_snapshot: bool,
    /// Whether a fault has fallen in it.
    was_struck: bool,
    chained_read_only: bool,
}

#[derive(Clone)]
struct Portal {
    sql: Sql,
    path: Database,
    bound_at: usize,
    /// What it has yet to return.
    rows: Option<Vec<String>>,
    has_run: bool,
    error: Option<&'static str>,
}

#[derive(Clone)]
struct Model<'a> {
    steps: &'a [Step<'a>],
    at: usize,
    trace: Trace<'a>,
    dropping: Dropping,
    /// A query's last tag waits for the commit.
    tag: Option<String>,
    /// The step that committed a transaction with an unknown outcome, until we are past it.
    doubt_until: Option<usize>,

    statements: BTreeMap<Name, Sql>,
    settings: Settings,
    reported: Option<u8>,
    transaction: Transaction,
    /// No step has been taken in it.
    is_fresh: bool,
    stored: Rows,
    /// Of transactions that may yet land.
    in_doubt: Vec<Rows>,
    faults: Vec<&'static str>,
    /// When looking ahead: what the transaction has come to.
    foreseen: Option<Foreseen>,
}

#[derive(Clone)]
enum Foreseen {
    Commit(Rows),
    Rollback,
}

fn description(sql: Sql) -> &'static str {
    match sql {
        Sql::Select(_) | Sql::Fail(_) => "T(n:23)",
        Sql::ShowPath => "T(search_path:25)",
        _ => "n",
    }
}

impl<'a> Model<'a> {
    fn new(steps: &'a [Step<'a>], replies: &'a [String]) -> Self {
        let mut model = Self {
            steps,
            at: 0,
            trace: Trace::new(replies),
            dropping: Dropping::Nothing,
            tag: None,
            doubt_until: None,
            statements: BTreeMap::new(),
            settings: Settings { path: 1, application: None },
            reported: None,
            transaction: Transaction::default(),
            is_fresh: true,
            stored: Rows::new(),
            in_doubt: Vec::new(),
            faults: Vec::new(),
            foreseen: None,
        };
        model.start_transaction();
        model
    }

    fn step(&mut self) {
        let step = self.steps[self.at];
        if let Step::HangUp = step {
            return self.hang_up();
        }
        let ends_request = matches!(step, Step::QueryEnd { .. } | Step::Extended(Message::Sync));
        let is_dropped = match step {
            Step::Extended(Message::Flush) => true,
            _ => self.dropping != Dropping::Nothing,
        };
        self.is_fresh = false;
        if !is_dropped && let Err(error) = self.attempt(step) {
            let error = if FAULTS.contains(&error) { error } else { self.cancellation().unwrap_or(error) };
            self.tag = None;
            self.trace.expect(format!("E({error})"));
            self.abort(error);
            self.dropping =
                if let Step::Extended(_) = step { Dropping::UntilSync } else { Dropping::RestOfQuery };
        }
        if self.doubt_until.take_if(|&mut until| until == self.at).is_some() && !self.trace.ends_failed() {
            self.start_transaction();
        }
        if ends_request && (self.dropping != Dropping::UntilSync || matches!(step, Step::Extended(_))) {
            self.ready();
        }
        self.at += 1;
    }

    fn attempt(&mut self, step: Step) -> Outcome {
        match step {
            Step::Extended(Message::Sync) if self.doubt_until.is_some() => Ok(()),
            _ if self.doubt_until.is_some() => Err(UNKNOWN),
            Step::QueryStart => {
                self.statements.remove(&0);
                self.transaction.portals.remove(&0);
                Ok(())
            }
            Step::Statement { sql, is_alone } => {
                self.tag.take().inspect(|tag| self.trace.expect(tag));
                self.admit(sql)?;
                self.strike(Some(sql))?;
                let mut portal = self.bind(sql);
                if description(sql) != "n" {
                    self.trace.expect_unless_error(description(sql));
                }
                self.tag = Some(self.run(&mut portal, 0, !is_alone)?);
                Ok(())
            }
            Step::QueryEnd { is_empty } => {
                self.end_request()?;
                let last = self.tag.take().or(is_empty.then(|| "I".into()));
                last.inspect(|reply| self.trace.expect(reply));
                Ok(())
            }
            Step::Extended(message) => self.extended(message),
            Step::HangUp => unreachable!("it is not attempted"),
        }
    }

    /// Only what was committed, or may have been, outlasts a connection.
    fn hang_up(&mut self) {
        self.foreseen.get_or_insert(Foreseen::Rollback);
        (self.dropping, self.reported, self.settings.application) = (Dropping::Nothing, None, None);
        self.start_transaction();
        self.at += 1;
    }

    fn extended(&mut self, message: &Message) -> Outcome {
        match *message {
            Message::Parse(name, sql) => {
                if name == 0 {
                    self.statements.remove(&0);
                }
                self.admit(sql)?;
                self.plan(sql);
                self.strike(None)?;
                if self.statements.contains_key(&name) {
                    return Err("42P05");
                }
                self.statements.insert(name, sql);
                self.trace.expect("1");
            }
            Message::Bind { portal, statement } => {
                let sql = *self.statements.get(&statement).ok_or("26000")?;
                self.admit(sql)?;
                self.strike(None)?;
                self.plan(sql);
                if portal != 0 && self.transaction.portals.contains_key(&portal) {
                    return Err("42P03");
                }
                let bound = self.bind(sql);
                self.transaction.portals.insert(portal, bound);
                self.trace.expect("2");
            }
            Message::DescribeStatement(name) => {
                self.strike(None)?;
                self.trace.expect("t()");
                self.trace.expect(description(self.statements[&name]));
            }
            Message::DescribePortal(name) => {
                self.trace.expect_unless_error(description(self.transaction.portals[&name].sql));
            }
            Message::Execute { portal, limit } => self.execute(portal, limit)?,
            Message::ClosePortal(name) => {
                self.transaction.portals.remove(&name);
                self.trace.expect("3");
            }
            Message::CloseStatement(name) => {
                self.statements.remove(&name);
                self.trace.expect("3");
            }
            Message::Sync => self.end_request()?,
            Message::Query(_) | Message::Flush => unreachable!("they are not attempted"),
        }
        Ok(())
    }

    fn execute(&mut self, name: Name, limit: usize) -> Outcome {
        let Some(mut portal) = self.transaction.portals.get(&name).cloned() else {
            // Whether a failed block still knows its portals is the server's own affair.
            return match self.transaction.block {
                Block::Failed(error) if self.trace.next_error() == Some(error) => Err(error),
                _ => Err("34000"),
            };
        };
        self.admit(portal.sql)?;
        // We may refuse a query that would have to be run as of its Bind.
        let runs =
            |step: &Step| matches!(step, Step::Statement { .. } | Step::Extended(Message::Execute { .. }));
        let is_overtaken = !portal.has_run && self.steps[portal.bound_at..self.at].iter().any(runs);
        // It may have been cancelled before it began.
        let has_failed =
            portal.error.is_some_and(|error| error != CANCELED || self.trace.next_error() == Some("55000"));
        let outcome = self.strike(Some(portal.sql)).and_then(|()| match portal.sql {
            _ if has_failed || portal.has_run && portal.rows.is_none() => Err("55000"),
            Sql::Select(_) | Sql::Fail(_) if is_overtaken && self.trace.next_error() == Some("0A000") => {
                Err("0A000")
            }
            _ => self.run(&mut portal, limit, false),
        });
        if let Some(kept) = self.transaction.portals.get_mut(&name) {
            let error = portal.error.filter(|_| has_failed).or(outcome.as_ref().err().copied());
            *kept = Portal { has_run: portal.has_run || outcome.is_ok(), error, ..portal };
        }
        self.trace.expect(outcome?);
        Ok(())
    }

    fn ready(&mut self) {
        self.dropping = Dropping::Nothing;
        let application = self.transaction.work.settings.application;
        if std::mem::replace(&mut self.reported, application) != application {
            let name = application.map(|name| format!("a{name}")).unwrap_or_default();
            self.trace.expect(format!("S(application_name={name})"));
        }
        self.trace.expect(match self.transaction.block {
            Block::None => "Z(I)",
            Block::Open => "Z(T)",
            Block::Failed(_) => "Z(E)",
        });
    }
}
