//! What CREATE on a database does not make a role the owner of.
//!
//! Such a role counts as an owner of all else. But it would be pointless to bind it by a policy that it could drop, or to
//! record its migrations in a ledger that it could edit. So these are *reserved* for their real owners and the platform:
//!
//! - where another role's table has row security, every table, view, function and type that PostgreSQL would not take for
//!   this role's. The policies or the rows may use any of them, and code on any of them may run with their owners' rights;
//! - the [ledger](ledger()) of migrations.
//!
//! A definition can reach an object in many ways, CASCADE among them. So it is judged by what it has done to the catalog.

use catalog::{Catalog, Id, Name, Relation, Table};
use host::Set;
use values::{Result, SqlError, fail};

use super::{
    Definer,
    tree::{About, Alteration, Definition},
};
use crate::{
    across::keys,
    permit::NOT_OWNER,
    rights::{Actor, Authority, Makers, Rights, Suspects, denied, ledger, ledger_denied},
};

/// The stored forms of these definitions, each with its schema's name.
fn definitions(catalog: &Catalog, among: &Set<Id>) -> Vec<(Id, Vec<u8>)> {
    fn stored(id: Id, definition: &impl serde::Serialize) -> (Id, Vec<u8>) {
        let bytes = postcard::to_stdvec(definition).expect("plain data serializes");
        account::charge(1 + bytes.len() / 8);
        (id, bytes)
    }
    let home = |schema| catalog.schema_name(schema);
    let tables = catalog.tables.iter().filter(|it| among.contains(&it.id));
    let views = catalog.views.iter().filter(|it| among.contains(&it.id));
    let objects = catalog.objects().filter(|it| among.contains(&it.id));
    (tables.map(|it| stored(it.id, &(it, home(it.schema)))))
        .chain(views.map(|it| stored(it.id, &(it, home(it.schema)))))
        .chain(objects.map(|it| stored(it.id, &(it, home(it.schema)))))
        .collect()
}

