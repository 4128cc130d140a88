//! The transactions and joint snapshots on this node for which owners may be keeping [pins](crate::shard::pins).

use std::sync::Arc;

use host::Map;
use parking_lot::Mutex;
use protocol::IncarnationId;

use super::plan::{Claim, Token};

/// With each, whether an owner has just said that it is at work.
#[derive(Clone, Default)]
pub struct Claims(Arc<Mutex<Map<Token, bool>>>);

/// Must be made before any pin that names it. Once it is dropped, those pins go.
pub struct OpenClaim {
    claims: Claims,
    token: Token,
}

impl Claims {
    pub fn open(&self, token: Token) -> OpenClaim {
        self.0.lock().insert(token, false);
        OpenClaim { claims: self.clone(), token }
    }

    pub fn note_work(&self, token: Token) {
        self.0.lock().entry(token).and_modify(|is_at_work| *is_at_work = true);
    }

    /// Whether work has been noted since this was last asked.
    pub fn has_worked(&self, token: Token) -> bool {
        self.0.lock().get_mut(&token).is_some_and(std::mem::take)
    }

    pub fn ended_among(&self, mut tokens: Vec<Token>) -> Vec<Token> {
        let open = self.0.lock();
        tokens.retain(|token| !open.contains_key(token));
        tokens
    }
}

impl OpenClaim {
    /// `node` is our present incarnation.
    pub fn of(&self, node: IncarnationId) -> Claim {
        Claim { node, token: self.token }
    }
}

impl Drop for OpenClaim {
    fn drop(&mut self) {
        self.claims.0.lock().remove(&self.token);
    }
}
