//! The files, checked before any database is touched.
//!
//! A file runs inside our transaction, on a connection to one merchant's database. It may neither end
//! that transaction early nor reach beyond that database. The node's own scanner tells us if it would,
//! so the two cannot disagree about where a string or a comment ends.

use std::{fs, path::Path};

use anyhow::{Context, Result, anyhow, bail, ensure};
use sha2::{Digest, Sha256};
use sql::{
    Arguments, Statement,
    scan::{Control, Placement, Query, Scanned, Scanner},
};
use syntax::{cursor::Cursor, lexer::Lexer};
use values::SqlError;

use super::script::{self, Script};

pub struct File {
    pub version: i64,
    pub name: String,
    /// What is run of it.
    pub text: String,
    /// SHA-256 of the whole file, in hex, whichever way its lines end.
    pub checksum: String,
    /// The level that it asks for, which can only be chosen before the transaction's first query.
    pub isolation: Option<&'static str>,
    /// It has nothing but CREATE INDEX and ALTER TABLE, which a node can run at any size.
    pub only_builds: bool,
    /// It is one statement that lets writers go on, and does no harm if it is sent twice.
    pub runs_alone: bool,
    /// Why it cannot be run. That stops a run only if some database lacks it, since an earlier release may have applied it.
    pub objection: Option<String>,
    /// For the operator: what is not run of it, or of a file with its number.
    pub left_out: Vec<String>,
}

/// In order. Numbers may have gaps, since many teams use the date.
pub fn read(dir: &Path) -> Result<Vec<File>> {
    let (mut files, mut undoing) = (Vec::new(), Vec::new());
    for entry in fs::read_dir(dir).with_context(|| format!("cannot read {}", dir.display()))? {
        let path = entry?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if !name.to_ascii_lowercase().ends_with(".sql") || name.starts_with('.') {
            continue;
        }
        let file = fs::read_to_string(&path).map_err(Into::into).and_then(|text| File::new(&name, &text));
        match script::undoes_another(&name) {
            true => undoing.push((name.into_owned(), file)),
            false => files.push(file.with_context(|| path.display().to_string())?),
        }
    }
    undoing.sort_by(|a, b| a.0.cmp(&b.0));
    for (name, file) in undoing {
        let is_partner =
            |it: &&mut File| Some(it.version) == number(&name) && !script::undoes_another(&it.name);
        if let Some(partner) = files.iter_mut().find(is_partner) {
            partner.left_out.push(format!("{name} undoes {}, and is left out", partner.name));
        } else {
            let objection =
                "by its name it undoes another file, but no other has its number. To have it run, rename it";
            files.push(File { objection: Some(objection.into()), ..file.context(name)? });
        }
    }
    ensure!(!files.is_empty(), "{} has no .sql files", dir.display());
    files.sort_by(|a, b| (a.version, &a.name).cmp(&(b.version, &b.name)));
    if let Some([one, other]) = files.array_windows().find(|[one, other]| one.version == other.version) {
        bail!("{} and {} have the same number", one.name, other.name);
    }
    Ok(files)
}

fn number(name: &str) -> Option<i64> {
    name.split(|it: char| !it.is_ascii_digit()).next()?.parse().ok()
}

impl File {
    pub fn new(name: &str, text: &str) -> Result<Self> {
        let version = number(name).context("its name must begin with a number, as in 0001_name.sql")?;
        let text = text.trim_start_matches('\u{feff}');
        ensure!(!text.contains('\0'), "it has a zero byte");
        let checksum = hex::encode(Sha256::digest(text.replace("\r\n", "\n")));
        let mut file = Self {
            version,
            name: name.into(),
            text: String::new(),
            checksum,
            isolation: None,
            only_builds: true,
            runs_alone: false,
            objection: None,
            left_out: Vec::new(),
        };
        file.objection = file.plan(text).err().map(|error| format!("{error:#}"));
        Ok(file)
    }

