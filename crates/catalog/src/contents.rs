//! The catalog itself, and the relations in it.

use serde::{Deserialize, Serialize};
use syntax::{Name, Object};
use values::{Result, SqlError, Type, Typmod, fail};

use crate::{Deferral, FIRST_ID, Id, Namespace, PUBLIC_ID, format, policy::Policy};

/// Every change of schema copies, encodes and hashes the catalog, and nothing can stop those half-way.
pub const MAX_CATALOG_BYTES: usize = 16 << 20;
pub const MAX_COLUMNS: usize = 1600;
/// Every table of PostgreSQL's has these, and none of ours.
pub const SYSTEM_COLUMNS: [&str; 6] = ["ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    ids_taken: u32,
    pub schemas: Vec<Namespace>,
    pub tables: Vec<Table>,
    pub views: Vec<View>,
    pub sequences: Vec<Sequence>,
    pub defined: Vec<crate::objects::Defined>,
    pub comments: Vec<(Part, String)>,
    /// Apart from the others, because a key's constraint shares its index's oid.
    pub constraint_comments: Vec<(Id, String)>,
    /// Whether owners or grants are stored beside it.
    #[serde(deserialize_with = "format::since::<7, _, _>")]
    pub has_rights: bool,
    /// The labels that the open transaction has added to enums. No committed catalog has any, so they are
    /// encoded after the rest, and only if there are some.
    #[serde(skip)]
    pub new_labels: Vec<Id>,
    #[serde(deserialize_with = "format::since::<7, _, _>")]
    pub publications: Vec<crate::publication::Publication>,
    /// Whether the engine that has loaded it captures every table's changes, whatever its publications.
    #[serde(skip)]
    pub captures_all: bool,
}

/// A relation, or one of its columns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    pub relation: Id,
    pub column: Option<usize>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Table {
    pub id: Id,
    pub schema: Id,
    pub name: String,
    /// A dropped column keeps its place, so positions are for ever.
    pub columns: Vec<Column>,
    /// In the order in which PostgreSQL checks them: that of creation.
    pub indexes: Vec<Index>,
    pub checks: Vec<Check>,
    pub foreign_keys: Vec<ForeignKey>,
    /// It is as durable as any other all the same.
    pub unlogged: bool,
    /// Each is `name=value`, here and in indexes and views. They are only shown.
    pub parameters: Vec<String>,
    /// Set if it is a materialized view.
    pub query: Option<Box<View>>,
    pub is_unpopulated: bool,
    pub on_commit: Option<crate::temporary::OnCommit>,
    /// As in `pg_class.relreplident`, unless it is the default.
    pub replica_identity: Option<char>,
    /// By name, which is the order in which they fire.
    #[serde(deserialize_with = "format::since::<7, _, _>")]
    pub triggers: Vec<crate::trigger::Trigger>,
    #[serde(deserialize_with = "format::since::<7, _, _>")]
    pub has_row_security: bool,
    /// Its policies bind its owner too.
    #[serde(deserialize_with = "format::since::<7, _, _>")]
    pub forces_row_security: bool,
    /// By name.
    #[serde(deserialize_with = "format::since::<7, _, _>")]
    pub policies: Vec<Policy<View>>,
    #[serde(deserialize_with = "format::since::<7, _, _>")]
    pub partitioning: crate::bounds::Partitioning,
    /// The columns in which ANALYZE found only a few values.
    #[serde(deserialize_with = "format::since::<7, _, _>")]
    pub categories: Vec<(usize, Variety)>,
    /// Its rows lie in the order in which they came, although it has a primary key. That key is an index like any other.
    #[serde(
        deserialize_with = "format::since::<8, _, _>",
        skip_serializing_if = "format::is_before::<8, _>"
    )]
    pub is_heap: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Variety {
    One,
    Few,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Column {
    pub name: String,
    pub ty: Type,
    pub typmod: Typmod,
    /// If it is declared as a domain, the two above are the base type's.
    pub domain: Option<Id>,
    pub not_null: bool,
    pub fill: Fill,
    pub dropped: bool,
    pub collation: Option<String>,
    /// What SET STATISTICS and SET STORAGE have said. They are only shown.
    pub statistics: Option<i64>,
    pub storage: Option<char>,
}

/// Where a column's value comes from when a statement gives none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fill {
    Null,
    Default(String),
    /// A serial column, or any other whose default is a plain `nextval`.
    Serial(Id),
    Identity {
        sequence: Id,
        always: bool,
    },
    Generated(Expression),
}

