//! GRANT and REVOKE inside a database, on the objects of today and on those to come.

use catalog::{Id, Name, Relation};
use values::{Result, SqlError, SqlState, fail};

use super::{
    Definer,
    read::no_option,
    tree::{Grant, GrantedOn, RoleName},
    view,
};
use crate::{
    Object, PUBLIC, Reached,
    permit::DENIED,
    rights::{Actor, Allowed, Authority, EVERYONE, Kind, List, RoleKey, WHOLE, denied},
    syntax::refuse,
};

/// `None` stands for ALL.
fn among(named: Option<Allowed>, possible: Allowed) -> Result<Allowed> {
    match named.and_then(|named| (named - possible).iter_names().next()) {
        Some((name, _)) => Err(SqlError::new(
            SqlState::INVALID_GRANT,
            format!("invalid privilege type {name} for this object"),
        )),
        None => Ok(named.unwrap_or(possible)),
    }
}

fn no_columns() -> SqlError {
    SqlError::new(SqlState::INVALID_GRANT, "column privileges are only valid for relations")
}

impl Definer<'_> {
    /// `None` if there is no such role.
    pub(super) fn find_role(&self, role: &RoleName) -> Result<Option<Actor>> {
        let context = self.runner.connection.context();
        match role {
            RoleName::Current => Ok(Some(context.actor.clone())),
            RoleName::Session => context.find_role(context.session_user()),
            RoleName::Named(name) => context.find_role(name),
        }
    }

    pub(super) fn role(&self, role: &RoleName) -> Result<Actor> {
        syntax::refuse_any(&[(
            matches!(role, RoleName::Named(name) if name.starts_with("pg_") && Actor::predefined(name).is_none()),
            "naming a predefined role here",
        )])?;
        self.find_role(role)?.ok_or_else(|| {
            let name = if let RoleName::Named(name) = role { name } else { "" };
            SqlError::new(SqlState::UNDEFINED_OBJECT, format!("role \"{name}\" does not exist")).with_hint(
                "A merchant's role knows only of its own groups, and of the roles that may use its database.",
            )
        })
    }

    /// What is taken from a name is taken from the dropped roles that had it too.
    pub(super) fn grantees(&mut self, roles: &[RoleName], is_granted: bool) -> Result<Vec<RoleKey>> {
        let mut keys = Vec::new();
        for role in roles {
            let is_namesake = |it: &&Actor| {
                !is_granted
                    && matches!(role, RoleName::Named(name) if [it.name(), it.last_name()].contains(&&**name))
            };
            let earlier = Vec::from_iter(self.rights.roles().filter(is_namesake).map(Actor::key));
            if matches!(role, RoleName::Named(name) if name == PUBLIC) {
                keys.push(EVERYONE);
            } else if earlier.is_empty() || self.find_role(role)?.is_some() {
                keys.push(self.role(role).map(|actor| self.rights.remember(&actor))?);
            }
            keys.extend(earlier);
        }
        Ok(keys)
    }

    /// A client of `postgres` means a database by any schema but `public`.
    fn schema_to_grant(&self, name: &str) -> Result<Id> {
        if name != PUBLIC || self.runner.connection.context().naming.reached != Reached::ByConnection {
            self.check_sees_schemas()?;
        }
        match self.catalog.schema(name)? {
            id if self.catalog.schemas.iter().any(|it| it.id == id && it.holder.is_none()) => Ok(id),
            _ => refuse(format_args!("a privilege in the schema {name}")),
        }
    }

    fn granted_objects(&self, on: &GrantedOn, is_granted: bool) -> Result<Vec<(Id, Kind)>> {
        let mut all = Vec::new();
        match on {
            GrantedOn::Relations { names, are_sequences } => {
                for name in names {
                    all.push(match self.relation(name)? {
                        Relation::Sequence(sequence) => (sequence.id, Kind::Sequence),
                        other if *are_sequences => (other.of_kind(Object::Sequence)?.id(), Kind::Sequence),
                        Relation::Index(..) => fail!(WRONG_OBJECT_TYPE, "\"{}\" is an index", name.name),
                        other => (other.id(), Kind::Table),
                    });
                }
            }
            GrantedOn::Routines { names, of_any_kind } => {
                let is_for_everyone = |name: &str| values::is_builtin(name) && !name.starts_with("pg_");
                for name in names.iter().filter(|it| !(is_granted && is_for_everyone(&it.name.name))) {
                    let any = || self.function(&name.name, name.parameters.as_deref());
                    all.push((if *of_any_kind { any() } else { self.object(name) }?.id, Kind::Function));
                }
            }
            GrantedOn::Schemas(names) => {
                for name in names {
                    all.push((self.schema_to_grant(name)?, Kind::Schema));
                }
            }
            GrantedOn::AllIn { schemas, kind, objects } => {
                for name in schemas {
                    let context = self.runner.connection.context();
                    let (is_database, is_missing) =
                        (!context.naming.sees_schemas && *name == context.database, context.is_missing);
                    drop(context);
                    let schema = match is_database {
                        true if is_missing => return crate::naming::no_schema(name),
                        true => self.catalog.schema(PUBLIC)?,
                        false => self.schema_to_grant(name)?,
                    };
                    let relations = self.catalog.relations().map(|it| (it.id(), it.schema(), it.kind()));
                    let both =
                        relations.chain(self.catalog.objects().map(|it| (it.id, it.schema, it.kind())));
                    all.extend(
                        both.filter(|it| it.1 == schema && objects.contains(&it.2)).map(|it| (it.0, *kind)),
                    );
                }
            }
            GrantedOn::Future { .. }
            | GrantedOn::Types(..)
            | GrantedOn::Languages(_)
            | GrantedOn::Tablespaces(_) => {}
        }
        Ok(all)
    }

    /// For a grant on what everyone may use: checks its names, and gives the one privilege that there is on such things.
    fn check_open_objects(&self, on: &GrantedOn) -> Result<Option<Allowed>> {
        match on {
            GrantedOn::Types(names, are_domains) => {
                names.iter().try_for_each(|name| self.check_granted_type(name, *are_domains))?
            }
            GrantedOn::Languages(names) => {
                match names.iter().find(|it| !["sql", "plpgsql"].contains(&it.as_str())) {
                    Some(name) if ["c", "internal"].contains(&name.as_str()) => {
                        fail!(WRONG_OBJECT_TYPE, "language \"{name}\" is not trusted")
                    }
                    Some(name) => fail!(UNDEFINED_OBJECT, "language \"{name}\" does not exist"),
                    None => {}
                }
            }
            GrantedOn::Tablespaces(names) => {
                match names.iter().find(|it| !["pg_default", "pg_global"].contains(&it.as_str())) {
                    Some(name) => fail!(UNDEFINED_OBJECT, "tablespace \"{name}\" does not exist"),
                    None => return Ok(Some(Allowed::CREATE)),
                }
            }
            _ => return Ok(None),
        }
        Ok(Some(Allowed::USAGE))
    }

    fn check_granted_type(&self, name: &Name, is_domain: bool) -> Result<()> {
        let own = |name: &Name| self.catalog.find_type(name, &self.path).map(|it| it.kind());
        let of_rows =
            |name: &Name| self.find(name).filter(|it| matches!(it, Relation::Table(_) | Relation::View(_)));
        let is_systems = |name: &Name| {
            name.schema.as_deref().is_none_or(crate::naming::is_system_schema)
                && crate::system::type_named(&name.name).is_some()
        };
        let exists = |name: &Name| own(name).is_some() || of_rows(name).is_some() || is_systems(name);
        let element =
            name.name.strip_prefix('_').map(|it| Name { schema: name.schema.clone(), name: it.into() });
        if own(name).is_none() && of_rows(name).is_none() && element.is_some_and(|it| exists(&it)) {
            return Err(SqlError::new(SqlState::INVALID_GRANT, "cannot set privileges of array types"));
        } else if !exists(name) {
            name.schema.iter().try_for_each(|schema| self.catalog.schema(schema).map(drop))?;
            fail!(UNDEFINED_OBJECT, "type \"{}\" does not exist", name.name);
        } else if is_domain && own(name) != Some(Object::Domain) {
            fail!(WRONG_OBJECT_TYPE, "\"{}\" is not a domain", name.name);
        }
        Ok(())
    }

    pub(super) fn grant(&mut self, grant: &Grant) -> Result<()> {
        if let Some(possible) = self.check_open_objects(&grant.on)? {
            if !grant.is_granted {
                return refuse("revoking the use of a type, a language or a tablespace");
            }
            let named = self.without_strangers(&grant.roles)?;
            self.grantees(&named, true)?;
            return grant.privileges.iter().try_for_each(|(named, columns)| match columns.is_empty() {
                true => among(*named, possible).map(drop),
                false => Err(no_columns()),
            });
        }
        let objects = self.granted_objects(&grant.on, grant.is_granted)?;
        let named = self.without_needless_strangers(grant, &objects)?;
        let roles = self.grantees(&named, grant.is_granted)?;
        if grant.with_option {
            self.check_have_option(&roles, &objects)?;
        }
        if let GrantedOn::Future { creators, schemas, kind } = &grant.on {
            return self.grant_by_default(grant, &roles, creators, schemas, *kind);
        }
        for (object, kind) in objects {
            account::spend(roles.len() * grant.privileges.len())?;
            if !self.authority().owns(object) {
                if (self.authority().held(object, kind) | self.authority().held_on_column(object, None))
                    .is_empty()
                {
                    return Err(denied(&self.catalog, DENIED, object));
                }
                // PostgreSQL only warns.
                let warning = denied(&self.catalog, "no privileges were changed for", object);
                self.notice = Some(SqlError { state: SqlState(*b"01007"), ..warning });
                continue;
            }
            for (named, columns) in &grant.privileges {
                let possible = if columns.is_empty() { kind.all() } else { Allowed::ON_COLUMNS };
                let privileges = among(*named, possible)?;
                if grant.is_granted {
                    self.note_deputies(&roles, privileges);
                }
                let mut numbers = self.column_numbers(object, columns)?;
                if columns.is_empty() {
                    let list = self.rights.list(object, kind).into_owned();
                    self.rights.lists.insert((object, WHOLE), list);
                    numbers.push(WHOLE);
                    numbers.extend(
                        self.rights.column_lists(object).map(|it| it.0).filter(|_| !grant.is_granted),
                    );
                }
                for &role in &roles {
                    self.check_revocable(grant, role, kind, privileges)?;
                    for &number in &numbers {
                        self.rights.lists.entry((object, number)).or_default().set(
                            role,
                            privileges,
                            grant.is_granted,
                        );
                    }
                }
            }
        }
        Ok(())
    }

    /// Set-up scripts grant USAGE on `public` to roles that their own may not know of. Everyone has that already.
    fn without_needless_strangers(&mut self, grant: &Grant, objects: &[(Id, Kind)]) -> Result<Vec<RoleName>> {
        let is_open = |&(object, kind): &(Id, Kind)| {
            kind == Kind::Schema
                && self
                    .rights
                    .list(object, kind)
                    .0
                    .iter()
                    .any(|it| it.0 == EVERYONE && it.1.contains(Allowed::USAGE))
        };
        let is_needless = grant.is_granted
            && grant.privileges.iter().all(|it| it.0 == Some(Allowed::USAGE))
            && !objects.is_empty()
            && objects.iter().all(is_open);
        if is_needless { self.without_strangers(&grant.roles) } else { Ok(grant.roles.clone()) }
    }

    /// Only a superuser can tell that a role does not exist.
    fn without_strangers(&mut self, roles: &[RoleName]) -> Result<Vec<RoleName>> {
        let mut known = Vec::new();
        for role in roles {
            match role {
                RoleName::Named(name)
                    if !self.actor.is_superuser() && name != PUBLIC && self.find_role(role)?.is_none() =>
                {
                    let message = format!(
                        "role \"{name}\" is not known in this database, so nothing was granted to it"
                    );
                    self.notice = Some(SqlError::new(SqlState(*b"01007"), message));
                }
                _ => known.push(role.clone()),
            }
        }
        Ok(known)
    }

    /// Only an owner may grant, so WITH GRANT OPTION is taken only where it adds nothing.
    fn check_have_option(&self, roles: &[RoleKey], objects: &[(Id, Kind)]) -> Result<()> {
        let owns_all = |&role: &RoleKey| {
            role != EVERYONE
                && objects
                    .iter()
                    .all(|it| Authority { actor: self.rights.role(role), rights: &self.rights }.owns(it.0))
        };
        if objects.is_empty() || !roles.iter().all(owns_all) { Err(no_option()) } else { Ok(()) }
    }

    /// A REVOKE must not seem to have taken what the role still has on the whole database.
    fn check_revocable(&self, grant: &Grant, role: RoleKey, kind: Kind, privileges: Allowed) -> Result<()> {
        if grant.is_granted || role == EVERYONE {
            return Ok(());
        }
        match self.find_role(&RoleName::Named(self.rights.role(role).name().into()))? {
            Some(actor)
                if !actor.is_superuser() && kind.implied_by(actor.privileges).intersects(privileges) =>
            {
                Err(SqlError::unsupported(
                    format_args!("revoking in one place what {} has on the whole database", actor.name()),
                    "Give it only CONNECT ON DATABASE, and grant the rest table by table.",
                ))
            }
            _ => Ok(()),
        }
    }

    fn column_numbers(&self, object: Id, names: &[String]) -> Result<Vec<u16>> {
        let position = |name: &String| match self.catalog.find_id(object) {
            Some(Relation::Table(table)) => table.position(name),
            Some(Relation::View(own)) => view::position(own, name),
            _ => Err(no_columns()),
        };
        names.iter().map(|name| Ok(position(name)? as u16 + 1)).collect()
    }

    fn grant_by_default(
        &mut self,
        grant: &Grant,
        roles: &[RoleKey],
        creators: &[RoleName],
        schemas: &[String],
        kind: Kind,
    ) -> Result<()> {
        if grant.privileges.iter().any(|it| !it.1.is_empty()) || kind == Kind::Schema && !schemas.is_empty() {
            return Err(SqlError::new(
                SqlState::INVALID_GRANT,
                "default privileges cannot be set for columns, or for schemas in one",
            ));
        }
        let privileges =
            grant.privileges.iter().map(|it| among(it.0, kind.all())).collect::<Result<Allowed>>()?;
        if grant.is_granted {
            self.note_deputies(roles, privileges);
        }
        let mut places =
            schemas.iter().map(|it| self.schema_to_grant(it).map(Some)).collect::<Result<Vec<_>>>()?;
        places.extend(schemas.is_empty().then_some(None));
        roles.iter().try_for_each(|&role| self.check_revocable(grant, role, kind, privileges))?;
        for creator in if creators.is_empty() { &[RoleName::Current] } else { creators } {
            let creator = self.role(creator).and_then(|it| self.check_is_member(&it).map(|()| it))?;
            let creator = self.rights.remember(&creator);
            for &place in &places {
                // One for a schema adds to that for all.
                let first = || if place.is_some() { List::default() } else { List::first(kind, creator) };
                let entry = self.rights.defaults.entry((creator, place, kind));
                let (_, list) = entry.or_insert_with(|| (self.catalog.new_id(), first()));
                roles.iter().for_each(|&role| list.set(role, privileges, grant.is_granted));
            }
        }
        Ok(())
    }

    /// Gives a new object what its creator's default privileges say.
    pub(super) fn apply_defaults(&mut self, object: Id, schema: Id, kind: Kind) {
        let creator = self.actor.key();
        let [anywhere, here] =
            [None, Some(schema)].map(|place| self.rights.defaults.get(&(creator, place, kind)));
        if anywhere.is_none() && here.is_none() {
            return;
        }
        let mut list = anywhere.map_or_else(|| List::first(kind, creator), |it| it.1.clone());
        list.hand_over(creator, self.rights.owner(object).key());
        here.iter().flat_map(|it| &it.1.0).for_each(|&(role, privileges)| list.set(role, privileges, true));
        self.rights.lists.insert((object, WHOLE), list);
    }
}
