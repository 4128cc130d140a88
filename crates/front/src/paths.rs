//! Which statements are known to need no [look-up](crate::session::bringing), though their words leave that open.
//!
//! Frameworks set `search_path = merchant, public` for every statement, and few of those mean `public`. All merchants have
//! the same tables, so what one has shown of a template is a good guess for the next. And any name could be a fleet table's, but
//! few databases have one. A wrong guess costs a second run.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use host::{Map, Set};
use parking_lot::{Mutex, RwLock};
use sql::asking::hash;

/// Beyond this all are forgotten, which costs each a look-up.
const MOST_TEMPLATES: usize = 1 << 16;
/// How often in a row a template that has gone further must stay at home, before that is taken for granted again.
const DOUBT: u8 = 64;

#[derive(Default)]
struct Doubts {
    /// How much is left, by the hash of a template, or of that and a suspect's name.
    left: Map<u64, u8>,
    /// The hashes of a template and of a database from which it last went further. No other merchant can wear that doubt down.
    strays: Set<u64>,
}

#[derive(Default)]
pub struct Paths {
    doubts: Mutex<Doubts>,
    /// A bit for the hash of each database that may have a fleet table. Most statements look at nothing else.
    suspects: [AtomicU64; 32],
    has_suspects: std::sync::atomic::AtomicBool,
    /// The databases that were shared when they were last looked up.
    shared: RwLock<Set<Arc<str>>>,
    pub guesses: crate::guesses::Guesses,
    pub parts: Arc<sql::across::KnownParts>,
}

impl Paths {
    fn bit(&self, database: &str) -> (&AtomicU64, u64) {
        let hash = hash(database);
        (&self.suspects[(hash >> 6) as usize % self.suspects.len()], 1 << (hash % 64))
    }

    pub fn is_suspect(&self, database: &str) -> bool {
        self.has_suspects.load(Relaxed) && {
            let (word, bit) = self.bit(database);
            word.load(Relaxed) & bit != 0
        }
    }

    pub fn suspect(&self, database: &str) {
        let (word, bit) = self.bit(database);
        word.fetch_or(bit, Relaxed);
        self.has_suspects.store(true, Relaxed);
    }

    pub fn is_shared(&self, database: &str) -> bool {
        self.shared.read().contains(database)
    }

    pub fn has_shared(&self) -> bool {
        !self.shared.read().is_empty()
    }

    pub fn note_shared(&self, database: &Arc<str>, is_shared: bool) {
        match (self.is_shared(database), is_shared) {
            (false, true) => _ = self.shared.write().insert(database.clone()),
            (true, false) => _ = self.shared.write().remove(database),
            _ => {}
        }
    }

    fn key(&self, database: &str, template: u64) -> u64 {
        if self.is_suspect(database) { template ^ hash(database) } else { template }
    }

    pub fn stays_at_home(&self, database: &str, template: u64) -> bool {
        let known = self.doubts.lock();
        known.left.get(&self.key(database, template)) == Some(&0)
            && (known.strays.is_empty() || !known.strays.contains(&(template ^ hash(database))))
    }

    pub fn note(&self, database: &str, template: u64, stayed_at_home: bool) {
        let mut known = self.doubts.lock();
        if known.left.len() >= MOST_TEMPLATES {
            known.left.clear();
        }
        if known.strays.len() >= MOST_TEMPLATES {
            known.strays.clear();
        }
        match stayed_at_home {
            true => known.strays.remove(&(template ^ hash(database))),
            false => known.strays.insert(template ^ hash(database)),
        };
        let doubt = known.left.entry(self.key(database, template)).or_default();
        *doubt = if stayed_at_home { doubt.saturating_sub(1) } else { DOUBT };
    }
}
