//! What an oid says of the database that it belongs to.
//!
//! Each database counts its own ids, and merchants have the same definitions, so the same id means something in all of them.
//! A client of `postgres` takes them for the schemas of one database, and may bring an oid back at any time, on any
//! connection. So it is shown ids that are moved up by a hash of their database's name, and only that database takes them back.
//!
//! Plans and prepared statements are shared between databases, so inside them a type keeps the oid that it was counted
//! with. It is moved where it leaves for the client: in the catalogs' rows, in descriptions and in binary arrays.

use std::{borrow::Cow, ops::Range};

use values::{Result, SqlError, Type, Value};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    ALWAYS_THERE, Argument, Arguments, Naming, Reached, Statement,
    catalog::{Catalog, FIRST_ID, Id, PUBLIC_ID},
    plan::HiddenCatalogs,
    sqlite::context::Context,
    system::row_types,
};

/// Those of databases and roles, which are hashes of their names. Ids lie below them. Above come the oids of row types, of
/// enums, of defaults and of composite types, and then the moved ids. All fit an `int4`.
const OF_NAMES: Range<Id> = 1 << 21..1 << 29;
const MOVED: Range<Id> = 25 << 26..(1 << 31) - (1 << 20);
/// Where a database's moved ids may begin.
const ORIGINS: Range<Id> = MOVED.start..MOVED.end - (1 << 25);
/// Each id has so many moved oids in a row: its own, that of the type which is named after it, and that of its arrays.
pub const STRIDE: Id = 3;

/// A number that a client may mean as the oid of something in a database.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Oid {
    /// That of `public`, which to a client of `postgres` is in that database.
    Public,
    Moved(Id),
    /// That of an extension's type, which is the same in all the databases that have it.
    Extension(Id),
    /// Any database may have it: a default's oid, or one from a merchant's own connection.
    Counted(Id),
}

