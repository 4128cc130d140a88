//! What a running statement shares with the functions that SQLite calls.

use std::{borrow::Cow, fmt::Write, ops::Range, sync::Arc};

use account::Metered;
use host::Map;
use rusqlite::types::Value as Held;
use values::{Cell, Env, Result, SqlError, Type, Value, quote_identifier as quote};

use crate::{
    ALWAYS_THERE, Leads, Naming, PUBLIC, Reached, Settings, Stop,
    catalog::{Catalog, Id, Name, Relation, STORED_PATH},
    namespace::{PG_CATALOG_ID, Path, SYSTEM_SCHEMAS},
    naming,
    rights::Rights,
    sequence::Counters,
    stored::Running,
    syntax,
};

/// Handling a row ourselves takes about as long as this many of SQLite's steps.
pub const STEPS_PER_ROW: usize = 10;

#[derive(Default)]
pub struct Context {
    pub env: Env,
    pub database: String,
    /// Whether there is no such database, and the statement runs on an empty stand-in.
    pub is_missing: bool,
    /// Whether every node may keep a copy of the database.
    pub is_shared: bool,
    pub is_read_only: bool,
    pub naming: Naming,
    pub sender: crate::asking::Sender,
    /// Whether the statement writes, or draws from a sequence.
    pub writes: bool,
    pub path: Path,
    pub settings: Option<Arc<Settings>>,
    /// `current_user`, who changes in a function that is SECURITY DEFINER.
    pub actor: crate::Actor,
    /// Once the statement has [needed](crate::permit::prepare) them, if there are any.
    pub rights: Option<Arc<Rights>>,
    /// Those that were read last, of whichever database, with their stored form.
    pub last_rights: Option<(Vec<u8>, Arc<Rights>)>,
    /// What has been revoked since the statement's snapshot.
    pub rights_change: Option<Arc<crate::RightsChange>>,
    /// See [`Statement::is_by_platform`](crate::Statement::is_by_platform). It does not hold while another role's rights are in use.
    pub is_platform: bool,
    /// The table for whose owner the actor [stands in](crate::permit::as_table_owner).
    pub stands_in_for: Option<Id>,
    /// They are loaded with the rights, if they may matter.
    pub(crate) makers: Option<Arc<crate::rights::Makers>>,
    /// It is kept only in a database that has rights.
    pub(crate) reach: crate::rights::Reach,
    pub databases: crate::ListedDatabases,
    pub roles: Option<Arc<[crate::ListedRole]>>,
    pub sessions: Option<Arc<crate::Sessions>>,
    pub catalog: Arc<Catalog>,
    pub counters: Counters,
    pub(crate) locks: crate::locks::Notes,
    /// Holes in the file, which SQLite counts among its pages.
    pub spare_pages: u32,
    pub owed: crate::Owed,
    pub stop: Option<Stop>,
    pub shelf: Shelf,
    pub tallies: crate::run::Tallies,
    /// Set while a statement runs that could call stored code.
    pub running: Option<Box<Running>>,
    /// Set while a builtin works for a default, a view or other text that the catalog keeps.
    pub is_in_stored_text: bool,
    /// Why a callback failed. SQLite would pass on only the message.
    pub error: Option<SqlError>,
}

impl Context {
    pub fn begin_run(&mut self, options: &crate::RunOptions) {
        (self.counters.era, self.counters.is_past) = (options.era, options.is_past);
        self.locks.locking = options.locking.clone();
    }

    pub fn forget_run(&mut self) {
        (self.shelf, self.locks, self.counters) = Default::default();
    }

    pub fn running(&mut self) -> &mut Running {
        self.running.as_mut().expect("only a statement that is ready for stored code calls any")
    }

    /// The innermost statement has given so many rows.
    pub fn reach_row(&mut self, rows: usize) {
        if let Some(watch) = self.running.as_mut().and_then(|it| it.overlap.gathering()) {
            watch.reach(rows);
        }
    }

    /// See [`Overlap::affect`](crate::stored::Overlap::affect).
    pub fn affect(&mut self, id: Id) -> Result<()> {
        self.running.as_mut().map_or(Ok(()), |it| it.overlap.affect(id))
    }

