//! Waiting for an entry, or a confirmation, to become durable.

use std::sync::Arc;

use tokio::sync::SetOnce;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    Durable,
    /// The log ended with this position in flight. It may be before the seal or after it.
    Unknown,
    NeverSent,
}

/// The fate of one position, which the log decides for everyone who waits for it.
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

/// Opens when a position's fate is known. An entry that is deferred has a gate before it has a position.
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

    /// Makes a deferred gate open with `logged`.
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