impl Oid {
    pub fn of(number: u64) -> Option<Self> {
        match Id::try_from(number).ok()? {
            PUBLIC_ID => Some(Self::Public),
            oid if MOVED.contains(&oid) => Some(Self::Moved(oid)),
            oid if Type::from_oid(oid).is_some_and(Type::is_of_extension) => Some(Self::Extension(oid)),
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
    hash_into(ORIGINS, database).next_multiple_of(STRIDE)
}

/// The oids of the types that may be named after an id, each with that of its arrays.
fn types_of(id: Id) -> [[Id; 2]; 3] {
    let [of_enum, of_composite] = [Type::nth_enum(id).oid(), Type::nth_composite(id).oid()];
    [[of_enum, of_enum + 1], [of_composite, of_composite + 1], row_types::oids(id)]
}

/// The id that an oid of a database's own is counted from, and its place among that id's moved oids.
fn counted_from(oid: Id) -> Option<(Id, Id)> {
    let of_pairs = |first: Type| Some((oid.checked_sub(first.oid())? / 2, 1 + oid % 2));
    let of_rows = || row_types::oids(0).into_iter().zip(1..).filter(|it| oid >= it.0).last();
    let (id, place) = (of_pairs(Type::nth_composite(0)).or_else(|| of_pairs(Type::nth_enum(0))))
        .or_else(|| of_rows().map(|(first, place)| (oid - first, place)))
        .unwrap_or((oid, 0));
    (id > FIRST_ID).then_some((id, place))
}

/// No database counts far enough to saturate this, but a column's type is taken from a peer unchecked.
fn moved_to(database: &str, (id, place): (Id, Id)) -> Id {
    (origin(database) + place).saturating_add((id - FIRST_ID).saturating_mul(STRIDE))
}

/// What a client of `postgres` is shown for a column's type or table, or a parameter's type. `None` if all databases have it.
pub fn of_type(oid: Id, database: &str) -> Option<Id> {
    counted_from(oid).map(|counted| moved_to(database, counted))
}

/// What this was moved from, if it is one of that database's.
fn moved_from(oid: Id, database: &str, catalog: &Catalog) -> Option<Id> {
    let offset = oid.checked_sub(origin(database))?;
    let (id, place) = (FIRST_ID + offset / STRIDE, (offset % STRIDE) as usize);
    match place {
        _ if id > catalog.last_id() => None,
        0 => Some(if id == FIRST_ID { PUBLIC_ID } else { id }),
        _ => {
            let [of_enum, of_composite, of_row] = types_of(id);
            let defined = [of_enum, of_composite].into_iter().find(|oids| catalog.object(oids[0]).is_some());
            Some(defined.unwrap_or(of_row)[place - 1])
        }
    }
}

/// The statement as it is planned, if the client has declared a parameter to be of a type by a moved oid.
pub(crate) fn with_own_types(
    statement: &Statement,
    database: &str,
    catalog: &Catalog,
) -> Result<Option<Statement>> {
    if !statement.naming.moves_ids() || !statement.arguments.iter().any(|it| MOVED.contains(&it.oid)) {
        return Ok(None);
    }
    let mut arguments = Arguments::with_capacity(statement.arguments.size_in_bytes());
    for mut argument in statement.arguments.iter() {
        if MOVED.contains(&argument.oid) {
            argument.oid =
                moved_from(argument.oid, database, catalog).ok_or_else(|| homeless(argument.oid))?;
        }
        arguments.push(argument);
    }
    Ok(Some(Statement { arguments, ..statement.clone() }))
}

/// Writes a value in binary. An array says there what its elements are, and so must name an enum as `shown`.
pub(crate) fn write_binary(ty: Type, value: &Value, out: &mut Vec<u8>, shown: impl FnOnce(Id) -> Id) {
    let start = out.len();
    ty.write_binary(value, out);
    if let Type::EnumArray(element) | Type::CompositeArray(element) = ty {
        out[start + 8..start + 12].copy_from_slice(&shown(element).to_be_bytes());
    }
}

pub fn homeless(oid: Id) -> SqlError {
    SqlError::unsupported(
        format_args!("the oid {oid} without the database that it is from"),
        "Name that schema in the query too, as in 'm1.t'::regclass or nspname = 'm1', or connect to its database.",
    )
}

impl Naming {
    pub(crate) fn moves_ids(&self) -> bool {
        !self.sees_schemas && self.reached != Reached::Directly
    }
}

impl Context {
    /// What the client is shown for an id, or for the oid of one of the database's types. Any other oid stays as it is.
    pub fn moved(&self, oid: Id) -> Id {
        match counted_from(oid) {
            _ if !self.naming.moves_ids() => oid,
            _ if oid == PUBLIC_ID && self.database != ALWAYS_THERE => origin(&self.database),
            Some(counted) if counted.0 <= self.catalog.last_id() => moved_to(&self.database, counted),
            _ => oid,
        }
    }

    /// For a value of type `oid`, or an array of them.
    pub fn show_oids(&self, value: &mut Value) {
        match value {
            Value::Int(oid) => *oid = self.moved(*oid as Id).into(),
            Value::Array(oids) => oids.iter_mut().for_each(|oid| self.show_oids(oid)),
            _ => {}
        }
    }

    /// What this was moved from, if it is one of this database's.
    pub fn moved_from(&self, oid: Id) -> Option<Id> {
        (oid >= MOVED.start && self.naming.moves_ids())
            .then(|| moved_from(oid, &self.database, &self.catalog))?
    }

    fn is_foreign(&self, oid: Id) -> bool {
        MOVED.contains(&oid) && self.naming.moves_ids() && self.moved_from(oid).is_none()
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
        let is_of_others = || match hidden {
            HiddenCatalogs::None => false,
            HiddenCatalogs::ByPath => self.naming.leads == crate::Leads::Onward,
            HiddenCatalogs::Whole => {
                statement.template.contains('\'') || statement.typed_arguments().any(may_name_other)
            }
            HiddenCatalogs::BySchema => true,
        };
        if self.naming.moves_ids() && is_of_others() {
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

#[cfg(test)]
mod tests {
    #[test]
    fn the_largest_oid_is_moved_without_an_overflow() {
        assert_eq!(super::of_type(u32::MAX, "shop"), Some(u32::MAX));
    }
}
