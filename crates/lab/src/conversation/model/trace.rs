//! The replies that were heard, which the model reads off as it says what it expects.

#[derive(Clone)]
pub struct Trace<'a> {
    /// `None` for a model that is only looking ahead, and hears nothing.
    replies: Option<&'a [String]>,
    pub read: usize,
    /// What was expected where the replies first differ. Nothing is read after that.
    pub missed: Option<String>,
}

impl<'a> Trace<'a> {
    pub const DEAF: Self = Self { replies: None, read: 0, missed: None };

    pub fn new(replies: &'a [String]) -> Self {
        Self { replies: Some(replies), ..Self::DEAF }
    }

    pub fn is_deaf(&self) -> bool {
        self.replies.is_none()
    }

    fn rest(&self) -> &'a [String] {
        self.replies.filter(|_| self.missed.is_none()).map_or(&[], |replies| &replies[self.read..])
    }

    pub fn expect(&mut self, reply: impl AsRef<str>) {
        if self.rest().first().is_some_and(|next| next == reply.as_ref()) {
            self.read += 1;
        } else if !self.is_deaf() {
            self.missed.get_or_insert_with(|| reply.as_ref().into());
        }
    }

    /// A server may leave out the description of a statement that is about to fail.
    pub fn expect_unless_error(&mut self, description: &str) {
        if self.next_error().is_none() {
            self.expect(description);
        }
    }

    /// The SQLSTATE, if the next reply is an error.
    pub fn next_error(&self) -> Option<&'a str> {
        self.rest().first()?.strip_prefix("E(")?.strip_suffix(')')
    }

    /// Whether the next ReadyForQuery says that a block has failed.
    pub fn ends_failed(&self) -> bool {
        self.rest().iter().find(|reply| reply.starts_with('Z')).is_some_and(|ready| ready == "Z(E)")
    }
}
