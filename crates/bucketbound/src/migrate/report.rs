//! Says where every database stands, and what that makes of the exit code.

use std::{
    collections::BTreeMap,
    fmt,
    io::{self, BufWriter, Write},
};

use anyhow::{Result, bail};
use serde::Serialize;

use super::{fleet::Database, folder::File, ledger::Trouble};
use crate::client::printable;

/// How many databases are named for one reason, except by `--status` and `--json`, which name all.
const MOST_NAMES: usize = 100;

/// Some databases lack files, and nothing else is wrong. It has an exit code of its own, so that a script can
/// tell a canary that went well from one that did not.
#[derive(Debug)]
pub struct OnlyBehind;

impl OnlyBehind {
    pub const EXIT_CODE: u8 = 3;
}

impl fmt::Display for OnlyBehind {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("some databases are behind")
    }
}

impl std::error::Error for OnlyBehind {}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
enum State {
    Current,
    Behind,
    Drifted,
    Failed,
}

#[derive(Serialize)]
pub struct Report<'a> {
    current: usize,
    behind: usize,
    failed: usize,
    drifted: usize,
    /// Those that gained a file during this run, perhaps from another.
    migrated: usize,
    /// In a dry run, how many would have.
    #[serde(skip_serializing_if = "Option::is_none")]
    would_migrate: Option<usize>,
    files: Vec<&'a str>,
    databases: Vec<Line<'a>>,
}

#[derive(Serialize)]
struct Line<'a> {
    name: &'a str,
    state: State,
    /// How many of the files it has had, from the first on.
    applied: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<String>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    would_migrate: bool,
}

impl<'a> Report<'a> {
    /// `planned` is in order.
    pub fn new(
        files: &'a [File],
        databases: &'a BTreeMap<String, Database>,
        planned: Option<&Vec<String>>,
    ) -> Self {
        let line = |(name, Database { standing, .. }): (&'a String, &Database)| {
            let pending = &files[standing.applied..];
            let (state, reason) = match (&standing.trouble, pending) {
                (Some(Trouble::Unknown(why)), _) => (State::Failed, format!("its state is not known: {why}")),
                (Some(Trouble::Diverged(how)), _) => (State::Drifted, how.clone()),
                (Some(Trouble::Altered(how)), _) => {
                    (State::Drifted, format!("its schema was altered by hand{how}"))
                }
                (_, []) => (State::Current, String::new()),
                (Some(Trouble::Failed(error)), [next, ..]) => {
                    (State::Failed, format!("{}: {error}", next.name))
                }
                (Some(Trouble::Changed), [next, ..]) => {
                    (State::Drifted, format!("{} has changed since it was applied", next.name))
                }
                (None, [next]) => (State::Behind, format!("it lacks {}", next.name)),
                (None, [next, .., last]) => {
                    (State::Behind, format!("it lacks {} to {}", next.name, last.name))
                }
            };
            let would_migrate = planned.is_some_and(|planned| planned.binary_search(name).is_ok());
            let reason = (state != State::Current).then_some(reason);
            Line { name, state, applied: standing.applied, reason, would_migrate }
        };
        let lines = Vec::from_iter(databases.iter().map(line));
        let count = |state| lines.iter().filter(|line| line.state == state).count();
        let has_advanced =
            |it: &&Database| it.applied_before.is_some_and(|before| it.standing.applied > before);
        Self {
            current: count(State::Current),
            behind: count(State::Behind),
            failed: count(State::Failed),
            drifted: count(State::Drifted),
            migrated: databases.values().filter(has_advanced).count(),
            would_migrate: planned.map(Vec::len),
            files: files.iter().map(|file| file.name.as_str()).collect(),
            databases: lines,
        }
    }

    pub fn verdict(&self) -> Result<()> {
        match (self.failed + self.drifted, self.behind) {
            (0, 0) => Ok(()),
            (0, _) => Err(OnlyBehind.into()),
            _ => bail!("some databases have failed or drifted"),
        }
    }

    /// A reader that stops early, as `head` does, must not change the exit code.
    pub fn print(&self, as_json: bool, is_status: bool) -> io::Result<()> {
        let out = &mut BufWriter::new(io::stdout().lock());
        let written = match as_json {
            true => writeln!(out, "{}", serde_json::to_string_pretty(self)?),
            false => self.write_text(out, if is_status { usize::MAX } else { MOST_NAMES }),
        };
        match written.and_then(|()| out.flush()) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            written => written,
        }
    }

    fn write_text(&self, out: &mut impl Write, most_names: usize) -> io::Result<()> {
        let (mut troubled, mut planned) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for line in &self.databases {
            if line.would_migrate {
                planned.entry(line.applied).or_default().push(line.name);
            }
            if let Some(reason) =
                line.reason.as_ref().filter(|_| !line.would_migrate || line.state != State::Behind)
            {
                troubled.entry((line.state, reason)).or_default().push(line.name);
            }
        }
        let list = |names: &[&str]| {
            let shown = Vec::from_iter(names.iter().take(most_names).map(|name| printable(name))).join(" ");
            match names.len().saturating_sub(most_names) {
                0 => shown,
                more => format!("{shown} and {more} more"),
            }
        };
        for (applied, names) in planned {
            writeln!(
                out,
                "Would apply {} ({})\n  {}",
                self.files[applied..].join(", "),
                names.len(),
                list(&names)
            )?;
        }
        for ((state, reason), names) in troubled {
            let state = ["Current", "Behind", "Drifted", "Failed"][state as usize];
            writeln!(out, "{state} ({}): {reason}\n  {}", names.len(), list(&names))?;
        }
        let Self { current, behind, failed, drifted, migrated, .. } = self;
        let did = match self.would_migrate {
            Some(count) => format!("Would migrate {count}. "),
            None if *migrated > 0 => format!("Migrated {migrated}. "),
            None => String::new(),
        };
        writeln!(out, "{did}{current} current, {behind} behind, {failed} failed, {drifted} drifted.")
    }
}
