//! What a statement may know of replication slots, and ask of them. Its session keeps them, and makes each call.

use catalog::publication::Publication;
use parking_lot::Mutex;
use values::{Result, SqlError, Type, Value, fail};

use super::Lsn;

const MAX_CALLS: usize = 1000;

/// A row of `pg_replication_slots`.
#[derive(Debug)]
pub struct ListedSlot {
    pub database: String,
    pub name: String,
    pub is_temporary: bool,
    /// The session that is using it.
    pub process: Option<u32>,
    pub confirmed: Lsn,
    pub is_lost: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum SlotCall {
    Present,
    Snapshot,
    Create {
        slot: String,
        plugin: String,
        is_temporary: bool,
    },
    Drop(String),
    Advance(String, Lsn),
    Read {
        slot: String,
        up_to: Option<Lsn>,
        most: Option<usize>,
        options: Vec<(String, String)>,
        confirms: bool,
    },
}

#[derive(Debug, Default)]
pub struct Slots {
    pub listed: Vec<ListedSlot>,
    /// The statement runs again after each call, and then finds its rows here.
    pub made: Mutex<Vec<(SlotCall, Vec<Vec<Value>>)>>,
    pub next: Mutex<Option<SlotCall>>,
}

impl Slots {
    pub fn used_again() -> SqlError {
        let what = "using a replication slot again in the statement that has fetched its changes";
        SqlError::unsupported(what, "Use a statement for each call.")
    }

    pub(crate) fn call(&self, call: SlotCall) -> Result<Vec<Vec<Value>>> {
        let made = self.made.lock();
        if let Some((_, rows)) = made.iter().find(|(own, _)| *own == call) {
            return Ok(rows.clone());
        } else if made.len() == MAX_CALLS {
            fail!(LIMIT_EXCEEDED, "a statement may use replication slots at most {MAX_CALLS} times");
        }
        *self.next.lock() = Some(call);
        fail!(INTERNAL, "the session has yet to make this call")
    }
}

/// Reads the text of `bucketbound_publications()`.
pub fn decode_publications(text: &str) -> Result<Vec<Publication>> {
    match postcard::from_bytes(Type::Bytea.parse_text(text, &Default::default())?.bytes()) {
        Ok(publications) => Ok(publications),
        Err(error) => fail!(INTERNAL, "the publications cannot be read: {error}"),
    }
}
