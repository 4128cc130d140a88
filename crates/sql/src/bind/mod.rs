//! The typed pass: one walk over a syntax tree that resolves names, gives every expression
//! PostgreSQL's type, and writes the SQLite that computes it.
//!
//! SQLite is trusted to scan, join, sort, group and compare, and with nothing else. Every other
//! operator, cast and function is a call back into `values`. What we write is fully parenthesised,
//! and the client's strings and names in it are [masked](draft), so that a search of it finds only what we wrote.

mod aggregate;
mod barrier;
mod bounds;
mod brought;
mod callee;
mod coerce;
mod collation;
mod compare;
mod compound;
mod constants;
mod effects;
mod expression;
mod few;
mod first_rows;
mod from;
mod from_json;
mod function;
mod grouped;
mod hidden;
mod holding;
mod in_place;
mod inlets;
mod inline;
mod insert;
mod interpreted;
mod joins;
mod left;
mod locking;
mod meaning;
mod merge;
mod needs;
mod order;
mod own;
mod partial;
mod partitions;
mod pin;
mod policies;
mod populate;
mod postponed;
mod query;
mod reach;
mod record;
mod rows;
mod scope;
mod select;
mod sets;
mod shortcuts;
mod sorted;
mod system;
mod target;
mod trigger;
mod turns;
mod types;
mod unread;
mod variable;
mod volatile;
mod walked;
mod with;
mod write;
mod writer;

use std::{borrow::Cow, fmt::Write, sync::Arc};

use host::{Map, Set};
use sqlparser::ast;
use values::{Result, Type, Typmod, Value, Volatility, fail};

pub use barrier::mark as barrier_mark;
pub use brought::types_without_catalog;
pub use callee::output_arguments;
pub use clauses::plain_arguments;
pub use collation::check_collation;
use constants::Constants;
pub use expression::{column_name, written_name};
pub use function::special_name;
pub use interpreted::labelled;
pub use meaning::{Meanings, Reach};
pub use own::call_as_cast;
use scope::{Clause, Scope};
pub use scope::{Field, Place, STORED};
pub use system::calls_by_oid;
pub use trigger::trigger_condition;
pub use variable::{Taking, conversion};
pub use volatile::{FENCE, conjuncts};
pub use write::targets;
pub use writer::is_one_family;

pub(crate) use self::compare::arguments_of;
use crate::{
    Argument, Column, Command, Source,
    catalog::{Catalog, Id, Name, Part, Relation, STORED_PATH, ViewSource},
    define::tree::Upkeep,
    parse::Tree,
    plan::{Construct, Direct, Explained, HiddenCatalogs, Labelled, Pin, Plan, Scalar, Slot, Sql, Work},
    rights::{Authority, Demands},
    schema::Schema,
    sqlite::{draft, layout, names},
    syntax::{self, clauses, precheck, refuse},
    system::Alias,
};

/// Levels of expression, with a query counting as [`QUERY_DEPTH`]. A test holds this to a 2 MiB stack.
const MAX_DEPTH: usize = 208;
const QUERY_DEPTH: usize = 5;
const STEPS_PER_LEVEL: usize = 20;
/// BETWEEN and views repeat what is inside them, so SQL can grow faster than the text it came from.
const MAX_SQL_BYTES: usize = 16 << 20;
/// Each level copies and searches the SQL of those inside it a few times.
const SQL_BYTES_PER_STEP: usize = 16;
const MAX_COPIED_BYTES: usize = 4 << 20;
const MAX_SOURCES: usize = 10_000;

/// An expression that has been through the pass.
#[derive(Clone)]
pub struct Typed {
    /// Safe as an operand of anything. Slots are written `$a1` or `$r1_20` until [`finish`] numbers them.
    pub sql: String,
    pub ty: Type,
    pub typmod: Typmod,
    /// Set if it is a column of a domain, or has been cast to one. It is then not checked against that domain again.
    pub domain: Option<Id>,
    /// False only if it can never be NULL, which lets an index serve ORDER BY.
    pub nullable: bool,
    /// Set if its real type is one such as `regclass`.
    pub alias: Option<Alias>,
    /// Set if it is a [`ctid`](hidden), or an array of them.
    is_locator: bool,
    /// Set if a COLLATE went into it.
    collation: Option<collation::Collation>,
    /// The same expression, if it can be had without SQLite. One of unknown type always can.
    pub direct: Option<Direct>,
    /// That of the most volatile call in it, which decides whether it may be copied or moved.
    pub volatility: Volatility,
}

impl Typed {
    pub fn new(sql: String, ty: Type) -> Self {
        Self {
            sql,
            ty,
            typmod: Typmod::NONE,
            nullable: true,
            domain: None,
            is_locator: false,
            alias: None,
            collation: collation::of_type(ty),
            direct: None,
            volatility: Volatility::Immutable,
        }
    }

