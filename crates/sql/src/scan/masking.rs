//! A statement as a log may show it.

use crate::syntax::lexer::{Kind, Lexer};

/// The text with `?` for each string and number, and no comments. It may have been cut short anywhere.
pub fn without_values(text: &str) -> String {
    let (mut lexer, mut tokens, mut statements) = (Lexer::new(text), Vec::new(), Vec::new());
    loop {
        let goes_on = lexer.next_statement(&mut tokens).unwrap_or(false);
        let (mut masked, mut end) = (String::new(), usize::MAX);
        for token in &tokens {
            masked += if token.start > std::mem::replace(&mut end, token.end) { " " } else { "" };
            masked += match token.kind {
                Kind::Number | Kind::String | Kind::EscapedString | Kind::DollarString => "?",
                _ => token.text(text),
            };
        }
        statements.extend((!masked.is_empty()).then_some(masked));
        if !goes_on {
            return statements.join("; ");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
