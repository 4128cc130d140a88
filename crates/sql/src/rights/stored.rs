//! The stored form of a database's rights.
//!
//! Builds of stored format 12 gave every enum and composite type to any role without CREATE on the database that ran a
//! definition. So what we store ends with a mark, which those builds pass over and never write. Without it, the owners
//! of types are judged as they are read.

use catalog::{Catalog, Id, objects::Defined};
use syntax::Object;
use values::{Result, fail};

use super::{Allowed, Authority, Kind, Rights};

const OWNERS_ARE_SOUND: &[u8] = &[1];

impl Rights {
    pub fn encode(&self) -> Vec<u8> {
        [&postcard::to_stdvec(self).expect("plain data serializes"), OWNERS_ARE_SOUND].concat()
    }

    /// With whether it has the mark.
    pub fn decode(stored: &[u8]) -> Result<(Self, bool)> {
        match postcard::take_from_bytes(stored) {
            Ok((rights, rest)) => Ok((rights, rest == OWNERS_ARE_SOUND)),
            Err(_) => fail!(CORRUPT, "the database's rights are damaged"),
        }
    }

    /// A type goes to the owner of its schema, unless its own could have made it and no other role's columns hold it.
    /// `None` if no type has an owner.
    pub fn mend_owners_of_types(&self, catalog: &Catalog) -> Option<Self> {
        let mut owned = catalog
            .objects()
            .filter(|it| it.kind() == Object::Type && self.owners.contains_key(&it.id))
            .peekable();
        owned.peek()?;
        let mut mended = self.clone();
        mended.is_mended = true;
        for object in owned.filter(|object| !self.is_owner_likely(object, catalog)) {
            mended.set_owner(object.id, self.owner(object.schema));
        }
        Some(mended)
    }

    fn is_owner_likely(&self, object: &Defined, catalog: &Catalog) -> bool {
        let owner = Authority { actor: self.owner(object.id), rights: self };
        let is_it = |oid: Option<Id>| oid == Some(object.id);
        let mut others = catalog
            .tables
            .iter()
            .filter(|table| !owner.owns(table.id))
            .flat_map(|table| table.live_columns());
        owner.held(object.schema, Kind::Schema).contains(Allowed::CREATE)
            && !others.any(|(_, column)| is_it(column.ty.defined_oid()))
    }
}
