//! What a transaction has yet to do when it commits.
//!
//! It is a [note](Image::note) on the transaction's private image. So savepoints, replays and rehearsals keep or drop it just as
//! they do the rows, and whoever commits the image finds it there. It is never stored.

use std::sync::Arc;

use pages::Image;

use crate::{
    Answer, Arguments, DatabaseId, Effect, Notifications, Reached, Settings, Statement,
    asking::{Attention, Client, Sender, Wants},
    database::COMMIT,
    feed::{Captured, Event},
    format13,
    steering::Setting,
};

const FIRING: &str = "SET CONSTRAINTS ALL IMMEDIATE -- by COMMIT";

impl Statement {
    /// Whether it is the one that fires the triggers which are still deferred. Unlike a client's, it changes no mode.
    pub(crate) fn is_by_commit(&self) -> bool {
        *self.template == *FIRING
    }

    /// Brings the session as it is at COMMIT, for deferred triggers. It cannot fail. With [`Attention::Last`], the session has
    /// yet to hear what the statement before it sets.
    pub fn commit(settings: Option<Arc<Settings>>, client: Arc<Client>) -> Self {
        let own = Self::new(format13::template_of_commit().into(), Arguments::default(), Effect::Read);
        Self { settings, sender: Sender { client: Some(client), ..Sender::default() }, ..own }
    }

    pub(crate) fn is_commit(&self) -> bool {
        *self.template == *COMMIT || format13::passes_for_commit(self)
    }
}

impl Settings {
    /// These, with all that a client sets for stored code taken from later ones.
    pub fn changed_to(&self, later: &Self) -> Self {
        let Self {
            user,
            time_zone,
            date_order,
            iso_intervals,
            search_path,
            own,
            wants_every_row,
            temporary,
            ..
        } = later.clone();
        Self {
            user,
            time_zone,
            date_order,
            iso_intervals,
            search_path,
            own,
            wants_every_row,
            temporary,
            ..self.clone()
        }
    }
}

#[derive(Clone, Default)]
pub struct Owed {
    pub notifications: Option<Notifications>,
    /// The database that it has dropped since it first notified, and the size of its notifications then.
    pub(crate) notified_in: Option<(DatabaseId, usize)>,
    /// For the change feed. Its committer logs them with its delta.
    pub rows: Option<Captured>,
    /// The last statement that has deferred a trigger. COMMIT brings no rights or time for one to run with.
    pub(crate) deferred_by: Option<Arc<Statement>>,
    /// What those statements have [named](crate::rights::Reach::named).
    pub(crate) named: std::collections::BTreeSet<catalog::Id>,
    /// What stored code has set since that statement began.
    pub(crate) set_since: Vec<Setting>,
    pub(crate) new_rows: crate::locks::NewRows,
    pub footprint: crate::locks::Footprint,
    /// How far `clock_timestamp()` has come, so that it does not matter which statements run together.
    pub(crate) clock: i64,
    pub(crate) left_open: crate::view::Unheard,
}

impl Owed {
    pub fn of(image: &Image) -> Option<&Self> {
        image.note()?.downcast_ref()
    }

    pub fn size_in_bytes(image: &Image) -> usize {
        let Some(Self { notifications, rows, footprint, .. }) = Self::of(image) else { return 0 };
        notifications.as_ref().map_or(0, Notifications::size_in_bytes)
            + rows.as_ref().map_or(0, Captured::size_in_bytes)
            + footprint.size_in_bytes()
    }

    /// The image `after` a statement that may have dropped the database, with what its transaction had to send `before` that.
    pub(crate) fn past_a_drop(before: &Image, after: Image, captures_all: bool) -> values::Result<Image> {
        if before.is_empty() || !after.is_empty() {
            return Ok(after);
        }
        let Self { rows, notifications, notified_in, .. } = Self::of(before).cloned().unwrap_or_default();
        let mut rows = rows.filter(|_| captures_all);
        if captures_all {
            if crate::is_condemned(before) { Event::DroppedDamaged } else { Event::Dropped }
                .note(&mut rows)?;
        }
        let notified_in =
            notified_in.or(notifications.as_ref().map(|it| (DatabaseId::of(before), it.size_in_bytes())));
        Ok(Self { rows, notifications, notified_in, ..Self::default() }.put_on(after))
    }

