//! PostgreSQL's regular expressions on an engine that runs in linear time.
//!
//! Only syntax that means the same in both is let through. The two also choose differently among
//! matches, PostgreSQL the longest and the engine the first alternative, so where the place of a match
//! matters we find both and refuse if they differ. Likewise we refuse a match whose groups would be
//! longer if its alternatives were tried from last to first, or if an inner part took less.

use std::{cell::RefCell, cmp::Reverse, collections::VecDeque, mem::take, rc::Rc, str::Chars};

use regex_automata::nfa::thompson::NFA;

use super::automaton::{Choice, Groups, Role, Search};
use crate::{Result, SqlError, SqlState, fail};

const MAX_COMPILED_BYTES: usize = 1 << 20;
const MAX_PATTERN_BYTES: usize = 1 << 16;
/// Nothing can stop the compiler, so it is given no pattern that would take it over some 50 ms.
const MAX_COMPILING_STEPS: usize = 2_500_000;
const BYTES_PER_COMPILING_STEP: usize = 8;
const CACHED_PATTERNS: usize = 8;
/// The C library, which PostgreSQL asks, leaves out the spaces that do not break a line.
const SPACE: &str = "[\\s--[\\x{85}\\x{a0}\\x{2007}\\x{202f}]]";

thread_local! {
    /// A statement matches the same few patterns against every row.
    static RECENT: RefCell<VecDeque<Rc<Pattern>>> = const { RefCell::new(VecDeque::new()) };
}

pub struct Pattern {
    source: String,
    ignore_case: bool,
    /// Whether it has a quantifier such as `*?` or `(a*)+`, whose choice PostgreSQL makes in its own way.
    lazy: bool,
    nfa: NFA,
    /// For each of its groups, beginning with the whole match.
    roles: Vec<Role>,
    /// The same with its alternatives in the opposite order, if it has both those and groups.
    mirrored: Option<NFA>,
}

fn refusal(source: &str) -> SqlError {
    let hint =
        "Do without back references, look-around, lazy quantifiers, and alternatives that start alike.";
    SqlError::unsupported(format_args!("the regular expression \"{source}\""), hint)
}

impl Pattern {
    pub fn compile(source: &str, flags: &str) -> Result<Rc<Self>> {
        let ignore_case = match flags {
            "" | "c" => false,
            "i" => true,
            _ if flags.chars().all(|flag| "bceimnpqstwx".contains(flag)) => {
                return Err(SqlError::unsupported(
                    format_args!("the option \"{flags}\""),
                    "Use only i and g.",
                ));
            }
            _ => fail!(INVALID_PARAMETER, "invalid regular expression option: \"{flags}\""),
        };
        let same = |pattern: &&Rc<Self>| pattern.source == source && pattern.ignore_case == ignore_case;
        if let Some(pattern) = RECENT.with_borrow(|recent| recent.iter().find(same).cloned()) {
            return Ok(pattern);
        }
        let steps = compiling_steps(source, ignore_case).ok_or_else(too_complex)?;
        account::spend(steps)?;
        account::reserve(steps * BYTES_PER_COMPILING_STEP)?;
        let (translated, roles, lazy) = translate(source).ok_or_else(|| refusal(source))?;
        // PostgreSQL pairs a letter only with its own upper and lower case, which for these are not one letter's.
        if ignore_case && source.contains(['İ', 'ı', 'ſ', 'ς']) {
            return Err(refusal(source));
        }
        // Without case, PostgreSQL takes both classes for all letters.
        let cased = ["Uppercase", "Lowercase"].into_iter().filter(|_| ignore_case);
        let translated = cased.fold(translated, |pattern, class| pattern.replace(class, "Alphabetic"));
        let build = |translated: &str| {
            let translated = format!("(?s{}){translated}", if ignore_case { "i" } else { "" });
            let config = NFA::config().nfa_size_limit(Some(MAX_COMPILED_BYTES));
            let nfa = NFA::compiler().configure(config).build(&translated);
            let nfa =
                nfa.map_err(|error| error.size_limit().map_or_else(|| refusal(source), |_| too_complex()))?;
            account::spend(nfa.memory_usage() / 4)?;
            Ok::<_, SqlError>(nfa)
        };
        let (nfa, mut mirrored) = (build(&translated)?, None);
        if nfa.group_info().all_group_len() > 1 && translated.contains('|') {
            account::spend(steps)?;
            mirrored = Some(build(&mirror(&translated))?);
        }
        let pattern = Rc::new(Self { source: source.into(), ignore_case, lazy, nfa, roles, mirrored });
        RECENT.with_borrow_mut(|recent| {
            recent.push_front(pattern.clone());
            recent.truncate(CACHED_PATTERNS);
        });
        Ok(pattern)
    }

