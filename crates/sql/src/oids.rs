//! What an oid says of the database that it belongs to.
//!
//! Each database counts its own ids, and merchants have the same definitions, so the same id means something in all of them.
//! A client of `postgres` takes them for the schemas of one database, and may bring an oid back at any time, on any
//! connection. So it is shown ids that are moved up by a hash of their database's name, and only that database takes them back.
//!
//! Types keep their oids, which plans and prepared statements share between databases. For those, the session has to
//! remember which database told it the number.

use std::{borrow::Cow, ops::Range};

use values::{Result, SqlError, Type, Value};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    ALWAYS_THERE, Argument, Object, Reached, Statement,
    catalog::{FIRST_ID, Id, PUBLIC_ID},
    plan::HiddenCatalogs,
    sqlite::context::Context,
};

/// Those of databases and roles, which are hashes of their names. Ids lie below them. Above come the oids of row types, of
/// enums, of defaults and of composite types, and then the moved ids. All fit an `int4`.
const OF_NAMES: Range<Id> = 1 << 21..1 << 29;
const MOVED: Range<Id> = 25 << 26..(1 << 31) - (1 << 20);
/// Where a database's moved ids may begin.
const ORIGINS: Range<Id> = MOVED.start..MOVED.end - (1 << 25);

/// A number that a client may mean as the oid of something in a database.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Oid {
    /// That of `public`, which to a client of `postgres` is in that database.
    Public,
    Moved(Id),
    /// Any database may have it.
    Counted(Id),
}

impl Oid {
    pub fn of(number: u64) -> Option<Self> {
        match Id::try_from(number).ok()? {
            PUBLIC_ID => Some(Self::Public),
            oid if MOVED.contains(&oid) => Some(Self::Moved(oid)),
            oid if oid <= FIRST_ID || oid >= MOVED.end || OF_NAMES.contains(&oid) => None,
            oid => Some(Self::Counted(oid)),
        }
    }
}

fn hash_into(range: Range<Id>, name: &str) -> Id {
    range.start + (xxh3_64(name.as_bytes()) % u64::from(range.end - range.start)) as Id
}

/// The oid of a database or a role, unless another name has the same.
pub fn of_name(name: &str) -> Id {
    hash_into(OF_NAMES, name)
}

/// The first of a database's moved ids, which is that of its schema `public`.
pub fn origin(database: &str) -> Id {
    hash_into(ORIGINS, database)
}

pub fn homeless(oid: Id) -> SqlError {
    SqlError::unsupported(
        format_args!("the oid {oid} without the database that it is from"),
        "Name that schema in the query too, as in 'm1.t'::regclass or nspname = 'm1', or connect to its database.",
    )
}

impl Context {
    fn moves_ids(&self) -> bool {
        !self.naming.sees_schemas && self.naming.reached != Reached::Directly
    }

    /// What the client is shown for an id that is not a domain's. Any other oid stays as it is.
    pub fn moved(&self, id: Id) -> Id {
        match id {
            _ if !self.moves_ids() => id,
            PUBLIC_ID if self.database != ALWAYS_THERE => origin(&self.database),
            _ if id > FIRST_ID && id <= self.catalog.last_id() => origin(&self.database) + (id - FIRST_ID),
            _ => id,
        }
    }

    /// The ids of its domains, if others are moved. Other types' oids are no ids.
    pub fn unmoved(&self) -> host::Set<Id> {
        let objects = self.moves_ids().then(|| self.catalog.objects()).into_iter().flatten();
        objects.filter(|object| object.kind() == Object::Domain).map(|object| object.id).collect()
    }

    /// For a value of type `oid`.
    pub fn show_oid(&self, value: &mut Value, unmoved: &host::Set<Id>) {
        if let Value::Int(oid) = value
            && !unmoved.contains(&(*oid as Id))
        {
            *oid = self.moved(*oid as Id).into();
        }
    }

    /// The id that this was moved from, if it is one of this database's.
    pub fn moved_from(&self, oid: Id) -> Option<Id> {
        let offset =
            (oid >= MOVED.start && self.moves_ids()).then(|| oid.checked_sub(origin(&self.database)))??;
        let id = if offset == 0 { PUBLIC_ID } else { FIRST_ID + offset };
        (id <= self.catalog.last_id()).then_some(id)
    }

    fn is_foreign(&self, oid: Id) -> bool {
        MOVED.contains(&oid) && self.moves_ids() && self.moved_from(oid).is_none()
    }

    /// A builtin's arguments, with this database's own ids in them.
    pub fn with_own_ids<'v>(&self, types: &[Type], arguments: &'v [Value]) -> Result<Cow<'v, [Value]>> {
        let mut own = Cow::from(arguments);
        for (at, pair) in types.iter().zip(arguments).enumerate() {
            let (Type::Oid, &Value::Int(oid)) = pair else { continue };
            if let Some(id) = self.moved_from(oid as Id) {
                own.to_mut()[at] = i64::from(id).into();
            } else if self.is_foreign(oid as Id) {
                return Err(homeless(oid as Id));
            }
        }
        Ok(own)
    }

    /// A client of `postgres` expects every merchant's rows from such a view. Any string may be the name of another.
    pub fn check_hidden_catalogs(&self, hidden: HiddenCatalogs, statement: &Statement) -> Result<()> {
        let is_foreign = |oid| matches!(oid, Oid::Moved(oid) if self.is_foreign(oid));
        let may_name_other = |argument: Argument| {
            argument.oids().into_iter().any(is_foreign)
                || Type::from_oid(argument.oid).is_none_or(|ty| !ty.is_integer() && ty != Type::Oid)
        };
        if self.moves_ids()
            && (hidden == HiddenCatalogs::BySchema
                || statement.template.contains('\'')
                || statement.typed_arguments().any(may_name_other))
        {
            let what = "searching the catalogs through a view or a function, on a connection to postgres,";
            return Err(SqlError::unsupported(
                what,
                "Connect to the database, or query the catalogs themselves.",
            ));
        }
        Ok(())
    }

    /// Another database's oid would find nothing here, which the client would take for an answer.
    pub fn check_asked_oids(&self) -> Result<()> {
        let mut asked = self.naming.session.iter().flat_map(|session| &session.oids);
        asked.find(|&&oid| self.moved_from(oid).is_none()).map_or(Ok(()), |&oid| Err(homeless(oid)))
    }
}