    pub fn constant(value: Value, ty: Type) -> Self {
        let sql = draft::literal(&ty.to_cell(&value)).unwrap_or_else(|| {
            let read = values::cast(Type::Text, ty, Typmod::NONE, values::Coercion::Explicit);
            let symbol = read.expect("text can be cast to anything").symbol();
            format!(
                "{}({}, {})",
                names::CALL,
                string(&symbol),
                string(&ty.to_text(&value, &Default::default()))
            )
        });
        Self { nullable: value.is_null(), direct: Some(Direct::Constant(value)), ..Self::new(sql, ty) }
    }

    fn slot(slot: Slot, ty: Type) -> Self {
        let sql = match slot {
            Slot::Argument(index) => format!("$a{index}"),
            Slot::Input(index, ty) => format!("$r{index}_{}", ty.oid()),
        };
        Self { direct: Some(Direct::Slot(slot)), ..Self::new(sql, ty) }
    }

    /// Says how to work it out without SQLite, if its operands can be.
    fn built<'t>(self, construct: Construct, operands: impl IntoIterator<Item = &'t Typed>) -> Self {
        let operands = operands.into_iter().map(|value| value.direct.clone().filter(coerce::is_low));
        Self { direct: operands.collect::<Option<_>>().map(|all| Direct::Construct(construct, all)), ..self }
    }

    /// The same kind of value, found somewhere else.
    fn moved_to(&self, sql: String) -> Self {
        Self { sql, direct: None, volatility: Volatility::Immutable, ..*self }
    }

    fn is_same(&self, other: &Self) -> bool {
        (&self.sql, self.ty, self.typmod, self.domain, self.alias)
            == (&other.sql, other.ty, other.typmod, other.domain, other.alias)
    }

    pub fn collated(&self) -> String {
        layout::collate(&self.sql, self.ty)
    }

    pub fn is_collated_like(&self, other: &Self) -> bool {
        self.collation == other.collation
    }

    pub fn into_scalar(self) -> Scalar {
        match self.direct {
            Some(direct) => Scalar::Direct(direct),
            None => Scalar::Query(Box::new(finish(&format!("SELECT {}", self.sql))), self.ty),
        }
    }
}

fn string(text: &str) -> String {
    draft::literal(&values::Cell::Text(text.into())).expect("text has a literal")
}

fn join<T: AsRef<str>>(parts: impl IntoIterator<Item = T>, separator: &str) -> String {
    let mut joined = String::new();
    for (at, part) in parts.into_iter().enumerate() {
        joined.push_str(if at > 0 { separator } else { "" });
        joined.push_str(part.as_ref());
    }
    joined
}

/// Numbers the slots of a whole statement, and spells out its strings and names.
pub fn finish(draft: &str) -> Sql {
    let draft = unread::prune(draft);
    let mut pieces = draft.split('$');
    let mut text = String::from(pieces.next().unwrap_or_default());
    let (mut slots, mut numbers) = (Vec::new(), Map::default());
    for piece in pieces {
        if let Some((letter, rest)) = draft::unmask(piece) {
            text.push(letter);
            text.push_str(rest);
            continue;
        }
        let length = piece.find(|letter: char| !letter.is_ascii_alphanumeric() && letter != '_');
        let (marker, rest) = piece.split_at(length.unwrap_or(piece.len()));
        let number = *numbers.entry(marker).or_insert_with(|| {
            let parse = |digits: &str| digits.parse::<u32>().expect("only slots hold a dollar");
            slots.push(match marker[1..].split_once('_') {
                Some((index, oid)) => {
                    Slot::Input(parse(index) as usize, Type::from_oid(parse(oid)).expect("a type's own oid"))
                }
                None => Slot::Argument(parse(&marker[1..]) as usize),
            });
            slots.len()
        });
        write!(text, "?{number}{rest}").expect("a string takes any text");
    }
    let calls_back = draft.contains(names::PREFIX);
    let calls = |any: &[&str]| calls_back && any.iter().any(|name| draft.contains(name));
    Sql {
        text: pages::Text::new(&text),
        slots,
        draws: calls(&[names::BUILTIN_VOLATILE]),
        is_volatile: calls(&[names::CALL_VOLATILE, names::BUILTIN_VOLATILE, names::SKIPS, names::STORED]),
        calls_back,
        may_have_effects: calls(&[names::STORED_VOLATILE, names::STORED_ROWS]),
        is_analyzed: false,
    }
}

