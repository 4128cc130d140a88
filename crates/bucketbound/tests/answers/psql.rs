//! Reads a script that was written for psql, as far as is needed to send its statements one by one.

use crate::wire::Request;

pub enum Step {
    /// With the line on which it starts.
    Send(usize, Request),
    Reconnect,
}

/// Of psql's own commands, `\connect` and those that send a statement are understood. The rest are skipped.
pub fn steps(script: &str) -> Vec<Step> {
    let (mut steps, mut sql, mut depth) = (Vec::new(), String::new(), 0usize);
    let (mut rest, mut line, mut first_line) = (script, 1, 1);
    while !rest.is_empty() {
        let token = &rest[..token_length(rest)];
        let mut taken = token.len();
        if sql.is_empty() {
            first_line = line;
        }
        let mut ends = false;
        match token {
            "(" => depth += 1,
            ")" => depth = depth.saturating_sub(1),
            _ => {}
        }
        match token {
            ";" if depth == 0 && !is_in_routine_body(&sql) => ends = true,
            "\\;" => sql.push(';'),
            _ if token.starts_with("\\g") && !token.starts_with("\\getenv") => ends = true,
            _ if token == "\\c" || token.starts_with("\\c ") => steps.push(Step::Reconnect),
            _ if token.starts_with('\\') => {}
            _ if sql.is_empty() && (token.starts_with("--") || token.trim().is_empty()) => {}
            _ => sql.push_str(token),
        }
        if ends && !sql.is_empty() {
            let mut request = Request { sql: std::mem::take(&mut sql), ..Request::default() };
            let words = request.sql.to_lowercase();
            if words.starts_with("copy") && words.contains("from stdin") {
                let lines = || rest[taken..].split_inclusive('\n');
                let rows = lines().take_while(|row| row.trim_end() != "\\.").count();
                request.data = lines().take(rows).skip(1).collect();
                taken += lines().take(rows + 1).map(str::len).sum::<usize>();
            }
            depth = 0;
            steps.push(Step::Send(first_line, request));
        }
        line += rest[..taken].matches('\n').count();
        rest = &rest[taken..];
    }
    steps
}

fn is_in_routine_body(sql: &str) -> bool {
    let words = sql.to_lowercase();
    words.contains("begin atomic") && !words.trim_end().ends_with("end")
}

/// The length of the word, string, comment, psql command or single character that `text` starts with.
fn token_length(text: &str) -> usize {
    let through =
        |from: usize, end: &str| text[from..].find(end).map_or(text.len(), |at| from + at + end.len());
    let is_word = |letter: char| letter.is_alphanumeric() || letter == '_';
    let word_end = |from: usize| text[from..].find(|it| !is_word(it)).map_or(text.len(), |at| from + at);
    match text.as_bytes() {
        [b'\\', b';', ..] => 2,
        [b'\\', ..] | [b'-', b'-', ..] => text.find('\n').unwrap_or(text.len()),
        [b'/', b'*', ..] => {
            let mut at = 2;
            while at < text.len() && !text[at..].starts_with("*/") {
                let nests = text[at..].starts_with("/*");
                at = if nests { at + token_length(&text[at..]) } else { text.ceil_char_boundary(at + 1) };
            }
            text.len().min(at + 2)
        }
        [b'\'', ..] => through(1, "'"),
        [b'"', ..] => through(1, "\""),
        [b'e' | b'E', b'\'', rest @ ..] => {
            let mut at = 0;
            while at < rest.len() && (rest[at] != b'\'' || rest.get(at + 1) == Some(&b'\'')) {
                at += if matches!(rest[at], b'\\' | b'\'') { 2 } else { 1 };
            }
            text.len().min(at + 3)
        }
        [b'$', next, ..] if !next.is_ascii_digit() && text[word_end(1)..].starts_with('$') => {
            through(word_end(1) + 1, &text[..=word_end(1)])
        }
        _ => word_end(0).max(text.ceil_char_boundary(1)),
    }
}
