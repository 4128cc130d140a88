//! The session as a statement must see it: which cursors are open, and which tables they read.
//!
//! Only the session keeps cursors, and only an owner resolves names. So an answer says which tables its cursor reads, and later
//! statements bring that back. A session runs ahead, though, and cannot tell of the cursors that earlier statements of the same
//! batch will leave open. Those are [noted](Unheard) on the transaction's image until a statement shows that it has heard of them.

use catalog::Id;

use crate::{plan::Plan, sqlite::context::Context, steering::LeftOpen};

/// A session keeps no more.
const MOST_UNHEARD: usize = 256;

crate::tagged! {
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub struct View {
        /// The [names](View::name) that the statement's stored code may not give a cursor.
        pub cursors: Vec<String>,
        /// The tables of its database that open cursors and portals read.
        pub tables_in_use: Vec<Id>,
        /// How many answers of this transaction have left cursors open, as far as the session has heard.
        pub heard: u32,
        /// The statement is itself the query of a cursor or of a named portal.
        pub stays_open: bool,
        /// The copies of shared databases that its brought rows are from.
        pub copies_read: Vec<crate::across::CopyRead>,
        /// The session counts its statements, and wants to hear what this one [spends](crate::Spent).
        pub is_timed: bool,
        /// See [`Statement::hold_tables`](crate::Statement::hold_tables).
        pub holds_tables: bool,
        /// What the other databases of its search path have. From format 15.
        pub neighbours: Option<std::sync::Arc<crate::across::Neighbours>>,
        /// Which of the roles that its database is in doubt about are merchants, if it has asked. From format 15.
        pub merchants: Option<std::sync::Arc<[crate::Actor]>>,
    }
}

impl View {
    /// As much of a cursor's name as PostgreSQL tells cursors apart by. Stored code can make one of any length.
    pub fn name(cursor: &str) -> &str {
        &cursor[..cursor.floor_char_boundary(63)]
    }

    pub(crate) fn blank() -> &'static Self {
        static BLANK: View = View {
            cursors: Vec::new(),
            tables_in_use: Vec::new(),
            heard: 0,
            stays_open: false,
            copies_read: Vec::new(),
            is_timed: false,
            holds_tables: false,
            neighbours: None,
            merchants: None,
        };
        &BLANK
    }

    pub(crate) fn size_in_bytes(&self) -> usize {
        let names = self.cursors.iter().map(|name| size_of::<String>() + name.len());
        let neighbours = self.neighbours.as_ref().map_or(0, |it| it.size_in_bytes());
        size_of::<Self>() + size_of_val(&self.tables_in_use[..]) + names.sum::<usize>() + neighbours
    }
}

/// The cursors that were left open by statements with this [`View::heard`], each with its tables.
#[derive(Clone, Default)]
pub struct Unheard {
    heard: u32,
    cursors: Vec<(String, Vec<Id>)>,
}

impl Unheard {
    pub fn is_empty(&self) -> bool {
        self.cursors.is_empty()
    }
}

impl crate::Statement {
    /// Has a step lock the tables that it reads `IN SHARE MODE`, where its role may. From format 15 on.
    pub fn hold_tables(&mut self) {
        std::sync::Arc::make_mut(self.sender.view.get_or_insert_default()).holds_tables = true;
    }

    pub fn tell_of_merchants(&mut self, merchants: std::sync::Arc<[crate::Actor]>) {
        std::sync::Arc::make_mut(self.sender.view.get_or_insert_default()).merchants = Some(merchants);
    }

    pub fn holds_tables(&self) -> bool {
        self.sender.view().is_some_and(|view| view.holds_tables)
    }
}

impl Plan {
    /// What PostgreSQL keeps open for as long as a cursor of this query is.
    pub(crate) fn tables_kept_open(&self) -> Vec<Id> {
        let mut tables =
            if self.command == crate::Command::Select { self.snapshot_reads.clone() } else { Vec::new() };
        tables.sort_unstable();
        tables.dedup();
        tables
    }
}

impl Context {
    fn unheard(&self, view: &View) -> &[(String, Vec<Id>)] {
        if self.owed.left_open.heard == view.heard { &self.owed.left_open.cursors } else { &[] }
    }

    /// Whether an earlier statement has opened one of this name.
    pub(crate) fn has_cursor(&self, name: &str) -> bool {
        self.sender.view().is_some_and(|view| {
            view.cursors
                .iter()
                .chain(self.unheard(view).iter().map(|it| &it.0))
                .any(|it| it == View::name(name))
        })
    }

    pub(crate) fn is_in_use(&self, table: Id) -> bool {
        self.sender.view().is_some_and(|view| {
            view.tables_in_use.contains(&table)
                || self.unheard(view).iter().any(|it| it.1.contains(&table))
                || self.running.as_ref().is_some_and(|running| running.cursors.are_reading(table))
        })
    }

    /// For the cursors with which a statement ends.
    pub(crate) fn note_left_open(&mut self, cursors: &[LeftOpen]) {
        let Some(view) = self.sender.view().filter(|_| !cursors.is_empty()) else { return };
        let unheard = &mut self.owed.left_open;
        if unheard.heard != view.heard {
            *unheard = Unheard { heard: view.heard, cursors: Vec::new() };
        }
        unheard
            .cursors
            .extend(cursors.iter().map(|it| (View::name(&it.name).into(), it.rows.effects().tables.clone())));
        unheard.cursors.truncate(MOST_UNHEARD);
    }
}
