//! The commands of PostgreSQL's replication protocol. They are not SQL: a few words, and then options in brackets.

use syntax::{cursor::Cursor, lexer::Lexer};
use values::{Result, SqlError, fail};

use super::Lsn;

#[derive(Debug, PartialEq)]
pub enum ReplicationCommand {
    IdentifySystem,
    CreateSlot { slot: String, plugin: String, is_temporary: bool, snapshot: Snapshot },
    DropSlot { slot: String, waits: bool },
    Start { slot: String, from: Lsn, options: Vec<(String, String)> },
}

/// What becomes of the moment at which a new slot begins.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Snapshot {
    Export,
    Use,
    Nothing,
}

impl ReplicationCommand {
    /// `None` if it does not begin as one.
    pub fn parse(text: &str) -> Result<Option<Self>> {
        const VERBS: [&str; 7] = [
            "identify_system",
            "create_replication_slot",
            "drop_replication_slot",
            "start_replication",
            "read_replication_slot",
            "timeline_history",
            "base_backup",
        ];
        let text = text.trim_end_matches(|it: char| it == ';' || it.is_whitespace());
        let (head, brackets) = text.split_at(text.find('(').unwrap_or(text.len()));
        // No slot's name has a space or a quote in it.
        let word = |word: &str| match word.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
            Some(quoted) => quoted.to_owned(),
            None => word.to_ascii_lowercase(),
        };
        let words = Vec::from_iter(head.split_whitespace().take(10).map(word));
        Ok(Some(match Vec::from_iter(words.iter().map(String::as_str))[..] {
            [] => return Ok(None),
            [verb, ..] if !VERBS.contains(&verb) => return Ok(None),
            ["identify_system"] => Self::IdentifySystem,
            ["drop_replication_slot", slot, ref rest @ ..] if matches!(rest, [] | ["wait"]) => {
                Self::DropSlot { slot: slot.into(), waits: !rest.is_empty() }
            }
            ["start_replication", "slot", slot, "logical", from] => {
                Self::Start { slot: slot.into(), from: from.parse()?, options: options(brackets)? }
            }
            ["create_replication_slot", slot, "logical", plugin, ref rest @ ..]
            | ["create_replication_slot", slot, "temporary", "logical", plugin, ref rest @ ..] => {
                Self::CreateSlot {
                    slot: slot.into(),
                    plugin: plugin.into(),
                    is_temporary: words[2] == "temporary",
                    snapshot: snapshot(rest, &options(brackets)?)?,
                }
            }
            ["create_replication_slot" | "start_replication", ..]
            | ["identify_system" | "drop_replication_slot", ..]
                if words.iter().any(|word| word == "logical") || words.len() < 2 =>
            {
                fail!(SYNTAX_ERROR, "syntax error")
            }
            _ => return Err(Self::no_physical()),
        }))
    }

    pub fn no_physical() -> SqlError {
        SqlError::unsupported(
            "physical replication",
            "Use logical replication, with replication=database, or bucketbound backup.",
        )
    }
}

/// It may be given as a bare word, or as an option. No transaction here is ever prepared, so TWO_PHASE changes nothing.
fn snapshot(words: &[&str], options: &[(String, String)]) -> Result<Snapshot> {
    let mut all =
        words.iter().map(|&word| (word, "")).chain(options.iter().map(|(name, value)| (&**name, &**value)));
    all.try_fold(Snapshot::Export, |chosen, option| match option {
        ("export_snapshot", _) | ("snapshot", "export") => Ok(Snapshot::Export),
        ("use_snapshot", _) | ("snapshot", "use") => Ok(Snapshot::Use),
        ("noexport_snapshot", _) | ("snapshot", "nothing") => Ok(Snapshot::Nothing),
        ("two_phase", _) => Ok(chosen),
        (name, value) => fail!(SYNTAX_ERROR, "unrecognized option: {name:.63} {value:.63}"),
    })
}

/// One without a value is `on`.
fn options(text: &str) -> Result<Vec<(String, String)>> {
    const MAX_BYTES: usize = 16 << 10;
    let (mut tokens, mut options) = (Vec::new(), Vec::new());
    if text.len() > MAX_BYTES {
        fail!(LIMIT_EXCEEDED, "a replication command's options may take {MAX_BYTES} bytes");
    } else if !Lexer::new(text).next_statement(&mut tokens)? {
        return Ok(options);
    }
    let mut cursor = Cursor::new(text, &tokens);
    while cursor.eat(if options.is_empty() { "(" } else { "," }) {
        let name = cursor.name()?;
        options.push((name, if { cursor }.eat_any(&[",", ")"]) { "on".into() } else { cursor.value()? }));
    }
    if !cursor.eat(")") || !cursor.rest.is_empty() {
        fail!(SYNTAX_ERROR, "syntax error");
    }
    Ok(options)
}
