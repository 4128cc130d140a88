//! Which part of a folder is meant to run, where it was written for another tool.
//!
//! Many tools keep a migration and its undoing in one file, divided by a comment. Run whole, such a file
//! drops what it has just filled, in every merchant's database. Cut at the wrong comment, it loses statements. So a file
//! is in the form of one tool, only that tool's own [markers](super::marker) divide it, and what is in doubt is refused.

use std::ops::Range;

use anyhow::{Result, bail, ensure};
use syntax::lexer::Lexer;
use values::SqlState;

use super::marker::{Half, Marker};

/// No heading is longer.
const MOST_COMMENT_BYTES: usize = 1000;

pub struct Script {
    /// The text without its undoing, and without the lines that only psql understands.
    pub forward: String,
    /// The first line of each part that has statements and is not run.
    pub left_out: Vec<usize>,
}

/// A comment or a line that speaks to a tool, or seems to, and not to the database.
struct Directive {
    place: Range<usize>,
    /// `None` for pg_dump's guard against psql's other commands, of which we run none.
    marker: Option<Marker>,
    /// The statement before it has no semicolon yet.
    interrupts: bool,
}

/// Whether a file is named like `0001_cents.down.sql` or `0001.undo.cents.sql`.
pub fn undoes_another(name: &str) -> bool {
    name.to_ascii_lowercase().split('.').any(|part| matches!(part, "down" | "undo" | "rollback" | "revert"))
}

impl Script {
    pub fn of(text: &str) -> Result<Self> {
        let directives = directives(text)?;
        let tool = directives.iter().filter_map(|it| it.marker?.tool).min();
        let is_up = |it: &Directive| it.marker.is_some_and(|it| it.tool == tool && it.half == Half::Up);
        let tool = tool.filter(|tool| !tool.marks_up() || directives.iter().any(is_up));

        let opening = &text[..directives.first().map_or(text.len(), |it| it.place.start)];
        let mut script = Self { forward: opening.into(), left_out: Vec::new() };
        // The half that the last marker began, and why a statement must not come before the next.
        let (mut half, mut doubt) = (None, None);
        let (mut has_run, mut has_left_out) = (has_statements(opening), false);
        for (at, directive @ Directive { place, marker, interrupts }) in directives.iter().enumerate() {
            let later = &directives[at + 1..];
            let section = &text[place.end..later.first().map_or(text.len(), |it| it.place.start)];
            let end_of_half = || {
                later
                    .iter()
                    .find(|it| it.marker.is_some_and(|it| it.tool == tool))
                    .map_or(text.len(), |it| it.place.start)
            };
            match *marker {
                // A tool whose markers can be prose has only one Up, so this may well be a remark in the undoing.
                Some(marker)
                    if half == Some(Half::Down)
                        && !marker.is_signed
                        && is_up(directive)
                        && directives[..at].iter().any(is_up) =>
                {
                    doubt = doubt.or(Some(place))
                }
                Some(marker) if tool.is_some() && marker.tool == tool => {
                    if marker.half == Half::Up && half.is_none() && has_run {
                        return refuse(
                            text,
                            place,
                            "it seems to begin the migration, but statements come before it",
                        );
                    } else if marker.half == Half::Down && half == Some(Half::Down) && has_left_out {
                        return refuse(text, place, "an earlier comment has begun the undoing already");
                    } else if marker.half == Half::Down
                        && marker.has_title
                        && has_run
                        && has_statements(&text[place.end..end_of_half()])
                    {
                        return refuse(text, place, "it may begin the undoing, or only say where that is");
                    } else if *interrupts && !begins_a_statement(&text[place.end..end_of_half()]) {
                        return refuse(text, place, "it is in the middle of a statement");
                    }
                    if *interrupts && half != Some(Half::Down) {
                        script.forward += ";\n";
                    }
                    (half, doubt, has_left_out) = (Some(marker.half), None, false);
                }
                Some(marker) if !is_prose(marker, (text, directive), half, has_run, later) => {
                    doubt = doubt.or(Some(place))
                }
                _ => {}
            }
            let is_empty = !has_statements(section);
            if let Some(place) = doubt.filter(|_| !is_empty) {
                return refuse(
                    text,
                    place,
                    "it seems to divide the migration from its undoing, but is no marker of this file's form",
                );
            } else if half != Some(Half::Down) {
                // A comment parts two words.
                script.forward.extend([" ", section]);
                has_run |= !is_empty;
            } else if !is_empty {
                // An open string would hide the markers after it.
                if let Err(error) = Lexer::new(section).all() {
                    bail!("after line {}: {}", line_of(text, place), error.message);
                }
                script.left_out.extend((!has_left_out).then(|| line_of(text, place)));
                has_left_out = true;
            }
        }
        // A header may say where the undoing is, in the words of a marker.
        let may_be_prose =
            |it: &&Directive| it.marker.is_some_and(|it| it.tool == tool && !it.is_signed) && !is_up(it);
        match directives.iter().find(may_be_prose).filter(|_| !has_run && !script.left_out.is_empty()) {
            Some(down) => {
                refuse(text, &down.place, "it seems to begin the undoing, so no statement would run")
            }
            None => Ok(script),
        }
    }
}

