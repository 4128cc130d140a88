//! What the catalogs say of owners, privileges and policies.

use catalog::{Catalog, Id, Relation, View, policy::Policy};
use sqlparser::ast::SetExpr;
use values::{
    Result, SqlError,
    Type::{Bool, Int8, Oid, Text},
    Value, fail,
};

use super::{
    Datum, Table,
    depend::Address,
    describe::{self, Describer},
    functions::{Builtin, define, id},
    row,
    session::{column_names, role_name, role_oid},
    spell, table,
};
use crate::{
    Privileges,
    rights::{Actor, Allowed, Authority, EVERYONE, Kind, List, RoleKey},
    sqlite::context::Context,
    syntax,
};

pub const TABLES: &[Table] = &[
    Table {
        name: "pg_policy pg_policies",
        columns: "",
        rows: |context| {
            let of = |(table, policy): (&catalog::Table, &Policy<View>)| {
                let names = Vec::from_iter(
                    context.rights().audience(policy.id).iter().map(|&it| context.grantee(it)),
                );
                let mut sorted = Vec::from_iter(names.iter().map(|name| name.unwrap_or("public")));
                sorted.sort_unstable();
                let tree = |it: &Option<View>| {
                    describe::tree(context, |own| own.policy_condition(table, it.as_ref()?))
                };
                let text =
                    |it: &Option<View>| Describer::plain(context).policy_condition(table, it.as_ref()?);
                row![oid: policy.id, polname: &policy.name, polrelid: table.id, polpermissive: policy.is_permissive,
                     polcmd: policy.verb.map_or("*", |verb| ["r", "a", "w", "d"][verb as usize]),
                     polroles: Vec::from_iter(names.iter().map(|name| name.map_or(0, role_oid))),
                     polqual: tree(&policy.using), polwithcheck: tree(&policy.check),
                     schemaname: context.schema(table.schema), tablename: &table.name, policyname: &policy.name,
                     permissive: if policy.is_permissive { "PERMISSIVE" } else { "RESTRICTIVE" }, roles: sorted,
                     cmd: policy.verb.map_or("ALL", |verb| verb.keyword()), qual: text(&policy.using), with_check: text(&policy.check)]
            };
            context.catalog.policies().map(of).collect()
        },
    },
    Table {
        name: "pg_default_acl",
        columns: "",
        rows: |context| {
            let of = |(&(creator, schema, kind), (oid, list)): (
                &(RoleKey, Option<Id>, Kind),
                &(Id, List),
            )| {
                let creator = context.rights().role(creator).name();
                row![oid: *oid, defaclrole: role_oid(creator), defaclnamespace: schema.unwrap_or(0),
                     defaclobjtype: ["r", "S", "f", "n"][kind as usize], defaclacl: context.items(list, creator)]
            };
            context.rights().defaults.iter().map(of).collect()
        },
    },
];

