//! Where the clauses of each SELECT stand in SQL that the binder has written.

use std::ops::Range;

use crate::bind::FENCE;

#[derive(Default)]
pub struct Select {
    pub place: Range<usize>,
    /// Where its FROM ends, if it has one and names its outputs.
    pub from_end: Option<usize>,
    /// Where a HAVING's condition begins.
    pub having: Option<usize>,
    /// Where that ends, or would stand.
    pub having_end: usize,
    pub has_filter: bool,
    pub has_keys: bool,
    pub is_distinct: bool,
    /// By more than a fence.
    pub is_limited: bool,
    /// A set operation joins it to another.
    pub is_operand: bool,
}

impl Select {
    /// `words` are its own keywords with their positions, and end with the first thing that is not its own.
    fn new(sql: &str, words: &[(usize, &str)], is_operand: bool) -> Self {
        let (start, end) = (words[0].0, words[words.len() - 1].0);
        let first = |any: &[&str]| words.iter().find(|(_, word)| any.contains(word)).map(|(at, _)| *at);
        let having_end = first(&["ORDER", "LIMIT"]).unwrap_or(end);
        let from_end = first(&["WHERE", "GROUP", "HAVING"]).unwrap_or(having_end);
        let has_star =
            |from: usize| sql[start..].starts_with("SELECT *") || sql[start..from].ends_with(", * ");
        Self {
            place: start..end,
            from_end: first(&["FROM"]).filter(|&from| !has_star(from)).map(|_| from_end),
            having: first(&["HAVING"]).map(|at| at + "HAVING".len()),
            having_end,
            has_filter: first(&["WHERE"]).is_some(),
            has_keys: first(&["GROUP"]).is_some(),
            is_distinct: sql[start..].starts_with("SELECT DISTINCT "),
            is_limited: !is_operand
                && first(&["LIMIT"]).is_some_and(|at| sql[at..end].trim_end() != FENCE.trim()),
            is_operand,
        }
    }
}

/// Each comes before those inside it.
pub fn selects(sql: &str) -> Vec<Select> {
    // For each open bracket, the keywords of the SELECT at hand, and whether a set operation came before it.
    let (mut found, mut open, mut at) = (Vec::new(), vec![(Vec::new(), false)], 0);
    let is_in_word = |letter: char| letter.is_ascii_alphanumeric() || letter == '_';
    while let Some((words, is_operand)) = open.last_mut() {
        let (start, rest) = (at, &sql[at..]);
        at += match rest.chars().next() {
            Some(quote @ ('\'' | '"')) => rest[1..].find(quote).map_or(rest.len(), |length| length + 2),
            Some(letter) if !is_in_word(letter) => letter.len_utf8(),
            _ => rest.find(|letter| !is_in_word(letter)).unwrap_or(rest.len()),
        };
        match &sql[start..at] {
            "(" => open.push(Default::default()),
            word @ ("" | ")" | "UNION" | "INTERSECT" | "EXCEPT") => {
                let goes_on = word.len() > 1;
                *is_operand |= goes_on;
                if !words.is_empty() {
                    words.push((start, word));
                    found.push(Select::new(sql, &std::mem::take(words), *is_operand));
                }
                if !goes_on {
                    open.pop();
                }
            }
            word @ "SELECT" => words.push((start, word)),
            word @ ("FROM" | "WHERE" | "GROUP" | "HAVING" | "ORDER" | "LIMIT") if !words.is_empty() => {
                words.push((start, word))
            }
            _ => {}
        }
    }
    found.sort_by_key(|select| select.place.start);
    found
}
