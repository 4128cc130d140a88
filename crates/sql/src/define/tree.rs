//! Definitions as they were written, with a field for each clause that we honour and for no other.
//!
//! A clause that is read and then ignored is a wrong answer. Here that cannot go unnoticed: `read` must
//! put a clause in a field or refuse it, and the compiler reports a field that nothing looks at.

use sqlparser::ast::{self, DataType, Expr, Query};

use crate::{
    Command, Object,
    catalog::{Action, Deferral, IndexKind, Method, Name},
    rights::{Allowed, Kind},
};

pub enum Definition {
    CreateTable(NewTable, Vec<ColumnDefinition>, Vec<Constraint>, Vec<Like>),
    CreateTableAs {
        table: NewTable,
        columns: Vec<String>,
        query: Box<Query>,
        with_data: bool,
    },
    CreateMaterialized {
        table: NewTable,
        columns: Vec<String>,
        query: Box<Query>,
        with_data: bool,
    },
    Refresh {
        name: Name,
        concurrently: bool,
        with_data: bool,
    },
    About(About),
    Trigger {
        name: String,
        table: Name,
        change: TriggerChange,
    },
    Policy {
        name: String,
        table: Name,
        change: PolicyChange,
    },
    Grant(Grant),
    /// REASSIGN OWNED, or without an heir DROP OWNED.
    Disown {
        roles: Vec<RoleName>,
        heir: Option<RoleName>,
    },
    Publications(Vec<String>, PublicationChange),
    CreateIndex(NewIndex),
    CreateView(NewView),
    CreateFleet(NewFleet),
    /// Without a name, it is called after its owner.
    CreateSchema {
        name: Option<String>,
        owner: Option<RoleName>,
        if_not_exists: bool,
    },
    DropSchemas {
        names: Vec<String>,
        if_exists: bool,
        cascade: bool,
    },
    RenameSchema(String, String),
    SetSchemaOwner(String, RoleName),
    CreateSequence {
        name: Name,
        if_not_exists: bool,
        options: SequenceOptions,
    },
    Alter {
        kind: Object,
        name: Name,
        if_exists: bool,
        is_only: bool,
        alteration: Alteration,
    },
    Drop {
        kind: Object,
        names: Vec<Name>,
        if_exists: bool,
        cascade: bool,
    },
    Truncate {
        /// Each with whether ONLY was written.
        names: Vec<(Name, bool)>,
        restart_identity: bool,
        cascade: bool,
    },
    Comment {
        on: Commented,
        text: Option<String>,
    },
    VacuumFull(Upkeep),
}

impl Definition {
    /// The tag of one that has no count of rows to report.
    pub fn command(&self) -> Command {
        match self {
            Self::CreateTable(..) => Command::Create(Object::Table),
            Self::CreateTableAs { .. } => Command::CreateTableAs,
            Self::CreateMaterialized { .. } => Command::Create(Object::MaterializedView),
            Self::Refresh { .. } => Command::Refresh,
            Self::Trigger { name: _, table: _, change } => match change {
                TriggerChange::Create(_) => Command::Create(Object::Trigger),
                TriggerChange::Rename(_) => Command::Alter(Object::Trigger),
                TriggerChange::Comment(_) => Command::Comment,
                TriggerChange::Drop { .. } => Command::Drop(Object::Trigger),
            },
            Self::Policy { name: _, table: _, change } => match change {
                PolicyChange::Create { .. } => Command::Create(Object::Policy),
                PolicyChange::Alter(_) | PolicyChange::Rename(_) => Command::Alter(Object::Policy),
                PolicyChange::Comment(_) => Command::Comment,
                PolicyChange::Drop { .. } => Command::Drop(Object::Policy),
            },
            Self::Grant(grant) if matches!(grant.on, GrantedOn::Future { .. }) => {
                Command::AlterDefaultPrivileges
            }
            Self::Grant(grant) if grant.is_granted => Command::Grant,
            Self::Grant(_) => Command::Revoke,
            Self::Disown { roles: _, heir: Some(_) } => Command::ReassignOwned,
            Self::Disown { .. } => Command::DropOwned,
            Self::About(about) => about.command(),
            Self::Publications(_, PublicationChange::Create(..)) => Command::Create(Object::Publication),
            Self::Publications(_, PublicationChange::Drop { .. }) => Command::Drop(Object::Publication),
            Self::Publications(..) => Command::Alter(Object::Publication),
            Self::CreateIndex(_) => Command::Create(Object::Index),
            Self::CreateView(_) => Command::Create(Object::View),
            Self::CreateFleet(_) => Command::Create(Object::ForeignTable),
            Self::CreateSchema { .. } => Command::Create(Object::Schema),
            Self::DropSchemas { .. } => Command::Drop(Object::Schema),
            Self::RenameSchema(..) | Self::SetSchemaOwner(..) => Command::Alter(Object::Schema),
            Self::CreateSequence { .. } => Command::Create(Object::Sequence),
            Self::Alter { kind, name: _, if_exists: _, is_only: _, alteration: _ } => Command::Alter(*kind),
            Self::Drop { kind, names: _, if_exists: _, cascade: _ } => Command::Drop(*kind),
            Self::Truncate { .. } => Command::Truncate,
            Self::Comment { .. } => Command::Comment,
            Self::VacuumFull(_) => Command::Vacuum,
        }
    }
}