pub const BUILTINS: &[Builtin] = &[
    // Behind `has_table_privilege` and its kin: the kind of object, the role, the object, the rights, and a column's number.
    define("pg_has_privilege", &[Text, Text, Oid, Text, Int8], Bool, has_privilege)
        .optional(1)
        .shows_rights(),
    define("pg_is_member", &[Text, Text, Text], Bool, is_member).shows_rights(),
    define("pg_attnum", &[Oid, Text], Int8, |context, arguments| {
        let (names, name) = (column_names(context, id(arguments)), arguments[1].text());
        match names.iter().position(|own| *own == name) {
            None if catalog::SYSTEM_COLUMNS.contains(&name) => Ok((-1).into()),
            None if !names.is_empty() => fail!(UNDEFINED_COLUMN, "column \"{name}\" does not exist"),
            found => Ok(found.map(|at| at + 1).datum()),
        }
    }),
    define("row_security_active", &[Oid], Bool, |context, arguments| {
        let table = context.catalog.tables.iter().find(|table| table.id == id(arguments));
        Ok(table.is_some_and(|table| context.authority().policies(table).is_some()).into())
    })
    .of_relation(),
    define("pg_sees_whole", &[Int8, Int8], Bool, |context, arguments| {
        let through = Some(id(&arguments[1..])).filter(|&view| view != 0);
        context.check_sees_whole(id(arguments), through).map(|()| true.into())
    }),
    // For each role that the database names: its key, whether it lends its rights, and its name.
    define("bucketbound_roles", &[], values::Type::Array(&Text), |context, _| {
        let definers = context.rights().definers(&context.catalog);
        let of =
            |role: &Actor| format!("{} {} {}", role.key(), definers.contains(&role.key()), role.last_name());
        Ok(Vec::from_iter(context.rights().roles().map(of)).datum())
    })
    .shows_rights(),
    // The same for the roles that may be merchants.
    define("bucketbound_authors", &[], values::Type::Array(&Text), |context, _| {
        Ok(Vec::from_iter(context.doubtful_authors().map(|(key, name)| format!("{key} false {name}")))
            .datum())
    })
    .shows_rights(),
    // For `migrate`. Roles and tables come in turn.
    define("bucketbound_unrecorded_tables", &[], values::Type::Array(&Text), |context, _| {
        let pairs = context.unrecorded_tables().into_iter();
        Ok(Vec::from_iter(pairs.flat_map(|(role, table)| [role, table].map(String::from))).datum())
    })
    .shows_makers(),
    define("pg_readable_sequence", &[Oid], Int8, |context, oid| {
        context.check_sequence_rights(id(oid), Allowed::SELECT | Allowed::USAGE).map(|()| oid[0].clone())
    })
    .shows_rights(),
    define("bucketbound_has_row_security", &[], Bool, |context, _| {
        Ok(context.catalog.tables.iter().any(|table| context.is_closed(table)).into())
    })
    .shows_rights(),
    define("bucketbound_tables_without_owner", &[], values::Type::Array(&Text), |context, _| {
        let tables = context.catalog.tables.iter().filter(|it| context.rights().lacks_owner(it));
        let name = |table: &catalog::Table| {
            let schema = context.catalog.schema_name(table.schema).unwrap_or_default();
            format!("{}.{}", values::quote_identifier(schema), values::quote_identifier(&table.name))
        };
        Ok(Vec::from_iter(tables.map(name)).datum())
    })
    .shows_rights(),
    // The columns of the other lasting tables.
    define("bucketbound_open_tables", &[], values::Type::Array(&Text), |context, _| {
        let is_temporary = |id| context.catalog.schemas.iter().any(|it| it.id == id && it.holder.is_some());
        let open =
            context.catalog.tables.iter().filter(|it| !context.is_closed(it) && !is_temporary(it.schema));
        let columns = open.flat_map(|table| table.live_columns().map(|(at, _)| format!("{}_{at}", table.id)));
        Ok(Vec::from_iter(columns).datum())
    })
    .shows_rights(),
];

impl Context {
    /// Whether row security keeps the role from a table's past and its changes. A session asks as `postgres` for a role that
    /// lacks CREATE on the database, which is kept from all such tables.
    fn is_closed(&self, table: &catalog::Table) -> bool {
        table.has_row_security && (self.actor.role.is_none() || !self.authority().is_owner_of(table))
    }

    /// Its session has looked up the roles that the statement's own words name.
    pub fn find_role(&self, name: &str) -> Result<Option<Actor>> {
        if let Some(role) = Actor::predefined(name) {
            return Ok(Some(role));
        } else if self.running.iter().flat_map(|it| &it.changed_roles).any(|role| role == name) {
            let what = format!("naming the role \"{name}\" in the DO that creates or drops it");
            return Err(SqlError::unsupported(what, "Name it in a later statement."));
        }
        let named = self.settings.iter().flat_map(|settings| &settings.named_roles);
        let found = [&self.actor, Actor::ADMINISTRATOR].into_iter().find(|it| it.name() == name);
        match (found, named.into_iter().find(|(own, _)| own == name)) {
            (Some(actor), _) => Ok(Some(actor.clone())),
            (None, Some((_, answer))) => Ok(answer.clone()),
            (None, None) => Err(SqlError::unsupported(
                format_args!("naming the role \"{name}\" in a function, or by a value,"),
                "Write its name in the statement itself, or in DO.",
            )),
        }
    }

    /// `None` for PUBLIC.
    fn grantee(&self, role: RoleKey) -> Option<&str> {
        (role != EVERYONE).then(|| self.rights().role(role).name())
    }

    pub(super) fn owner(&self, object: Id) -> &str {
        self.rights().owner(object).name()
    }

    pub(super) fn owner_oid(&self, object: Id) -> Id {
        role_oid(self.owner(object))
    }

    fn items(&self, list: &List, owner: &str) -> Vec<String> {
        let item = |&(role, held): &(RoleKey, Allowed)| {
            format!("{}={}/{}", spelt(self.grantee(role).unwrap_or_default()), held.letters(), spelt(owner))
        };
        list.0.iter().map(item).collect()
    }

