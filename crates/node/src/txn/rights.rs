//! Comparing the rights of a snapshot with those of the present, for a reader that is [held to](sql::RightsChange) both.

use std::sync::Arc;

use front::Terms;
use pages::Image;
use protocol::Tip;
use sql::{Engine, RightsChange, Statement, schema_fingerprint};

use crate::{
    proof::Prover,
    rpc::refusal::Refusal,
    shard::{
        run::{Effort, Runner},
        state::Shard,
    },
};

pub struct Reader<'a> {
    pub terms: &'a Terms,
    /// Those that have not been answered yet.
    pub statements: &'a [Statement],
    /// For reading its snapshot.
    pub effort: Effort,
}

impl Reader<'_> {
    /// `None` if nothing has changed that could bind it.
    pub async fn change(
        self,
        runner: &Runner,
        prover: &Prover,
        shard: &Shard,
        snapshot: &Image,
        present: &Tip<Image>,
    ) -> Result<Option<Arc<RightsChange>>, Refusal> {
        let Self { terms, statements, effort } = self;
        let is_gone = |image: &Image| image.is_empty() || sql::is_condemned(image);
        if is_gone(snapshot) || is_gone(&present.state) || snapshot.identity() != present.state.identity() {
            return Ok(None);
        }
        let read = async |image, mut effort| {
            Ok::<_, Refusal>(runner.inspect(shard, image, terms, &mut effort, Engine::permissions).await??)
        };
        let is_redefined = schema_fingerprint(snapshot) != schema_fingerprint(&present.state);
        let now = read(&present.state, Effort::default()).await?;
        if !is_redefined && !now.has_rights() {
            return Ok(None);
        }
        let then = read(snapshot, effort).await?;
        if !is_redefined && now.has_rights_of(&then) {
            return Ok(None);
        }
        // No error may come from a revoke that is then aborted. The change has most often settled long ago.
        let settled = shard.settled();
        let is_same = schema_fingerprint(&settled.state) == schema_fingerprint(&present.state);
        if !is_same || !read(&settled.state, Effort::default()).await?.has_rights_of(&now) {
            prover.settle(prover.ticket(present, terms.reads), false).await?;
        }
        Ok(Some(Arc::new(RightsChange::new(then, now, statements))))
    }
}
