//! What a statement needs of its session, though its own words do not show it.
//!
//! A trigger may log the client's address, and a function may change a setting. To ready every statement for all such things
//! would slow those that need none. So the engine fails with a [`Question`], and the session runs its transaction again with
//! what was missing. If it is too late for that the client gets the 40001, and its retry is served.

use std::{net::SocketAddr, num::NonZeroU64, sync::Arc};

use serde::{Deserialize, Serialize};
use values::{Result, SqlError, SqlState};

use crate::sqlite::context::Context;

const MESSAGE: &str = "the transaction was not committed: a function or a view needed more of its session";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wants(u8);

bitflags::bitflags! {
    impl Wants: u8 {
        /// A [`Client`].
        const CLIENT = 1;
        /// How the owners of its database's views and functions stand now.
        const LENDERS = 2;
        /// All settings, what the session has drawn from sequences, and a long query's text.
        const SESSION = 4;
        /// [`Attention::Awaited`].
        const ATTENTION = 8;
        /// A hold for temporary tables.
        const TEMPORARY = 16;
    }
}

impl Wants {
    /// All that a database may ask of a session that connected to another. That session serves other merchants too.
    pub const OF_STRANGERS: Self = Self::CLIENT.union(Self::LENDERS);
}

/// What a statement's session has told the engine, and what more it can.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sender {
    pub client: Option<Arc<Client>>,
    pub attention: Attention,
    pub may_be_asked: Wants,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Client {
    pub numbers: Numbers,
    pub address: Option<SocketAddr>,
    pub application: String,
    /// `current_query()`, unless it is long.
    pub query: Option<Arc<str>>,
}

/// They travel as one integer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
pub struct Numbers {
    pub process: u32,
    pub transaction: Option<NonZeroU64>,
}

impl From<u128> for Numbers {
    fn from(both: u128) -> Self {
        Self { process: both as u32, transaction: NonZeroU64::new((both >> u32::BITS) as u64) }
    }
}

impl From<Numbers> for u128 {
    fn from(Numbers { process, transaction }: Numbers) -> Self {
        Self::from(transaction.map_or(0, NonZeroU64::get)) << u32::BITS | Self::from(process)
    }
}

/// How much a statement may leave its session to do. A session runs ahead, and what it has read since would miss that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Attention {
    #[default]
    None,
    /// Nothing, but its transaction ends with it, and so does a SET LOCAL.
    Ending,
    /// The session has read nothing since, and takes on the settings that it changes.
    Last,
    /// The session waits for its answer, and also runs its errands.
    Awaited,
}

impl Sender {
    pub(crate) fn size_in_bytes(&self) -> usize {
        self.client.as_ref().and_then(|it| it.query.as_ref()).map_or(0, |query| query.len())
    }
}

pub struct Question {
    pub wants: Wants,
    /// The [hash](Question::hash) of the template of the statement that asks.
    pub template: u64,
    pub database: String,
}

impl Question {
    pub fn hash(template: &str) -> u64 {
        xxhash_rust::xxh3::xxh3_64(template.as_bytes())
    }

    pub fn in_error(error: &SqlError) -> Option<Self> {
        let detail = error.details.as_ref().filter(|_| is_question(error))?.detail.as_ref()?;
        let mut parts = detail.splitn(3, ' ');
        let (wants, template) = (Wants(parts.next()?.parse().ok()?), parts.next()?.parse().ok()?);
        Some(Self { wants, template, database: parts.next()?.into() })
    }
}

pub(crate) fn is_question(error: &SqlError) -> bool {
    error.state == SqlState::RETRY && error.message == MESSAGE
}

/// Says who asks, if the error is a question. RAISE can spell one too, but not for another database.
pub(crate) fn sign(mut error: SqlError, statement: &crate::Statement, database: &str) -> SqlError {
    if is_question(&error) {
        let detail = &mut error.details.get_or_insert_default().detail;
        let wants = Wants(detail.as_ref().and_then(|it| it.parse().ok()).unwrap_or(0))
            & statement.sender.may_be_asked;
        *detail = Some(format!("{} {} {database}", wants.0, Question::hash(&statement.template)));
    }
    error
}

impl Context {
    /// Returns only if the session cannot give this, or has already.
    pub fn ask(&self, wants: Wants) -> Result<()> {
        if !self.sender.may_be_asked.contains(wants) {
            return Ok(());
        }
        Err(SqlError::new(SqlState::RETRY, MESSAGE)
            .with_detail(wants.0.to_string())
            .with_hint("Run it again."))
    }

    pub fn client(&self) -> Result<&Client> {
        self.sender.client.as_deref().map_or_else(
            || self.ask(Wants::CLIENT).and_then(|()| syntax::refuse("asking about the client in this place")),
            Ok,
        )
    }
}