/// An expression over one row of a table, as SQL text.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Expression {
    pub text: String,
    pub columns: Vec<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Index {
    pub id: Id,
    pub name: String,
    pub kind: IndexKind,
    pub keys: Vec<Key>,
    pub predicate: Option<Expression>,
    /// The columns of INCLUDE. Like USING hash, that is shown but changes nothing of how it is stored.
    pub include: Vec<usize>,
    pub method: Method,
    pub parameters: Vec<String>,
    /// NULLS NOT DISTINCT.
    pub nulls_are_equal: bool,
    /// Only a unique or exclusion constraint can be deferrable.
    pub deferral: Deferral,
    /// CLUSTER ON, which is only shown.
    pub is_clustered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Method {
    BTree,
    Hash,
    Gin,
    Gist,
    SpGist,
    Brin,
}

impl Method {
    pub const ALL: [Self; 6] = [Self::BTree, Self::Hash, Self::Gin, Self::Gist, Self::SpGist, Self::Brin];

    pub fn name(self) -> &'static str {
        ["btree", "hash", "gin", "gist", "spgist", "brin"][self as usize]
    }

    pub fn oid(self) -> Id {
        [403, 405, 2742, 783, 4000, 3580][self as usize]
    }

    /// Whether SQLite has a B-tree for it. The others are only recorded.
    pub fn is_built(self) -> bool {
        matches!(self, Self::BTree | Self::Hash)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IndexKind {
    Plain,
    Unique,
    UniqueConstraint,
    PrimaryKey,
    Exclusion,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Key {
    pub term: Term,
    pub descending: bool,
    /// In an exclusion constraint, what must not hold between two rows.
    pub operator: Option<String>,
    /// The rest is only shown, since a query never takes its meaning from an index.
    pub nulls_first: bool,
    pub collation: Option<String>,
    /// Unless it is the default one.
    pub operator_class: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Term {
    Column(usize),
    Expression(Expression),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Check {
    pub id: Id,
    pub name: String,
    pub condition: Expression,
    pub no_inherit: bool,
    pub validated: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForeignKey {
    pub id: Id,
    pub name: String,
    pub columns: Vec<usize>,
    pub parent: Id,
    pub parent_columns: Vec<usize>,
    /// The parent's unique index on those columns.
    pub parent_index: Id,
    /// Only for a key of one column, where it makes no difference.
    pub match_full: bool,
    pub on_delete: Action,
    pub on_update: Action,
    pub deferrable: bool,
    pub deferred: bool,
    pub validated: bool,
    /// DISABLE TRIGGER ALL on either table, after which that table's changes are not checked.
    pub ignores_child: bool,
    pub ignores_parent: bool,
}

/// What happens to the rows that refer to a key when it goes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Nothing,
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct View {
    pub id: Id,
    pub schema: Id,
    pub name: String,
    pub query: String,
    pub columns: Vec<Column>,
    pub uses: Vec<Part>,
    pub sources: Vec<ViewSource>,
    pub parameters: Vec<String>,
    /// Once it has had a trigger: a table with its id, name and columns, which holds its triggers and no rows.
    #[serde(deserialize_with = "format::since::<7, _, _>")]
    pub stand_in: Option<Box<Table>>,
}

/// A relation that a view's query names, as it was when the view was made.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewSource {
    /// It goes on meaning this relation, whatever is renamed and whatever the search path is.
    pub written: Name,
    pub relation: Id,
    /// How many columns it had. `*` never grows to take in later ones.
    pub width: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sequence {
    pub id: Id,
    pub schema: Id,
    pub name: String,
    pub ty: Type,
    pub start: i64,
    pub increment: i64,
    pub min: i64,
    pub max: i64,
    pub cycle: bool,
    /// These two are only shown.
    pub cache: i64,
    pub unlogged: bool,
    /// The column with which it is dropped.
    pub owner: Option<Part>,
}

/// The things that share one namespace.
#[derive(Clone, Copy)]
pub enum Relation<'a> {
    Table(&'a Table),
    Index(&'a Table, &'a Index),
    View(&'a View),
    Sequence(&'a Sequence),
}

impl<'a> Relation<'a> {
    pub fn id(self) -> Id {
        match self {
            Self::Table(Table { id, .. })
            | Self::Index(_, Index { id, .. })
            | Self::View(View { id, .. })
            | Self::Sequence(Sequence { id, .. }) => *id,
        }
    }

    pub fn name(self) -> &'a str {
        match self {
            Self::Table(Table { name, .. })
            | Self::Index(_, Index { name, .. })
            | Self::View(View { name, .. })
            | Self::Sequence(Sequence { name, .. }) => name,
        }
    }

    /// An index is in its table's.
    pub fn schema(self) -> Id {
        match self {
            Self::Table(Table { schema, .. })
            | Self::Index(Table { schema, .. }, _)
            | Self::View(View { schema, .. })
            | Self::Sequence(Sequence { schema, .. }) => *schema,
        }
    }

    pub fn kind(self) -> Object {
        match self {
            Self::Table(Table { query: Some(_), .. }) => Object::MaterializedView,
            Self::Table(_) => Object::Table,
            Self::Index(..) => Object::Index,
            Self::View(view) if view.is_fleet() => Object::ForeignTable,
            Self::View(_) => Object::View,
            Self::Sequence(_) => Object::Sequence,
        }
    }

    /// Fails unless it is of this kind.
    pub fn of_kind(self, kind: Object) -> Result<Self> {
        if self.kind() != kind {
            let (noun, article) =
                (kind.keyword().to_lowercase(), if kind == Object::Index { "an" } else { "a" });
            fail!(WRONG_OBJECT_TYPE, "\"{}\" is not {article} {noun}", self.name());
        }
        Ok(self)
    }

    pub fn columns(self) -> &'a [Column] {
        match self {
            Self::Table(Table { columns, .. }) | Self::View(View { columns, .. }) => columns,
            Self::Index(..) | Self::Sequence(_) => &[],
        }
    }
}

impl Catalog {
    /// That of a new database.
    pub fn blank() -> Self {
        Self { schemas: vec![Namespace::public()], ..Self::default() }
    }

    pub fn is_blank(&self) -> bool {
        self.relations().next().is_none()
            && self.defined.is_empty()
            && !self.has_rights
            && self.publications.iter().all(|it| it.is_trace())
            && self.schemas.iter().all(|schema| schema.id == PUBLIC_ID)
    }

    /// The oldest that holds all of it. So it follows from the contents alone, and the last release reads all that it could
    /// have defined itself.
    fn format(&self) -> u8 {
        if self.tables.iter().any(|table| !table.partitioning.reattached.is_empty() || table.is_heap) {
            8
        } else {
            format::OLDEST_WRITTEN
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = format::write(self.format(), self);
        bytes.extend(self.new_labels.iter().flat_map(|id| id.to_le_bytes()));
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        match bytes.split_first() {
            Some((&own @ format::OLDEST..=format::NEWEST, rest))
                if let Ok((catalog, labels)) = format::read(own, rest)
                    && Self::is_sound(&catalog) =>
            {
                let new_labels = labels.as_chunks().0.iter().copied().map(Id::from_le_bytes).collect();
                Ok(Self { new_labels, ..catalog }.without_lost_owners())
            }
            _ => fail!(CORRUPT, "the database's catalog is damaged, or of a newer format"),
        }
    }

    /// Earlier versions let a sequence outlive the materialized view that owned it.
    fn without_lost_owners(mut self) -> Self {
        let tables: host::Set<_> = self.tables.iter().map(|table| table.id).collect();
        for sequence in &mut self.sequences {
            sequence.owner.take_if(|owner| !tables.contains(&owner.relation));
        }
        self
    }

    /// Whether its tables refer only to what it has.
    fn is_sound(&self) -> bool {
        let within = |table: &Table, columns: &[usize]| columns.iter().all(|&at| at < table.columns.len());
        let keys_fit = |table: &Table, index: &Index| {
            let fits = |key: &Key| match &key.term {
                Term::Column(column) => within(table, &[*column]),
                Term::Expression(expression) => within(table, &expression.columns),
            };
            !index.keys.is_empty() && index.keys.iter().all(fits) && within(table, &index.include)
        };
        let has_parent = |(table, key): (&Table, &ForeignKey)| {
            let parent = self.tables.iter().find(|parent| parent.id == key.parent);
            within(table, &key.columns) && parent.is_some_and(|parent| within(parent, &key.parent_columns))
        };
        self.tables.iter().all(|table| table.indexes.iter().all(|index| keys_fit(table, index)))
            && self.foreign_keys().all(has_parent)
    }

    pub fn new_id(&mut self) -> Id {
        self.ids_taken += 1;
        self.last_id()
    }

    pub fn last_id(&self) -> Id {
        FIRST_ID + self.ids_taken
    }

    pub fn relations(&self) -> impl Iterator<Item = Relation<'_>> {
        let indexes = self
            .tables
            .iter()
            .flat_map(|table| table.indexes.iter().map(|index| Relation::Index(table, index)));
        (self.tables.iter().map(Relation::Table))
            .chain(self.views.iter().map(Relation::View))
            .chain(self.sequences.iter().map(Relation::Sequence))
            .chain(indexes)
    }

    /// Of the views, materialized or not.
    pub fn queries(&self) -> impl Iterator<Item = &View> {
        self.views
            .iter()
            .filter(|view| !view.is_fleet())
            .chain(self.tables.iter().filter_map(|table| table.query.as_deref()))
    }

    pub fn policies(&self) -> impl Iterator<Item = (&Table, &Policy<View>)> {
        self.tables.iter().flat_map(|table| table.policies.iter().map(move |policy| (table, policy)))
    }

    /// Those of the views, and those that hold the conditions of policies.
    pub fn all_queries(&self) -> impl Iterator<Item = &View> {
        self.queries().chain(self.policies().flat_map(|(_, policy)| policy.conditions()))
    }

    pub fn all_queries_mut(&mut self) -> impl Iterator<Item = &mut View> {
        self.views.iter_mut().chain(self.tables.iter_mut().flat_map(|table| {
            let conditions =
                table.policies.iter_mut().flat_map(|it| it.using.iter_mut().chain(&mut it.check));
            table.query.as_deref_mut().into_iter().chain(conditions)
        }))
    }

    pub fn find_id(&self, id: Id) -> Option<Relation<'_>> {
        self.relations().inspect(|_| account::charge(1)).find(|relation| relation.id() == id)
    }

    /// All that can have triggers: the tables, and the [stand-ins](View::stand_in) of views.
    pub fn triggered(&self) -> impl Iterator<Item = &Table> {
        self.tables.iter().chain(self.views.iter().filter_map(|view| view.stand_in.as_deref()))
    }

    pub fn triggers(&self) -> impl Iterator<Item = (&Table, &crate::trigger::Trigger)> {
        self.triggered().flat_map(|table| table.triggers.iter().map(move |trigger| (table, trigger)))
    }

    pub fn table(&self, id: Id) -> &Table {
        self.triggered().find(|table| table.id == id).expect("the catalog refers only to its own tables")
    }

    pub fn table_mut(&mut self, id: Id) -> &mut Table {
        let stand_ins = self.views.iter_mut().filter_map(|view| view.stand_in.as_deref_mut());
        self.tables
            .iter_mut()
            .chain(stand_ins)
            .find(|table| table.id == id)
            .expect("the catalog refers only to its own tables")
    }

    pub fn sequence(&self, id: Id) -> Result<&Sequence> {
        match self.find_id(id) {
            Some(Relation::Sequence(sequence)) => Ok(sequence),
            Some(other) => fail!(WRONG_OBJECT_TYPE, "\"{}\" is not a sequence", other.name()),
            None => fail!(UNDEFINED_TABLE, "relation with OID {id} does not exist"),
        }
    }

    /// Whether it belongs to an identity column, and not merely to a default.
    pub fn is_identity(&self, sequence: &Sequence) -> bool {
        let Some(Part { relation, column: Some(position) }) = sequence.owner else { return false };
        matches!(self.table(relation).columns[position].fill, Fill::Identity { sequence: own, .. } if own == sequence.id)
    }

    /// Every constraint that SET CONSTRAINTS can defer, with its table and its name.
    pub fn deferrable(&self) -> impl Iterator<Item = (&Table, Id, &str)> {
        let foreign = self
            .foreign_keys()
            .filter(|(_, key)| key.deferrable)
            .map(|(table, key)| (table, key.id, &*key.name));
        let indexes =
            self.tables.iter().flat_map(|table| table.indexes.iter().map(move |index| (table, index)));
        let triggers = self.triggers().filter(|(_, it)| it.constraint.is_some_and(|it| it.deferrable));
        foreign.chain(triggers.map(|(table, it)| (table, it.id, &*it.name))).chain(
            indexes.filter(|(_, it)| it.deferral.deferrable).map(|(table, it)| (table, it.id, &*it.name)),
        )
    }

    /// Every foreign key, with the table that has it.
    pub fn foreign_keys(&self) -> impl Iterator<Item = (&Table, &ForeignKey)> {
        self.tables.iter().flat_map(|table| table.foreign_keys.iter().map(move |key| (table, key)))
    }
}

impl Table {
    pub fn live_columns(&self) -> impl Iterator<Item = (usize, &Column)> {
        self.columns.iter().enumerate().filter(|(_, column)| !column.dropped)
    }

    pub fn position(&self, name: &str) -> Result<usize> {
        match self.live_columns().find(|(_, column)| column.name == name) {
            Some((position, _)) => Ok(position),
            None if SYSTEM_COLUMNS.contains(&name) => {
                Err(SqlError::unsupported(format_args!("the system column {name}"), "Use the primary key."))
            }
            None => fail!(UNDEFINED_COLUMN, "column \"{name}\" of relation \"{}\" does not exist", self.name),
        }
    }

    pub fn positions(&self, names: &[String]) -> Result<Vec<usize>> {
        names.iter().map(|name| self.position(name)).collect()
    }

    pub fn primary_key(&self) -> Option<&Index> {
        self.indexes.iter().find(|index| index.kind == IndexKind::PrimaryKey)
    }

    /// The texts of its indexes' expressions and predicates.
    pub fn indexed_expressions(&self) -> impl Iterator<Item = &str> {
        self.indexes.iter().flat_map(Index::expressions).map(|expression| &*expression.text)
    }

    pub fn constraints(&self) -> impl Iterator<Item = (Id, &str)> {
        account::charge(1 + self.indexes.len() + self.checks.len() + self.foreign_keys.len());
        (self.indexes.iter().filter(|index| index.is_constraint()).map(|index| (index.id, &*index.name)))
            .chain(self.checks.iter().map(|check| (check.id, &*check.name)))
            .chain(self.foreign_keys.iter().map(|key| (key.id, &*key.name)))
    }

    pub fn has_constraint(&self, name: &str) -> bool {
        self.constraints().any(|(_, own)| own == name)
    }

    pub fn names(&self, columns: &[usize]) -> Vec<&str> {
        columns.iter().map(|&column| &*self.columns[column].name).collect()
    }
}

impl View {
    /// Makes its stand-in like it, after either may have changed.
    pub fn align_stand_in(&mut self) {
        if let Some(table) = &mut self.stand_in {
            (table.id, table.schema, table.name) = (self.id, self.schema, self.name.clone());
            table.columns.clone_from(&self.columns);
        }
    }

    /// Its stand-in, if a trigger takes the place of this kind of write.
    pub fn instead_of(&self, event: crate::trigger::Event) -> Option<&Table> {
        self.stand_in
            .as_deref()
            .filter(|table| table.triggers.iter().any(|it| it.is_instead && it.events.contains(&event)))
    }

    /// For `security_barrier` and `security_invoker`.
    pub fn is_set(&self, option: &str) -> bool {
        let mut values = self.parameters.iter().filter_map(|it| it.strip_prefix(option)?.strip_prefix('='));
        values.any(|value| Type::Bool.parse_text(value, &Default::default()).is_ok_and(|it| it.bool()))
    }

    /// `local` or `cascaded`.
    pub fn check_option(&self) -> Option<&str> {
        self.option("check_option")
    }

    pub fn option(&self, name: &str) -> Option<&str> {
        self.parameters.iter().find_map(|parameter| parameter.strip_prefix(name)?.strip_prefix('='))
    }

    /// Whether it stands for a table of many databases. Its query then has no columns. From format 14.
    pub fn is_fleet(&self) -> bool {
        self.option("databases").is_some()
    }
}

impl Column {
    pub fn new(name: String, ty: Type, typmod: Typmod) -> Self {
        Self {
            name,
            ty,
            typmod,
            domain: None,
            not_null: false,
            fill: Fill::Null,
            dropped: false,
            statistics: None,
            storage: None,
            collation: None,
        }
    }
}

impl Key {
    pub fn ascending(term: Term) -> Self {
        Self {
            term,
            descending: false,
            operator: None,
            nulls_first: false,
            collation: None,
            operator_class: None,
        }
    }
}

impl Action {
    pub fn words(self) -> &'static str {
        match self {
            Self::Nothing => "NO ACTION",
            Self::Restrict => "RESTRICT",
            Self::Cascade => "CASCADE",
            Self::SetNull => "SET NULL",
            Self::SetDefault => "SET DEFAULT",
        }
    }
}

impl Index {
    /// Those among its keys, and its predicate.
    pub fn expressions(&self) -> impl Iterator<Item = &Expression> {
        let keys = self
            .keys
            .iter()
            .filter_map(|key| if let Term::Expression(of) = &key.term { Some(of) } else { None });
        keys.chain(&self.predicate)
    }

    pub fn is_unique(&self) -> bool {
        !matches!(self.kind, IndexKind::Plain | IndexKind::Exclusion)
    }

    pub fn is_constraint(&self) -> bool {
        !matches!(self.kind, IndexKind::Plain | IndexKind::Unique)
    }

    /// Whether SQLite's unique index is not enough, so that we look for a row's rivals ourselves.
    pub fn is_probed(&self) -> bool {
        self.kind == IndexKind::Exclusion || self.nulls_are_equal || self.deferral.deferrable
    }

    /// Its keys' columns, unless a key is an expression.
    pub fn columns(&self) -> Option<Vec<usize>> {
        self.keys
            .iter()
            .map(|key| if let Term::Column(column) = key.term { Some(column) } else { None })
            .collect()
    }

    /// Whether it makes exactly these columns, in any order, unique among the rows that it covers.
    pub fn makes_unique(&self, columns: &[usize]) -> bool {
        let same =
            |own: Vec<_>| own.iter().all(|c| columns.contains(c)) && columns.iter().all(|c| own.contains(c));
        self.is_unique() && self.columns().is_some_and(same)
    }

    pub fn mentions(&self, column: usize) -> bool {
        let in_key = |key: &Key| match &key.term {
            Term::Column(own) => *own == column,
            Term::Expression(expression) => expression.columns.contains(&column),
        };
        self.keys.iter().any(in_key)
            || self.include.contains(&column)
            || self.predicate.as_ref().is_some_and(|p| p.columns.contains(&column))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_sequence_whose_owner_is_gone_has_none() {
        let mut catalog = Catalog::default();
        let (id, gone) = (catalog.new_id(), catalog.new_id());
        catalog.sequences.push(Sequence {
            id,
            schema: PUBLIC_ID,
            name: "orphan".into(),
            ty: Type::Int8,
            start: 1,
            increment: 1,
            min: 1,
            max: 9,
            cycle: false,
            cache: 1,
            unlogged: false,
            owner: Some(Part { relation: gone, column: Some(0) }),
        });
        assert!(Catalog::decode(&catalog.encode()).unwrap().sequences[0].owner.is_none());
    }
}
