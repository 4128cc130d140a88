//! The transactions and joint snapshots on this node for which owners may be keeping [pins](crate::shard::pins).

use std::sync::Arc;

use host::Set;
use parking_lot::Mutex;
use protocol::IncarnationId;

use super::plan::{Claim, Token};

#[derive(Clone, Default)]
pub struct Claims(Arc<Mutex<Set<Token>>>);

/// Must be made before any pin that names it. Once it is dropped, those pins go.
pub struct OpenClaim {
    claims: Claims,
    token: Token,
}

impl Claims {
    pub fn open(&self, token: Token) -> OpenClaim {
        self.0.lock().insert(token);
        OpenClaim { claims: self.clone(), token }
    }

    pub fn ended_among(&self, mut tokens: Vec<Token>) -> Vec<Token> {
        let open = self.0.lock();
        tokens.retain(|token| !open.contains(token));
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
