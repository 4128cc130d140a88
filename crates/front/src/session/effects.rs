//! Takes into the session what a run has done to it. Answers, failures, commits and procedures all come through here.

use std::sync::Arc;

use sql::{Answer, Effects, steering::Setting};
use values::{Level, Notice};

use super::{Session, portal::PortalId};
use crate::{Backend, wire::Severity};

/// Where the cursors that a statement leaves open are to be kept.
#[derive(Clone, Copy)]
pub struct Place {
    pub portal: PortalId,
    /// The statement's seed, if its answer may be revised.
    pub query: Option<u64>,
}

impl<B: Backend> Session<'_, B> {
    /// Leaves the answer without effects, and returns its notices. Its transaction may have committed, so this cannot fail.
    /// Without a `place`, nobody will fetch from its cursors.
    #[must_use]
    pub(super) fn take_effects(
        &mut self,
        database: &Arc<str>,
        place: Option<Place>,
        answer: &mut Answer,
    ) -> Vec<Notice> {
        self.drew.learn(answer);
        let Some(effects) = answer.effects.take() else { return Vec::new() };
        let Effects {
            notices,
            settings,
            undone_settings,
            cursors,
            subrequests,
            has_defined,
            may_have_deferred,
            // It has been learnt above, since a definition outweighs it.
            drew: _,
            // These say how the run ended, and change nothing.
            pause: _,
            failure: _,
            has_drawn_without_locks: _,
            // The cursor or portal that is yet to get the rows keeps them.
            tables: _,
            missing_keys,
        } = *effects;
        self.block.cursors_heard += u32::from(!cursors.is_empty());
        if let Some(place) = place {
            self.adopt_cursors(database, place, cursors, answer);
        }
        if *database == self.own {
            self.asked.subrequests.extend(subrequests);
            settings.into_iter().for_each(|setting| self.adopt_setting(setting));
        }
        undone_settings.iter().for_each(|name| self.settings.keep_name(name));
        if has_defined {
            self.note_stored_definition(database);
        }
        self.asked.missing_keys = missing_keys;
        self.block.may_have_deferred |= may_have_deferred;
        notices
    }

    /// For an answer that has nothing for a cursor, and tells its client at once.
    pub(super) fn hear(&mut self, answer: &mut Answer) {
        match answer.effects {
            None => self.drew.learn(answer),
            Some(_) => {
                let notices = self.take_effects(&self.own.clone(), None, answer);
                self.tell(&notices);
            }
        }
    }

    /// For those of a failed statement or of a commit. Only the session's own database can make a setting that outlasts either.
    pub(super) fn hear_unanswered(&mut self, effects: Option<Box<Effects>>) {
        if effects.is_some() {
            let mut answer = Answer::counted(sql::Command::Select, 0);
            answer.effects = effects;
            self.hear(&mut answer);
        }
    }

    fn adopt_setting(&mut self, Setting { name, value, is_local }: Setting) {
        let changed = self.settings.change(is_local, |settings| match &value {
            Some(value) => settings.set_from_text(&name, value),
            None => settings.reset(&name, &self.initial),
        });
        if let Err(error) = changed {
            self.closed = Some(error.into());
        }
    }

    /// Sends those that `client_min_messages` lets through.
    pub(super) fn tell(&mut self, notices: &[Notice]) {
        if !notices.is_empty() {
            self.tell_from(self.least_level(), notices);
        }
    }

    pub(super) fn least_level(&self) -> Level {
        let least = self.settings.current.get("client_min_messages").unwrap_or_default().to_uppercase();
        Level::ALL.into_iter().find(|level| least.starts_with(level.name())).unwrap_or(Level::Info)
    }

    pub(super) fn tell_from(&mut self, least: Level, notices: &[Notice]) {
        for notice in notices.iter().filter(|notice| notice.level >= least) {
            self.replies.error(Severity::Notice(notice.level), &notice.report);
        }
    }
}
