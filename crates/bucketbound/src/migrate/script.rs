//! Which part of a folder is meant to run, where it was written for another tool.
//!
//! Many tools keep a migration and its undoing in one file, divided by a comment. Run whole, such a file
//! drops what it has just filled, in every merchant's database.

use anyhow::{Result, bail, ensure};
use sql::scan::Scanner;

/// Words that may stand beside Up or Down in a heading.
const FILLERS: [&str; 6] = ["goose", "migrate", "migration", "name", "script", "section"];

/// A line that speaks to a tool, and not to the database.
enum Directive {
    Up,
    Down,
    /// A plain comment such as `-- Up`.
    PlainUp,
    /// A plain comment such as `-- Down`. Unless it answers a plain Up, it may only be prose.
    PlainDown,
    /// A comment such as `-- Down: drop it again`, which may be prose wherever it stands.
    DownWithProse,
    /// pg_dump's guard against psql's other commands, of which we run none.
    Restriction,
    Unsupported(&'static str),
}

/// Whether a file is named like `0001_cents.down.sql` or `0001.undo.cents.sql`.
pub fn undoes_another(name: &str) -> bool {
    name.to_ascii_lowercase().split('.').any(|part| matches!(part, "down" | "undo" | "rollback" | "revert"))
}

/// The text without its undoing, and without the lines that only psql understands.
pub fn forward_part(text: &str) -> Result<String> {
    let (mut forward, mut section) = (String::new(), String::new());
    let (mut has_up, mut is_undoing, mut doubt) = (false, false, None);
    for (number, line) in (1..).zip(lines(text)) {
        // Within a string, a function's body or a block comment, the line is only text.
        let Some(directive) = directive(line).filter(|_| statements_in(&section).is_some()) else {
            section.push_str(line);
            continue;
        };
        forward.extend(Some(std::mem::take(&mut section)).filter(|_| !is_undoing));
        match directive {
            Directive::Up => is_undoing = false,
            Directive::PlainUp => (has_up, is_undoing) = (true, is_undoing && !has_up),
            Directive::Down => is_undoing = true,
            Directive::PlainDown if has_up => is_undoing = true,
            Directive::DownWithProse if statements_in(&forward) == Some(0) => {}
            Directive::PlainDown | Directive::DownWithProse => {
                doubt = doubt.or(Some((number, forward.len())))
            }
            Directive::Restriction => {}
            Directive::Unsupported(advice) => bail!("line {number}: {:.60}: {advice}", line.trim()),
        }
    }
    forward.extend(Some(section).filter(|_| !is_undoing));
    if let Some((number, from)) = doubt {
        ensure!(
            statements_in(&forward[from..]) == Some(0),
            "what follows line {number} seems to undo the rest. Begin the file with \"-- Up\" to have it \
             left out, or reword that comment to have it run"
        );
    }
    Ok(forward)
}

/// With their ends. A carriage return alone also ends a comment.
fn lines(text: &str) -> impl Iterator<Item = &str> {
    text.split_inclusive(if text.contains('\n') { '\n' } else { '\r' })
}

/// `None` if the text ends within a string or a comment.
fn statements_in(text: &str) -> Option<usize> {
    let mut statements = Vec::new();
    Scanner::default().scan(text, 0, &mut statements).ok().map(|_| statements.len())
}

fn directive(line: &str) -> Option<Directive> {
    let line = line.trim();
    if let Some(command) = line.strip_prefix('\\') {
        return Some(match command.split_whitespace().next() {
            Some("restrict" | "unrestrict") => Directive::Restriction,
            Some(".") => Directive::Unsupported("a file cannot have COPY. Use INSERT"),
            _ => Directive::Unsupported("this is a command of psql's, and not SQL. Take it out"),
        });
    }
    let in_block = || line.strip_prefix("/*")?.strip_suffix("*/").filter(|it| !it.contains('/'));
    let comment =
        line.trim_start_matches(['#', ' ']).strip_prefix("--").or_else(in_block)?.to_ascii_lowercase();
    let words = Vec::from_iter(comment.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty()));
    // goose and sql-migrate, dbmate, Play, and MyBatis.
    let is_marked = ["+", "migrate:", "!", "//"]
        .iter()
        .any(|it| comment.trim_start_matches(['-', ' ', '\t']).starts_with(it));
    let says_only = |synonyms: &[&str]| {
        let mut telling = words.iter().filter(|word| !FILLERS.contains(word)).peekable();
        telling.peek().is_some() && telling.all(|word| synonyms.contains(word))
    };
    Some(match words[..] {
        ["goose" | "migrate", "up", ..] | ["ups"] if is_marked => Directive::Up,
        ["goose" | "migrate", "down", ..] | ["downs" | "undo"] if is_marked => Directive::Down,
        ["goose", "envsub", "on"] => {
            Directive::Unsupported("variables are not substituted. Write their values")
        }
        // tern.
        ["create", "above", "drop", "below"] => Directive::Down,
        [_, "up"] if is_marked => Directive::PlainUp,
        [_, "down"] if is_marked => Directive::PlainDown,
        _ if says_only(&["up", "upgrade", "forward"]) => Directive::PlainUp,
        _ if says_only(&["down", "downgrade", "rollback", "undo", "revert", "backward"]) => {
            Directive::PlainDown
        }
        ["down", ..] if ["down:", "down (", "down - "].iter().any(|it| comment.contains(it)) => {
            Directive::DownWithProse
        }
        _ => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_up_half_is_run() -> Result<()> {
        for (up, down) in [
            ("-- +goose Up", "-- +goose Down"),
            ("--+goose up", "  -- +GOOSE   DOWN  "),
            ("-- migrate:up transaction:false", "-- migrate:down transaction:false"),
            ("-- +migrate Up notransaction", "-- +migrate Down"),
            ("-- Up Migration", "-- Down Migration"),
            ("-- +micrate Up", "-- +micrate Down"),
            ("-- name: up", "-- name: down"),
            ("/* up */", "/* down */"),
            ("-- Up", "-- Down (rollback)"),
            ("-- Forward migration", "-- Rollback migration"),
            ("---- UP ----", "---- DOWN ----"),
            ("# --- !Ups", "# --- !Downs"),
            ("", "-- //@UNDO"),
            ("", "---- create above / drop below ----"),
        ] {
            for end in ["\n", "\r\n", "\r"] {
                let text = [up, "SELECT 1;", down, "DROP TABLE t;"].join(end);
                assert_eq!(forward_part(&text)?.trim(), "SELECT 1;", "{text}");
            }
        }
        assert_eq!(forward_part("-- +goose Down\nDROP TABLE t;\n-- +goose Up\nSELECT 1;")?, "SELECT 1;");
        assert_eq!(forward_part("\\restrict k3y\nSELECT 1;\n\\unrestrict k3y\n")?, "SELECT 1;\n");
        Ok(())
    }

    #[test]
    fn text_and_prose_are_no_directives() -> Result<()> {
        for text in [
            "SELECT '\n-- +goose Down\n\\connect x\n'; SELECT 2",
            "SELECT $body$\n-- migrate:down\n$body$; SELECT 2",
            "/*\n-- +goose Down\n*/ SELECT 2",
            "SELECT 1;\n-- Down payments (in cents):\nSELECT 2",
            "SELECT 1;\n/* down: */ SELECT 2; /* to cents */",
            "-- migrate down payments to cents\nSELECT 1;\n-- Round down\nSELECT 2",
        ] {
            assert_eq!(forward_part(text)?, text);
        }
        assert_eq!(forward_part("SELECT 1;\n-- Down:\n-- DROP TABLE t;")?, "SELECT 1;\n-- DROP TABLE t;");
        Ok(())
    }

    #[test]
    fn what_is_in_doubt_is_refused_by_its_line() {
        for (text, expected) in [
            ("SELECT 1;\n-- DOWN\nDROP TABLE t;", "follows line 2 seems to undo"),
            ("-- Up: add\nSELECT 1;\n-- Down: drop it\nDROP TABLE t;", "follows line 3 seems to undo"),
            ("SELECT 1;\n-- Rollback:\nDROP TABLE t;", "follows line 2 seems to undo"),
            ("-- +goose Up\nSELECT 1;\n-- down\nSELECT 2;\n-- +goose Down", "follows line 3 seems to undo"),
            ("SELECT 1;\n\\connect m2\nSELECT 2", "line 2: \\connect m2: this is a command of psql's"),
            ("-- +goose Up\n-- +goose ENVSUB ON\nSELECT '${A}'", "not substituted"),
        ] {
            let said = forward_part(text).expect_err(text).to_string();
            assert!(said.contains(expected), "{text}: {said}");
        }
    }
}