    fn plan(&mut self, whole: &str) -> Result<()> {
        let Script { forward: text, left_out } = Script::of(whole)?;
        let note = |line| format!("{}: what follows line {line} undoes the rest, and is left out", self.name);
        self.left_out = left_out.into_iter().map(note).collect();
        let mut statements = Vec::new();
        Scanner::default().seeing_schemas(true).scan(&text, 0, &mut statements).map_err(explain)?;
        if let [Ok(Scanned::Query(query))] = &statements[..] {
            let words = Vec::from_iter(query.template.split_ascii_whitespace().take(7))
                .join(" ")
                .to_ascii_lowercase();
            self.runs_alone = Statement::new(query.template.clone(), Arguments::default(), query.effect)
                .lets_writers_go_on()
                && (words.starts_with("alter") || words.contains("concurrently if not exists"));
        }
        let (count, mut is_open) = (statements.len(), false);
        for (number, statement) in (1..).zip(statements) {
            is_open = match statement {
                Ok(Scanned::Control(Control::Begin { .. })) => true,
                Ok(Scanned::Control(Control::Commit { .. })) => false,
                _ => is_open,
            };
            let checked = statement.map_err(explain).and_then(|it| self.check(&it, number == count));
            checked.with_context(|| format!("statement {number}"))?;
        }
        ensure!(!is_open, "it has BEGIN but no COMMIT, so it may have been cut short");
        self.text = text;
        Ok(())
    }

    fn check(&mut self, statement: &Scanned, is_last: bool) -> Result<()> {
        match statement {
            Scanned::Query(query) => {
                check_query(query, self.runs_alone)?;
                let statement = Statement::new(query.template.clone(), Arguments::default(), query.effect);
                self.only_builds &= statement.may_build();
            }
            Scanned::Control(Control::Begin { modes, .. } | Control::SetTransaction(modes)) => {
                self.isolation = self.isolation.or(modes.isolation);
            }
            Scanned::Control(Control::Commit { chain: false }) if is_last => {}
            Scanned::Control(
                Control::Commit { .. } | Control::Rollback { .. } | Control::PrepareTransaction,
            ) => {
                bail!("a file is one transaction, so only a last COMMIT may end it. Split the file there")
            }
            Scanned::Control(Control::Role { tag, .. }) => {
                bail!("this {tag} concerns the whole cluster. Run it once, by itself")
            }
            Scanned::Control(Control::Prepare { text, .. }) => {
                let mut prepared = Vec::new();
                Scanner::default().seeing_schemas(true).scan(text, 0, &mut prepared).map_err(explain)?;
                for statement in prepared {
                    self.check(&statement.map_err(explain)?, false)?;
                }
            }
            Scanned::Control(_) => {}
            Scanned::Copy(_) => bail!("a file cannot have COPY. Use INSERT"),
        }
        Ok(())
    }
}

fn check_query(query: &Query, runs_alone: bool) -> Result<()> {
    ensure!(!query.manages_database, "a file cannot create, alter or drop a database");
    let tokens = Lexer::new(&query.template).all().map_err(explain)?;
    let words = Vec::from_iter(query.template.split_ascii_whitespace()).join(" ").to_ascii_lowercase();
    let is_in_code = words.contains("drop owned by");
    ensure!(
        !is_in_code && !Cursor::new(&query.template, &tokens).eat("drop owned"),
        "DROP OWNED revokes grants on every database. Run it by itself"
    );
    if let Some(database) = &query.names.qualifier {
        bail!("it names the database \"{database}\", but a file runs in each database alone");
    }
    match query.placement {
        Placement::Alone("VACUUM") => bail!("VACUUM cannot be part of a transaction"),
        Placement::Alone(command) if !runs_alone => {
            bail!(
                "{command} cannot be part of a transaction. Leave out CONCURRENTLY, or give CREATE INDEX CONCURRENTLY IF NOT EXISTS a file of its own"
            )
        }
        _ => sql::check_syntax(query.template.clone()).map_err(explain),
    }
}

