//! A query of the catalogs for what the search path finds, as by `pg_table_is_visible` or `current_schemas`.
//!
//! Each database on the path has its own catalogs. If only one of them has anything that the query could mean, that one answers it.
//! If several do, each answers for itself and their rows are put together, which is right only for a plain list.

use std::{cmp::Ordering, collections::BTreeMap};

use sqlparser::ast::{self, BinaryOperator, Expr, Ident, InTarget, JoinConstraint, SelectItem, SetExpr};
use syntax::{
    clauses::{Call, Clauses, Select},
    named,
    walk::{Met, Walk},
};
use values::{Env, Result, SqlError, Type, Value};

use super::{
    filters::{column_in, sides},
    neighbours::{Kind, Listing},
};
use crate::{
    Answer, Argument, Row, Source, Statement,
    bind::{column_name, conjuncts},
    parse::{self, Tree},
    scan::Query,
};

const TESTS: [(&str, Kind); 3] = [
    ("pg_table_is_visible", Kind::Relation),
    ("pg_type_is_visible", Kind::Type),
    ("pg_function_is_visible", Kind::Function),
];
/// It has all the entries of the path, so nothing hides anything.
const SCHEMAS: &str = "current_schemas";
const NAMES: [(Kind, &[&str]); 3] = [
    (Kind::Relation, &crate::scan::NAMES_OF_RELATIONS),
    (Kind::Type, &["typname"]),
    (Kind::Function, &["proname", "routine_name"]),
];

/// What one test of the path may let through.
struct Sought {
    kind: Kind,
    /// `None` for any.
    names: Option<Vec<String>>,
    /// It passes over what an earlier entry hides.
    is_first_only: bool,
}

/// What it takes to put several answers together.
struct Plain {
    is_distinct: bool,
    /// For each key of its order: the output that it is, if any, and whether it descends.
    order: Vec<Option<(usize, bool)>>,
}

pub struct Sight {
    sought: Vec<Sought>,
    plain: Option<Plain>,
    asks_aside: bool,
}

pub fn spans_path() -> SqlError {
    SqlError::unsupported(
        "this query of the catalogs, over several databases of search_path,",
        "Compare the schema with one name, or put only one database on the path.",
    )
}

/// False if [`Sight::of`] would find nothing in this text.
pub(crate) fn may_test_path(text: &str) -> bool {
    let is_test =
        |word: &str| TESTS.iter().map(|it| it.0).chain([SCHEMAS]).any(|name| word.eq_ignore_ascii_case(name));
    text.split(|letter: char| !letter.is_alphanumeric() && letter != '_').any(is_test)
}

impl Query {
    pub fn may_test_path(&self) -> bool {
        self.names.system_tables && may_test_path(&self.template)
    }

    /// Whether it may print a name, which has its schema only if the path would not find it.
    pub fn may_print_names(&self) -> bool {
        const STARTS: [&str; 8] = [
            "regclass",
            "regtype",
            "regproc",
            "to_reg",
            "pg_get_",
            "pg_describe_",
            "pg_typeof",
            "format_type",
        ];
        let prints =
            |word: &str| STARTS.iter().any(|it| word.starts_with(it)) || word.ends_with("_is_visible");
        self.effect == crate::Effect::Read && self.words().any(|word| prints(&word.to_ascii_lowercase()))
    }
}

/// Those that are not in its subqueries.
fn own_calls(tree: &impl Walk, mut visit: impl FnMut(Call)) {
    let mut depth = 0;
    tree.has(|part| {
        match part {
            Met::Query(_) => depth += 1,
            Met::QueryEnd(_) => depth -= 1,
            Met::Expr(Expr::Function(call)) if depth == 0 => Call::of(call).into_iter().for_each(&mut visit),
            _ => {}
        }
        false
    });
}

/// Whether a condition has [`SCHEMAS`], and reads no table to use it on.
fn compares_schemas(condition: &Expr) -> bool {
    let is_it = |call: &ast::Function| Call::of(call).is_ok_and(|it| it.name == SCHEMAS);
    condition.has(|part| matches!(part, Met::Expr(Expr::Function(call)) if is_it(call)))
        && !condition.has(|part| matches!(part, Met::Factor(ast::TableFactor::Table { args: None, .. })))
}

fn is_test(name: &str) -> bool {
    TESTS.iter().any(|it| it.0 == name)
}

fn calls(part: Met, is_it: impl Fn(&str) -> bool) -> bool {
    matches!(part, Met::Expr(Expr::Function(call)) if Call::of(call).is_ok_and(|it| is_it(&it.name)))
}

