//! The pieces from which dates, times and intervals are written.

const STEPS_PER_WORD: usize = 2;

#[derive(Clone, Copy)]
pub struct Scanner<'a> {
    pub rest: &'a str,
}

impl<'a> Scanner<'a> {
    pub fn new(text: &'a str) -> Self {
        Self { rest: text }
    }

    pub fn is_done(&self) -> bool {
        self.rest.is_empty()
    }

    pub fn take_while(&mut self, wanted: impl Fn(char) -> bool) -> &'a str {
        let end = self.rest.find(|c| account::spend(1).is_err() || !wanted(c));
        let (taken, rest) = self.rest.split_at(end.unwrap_or(self.rest.len()));
        // After a refusal there is nothing more to read, which ends any loop.
        self.rest = if account::spend(STEPS_PER_WORD).is_ok() { rest } else { "" };
        taken
    }

    /// Whether the text, in either case, was next.
    pub fn eat(&mut self, text: &str) -> bool {
        let found = self.rest.get(..text.len()).is_some_and(|next| next.eq_ignore_ascii_case(text));
        if found {
            self.rest = &self.rest[text.len()..];
        }
        found
    }

    pub fn expect(&mut self, text: &str) -> Option<()> {
        self.eat(text).then_some(())
    }

    /// Whether any were skipped.
    pub fn spaces(&mut self) -> bool {
        !self.take_while(|c| c.is_ascii_whitespace()).is_empty()
    }

    pub fn word(&mut self) -> &'a str {
        self.take_while(|c| c.is_ascii_alphabetic())
    }

    pub fn digits(&mut self) -> &'a str {
        self.take_while(|c| c.is_ascii_digit())
    }

    pub fn number(&mut self) -> Option<i64> {
        self.digits().parse().ok()
    }

    pub fn sign(&mut self) -> Option<i64> {
        if self.eat("-") { Some(-1) } else { self.eat("+").then_some(1) }
    }

    /// A point and the digits after it, or zero.
    pub fn fraction(&mut self) -> f64 {
        if self.eat(".") { format!("0.{}", self.digits()).parse().unwrap_or(0.0) } else { 0.0 }
    }

    /// Runs `read`, and goes back if it finds nothing.
    pub fn attempt<T>(&mut self, read: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let start = *self;
        let found = read(self);
        if found.is_none() {
            *self = start;
        }
        found
    }

    /// `H:M`, `H:M:S` or `H:M:S.F`, unchecked, as hours, minutes, seconds and microseconds.
    pub fn clock(&mut self) -> Option<[i64; 4]> {
        let hours = self.number()?;
        self.expect(":")?;
        let minutes = self.number()?;
        if !self.eat(":") {
            return Some([hours, minutes, 0, 0]);
        }
        Some([hours, minutes, self.number()?, (self.fraction() * 1e6).round_ties_even() as i64])
    }
}