    pub fn is_match(&self, text: &str) -> Result<bool> {
        Ok(self.search(text)?.find(Choice::Any, 0)?.is_some())
    }

    pub fn search<'a>(&'a self, text: &'a str) -> Result<Search<'a>> {
        Search::new(&self.nfa, text)
    }

    /// Goes on with one of its own searches.
    pub fn find(&self, search: &mut Search, from: usize) -> Result<Option<Groups>> {
        let Some(groups) = search.find(Choice::First, from)? else { return Ok(None) };
        let whole = groups[0].clone().expect("group 0 is the match");
        let longest = search.find(Choice::Longest, whole.start)?;
        if self.lazy
            || longest.is_none_or(|longest| longest[0] != groups[0])
            || search.can_go_further(&groups, &self.roles)?
        {
            return Err(refusal(&self.source));
        }
        if let Some(mirrored) = &self.mirrored {
            account::spend(mirrored.states().len() / 8)?;
            let other =
                Search::new(mirrored, search.text())?.find(Choice::EndingAt(whole.end), whole.start)?;
            if other.is_none_or(|other| progress(&other) > progress(&groups)) {
                return Err(refusal(&self.source));
            }
        }
        let written = self.roles.iter().enumerate().filter(|(_, role)| **role != Role::Hidden);
        Ok(Some(written.map(|(at, _)| groups.get(at).cloned().flatten()).collect()))
    }
}

/// Where each group begins and ends, from left to right. Of two ways to the same match, PostgreSQL takes the
/// one that gets further sooner, for which this is greater.
fn progress(groups: &Groups) -> Vec<(usize, usize)> {
    let mut spans: Vec<_> = groups.iter().flatten().map(|span| (span.start, span.end)).collect();
    spans.sort_by_key(|&(start, end)| (start, Reverse(end)));
    spans
}

/// Reverses each list of alternatives in a translated pattern, where brackets and bars are never literals.
fn mirror(translated: &str) -> String {
    let join = |alternatives: Vec<String>| Vec::from_iter(alternatives.into_iter().rev()).join("|");
    let (mut earlier, mut last, mut open) = (Vec::new(), String::new(), Vec::new());
    let mut chars = translated.chars();
    while let Some(c) = chars.next() {
        match c {
            '|' => earlier.push(take(&mut last)),
            '(' => {
                last += if eat(&mut chars, "?:") { "(?:" } else { "(" };
                open.push((take(&mut earlier), take(&mut last)));
            }
            ')' if let Some((outer, before)) = open.pop() => {
                earlier.push(last);
                (last, earlier) = (before + &join(earlier) + ")", outer);
            }
            _ => last.push(c),
        }
    }
    earlier.push(last);
    join(earlier)
}

fn too_complex() -> SqlError {
    SqlError::new(SqlState::TOO_COMPLEX, "regular expression is too complex")
}

/// An estimate, or `None` if it is too many. A named class has hundreds of ranges, and to ignore case the
/// compiler looks at every character of every range.
fn compiling_steps(source: &str, ignore_case: bool) -> Option<usize> {
    if source.len() > MAX_PATTERN_BYTES {
        return None;
    }
    let classes: usize = ["\\w", "\\W", "[:"].iter().map(|class| source.matches(class).count()).sum();
    let mut steps = source.len() * 30 + classes * 10_000;
    if ignore_case {
        let wide: usize = ["\\S", "\\D"].iter().map(|class| source.matches(class).count()).sum();
        let ends = source.split('-').skip(1).filter_map(|rest| rest.chars().next());
        steps += (classes + wide) * 40_000 + ends.map(|end| end as usize / 2).sum::<usize>();
    }
    (steps <= MAX_COMPILING_STEPS).then_some(steps)
}

