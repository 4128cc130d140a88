//! The types of tables' and views' rows. Tools tell a table from an index by it.

use super::{Row, depend::Address, row};
use crate::{
    catalog::{Catalog, Id, Relation},
    sqlite::context::Context,
};

/// Their oids are the relation's, with these bits.
const ROW: Id = 1 << 29;
const ARRAY: Id = ROW | 1 << 28;

pub fn oid(relation: Relation) -> Option<Id> {
    matches!(relation, Relation::Table(_) | Relation::View(_)).then(|| relation.id() | ROW)
}

/// That of the rows of the relation with this id, and that of their arrays.
pub fn oids(relation: Id) -> [Id; 2] {
    [relation | ROW, relation | ARRAY]
}

fn all(catalog: &Catalog) -> impl Iterator<Item = (Relation<'_>, Id)> {
    catalog.relations().filter_map(|relation| Some((relation, oid(relation)?)))
}

/// The relation whose row has this type, or is its element.
pub fn relation(catalog: &Catalog, ty: Id) -> Option<Relation<'_>> {
    catalog.find_id(ty & !ARRAY).filter(|&relation| ty & ROW != 0 && oid(relation).is_some())
}

pub fn name(context: &Context, ty: Id) -> Option<String> {
    Some(context.visible_name(relation(&context.catalog, ty)?) + if ty & ARRAY == ARRAY { "[]" } else { "" })
}

/// For `pg_type`.
pub fn rows(context: &Context) -> impl Iterator<Item = Row> {
    all(&context.catalog).flat_map(|(relation, oid)| {
        let common = row![typnamespace: relation.schema(), typlen: -1, typalign: "d", typstorage: "x"];
        let own = row![oid: oid, typname: relation.name(), typtype: "c", typcategory: "C", typrelid: relation.id(), typarray: oid | ARRAY,
            typinput: 2290, typoutput: 2291, typreceive: 2402, typsend: 2403];
        let array = row![oid: oid | ARRAY, typname: format!("_{}", relation.name()), typtype: "b", typcategory: "A", typelem: oid,
            typinput: 750, typoutput: 751, typreceive: 2400, typsend: 2401];
        [[common.clone(), own].concat(), [common, array].concat()]
    })
}

pub fn dependencies(catalog: &Catalog, add: &mut impl FnMut(Address, Address, &'static str)) {
    for (relation, oid) in all(catalog) {
        add(("pg_type", oid, 0), ("pg_class", relation.id(), 0), "i");
        add(("pg_type", oid | ARRAY, 0), ("pg_type", oid, 0), "i");
    }
}
