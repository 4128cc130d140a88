//! Statements and answers as format 13 spells them, for as long as a node of that release may be a peer.
//!
//! That format has no room for some [`Effects`], so they pass for notices or for rows. Searches pass for locks, COMMIT for a probe, and a question for an error.
//! Only this file and its namesake in `node`
//! know that. A node reads either form at any time, since the active format does not rise everywhere at once: an `Option` has
//! the bytes of an enum with two variants, and the new form is a third.
//!
//! A [digest](Answer::digest) is of this spelling in both formats, so that a transaction can span an upgrade.

use std::{borrow::Cow, sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use values::{Level, Notice, Phase, Question, SqlError, SqlState, Wants};

use crate::{
    Answer, Column, Command, CurrentValues, Description, Effects, Spent, Statement, View,
    across::Header,
    asking::{Attention, Client, Sender},
    database::{COMMIT, PROBE},
    locks::{IfLocked, Mode, Searched, Target, Wanted},
    sequence::readings::Positions,
    steering::{Awaited, LeftOpen, Setting, Subrequest},
    window::Window,
};

const UNDONE: &str = "stored code has undone the setting ";
const MAY_DEFER: &str = "triggers may be deferred";

pub fn is_active() -> bool {
    pages::active_format() < 14
}

pub(crate) fn template_of_commit() -> &'static str {
    if is_active() { PROBE } else { COMMIT }
}

pub(crate) fn passes_for_commit(statement: &Statement) -> bool {
    statement.sender.client.is_some() && *statement.template == *PROBE
}

/// The notices that stand for effects. RAISE cannot spell their phase.
fn asides(effects: &Effects) -> impl Iterator<Item = Notice> {
    let undone = effects.undone_settings.iter().map(|name| [UNDONE, name].concat());
    undone.chain(effects.may_have_deferred.then(|| MAY_DEFER.into())).map(|message| Notice {
        level: Level::Debug,
        report: SqlError::new(SqlState::NOTICE, message).in_phase(Phase::Parse),
    })
}

fn take_asides(notices: &mut Vec<Notice>, effects: &mut Effects) {
    for aside in notices.extract_if(.., |it| (it.level, it.report.phase()) == (Level::Debug, Phase::Parse)) {
        match aside.report.message.strip_prefix(UNDONE) {
            Some(name) => effects.undone_settings.push(name.into()),
            None => effects.may_have_deferred = true,
        }
    }
}

/// With what its run has done among its notices.
pub fn spelt_error(error: &SqlError, effects: &Effects) -> SqlError {
    let mut error = error.clone();
    asides(effects).for_each(|aside| error.details.get_or_insert_default().notices.push(aside));
    error
}

/// The reverse.
pub fn take_effects(error: &mut SqlError) -> Effects {
    let mut effects = Effects::default();
    error.details.iter_mut().for_each(|details| take_asides(&mut details.notices, &mut effects));
    effects
}

/// `None` also while the last release may be listening. It expects the error, and the answers before it.
pub(crate) fn question_that_stops(error: &SqlError) -> Option<Box<Question>> {
    error.question().filter(|_| !is_active()).map(|question| question.clone().into())
}

pub(crate) fn spell_question(error: &mut SqlError) {
    if let Some(details) = &mut error.details
        && let Some(Question { wants, template, database }) = &details.question
        && *wants != Wants::AUDIT
    {
        details.detail = Some(format!("{} {template} {database}", wants.bits()));
    }
}

/// The question that an error of this format may stand for. RAISE can spell one too, and name any database.
pub fn question_in(error: &SqlError) -> Option<Question> {
    let is_for = |wants| error.message == crate::asking::question(wants).message;
    match error.state {
        SqlState::NOT_SUPPORTED if is_for(Wants::AUDIT) => {
            Some(Question { wants: Wants::AUDIT, ..Question::default() })
        }
        SqlState::RETRY if is_for(Wants::SESSION) => {
            let mut parts = error.details.as_ref()?.detail.as_ref()?.splitn(3, ' ');
            let wants = Wants::from_bits(parts.next()?.parse().ok()?)? & Wants::OF_OWN_DATABASE;
            Some(Question { wants, template: parts.next()?.parse().ok()?, database: parts.next()?.into() })
        }
        _ => None,
    }
}