pub enum PublicationChange {
    /// With its members, or `None` if it is for all tables.
    Create(Option<Vec<PublicationMember>>, Vec<Parameter>),
    Add(Vec<PublicationMember>),
    Remove(Vec<PublicationMember>),
    Replace(Vec<PublicationMember>),
    Set(Vec<Parameter>),
    Rename(String),
    Drop {
        if_exists: bool,
    },
}

pub enum PublicationMember {
    Table(Name),
    Schema(String),
}

/// CREATE or DROP, of a database or a schema.
pub struct Managed {
    pub name: String,
    pub command: Command,
    /// IF EXISTS, or IF NOT EXISTS.
    pub lenient: bool,
    pub cascade: bool,
    /// The database that it names as its TEMPLATE.
    pub copies: Option<String>,
}

/// VACUUM, ANALYZE or LOCK. There is nothing to do but see that what they name exists.
pub struct Upkeep {
    pub command: Command,
    /// Each relation, with the columns listed after it.
    pub targets: Vec<(Name, Vec<String>)>,
    pub lock: Option<(crate::locks::Mode, crate::locks::IfLocked)>,
}

/// A storage parameter's name and value, as in `WITH (fillfactor = 70)`.
pub type Parameter = (String, Option<String>);

pub type WrittenBound = catalog::partition::Bound<Box<Expr>>;

pub struct NewTable {
    pub name: Name,
    pub if_not_exists: bool,
    pub unlogged: bool,
    pub on_commit: Option<crate::temporary::OnCommit>,
    pub partition_by: Option<(catalog::partition::Strategy, Vec<String>)>,
    pub partition_of: Option<(Name, WrittenBound)>,
    pub parameters: Vec<Parameter>,
}

pub struct Like {
    pub source: Name,
    /// How many of the table's own columns are written before it.
    pub after: usize,
    pub including: Vec<&'static str>,
}

impl Like {
    pub fn has(&self, option: &str) -> bool {
        self.including.contains(&option)
    }
}

/// A column without its constraints, which are listed as if they had been written for the table.
pub struct NewFleet {
    pub name: Name,
    pub if_not_exists: bool,
    /// Each with its collation.
    pub columns: Vec<(String, DataType, Option<ast::ObjectName>)>,
    pub options: Vec<(String, String)>,
}

pub struct ColumnDefinition {
    pub name: String,
    pub data_type: DataType,
    pub collation: Option<ast::ObjectName>,
    /// Whether it was declared NOT NULL or NULL, if either.
    pub not_null: Option<bool>,
    pub source: Option<Source>,
}

pub enum Source {
    Default(Box<Expr>),
    Generated(Box<Expr>),
    Identity(Box<Identity>),
}

pub struct Identity {
    pub always: bool,
    pub options: SequenceOptions,
}

pub struct Constraint {
    pub name: Option<String>,
    pub rule: Rule,
    pub not_valid: bool,
}

pub enum Rule {
    Check { condition: Box<Expr>, no_inherit: bool },
    Key(UniqueKey),
    Exclusion(Box<Indexed>, Deferral),
    Foreign(Reference),
}

#[derive(Clone)]
pub struct UniqueKey {
    pub kind: IndexKind,
    pub columns: Vec<String>,
    pub include: Vec<String>,
    pub parameters: Vec<Parameter>,
    pub nulls_are_equal: bool,
    pub deferral: Deferral,
}

pub struct Reference {
    pub columns: Vec<String>,
    pub parent: Name,
    /// Empty for the primary key.
    pub parent_columns: Vec<String>,
    pub match_full: bool,
    pub on_delete: Action,
    pub on_update: Action,
    pub deferrable: bool,
    pub deferred: bool,
}

pub struct NewIndex {
    pub name: Option<String>,
    pub if_not_exists: bool,
    pub table: Name,
    pub is_only: bool,
    pub unique: bool,
    pub nulls_are_equal: bool,
    pub indexed: Indexed,
}

/// What an index and an exclusion constraint have in common.
pub struct Indexed {
    pub method: Method,
    pub keys: Vec<IndexKey>,
    pub include: Vec<String>,
    pub parameters: Vec<Parameter>,
    pub predicate: Option<Box<Expr>>,
}