/// Whether something that is no marker of the file's form can safely be taken for an ordinary comment.
fn is_prose(
    marker: Marker,
    (text, at): (&str, &Directive),
    half: Option<Half>,
    has_run: bool,
    later: &[Directive],
) -> bool {
    let is_followed_by_up = || later.iter().any(|it| it.marker.is_some_and(|it| it.half == Half::Up));
    let is_ended_later =
        || later.iter().any(|it| it.marker.is_some_and(|it| it.half == Half::Down && it.tool.is_some()));
    match marker.half {
        _ if marker.half == half.unwrap_or(Half::Up) => true,
        _ if marker.is_signed => false,
        // After an Up with no marker to end it, this is the likeliest place for the undoing to begin.
        _ if marker.is_faint
            && (is_ended_later() || half.is_none() && !(has_run && may_undo(&text[at.place.end..]))) =>
        {
            true
        }
        Half::Up => true,
        // If an undoing did begin within a statement, the file has a syntax error.
        Half::Down => at.interrupts || marker.has_title && !has_run && !is_followed_by_up(),
    }
}

/// Whether any of these statements can take back what an earlier one has done.
fn may_undo(text: &str) -> bool {
    const VERBS: [&str; 10] =
        ["drop", "delete", "truncate", "update", "rename", "replace", "revoke", "type", "do", "call"];
    let is_verb = |word: &str| VERBS.iter().any(|verb| verb.eq_ignore_ascii_case(word));
    Lexer::new(text).all().map_or(true, |tokens| tokens.iter().any(|it| is_verb(it.text(text))))
}

fn refuse<T>(text: &str, place: &Range<usize>, why: &str) -> Result<T> {
    bail!(
        "line {}: {:.60}: {why}. Reword it if it is only a comment. To have an undoing left out, give \"-- Up\" and \"-- Down\" \
         a line each, with \"-- Up\" before all statements",
        line_of(text, place),
        crate::client::printable(text[place.clone()].trim())
    )
}

fn line_of(text: &str, place: &Range<usize>) -> usize {
    1 + text[..place.start].matches(if text.contains('\n') { '\n' } else { '\r' }).count()
}

fn has_statements(text: &str) -> bool {
    Lexer::new(text).next_statement(&mut Vec::new()).unwrap_or(true)
}

/// Or has none.
fn begins_a_statement(text: &str) -> bool {
    let mut tokens = Vec::new();
    if !Lexer::new(text).next_statement(&mut tokens).unwrap_or(false) {
        return true;
    }
    let statement = &text[tokens[0].start..tokens[tokens.len() - 1].end];
    sql::check_syntax(statement.into()).err().is_none_or(|it| it.state != SqlState::SYNTAX_ERROR)
}

/// Whether a statement is unfinished after this text, given whether one was before it. `None` within a string or a comment.
fn is_unfinished(text: &str, was_unfinished: bool) -> Option<bool> {
    let probed = format!("{text};");
    let mut tokens = Lexer::new(&probed).all().ok()?;
    tokens.pop_if(|probe| probe.start == text.len())?;
    Some(tokens.last().map_or(was_unfinished, |last| last.text(text) != ";"))
}