impl Definer<'_> {
    /// The platform may copy and drop any database, and migrates them all.
    pub(super) fn is_trusted(&self) -> bool {
        self.actor.is_superuser()
            || self.actor.owns_database() && self.runner.connection.context().is_platform
    }

    /// Whether this role has CREATE on a database in which another's table has row security.
    pub(super) fn is_restricted(&self) -> bool {
        let context = self.runner.connection.context();
        let authority = Authority { actor: &self.actor, rights: context.rights() };
        let is_anothers = |table: &Table| table.has_row_security && !authority.is_owner_of(table);
        let has_any = self.actor.owns_database() && self.before.tables.iter().any(is_anothers);
        drop(context);
        has_any && !self.is_trusted()
    }

    /// The objects that the definition must leave as they are. Comes before it.
    pub(super) fn find_reserved(&self) -> Result<Set<Id>> {
        let mut reserved = Set::default();
        if let Some(ledger) = ledger(self.before)
            && !self.runner.connection.context().may_change_ledger(ledger.id)
        {
            reserved.insert(ledger.id);
        }
        if self.is_restricted() {
            let (before, makers) = (self.before, Makers::load(self.runner.connection)?);
            let is_anothers =
                |id, schema| !before.is_temporary(schema) && !makers.is_of(&self.actor, &self.rights, id);
            let tables = before.tables.iter().filter(|it| is_anothers(it.id, it.schema));
            reserved.extend(tables.flat_map(|it| before.downwards(it)).map(|it| it.id));
            let rest = (before.views.iter().map(|it| (it.id, it.schema)))
                .chain(before.objects().map(|it| (it.id, it.schema)));
            reserved.extend(rest.filter(|&(id, schema)| is_anothers(id, schema)).map(|it| it.0));
        }
        Ok(reserved)
    }

    fn refusal(&self, object: Id) -> values::SqlError {
        match ledger(self.before) {
            Some(ledger) if ledger.id == object => ledger_denied(),
            _ => denied(self.before, NOT_OWNER, object).with_hint(
                "Where another role's table has row security, CREATE on the database covers only what this role has made. The administrator can give it more with ALTER ... OWNER TO.",
            ),
        }
    }

    /// Comes before a function or a type is changed, which may have the rows that use it read again.
    pub(super) fn check_not_reserved(&self, object: Id) -> Result<()> {
        if self.reserved.contains(&object) { Err(self.refusal(object)) } else { Ok(()) }
    }

    /// Comes before a definition that reads or removes a table's rows. Its errors could show them, and it runs that table's code.
    pub(super) fn check_rows_untouched(&self, definition: &Definition) -> Result<()> {
        let id_of = |name: &Name| match self.find(name)? {
            Relation::Index(table, _) => Some(table.id),
            other => Some(other.id()),
        };
        let touched: Vec<_> = match definition {
            _ if self.reserved.is_empty() && !self.before.has_rights => return Ok(()),
            Definition::About(About::Change(name, _)) => {
                return self.object(name).map_or(Ok(()), |it| self.check_not_reserved(it.id));
            }
            Definition::CreateTable(table, ..) => {
                let mut parent = table.partition_of.iter().filter_map(|(parent, _)| id_of(parent));
                return parent.try_for_each(|id| self.check_not_reserved(id));
            }
            Definition::Alter {
                name,
                alteration: Alteration::Attach(other, _),
                kind: _,
                if_exists: _,
                is_only: _,
            } => [name, other].into_iter().filter_map(id_of).collect(),
            Definition::Alter { name, alteration: _, kind: _, if_exists: _, is_only: _ }
            | Definition::Refresh { name, concurrently: _, with_data: _ } => {
                id_of(name).into_iter().collect()
            }
            Definition::CreateIndex(index) => id_of(&index.table).into_iter().collect(),
            // For any other table, that is a privilege.
            Definition::Truncate { names, restart_identity: _, cascade: _ } => {
                (names.iter().filter_map(|(name, _)| id_of(name)))
                    .filter(|&id| ledger(self.before).is_some_and(|it| it.id == id))
                    .collect()
            }
            _ => Vec::new(),
        };
        let is_table = |id: &Id| self.before.tables.iter().any(|it| it.id == *id);
        let mut tables = touched.into_iter().filter(is_table).flat_map(|id| self.with_partitions(id));
        tables.try_for_each(|id| {
            self.runner.connection.context().reach.add_any(id, self.before, true);
            self.check_not_reserved(id)
        })
    }

    /// Such a schema's name has sessions send work to another database. A merchant's code may run with the platform's rights.
    fn check_no_stand_in_is_forged(&self) -> Result<()> {
        let mut names =
            self.catalog.schemas.iter().map(|it| &it.name).filter(|it| keys::is_for_stand_ins(it));
        let Some(new) = names.find(|it| self.before.find_schema(it).is_none()) else { return Ok(()) };
        let is_clients = self.runner.connection.context().is_clients();
        if !(is_clients && self.is_trusted()) {
            fail!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied for schema {new}, which would stand for another database"
            );
        }
        Ok(())
    }

    /// A role that a table's policies bind may still read and write its stand-in, which has the keys of the hidden rows too.
    fn check_no_stand_in_has_hidden_keys(&self) -> Result<()> {
        let catalog = &self.catalog;
        let is_secured = |table| {
            std::iter::successors(Some(table), |it: &&catalog::Table| it.parent().map(|id| catalog.table(id)))
                .any(|it| it.has_row_security)
        };
        if catalog
            .foreign_keys()
            .any(|(table, key)| is_secured(table) && keys::is_stand_in(catalog, catalog.table(key.parent)))
        {
            return Err(SqlError::unsupported(
                "row security on a table with a foreign key to another database",
                "Drop that constraint, and check the key in the transaction that writes it.",
            ));
        }
        Ok(())
    }

    /// Comes after the definition.
    pub(super) fn check_unchanged(&self) -> Result<()> {
        self.check_no_stand_in_is_forged()?;
        self.check_no_stand_in_has_hidden_keys()?;
        let reserved = &self.reserved;
        if reserved.is_empty() {
            return Ok(());
        }
        let earlier = self.runner.connection.context().rights.clone();
        let earlier = earlier.as_deref().unwrap_or(Rights::NONE);
        let after = host::Map::from_iter(definitions(&self.catalog, reserved));
        let mut before = definitions(self.before, reserved).into_iter();
        let redefined = before.find(|(id, stored)| {
            after.get(id) != Some(stored) || earlier.owner(*id).key() != self.rights.owner(*id).key()
        });
        let mut policies = self.before.policies().filter(|(table, _)| reserved.contains(&table.id));
        let redirected = policies.find(|(_, it)| earlier.audience(it.id) != self.rights.audience(it.id));
        let changed = redefined.map(|it| it.0).or(redirected.map(|it| it.0.id));
        changed.map_or(Ok(()), |id| Err(self.refusal(id)))
    }

    /// Whether this role would shut itself out of a table by giving it away, as most dumps have it do.
    pub(super) fn would_lose(&self, object: Id, heir: &Actor) -> bool {
        let is_secured = || self.before.tables.iter().any(|it| it.id == object && it.has_row_security);
        let is_ledger = ledger(self.before).is_some_and(|it| it.id == object);
        !self.is_trusted()
            && !self.actor.answers_to(heir.key())
            && (is_ledger || heir.is_superuser() && is_secured())
    }

    /// Gives an owner to what the definition has made reserved.
    pub(super) fn settle_reserved(&mut self) -> Result<()> {
        let (connection, is_trusted) = (self.runner.connection, self.is_trusted());
        let old = host::Map::from_iter(self.before.tables.iter().map(|it| (it.id, it)));
        for table in &self.catalog.tables {
            let is_newly_secured =
                table.has_row_security && !old.get(&table.id).is_some_and(|it| it.has_row_security);
            // In PostgreSQL only its owner or a superuser could have done that.
            if is_newly_secured && self.rights.owner(table.id).role.is_none() {
                let maker = if is_trusted { Makers::load(connection)?.of(table.id) } else { None };
                let noted = |maker: Actor| {
                    self.rights.roles().find(|it| it.key() == maker.key()).cloned().unwrap_or(maker)
                };
                let own = if self.actor.is_superuser() { Actor::default() } else { self.actor.clone() };
                let owner = maker.map_or(own, noted);
                self.rights.set_owner(table.id, &owner);
            }
        }
        let has_lost_ledger = ledger(self.before).is_some() && ledger(&self.catalog).is_none();
        if has_lost_ledger && pages::active_format() >= Suspects::FIRST_FORMAT {
            self.rights.suspects.ledger_dropped_by = (!is_trusted).then(|| self.actor.clone());
        }
        if let Some(new) = ledger(&self.catalog) {
            self.rights.suspects.ledger_dropped_by = None;
            let is_new = ledger(self.before).is_none_or(|it| it.id != new.id);
            // A merchant's trigger may run with the platform's rights.
            if is_new && !connection.context().is_clients() {
                return Err(ledger_denied());
            } else if is_new && !is_trusted {
                self.rights.set_owner(new.id, &self.actor);
            } else if is_trusted && self.rights.owner(new.id).key() == self.actor.key() {
                // It needs no ownership, which would keep it from being dropped.
                self.rights.set_owner(new.id, Actor::ADMINISTRATOR);
            }
        }
        Ok(())
    }
}