/// In the place of a [`Sender`]'s client.
#[derive(Serialize, Deserialize)]
enum Told<'a> {
    Nothing,
    Client(Cow<'a, Arc<Client>>),
    /// From format 14, as are the rest. A blank view takes no bytes.
    Blank,
    ClientAndBlank(Cow<'a, Arc<Client>>),
    View(Option<Arc<Client>>, Arc<View>),
}

impl Serialize for Sender {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let told = match (&self.client, self.sends_views, &self.view) {
            (None, false, _) => Told::Nothing,
            (Some(client), false, _) => Told::Client(Cow::Borrowed(client)),
            (None, true, None) => Told::Blank,
            (Some(client), true, None) => Told::ClientAndBlank(Cow::Borrowed(client)),
            (client, true, Some(view)) => Told::View(client.clone(), view.clone()),
        };
        (told, self.attention, self.may_be_asked).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Sender {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (told, attention, may_be_asked) = <(Told, Attention, Wants)>::deserialize(deserializer)?;
        let (client, sends_views, view) = match told {
            Told::Nothing => (None, false, None),
            Told::Client(client) => (Some(client.into_owned()), false, None),
            Told::Blank => (None, true, None),
            Told::ClientAndBlank(client) => (Some(client.into_owned()), true, None),
            Told::View(client, view) => (client, true, Some(view)),
        };
        Ok(Self { client, attention, may_be_asked, sends_views, view })
    }
}

/// With only the effects that have a field in format 13.
pub(crate) fn spelt(answer: &Answer) -> Cow<'_, Answer> {
    let effects = answer.effects();
    if let Some(error) = &effects.failure {
        let rows = postcard::to_stdvec(&spelt_error(error, effects)).expect("errors serialize").into();
        return Cow::Owned(Answer { rows, effects: None, ..answer.clone() });
    } else if effects.undone_settings.is_empty() && !effects.may_have_deferred {
        return Cow::Borrowed(answer);
    }
    // They follow the notices of stored code, and precede a definition's own.
    use Command::*;
    let defines = matches!(
        answer.command,
        Create(_) | Alter(_) | Drop(_) | Grant | Revoke | AlterDefaultPrivileges | ReassignOwned | DropOwned
    );
    let (at, mut spelt) = (if defines { 0 } else { effects.notices.len() }, answer.clone());
    let own = spelt.effects_mut();
    own.notices.splice(at..at, asides(effects));
    (own.undone_settings, own.may_have_deferred) = Default::default();
    Cow::Owned(spelt)
}

#[derive(Serialize, Deserialize)]
struct Layout<'a> {
    command: Command,
    count: u64,
    columns: Cow<'a, Option<Arc<[Column]>>>,
    parameters: Cow<'a, [u32]>,
    reads_afresh: bool,
    has_defined: bool,
    more: More<'a>,
    window: Cow<'a, Option<Box<Window>>>,
    listed_rows: Cow<'a, [u64]>,
    locks: Vec<Lock>,
    notices: Cow<'a, [Notice]>,
    spent: Measured,
    drew: Cow<'a, Option<CurrentValues>>,
    read: Cow<'a, Option<Box<Positions>>>,
    rows: Cow<'a, Bytes>,
}

#[derive(Serialize, Deserialize)]
enum Measured {
    None,
    Pages(u64, Duration),
    /// From format 14.
    All(Box<Spent>),
}

#[derive(Serialize, Deserialize)]
enum More<'a> {
    None,
    Work(Box<Work>),
    /// From format 14. The other fields for effects are then empty.
    Effects(Cow<'a, Box<Effects>>),
    Searches(Cow<'a, [Searched]>, Cow<'a, Option<Box<Effects>>>),
}

/// A [`Wanted`] or a search, which passes for one that SKIP LOCKED has taken in table 0. A table stands in a query's place.
type Lock = (catalog::Id, Searched, Mode, IfLocked);

fn spelt_locks(locks: &[Wanted], searches: &[Searched]) -> Vec<Lock> {
    let locks = locks.iter().map(|it| match it.target {
        Target::Table(table) => (it.table, Searched::Query(table), it.mode, it.if_locked),
        Target::Row(row) => (it.table, Searched::Taken(row), it.mode, it.if_locked),
    });
    locks.chain(searches.iter().map(|&it| (0, it, Mode::AccessShare, IfLocked::Skip))).collect()
}

fn read_locks(spelt: Vec<Lock>) -> (Box<[Wanted]>, Box<[Searched]>) {
    let (mut locks, mut searches) = (Vec::new(), Vec::new());
    for (table, target, mode, if_locked) in spelt {
        let wanted = |target| Wanted { table, target, mode, if_locked, timeout: None };
        match target {
            Searched::Taken(row) => locks.push(wanted(Target::Row(row))),
            Searched::Query(id) if if_locked != IfLocked::Skip => locks.push(wanted(Target::Table(id))),
            _ => searches.push(target),
        }
    }
    (locks.into(), searches.into())
}

type Work = (Vec<Subrequest>, Option<(Awaited, Bytes)>, Vec<LeftOpen>, Vec<Setting>);