fn directives(text: &str) -> Result<Vec<Directive>> {
    let (mut found, mut first) = (Vec::<Directive>::new(), Vec::new());
    let has_one = Lexer::new(text).next_statement(&mut first).unwrap_or(false);
    let first_statement = if has_one { first[0].start } else { text.len() };
    for (start, _) in text.match_indices(['-', '/', '\\']) {
        let (from, was_unfinished) = found.last().map_or((0, false), |it| (it.place.end, it.interrupts));
        let Some((place, body)) = remark_at(text, start).filter(|(place, _)| place.start >= from) else {
            continue;
        };
        let (is_command, is_substitution) =
            (text[start..].starts_with('\\'), body.split_whitespace().eq(["+goose", "envsub", "on"]));
        let marker = Marker::of(&body, first_statement < start).filter(|_| !is_command);
        if marker.is_none() && !is_command && !is_substitution {
            continue;
        }
        let Some(interrupts) = is_unfinished(&text[from..place.start], was_unfinished) else { continue };
        let advice = match body.split_whitespace().next() {
            _ if is_substitution => "variables are not substituted. Write their values",
            _ if !is_command => "",
            Some("restrict" | "unrestrict") => "",
            Some(".") => "a file cannot have COPY. Use INSERT",
            _ => "this is a command of psql's, and not SQL. Take it out",
        };
        ensure!(advice.is_empty(), "line {}: {:.60}: {advice}", line_of(text, &place), text[place].trim());
        // No tool's marker is a block, or shares its line.
        let is_plain = text[start..].starts_with("--") && begins_line(text, place.start);
        let marker = marker.map(|it| Marker { tool: it.tool.filter(|_| is_plain), ..it });
        found.push(Directive { place, marker, interrupts });
    }
    Ok(found)
}

/// The comment or command of psql's that would begin here, without the end of its line, and its text in lower case.
fn remark_at(text: &str, start: usize) -> Option<(Range<usize>, String)> {
    let rest = &text[start..text.floor_char_boundary(start + MOST_COMMENT_BYTES)];
    let opening = match rest.as_bytes() {
        [b'\\', ..] if begins_line(text, start) => 1,
        [b'-', b'-', ..] => 2,
        [b'/', b'*', ..] => {
            let body = rest[2..]
                .split_once("*/")
                .map(|it| it.0)
                .filter(|it| !it.contains("/*") && !it.contains("--"))?;
            return Some((start..start + body.len() + 4, body.to_ascii_lowercase()));
        }
        _ => return None,
    };
    let length = rest.find(['\n', '\r']).or((start + rest.len() == text.len()).then_some(rest.len()))?;
    // Play's markers begin with a `#`.
    let signed = text[..start]
        .trim_end_matches([' ', '\t'])
        .strip_suffix('#')
        .filter(|it| begins_line(text, it.len()));
    Some((signed.map_or(start, str::len)..start + length, rest[opening..length].to_ascii_lowercase()))
}

fn begins_line(text: &str, at: usize) -> bool {
    text[..at].trim_end_matches([' ', '\t']).chars().next_back().is_none_or(|it| matches!(it, '\n' | '\r'))
}

#[cfg(test)]
mod tests {
    use super::*;