fn explain(error: SqlError) -> anyhow::Error {
    match error.hint {
        Some(hint) => anyhow!("{}. {hint}", error.message),
        None => anyhow!(error.message),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_must_stay_in_its_transaction_and_its_database() {
        let cases = [
            ("", ""),
            ("BEGIN; UPDATE t SET a = 1; COMMIT; -- done", ""),
            ("SELECT '; COMMIT;', $$; ROLLBACK;$$ /* ; END; */; SELECT 1", ""),
            ("SAVEPOINT s; CREATE SCHEMA audit; SELECT audit.t.a FROM audit.t; ROLLBACK TO s", ""),
            ("BEGIN; SELECT 1; COMMIT; SELECT 2", "statement 3: a file is one transaction"),
            ("SELECT 1; END AND CHAIN", "a file is one transaction"),
            ("SELECT 1; ROLLBACK", "a file is one transaction"),
            ("BEGIN; SELECT 1", "no COMMIT"),
            ("UPDATE m2.public.t SET a = 1", "names the database \"m2\""),
            ("PREPARE p AS DELETE FROM m2.public.t; EXECUTE p", "names the database \"m2\""),
            ("DROP DATABASE m2", "drop a database"),
            ("drop /* it all */ owned by mill", "on every database"),
            ("DO $$ BEGIN DROP\n  OWNED BY mill; END $$", "on every database"),
            ("CREATE USER mill", "whole cluster"),
            ("CREATE INDEX CONCURRENTLY ON t (a)", "Leave out CONCURRENTLY"),
            ("COPY t FROM STDIN", "Use INSERT"),
            ("SELECT 1; CREATE TABEL t (a int)", "statement 2: syntax error"),
            ("SELECT 'unfinished", "unterminated"),
        ];
        for (text, expected) in cases {
            let said = File::new("1.sql", text).unwrap().objection.unwrap_or_default();
            assert!(said.contains(expected) && said.is_empty() == expected.is_empty(), "{text}: {said}");
        }
    }

    #[test]
    fn files_are_ordered_by_number_and_each_has_its_own() -> Result<()> {
        let dir = tempfile::tempdir()?;
        let add = |name: &str| fs::write(dir.path().join(name), "SELECT 1");
        let complaint = || format!("{:#}", read(dir.path()).err().expect("it is refused"));
        assert!(complaint().contains("no .sql files"));
        ["10_b.sql", "9_a.sql", "README.md", ".#9_a.sql"].into_iter().try_for_each(add)?;
        assert_eq!(Vec::from_iter(read(dir.path())?.into_iter().map(|it| it.name)), ["9_a.sql", "10_b.sql"]);
        add("11_c.down.sql")?;
        assert!(read(dir.path())?[2].objection.as_ref().is_some_and(|it| it.contains("undoes another file")));
        ["11_c.up.sql", "10.undo.b.sql", "12_scale_down.sql"].into_iter().try_for_each(add)?;
        let names = Vec::from_iter(read(dir.path())?.into_iter().map(|it| it.name));
        assert_eq!(names, ["9_a.sql", "10_b.sql", "11_c.up.sql", "12_scale_down.sql"]);
        add("009_c.sql")?;
        assert_eq!(complaint(), "009_c.sql and 9_a.sql have the same number");
        add("notes.sql")?;
        assert!(complaint().contains("notes.sql: its name must begin with a number"));
        Ok(())
    }

    #[test]
    fn a_checkout_on_windows_is_no_change() -> Result<()> {
        let checksum = |text| File::new("1.sql", text).map(|file| file.checksum);
        assert_eq!(checksum("\u{feff}SELECT 1;\r\n")?, checksum("SELECT 1;\n")?);
        assert_ne!(checksum("SELECT 2;\n")?, checksum("SELECT 1;\n")?);
        Ok(())
    }
}
