//! The names of an application's settings that a session has ever set. One whose value is undone is empty, and not unknown.
//!
//! A trigger may name a setting for each row, and any statement may ask about any of them. So they have no limit but the
//! session's memory, and each travels as a hash of eight bytes.

const WIDTH: usize = 8;

/// In the order in which they were first set. The hashes are ASCII, so that they can be the value of a setting.
#[derive(Clone, Default)]
pub struct EverSet(String);

fn hash(name: &str) -> [u8; WIDTH] {
    xxhash_rust::xxh3::xxh3_64(name.to_ascii_lowercase().as_bytes()).to_le_bytes().map(|byte| byte & 0x7f)
}

fn is_among(hashes: &str, name: &str) -> bool {
    hashes.as_bytes().as_chunks().0.contains(&hash(name))
}

impl EverSet {
    /// They travel among the [application's own](crate::Settings::own), under a name that no client can spell.
    pub const NAME: &str = "\0.ever_set";

    pub fn count(&self) -> usize {
        self.0.len() / WIDTH
    }

    pub fn contains(&self, name: &str) -> bool {
        is_among(&self.0, name)
    }

    pub fn push(&mut self, name: &str) {
        self.0.reserve_exact(WIDTH);
        self.0.extend(hash(name).map(char::from));
    }

    pub fn first(&self, count: usize) -> Self {
        Self(self.0[..count * WIDTH].into())
    }

    pub fn as_value(&self) -> &str {
        &self.0
    }

    /// Whether they have come with these settings, and have this name.
    pub(crate) fn has_in(settings: &[(String, String)], name: &str) -> bool {
        settings.iter().find(|it| it.0 == Self::NAME).is_some_and(|(_, hashes)| {
            account::charge(hashes.len() >> 8);
            is_among(hashes, name)
        })
    }
}