/// The pattern in the engine's syntax, its groups, and whether it is lazy anywhere.
fn translate(source: &str) -> Option<(String, Vec<Role>, bool)> {
    let mut out = String::new();
    let mut chars = source.chars();
    let (mut lazy, mut after_atom, mut is_hiding) = (false, false, false);
    // For each open bracket: its place, how many groups and quantifiers came before it, and whether it captures.
    let (mut open, mut roles, mut quantifiers) = (Vec::new(), vec![Role::Plain], 0);
    let is_quantified = |chars: &Chars| chars.as_str().starts_with(['*', '+', '?', '{']);
    while let Some(c) = chars.next() {
        // An empty alternative makes the others optional.
        quantifiers += usize::from("*+?{".contains(c) || ("|)".contains(c) && !after_atom));
        match c {
            '(' => {
                let captures = !chars.as_str().starts_with("?:");
                open.push((out.len(), roles.len(), quantifiers, captures));
                roles.extend(captures.then_some(Role::Plain));
            }
            ')' if let Some((place, first, earlier, captures)) = open.pop()
                && roles.len() > first =>
            {
                if chars.as_str().starts_with(['*', '+', '{']) {
                    // The two keep different rounds if the rounds can differ in shape.
                    lazy |= !captures || roles.len() > first + 1 || quantifiers > earlier;
                    roles[first] = Role::Repeated;
                }
                is_hiding = !captures || is_quantified(&chars);
                if is_hiding {
                    out.insert(place, '(');
                    roles.insert(first, Role::Hidden);
                }
            }
            _ => {}
        }
        match c {
            '*' | '+' | '?' | '{' if !after_atom => return None,
            '{' => {
                let (bounds, rest) = chars.as_str().split_once('}')?;
                let valid = |bound: &str| {
                    bound.bytes().all(|byte| byte.is_ascii_digit()) && bound.parse::<u8>().is_ok()
                };
                bounds.split_terminator(',').all(valid).then_some(())?;
                out += &format!("{{{bounds}}}");
                chars = rest.chars();
            }
            '(' if eat(&mut chars, "?:") => out += "(?:",
            '[' => out += &class(&mut chars)?,
            '\\' if eat(&mut chars, "y") => out += "\\b",
            '\\' => out += &escape(chars.next()?)?,
            '*' | '+' | '?' | '(' | ')' | '|' | '^' | '$' | '.' => out.push(c),
            _ => out += &literal(c),
        }
        lazy |= "*+?{".contains(c) && eat(&mut chars, "?");
        after_atom = !"*+?{(|^$".contains(c) && !out.ends_with("\\b");
        if !is_quantified(&chars) && take(&mut is_hiding) {
            out.push(')');
        }
    }
    Some((out, roles, lazy))
}

fn eat(chars: &mut Chars, text: &str) -> bool {
    chars.as_str().strip_prefix(text).map(|rest| *chars = rest.chars()).is_some()
}

fn literal(c: char) -> String {
    format!("\\x{{{:x}}}", c as u32)
}

fn escape(c: char) -> Option<String> {
    Some(match c {
        'd' => "[0-9]".into(),
        'D' => "[^0-9]".into(),
        's' => SPACE.into(),
        'S' => format!("[^{SPACE}]"),
        'w' => "[\\p{Alphabetic}\\p{Nd}_]".into(),
        'W' => "[^\\p{Alphabetic}\\p{Nd}_]".into(),
        'n' | 'r' | 't' => format!("\\{c}"),
        _ if c.is_alphanumeric() => return None,
        _ => literal(c),
    })
}

/// What follows `[`.
fn class(chars: &mut Chars) -> Option<String> {
    const NAMED: [(&str, &str); 6] = [
        (":digit:]", "0-9"),
        (":alpha:]", "\\p{Alphabetic}[\\p{Nd}--0-9]"),
        (":alnum:]", "\\p{Alphabetic}\\p{Nd}"),
        (":upper:]", "\\p{Uppercase}\\p{Lt}"),
        (":lower:]", "\\p{Lowercase}ǅǈǋǲ"),
        (":space:]", SPACE),
    ];
    let mut out = String::from(if eat(chars, "^") { "[^" } else { "[" });
    let start = out.len();
    // A hyphen makes a range only between two plain characters.
    let mut may_start_range = false;
    loop {
        let first = out.len() == start;
        match chars.next()? {
            ']' if !first => return Some(out + "]"),
            '[' => out += NAMED.iter().find(|(name, _)| eat(chars, name))?.1,
            '\\' => out += &escape(chars.next()?)?,
            '-' if !first && !chars.as_str().starts_with(']') => {
                let end = chars.next().filter(|&end| may_start_range && end != '[' && end != '\\')?;
                out += &format!("-{}", literal(end));
            }
            c => {
                out += &literal(c);
                may_start_range = true;
                continue;
            }
        }
        may_start_range = false;
    }
}