pub struct IndexKey {
    pub expr: Expr,
    pub collation: Option<ast::ObjectName>,
    pub operator_class: Option<String>,
    pub descending: bool,
    pub nulls_first: bool,
    pub operator: Option<String>,
}

pub struct NewView {
    pub name: Name,
    pub or_replace: bool,
    pub columns: Vec<String>,
    pub parameters: Vec<Parameter>,
    pub query: Box<Query>,
}

/// The outer option says whether it was written, and an inner one whether with a value.
#[derive(Default)]
pub struct SequenceOptions {
    pub data_type: Option<DataType>,
    pub increment: Option<i64>,
    pub min: Option<Option<i64>>,
    pub max: Option<Option<i64>>,
    pub start: Option<i64>,
    pub restart: Option<Option<i64>>,
    pub cache: Option<i64>,
    pub cycle: Option<bool>,
    /// A table and its column.
    pub owner: Option<Option<(Name, String)>>,
    /// For an identity column's.
    pub name: Option<Name>,
}

pub enum Alteration {
    Rename(String),
    SetSchema(String),
    Owner(RoleName),
    RenameColumn(String, String),
    RenameConstraint(String, String),
    Sequence(Box<SequenceOptions>),
    /// Those of a view or an index, and whether they are set or reset.
    Parameters(Vec<Parameter>, bool),
    Table(Vec<Operation>),
    Attach(Name, WrittenBound),
    AttachIndex(Name),
    Detach(Name),
}

