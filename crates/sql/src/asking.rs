//! What a statement needs of its session, though its own words do not show it.
//!
//! A trigger may log the client's address, and a function may change a setting. To ready every statement for all such things
//! would slow those that need none. So the run [stops](crate::Stop::Asks) with a [`Question`] and keeps nothing, and the session
//! sends the unanswered statements again with what was missing.

use std::{net::SocketAddr, num::NonZeroU64, sync::Arc};

use serde::{Deserialize, Serialize};
pub use values::{Question, Wants};
use values::{Result, SqlError};

use crate::{View, across::Neighbours, sqlite::context::Context};

/// What a statement's session has told the engine, and what more it can.
#[derive(Clone, Debug, Default)]
pub struct Sender {
    pub client: Option<Arc<Client>>,
    pub attention: Attention,
    pub may_be_asked: Wants,
    /// The session sends a [`View`] unless that is blank. None does in format 13.
    pub sends_views: bool,
    pub view: Option<Arc<View>>,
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
    /// The session waits for its answer, and also runs its subrequests.
    Awaited,
}

impl Sender {
    /// `None` if the session does not say.
    pub(crate) fn view(&self) -> Option<&View> {
        self.sends_views.then(|| self.view.as_deref().unwrap_or(View::blank()))
    }

    pub fn neighbours(&self) -> Option<&Arc<Neighbours>> {
        self.view.as_ref()?.neighbours.as_ref()
    }

    pub fn merchants(&self) -> Option<&Arc<[crate::Actor]>> {
        self.view.as_ref()?.merchants.as_ref()
    }

    pub(crate) fn size_in_bytes(&self) -> usize {
        self.client.as_ref().and_then(|it| it.query.as_ref()).map_or(0, |query| query.len())
            + self.view.as_deref().map_or(0, View::size_in_bytes)
    }
}

/// For [`Question::template`].
pub fn hash(template: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(template.as_bytes())
}

/// Says who asks, if the error is a question.
pub(crate) fn sign(mut error: SqlError, statement: &crate::Statement, database: &str) -> SqlError {
    if let Some(question) = error.details.as_mut().and_then(|it| it.question.as_mut()) {
        (question.template, question.database) = (hash(&statement.template), database.into());
        crate::format13::spell_question(&mut error);
    }
    error
}

/// It passes for an error until it has left the stored code, where no handler catches it.
pub(crate) fn question(wants: Wants) -> SqlError {
    Question { wants, ..Question::default() }.into()
}

impl Context {
    /// Returns only if the session cannot give this, or has already.
    pub fn ask(&self, wants: Wants) -> Result<()> {
        if !self.sender.may_be_asked.contains(wants) {
            return Ok(());
        }
        Err(question(wants))
    }

    pub fn client(&self) -> Result<&Client> {
        self.sender.client.as_deref().map_or_else(
            || self.ask(Wants::CLIENT).and_then(|()| syntax::refuse("asking about the client in this place")),
            Ok,
        )
    }
}
