//! The stored form of a database's rights.
//!
//! Builds of stored format 12 gave every enum and composite type to any role without CREATE on the database that ran a
//! definition. So what we store ends with a mark, which those builds pass over and never write. Without it, the owners
//! of types are judged before anything goes by them. The [`Suspects`] come after that mark.

use catalog::{
    Catalog, Fill, Id, Table,
    objects::{Body, Declared, Defined, Returns},
};
use syntax::Object;
use values::{Result, fail};

use super::{Allowed, Authority, Kind, Rights, Suspects};

const OWNERS_ARE_SOUND: &[u8] = &[1];

impl Rights {
    pub fn encode(&self) -> Vec<u8> {
        let mut encoded = postcard::to_stdvec(self).expect("plain data serializes");
        encoded.extend(OWNERS_ARE_SOUND);
        if self.suspects != Suspects::NONE {
            encoded.extend(postcard::to_stdvec(&self.suspects).expect("plain data serializes"));
        }
        encoded
    }

    pub fn decode(stored: &[u8]) -> Result<Self> {
        let read = || {
            let (mut rights, rest) = postcard::take_from_bytes::<Self>(stored)?;
            match rest.strip_prefix(OWNERS_ARE_SOUND) {
                None => rights.is_doubtful = true,
                Some([]) => {}
                Some(suspects) => rights.suspects = postcard::from_bytes(suspects)?,
            }
            Ok(rights)
        };
        read().or_else(|_: postcard::Error| fail!(CORRUPT, "the database's rights are damaged"))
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

/// Looks for the uses of one type. Texts record no uses, so the name counts wherever a type may stand.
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
            matches!(
                it.kind(),
                Object::Table | Object::View | Object::MaterializedView | Object::ForeignTable
            ) && counts(it.id())
                && in_relation(it)
        }) || catalog.triggered().chain(&catalog.tables).any(|it| counts(it.id) && self.in_table(it))
            || catalog.queries().any(|it| counts(it.id) && in_query(it))
            || catalog.policies().any(|(table, it)| counts(table.id) && it.conditions().any(in_query))
            || catalog.objects().any(|it| counts(it.id) && self.in_object(it))
    }

    fn is(&self, declared: Declared) -> bool {
        declared.ty.defined_oid() == Some(self.id)
    }

    /// What comes before and after each occurrence of the name `fits`.
    fn has_name(&self, text: &str, fits: impl Fn(&str, &str) -> bool) -> bool {
        account::charge(1 + text.len() / 16);
        let text = text.to_lowercase();
        let mut sides =
            text.match_indices(&self.name).map(|(at, name)| (&text[..at], &text[at + name.len()..]));
        sides.any(|(before, after)| {
            !before.ends_with(is_of_word) && !after.starts_with(is_of_word) && fits(before, after)
        })
    }

    /// An expression or a query, in which a column may have the same name.
    fn in_text(&self, text: &str) -> bool {
        let is_blank = |it: char| it.is_whitespace() || it == '"';
        self.has_name(text, |before, after| {
            let before = before.trim_end_matches(is_blank);
            let before = match before.strip_suffix('.') {
                Some(quoted) if let Some(schema) = quoted.strip_suffix('"') => {
                    schema.trim_end_matches(|it| it != '"')
                }
                Some(schema) => schema.trim_end_matches(is_of_word),
                None => before,
            };
            let before = before.trim_end_matches(is_blank);
            before.ends_with("::")
                || before.strip_suffix("as").is_some_and(|it| !it.ends_with(is_of_word))
                || after.trim_start_matches(is_blank).starts_with(['\'', '('])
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
                    || self.has_name(&function.query, |_, _| true)
                    || (function.all_parameters().map(|it| it.1))
                        .any(|it| self.is(it.declared) || it.default.iter().any(|text| self.in_text(text)))
            }
            Body::Enum(_) | Body::Extension => false,
        }
    }
}

fn is_of_word(letter: char) -> bool {
    letter.is_alphanumeric() || letter == '_'
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_column_with_a_types_name_is_no_use_of_the_type() {
        let uses = super::Uses { id: 1, name: "status".into() };
        for text in
            ["a::status", "a :: public.\"status\"[]", "CAST(a AS \"my shop\".status)", "status 'paid'"]
        {
            assert!(uses.in_text(text), "{text}");
        }
        for text in ["status <> ''", "SELECT t.status FROM t", "SELECT alias status"] {
            assert!(!uses.in_text(text), "{text}");
        }
    }
}