    pub fn use_sequence(&mut self, touch: crate::stored::Touch) -> Result<()> {
        self.running.as_mut().map_or(Ok(()), |it| it.overlap.use_sequence(touch, it.calls))
    }

    pub fn notify(&mut self, channel: &str, payload: &str) -> Result<()> {
        self.affect(crate::stored::unfetched::NOTIFICATIONS)?;
        self.owed.notifications.get_or_insert_default().add(channel, payload)
    }

    /// The text of stored code is kept as it was written, and a qualifier in it is read as one of this database's
    /// schemas. So its author must mean that too, unless it `is_own`: the name of a variable, say.
    pub fn check_qualifiers(&self, text: &str, is_own: impl Fn(&str) -> bool) -> Result<()> {
        if self.naming.is_at_home() || self.is_missing {
            return Ok(());
        }
        let mut qualifiers =
            crate::scan::qualifiers(text, |name| self.catalog.find(name, &self.path).is_some())?;
        qualifiers.retain(|name| !is_own(name) && name != "excluded");
        if let Ok(crate::parse::Tree::Parsed(mut statement)) = crate::parse::statement(text) {
            crate::define::each_name(&mut statement, |_, text| {
                qualifiers.extend(syntax::name_in(text).ok().and_then(|name| name.schema))
            });
        }
        match qualifiers.iter().find(|&name| !self.local_schema(name).is_ok_and(|local| local == name)) {
            Some(name) => Err(SqlError::unsupported(
                format_args!(
                    "the qualifier \"{name}\" in stored code, unless you connected to its database,"
                ),
                "Leave it out, and give the function SET search_path.",
            )),
            None => Ok(()),
        }
    }

    /// The database that the client connected to.
    pub fn connected_to(&self) -> &str {
        self.naming.session.as_ref().map_or(&self.database, |session| &session.database)
    }

    /// What a client of `postgres` calls this database, and so its schema `public`.
    fn as_schema(&self) -> &str {
        if self.naming.reached == Reached::ByConnection { PUBLIC } else { &self.database }
    }

    /// Whether a client of `postgres` means this database by a schema of this name.
    fn is_called(&self, name: &str) -> bool {
        !self.naming.sees_schemas
            && self.naming.leads != Leads::Nowhere
            && (name == self.database || (name == PUBLIC && self.database == ALWAYS_THERE))
    }

    /// The parts of what the client calls a schema. A client of `postgres` knows `m1.public` as `m1`.
    fn schema_parts(&self, id: Id) -> (Option<&str>, &str) {
        match self.catalog.schema_name(id).unwrap_or_default() {
            name if self.naming.sees_schemas || SYSTEM_SCHEMAS.contains(&(id, name)) => (None, name),
            PUBLIC => (None, self.as_schema()),
            name => (Some(&self.database), name),
        }
    }

