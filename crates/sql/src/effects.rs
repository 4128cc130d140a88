//! What a run does to its session, beside the rows that it gives. A statement that fails has effects too, and so has COMMIT.

use bytes::Bytes;
use values::{Notice, SqlError};

use crate::{
    CurrentValues,
    steering::{Awaited, LeftOpen, Setting, Subrequest},
};

crate::tagged! {
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub struct Effects {
        /// For the client to hear before the answer. Those of a failure come with its error.
        pub notices: Vec<Notice>,
        /// What it has drawn from sequences. After a failure, `None` says that this is not known.
        pub drew: Option<CurrentValues>,
        pub settings: Vec<Setting>,
        /// Stored code has made these new settings, and that was undone. So they are empty, and no longer unknown.
        pub undone_settings: Vec<String>,
        pub cursors: Vec<LeftOpen>,
        pub subrequests: Vec<Subrequest>,
        /// If its procedure has not ended: what that waits for, and its frame.
        pub pause: Option<(Awaited, Bytes)>,
        /// Its stored code has defined or truncated something.
        pub has_defined: bool,
        /// Triggers may be waiting for COMMIT, and must then be told how the session stands.
        pub may_have_deferred: bool,
        /// The error of a [step that has failed](crate::Flow::Failed).
        pub failure: Option<Box<SqlError>>,
        /// For a query that [stays open](crate::View::stays_open), the tables that it reads. A replay need not find the same.
        pub tables: Vec<catalog::Id>,
        /// If it was [asked for](crate::across::KeyWork::ListMissing). A replay need not find the same.
        pub missing_keys: Vec<crate::across::MissingKeys>,
        /// A step has drawn [without locking](crate::Statement::draw_without_locks) the rows that its transaction had changed.
        /// A replay need not find the same.
        pub has_drawn_without_locks: bool,
    }
}

impl Effects {
    pub(crate) const fn none() -> &'static Self {
        static NONE: Effects = Effects {
            notices: Vec::new(),
            drew: None,
            settings: Vec::new(),
            undone_settings: Vec::new(),
            cursors: Vec::new(),
            subrequests: Vec::new(),
            pause: None,
            has_defined: false,
            may_have_deferred: false,
            failure: None,
            tables: Vec::new(),
            missing_keys: Vec::new(),
            has_drawn_without_locks: false,
        };
        &NONE
    }

    /// `None` if there are none.
    pub fn boxed(self) -> Option<Box<Self>> {
        (self != *Self::none()).then(|| Box::new(self))
    }

    /// Whether stored code has left its session something to keep or to do.
    pub(crate) fn leave_work(&self) -> bool {
        !(self.settings.is_empty() && self.cursors.is_empty() && self.subrequests.is_empty())
            || self.pause.is_some()
    }

    /// Adds those of later work.
    pub fn append(&mut self, later: Self) {
        let Self {
            notices,
            drew,
            settings,
            undone_settings,
            cursors,
            subrequests,
            pause,
            has_defined,
            may_have_deferred,
            failure,
            tables,
            missing_keys,
            has_drawn_without_locks,
        } = later;
        self.notices.extend(notices);
        match (&mut self.drew, drew) {
            (Some(earlier), Some(drew)) => earlier.add(&drew),
            (earlier @ None, drew) => *earlier = drew,
            (Some(_), None) => {}
        }
        self.settings.extend(settings);
        self.undone_settings.extend(undone_settings);
        self.cursors.extend(cursors);
        self.subrequests.extend(subrequests);
        self.pause = self.pause.take().or(pause);
        self.tables.extend(tables);
        self.missing_keys.extend(missing_keys);
        self.has_defined |= has_defined;
        self.has_drawn_without_locks |= has_drawn_without_locks;
        self.may_have_deferred |= may_have_deferred;
        self.failure = self.failure.take().or(failure);
    }

    pub(crate) fn size_in_bytes(&self) -> usize {
        let of_failure = self.failure.iter().flat_map(|it| &it.details).flat_map(|it| &it.notices);
        let subrequests = self.subrequests.iter().map(|it| it.text.len() + it.arguments.size_in_bytes());
        subrequests
            .chain(self.notices.iter().chain(of_failure).map(Notice::size_in_bytes))
            .chain(self.failure.iter().map(|it| it.message.len()))
            .chain(self.pause.iter().map(|it| it.1.len()))
            .chain(self.cursors.iter().map(|it| it.rows.size_in_bytes()))
            .chain(self.settings.iter().flat_map(|it| &it.value).map(String::len))
            .chain(self.undone_settings.iter().map(String::len))
            .chain(
                self.missing_keys.iter().flat_map(|it| &it.keys).map(|key| size_of::<String>() + key.len()),
            )
            .chain([size_of_val(&self.tables[..])])
            .sum()
    }
}