pub enum Operation {
    AddColumn {
        column: Box<ColumnDefinition>,
        constraints: Vec<Constraint>,
        if_not_exists: bool,
    },
    DropColumn {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    AlterColumn(String, ColumnChange),
    AddConstraint(Constraint),
    ValidateConstraint(String),
    DropConstraint {
        name: String,
        if_exists: bool,
        cascade: bool,
    },
    SetParameters(Vec<Parameter>),
    ResetParameters(Vec<Parameter>),
    SetUnlogged(bool),
    SetRowSecurity(bool),
    ForceRowSecurity(bool),
    SetOwner(RoleName),
    AlterConstraint {
        name: String,
        deferrable: bool,
        deferred: bool,
    },
    /// ADD CONSTRAINT ... USING INDEX.
    AdoptIndex {
        name: Option<String>,
        primary: bool,
        index: String,
    },
    /// DISABLE or ENABLE TRIGGER ALL. PostgreSQL keeps foreign keys with triggers too.
    IgnoreForeignKeys(bool),
    /// Of the table's own triggers, one or all, with a letter as in `pg_trigger.tgenabled`.
    SwitchTriggers(Option<String>, char),
    SetReplicaIdentity(Option<char>),
    ClusterOn(Option<String>),
    Nothing,
}

pub enum ColumnChange {
    SetDefault(Option<Box<Expr>>),
    SetNotNull(bool),
    SetStatistics(i64),
    SetStorage(String),
    AddIdentity(Box<Identity>),
    SetIdentity { always: Option<bool>, options: Box<SequenceOptions> },
    DropIdentity { if_exists: bool },
    DropExpression { if_exists: bool },
    Retype { data_type: DataType, collation: Option<ast::ObjectName>, using: Option<Box<Expr>> },
}

pub enum Commented {
    Schema(String),
    Relation(Object, Name),
    Column(Name, String),
    Constraint(Name, String),
}

/// A statement about an enum, a domain, a function or an extension.
pub enum About {
    CreateEnum(Name, Vec<String>),
    CreateComposite(Name, Vec<(String, DataType)>),
    CreateDomain(NewDomain),
    CreateFunction(NewFunction),
    CreateAggregate(NewAggregate),
    /// With the name of its function.
    CreateOperator(ObjectName, Name),
    /// The name's schema is the one to install it in.
    CreateExtension {
        name: Name,
        version: Option<String>,
        if_not_exists: bool,
    },
    Change(ObjectName, ObjectChange),
    Drop {
        names: Vec<ObjectName>,
        if_exists: bool,
        cascade: bool,
    },
}

impl About {
    fn command(&self) -> Command {
        match self {
            Self::CreateEnum(..) | Self::CreateComposite(..) => Command::Create(Object::Type),
            Self::CreateDomain(_) => Command::Create(Object::Domain),
            Self::CreateFunction(function) => Command::Create(function.kind),
            Self::CreateAggregate(_) => Command::Create(Object::Aggregate),
            Self::CreateOperator(..) => Command::Create(Object::Operator),
            Self::CreateExtension { .. } => Command::Create(Object::Extension),
            Self::Change(_, ObjectChange::Comment(_)) => Command::Comment,
            Self::Change(name, _) => Command::Alter(name.kind),
            Self::Drop { names, if_exists: _, cascade: _ } => Command::Drop(names[0].kind),
        }
    }
}

pub struct ObjectName {
    pub kind: Object,
    pub name: Name,
    pub parameters: Option<Vec<NewParameter>>,
}

pub enum ObjectChange {
    Rename(String),
    SetSchema(String),
    Owner(RoleName),
    Comment(Option<String>),
    /// `beside` is another label, and whether the new one comes after it.
    AddLabel {
        label: String,
        if_not_exists: bool,
        beside: Option<(String, bool)>,
    },
    RenameLabel(String, String),
    RetypeField(String, DataType),
    /// SECURITY DEFINER, or INVOKER.
    LendsRights(bool),
    Rule(DomainRule),
    Validate(String),
    DropConstraint {
        name: String,
        if_exists: bool,
    },
}

pub struct NewDomain {
    pub name: Name,
    pub base: DataType,
    pub rules: Vec<DomainRule>,
}

pub enum DomainRule {
    NotNull(bool),
    Default(Option<Box<Expr>>),
    Check { name: Option<String>, condition: Box<Expr>, not_valid: bool },
}

/// As [`Function`](crate::objects::Function).
pub struct NewFunction {
    pub kind: Object,
    pub is_plpgsql: bool,
    pub name: Name,
    pub or_replace: bool,
    pub parameters: Vec<NewParameter>,
    pub returns: Option<NewReturns>,
    pub query: Option<String>,
    pub volatility: char,
    pub is_strict: bool,
    /// Empty for FROM CURRENT.
    pub path: Option<Vec<String>>,
    pub is_security_definer: bool,
    pub settings: Vec<(String, String)>,
    pub parallel: char,
    pub cost: Option<f32>,
    pub rows: Option<f32>,
}

pub struct NewAggregate {
    pub name: Name,
    pub or_replace: bool,
    pub parameters: Vec<NewParameter>,
    pub transition: Name,
    pub finish: Option<Name>,
    pub state: RoutineType,
    pub initial: Option<String>,
    pub parallel: char,
}

pub struct NewParameter {
    /// As in `pg_proc.proargmodes`.
    pub mode: char,
    pub name: String,
    pub data_type: RoutineType,
    pub default: Option<Box<Expr>>,
}

pub enum RoutineType {
    Written(DataType),
    /// `table.column%TYPE`
    OfColumn(Name, String),
}

pub enum NewReturns {
    One(RoutineType),
    SetOf(RoutineType),
    Table(Vec<NewParameter>),
}

pub enum TriggerChange {
    Create(NewTrigger),
    Rename(String),
    Comment(Option<String>),
    Drop { if_exists: bool },
}

pub struct NewTrigger {
    pub or_replace: bool,
    pub moment: catalog::trigger::Moment,
    pub is_instead: bool,
    pub constraint: Option<catalog::Deferral>,
    pub transitions: [Option<String>; 2],
    pub events: Vec<catalog::trigger::Event>,
    pub columns: Vec<String>,
    pub condition: Option<Box<Expr>>,
    pub function: Name,
    pub arguments: Vec<String>,
}

#[derive(Clone)]
pub enum RoleName {
    Current,
    Session,
    /// It may be `public`.
    Named(String),
}

/// Or a REVOKE.
pub struct Grant {
    pub is_granted: bool,
    /// Each with its columns, if it has any. `None` stands for ALL.
    pub privileges: Vec<(Option<Allowed>, Vec<String>)>,
    pub on: GrantedOn,
    pub roles: Vec<RoleName>,
    pub with_option: bool,
}

pub enum GrantedOn {
    /// Everyone may use these, so a grant is only checked. The flag says that they must be domains.
    Types(Vec<Name>, bool),
    Languages(Vec<String>),
    Tablespaces(Vec<String>),
    Relations {
        names: Vec<Name>,
        are_sequences: bool,
    },
    Routines {
        names: Vec<ObjectName>,
        of_any_kind: bool,
    },
    Schemas(Vec<String>),
    AllIn {
        schemas: Vec<String>,
        kind: Kind,
        objects: &'static [Object],
    },
    /// ALTER DEFAULT PRIVILEGES.
    Future {
        creators: Vec<RoleName>,
        schemas: Vec<String>,
        kind: Kind,
    },
}

pub enum PolicyChange {
    Create { verb: Option<catalog::policy::Verb>, is_permissive: bool, parts: PolicyParts },
    Alter(PolicyParts),
    Rename(String),
    Comment(Option<String>),
    Drop { if_exists: bool },
}

pub struct PolicyParts {
    pub roles: Option<Vec<RoleName>>,
    pub using: Option<Box<Expr>>,
    pub check: Option<Box<Expr>>,
}
