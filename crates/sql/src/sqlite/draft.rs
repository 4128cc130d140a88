//! SQL while it is being put together.
//!
//! The binder searches and edits the SQL that it has written: for a subquery, an aggregate, a callback, a column. A client's
//! string or name must never be taken for one of those. So between the quotes of a draft, all that could spell one is written
//! as a dollar and two hexadecimal digits, and is [spelt out](spelt_out) only as the SQL goes to SQLite.

use std::borrow::Cow;

use values::Cell;

use super::layout;
use crate::catalog::Table;

/// What is left cannot spell a keyword, a call, a column of a source or [a callback](super::names::PREFIX).
fn masked(quoted: &str) -> String {
    let (inside, mut masked) = (&quoted[1..quoted.len() - 1], String::from(&quoted[..1]));
    for letter in inside.chars() {
        match letter {
            'a'..='z' | '0'..='9' | '\u{80}'.. => masked.push(letter),
            '_' if !masked.ends_with("pg") => masked.push(letter),
            _ => {
                let digit = |bits| char::from_digit(bits, 16).expect("it has four bits");
                masked.extend(['$', digit(letter as u32 >> 4), digit(letter as u32 & 15)]);
            }
        }
    }
    masked + &quoted[..1]
}

pub fn table(table: &Table) -> String {
    masked(&layout::table(table))
}

pub fn column(table: &Table, position: usize) -> String {
    let name = layout::column(table, position);
    if name.starts_with('"') { masked(&name) } else { name }
}

/// See [`layout::literal`].
pub fn literal(cell: &Cell) -> Option<String> {
    layout::literal(cell).map(|sql| if sql.starts_with('\'') { masked(&sql) } else { sql })
}

/// Whether it has a callback for a routine whose symbol begins so.
pub fn calls(draft: &str, symbol: &str) -> bool {
    draft.contains(&format!("({}", masked(&format!("'{symbol}'")).trim_end_matches('\'')))
}

/// The character that a dollar stands for, if these digits follow it. A slot's mark begins with a letter.
pub fn unmask(after_dollar: &str) -> Option<(char, &str)> {
    let (digits, rest) = after_dollar.split_at_checked(2)?;
    Some((u8::from_str_radix(digits, 16).ok().filter(u8::is_ascii)?.into(), rest))
}

/// For a draft that has no slots.
pub fn spelt_out(draft: &str) -> Cow<'_, str> {
    let Some((first, rest)) = draft.split_once('$') else { return draft.into() };
    let mut sql = String::from(first);
    for piece in rest.split('$') {
        let (letter, rest) = unmask(piece).unwrap_or(('$', piece));
        sql.push(letter);
        sql.push_str(rest);
    }
    sql.into()
}

pub fn text(draft: &str) -> pages::Text {
    pages::Text::new(&spelt_out(draft))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_string_spells_nothing_and_comes_back_whole() {
        let text = "it's count(s1.c0) OVER (SELECT pg_call COLLATE /*é*/ \"x\"";
        let cell = Cell::Text(text.into());
        let draft = literal(&cell).unwrap();
        assert!(!draft[1..draft.len() - 1].contains(['(', ' ', '.', '*', '\'', '"', 'C']), "{draft}");
        assert!(!draft.contains("pg_"), "{draft}");
        assert_eq!(spelt_out(&draft), layout::literal(&cell).unwrap());
    }
}