pub struct Binder<'a> {
    catalog: &'a Catalog,
    /// The one temporary schema whose relations the statement may name.
    pub temporary: Option<Id>,
    /// Where the statement's unqualified names are looked for. See also [`Binder::path_of_text`].
    pub path: Cow<'a, [Id]>,
    arguments: &'a [Argument<'a>],
    /// The arguments' types, unknown until something decides them.
    parameters: Vec<Type>,
    /// A parameter that stood where any type would do, which PostgreSQL reports last.
    untyped: Option<usize>,
    pinned: Vec<Pin>,
    constants: Constants,
    /// Whether lifted literals are taken as the constants they were, because expressions will be matched.
    inline_literals: bool,
    /// The constants in the indexes of the tables at hand. SQLite uses a partial index, or one on an
    /// expression, only for a query that spells them out.
    indexed: Arc<[Box<[u8]>]>,
    /// Set while binding text that the catalog keeps, or will keep: whether the session's zone is UTC.
    stored: Option<bool>,
    /// That of the session which is writing such text.
    pub date_order: values::DateOrder,
    /// Set to learn only what stored text [means](meaning), apart from the functions, views and domains that it names.
    pub is_outline: bool,
    /// The innermost is last.
    scopes: Vec<Scope>,
    common_tables: Vec<with::CommonTable>,
    undefined: Vec<with::Undefined>,
    /// Within a view, what the names in its FROM lists stand for.
    pub view_sources: &'a [ViewSource],
    /// What those of the statement itself have stood for.
    pub named: Vec<ViewSource>,
    /// Of the innermost FROM.
    joins: joins::Joins,
    /// The aliases of the entries of any FROM whose rows are [sorted](sorted).
    sorted: Set<String>,
    /// Those of the subqueries that have [keys](query::Query::keys), with them.
    summaries: Map<String, Vec<(usize, Type)>>,
    /// How many members of a WITH are being bound, one inside the other.
    open_members: usize,
    /// The fields of the rows that have no named type. Such a value has its place here as its modifier.
    shapes: Vec<Vec<(String, crate::objects::Declared)>>,
    /// Every entry of any FROM, if the statement is being explained.
    labelled: Option<Vec<Labelled>>,
    /// The type of each part of the tree, if the caller wants them.
    pub types_by_address: Option<std::collections::BTreeMap<usize, Type>>,
    /// While that is kept, the same for the outputs of each subquery in an expression.
    pub outputs_by_address: std::collections::BTreeMap<usize, Vec<Type>>,
    depth: usize,
    sources: usize,
    /// How much SQLite will copy, of WITH members and subqueries' outputs. That can grow exponentially.
    copied_bytes: usize,
    /// The relations and columns named so far, not counting those behind views.
    pub used: Vec<Part>,
    /// In an outline, where the name of each of those columns was written.
    pub mentions: Vec<(sqlparser::tokenizer::Span, Part)>,
    /// How many operands of the expression at hand are a [`ctid`](hidden).
    locators: usize,
    /// Whether any `ctid` so far does not sort in the order of insertion.
    has_keyed_locator: std::cell::Cell<bool>,
    /// The tables read so far, behind views too.
    reads: Vec<Id>,
    /// Whose statement it is. `None` for what is kept for all, such as a table's checks.
    authority: Option<Authority<'a>>,
    pub demands: Demands,
    /// The view whose owner's rights count for the text at hand.
    through: Option<Id>,
    /// See [`Need::host`](crate::rights::Need::host). Unlike those rights, it holds inside a function too.
    host: Option<Id>,
    /// It binds the query that fills a new table.
    is_filling: bool,
    /// How many views, functions and other stored texts are being bound, one inside the other.
    texts_apart: usize,
    /// The positions that the write at hand gives values for.
    inserted: std::collections::BTreeSet<usize>,
    /// What the default of each of its columns would need.
    needs_of_defaults: Vec<(usize, crate::rights::Need)>,
    /// The tables whose policies are being bound.
    securing: Vec<Id>,
    /// The address of the SELECT that is all of the statement, if there is one.
    outermost: *const ast::Select,
    /// Those of them that a VOLATILE function reads, which would see what the statement has written so far.
    reads_afresh: Vec<Id>,
    /// The functions whose queries are being bound, and whether the text at hand is the innermost's own.
    calling: Vec<Id>,
    is_in_function: bool,
    /// Whether that function is being created.
    is_checking_function: bool,
    /// Set for a statement of stored code.
    variables: Option<&'a Taking<'a>>,
    /// The function of each call that is interpreted.
    interpreted: Vec<Id>,
    sites: turns::Sites,
    /// The VOLATILE functions that are taken for [STABLE ones](crate::plan::Sure::Steady), and whether all are.
    steady: Vec<Id>,
    are_calls_steady: bool,
    is_random: bool,
    /// How many of `reads` are over before the first of those calls.
    finished_reads: usize,
    /// Whether stored code may write between one row's calls and the next's, so that each call's reads must be seen.
    writes_between_rows: bool,
    /// Set while the next function in FROM is all that the statement selects from, and then its call, which comes first.
    may_call_first: bool,
    first_call: Option<crate::plan::Member>,
    /// The own aggregates that are being bound, each with its arguments.
    gathering: Vec<(Id, Vec<Typed>)>,
    /// That of the most volatile call so far, in the innermost expression or query that is being bound.
    volatility: Volatility,
    /// How many calls compute a value from a row, and so may fail on some rows only.
    row_calls: usize,
    /// Whether any query so far has a LIMIT.
    has_limit: bool,
    /// How many subqueries of IN have a LIMIT.
    limited_lists: usize,
    /// The positions of the row at hand that a name has stood for.
    read_inputs: Set<usize>,
    /// Whether the runner will evaluate what is being bound anew for each row.
    is_row_by_row: bool,
    /// How many volatile WITH members and functions in FROM rely on SQLite to keep their rows.
    kept_rows: usize,
    /// How many volatile subqueries in FROM are joined, and so are made only once.
    joined_draws: usize,
    /// How many volatile subqueries keep their first value. Each copy of one would keep its own.
    kept_values: usize,
    /// The sequence of each call that draws, in functions too, where the plan can tell which it is.
    pub draws_from: Vec<Option<Id>>,
    /// See [`Plan::checks`].
    checks: Vec<Scalar>,
    /// See [`Plan::locked`].
    locked: Vec<(Id, Vec<Type>)>,
    writes: bool,
    notifies: bool,
    locks_rows: bool,
    probes_locks: bool,
    tries_advisory_lock: bool,
    searched: Vec<Id>,
    combines_rows: bool,
    table_locks: Vec<crate::locks::Wanted>,
    reads_in_zone: bool,
    /// Each constant that is read at each run, since its meaning depends on the session or the time.
    unsettled: Vec<(String, Type)>,
    sets_sequence: bool,
    takes_oid: bool,
    /// The element that is being bound is only tested for equality with a constant.
    equates_element: bool,
    /// How many times a table of the catalogs has been named.
    catalog_reads: usize,
    hidden_catalogs: HiddenCatalogs,
    copied: Option<Arc<[Column]>>,
    bringing: brought::Bringing,
}