    /// The `aclitem`s of an object or a column, unless it has those that it began with.
    pub(super) fn access_list(&self, object: Id, number: u16) -> Option<Vec<String>> {
        Some(self.items(self.rights().lists.get(&(object, number))?, self.owner(object)))
    }

    /// Whether `information_schema` shows it.
    pub(super) fn may_use(&self, relation: Relation) -> bool {
        let (own, id) = (self.authority(), relation.id());
        let kind = Kind::of(relation);
        own.owns(id) || !(own.held(id, kind) | own.held_on_column(id, None)).is_empty()
    }

    /// The same for the column at this position.
    pub(super) fn may_use_column(&self, relation: Id, position: usize) -> bool {
        let own = self.authority();
        let held = own.held(relation, Kind::Table) | own.held_on_column(relation, Some(position as u16 + 1));
        own.owns(relation) || held.intersects(Allowed::ON_COLUMNS)
    }

    /// A row of `information_schema` for each of these privileges that the list gives to anyone.
    pub(super) fn privilege_rows(&self, relation: Id, list: &List, among: Allowed) -> Vec<super::Row> {
        let (owner, mut rows) = (self.rights().owner(relation), Vec::new());
        let sees_all = self.actor.privileges.contains(Privileges::SELECT) || self.authority().owns(relation);
        for &(role, held) in list.0.iter().filter(|it| sees_all || self.actor.answers_to(it.0)) {
            let yes = |is_so| if is_so { "YES" } else { "NO" };
            rows.extend((held & among).iter_names().map(|(name, one)| {
                row![grantor: owner.name(), grantee: self.grantee(role).unwrap_or("PUBLIC"), privilege_type: name,
                     is_grantable: yes(role == owner.key()), with_hierarchy: yes(one == Allowed::SELECT)]
            }));
        }
        rows
    }

    /// By its name, or by its oid.
    fn asked_role(&self, text: &str) -> Result<Actor> {
        let name = text.parse().ok().and_then(|oid| role_name(self, oid)).unwrap_or(text);
        if name == "public" {
            return Ok(Actor { role: Some(Default::default()), privileges: Privileges::empty() });
        }
        self.find_role(name)?.map_or_else(|| fail!(UNDEFINED_OBJECT, "role \"{name}\" does not exist"), Ok)
    }
}

/// A role's name in an `aclitem`.
pub(super) fn spelt(name: &str) -> String {
    match name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_') {
        true => name.to_owned(),
        false => format!("\"{}\"", name.replace('"', "\"\"")),
    }
}

/// What `postgres` has or gives in `public` is shown as `pg_database_owner`'s.
pub fn as_database_owners(item: &str) -> String {
    let owner = super::session::DATABASE_OWNER.1;
    let item = item.strip_prefix("postgres=").map_or(item.into(), |rest| format!("{owner}={rest}"));
    format!("{}{owner}", item.trim_end_matches("postgres"))
}

/// Each right in a list such as `select, insert with grant option`, and whether it asks for the option.
fn asked_rights(list: &str) -> impl Iterator<Item = (String, bool)> {
    list.split(',').map(|written| {
        let written = written.trim().to_ascii_uppercase();
        let right = written.trim_end_matches(" WITH GRANT OPTION").trim_end_matches(" WITH ADMIN OPTION");
        (right.to_owned(), right != written)
    })
}

fn unrecognized<T>(right: &str) -> Result<T> {
    fail!(INVALID_PARAMETER, "unrecognized privilege type: \"{right}\"")
}

