//! Searching text with a compiled regular expression, a byte at a time.
//!
//! The library that compiles the automaton can search with it too, but nothing can stop it: a large
//! pattern on a long text takes minutes, and one with many groups takes gigabytes. This is the textbook
//! simulation, which follows all paths at once and pays the account for each.

use std::ops::Range;

use regex_automata::{
    nfa::thompson::{NFA, State},
    util::{look::Look, primitives::StateID},
};

use crate::Result;

/// Where the match is, and then each group.
pub type Groups = Vec<Option<Range<usize>>>;

/// What one of the automaton's groups is to the pattern as it was written.
#[derive(Clone, Copy, PartialEq)]
pub enum Role {
    Plain,
    Repeated,
    /// Ours, around a part that has groups which may take no part in a match. PostgreSQL places that part first.
    Hidden,
}

/// Where a path may pass the beginning or the end of a group.
#[derive(Clone, Copy)]
enum Rule {
    Anywhere,
    At(Option<usize>),
    After(usize),
    NotAt(usize),
}

/// Which match is wanted.
#[derive(Clone, Copy, PartialEq)]
pub enum Choice {
    /// The one that ends soonest. Its groups are not worked out.
    Any,
    /// The leftmost, and of those the one that takes the first alternatives and repeats the most.
    First,
    /// The longest that begins where the search does. Its inner groups are not worked out.
    Longest,
    /// The first that begins where the search does, and ends here.
    EndingAt(usize),
}

/// The paths that are alive at one position, in order of preference.
#[derive(Default)]
struct Paths {
    states: Vec<StateID>,
    /// For each path in turn, where its groups begin and end.
    slots: Vec<Option<usize>>,
}

enum Task {
    Visit(StateID),
    Restore(usize, Option<usize>),
}

/// Holds buffers between the searches of one text.
pub struct Search<'a> {
    nfa: &'a NFA,
    text: &'a str,
    /// For each state, the last round in which a path reached it. A later path is less preferred.
    reached: Vec<u64>,
    round: u64,
    tasks: Vec<Task>,
    /// Those of the path that is being followed.
    slots: Vec<Option<usize>>,
    /// One for each of the first slots.
    rules: Vec<Rule>,
}

impl<'a> Search<'a> {
    pub fn new(nfa: &'a NFA, text: &'a str) -> Result<Self> {
        account::afford(nfa.states().len() * size_of::<u64>())?;
        let reached = vec![0; nfa.states().len()];
        Ok(Self { nfa, text, reached, round: 0, tasks: Vec::new(), slots: Vec::new(), rules: Vec::new() })
    }