impl<'a> Binder<'a> {
    fn new(catalog: &'a Catalog, path: &'a [Id], arguments: &'a [Argument<'a>]) -> Result<Self> {
        let declared = |argument: &Argument| match argument.oid {
            0 => Ok(Type::Unknown),
            oid => catalog.type_with_oid(oid).map(|declared| declared.ty).ok_or_else(|| {
                values::SqlError::unsupported(
                    format_args!("the type with OID {oid}"),
                    "Send the value as text.",
                )
            }),
        };
        let parameters = arguments.iter().map(declared).collect::<Result<_>>()?;
        let constants = Constants::of_statement();
        Ok(Self {
            temporary: catalog.temporary_in(path),
            path: path.into(),
            arguments,
            parameters,
            constants,
            stored: None,
            ..Self::for_definition(catalog, true)
        })
    }

    /// For expressions and queries that the catalog keeps.
    pub fn for_definition(catalog: &'a Catalog, zone_is_utc: bool) -> Self {
        Self {
            catalog,
            temporary: None,
            path: STORED_PATH.into(),
            arguments: &[],
            parameters: Vec::new(),
            untyped: None,
            pinned: Vec::new(),
            constants: Constants::default(),
            inline_literals: false,
            indexed: Arc::default(),
            stored: Some(zone_is_utc),
            date_order: Default::default(),
            is_outline: false,
            scopes: vec![Scope::empty(Clause::Plain("this place"))],
            common_tables: Vec::new(),
            undefined: Vec::new(),
            view_sources: &[],
            named: Vec::new(),
            joins: Default::default(),
            sorted: Set::default(),
            summaries: Map::default(),
            open_members: 0,
            shapes: Vec::new(),
            labelled: None,
            types_by_address: None,
            outputs_by_address: Default::default(),
            depth: 0,
            sources: 0,
            copied_bytes: 0,
            used: Vec::new(),
            mentions: Vec::new(),
            locators: 0,
            has_keyed_locator: false.into(),
            reads: Vec::new(),
            authority: None,
            demands: Demands::default(),
            through: None,
            host: None,
            is_filling: false,
            texts_apart: 0,
            inserted: Default::default(),
            needs_of_defaults: Vec::new(),
            securing: Vec::new(),
            outermost: std::ptr::null(),
            reads_afresh: Vec::new(),
            calling: Vec::new(),
            is_in_function: false,
            is_checking_function: false,
            variables: None,
            interpreted: Vec::new(),
            sites: Default::default(),
            steady: Vec::new(),
            are_calls_steady: false,
            is_random: false,
            finished_reads: 0,
            writes_between_rows: false,
            may_call_first: false,
            first_call: None,
            gathering: Vec::new(),
            volatility: Volatility::Immutable,
            row_calls: 0,
            has_limit: false,
            limited_lists: 0,
            read_inputs: Set::default(),
            is_row_by_row: false,
            kept_rows: 0,
            joined_draws: 0,
            kept_values: 0,
            draws_from: Vec::new(),
            checks: Vec::new(),
            locked: Vec::new(),
            writes: false,
            notifies: false,
            locks_rows: false,
            probes_locks: false,
            tries_advisory_lock: false,
            searched: Default::default(),
            combines_rows: false,
            table_locks: Vec::new(),
            reads_in_zone: false,
            unsettled: Vec::new(),
            equates_element: false,
            sets_sequence: false,
            takes_oid: false,
            catalog_reads: 0,
            hidden_catalogs: HiddenCatalogs::None,
            copied: None,
            bringing: Default::default(),
        }
    }

    /// For a view's query, which is only checked. Each statement that reads it finds out what it can do with its calls.
    pub fn checking_view(self) -> Self {
        Self { are_calls_steady: true, ..self }
    }

    /// For the query that fills a new table or a materialized view.
    pub fn filling(self, authority: Authority<'a>) -> Self {
        Self { authority: Some(authority), is_filling: true, ..self }
    }

    /// The path for any name outside FROM. A definition has had those qualified before it is bound.
    fn path_of_text(&self) -> &[Id] {
        if self.stored.is_some() && !self.is_in_function { STORED_PATH } else { &self.path }
    }

    /// The relation that the statement reads or writes by this name.
    fn find_relation(&self, name: &Name) -> Result<Option<Relation<'a>>> {
        let found = self.catalog.find(name, &self.path);
        found.iter().try_for_each(|it| self.catalog.check_reachable(it.schema(), self.temporary))?;
        Ok(found)
    }

    /// For the query of a view or a function, which has just been bound. Before it there were `earlier` reads of catalogs.
    fn note_stored_query(&mut self, query: &str, earlier: usize, may_tell_schema: bool) -> Result<()> {
        if self.catalog_reads > earlier {
            let own = if crate::scan::asks_of_schemas(query)? {
                HiddenCatalogs::BySchema
            } else if may_tell_schema {
                HiddenCatalogs::Whole
            } else if crate::across::may_test_path(query) {
                HiddenCatalogs::ByPath
            } else {
                HiddenCatalogs::None
            };
            self.hidden_catalogs = self.hidden_catalogs.max(own);
        }
        Ok(())
    }

    /// Of all that it has bound.
    pub fn volatility(&self) -> Volatility {
        self.volatility
    }

    /// For a query that is about to run.
    pub fn check_populated(&self) -> Result<()> {
        if let Some(table) =
            self.catalog.tables.iter().find(|table| table.is_unpopulated && self.reads.contains(&table.id))
        {
            let error = values::SqlError::new(
                values::SqlState::WRONG_OBJECT_STATE,
                format!("materialized view \"{}\" has not been populated", table.name),
            );
            return Err(error.with_hint("Use the REFRESH MATERIALIZED VIEW command."));
        }
        Ok(())
    }

    fn nested<T>(&mut self, levels: usize, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        account::spend(levels * STEPS_PER_LEVEL)?;
        self.depth += levels;
        if self.depth > MAX_DEPTH || self.sources > MAX_SOURCES {
            return Err(syntax::too_deep());
        }
        let bound = bind(self);
        self.depth -= levels;
        if self.copied_bytes > MAX_COPIED_BYTES { Err(syntax::too_deep()) } else { bound }
    }

    /// A name for a table or subquery that no other in the statement has.
    fn new_source(&mut self) -> String {
        self.sources += 1;
        format!("s{}", self.sources)
    }

    /// The same for a member of a WITH, which must not hide a table.
    fn new_member(&mut self) -> String {
        self.sources += 1;
        format!("{}{}\"", unread::MEMBER, self.sources)
    }

    /// Notes an entry of a FROM, with its name and the client's alias for it.
    fn note_entry(&mut self, sql: &str, table: Option<Id>, names: [&str; 2]) {
        if let Some(labelled) = &mut self.labelled {
            let mut names = Vec::from_iter(
                names.into_iter().filter(|name| !name.is_empty()).map(values::quote_identifier),
            );
            names.dedup();
            labelled.push(Labelled { alias: joins::alias(sql).into(), label: names.join(" "), table });
        }
        self.joins.entries.push(joins::Entry { sql: sql.into(), table, is_nullable: false });
    }

    /// Runs `bind` with lifted literals taken as constants, if `inline`.
    fn inlining<T>(&mut self, inline: bool, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let before = self.inline_literals;
        self.inline_literals |= inline;
        let bound = bind(self);
        self.inline_literals = before;
        bound
    }

    /// The result's columns as a client sees them, where a `regclass` is a name.
    fn presented(&mut self, fields: &mut [Field]) -> Result<()> {
        for field in fields {
            field.value.check_is_value()?;
            let alias = field.value.alias.filter(|alias| *alias != Alias::FromZero);
            if alias.is_some_and(|alias| alias.oid().is_some()) && field.value.ty.is_array() {
                return refuse("an array of regclass or its kin as a result");
            }
            // Stored code goes on working with the oid.
            let is_kept = self.variables.is_some() && field.value.ty == Type::Oid;
            let target = if alias.is_some() && !is_kept { Type::Text } else { field.value.ty };
            let value = self.coerce(field.value.clone(), target, values::Coercion::Assignment)?;
            let typmod = if target.holds_records() { Typmod::NONE } else { value.typmod };
            field.value = Typed { alias: field.value.alias, typmod, ..self.resolved(value)? };
        }
        Ok(())
    }
}

