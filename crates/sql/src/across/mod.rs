//! A statement that reads several databases.
//!
//! It still runs on one, its *home*. Its session splits it into ordinary statements: a *part* for each table of another
//! database, and the *rest*, which gets the parts' rows as arguments. For
//!
//! ```sql
//! UPDATE m1.invoices i SET tax = cents * rate FROM reference.rates r WHERE r.region = i.region AND r.year = $1
//! ```
//!
//! the part is `SELECT region, rate, year FROM reference.rates WHERE year = $1`, and the rest is the same UPDATE with
//! `pg_brought_1.rates` in the table's place. Each is scanned, authorised and run as if the client had sent it.
//!
//! The rest keeps every condition. So a part may bring too much, and need only bring all that could matter.
//!
//! | Module | Does |
//! |---|---|
//! | `header` | Asks a database what its tables look like, and holds the transaction to the answer |
//! | `tables` | Asks the parser where the statement names its tables |
//! | `split` | Finds each table's database and the home, and writes the parts and the rest |
//! | `columns`, `filters` | Say which columns and which rows a part must bring |
//! | `reduce` | Moves aggregates and limits into a part |
//! | `part`, `known` | Write a part down, and keep it for the next such statement |
//! | `fleet` | Makes one table of many databases' |
//! | `shared` | Marks a database as shared, and a rest as having gone by a copy of it |
//! | `keys`, `referring` | Keep a foreign key to another database, and declare one |
//! | `neighbours`, `visible` | Let the catalogs, and a name that finds nothing, go by the whole search path |
//! | `rows` | Packs those rows, and unpacks them at home |

mod columns;
mod filters;
pub(crate) mod fleet;
pub(crate) mod header;
pub(crate) mod keys;
mod known;
mod neighbours;
mod part;
mod reduce;
mod referring;
pub(crate) mod rows;
pub(crate) mod shared;
mod split;
mod tables;
mod visible;

pub use fleet::Gather;
pub use header::{Attribute, Header, is_of_look_up};
pub use keys::{KeyWork, MissingKeys, Referenced, keys_may_cross, was_not_fetched};
pub use known::KnownParts;
pub use neighbours::{Kind, Listing, Neighbours};
pub use part::{Excerpt, OfFleet, Part};
pub use referring::{Reference, Referring};
pub use rows::{MAX_BROUGHT_BYTES, brings_too_much};
pub use shared::{CopyRead, MAX_SHARED_BYTES, SHARED};
pub use split::{LookUp, Place, Split, Spread};
pub(crate) use visible::may_test_path;
pub use visible::{Sight, spans_path};

/// How the schemas begin that stand for brought rows. Only the session's own text has them.
pub(crate) const BROUGHT: &str = "pg_brought_";

/// The number in such a schema's name.
pub(crate) fn number_in(schema: &str) -> Option<usize> {
    schema.strip_prefix(BROUGHT)?.parse().ok()
}
