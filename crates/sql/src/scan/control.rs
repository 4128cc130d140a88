//! The statements that a session answers itself: those about transactions, settings and roles.

use values::{Result, SqlError};

use super::{
    cursor::{self, Cursor},
    declare::{self, Motion},
    lexer::{Kind, Token},
    prepare::{self, Constant},
    role::{self, RoleChange},
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Control {
    Begin {
        tag: &'static str,
        modes: Modes,
    },
    Commit {
        chain: bool,
    },
    Rollback {
        chain: bool,
    },
    /// It is refused unless the transaction has failed, which it then rolls back.
    PrepareTransaction,
    Savepoint(String),
    Release(String),
    RollbackTo(String),
    /// No values stands for DEFAULT.
    Set {
        name: String,
        values: Vec<String>,
        local: bool,
    },
    SetTransaction(Modes),
    SetSnapshot(String),
    SetDefaultModes(Modes),
    /// `None` stands for ALL, here and below.
    Reset(Option<String>),
    Deallocate(Option<String>),
    Close(Option<String>),
    Unlisten(Option<String>),
    Listen(String),
    /// FETCH, or else MOVE.
    Fetch {
        name: String,
        motion: Motion,
        returns_rows: bool,
    },
    Show(String),
    /// No name stands for RESET ALL, and no values for DEFAULT or RESET.
    AlterSystem {
        name: Option<String>,
        values: Vec<String>,
    },
    Import(Box<super::Import>),
    /// `EXECUTE 'query' ON DATABASES 'm*'`, which is a [fleet table](crate::across::Gather) of each one's answer.
    Each {
        query: String,
        databases: Vec<String>,
    },
    DiscardAll,
    DiscardSequences,
    DiscardTemporary,
    Prepare {
        name: String,
        types: Vec<u32>,
        text: String,
    },
    Execute {
        name: String,
        arguments: Vec<Constant>,
        explaining: Option<super::Explaining>,
    },
    /// Lets go of something that no session ever holds here, or asks for what is so already. Only its command tag is left.
    Nothing(&'static str),
    /// A SELECT of nothing but session functions.
    Select(Vec<Call>),
    Role {
        tag: &'static str,
        changes: Vec<RoleChange>,
        /// Whether it grants or revokes rights on what it calls a schema.
        says_schema: bool,
    },
}

/// Every transaction is strictly serializable, so all but `read_only` are only kept to be shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Modes {
    pub isolation: Option<&'static str>,
    pub read_only: Option<bool>,
    pub deferrable: Option<bool>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    pub function: SessionFunction,
    pub operands: Vec<Operand>,
    pub label: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SessionFunction {
    SetConfig,
    CurrentSetting,
    CurrentDatabase,
    BackendPid,
    AdvisoryUnlockAll,
    ExportSnapshot,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Operand {
    Constant(String),
    /// Counted from 0.
    Parameter(u16),
}

/// `None` if the statement is not the session's to answer.
pub fn parse(cursor: &mut Cursor, sees_schemas: bool) -> Result<Option<Control>> {
    let tokens = cursor.rest;
    let control = if cursor.eat("begin") {
        skip_noise(cursor);
        Control::Begin { tag: "BEGIN", modes: modes(cursor) }
    } else if cursor.eat_any(&["commit", "end"]) {
        skip_noise(cursor);
        Control::Commit { chain: chain(cursor)? }
    } else if cursor.eat("set constraints") {
        // It concerns a database's keys, not the session.
        return Ok(None);
    } else if cursor.eat("set") {
        set(cursor)?
    } else if cursor.eat_any(&["rollback", "abort"]) {
        skip_noise(cursor);
        match cursor.eat_any(&["to savepoint", "to"]) {
            true => Control::RollbackTo(cursor.name()?),
            false => Control::Rollback { chain: chain(cursor)? },
        }
    } else if cursor.eat("start transaction") {
        Control::Begin { tag: "START TRANSACTION", modes: modes(cursor) }
    } else if cursor.eat("savepoint") {
        Control::Savepoint(cursor.name()?)
    } else if cursor.eat_any(&["release savepoint", "release"]) {
        Control::Release(cursor.name()?)
    } else if cursor.eat("show") {
        Control::Show(setting_name(cursor)?)
    } else if cursor.eat("reset") {
        Control::Reset(all_or(cursor, setting_name)?)
    } else if cursor.eat_any(&["deallocate prepare", "deallocate"]) {
        Control::Deallocate(all_or(cursor, Cursor::name)?)
    } else if cursor.eat("close") {
        Control::Close(all_or(cursor, Cursor::name)?)
    } else if cursor.eat("fetch") {
        declare::fetch(cursor, true)?
    } else if cursor.eat("move") {
        declare::fetch(cursor, false)?
    } else if cursor.eat("discard all") {
        Control::DiscardAll
    } else if cursor.eat("discard plans") {
        Control::Nothing("DISCARD PLANS")
    } else if cursor.eat("discard sequences") {
        Control::DiscardSequences
    } else if cursor.eat_any(&["discard temp", "discard temporary"]) {
        Control::DiscardTemporary
    } else if cursor.eat("unlisten") {
        Control::Unlisten(if cursor.eat("*") { None } else { Some(cursor.name()?) })
    } else if cursor.eat("listen") {
        Control::Listen(cursor.name()?)
    } else if cursor.eat("prepare") {
        prepare::prepare(cursor)?
    } else if cursor.eat("execute") {
        match super::import::on_databases(cursor)? {
            Some((query, databases)) => Control::Each { query, databases },
            None => prepare::execute(cursor, None)?,
        }
    } else if cursor.eat("alter system") {
        alter_system(cursor)?
    } else if cursor.eat("import foreign schema") {
        Control::Import(super::Import::parse(cursor)?.into())
    } else if let Some(tag) = super::import::changes_nothing(cursor) {
        Control::Nothing(tag)
    } else if cursor.eat("checkpoint") {
        Control::Nothing("CHECKPOINT")
    } else if let Some(tag) = role::changes_nothing(cursor, sees_schemas) {
        Control::Nothing(tag)
    } else if role::is_on_objects(*cursor, sees_schemas) {
        return Ok(None);
    } else if let Some((tag, changes)) = role::parse(cursor)? {
        let is = |token: &Token, word: &str| token.text(cursor.text).eq_ignore_ascii_case(word);
        let says_schema = tokens
            .windows(2)
            .any(|pair| (is(&pair[0], "on") || is(&pair[0], "in")) && is(&pair[1], "schema"));
        Control::Role { tag, changes, says_schema }
    } else {
        return Ok(None);
    };
    cursor.finish().map(|()| Some(control))
}

fn skip_noise(cursor: &mut Cursor) {
    cursor.eat_any(&["work", "transaction"]);
}

fn all_or<'a>(cursor: &mut Cursor<'a>, one: fn(&mut Cursor<'a>) -> Result<String>) -> Result<Option<String>> {
    if cursor.eat("all") { Ok(None) } else { one(cursor).map(Some) }
}

pub fn no_two_phase_commit() -> SqlError {
    SqlError::unsupported("two-phase commit", "One transaction may span databases.")
}

fn chain(cursor: &mut Cursor) -> Result<bool> {
    if cursor.eat("prepared") {
        return Err(no_two_phase_commit());
    }
    Ok(!cursor.eat("and no chain") && cursor.eat("and chain"))
}

impl Modes {
    pub const ISOLATION_LEVELS: [&str; 4] =
        ["serializable", "repeatable read", "read committed", "read uncommitted"];
}

fn modes(cursor: &mut Cursor) -> Modes {
    let mut modes = Modes::default();
    loop {
        let mut ahead = *cursor;
        if ahead.eat("isolation level")
            && let Some(level) = Modes::ISOLATION_LEVELS.into_iter().find(|level| ahead.eat(level))
        {
            (*cursor, modes.isolation) = (ahead, Some(level));
        } else if cursor.eat("read only") {
            modes.read_only = Some(true);
        } else if cursor.eat("read write") {
            modes.read_only = Some(false);
        } else if cursor.eat("deferrable") {
            modes.deferrable = Some(true);
        } else if cursor.eat("not deferrable") {
            modes.deferrable = Some(false);
        } else if !cursor.eat(",") {
            return modes;
        }
    }
}

pub fn setting_name(cursor: &mut Cursor) -> Result<String> {
    let phrases = [
        ("time zone", "timezone"),
        ("transaction isolation level", "transaction_isolation"),
        ("session authorization", "session_authorization"),
        ("schema", "search_path"),
        ("names", "client_encoding"),
    ];
    if let Some((_, name)) = phrases.iter().find(|(phrase, _)| cursor.eat(phrase)) {
        return Ok((*name).into());
    }
    let mut name = cursor.name()?;
    while cursor.eat_kind(Kind::Dot) {
        name.push('.');
        name.push_str(&cursor.name()?);
    }
    name.make_ascii_lowercase();
    Ok(name)
}

fn set(cursor: &mut Cursor) -> Result<Control> {
    if cursor.eat("session characteristics as transaction") {
        return Ok(Control::SetDefaultModes(modes(cursor)));
    }
    let local = cursor.eat("local");
    let mut ahead = *cursor;
    if !ahead.eat("session authorization") {
        cursor.eat("session");
    }
    if cursor.eat("transaction snapshot") {
        return cursor.string().map(|name| Control::SetSnapshot(name.to_string()));
    }
    if cursor.eat("transaction") {
        return Ok(Control::SetTransaction(modes(cursor)));
    }

    let name = setting_name(cursor)?;
    if name == "timezone" && cursor.eat("interval") {
        let values = vec![zone_at_offset(&cursor.string()?)?];
        cursor.eat("hour to minute");
        return Ok(Control::Set { name, values, local });
    }
    cursor.eat_any(&["=", "to"]);
    let is_default = cursor.eat("default") || (name == "timezone" && cursor.eat("local"));
    let values = if is_default { Vec::new() } else { cursor.list(Cursor::value)? };
    Ok(Control::Set { name, values, local })
}

fn alter_system(cursor: &mut Cursor) -> Result<Control> {
    if cursor.eat("reset") {
        return Ok(Control::AlterSystem { name: all_or(cursor, setting_name)?, values: Vec::new() });
    }
    cursor.expect(&["set"])?;
    let name = Some(setting_name(cursor)?);
    cursor.expect(&["=", "to"])?;
    let values = if cursor.eat("default") { Vec::new() } else { cursor.list(Cursor::value)? };
    Ok(Control::AlterSystem { name, values })
}

/// PostgreSQL's name for the zone that is `+05:30` ahead of UTC: `<+05:30>-05:30`.
fn zone_at_offset(offset: &str) -> Result<String> {
    let (signs, clock) = offset
        .strip_prefix('-')
        .map_or((['+', '-'], offset.trim_start_matches('+')), |rest| (['-', '+'], rest));
    let clock =
        match clock.split_once(':').map(|(hours, minutes)| (hours.parse::<u8>(), minutes.parse::<u8>())) {
            Some((Ok(0), Ok(0))) => return Ok("<+00>-00".into()),
            Some((Ok(hours), Ok(0))) => format!("{hours:02}"),
            Some((Ok(hours), Ok(minutes))) => format!("{hours:02}:{minutes:02}"),
            _ => return Err(SqlError::unsupported("this interval as a time zone", "Write it as '+05:30'.")),
        };
    Ok(format!("<{}{clock}>{}{clock}", signs[0], signs[1]))
}

/// The calls of a SELECT that has nothing else in it, if they all ask about the session.
pub fn session_calls(mut cursor: Cursor) -> Option<Vec<Call>> {
    cursor.eat("select");
    let mut calls = Vec::new();
    loop {
        calls.push(call(&mut cursor)?);
        if !cursor.eat_kind(Kind::Comma) {
            return (cursor.rest.is_empty() && calls.len() <= MAX_CALLS).then_some(calls);
        }
    }
}

/// PostgreSQL's limit on a SELECT's columns.
const MAX_CALLS: usize = 1664;

fn call(cursor: &mut Cursor) -> Option<Call> {
    const FUNCTIONS: [(&str, SessionFunction, &[usize]); 6] = [
        ("pg_export_snapshot", SessionFunction::ExportSnapshot, &[0]),
        ("set_config", SessionFunction::SetConfig, &[3]),
        ("current_setting", SessionFunction::CurrentSetting, &[1, 2]),
        ("current_database", SessionFunction::CurrentDatabase, &[0]),
        ("pg_backend_pid", SessionFunction::BackendPid, &[0]),
        ("pg_advisory_unlock_all", SessionFunction::AdvisoryUnlockAll, &[0]),
    ];
    cursor.eat("pg_catalog .");
    let (name, function, arities) = FUNCTIONS.into_iter().find(|(name, ..)| cursor.eat(name))?;
    let mut operands = Vec::new();
    cursor.eat_kind(Kind::Open).then_some(())?;
    while !cursor.eat_kind(Kind::Close) {
        (operands.is_empty() || cursor.eat_kind(Kind::Comma)).then_some(())?;
        operands.push(operand(cursor)?);
    }
    let label = if cursor.eat("as") { cursor.name().ok()? } else { name.into() };
    arities.contains(&operands.len()).then_some(Call { function, operands, label })
}

pub fn operand(cursor: &mut Cursor) -> Option<Operand> {
    let operand = cursor.take(|text, token| match token.kind {
        Kind::Parameter => token.text(text)[1..].parse::<u16>().ok()?.checked_sub(1).map(Operand::Parameter),
        Kind::Word(_) => {
            let word = cursor::name(text, token);
            (word == "true" || word == "false").then(|| Operand::Constant(word.into()))
        }
        _ => cursor::string(text, token).map(|value| Operand::Constant(value.into())),
    })?;
    cursor.eat_any(&[":: text", ":: varchar", ":: bool", ":: boolean"]);
    Some(operand)
}

/// Whether a query has a COMMIT or a ROLLBACK, or cannot be read in a moment.
pub fn may_end_block(text: &str) -> bool {
    const MOST_BYTES: usize = 64 << 10;
    let (mut lexer, mut tokens) = (syntax::lexer::Lexer::new(text), Vec::new());
    while text.len() <= MOST_BYTES
        && let Ok(has_more) = lexer.next_statement(&mut tokens)
    {
        let is = |at: usize, word| {
            tokens.get(at).is_some_and(|it| text[it.start..it.end].eq_ignore_ascii_case(word))
        };
        if !has_more {
            return false;
        } else if ["commit", "end", "rollback", "abort"].iter().any(|word| is(0, word))
            && !is(1, "to")
            && !is(2, "to")
        {
            break;
        }
    }
    true
}