pub fn plan(
    schema: &Schema,
    authority: Authority,
    path: &[Id],
    tree: &Arc<Tree>,
    arguments: &[Argument],
) -> Result<Plan> {
    let binder =
        || Ok(Binder { authority: Some(authority), ..Binder::new(&schema.catalog, path, arguments)? });
    let &Tree::Explain(ref explained, options) = &**tree else {
        return Ok(plan_somehow(binder, schema, tree)?.0);
    };
    let labelling = || Ok(Binder { labelled: Some(Vec::new()), ..binder()? });
    let (mut plan, entries) = plan_somehow(labelling, schema, explained)?;
    let (columns, runs) = ([options.column()], options.runs);
    if runs && let Work::Steps(members, last) = &mut plan.work {
        members.iter_mut().map(|member| &mut member.step).chain([last]).for_each(crate::plan::Step::analyze);
    }
    Ok(Plan {
        parameters: plan.parameters.clone(),
        pinned: std::mem::take(&mut plan.pinned),
        constants: Vec::new(),
        checks: Vec::new(),
        locked: Vec::new(),
        command: if runs && plan.writes { plan.command } else { Command::Explain },
        fingerprint: Column::fingerprint(&columns),
        columns: Some(columns.into()),
        types: vec![options.result()],
        from_zero: Vec::new(),
        copied: None,
        writes: runs && plan.writes,
        only_notifies: runs && plan.only_notifies,
        locks_rows: runs && plan.locks_rows,
        probes_locks: runs && plan.probes_locks,
        tries_advisory_lock: runs && plan.tries_advisory_lock,
        searched: plan.searched.clone(),
        combines_rows: plan.combines_rows,
        table_locks: if runs { plan.table_locks.clone() } else { Vec::new() },
        reads_afresh: false,
        is_volatile: plan.is_volatile,
        is_random: plan.is_random,
        snapshot_reads: plan.snapshot_reads.clone(),
        reads_in_zone: plan.reads_in_zone,
        sets_sequence: runs && plan.sets_sequence,
        takes_oid: plan.takes_oid,
        hidden_catalogs: plan.hidden_catalogs,
        reads_catalogs: plan.reads_catalogs,
        demands: std::mem::take(&mut plan.demands),
        reads: plan.reads.clone(),
        reads_among_calls: plan.reads_among_calls.clone(),
        call_sites: plan.call_sites,
        callers: plan.callers.clone(),
        work: Work::Explain(Box::new(Explained { plan, runs, format: options.format, entries })),
    })
}