    /// With the database whose readers may hear them. If they come from two, that takes the right to read all.
    pub fn notified(image: &Image) -> Option<(DatabaseId, Vec<crate::Notification>)> {
        let owed = Self::of(image)?;
        let notifications = owed.notifications.as_ref()?;
        let database = match owed.notified_in {
            None => DatabaseId::of(image),
            Some((dropped, bytes)) if bytes == notifications.size_in_bytes() => dropped,
            Some(_) => DatabaseId::NONE,
        };
        Some((database, notifications.to_vec()))
    }

    pub(crate) fn is_nothing(&self) -> bool {
        matches!(self, Self { notifications: None, rows: None, deferred_by: None, clock: 0, .. })
            && self.left_open.is_empty()
            && self.new_rows.is_empty()
            && self.footprint.is_empty()
    }

    pub(crate) fn put_on(self, image: Image) -> Image {
        if self.is_nothing() { image } else { image.with_note(Some(Arc::new(self))) }
    }

    pub(crate) fn note_settings(&mut self, settings: &[Setting]) {
        if self.deferred_by.is_some() {
            self.set_since.retain(|old| settings.iter().all(|new| new.name != old.name));
            self.set_since.extend_from_slice(settings);
        }
    }

    /// Takes on [`Statement::commit`]. `previous` answered the statement before that one.
    pub(crate) fn take_view_of_commit(image: Image, late: &Statement, previous: Option<&Answer>) -> Image {
        let Some(mut owed) = Self::of(&image).filter(|owed| owed.deferred_by.is_some()).cloned() else {
            return image;
        };
        if let Some(deferring) = owed.deferred_by.as_mut().map(Arc::make_mut) {
            let [old, new] = [&deferring.settings, &late.settings].map(|it| it.clone().unwrap_or_default());
            deferring.settings = Some(old.changed_to(&new).into());
            (deferring.role, deferring.privileges) = (late.role.clone(), late.privileges);
            (deferring.elapsed, deferring.read_only) = (late.elapsed, late.read_only);
            deferring.naming.session = late.naming.session.clone().or(deferring.naming.session.take());
            if let Some(merchants) = late.sender.merchants() {
                deferring.tell_of_merchants(merchants.clone());
            }
            if let (Some(old), Some(new)) = (&mut deferring.sender.client, &late.sender.client) {
                let query = new.query.clone().or_else(|| old.query.clone());
                *old = Client { application: new.application.clone(), query, ..**old }.into();
            }
        }
        let unheard = previous.filter(|_| late.sender.attention == Attention::Last);
        owed.set_since = unheard.map(|it| it.effects().settings.clone()).unwrap_or_default();
        owed.put_on(image)
    }

    /// What a statement lacks of the settings. Only one that no session has sent lacks any.
    pub(crate) fn missed_by(&self, statement: &Statement) -> Vec<Setting> {
        if statement.is_by_commit() { self.set_since.clone() } else { Vec::new() }
    }

    /// The statement that fires the triggers which are still deferred. `answers` are those of this run.
    pub(crate) fn last_statement(&self, answers: &[Answer]) -> Option<Statement> {
        let mut deferring = self.deferred_by.as_deref()?.clone();
        // A statement that is its whole transaction is followed by no view of COMMIT.
        if let ([only], Some(drew)) =
            (answers, deferring.naming.session.as_mut().and_then(|it| it.drew.as_mut()))
        {
            drew.learn(only);
        }
        // A session reads nothing beyond a COMMIT until that is answered.
        let is_heard = deferring.naming.reached == Reached::ByConnection && !format13::is_active();
        Some(Statement {
            template: FIRING.into(),
            arguments: Arguments::default(),
            seed: !deferring.seed,
            sender: Sender {
                attention: if is_heard { Attention::Last } else { Attention::Ending },
                may_be_asked: deferring.sender.may_be_asked
                    & (Wants::OF_STRANGERS | if is_heard { Wants::SESSION } else { Wants::empty() }),
                client: deferring.sender.client.clone(),
                view: (deferring.sender.merchants().cloned())
                    .map(|all| Arc::new(crate::View { merchants: Some(all), ..Default::default() })),
                ..Sender::default()
            },
            ..deferring
        })
    }
}
