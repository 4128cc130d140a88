//! The named statements that the server holds for one connection, least recently used out first.

use std::{collections::VecDeque, io};

use bytes::BytesMut;
use postgres_protocol::message::frontend;
use rustc_hash::FxHashMap;

/// The default of JDBC; asyncpg and psycopg keep 100, pgx 512.
const CAPACITY: usize = 256;

#[derive(Default)]
pub(super) struct Prepared {
    by_text: FxHashMap<String, Entry>,
    /// Sent to be parsed, and not yet confirmed. An error makes the server skip the rest.
    unparsed: VecDeque<String>,
    uses: u64,
}

struct Entry {
    name: String,
    last_use: u64,
}

impl Prepared {
    /// Closes an eighth of the cache when it is full. Comes first in a pipeline, where no error can
    /// make the server skip it.
    pub fn make_room(&mut self, wanted: usize, output: &mut BytesMut) -> io::Result<()> {
        if self.by_text.len() + wanted <= CAPACITY || self.by_text.is_empty() {
            return Ok(());
        }
        let mut uses: Vec<u64> = self.by_text.values().map(|entry| entry.last_use).collect();
        uses.sort_unstable();
        let cutoff = uses[(CAPACITY / 8).max(wanted).min(uses.len()) - 1];
        let evicted = self.by_text.extract_if(|_, entry| entry.last_use <= cutoff);
        let mut names: Vec<String> = evicted.map(|(_, entry)| entry.name).collect();
        names.sort_unstable();
        names.iter().try_for_each(|name| frontend::close(b'S', name, output))
    }

    /// The statement's name, after a Parse message if it had none.
    pub fn name(&mut self, sql: &str, output: &mut BytesMut) -> io::Result<&str> {
        self.uses += 1;
        if !self.by_text.contains_key(sql) {
            let name = format!("s{}", self.uses);
            frontend::parse(&name, sql, None, output)?;
            self.by_text.insert(sql.into(), Entry { name, last_use: 0 });
            self.unparsed.push_back(sql.into());
        }
        let entry = self.by_text.get_mut(sql).expect("inserted above");
        entry.last_use = self.uses;
        Ok(&entry.name)
    }

    pub fn parsed(&mut self) {
        self.unparsed.pop_front();
    }

    pub fn forget_unparsed(&mut self) {
        for sql in self.unparsed.drain(..) {
            self.by_text.remove(&sql);
        }
    }
}