/// For a statement of stored code.
pub fn plan_inside<'a>(
    schema: &'a Schema,
    authority: Authority<'a>,
    path: &'a [Id],
    tree: &Arc<Tree>,
    variables: &'a Taking<'a>,
) -> Result<Plan> {
    syntax::refuse_any(&[(matches!(**tree, Tree::Explain(..)), "EXPLAIN in stored code")])?;
    let uses = variables.uses.borrow().clone();
    let binder = || {
        // A binder has a parameter for each argument that has been taken, so each try begins with none.
        variables.uses.replace(uses.clone());
        Ok(Binder {
            variables: Some(variables),
            authority: Some(authority),
            writes_between_rows: variables.variables.feeds_loop,
            ..Binder::new(&schema.catalog, path, &[])?
        })
    };
    Ok(plan_somehow(binder, schema, tree)?.0)
}

/// Few functions are marked, and most that are VOLATILE only compute. So a statement that is refused is tried again as if some
/// were STABLE, and is refused as it runs if one of those turns out not to be.
fn plan_somehow<'a>(
    new_binder: impl Fn() -> Result<Binder<'a>>,
    schema: &Schema,
    tree: &Arc<Tree>,
) -> Result<(Plan, Vec<Labelled>)> {
    let (mut steady, mut first_refusal) = (Vec::new(), None);
    loop {
        let mut binder = Binder { steady: steady.clone(), ..new_binder()? };
        match bind(&mut binder, schema, tree) {
            Err(refusal) if refusal.state == values::SqlState::NOT_SUPPORTED => {
                let refusal = first_refusal.take().unwrap_or(refusal);
                let is_volatile = |&id: &Id| interpreted::has_volatile(binder.catalog, &[id]);
                if !turns::add_steady(&mut steady, binder.interpreted.iter().copied().filter(is_volatile)) {
                    return Err(refusal);
                }
                first_refusal = Some(refusal);
            }
            bound => return plan_with(binder, bound?),
        }
    }
}

