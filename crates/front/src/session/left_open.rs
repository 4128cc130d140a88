//! Cursors that stored code has left open.
//!
//! A session that connected to one database may run the code of others, which are *strangers* to it and to each other. Their
//! cursors must not pass for anyone else's, nor take anyone's room. So a session keeps them only from a statement whose own
//! words call the code, counts them apart, and lets its client take their names.

use std::sync::Arc;

use sql::{Answer, scan::Declaration, steering::LeftOpen};

use super::{Session, cursor::Cursor, effects::Place, view::Reading};
use crate::Backend;

#[derive(Clone, PartialEq, Eq)]
pub enum Opener {
    Client,
    OwnCode,
    Stranger(Arc<str>),
}

impl Opener {
    pub fn is_stranger(&self) -> bool {
        matches!(self, Self::Stranger(_))
    }
}

impl<B: Backend> Session<'_, B> {
    /// Keeps them as far as there is room. Their transaction may have committed, so this cannot fail. Where two cursors have
    /// one name and the client may mean either, both stay, and FETCH is refused.
    pub(super) fn adopt_cursors(
        &mut self,
        database: &Arc<str>,
        Place { portal, query }: Place,
        cursors: Vec<LeftOpen>,
        answer: &Answer,
    ) {
        let opener = if *database == self.own { Opener::OwnCode } else { Opener::Stranger(database.clone()) };
        let mut ids = portal.reserved();
        for LeftOpen { name, mut rows, mut position } in cursors {
            let is_namesake = |cursor: &Cursor| cursor.declaration.name == name;
            // That release does not tell stored code which names are taken, and lets it take its own again.
            if sql::format13::is_active() {
                self.portals.cursors.retain(|it| !(is_namesake(it) && it.opener == opener));
            }
            let namesakes = Vec::from_iter(self.portals.cursors.iter().filter(|it| is_namesake(it)));
            let is_shown =
                || answer.rows().flat_map(|row| row.fields()).any(|it| it == Some(name.as_bytes()));
            let is_kept = match namesakes[..] {
                [] => self.portals.has_room_for(&opener),
                [other] => other.opener.is_stranger() || !opener.is_stranger() || is_shown(),
                _ => false,
            };
            if !namesakes.is_empty() {
                (rows, position) = (rows.emptied(), 0);
            }
            if is_kept
                && self.portals.find(&name).is_none()
                && let Some(id) = ids.next()
            {
                self.show_origins(database, &mut rows);
                let declaration =
                    Declaration { name, scrolls: None, outlasts_transaction: false, locks_rows: false };
                let reading = Reading::of(database, &rows);
                rows.effects = None;
                let mut cursor = Cursor::new(id, declaration, rows);
                (cursor.opener, cursor.position, cursor.reading) = (opener.clone(), position, reading);
                query.inspect(|&query| self.note_left_open(query, &cursor));
                self.portals.cursors.push(cursor);
            }
        }
    }
}
