//! A connection's prepared statements, found without reading their text.

use std::{
    cell::{Cell, RefCell},
    fmt,
    ops::{Deref, DerefMut},
    sync::Arc,
};

use host::Map;
use rusqlite::{PrepFlags, Statement};

/// At a few KiB each.
const MOST_KEPT: usize = 256;

/// SQL that is run often. It is hashed once, when it is made.
#[derive(Clone, Debug)]
pub struct Text {
    hash: u64,
    sql: Arc<str>,
}

impl Text {
    pub fn new(sql: &str) -> Self {
        Self { hash: xxhash_rust::xxh3::xxh3_64(sql.as_bytes()), sql: sql.into() }
    }
}

impl Deref for Text {
    type Target = str;

    fn deref(&self) -> &str {
        &self.sql
    }
}

impl fmt::Display for Text {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(self)
    }
}

struct Kept<'c> {
    statement: Statement<'c>,
    text: Text,
    last_use: u64,
}

/// Those that are not in use. It must be dropped before their connection is.
#[derive(Default)]
pub struct Idle {
    by_hash: RefCell<Map<u64, Option<Box<Kept<'static>>>>>,
    uses: Cell<u64>,
}

impl Idle {
    /// # Safety
    /// `sqlite` must be the same in every call, stay where it is, and outlive `self`.
    pub unsafe fn take<'c>(
        &'c self,
        sqlite: &'c rusqlite::Connection,
        text: &Text,
    ) -> rusqlite::Result<Prepared<'c>> {
        let is_it =
            |kept: &mut Box<Kept>| Arc::ptr_eq(&kept.text.sql, &text.sql) || kept.text.sql == text.sql;
        let found = self.by_hash.borrow_mut().get_mut(&text.hash).and_then(|slot| slot.take_if(is_it));
        let kept = match found {
            Some(kept) => kept,
            None => {
                let statement = sqlite.prepare_with_flags(text, PrepFlags::SQLITE_PREPARE_PERSISTENT)?;
                Box::new(Kept { statement, text: text.clone(), last_use: 0 })
            }
        };
        Ok(Prepared { kept: Some(kept), home: self })
    }

    fn put_back(&self, mut kept: Box<Kept<'static>>) {
        let slots = &mut *self.by_hash.borrow_mut();
        kept.last_use = self.uses.replace(self.uses.get() + 1);
        slots.insert(kept.text.hash, Some(kept));
        while slots.len() > MOST_KEPT {
            let oldest = slots.iter().min_by_key(|(_, slot)| slot.as_ref().map(|kept| kept.last_use));
            let oldest = *oldest.expect("there are too many").0;
            slots.remove(&oldest);
        }
    }

    pub fn clear(&self) {
        self.by_hash.borrow_mut().clear();
    }
}

/// A statement in use. Another use of the same text meanwhile gets one of its own.
pub struct Prepared<'c> {
    kept: Option<Box<Kept<'c>>>,
    home: &'c Idle,
}

impl<'c> Deref for Prepared<'c> {
    type Target = Statement<'c>;

    #[inline]
    fn deref(&self) -> &Statement<'c> {
        &self.kept.as_ref().expect("it is there until the drop").statement
    }
}

impl DerefMut for Prepared<'_> {
    #[inline]
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.kept.as_mut().expect("it is there until the drop").statement
    }
}

impl Drop for Prepared<'_> {
    fn drop(&mut self) {
        let Some(mut kept) = self.kept.take() else { return };
        kept.statement.clear_bindings();
        // SAFETY: it borrows only its connection, which outlives its home.
        self.home.put_back(unsafe { std::mem::transmute::<Box<Kept<'_>>, Box<Kept<'static>>>(kept) });
    }
}
