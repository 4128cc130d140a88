//! On `postgres`, the channel `a.b` means `b` of the database `a`. If the role could hear no such database, it means `a.b` of each.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use host::Instant;
use values::Result;

use crate::{Backend, Interest};

/// A merchant may be created after its listener has begun.
const ASK_EVERY: Duration = Duration::from_secs(2);

/// For each such channel, when it last named no database. `None` once it has named one, which it then does for good.
#[derive(Default)]
pub struct Dotted(BTreeMap<Arc<str>, Option<Instant>>);

impl Dotted {
    pub async fn names_a_database(
        &mut self,
        backend: &mut impl Backend,
        interest: &Interest,
        channel: &str,
        now: Instant,
    ) -> Result<bool> {
        match self.0.get(channel) {
            _ if !channel.contains('.') => return Ok(false),
            Some(None) => return Ok(true),
            Some(Some(asked_at)) if now - *asked_at < ASK_EVERY => return Ok(false),
            _ => {}
        }
        let mut exists = false;
        for name in channel.match_indices('.').map(|(at, _)| &channel[..at]) {
            exists = exists || !name.is_empty() && interest.covers(name) && backend.exists(name).await?;
        }
        self.0.insert(channel.into(), (!exists).then_some(now));
        Ok(exists)
    }

    pub fn keep_only(&mut self, interest: &Interest) {
        self.0.retain(|channel, _| interest.channels.contains(channel));
    }
}
