//! Steps drawn from a grammar such as `definitions.txt`, whose opening explains the notation.

use std::collections::BTreeMap;

use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};

pub struct Rules {
    rules: BTreeMap<String, Vec<String>>,
    random: StdRng,
    /// What the rules that are marked with `!` stand for in this step.
    fixed: BTreeMap<String, String>,
}

impl Rules {
    pub fn new(grammar: &str, seed: u64) -> Self {
        let grammar = grammar.replace("\n  ", " ");
        let rule = |line: &str| {
            let (name, choices) = line.split_once(" =").expect("a rule has a name");
            // A bar with another beside it is SQL's own.
            let choices = choices.replace("||", "\0");
            (name.into(), choices.split('|').map(|choice| choice.trim().replace('\0', "||")).collect())
        };
        let rules =
            grammar.lines().filter(|line| !line.is_empty() && !line.starts_with('#')).map(rule).collect();
        Self { rules, random: StdRng::seed_from_u64(seed), fixed: BTreeMap::new() }
    }

    /// The requests of one `setup` or `step`.
    pub fn draw(&mut self, rule: &str) -> Vec<String> {
        self.fixed.clear();
        self.expand(rule).split(";;").map(|sql| sql.trim().into()).collect()
    }

    fn expand(&mut self, rule: &str) -> String {
        if let Some(name) = rule.strip_suffix('!') {
            let fresh = self.expand(name);
            return self.fixed.entry(name.into()).or_insert(fresh).clone();
        }
        let choice = self.rules[rule].choose(&mut self.random).expect("a rule has a choice").clone();
        let mut pieces = choice.split('<');
        let mut text = pieces.next().unwrap_or_default().to_owned();
        for piece in pieces {
            text += &match piece.split_once('>').filter(|_| piece.starts_with(char::is_alphabetic)) {
                Some((rule, rest)) => self.expand(rule) + rest,
                None => format!("<{piece}"),
            };
        }
        text
    }
}
