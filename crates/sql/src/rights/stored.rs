//! The stored form of a database's rights.
//!
//! Builds of stored format 12 gave every enum and composite type to any role without CREATE on the database that ran a
//! definition. So what we store ends with a mark, which those builds pass over and never write. Without it, the owners
//! of types are judged before anything goes by them.

use catalog::{
    Catalog, Fill, Id, Table,
    objects::{Body, Declared, Defined, Returns},
};
use syntax::Object;
use values::{Result, fail};

use super::{Allowed, Authority, Kind, Rights};

const OWNERS_ARE_SOUND: &[u8] = &[1];

impl Rights {
    pub fn encode(&self) -> Vec<u8> {
        [&postcard::to_stdvec(self).expect("plain data serializes"), OWNERS_ARE_SOUND].concat()
    }

    pub fn decode(stored: &[u8]) -> Result<Self> {
        let Ok((mut rights, rest)) = postcard::take_from_bytes::<Self>(stored) else {
            fail!(CORRUPT, "the database's rights are damaged")
        };
        rights.is_doubtful = rest != OWNERS_ARE_SOUND;
        Ok(rights)
    }

    /// A type goes to the owner of its schema, unless its own could have made it and nothing of another role's uses it.
    pub fn mend_owners_of_types(&self, catalog: &Catalog) -> Self {
        let mut mended = self.clone();
        // A composite type that is given back makes its fields' types another role's concern.
        while let Some(object) = catalog.objects().find(|object| mended.is_taken(object, catalog)) {
            mended.set_owner(object.id, self.owner(object.schema));
        }
        mended
    }

    fn is_taken(&self, object: &Defined, catalog: &Catalog) -> bool {
        let owner = Authority { actor: self.owner(object.id), rights: self };
        object.kind() == Object::Type
            && self.owners.contains_key(&object.id)
            && owner.actor.key() != self.owner(object.schema).key()
            && (!owner.held(object.schema, Kind::Schema).contains(Allowed::CREATE)
                || Uses::of(object).by_any(catalog, |id| !owner.owns(id)))
    }
}

/// Looks for the uses of one type. Any text that has its name counts, since a function's body records no uses.
struct Uses {
    id: Id,
    name: String,
}

impl Uses {
    fn of(object: &Defined) -> Self {
        Self { id: object.id, name: object.name.replace('"', "\"\"").to_lowercase() }
    }

    fn by_any(&self, catalog: &Catalog, counts: impl Fn(Id) -> bool) -> bool {
        let in_query = |view: &catalog::View| self.in_text(&view.query);
        let in_relation = |relation: catalog::Relation| {
            relation.columns().iter().any(|it| !it.dropped && self.is(it.declared()))
        };
        catalog.relations().any(|it| {
            matches!(it.kind(), Object::Table | Object::View | Object::MaterializedView)
                && counts(it.id())
                && in_relation(it)
        }) || catalog.triggered().chain(&catalog.tables).any(|it| counts(it.id) && self.in_table(it))
            || catalog.queries().any(|it| counts(it.id) && in_query(it))
            || catalog.policies().any(|(table, it)| counts(table.id) && it.conditions().any(in_query))
            || catalog.objects().any(|it| counts(it.id) && self.in_object(it))
    }

    fn is(&self, declared: Declared) -> bool {
        declared.ty.defined_oid() == Some(self.id)
    }

    fn in_text(&self, text: &str) -> bool {
        account::charge(1 + text.len() / 16);
        let (text, is_of_word) = (text.to_lowercase(), |it: char| it.is_alphanumeric() || it == '_');
        text.match_indices(&self.name).any(|(at, name)| {
            !text[..at].ends_with(is_of_word) && !text[at + name.len()..].starts_with(is_of_word)
        })
    }

    fn in_table(&self, table: &Table) -> bool {
        let fills = table.live_columns().filter_map(|(_, column)| match &column.fill {
            Fill::Default(text) => Some(text),
            Fill::Generated(expression) => Some(&expression.text),
            _ => None,
        });
        (fills.chain(table.checks.iter().map(|it| &it.condition.text)))
            .chain(table.indexes.iter().flat_map(|it| it.expressions()).map(|it| &it.text))
            .chain(table.triggers.iter().flat_map(|it| &it.condition))
            .any(|text| self.in_text(text))
    }

    fn in_object(&self, object: &Defined) -> bool {
        match &object.body {
            Body::Composite(own) => own.fields.iter().any(|field| self.is(field.declared())),
            Body::Domain(domain) => {
                let mut texts =
                    domain.default.iter().chain(domain.checks.iter().map(|it| &it.condition.text));
                self.is(domain.base) || texts.any(|text| self.in_text(text))
            }
            Body::Function(function) => {
                matches!(function.returns, Returns::One(result) | Returns::SetOf(result) if self.is(result))
                    || self.in_text(&function.query)
                    || (function.all_parameters().map(|it| it.1))
                        .any(|it| self.is(it.declared) || it.default.iter().any(|text| self.in_text(text)))
            }
            Body::Enum(_) | Body::Extension => false,
        }
    }
}