/// What a statement does, and its result's columns if it has a result.
type Bound = (Command, Work, Option<Vec<Field>>);

fn bind(binder: &mut Binder, schema: &Schema, tree: &Arc<Tree>) -> Result<Bound> {
    let path = &*binder.path.clone();
    Ok(match &**tree {
        Tree::Explain(..) => unreachable!("only a query or a write is explained"),
        Tree::Upkeep(upkeep) => {
            binder.lock_tables(upkeep);
            binder.need_for_upkeep(upkeep);
            let is_named = |id: &Id| {
                upkeep.targets.is_empty()
                    || upkeep
                        .targets
                        .iter()
                        .any(|(name, _)| schema.catalog.find(name, path).is_some_and(|it| it.id() == *id))
            };
            let work = match upkeep.command {
                Command::Analyze | Command::Vacuum => Work::Analyze(
                    schema.catalog.tables.iter().map(|table| table.id).filter(is_named).collect(),
                ),
                _ => Work::Nothing,
            };
            (check_upkeep(&schema.catalog, path, upkeep)?, work, None)
        }
        Tree::SetConstraints(names, deferred) => (
            Command::SetConstraints,
            Work::SetConstraints(deferrable(&schema.catalog, path, names, *deferred)?, *deferred),
            None,
        ),
        Tree::Do(body) => (Command::Do, Work::Do(body.clone()), None),
        Tree::Notify(channel, payload) => {
            binder.notifies = true;
            (Command::Notify, Work::Notify(channel.clone(), payload.clone()), None)
        }
        Tree::Definition(definition, _) => (definition.command(), Work::Define(tree.clone()), None),
        Tree::Parsed(statement) => binder.statement(schema, statement)?,
    })
}

