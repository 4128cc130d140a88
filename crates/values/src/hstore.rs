//! The type of the extension `hstore`: keys and values that are all text.

use std::{collections::BTreeMap, iter::Peekable, str::Chars};

use account::Metered;

use crate::{Result, Value, codec::is_space, error::check_size, fail, json};

/// Shorter keys come first, so each is filed under its length.
#[derive(Default)]
pub struct Hstore(BTreeMap<(usize, String), Option<String>>);

type Letters<'a> = Peekable<Chars<'a>>;

impl Hstore {
    pub fn held(value: &Value) -> Self {
        Self::parse(value.text()).unwrap_or_default()
    }

    /// Of two pairs with one key, the first stands.
    pub fn of<'v>(pairs: impl Iterator<Item = (&'v Value, &'v Value)>) -> Result<Self> {
        let mut all = Self::default();
        for (key, value) in pairs.metered() {
            if key.is_null() {
                fail!(NULL_NOT_ALLOWED, "null value not allowed for hstore key");
            }
            all.add(key.text(), (!value.is_null()).then(|| value.text()));
        }
        Ok(all)
    }

    /// Keys and values alternate.
    pub fn of_list(list: &[Value]) -> Result<Self> {
        if !list.len().is_multiple_of(2) {
            return Err(crate::SqlError::new(
                crate::SqlState(*b"2202E"),
                "array must have even number of elements",
            ));
        }
        Self::of(list.chunks(2).map(|pair| (&pair[0], &pair[1])))
    }

    pub fn parse(text: &str) -> Result<Self> {
        account::spend(text.len() / 4)?;
        let (mut all, letters) = (Self::default(), &mut text.chars().peekable());
        while after_spaces(letters).is_some() {
            account::spend(1)?;
            // PostgreSQL 15 has no better code for this.
            let Some((key, value)) = pair(letters) else {
                fail!(INTERNAL, "syntax error in hstore: \"{text:.200}\"")
            };
            all.add(&key, value.as_deref());
        }
        Ok(all)
    }

    pub fn add(&mut self, key: &str, value: Option<&str>) {
        self.0.entry((key.len(), key.into())).or_insert_with(|| value.map(String::from));
    }

    pub fn get(&self, key: &str) -> Option<Option<&str>> {
        self.0.get(&(key.len(), key.into())).map(Option::as_deref)
    }

    pub fn pairs(&self) -> impl Iterator<Item = (&str, Option<&str>)> {
        self.0.iter().metered().map(|((_, key), value)| (&**key, value.as_deref()))
    }

    pub fn keeping(mut self, stays: impl Fn(&str, Option<&str>) -> bool) -> Result<Value> {
        self.0.retain(|(_, key), value| stays(key, value.as_deref()));
        self.into_value()
    }

    pub fn into_value(self) -> Result<Value> {
        let quoted = |text: &str| format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""));
        let spell = |(key, value): (&str, Option<&str>)| {
            format!("{}=>{}", quoted(key), value.map_or("NULL".into(), quoted))
        };
        let text = Vec::from_iter(self.pairs().map(spell)).join(", ");
        check_size(text.len()).map(|()| text.into())
    }

    pub fn to_json(&self, spell: fn(&str) -> String) -> String {
        let member = |(key, value): (&str, Option<&str>)| {
            format!("{}: {}", json::quote(key), value.map_or("null".into(), spell))
        };
        format!("{{{}}}", Vec::from_iter(self.pairs().map(member)).join(", "))
    }
}

fn after_spaces(letters: &mut Letters) -> Option<char> {
    while letters.next_if(|&it| is_space(it)).is_some() {}
    letters.peek().copied()
}

/// With the comma after it.
fn pair(letters: &mut Letters) -> Option<(String, Option<String>)> {
    let (key, _) = word(letters, '=')?;
    after_spaces(letters);
    letters.next_if_eq(&'=').and_then(|_| letters.next_if_eq(&'>'))?;
    let (value, is_quoted) = word(letters, ',')?;
    let is_null = !is_quoted && value.eq_ignore_ascii_case("null");
    (after_spaces(letters).is_none() || letters.next() == Some(','))
        .then_some((key, (!is_null).then_some(value)))
}

/// Also says whether it was in quotes. If not, it ends at a space or before `end`.
fn word(letters: &mut Letters, end: char) -> Option<(String, bool)> {
    after_spaces(letters)?;
    let (mut word, is_quoted) = (String::new(), letters.next_if_eq(&'"').is_some());
    let goes_on = |next: char, word: &str| {
        if is_quoted { next != '"' } else { word.is_empty() || next != end && !is_space(next) }
    };
    while let Some(letter) = letters.next_if(|&next| goes_on(next, &word)) {
        if (letter, end) == ('=', '=') && !is_quoted {
            return None;
        }
        word.push(if letter == '\\' { letters.next()? } else { letter });
    }
    (!is_quoted || letters.next().is_some()).then_some((word, is_quoted))
}