fn has_privilege(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let (what, actor, object) =
        (arguments[0].text(), &context.asked_role(arguments[1].text())?, id(&arguments[2..]));
    let authority = Authority { actor, rights: context.rights() };
    let (relation, is_system) =
        (context.catalog.find_id(object), table::ALL.iter().any(|it| it.oid == object));
    let on_relation = match relation {
        _ if table::ALL.iter().any(|it| it.oid == object && it.is_closed()) && !actor.is_superuser() => {
            Allowed::empty()
        }
        _ if is_system && !actor.is_superuser() => Allowed::SELECT,
        Some(Relation::Sequence(_)) if !actor.is_superuser() => authority.held(object, Kind::Sequence),
        _ => authority.held(object, Kind::Table),
    };
    let is_relation = relation.is_some() || is_system;
    let (possible, held, exists) = match (what, arguments.get(4).map(Value::int)) {
        ("table", _) => (Kind::Table.all(), on_relation, is_relation),
        ("column", None) => {
            (Allowed::ON_COLUMNS, on_relation | authority.held_on_column(object, None), is_relation)
        }
        ("column", Some(number)) => {
            let name = column_names(context, object).get((number - 1) as usize).copied();
            let exists =
                (-6..0).contains(&number) || name.is_some_and(|it| !it.starts_with("........pg.dropped."));
            let own = authority.held_on_column(object, Some(number as u16));
            (Allowed::ON_COLUMNS, on_relation | own, is_relation && exists)
        }
        ("sequence", _) => {
            relation.map(|it| it.of_kind(crate::Object::Sequence)).transpose()?;
            (Kind::Sequence.all(), authority.held(object, Kind::Sequence), is_relation)
        }
        ("schema", _) => (
            Kind::Schema.all(),
            authority.held(object, Kind::Schema),
            context.catalog.schema_name(object).is_some(),
        ),
        ("function", _) => (Allowed::EXECUTE, authority.held(object, Kind::Function), true),
        ("database", _) => (Allowed::CREATE, Kind::Schema.implied_by(actor.privileges), true),
        _ => (Allowed::USAGE, Allowed::USAGE, true),
    };
    let mut holds = false;
    for (right, with_option) in asked_rights(arguments[3].text()) {
        let has = match (what, &*right) {
            // No version since 8.2 has this right, but all take its name.
            ("table", "RULE") => false,
            ("database", "CONNECT") => !actor.privileges.is_empty(),
            ("database", "TEMPORARY" | "TEMP") => actor.owns_database(),
            _ => match Allowed::from_name(&right).filter(|it| possible.contains(*it)) {
                Some(privilege) => held.contains(privilege),
                None => return unrecognized(&right),
            },
        };
        holds |= has && (!with_option || actor.is_superuser() || !is_system && authority.owns(object));
    }
    Ok(exists.then_some(holds).datum())
}

/// `pg_has_role`. Whoever owns the database may do all that `postgres` could with what is shown as its own.
fn is_member(context: &mut Context, arguments: &[Value]) -> Result<Value> {
    let (actor, asked) = (context.asked_role(arguments[0].text())?, arguments[1].text());
    let is_it = |name: &str| name == asked || asked.parse() == Ok(role_oid(name));
    let is_itself = is_it(actor.name()) || is_it("postgres") && actor.owns_database();
    // A role that serves several merchants may be in a group of each.
    let is_known = |group: &&crate::Group| {
        context.actor.is_superuser()
            || context.actor.groups().iter().any(|own| own.key == group.key)
            || context.rights().roles().any(|role| role.key() == group.key)
            || context.find_role(&group.name).is_ok_and(|found| found.is_some())
    };
    let (group, mut holds) = (actor.groups().iter().find(|group| is_it(&group.name)).filter(is_known), false);
    for (right, with_option) in asked_rights(arguments[2].text()) {
        let has = match &*right {
            "MEMBER" => group.is_some(),
            "USAGE" => group.is_some_and(|group| group.is_inherited),
            _ => return unrecognized(&right),
        };
        holds |= actor.is_superuser() || !with_option && (has || is_itself);
    }
    Ok(holds.into())
}

impl Describer<'_> {
    fn policy_condition(self, table: &catalog::Table, stored: &View) -> Option<String> {
        let SetExpr::Select(select) = *syntax::query(&stored.query).ok()?.body else { return None };
        let mut condition = select.selection?;
        if stored.query.matches("SELECT ").count() == 1 {
            syntax::column_names::respell(&mut condition, None);
            let text = syntax::stored(&condition, syntax::expression).ok()?;
            return Some(self.condition(table, &catalog::Expression { text, columns: Vec::new() }));
        }
        let spelt = spell::policy(self.context, self.pretty, stored)
            .or_else(|| spell::policy_as_written(self, table, stored).ok());
        Some(spelt.unwrap_or_else(|| condition.to_string()))
    }
}

pub fn dependencies(catalog: &Catalog, mut add: impl FnMut(Address, Address, &'static str)) {
    for (table, policy) in catalog.policies() {
        let own = ("pg_policy", policy.id, 0);
        add(own, ("pg_class", table.id, 0), "a");
        for used in policy
            .using
            .iter()
            .chain(&policy.check)
            .flat_map(|it| &it.uses)
            .filter(|it| it.column.is_none() && it.relation != table.id)
        {
            add(
                own,
                catalog.object(used.relation).map_or(("pg_class", used.relation, 0), super::objects::address),
                "n",
            );
        }
    }
}
