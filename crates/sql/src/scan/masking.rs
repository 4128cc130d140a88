//! A statement as a log may show it.

use crate::syntax::lexer::{Kind, Lexer, Token};

/// The text with `?` for each string, number and setting's value, and no comments. It may have been cut short anywhere.
pub fn without_values(text: &str) -> String {
    let (mut lexer, mut tokens, mut statements) = (Lexer::new(text), Vec::new(), Vec::new());
    loop {
        let goes_on = lexer.next_statement(&mut tokens).unwrap_or(false);
        let (mut masked, mut end) = (String::new(), usize::MAX);
        let values_from = start_of_setting(&tokens, text).unwrap_or(usize::MAX);
        let in_clauses = values_in_set_clauses(&tokens, text);
        for (index, token) in tokens.iter().enumerate() {
            masked += if token.start > std::mem::replace(&mut end, token.end) { " " } else { "" };
            masked += match token.kind {
                Kind::Number | Kind::String | Kind::EscapedString | Kind::DollarString => "?",
                Kind::Word(_) | Kind::QuotedName
                    if index >= values_from || in_clauses.binary_search(&index).is_ok() =>
                {
                    "?"
                }
                _ => token.text(text),
            };
        }
        statements.extend((!masked.is_empty()).then_some(masked));
        if !goes_on {
            return statements.join("; ");
        }
    }
}

/// Where the value begins, if the statement gives one to a setting. It needs no quotes there.
fn start_of_setting(tokens: &[Token], text: &str) -> Option<usize> {
    let find = |from: usize, words: &[&str]| {
        (from..tokens.len())
            .find(|&at| words.iter().any(|word| tokens[at].text(text).eq_ignore_ascii_case(word)))
    };
    let is_stored =
        find(0, &["alter"]) == Some(0) && find(1, &["role", "user", "database", "system"]) == Some(1);
    let set = find(0, &["set"]).filter(|&at| at == 0 || is_stored)?;
    Some(find(set, &["=", "to"])? + 1)
}

/// Where they are, in order, if the statement defines a function or the like.
fn values_in_set_clauses(tokens: &[Token], text: &str) -> Vec<usize> {
    let is = |at: usize, words: &[&str]| {
        tokens
            .get(at)
            .is_some_and(|token| words.iter().any(|word| token.text(text).eq_ignore_ascii_case(word)))
    };
    let kind = if is(1, &["or"]) { 3 } else { 1 };
    let is_routine = is(0, &["create", "alter"]) && is(kind, &["function", "procedure", "routine"]);
    let (mut values, mut is_in_name) = (Vec::new(), false);
    for at in (1..tokens.len()).filter(|_| is_routine) {
        if is(at, &["set"]) {
            is_in_name = true;
        } else if is(at, &["=", "to"]) && std::mem::take(&mut is_in_name)
            || is(at, &[","]) && values.last() == Some(&(at - 1))
        {
            values.push(at + 1);
        }
    }
    values
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_settings_value_needs_no_quotes_to_be_hidden() {
        let text = r#"SET app.key = word; alter role r set local.k TO "Word", b; ALTER TABLE t SET SCHEMA s"#;
        assert_eq!(
            without_values(text),
            "SET app.key = ?; alter role r set local.k TO ?, ?; ALTER TABLE t SET SCHEMA s"
        );
    }

    #[test]
    fn a_functions_settings_are_hidden_too() {
        let text = r#"CREATE OR REPLACE FUNCTION f() SET a.k TO "Word" SET b = x, y LANGUAGE sql; ALTER ROUTINE f SET a.k = word"#;
        assert_eq!(
            without_values(text),
            "CREATE OR REPLACE FUNCTION f() SET a.k TO ? SET b = ?, ? LANGUAGE sql; ALTER ROUTINE f SET a.k = ?"
        );
    }

    #[test]
    fn no_value_is_left_wherever_the_text_is_cut() {
        let text =
            "UPDATE m1.t SET a='zz''z', b = E'z\\'z' /* z */,\n c = $x$z$x$ WHERE d=77.7e7; SELECT $1 -- z";
        assert_eq!(without_values(text), "UPDATE m1.t SET a=?, b = ? , c = ? WHERE d=?; SELECT $1");
        for end in 0..text.len() {
            assert!(!without_values(&text[..end]).contains(['z', '7']), "{}", &text[..end]);
        }
    }
}
