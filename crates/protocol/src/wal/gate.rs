//! Handles for waiting until an entry, or a confirmation, is durable.

use std::sync::Arc;

use tokio::sync::SetOnce;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    Durable,
    /// The log ended with this position in flight, so the position may lie before the seal or after it.
    Unknown,
    /// The entry was never sent to the bucket, so it certainly did not take effect.
    NeverSent,
}

/// The durability of one position. The log sets it once, for everyone who waits for that position.
#[derive(Clone, Default)]
pub(crate) struct Fate(Arc<SetOnce<Durability>>);

impl Fate {
    pub fn open(&self, fate: Durability) {
        let _ = self.0.set(fate);
    }

    pub fn gate(&self) -> Gate {
        Gate(Way::Logged(self.clone()))
    }
}

/// Opens when the durability of a position is known. A deferred entry gets its gate before it has a
/// position, and the gate is joined to that position later.
#[derive(Clone)]
pub struct Gate(Way);

#[derive(Clone)]
enum Way {
    Logged(Fate),
    Deferred(Arc<SetOnce<Fate>>),
}

impl Gate {
    pub(crate) fn decided(fate: Durability) -> Self {
        Fate(Arc::new(fate.into())).gate()
    }

    pub(crate) fn deferred() -> Self {
        Self(Way::Deferred(Arc::default()))
    }

    /// Ties a deferred gate to `logged`, so that both open together with the same result.
    pub(crate) fn join(&self, logged: &Gate) {
        let (Way::Deferred(deferred), Way::Logged(fate)) = (&self.0, &logged.0) else {
            unreachable!("a deferred gate joins one of the log's");
        };
        assert!(deferred.set(fate.clone()).is_ok(), "an entry is logged once");
    }

    fn fate(&self) -> Option<&Fate> {
        match &self.0 {
            Way::Logged(fate) => Some(fate),
            Way::Deferred(deferred) => deferred.get(),
        }
    }

    pub fn is_deferred(&self) -> bool {
        self.fate().is_none()
    }

    /// Returns once the entry has been given to the log, or never will be.
    pub async fn logged(&self) {
        if let Way::Deferred(deferred) = &self.0 {
            deferred.wait().await;
        }
    }

    pub async fn wait(&self) -> Durability {
        self.logged().await;
        *self.fate().expect("it has been logged").0.wait().await
    }

    pub fn is_durable(&self) -> bool {
        self.fate().is_some_and(|fate| fate.0.get() == Some(&Durability::Durable))
    }
}