    pub fn schema(&self, id: Id) -> Cow<'_, str> {
        match self.schema_parts(id) {
            (None, name) => name.into(),
            (Some(database), name) => format!("{database}.{name}").into(),
        }
    }

    /// Our name for what the client calls a schema. It is refused if that is in another database, or is one.
    pub fn local_schema<'n>(&self, name: &'n str) -> Result<&'n str> {
        match self.is_called(name) {
            true if self.is_missing => Ok(name),
            true => Ok(PUBLIC),
            false if self.naming.is_at_home() || naming::is_system_schema(name) => Ok(name),
            false => Err(naming::beyond(name)),
        }
    }

    /// The schema that the client knows by this name.
    pub fn find_schema(&self, name: &str) -> Result<Option<Id>> {
        Ok(self.catalog.find_schema(self.local_schema(name)?))
    }

    /// A name that reached us in a value, where the scanner could not take the database's own name from it.
    pub fn name_in(&self, text: &str) -> Result<Name> {
        match &syntax::parts_in(text)?[..] {
            [name] => Ok(Name::plain(name)),
            [schema, name] => self.localized(Name { schema: Some(schema.clone()), name: name.clone() }),
            [database, schema, name] if *database == self.database && self.naming.leads != Leads::Nowhere => {
                Ok(Name { schema: Some(schema.clone()), name: name.clone() })
            }
            parts => Err(naming::beyond(&parts[0])),
        }
    }

    pub fn localized(&self, name: Name) -> Result<Name> {
        let schema = name.schema.as_deref().map(|schema| self.local_schema(schema)).transpose()?;
        Ok(Name { schema: schema.map(String::from), name: name.name })
    }

    /// For whatever is about to answer that this name finds nothing.
    pub fn check_absent(&self, name: &Name) -> Result<()> {
        if name.schema.is_none() { self.naming.check_lacked(&name.name, &self.sender) } else { Ok(()) }
    }

    /// Whether a database before this one on the search path has that name.
    pub fn is_hidden(&self, kind: crate::across::Kind, name: &str) -> bool {
        self.sender.neighbours().is_some_and(|it| it.earlier.has(kind, name))
    }

    pub fn temporary_schema(&self) -> Option<Id> {
        self.catalog.temporary_schema(self.settings.as_ref()?.temporary)
    }

    pub fn is_others_temporary(&self, schema: Id) -> bool {
        self.catalog.is_temporary(schema) && self.temporary_schema() != Some(schema)
    }

    /// For a function that is given a sequence's oid.
    pub fn check_sequence(&self, id: Id) -> Result<()> {
        self.catalog.check_reachable(self.catalog.sequence(id)?.schema, self.temporary_schema())
    }

    /// Whether the catalogs are being read as pg_dump reads them.
    pub fn is_dumped(&self) -> bool {
        self.is_read_only && self.search_path().is_empty()
    }

    /// The entries of the search path that exist.
    pub fn search_path(&self) -> Vec<&str> {
        match &self.naming.session {
            // An empty image does not know which schemas there are, so the session has asked its database.
            Some(session) if self.naming.sees_schemas && self.naming.leads == crate::Leads::Nowhere => {
                session.path.iter().map(String::as_str).collect()
            }
            _ if self.naming.sees_schemas => self
                .path
                .iter()
                .filter(|&&id| !self.catalog.is_temporary(id))
                .map(|&id| self.schema_parts(id).1)
                .collect(),
            None => vec![self.as_schema()],
            Some(session) => (session.path.iter().map(String::as_str))
                .filter(|name| !self.is_missing || *name != self.database)
                .collect(),
        }
    }

    /// The schemas whose objects the client can name without a qualifier, in order.
    pub fn visible_schemas(&self) -> &[Id] {
        let leads_here = |name| name == self.as_schema() || self.is_called(name);
        match self.naming.sees_schemas {
            true => &self.path,
            false if self.search_path().into_iter().any(leads_here) => STORED_PATH,
            false => &[],
        }
    }

    pub fn is_on_path(&self, schema: Id) -> bool {
        schema == PG_CATALOG_ID || self.visible_schemas().contains(&schema)
    }

    /// Whether its bare name finds it, and not another relation first.
    pub fn is_visible(&self, relation: Relation) -> bool {
        let mut earlier = self.visible_schemas().iter().take_while(|&&schema| schema != relation.schema());
        self.is_on_path(relation.schema())
            && !self.is_hidden(crate::across::Kind::Relation, relation.name())
            && earlier.all(|&schema| self.catalog.find_in(schema, relation.name()).is_none())
    }

    pub fn qualified_name(&self, schema: Id, name: &str) -> String {
        let (database, schema) = self.schema_parts(schema);
        Vec::from_iter(database.into_iter().chain([schema, name]).map(quote)).join(".")
    }

    /// A relation's name as the client would have to write it.
    pub fn visible_name(&self, relation: Relation) -> String {
        match self.is_visible(relation) {
            true => quote(relation.name()),
            false => self.qualified_name(relation.schema(), relation.name()),
        }
    }

    pub fn user(&self) -> &str {
        self.actor.name()
    }

    pub fn session_user(&self) -> &str {
        self.settings.as_ref().map_or("postgres", |settings| &settings.user)
    }

    /// Puts a row on the shelf, and returns its handle.
    pub fn shelve(&mut self, row: impl IntoIterator<Item = Held>) -> Result<usize> {
        let first = *self.shelf.rows.push_mut(self.shelf.cells.len());
        self.shelf.cells.extend(row);
        account::spend(STEPS_PER_ROW + self.shelf.cells.len() - first)?;
        Ok(self.shelf.rows.len() - 1)
    }

    pub fn shelve_transition(&mut self, at: usize) -> Result<String> {
        let table = match self.shelf.transitions.get(at).cloned() {
            Some((_, Some(handles))) => return Ok(handles),
            Some((table, None)) => table,
            None => return syntax::refuse("reading a transition table in this place"),
        };
        let types = Vec::from_iter(table.shape.fields.iter().map(|field| field.1.ty));
        let handles =
            table.rows.iter().map(|row| self.shelve_values(&types, row)).collect::<Result<Vec<_>>>()?;
        Ok(self.shelf.transitions[at].1.insert(list(handles)).clone())
    }

    pub fn shelve_values(&mut self, types: &[Type], row: &[Value]) -> Result<usize> {
        account::afford(row.iter().map(Value::size).sum())?;
        let cells = types.iter().zip(row).map(|(ty, value)| match ty.to_cell(value) {
            Cell::Null => Held::Null,
            Cell::Integer(number) => Held::Integer(number),
            Cell::Real(number) => Held::Real(number),
            Cell::Text(text) => Held::Text(text.into()),
            Cell::Blob(bytes) => Held::Blob(bytes.into()),
        });
        self.shelve(cells)
    }
}

