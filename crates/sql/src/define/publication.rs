//! Publications, and the changes to published tables that definitions make.

use std::ops::ControlFlow;

use catalog::publication::{Operation, Operations, Publication};
use values::{MAX_NAME_BYTES, Result, SqlError, SqlState, Type, fail};

use super::{
    Definer,
    tree::{Parameter, PublicationChange as Change, PublicationMember as Member},
};
use crate::{
    ALWAYS_THERE,
    bind::finish,
    catalog::{Id, Relation},
    feed::{Event, Published},
    namespace::SYSTEM_SCHEMAS,
    run::Inputs,
    sqlite::layout,
};

/// Every transaction repeats the names of those that its tables are in.
const MAX_PUBLICATIONS: usize = 100;
/// Beyond this, the oldest goes whenever a new name is taken. So dropping many and making them again forgets none.
const MOST_TRACES: usize = 8;
const MAX_PATTERNS: usize = 1000;

fn operation(name: &str) -> Result<Operations> {
    match Operation::ALL.into_iter().find(|it| it.name().eq_ignore_ascii_case(name)) {
        Some(operation) => Ok(Operations::only(operation)),
        None => fail!(SYNTAX_ERROR, "unrecognized value for publication option \"publish\": \"{name}\""),
    }
}

impl Definer<'_> {
    pub(super) fn change_publication(&mut self, name: &str, change: &Change) -> Result<()> {
        let found = self.catalog.publications.iter().position(|it| it.name == name);
        let mut publication = match (change, found) {
            (Change::Create(..), _) => {
                let (name, id) = (self.free_for_publication(name)?, self.catalog.new_id());
                Publication { id, name, operations: Operations::ALL, ..Publication::default() }
            }
            (_, Some(at)) => self.catalog.publications.remove(at),
            (_, None) => {
                let missing = format!("publication \"{name}\" does not exist");
                let Change::Drop { if_exists: true } = change else { fail!(UNDEFINED_OBJECT, "{missing}") };
                return Ok(());
            }
        };
        if self.runner.connection.context().database == ALWAYS_THERE {
            self.publish_event(Event::Republished)?;
        }
        if matches!(change, Change::Drop { .. } | Change::Rename(_)) {
            self.leave_trace(&publication);
        }
        match change {
            Change::Drop { if_exists: _ } => return Ok(()),
            Change::Create(members, parameters) => {
                publication.has_all_tables = members.is_none();
                self.set_publication(&mut publication, parameters)?;
                members
                    .iter()
                    .flatten()
                    .try_for_each(|it| self.list_member(&mut publication, it, true).map(drop))?;
            }
            Change::Rename(new) => publication.name = self.free_for_publication(new)?,
            Change::Set(parameters) => {
                let was_of_fleet = publication.is_of_fleet();
                self.set_publication(&mut publication, parameters)?;
                if publication.is_of_fleet() != was_of_fleet {
                    return Err(SqlError::unsupported(
                        "giving databases to a publication that had none",
                        "Create another.",
                    ));
                }
            }
            _ if publication.has_all_tables => {
                fail!(WRONG_OBJECT_STATE, "publication \"{name}\" is defined as FOR ALL TABLES")
            }
            Change::Replace(members) => {
                (publication.members, publication.names) = Default::default();
                members.iter().try_for_each(|it| self.list_member(&mut publication, it, true).map(drop))?;
            }
            Change::Add(members) | Change::Remove(members) => {
                let adds = matches!(change, Change::Add(_));
                for member in members {
                    let called = match member {
                        Member::Table(table) => format!("relation \"{}\"", table.name),
                        Member::Schema(schema) => format!("schema \"{schema}\""),
                    };
                    match (self.list_member(&mut publication, member, adds)?, adds) {
                        (true, true) => {
                            fail!(DUPLICATE_OBJECT, "{called} is already member of publication \"{name}\"")
                        }
                        (false, false) => fail!(UNDEFINED_OBJECT, "{called} is not part of the publication"),
                        _ => {}
                    }
                }
            }
        }
        let (all, trace) = (&mut self.catalog.publications, Publication::name_of_trace(&publication.name));
        all.insert(found.unwrap_or(all.partition_point(|it| !it.is_trace())), publication);
        let first = all.partition_point(|it| !it.is_trace());
        if let Some(own) = all.iter().position(|it| it.name == trace) {
            all.remove(own);
        } else if matches!(change, Change::Create(..) | Change::Rename(_)) && all.len() - first > MOST_TRACES
        {
            Event::note_forgotten(all.remove(first), &mut self.runner.connection.context().owed.rows)?;
        }
        Ok(())
    }

    /// Traces come after all publications.
    fn leave_trace(&mut self, publication: &Publication) {
        if !publication.is_of_fleet() {
            self.catalog.publications.push(publication.trace());
        }
    }

    fn free_for_publication(&self, name: &str) -> Result<String> {
        let context = self.runner.connection.context();
        if context.is_missing {
            return crate::naming::no_schema(&context.database);
        } else if self.catalog.publications.iter().any(|it| it.name == name) {
            fail!(DUPLICATE_OBJECT, "publication \"{name}\" already exists");
        } else if self.catalog.publications.partition_point(|it| !it.is_trace()) >= MAX_PUBLICATIONS {
            fail!(LIMIT_EXCEEDED, "a database can have at most {MAX_PUBLICATIONS} publications");
        }
        Ok(name.into())
    }

    /// Adds a member, or takes it away. Returns whether it was one before.
    fn list_member(&self, publication: &mut Publication, member: &Member, is_listed: bool) -> Result<bool> {
        fn list<T: PartialEq>(list: &mut Vec<T>, item: T, is_listed: bool) -> bool {
            let was_listed = list.extract_if(.., |own| *own == item).count() > 0;
            list.extend(is_listed.then_some(item));
            was_listed
        }
        account::spend(publication.members.len() + publication.names.len())?;
        let id = match member {
            Member::Table(name) if publication.is_of_fleet() && name.schema.is_none() => {
                if is_listed && name.name.starts_with(Publication::NEVER_PUBLISHED) {
                    fail!(INVALID_PARAMETER, "cannot add relation \"{}\" to publication", name.name);
                }
                return Ok(list(&mut publication.names, name.name.clone(), is_listed));
            }
            _ if publication.is_of_fleet() => {
                let hint = "Name the tables alone, or publish FOR ALL TABLES.";
                return Err(SqlError::unsupported("a schema in a publication of several databases", hint));
            }
            Member::Table(name) => match self.relation(name)? {
                Relation::Table(table) if self.catalog.is_publishable(table) || !is_listed => table.id,
                _ => fail!(INVALID_PARAMETER, "cannot add relation \"{}\" to publication", name.name),
            },
            Member::Schema(name) => {
                let id = self.catalog.schema(name)?;
                if self.catalog.is_temporary(id) || SYSTEM_SCHEMAS.iter().any(|(own, _)| *own == id) {
                    fail!(INVALID_PARAMETER, "cannot add schema \"{name}\" to publication");
                }
                id
            }
        };
        Ok(list(&mut publication.members, id, is_listed))
    }

    fn set_publication(&self, publication: &mut Publication, parameters: &[Parameter]) -> Result<()> {
        for (at, (name, value)) in parameters.iter().enumerate() {
            if parameters[..at].iter().any(|(earlier, _)| earlier == name) {
                fail!(SYNTAX_ERROR, "conflicting or redundant options");
            }
            let items =
                || value.iter().flat_map(|list| list.split(',')).map(str::trim).filter(|it| !it.is_empty());
            match &**name {
                "publish" | "databases" if value.is_none() => {
                    fail!(SYNTAX_ERROR, "{name} requires a parameter")
                }
                "publish" => {
                    publication.operations =
                        Operations::union(items().map(operation).collect::<Result<Vec<_>>>()?)
                }
                "publish_via_partition_root" => {
                    if Type::Bool.parse_text(value.as_deref().unwrap_or("on"), &Default::default())?.bool() {
                        return Err(SqlError::unsupported(
                            name,
                            "Have the consumer take each partition's changes.",
                        ));
                    }
                }
                "databases" if self.runner.connection.context().database != ALWAYS_THERE => {
                    let message =
                        format!("only a publication of the database {ALWAYS_THERE} can have \"databases\"");
                    return Err(SqlError::new(SqlState::INVALID_PARAMETER, message).with_hint(
                        "Connect to it, reset search_path, and name the tables without their databases.",
                    ));
                }
                "databases" => {
                    if !(1..=MAX_PATTERNS).contains(&items().count())
                        || items().any(|it| it.len() > MAX_NAME_BYTES)
                    {
                        fail!(
                            INVALID_PARAMETER,
                            "\"databases\" takes 1 to {MAX_PATTERNS} patterns of names, such as 'm*'"
                        );
                    }
                    publication.databases = items().map(String::from).collect();
                }
                _ => fail!(SYNTAX_ERROR, "unrecognized publication parameter: \"{name}\""),
            }
        }
        Ok(())
    }

    /// Its changes would cease to be published without a word.
    pub(super) fn check_listed_tables(&self) -> Result<()> {
        let is_listed =
            |id| self.catalog.publications.iter().any(|it| !it.is_trace() && it.members.contains(id));
        match self.catalog.tables.iter().find(|table| table.unlogged && is_listed(&table.id)) {
            Some(table) => fail!(
                WRONG_OBJECT_STATE,
                "cannot change table \"{}\" to unlogged because it is part of a publication",
                table.name
            ),
            None => Ok(()),
        }
    }

    fn publish_event(&self, event: Event) -> Result<()> {
        if self.catalog.captures_all {
            event.note(&mut self.runner.connection.context().owed.rows)?;
        }
        Ok(())
    }

    /// After a table has come under row security.
    pub(super) fn publish_row_security(&self) -> Result<()> {
        let mut context = self.runner.connection.context();
        context.owed.rows.iter_mut().try_for_each(|rows| rows.note_row_security(&self.catalog))
    }

    pub(super) fn publish_truncation(&self, id: Id, restarts: bool, cascades: bool) -> Result<()> {
        let table = self.catalog.table(id);
        let Some(published) = Published::of(&self.catalog, table).filter(|_| !table.is_partitioned()) else {
            return Ok(());
        };
        published.note_truncation(&mut self.runner.connection.context().owed.rows, restarts, cascades)
    }

    /// For a table that has just been made from a query.
    pub(super) fn publish_rows(&self, id: Id) -> Result<()> {
        let table = self.catalog.table(id);
        let Some(published) = Published::of(&self.catalog, table) else { return Ok(()) };
        let types = Vec::from_iter(table.columns.iter().map(|column| column.ty));
        self.runner.each(
            &finish(&format!("SELECT * FROM {}", layout::table(table))),
            Inputs::default(),
            &types,
            |row| {
                published.note_row(&mut self.runner.connection.context().owed.rows, None, Some(row))?;
                Ok(ControlFlow::Continue(()))
            },
        )
    }
}
