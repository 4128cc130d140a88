//! What a transaction has yet to do when it commits.
//!
//! It is a [note](Image::note) on the transaction's private image. So savepoints, replays and rehearsals keep or drop it just as
//! they do the rows, and whoever commits the image finds it there. It is never stored.

use std::sync::Arc;

use pages::Image;

use crate::{
    Arguments, Notifications, Statement,
    asking::{Attention, Sender, Wants},
    feed::Captured,
};

#[derive(Clone, Default)]
pub struct Owed {
    pub notifications: Option<Notifications>,
    /// For the change feed. Its committer logs them with its delta.
    pub rows: Option<Captured>,
    /// The last statement that has deferred a trigger. COMMIT brings no rights, settings or time for one to run with.
    pub(crate) deferred_by: Option<Arc<Statement>>,
}

impl Owed {
    pub fn of(image: &Image) -> Option<&Self> {
        image.note()?.downcast_ref()
    }

    pub fn size_in_bytes(image: &Image) -> usize {
        let Some(Self { notifications, rows, deferred_by: _ }) = Self::of(image) else { return 0 };
        notifications.as_ref().map_or(0, Notifications::size_in_bytes)
            + rows.as_ref().map_or(0, Captured::size_in_bytes)
    }

    pub(crate) fn put_on(self, image: Image) -> Image {
        match self {
            Self { notifications: None, rows: None, deferred_by: None } => image,
            owed => image.with_note(Some(Arc::new(owed))),
        }
    }

    /// The statement that fires the triggers which are still deferred.
    pub(crate) fn last_statement(&self) -> Option<Statement> {
        let deferring = self.deferred_by.as_deref()?;
        Some(Statement {
            template: "SET CONSTRAINTS ALL IMMEDIATE".into(),
            arguments: Arguments::default(),
            seed: !deferring.seed,
            sender: Sender {
                attention: Attention::Ending,
                may_be_asked: deferring.sender.may_be_asked & Wants::OF_STRANGERS,
                client: deferring.sender.client.clone(),
            },
            ..deferring.clone()
        })
    }
}
