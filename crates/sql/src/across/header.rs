//! What a session must know of a table to split a statement.
//!
//! It gets that by describing a [look-up](Statement::look_up), which waits for no bucket, and so may be out of date.
//! The same look-up then runs in the client's transaction, and fails it unless the answer still holds. That covers a
//! table's absence too, on which a search path has gone on to its next entry.

use serde::{Deserialize, Serialize};
use values::{Result, Type, Typmod, Wants};

use super::fleet::Fleet;
use crate::{
    Answer, Argument, Arguments, Command, Description, Effect, Object, Source, Statement,
    catalog::{Catalog, Id, Name, Relation},
    objects::Declared,
    system::Alias,
};

const TEMPLATE: &str = "-- look up";

/// A table, a view or a sequence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub schema: String,
    pub name: String,
    pub columns: Vec<Attribute>,
    /// The columns of its primary key.
    pub key: Vec<String>,
    /// Its database has operators of its own, so a condition may mean something else there.
    pub has_own_operators: bool,
    pub fleet: Option<Fleet>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attribute {
    pub name: String,
    /// `None` for an enum, a composite type or a `regclass`, which mean nothing in another database.
    pub oid: Option<u32>,
    pub modifier: i32,
    pub not_null: bool,
    pub collation: Option<String>,
}

impl Attribute {
    pub(crate) fn plain(name: &str, ty: Type) -> Self {
        Self { name: name.into(), oid: Some(ty.oid()), modifier: -1, not_null: false, collation: None }
    }

    pub(crate) fn of(column: &catalog::Column) -> Self {
        let is_own = matches!(column.ty.element().unwrap_or(column.ty), Type::Enum(_) | Type::Composite(_))
            || Alias::of(column.declared()).is_some();
        Self {
            name: column.name.clone(),
            oid: (!is_own).then(|| column.ty.oid()),
            modifier: column.typmod.0,
            not_null: column.not_null,
            collation: column.collation.clone(),
        }
    }

    /// What it is brought as.
    pub(crate) fn ty(&self) -> Type {
        self.oid.and_then(Type::from_oid).unwrap_or(Type::Text)
    }

    pub(crate) fn column(&self) -> catalog::Column {
        let declared = Declared { typmod: Typmod(self.modifier), ..Declared::plain(self.ty()) };
        catalog::Column {
            not_null: self.not_null,
            collation: self.collation.clone(),
            ..declared.column(&self.name)
        }
    }
}

impl Header {
    fn of(relation: Relation, catalog: &Catalog) -> Self {
        let all = relation.columns();
        let columns = match relation {
            Relation::Sequence(_) => {
                [("last_value", Type::Int8), ("log_cnt", Type::Int8), ("is_called", Type::Bool)]
                    .map(|(name, ty)| Attribute::plain(name, ty))
                    .into()
            }
            _ => all.iter().filter(|it| !it.dropped).map(Attribute::of).collect(),
        };
        let key = match relation {
            Relation::Table(table) => table.primary_key().and_then(|index| index.columns()),
            _ => None,
        };
        Self {
            schema: catalog.schema_name(relation.schema()).unwrap_or_default().into(),
            name: relation.name().into(),
            fleet: if let Relation::View(view) = relation { Fleet::of(view) } else { None },
            columns,
            key: key.into_iter().flatten().map(|at| all[at].name.clone()).collect(),
            has_own_operators: catalog.defined.iter().any(|it| it.kind() == Object::Operator),
        }
    }

    pub(crate) fn column(&self, name: &str) -> Option<&Attribute> {
        self.columns.iter().find(|column| column.name == name)
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("plain data serializes")
    }
}

fn digest(headers: &[Option<Header>]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(headers).expect("plain data serializes"))
}

impl Statement {
    /// Turns it into a look-up of these names, from the same sender.
    pub fn look_up(&mut self, names: &[Name]) {
        (self.template, self.effect, self.arguments) = (TEMPLATE.into(), Effect::Read, Arguments::default());
        for part in names.iter().flat_map(|it| [it.schema.as_deref(), Some(&it.name)]) {
            self.arguments.push(Argument { source: Source::Literal, oid: 0, bytes: part.map(str::as_bytes) });
        }
    }

    /// Turns it into a look-up of all the tables in a schema, apart from partitions.
    pub fn look_up_tables(&mut self, schema: &str) {
        self.look_up(&[Name { schema: Some(schema.into()), name: String::new() }]);
    }

    /// Makes a run of a look-up fail unless it finds these.
    pub fn expect_headers(&mut self, headers: &[Option<Header>]) {
        self.expected_columns = Some(digest(headers));
    }

    pub(crate) fn is_look_up(&self) -> bool {
        *self.template == *TEMPLATE
    }
}

/// Whether it says that a look-up's answer no longer holds.
pub fn is_of_look_up(question: &values::Question) -> bool {
    question.template == crate::asking::hash(TEMPLATE)
}

fn find(statement: &Statement, catalog: &Catalog, path: &[Id]) -> Vec<Option<Header>> {
    let text = |argument: Argument| argument.bytes.map(|bytes| String::from_utf8_lossy(bytes).into_owned());
    let parts = Vec::from_iter(statement.arguments.iter().map(text));
    if let [Some(schema), Some(name)] = &parts[..]
        && name.is_empty()
    {
        let is_listed =
            |it: &&catalog::Table| catalog.schema_name(it.schema) == Some(schema) && it.parent().is_none();
        return catalog
            .tables
            .iter()
            .filter(is_listed)
            .map(|it| Some(Header::of(Relation::Table(it), catalog)))
            .collect();
    }
    let header = |[schema, name]: &[Option<String>; 2]| {
        let name = Name { schema: schema.clone(), name: name.clone()? };
        catalog.find(&name, path).map(|relation| Header::of(relation, catalog))
    };
    parts.as_chunks().0.iter().map(header).collect()
}

pub(crate) fn describe(statement: &Statement, catalog: &Catalog, path: &[Id]) -> Description {
    Description { headers: find(statement, catalog, path), ..Description::new(Vec::new(), None) }
}

pub(crate) fn check(statement: &Statement, catalog: &Catalog, path: &[Id]) -> Result<Answer> {
    if statement.expected_columns != Some(digest(&find(statement, catalog, path))) {
        return Err(crate::asking::question(Wants::LOOK_UP));
    }
    Ok(Answer::counted(Command::Select, 0))
}
