//! Taking back a ParseComplete or a BindComplete.
//!
//! A statement that is parsed, bound and executed at once makes one trip to its owner, so the session answers the first
//! two messages before anyone has looked at the statement. PostgreSQL sends an error in place of the answer to the
//! message that failed, and drivers go by that: it tells them whether the statement exists, and whether to prepare it
//! again. So each error says which [`Phase`] it belongs to, and the answers from there on are taken back unsent.

use sql::scan::Scanned;
use values::{Phase, SqlError, SqlState};

use super::{Session, portal::PortalId, prepared::Prepared};
use crate::{Backend, wire::Frame};

/// What the latest messages were told on trust. They follow each other directly, and concern one statement.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum Presumed {
    #[default]
    Nothing,
    /// The next message binds the statement.
    Parsed,
    Bound {
        portal: PortalId,
        is_parsed_too: bool,
        /// Of the replies to a Describe that came next.
        described_bytes: u32,
    },
}

impl Presumed {
    pub fn portal(self) -> Option<PortalId> {
        if let Self::Bound { portal, .. } = self { Some(portal) } else { None }
    }

    pub fn described_in(self, bytes: usize) -> Self {
        match self {
            Self::Bound { portal, is_parsed_too, described_bytes: 0 } => {
                Self::Bound { portal, is_parsed_too, described_bytes: bytes as u32 }
            }
            _ => Self::Nothing,
        }
    }
}

/// PostgreSQL looks only at the grammar of a definition before it runs it.
pub fn phase_of(error: &SqlError, prepared: &Prepared) -> Phase {
    match &prepared.statement {
        Some(Scanned::Query(query)) if !query.may_change_schema || is_ungrammatical(error) => error.phase(),
        _ => Phase::Execute,
    }
}

pub fn is_ungrammatical(error: &SqlError) -> bool {
    error.state == SqlState::SYNTAX_ERROR && error.message.starts_with("syntax error")
}

impl<B: Backend> Session<'_, B> {
    /// Undoes the messages that `error` shows to have failed, or to have come after the one that did.
    pub(super) fn take_back(&mut self, error: &SqlError) {
        let (presumed, failed) = (std::mem::take(&mut self.position.presumed), self.pending.failed.take());
        let Presumed::Bound { portal, is_parsed_too, described_bytes } = presumed else { return };
        let Some(prepared) = failed.or_else(|| Some(self.portals.with_id(portal)?.prepared.clone())) else {
            return;
        };
        let phase = phase_of(error, &prepared);
        if phase != Phase::Execute
            && self.replies.retract(b'2', Frame::HEADER_BYTES + described_bytes as usize)
            && phase == Phase::Parse
            && is_parsed_too
            && self.replies.retract(b'1', Frame::HEADER_BYTES)
        {
            self.statements.forget(&prepared);
            self.pending.left_untyped = None;
        }
    }
}