/// Rows that we made and that SQLite reads as a table: it walks a JSON list of their handles with
/// `json_each`, and asks for each cell. That one path serves set-returning functions, LATERAL, the
/// system catalogs and WITH members that write.
#[derive(Default)]
pub struct Shelf {
    /// Where each row begins among the cells. Millions of separate rows would take long to free.
    pub rows: Vec<usize>,
    pub cells: Vec<Held>,
    /// The first row of each table of the system's, in order. The others leave out the last cells that are the same as its.
    pub patterns: Vec<usize>,
    pub members: Vec<crate::run::MemberRows>,
    /// The handles of the rows of each transition table in sight, once it has been read.
    pub transitions: Vec<(crate::variables::Transition, Option<String>)>,
    /// Likewise, of the rows in each argument that has been [brought](crate::across).
    pub brought: Vec<(i64, String)>,
    /// Likewise, of each system table that has been read.
    pub system: Vec<(&'static str, Range<usize>)>,
    /// The handle of the value of each subquery that runs only once, by the subquery's key.
    pub kept: Map<String, i64>,
    /// How many calls the statement has made of the functions for advisory locks.
    pub lock_calls: usize,
    /// The calls by which it has consumed a slot's changes.
    pub polls: Vec<crate::feed::SlotCall>,
    /// For `pg_stat_progress_create_index`.
    pub builds: Vec<crate::define::online::Shown>,
    pub(super) parsed: super::parsed::Parsed,
    /// The hashes of the latest calls of set-returning functions.
    pub(super) asked: [u64; 8],
    /// For those that came twice: the hash, the arguments and the handles of the rows.
    pub(super) generated: Vec<(u64, Vec<Held>, Range<usize>)>,
    /// Why a collation could not order two cells.
    pub disorder: Option<SqlError>,
}

impl Shelf {
    pub fn cell(&self, row: usize, at: usize) -> &Held {
        let end = self.rows.get(row + 1).copied().unwrap_or(self.cells.len());
        self.cells[self.rows[row]..end].get(at).unwrap_or_else(|| {
            let pattern = self.patterns[self.patterns.partition_point(|&first| first < row) - 1];
            &self.cells[self.rows[pattern] + at]
        })
    }

    /// Shortens the newest row, which is of the table that begins at `pattern`.
    pub fn abridge(&mut self, pattern: usize) {
        let (first, own) = (self.rows[pattern], self.rows[self.rows.len() - 1]);
        if first == own {
            return self.patterns.push(pattern);
        }
        while self.cells.len() > own
            && self.cells.last() == self.cells.get(first + self.cells.len() - 1 - own)
        {
            self.cells.pop();
        }
    }
}

pub fn list(handles: impl IntoIterator<Item = usize>) -> String {
    let mut list = String::from("[");
    for handle in handles.into_iter().metered() {
        let comma = if list.len() > 1 { "," } else { "" };
        write!(list, "{comma}{handle}").expect("a string takes any text");
    }
    list + "]"
}