    const FORMS: [(&str, &str); 14] = [
        ("-- +goose Up", "-- +goose Down"),
        ("--+goose up", "  -- +GOOSE   DOWN  "),
        ("-- migrate:up transaction:false", "-- migrate:down transaction:false"),
        ("-- +migrate Up notransaction", "-- +migrate Down"),
        ("-- Up Migration", "-- Down Migration"),
        ("-- Up Migration: add it", "---- down migrations"),
        ("-- +micrate Up", "-- +micrate Down"),
        ("-- Up", "-- Down"),
        ("-- Up:", "-- Rollback:"),
        ("---- UP ----", "---- DOWN ----"),
        ("# --- !Ups", "# --- !Downs"),
        ("-- !Ups", "-- !Downs"),
        ("", "-- //@UNDO"),
        ("", "---- create above / drop below ----"),
    ];
    /// They must not stop a file.
    const PROSE: [&str; 13] = [
        "-- Up migration moved the rows here",
        "-- Upgrade",
        "-- ROLLBACK;",
        "--rollback DROP TABLE t;",
        "-- +goose StatementEnd",
        "-- Down payments (in cents):",
        "-- migrate down payments to cents",
        "-- Round down",
        "-- it's -- down",
        "/*\n-- +goose Down\n*/",
        "SELECT '\n-- +goose Down\n\\connect x\n';",
        "SELECT $body$\n-- migrate:down\n$body$;",
        "SELECT 1 +\n-- Downgrade\n2;",
    ];
    const IN_DOUBT: [&str; 30] = [
        "-- migrate:don transaction:false",
        "-- +gooseDown",
        "-- !Dons",
        "-- //@UDO",
        "---- create above/drop bellow ----",
        "-- Dwon Migration",
        "-- Roll-back",
        "-- Backwards",
        "---- down migrations (only for development)",
        "-- Invoices !Downs",
        "-- +goose Dwon",
        "-- migrate:dwon",
        "-- BEGIN DOWN",
        "-- To roll back:",
        "-- down;",
        "-- Roll back",
        "-- down migrations are not supported here",
        "-- Downgrade",
        "-- Revert",
        "-- Down: drop it",
        "-- Rollback script (by hand)",
        "-- Down (rollback)",
        "-- name: down",
        "/* down */",
        "/*\n * DOWN\n */",
        "-- +goose Down now",
        "-- migrate: down",
        "-- //@UNDO it",
        "SELECT 2; -- +goose Down",
        "SELECT 2; -- Down Migration",
    ];

    /// Its statements, which is all that counts.
    fn run(text: &str) -> Result<Vec<String>> {
        Ok(statements(&Script::of(text)?.forward))
    }

    fn statements(text: &str) -> Vec<String> {
        let (mut lexer, mut tokens, mut all) = (Lexer::new(text), Vec::new(), Vec::new());
        while lexer.next_statement(&mut tokens).unwrap() {
            all.push(Vec::from_iter(tokens.iter().map(|it| it.text(text))).join(" "));
        }
        all
    }

    #[test]
    fn in_every_form_the_whole_up_half_is_run_or_the_file_is_refused() {
        for ((up, down), end) in
            FORMS.into_iter().chain([("", "")]).flat_map(|it| ["\n", "\r\n", "\r"].map(|end| (it, end)))
        {
            for (between, last) in
                PROSE.into_iter().chain(IN_DOUBT).flat_map(|it| [(it, "SELECT 3;"), (it, "SELECT 3")])
            {
                let forward = ["SELECT 1;", between, last].join("\n").replace('\n', end);
                let undoing = if down.is_empty() {
                    String::new()
                } else {
                    [between, "DROP TABLE t;"].join("\n").replace('\n', end)
                };
                let text = ["-- What it is for", up, &forward, down, &undoing].join(end);
                match run(&text) {
                    Ok(ran) => {
                        assert!(PROSE.contains(&between) && ran == statements(&forward), "{text}: {ran:?}")
                    }
                    Err(error) => assert!(
                        IN_DOUBT.contains(&between) && error.to_string().starts_with("line 4: "),
                        "{text}: {error}"
                    ),
                }
            }
        }
    }

    #[test]
    fn only_one_tools_markers_divide_a_file() {
        for (at, (up, down)) in FORMS.into_iter().enumerate() {
            // The last two forms take an Up of any other for a heading.
            for (_, other) in FORMS.into_iter().filter(|it| !it.0.is_empty() || up.contains("+goose")) {
                let text = [up, "SELECT 1;", other, "SELECT 2;", down, "DROP TABLE t;"].join("\n");
                assert!(run(&text).is_err(), "{text}");
            }
            let alone = run(&["SELECT 1;", down, "DROP TABLE t;"].join("\n"));
            assert_eq!(alone.is_ok(), up.is_empty(), "form {at}");
        }
    }