    pub fn text(&self) -> &'a str {
        self.text
    }

    pub fn find(&mut self, choice: Choice, from: usize) -> Result<Option<Groups>> {
        let width = if matches!(choice, Choice::First | Choice::EndingAt(_)) {
            self.nfa.group_info().slot_len()
        } else {
            2
        };
        let is_anchored =
            matches!(choice, Choice::Longest | Choice::EndingAt(_)) || self.nfa.is_always_start_anchored();
        let (mut paths, mut next, mut best) = (Paths::default(), Paths::default(), None);
        self.round += 1;
        for at in from..=self.text.len() {
            let may_begin = best.is_none() && (at == from || !is_anchored);
            if may_begin && self.text.is_char_boundary(at) {
                self.slots.clear();
                self.slots.resize(width, None);
                self.follow(self.nfa.start_anchored(), at, &mut paths)?;
            } else if !may_begin && paths.states.is_empty() {
                break;
            }
            self.round += 1;
            let byte = self.text.as_bytes().get(at).copied();
            for (&state, slots) in paths.states.iter().zip(paths.slots.chunks(width)) {
                let target = match (self.nfa.state(state), byte) {
                    (State::Match { .. }, _) if matches!(choice, Choice::EndingAt(end) if end != at) => None,
                    (State::Match { .. }, _) => {
                        best = Some(slots.to_vec());
                        match choice {
                            Choice::Any => return Ok(Some(Groups::new())),
                            Choice::First | Choice::EndingAt(_) => break,
                            Choice::Longest => continue,
                        }
                    }
                    (State::ByteRange { trans }, Some(byte)) => {
                        trans.matches_byte(byte).then_some(trans.next)
                    }
                    (State::Sparse(ranges), Some(byte)) => ranges.matches_byte(byte),
                    (State::Dense(table), Some(byte)) => table.matches_byte(byte),
                    _ => None,
                };
                if let Some(target) = target {
                    self.slots.clear();
                    self.slots.extend_from_slice(slots);
                    self.follow(target, at + 1, &mut next)?;
                }
            }
            std::mem::swap(&mut paths, &mut next);
            next.states.clear();
            next.slots.clear();
        }
        Ok(best.map(|slots| slots.chunks(2).map(|ends| Some(ends[0]?..ends[1]?)).collect()))
    }

    /// Whether the same match can be made with some group beginning or ending later, or with another last round of
    /// one that repeats, and all before that as they are.
    pub fn can_go_further(&mut self, groups: &Groups, roles: &[Role]) -> Result<bool> {
        let whole = groups[0].as_ref().expect("it matched");
        let ends = groups
            .iter()
            .flat_map(|group| [group.as_ref().map(|it| it.start), group.as_ref().map(|it| it.end)]);
        let mut rules = vec![Rule::Anywhere; 2];
        for (slot, at) in ends.enumerate().skip(2) {
            let repeats = roles[slot / 2] == Role::Repeated;
            if let Some(at) = at.filter(|&at| at < whole.end && !(repeats && slot % 2 == 1)) {
                self.rules =
                    [&rules[..], &[if repeats { Rule::NotAt(at) } else { Rule::After(at) }]].concat();
                let other = self.find(Choice::EndingAt(whole.end), whole.start);
                self.rules.clear();
                let is_as_long =
                    |other: Groups| (0..=slot / 2).all(|at| other[at].is_some() == groups[at].is_some());
                if other?.is_some_and(is_as_long) {
                    return Ok(true);
                }
            }
            rules.push(if repeats { Rule::Anywhere } else { Rule::At(at) });
        }
        Ok(false)
    }

    fn may_pass(&self, slot: usize, at: usize) -> bool {
        match self.rules.get(slot) {
            None | Some(Rule::Anywhere) => true,
            Some(&Rule::At(only)) => Some(at) == only,
            Some(&Rule::After(earlier)) => at > earlier,
            Some(&Rule::NotAt(barred)) => at != barred,
        }
    }

    /// The library counts marks and joiners as parts of a word. PostgreSQL counts what `\w` matches.
    fn is_word_boundary(&self, at: usize) -> bool {
        let is_word = |c: char| {
            let is_theirs = || {
                self.nfa.look_matcher().matches(Look::WordUnicode, c.encode_utf8(&mut [0; 4]).as_bytes(), 0)
            };
            c == '_' || (c.is_alphanumeric() && is_theirs())
        };
        self.text
            .split_at_checked(at)
            .is_some_and(|(before, after)| before.ends_with(is_word) != after.starts_with(is_word))
    }

    /// Adds the paths that lead on from a state without reading a byte.
    fn follow(&mut self, start: StateID, at: usize, paths: &mut Paths) -> Result<()> {
        self.tasks.push(Task::Visit(start));
        while let Some(task) = self.tasks.pop() {
            account::spend(1)?;
            let state = match task {
                Task::Visit(state) if self.reached[state.as_usize()] == self.round => continue,
                Task::Visit(state) => state,
                Task::Restore(slot, position) => {
                    self.slots[slot] = position;
                    continue;
                }
            };
            self.reached[state.as_usize()] = self.round;
            match *self.nfa.state(state) {
                State::Look { look, next } => {
                    let holds = match look {
                        Look::WordUnicode => self.is_word_boundary(at),
                        _ => self.nfa.look_matcher().matches(look, self.text.as_bytes(), at),
                    };
                    self.tasks.extend(holds.then_some(Task::Visit(next)));
                }
                State::Union { ref alternates } => {
                    self.tasks.extend(alternates.iter().rev().copied().map(Task::Visit))
                }
                State::BinaryUnion { alt1, alt2 } => self.tasks.extend([alt2, alt1].map(Task::Visit)),
                State::Capture { slot, .. } if !self.may_pass(slot.as_usize(), at) => {}
                State::Capture { next, slot, .. } => {
                    if let Some(position) = self.slots.get_mut(slot.as_usize()) {
                        self.tasks.push(Task::Restore(slot.as_usize(), position.replace(at)));
                    }
                    self.tasks.push(Task::Visit(next));
                }
                State::Fail => {}
                _ => {
                    account::spend_on(size_of_val(&self.slots[..]))?;
                    paths.states.push(state);
                    paths.slots.extend_from_slice(&self.slots);
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
    use regex_automata::{Anchored, Input, MatchKind, nfa::thompson::pikevm::PikeVM};

    use super::*;

    #[test]
    fn it_finds_what_the_library_finds() {
        let pieces =
            ["a", "b", "é", ".", "[^a]", "(", "(", ")", ")", "|", "*", "+", "?", "{2}", "^", "$", "\\b"];
        let (mut random, mut matched) = (StdRng::seed_from_u64(1), 0);
        let mut draw = |from: &[&str], most| -> String {
            (0..random.random_range(0..most)).map(|_| *from.choose(&mut random).unwrap()).collect()
        };
        for _ in 0..20_000 {
            let (pattern, text) = (draw(&pieces, 8), draw(&["a", "b", "é", " "], 7));
            let Ok(nfa) = NFA::new(&pattern) else { continue };
            let theirs = |kind, input: Input| {
                let config = PikeVM::config().match_kind(kind);
                let engine = PikeVM::builder().configure(config).build_from_nfa(nfa.clone()).unwrap();
                let mut found = engine.create_captures();
                engine.captures(&mut engine.create_cache(), input, &mut found);
                let groups = || found.iter().map(|group| group.map(|span| span.range())).collect::<Groups>();
                found.is_match().then(groups)
            };
            let mut search = Search::new(&nfa, &text).unwrap();
            let first = search.find(Choice::First, 0).unwrap();
            assert_eq!(first, theirs(MatchKind::LeftmostFirst, Input::new(&text)), "{pattern} in {text}");
            assert_eq!(
                search.find(Choice::Any, 0).unwrap().is_some(),
                first.is_some(),
                "{pattern} in {text}"
            );
            let Some(start) = first.map(|groups| groups[0].clone().unwrap().start) else { continue };
            let longest = theirs(MatchKind::All, Input::new(&text).range(start..).anchored(Anchored::Yes));
            let ours = search.find(Choice::Longest, start).unwrap();
            assert_eq!(ours.unwrap()[0], longest.unwrap()[0], "{pattern} in {text}");
            matched += 1;
        }
        assert!(matched > 1000);
    }
}