/// Whether a row may be kept because it fails a test, as under NOT or in an outer join. One database cannot tell that for the others.
fn keeps_failures(select: &ast::Select) -> bool {
    let has_test = |condition: &Expr| {
        let mut is_found = false;
        own_calls(condition, |call| is_found |= is_test(&call.name));
        is_found
    };
    let buries_test = |it: &Expr| has_test(it) && !calls(Met::Expr(syntax::unparenthesized(it)), is_test);
    select.selection.iter().flat_map(conjuncts).any(buries_test)
        || select.from.iter().flat_map(|it| &it.joins).any(|join| match sides(join) {
            (false, false, JoinConstraint::On(on)) => conjuncts(on).into_iter().any(buries_test),
            (.., JoinConstraint::On(on)) => has_test(on) || compares_schemas(on),
            _ => false,
        })
}

fn bare(mut expr: &Expr) -> &Expr {
    while let Expr::Nested(inner) | Expr::Cast { expr: inner, .. } | Expr::Collate { expr: inner, .. } = expr
    {
        expr = inner;
    }
    expr
}

/// The name of a column's relation, if that is written, and its own.
fn column(expr: &Expr) -> Option<(Option<String>, String)> {
    let mut parts = column_in(bare(expr))?.iter().rev().map(syntax::name);
    parts.next().map(|name| (parts.next(), name))
}

struct Reader<'a>(Vec<Argument<'a>>);