fn plan_with(mut binder: Binder, (command, work, fields): Bound) -> Result<(Plan, Vec<Labelled>)> {
    let arguments = binder.arguments;
    binder.check_populated()?;
    binder.bringing.check()?;
    let Binder { mut parameters, untyped, mut pinned, constants, writes, locks_rows, copied, .. } = binder;
    pinned.sort_by_key(|pin| pin.argument);
    if let Some(index) = untyped {
        parameters[index] = Type::Unknown;
    }
    for (index, ty) in parameters.iter_mut().enumerate().filter(|(_, ty)| **ty == Type::Unknown) {
        if arguments.get(index).is_none_or(|argument| argument.source != Source::Literal) {
            fail!(INDETERMINATE_DATATYPE, "could not determine data type of parameter ${}", index + 1);
        }
        *ty = Type::Text;
    }
    let column = |Field { name, value, source, .. }: &Field| Column {
        source: *source,
        ..Column::new(name, value.alias.and_then(Alias::oid).unwrap_or(value.ty.oid()), value.typmod.0)
    };
    let counts_from_zero =
        |(at, field): (usize, &Field)| (field.value.alias == Some(Alias::FromZero)).then_some(at);
    let columns: Option<Arc<[_]>> = fields.as_ref().map(|fields| fields.iter().map(column).collect());
    if let Work::Steps(members, step) = &work
        && (!binder.searched.is_empty() || binder.tries_advisory_lock)
    {
        for step in members.iter().map(|member| &member.step).chain([step]) {
            if let crate::plan::Step::Write(write) = step
                && !matches!(write.kind, crate::plan::WriteKind::Insert(..))
                && !binder.searched.contains(&write.table.root)
            {
                binder.searched.push(write.table.root);
            }
        }
    }
    binder.demands.shows_rights |= binder.catalog_reads > 0;
    let mut snapshot_reads = binder.reads.clone();
    for table in &binder.reads_afresh {
        account::spend(snapshot_reads.len() / 16)?;
        if let Some(at) = snapshot_reads.iter().rposition(|it| it == table) {
            snapshot_reads.swap_remove(at);
        }
    }
    let plan = Plan {
        parameters,
        pinned,
        constants: constants.into_fallible(),
        checks: binder.checks,
        locked: binder.locked,
        command,
        fingerprint: Column::fingerprint(columns.as_deref().or(copied.as_deref()).unwrap_or_default()),
        columns,
        copied,
        locks_rows,
        probes_locks: binder.probes_locks,
        tries_advisory_lock: binder.tries_advisory_lock,
        searched: binder.searched.into(),
        combines_rows: binder.combines_rows,
        table_locks: binder.table_locks,
        reads_afresh: !binder.reads_afresh.is_empty()
            || interpreted::has_volatile(binder.catalog, &binder.interpreted),
        is_volatile: binder.volatility.is_volatile(),
        is_random: binder.is_random,
        snapshot_reads,
        reads_in_zone: binder.reads_in_zone,
        sets_sequence: binder.sets_sequence,
        takes_oid: binder.takes_oid && binder.catalog_reads == 0,
        hidden_catalogs: binder.hidden_catalogs,
        from_zero: fields.iter().flatten().enumerate().filter_map(counts_from_zero).collect(),
        reads_catalogs: binder.catalog_reads > 0,
        demands: binder.demands,
        reads_among_calls: binder.reads[binder.finished_reads..].into(),
        reads: binder.reads,
        call_sites: binder.interpreted.len(),
        callers: binder.sites.into_callers()?,
        types: fields.iter().flatten().map(|field| field.value.ty).collect(),
        writes: writes || binder.notifies || matches!(work, Work::Define(_)),
        only_notifies: binder.notifies && !writes,
        work,
    };
    Ok((plan, binder.labelled.unwrap_or_default()))
}

/// The deferrable keys among those that SET CONSTRAINTS names.
fn deferrable(catalog: &Catalog, path: &[Id], names: &[Name], deferred: bool) -> Result<Vec<Id>> {
    let keys = || catalog.deferrable();
    let mut named = Vec::new();
    for written @ Name { name, schema } in names {
        schema.iter().try_for_each(|schema| catalog.schema(schema).map(drop))?;
        let has_it = |schema: &Id| {
            catalog.tables.iter().any(|it| {
                it.schema == *schema
                    && (it.has_constraint(name)
                        || it.triggers.iter().any(|it| it.constraint.is_some() && it.name == *name))
            })
        };
        let Some(schema) = catalog.schemas_for(written, path).iter().copied().find(has_it) else {
            fail!(UNDEFINED_OBJECT, "constraint \"{name}\" does not exist");
        };
        let earlier = named.len();
        named.extend(keys().filter(|(table, _, own)| table.schema == schema && own == name).map(|it| it.1));
        if deferred && named.len() == earlier {
            fail!(WRONG_OBJECT_TYPE, "constraint \"{name}\" is not deferrable");
        }
    }
    Ok(keys().map(|(_, id, _)| id).filter(|id| names.is_empty() || named.contains(id)).collect())
}

pub(crate) fn check_upkeep(
    catalog: &Catalog,
    path: &[Id],
    Upkeep { command, targets, lock: _ }: &Upkeep,
) -> Result<Command> {
    for (name, columns) in targets.iter().filter(|(name, _)| crate::system::table(name, path).is_none()) {
        let relation = catalog.relation(name, path)?;
        catalog.check_reachable(relation.schema(), catalog.temporary_in(path))?;
        match relation {
            relation if *command == Command::Reindex => match (relation, columns.is_empty()) {
                (Relation::Table(_), true) | (Relation::Index(..), false) => {}
                _ => fail!(WRONG_OBJECT_TYPE, "\"{name}\" cannot be reindexed so"),
            },
            Relation::Table(table) => drop(write::targets(table, columns)?),
            Relation::Index(..) | Relation::Sequence(_) if *command == Command::Lock => {
                fail!(WRONG_OBJECT_TYPE, "cannot lock relation \"{name}\"")
            }
            _ => {}
        }
    }
    Ok(*command)
}

fn refuse_statement<T>(statement: &ast::Statement) -> Result<T> {
    let text = statement.to_string();
    let keywords =
        text.split(' ').take(3).take_while(|word| word.bytes().all(|byte| byte.is_ascii_uppercase()));
    refuse(join(keywords, " "))
}