impl Serialize for Answer {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let is_spelt = (self.effects.is_some() || !self.searches.is_empty()) && is_active();
        let answer = &*if is_spelt { spelt(self) } else { Cow::Borrowed(self) };
        let old = if is_spelt { answer.effects() } else { Effects::none() };
        let more = match &answer.effects {
            effects if !is_spelt && !answer.searches.is_empty() => {
                More::Searches(Cow::Borrowed(&answer.searches), Cow::Borrowed(effects))
            }
            Some(effects) if !is_spelt => More::Effects(Cow::Borrowed(effects)),
            Some(it) if it.leave_work() => More::Work(Box::new((
                it.subrequests.clone(),
                it.pause.clone(),
                it.cursors.clone(),
                it.settings.clone(),
            ))),
            _ => More::None,
        };
        let layout = Layout {
            command: answer.command,
            count: answer.count,
            columns: Cow::Borrowed(&answer.columns),
            parameters: Cow::Borrowed(&answer.parameters),
            reads_afresh: answer.reads_afresh,
            has_defined: old.has_defined,
            more,
            window: Cow::Borrowed(&answer.window),
            listed_rows: Cow::Borrowed(&answer.listed_rows),
            locks: spelt_locks(&answer.locks, if is_spelt { &answer.searches } else { &[] }),
            notices: Cow::Borrowed(&old.notices),
            spent: match answer.spent.as_deref() {
                None => Measured::None,
                Some(spent) if is_active() => Measured::Pages(spent.pages, spent.on_pages),
                Some(spent) => Measured::All(Box::new(*spent)),
            },
            drew: Cow::Borrowed(&old.drew),
            read: Cow::Borrowed(&answer.read),
            rows: Cow::Borrowed(&answer.rows),
        };
        layout.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Answer {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let it = Layout::deserialize(deserializer)?;
        let mut rows = it.rows.into_owned();
        let (locks, mut searches) = read_locks(it.locks);
        let effects = match it.more {
            More::Searches(typed, effects) => {
                searches = typed.into();
                effects.into_owned()
            }
            More::Effects(effects) => Some(effects.into_owned()),
            _ if it.command == Command::Show && it.columns.is_none() && !rows.is_empty() => {
                let mut error =
                    postcard::from_bytes(&std::mem::take(&mut rows)).map_err(serde::de::Error::custom)?;
                let effects = take_effects(&mut error);
                Effects { failure: Some(error.into()), ..effects }.boxed()
            }
            More::None if it.notices.is_empty() && it.drew.is_none() && !it.has_defined => None,
            more => {
                let (subrequests, pause, cursors, settings) =
                    if let More::Work(work) = more { *work } else { Work::default() };
                let (mut notices, drew, has_defined) =
                    (it.notices.into_owned(), it.drew.into_owned(), it.has_defined);
                let mut effects = Effects {
                    subrequests,
                    pause,
                    cursors,
                    settings,
                    drew,
                    has_defined,
                    ..Effects::default()
                };
                take_asides(&mut notices, &mut effects);
                Effects { notices, ..effects }.boxed()
            }
        };
        Ok(Self {
            command: it.command,
            count: it.count,
            columns: it.columns.into_owned(),
            parameters: it.parameters.into(),
            may_be_outdated: false,
            reads_afresh: it.reads_afresh,
            effects,
            window: it.window.into_owned(),
            listed_rows: it.listed_rows.into(),
            locks,
            searches,
            guarded: None,
            spent: match it.spent {
                Measured::None => None,
                Measured::Pages(pages, on_pages) => {
                    Some(Box::new(Spent { pages, on_pages, ..Spent::default() }))
                }
                Measured::All(spent) => Some(spent),
            },
            read: it.read.into_owned(),
            rows,
        })
    }
}

/// In the place of a [`Description`]'s last field, which was a `bool`.
#[derive(Serialize, Deserialize)]
enum Described<'a> {
    Plain,
    LoadsInOrder,
    /// From format 14.
    Headers(Cow<'a, [Option<Header>]>, bool),
}

impl Serialize for Description {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let last = match (&self.headers[..], self.loads_in_order) {
            ([], false) => Described::Plain,
            ([], true) => Described::LoadsInOrder,
            (headers, _) => Described::Headers(headers.into(), self.is_shared),
        };
        (&self.parameters, &self.columns, last).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Description {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (parameters, columns, last) = Deserialize::deserialize(deserializer)?;
        let plain = Self::new(parameters, columns);
        Ok(match last {
            Described::Plain => plain,
            Described::LoadsInOrder => Self { loads_in_order: true, ..plain },
            Described::Headers(headers, is_shared) => Self { headers: headers.into(), is_shared, ..plain },
        })
    }
}