impl Reader<'_> {
    fn argument(&self, expr: &Expr) -> Option<Argument<'_>> {
        let Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) = bare(expr) else {
            return None;
        };
        self.0.get(name.get(1..)?.parse::<usize>().ok()?.checked_sub(1)?).copied()
    }

    /// Of a constant that is a string or, with `is_list`, an array of them.
    fn texts(&self, expr: &Expr, is_list: bool) -> Option<Vec<String>> {
        const LISTS: [Type; 3] =
            [Type::Array(&Type::Text), Type::Array(&Type::Name), Type::Array(&Type::Varchar)];
        match bare(expr) {
            Expr::Array(array) if is_list => self.each_text(&array.elem),
            Expr::Value(value) if let (Some(text), false) = (value.clone().into_string(), is_list) => {
                Some(vec![text])
            }
            _ => {
                let (argument, types) =
                    (self.argument(expr)?, if is_list { &LISTS[..] } else { &[Type::Text] });
                let value = types.iter().find_map(|&ty| argument.decode(ty, &Env::default()).ok())?;
                let values = if let Value::Array(values) = value { values } else { vec![value] };
                Some(values.iter().filter(|it| !it.is_null()).map(|it| it.text().into()).collect())
            }
        }
    }

    fn each_text(&self, list: &[Expr]) -> Option<Vec<String>> {
        list.iter().map(|it| self.texts(it, false)).collect::<Option<Vec<_>>>().map(|all| all.concat())
    }

    /// What a condition compares with constants, and those.
    fn compared<'e>(&self, condition: &'e Expr) -> Option<(&'e Expr, Vec<String>)> {
        match syntax::unparenthesized(condition) {
            Expr::BinaryOp { left, op: BinaryOperator::Eq, right } => {
                let sides = [(&**left, &**right), (right, left)];
                sides.into_iter().find_map(|(own, other)| Some((own, self.texts(other, false)?)))
            }
            Expr::In { expr, target: InTarget::List(list), negated: false, .. } => {
                Some((expr, self.each_text(list)?))
            }
            Expr::AnyOp { left, compare_op: BinaryOperator::Eq, right, .. } => {
                Some((left, self.texts(right, true)?))
            }
            _ => None,
        }
    }

    /// For a test of the relation that has this alias, or with `None` for one of schemas.
    fn sought(&self, select: &ast::Select, tested: Option<(Kind, Option<String>)>) -> Option<Sought> {
        let any = tested.as_ref().map_or(Kind::Relation, |it| it.0);
        let mut sought = Sought { kind: any, names: None, is_first_only: tested.is_some() };
        for (compared, names) in
            select.selection.iter().flat_map(conjuncts).filter_map(|it| self.compared(it))
        {
            let Some((alias, name)) = column(compared) else { continue };
            // It has one object in mind, whose name has led to its own database.
            if name == "oid" || name.ends_with("relid") {
                return None;
            } else if let Some(&(kind, _)) = NAMES.iter().find(|it| it.1.contains(&&*name)) {
                let is_tested = |it: &(Kind, Option<String>)| {
                    it.0 == kind && (it.1 == alias || it.1.is_none() || alias.is_none())
                };
                let is_first_only = tested.as_ref().is_some_and(is_tested);
                if is_first_only || sought.names.is_none() {
                    sought = Sought { kind, names: Some(names), is_first_only };
                }
            }
        }
        sought.is_first_only &= !keeps_failures(select);
        Some(sought)
    }

    /// Whether this SELECT has no test, and looks for a name or at the current schema. It then means the first database.
    fn asks_aside(&self, arm: &SetExpr) -> bool {
        let SetExpr::Select(select) = arm else { return false };
        let is_by_name = |condition: &Expr| {
            let compared = self.compared(condition).and_then(|it| column(it.0));
            compared.is_some_and(|(_, name)| NAMES.iter().any(|it| it.1.contains(&&*name)))
        };
        let is_current = |part: Met| {
            calls(part, |name| name == "current_schema")
                || matches!(part, Met::Expr(Expr::Identifier(name)) if syntax::name(name) == "current_schema")
        };
        !select.from.is_empty()
            && !arm.has(|part| calls(part, |name| is_test(name) || name == SCHEMAS))
            && (arm.has(is_current) || select.selection.iter().flat_map(conjuncts).any(is_by_name))
    }

    /// For each test that this SELECT itself has.
    fn tests(&self, arm: &SetExpr) -> Vec<Option<Sought>> {
        let (mut found, SetExpr::Select(select)) = (Vec::new(), arm) else { return Vec::new() };
        own_calls(arm, |call| {
            if let Some(&(_, kind)) = TESTS.iter().find(|it| it.0 == call.name) {
                let alias = call.arguments().ok().and_then(|it| column(it.first()?)?.0);
                found.push(self.sought(select, Some((kind, alias))));
            }
        });
        // Anywhere else it only ranks or labels the rows, as in JDBC's search for a type.
        let joins = select.from.iter().flat_map(|it| &it.joins).filter_map(|join| match sides(join).2 {
            JoinConstraint::On(condition) => Some(condition),
            _ => None,
        });
        if select.selection.iter().chain(joins).flat_map(conjuncts).any(compares_schemas) {
            found.push(self.sought(select, None));
        }
        found
    }

    /// The place among the outputs of a key of ORDER BY.
    fn output(&self, key: &Expr, outputs: &[SelectItem]) -> Option<usize> {
        let outputs = outputs.iter().map(crate::bind::labelled).collect::<Option<Vec<_>>>()?;
        let literal = self.argument(key).filter(|it| it.source == Source::Literal);
        let is_called = |(label, expr): &(Option<&Ident>, &Expr), name: &Ident| {
            label.map_or_else(|| column_name(expr), syntax::name) == syntax::name(name)
        };
        let number = match key {
            Expr::Value(value) if let ast::Value::Number(digits, _) = &value.value => digits,
            Expr::Value(_) => str::from_utf8(literal?.bytes?).ok()?,
            Expr::Identifier(name) if let Some(at) = outputs.iter().position(|it| is_called(it, name)) => {
                return Some(at);
            }
            _ => return outputs.iter().position(|it| it.1 == key),
        };
        number.parse::<usize>().ok()?.checked_sub(1)
    }

    /// `count` is how many tests the whole statement has.
    fn plain(&self, statement: &ast::Statement, count: usize) -> Option<Plain> {
        let ast::Statement::Query(query) = statement else { return None };
        let clauses =
            Clauses::of(query).ok().filter(|it| !it.is_limited() && self.tests(it.body).len() == count)?;
        let SetExpr::Select(written) = clauses.body else { return None };
        let (select, mut spans_rows) = (Select::of(written).ok()?, false);
        // No group then has rows of two databases.
        let is_apart = |name: String| name == "oid" || crate::scan::is_column_of_schemas(&name);
        let has_own_groups = select.group_by.iter().filter_map(column).any(|it| is_apart(it.1));
        own_calls(clauses.body, |call| {
            spans_rows |= call.is_aggregate() && !has_own_groups || call.over.is_some()
        });
        spans_rows |= !has_own_groups && (!select.group_by.is_empty() || select.having.is_some());
        let key = |key: &ast::OrderByExpr| {
            let descends = match &*key.options.to_string() {
                "" | " ASC" => false,
                " DESC" => true,
                _ => return None,
            };
            Some((self.output(&key.expr, select.outputs)?, descends))
        };
        (!spans_rows && !keeps_failures(written) && select.distinct_on.is_empty())
            .then(|| Plain { is_distinct: select.distinct, order: clauses.order.iter().map(key).collect() })
    }
}