    #[test]
    fn halves_may_come_in_any_order_and_have_headings() -> Result<()> {
        for text in [
            "-- Up Migration script\nSELECT 1; SELECT 2;\n-- Down Migration\nDROP TABLE t",
            "-- +goose Down\nDROP TABLE t;\n-- +goose Up\nSELECT 1; SELECT 2",
            "-- migrate:up\nSELECT 1\n-- migrate:down\nDROP TABLE t\n-- migrate:up\nSELECT 2",
            "-- +goose Up\n-- Up migration\nSELECT 1; SELECT 2;\n-- Rollback\n-- +goose Down\n-- Down migration\nDROP TABLE t",
            "\\restrict 3ky\nSELECT 1;\nSELECT 2;\n\\unrestrict 3ky\n",
            "-- Revert: the late fee\nSELECT 1; SELECT 2;\n-- Down:\n-- DROP TABLE t;",
        ] {
            assert_eq!(run(text)?, ["SELECT 1", "SELECT 2"], "{text}");
        }
        assert_eq!(Script::of("-- Up\nSELECT 1;\n\n-- Down\n-- Undo\nDROP TABLE t")?.left_out, [5]);
        Ok(())
    }

    #[test]
    fn what_is_in_doubt_is_refused_by_its_line() {
        for (text, expected) in [
            ("-- Up\nSELECT 1;\n-- DOWN 0001\nDROP TABLE t;", "line 3: -- DOWN 0001: it seems to divide"),
            (
                "-- +goose Up\nSELECT 1;\n-- Undo changes\nDROP TABLE t;",
                "line 3: -- Undo changes: it seems to",
            ),
            ("-- Up\nSELECT 1;\n-- Down\nSELECT 2;\n-- up:\nDROP TABLE t;", "line 5: -- up:: it seems to"),
            (
                "-- Up Migration\nSELECT 1;\n-- Down Migration\n-- Up migration 7 made it\nDROP TABLE t;",
                "line 4: ",
            ),
            (
                "-- Up migration: cents\n-- Down migration: see 1.down.sql\nSELECT 1;",
                "so no statement would run",
            ),
            ("-- Up migration for it\nSELECT 1;\n-- Rollback migration for it\nDROP TABLE t;", "line 3: "),
            (
                "-- Up migration\nSET lock_timeout = 5;\n-- Down migration: see 1.down.sql\nSELECT 1;",
                "line 3: ",
            ),
            ("-- Up migration\nSELECT 1;\n-- Down migration (none is needed)\nSELECT 2;", "line 3: "),
            ("-- Up\nSELECT 1;\n-- Steps for rollback\nDROP TABLE t;", "line 3: "),
            ("SELECT 1;\n-- If all that must be taken down again\nDROP TABLE t;", "line 2: "),
            ("SELECT 1;\n-- DOWN\nDROP TABLE t;", "line 2: -- DOWN: it seems to divide"),
            (
                "-- Up: add\nSELECT 1;\n-- Down: drop it\nDROP TABLE t;",
                "line 3: -- Down: drop it: it seems to divide",
            ),
            (
                "-- Down: drop it\nDROP TABLE t;\n-- Up: add\nSELECT 1;",
                "line 1: -- Down: drop it: it seems to divide",
            ),
            (
                "CREATE TABLE votes ();\n-- Up\nSELECT 1;\n-- Down\nSELECT 2",
                "line 2: -- Up: it seems to begin",
            ),
            ("-- Up\nDELETE FROM t\n-- Rollback\nWHERE id = 1", "line 3: -- Rollback: it is in the middle"),
            ("-- Up\nSELECT 1;\n-- Down\nSELECT ';\n-- Up\nSELECT 2", "after line 3: unterminated"),
            ("SELECT 1;\n\\connect m2\nSELECT 2", "line 2: \\connect m2: this is a command of psql's"),
            ("-- +goose Up\n-- +goose ENVSUB ON\nSELECT '${A}'", "not substituted"),
        ] {
            let said = run(text).expect_err(text).to_string();
            assert!(said.contains(expected), "{text}: {said}");
        }
    }
}
