//! How the client named the database that a statement runs on.
//!
//! To a client of `postgres` a database is also a schema. So what the catalogs call it, and what it means for it to be
//! missing, depend on how the client came to it. The template has lost that, and it travels beside it.
//!
//! It is also what the scanner concluded, and the engine holds the statement to it. Merchants have the same names, so one
//! that is meant for another database would be found here too. It is refused instead: an unqualified name unless the
//! search path [leads](Leads) here, and a qualified one unless the scanner has [seen](Naming::schemas) it.

use std::sync::Arc;

pub use catalog::namespace::{PUBLIC, no_schema};
use serde::{Deserialize, Serialize};
use values::{Result, SqlError, Wants};

use crate::{
    Statement,
    asking::{Sender, question},
    catalog::{Catalog, Name},
    namespace::SYSTEM_SCHEMAS,
    scan,
};

/// What the scanner writes for a `public.` that seems to stand before a column. It finds an alias of that name, and
/// no schema: if the scanner is wrong, the client meant another database's.
pub const PUBLIC_ALIAS: &str = "\"public (an alias)\".";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Naming {
    pub reached: Reached,
    /// The client connected to a database other than `postgres`, so to it a schema is one inside a database.
    pub sees_schemas: bool,
    pub leads: Leads,
    /// The schemas that the scanner saw named after the database, as in `m1.audit.events`.
    pub schemas: Vec<String>,
    /// It was authorised and audited as CREATE or DROP DATABASE.
    pub manages_database: bool,
    /// Only for a statement that may ask about it.
    pub session: Option<Box<SessionNames>>,
}

/// Where the search path leads, seen from the database that a statement runs on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Leads {
    #[default]
    Here,
    /// Here, and then to other databases. Only the session can look there, and only for a table of a query or a write.
    Onward,
    Elsewhere,
    /// The statement seemed to need no database, and runs on an empty image. No name means anything in that.
    Nowhere,
}