impl Sight {
    /// `None` if nothing in it depends on the rest of the path.
    pub fn of(statement: &Statement) -> Result<Option<Self>> {
        let Tree::Parsed(tree) = parse::statement(&statement.template)? else { return Ok(None) };
        let (reader, mut tests) = (Reader(statement.typed_arguments().collect()), Vec::new());
        let mut asks_aside = false;
        tree.has(|part| {
            if let Met::Query(query) = part {
                asks_aside |= named::arms(&query.body).into_iter().any(|arm| reader.asks_aside(arm));
                tests.extend(named::arms(&query.body).into_iter().flat_map(|arm| reader.tests(arm)));
            }
            false
        });
        let plain = reader.plain(&tree, tests.len());
        let sought = Vec::from_iter(tests.into_iter().flatten());
        Ok((!sought.is_empty()).then_some(Self { sought, plain, asks_aside }))
    }

    /// Those whose names matter to it.
    pub fn kinds(&self) -> Vec<Kind> {
        Vec::from_iter(Kind::ALL.into_iter().filter(|&kind| self.sought.iter().any(|it| it.kind == kind)))
    }

    /// Whether a database with these names may give it a row, after entries that have the `earlier` ones.
    pub fn may_see(&self, own: &Listing, earlier: &Listing) -> bool {
        self.sought.iter().any(|Sought { kind, names, is_first_only }| {
            let is_seen =
                |name: &String| own.has(*kind, name) && !(*is_first_only && earlier.has(*kind, name));
            names.as_ref().map_or_else(|| own.names(*kind).iter().any(is_seen), |it| it.iter().any(is_seen))
        })
    }

    /// Whether so many databases can answer it, of which some are not the first.
    pub fn can_go_to(&self, databases: usize) -> bool {
        !self.asks_aside && (databases == 1 || self.plain.is_some())
    }

    /// Each later database gives two answers: as it is, and as if it were not on the path. The second has the rows that are not its share,
    /// such as those of the system's own tables.
    pub fn merged(&self, first: &Answer, later: &[[Answer; 2]]) -> Result<Answer> {
        let Plain { is_distinct, order } = self.plain.as_ref().ok_or_else(spans_path)?;
        let mut rows = Vec::from_iter(first.rows().map(|row| (0, row)));
        for (number, [on_path, off_path]) in (1..).zip(later) {
            let mut others = BTreeMap::<_, usize>::new();
            off_path.rows().for_each(|row| *others.entry(row.0).or_default() += 1);
            for row in on_path.rows() {
                match others.get_mut(row.0).filter(|count| **count > 0) {
                    Some(count) => *count -= 1,
                    None => rows.push((number, row)),
                }
            }
        }
        if *is_distinct {
            let mut seen = std::collections::BTreeSet::new();
            rows.retain(|(_, row)| seen.insert(row.0));
        }
        // Only strings can be put in order without their types' help. Each database has sorted its own by the later keys.
        let is_string = |&(at, _): &(usize, bool)| {
            let oid = first.columns.as_ref().and_then(|all| all.get(at)).map(|it| it.oid);
            [Type::Name, Type::Text, Type::Varchar].iter().any(|ty| Some(ty.oid()) == oid)
        };
        let keys = Vec::from_iter(order.iter().map_while(|key| key.filter(is_string)));
        let compare = |one: Row, other: Row| {
            keys.iter().fold(Ordering::Equal, |so_far, &(at, descends)| {
                let [one, other] =
                    [one, other].map(|row| row.fields().nth(at).flatten()).map(|it| (it.is_none(), it));
                so_far.then(if descends { other.cmp(&one) } else { one.cmp(&other) })
            })
        };
        account::spend(rows.len() * (1 + 16 * keys.len()))?;
        rows.sort_by(|one, other| compare(one.1, other.1));
        let is_undecided =
            |[one, other]: &[(usize, Row); 2]| one.0 != other.0 && compare(one.1, other.1).is_eq();
        if keys.len() < order.len() && rows.array_windows().any(is_undecided) {
            return Err(spans_path());
        }
        let framed = rows
            .iter()
            .flat_map(|(_, row)| (row.0.len() as u32).to_be_bytes().into_iter().chain(row.0.iter().copied()));
        Ok(Answer { rows: framed.collect(), count: rows.len() as u64, ..first.clone() })
    }
}