impl Leads {
    pub fn here(self) -> bool {
        matches!(self, Self::Here | Self::Onward)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reached {
    /// By the cluster itself, for its own ends.
    #[default]
    Directly,
    /// As `public`.
    ByConnection,
    ByQualifier,
    BySearchPath,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionNames {
    /// The database that the client connected to.
    pub database: Arc<str>,
    /// On a connection to `postgres`: the search path, without the entries that name no database.
    pub path: Vec<String>,
    /// What the role may do in the database that the statement runs on.
    pub privileges: crate::Privileges,
    /// Every setting's name and value, if the statement reads any.
    pub settings: Vec<(String, String)>,
    /// If the statement calls `currval` or `lastval`.
    pub drew: Option<crate::CurrentValues>,
    /// The [moved](crate::oids) oids among its arguments, all of which must be this database's.
    pub oids: Vec<u32>,
}

impl Naming {
    /// Whether the client takes the database for a schema. If it is missing, it is then as if empty.
    pub(crate) fn means_schema(&self) -> bool {
        !self.sees_schemas && matches!(self.reached, Reached::ByQualifier | Reached::BySearchPath)
    }

    /// Whether `a.t` means this database's schema `a` to the client, as it does in a template and in the catalog.
    pub(crate) fn is_at_home(&self) -> bool {
        self.reached == Reached::Directly || (self.sees_schemas && self.leads.here())
    }

    /// The entries of a `search_path` that nobody has set, as they are seen inside the database.
    pub(crate) fn default_path(&self) -> &'static [&'static str] {
        if self.sees_schemas { &["$user", PUBLIC] } else { &[PUBLIC] }
    }

    /// For whatever is about to answer that an unqualified name finds nothing.
    pub(crate) fn check_absent(&self) -> Result<()> {
        match self.leads {
            Leads::Here => Ok(()),
            Leads::Onward => Err(SqlError::unsupported(
                "looking for a name beyond the first entry of search_path",
                "The first entry does not have it, and only the tables of a query or a write are looked for in the others. Qualify the name.",
            )),
            Leads::Nowhere => Err(SqlError::unsupported(
                "a database's own name beside an advisory lock, or in a query of sessions,",
                "Work the value out in a query of its own, and pass it as a parameter.",
            )),
            Leads::Elsewhere => Err(SqlError::unsupported(
                "an unqualified name in a statement that does not run where search_path leads",
                "Qualify the name, or put its database first in search_path, before any \"$user\".",
            )),
        }
    }

    /// The same for this name, which the later entries of the path may be known to lack too.
    pub(crate) fn check_lacked(&self, name: &str, sender: &Sender) -> Result<()> {
        match self.leads == Leads::Onward && sender.neighbours().is_some_and(|it| it.surely_lack(name)) {
            true => Ok(()),
            false => self.check_absent(),
        }
    }

    /// For a statement that writes, and takes a number for a relation. Each database counts its own oids, so nothing
    /// says which one's catalog a client of several has it from.
    pub(crate) fn check_oid(&self) -> Result<()> {
        if self.is_at_home() {
            return Ok(());
        }
        let what = "a relation's oid in a statement that writes, unless you connected to its database,";
        Err(SqlError::unsupported(what, "Give the relation's name."))
    }

    /// For a schema's name in a template. Unless the scanner left it there, the client means another database by it.
    fn check_seen(&self, schema: &str) -> Result<()> {
        let is_seen =
            schema == PUBLIC || is_system_schema(schema) || self.schemas.iter().any(|it| it == schema);
        if is_seen || self.is_at_home() { Ok(()) } else { Err(beyond(schema)) }
    }

    /// Does that for each of the catalog's schemas that the template names. Any other gives an error anyway.
    pub(crate) fn check_schemas(&self, template: &str, catalog: &Catalog) -> Result<()> {
        if self.is_at_home() || catalog.schemas.iter().all(|schema| schema.name == PUBLIC) {
            return Ok(());
        }
        let holds = |name: &Name| {
            catalog.find(name, &[]).is_some()
                || catalog.find_type(name, &[]).is_some()
                || !catalog.callables(name, &[]).is_empty()
        };
        let named = scan::qualifiers(template, |name| name.schema.as_deref() != Some(PUBLIC) && holds(name))?;
        named
            .iter()
            .filter(|name| catalog.find_schema(name).is_some())
            .try_for_each(|name| self.check_seen(name))
    }
}

pub fn is_system_schema(name: &str) -> bool {
    SYSTEM_SCHEMAS.iter().any(|(_, own)| *own == name)
}

/// Refuses a qualifier that the statement was not routed by.
pub fn beyond(qualifier: &str) -> SqlError {
    SqlError::unsupported(
        format_args!("the qualifier \"{qualifier}\" in this place"),
        "It cannot choose the statement's database there. Put that first in search_path, and leave the qualifier out.",
    )
}

/// What the client hears of an error in `database`, which was met on an empty stand-in if that `is_missing`.
pub fn explain(mut error: SqlError, statement: &Statement, database: &str, is_missing: bool) -> SqlError {
    let naming = &statement.naming;
    if error.message == NO_SCHEMA_SELECTED {
        return naming.check_absent().err().unwrap_or(error);
    }
    let may_look_up = statement.sender.may_be_asked.contains(Wants::LOOK_UP);
    if may_look_up && crate::across::fleet::is_misplaced(&error) {
        return question(Wants::LOOK_UP);
    }
    let Some((kind, name)) = what_is_absent(&error) else { return error };
    // A query or a write misses the table, and so does a definition by a query. Anything else misses the schema.
    let words = || statement.template.split(|letter: char| !letter.is_ascii_alphabetic());
    let verb = words().next().unwrap_or_default();
    let verbs = ["", "select", "insert", "update", "delete", "with", "table", "values"];
    let is_data = verbs.iter().any(|own| own.eq_ignore_ascii_case(verb))
        || words().any(|word| word.eq_ignore_ascii_case("select"));
    let is_in_text =
        || scan::qualifiers(&statement.template, |_| true).is_ok_and(|all| all.contains(database));
    // Any other statement goes to a database if it has a name that only a database can know.
    let is_of_sessions =
        || ["advisory", "backend", "stat"].iter().any(|it| words().any(|word| word.eq_ignore_ascii_case(it)));
    let names_no_stranger = || naming.leads == Leads::Nowhere && !is_of_sessions();
    let misses_schema = is_missing && naming.reached == Reached::ByQualifier;
    let better = match (kind, name.split_once('.')) {
        ("type" | "function", None) if values::is_builtin(name) || names_no_stranger() => Ok(()),
        _ if misses_schema && (!is_data || (kind != "relation" && name.contains('.'))) => no_schema(database),
        ("relation", None) if may_look_up && naming.leads == Leads::Onward => Err(question(Wants::LOOK_UP)),
        ("relation" | "type" | "function", None) => naming.check_lacked(name, &statement.sender),
        ("constraint", None) => naming.check_absent(),
        // The database's name is in a value, which was read as the client meant it, unless the scanner left it in the text.
        _ if name.split('.').next() == Some(database) && !is_in_text() => Ok(()),
        ("schema", _) => naming.check_seen(name),
        (_, Some((schema, _))) => naming.check_seen(schema),
        _ => Ok(()),
    };
    if naming.means_schema() && name.starts_with("public.") {
        error.message = error.message.replacen(PUBLIC, database, 1);
    }
    better.err().unwrap_or(error)
}

/// The same for an error in the query of a function that a view, a default or a check has called.
pub fn explain_call(error: SqlError, naming: &Naming) -> SqlError {
    let is_unqualified = |(_, name): (&str, &str)| !name.contains('.') && !values::is_builtin(name);
    naming
        .check_absent()
        .err()
        .filter(|_| what_is_absent(&error).is_some_and(is_unqualified))
        .unwrap_or(error)
}

pub const NO_SCHEMA_SELECTED: &str = "no schema has been selected to create in";

/// The kind and the name of what an error says does not exist.
fn what_is_absent(error: &SqlError) -> Option<(&str, &str)> {
    const KINDS: [&str; 9] =
        ["relation", "table", "view", "sequence", "index", "constraint", "type", "function", "schema"];
    let (kind, name) = error.message.strip_suffix(" does not exist")?.split_once(' ')?;
    let name = if kind == "function" {
        name.split('(').next()?
    } else {
        name.strip_prefix('"')?.strip_suffix('"')?
    };
    (KINDS.contains(&kind) && !name.contains("\" ")).then_some((kind, name))
}
