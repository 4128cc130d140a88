//! The conditions that a part may test, so that it need not bring its whole table.
//!
//! A condition goes down to a table if it reads nothing else, gives the same wherever it is worked out, and no outer join
//! on the way would make up a row for one that it drops. A comparison also passes along an equality of two columns, so
//! `a JOIN b USING (id) WHERE a.id = 7` brings one row of `b`.

use sqlparser::ast::{
    self, BinaryOperator, Expr, Ident, InTarget, JoinConstraint, JoinOperator, SelectItem, SetExpr,
    Statement, TableFactor, TableWithJoins,
};
use syntax::{
    clauses::{Call, Change, Form, Named, Select},
    named,
    walk::{Met, Walk},
};
use values::Type;

use super::{
    header::{Attribute, Header},
    number_in,
};
use crate::{bind::conjuncts, system};

/// Each pass along the equalities may add as many again.
const MOST_FACTS: usize = 256;

/// What the statement does with one of its tables.
#[derive(Clone, Default)]
pub struct Reading {
    /// `None` if it renames the columns, or is hidden by the alias of a join.
    pub alias: Option<String>,
    pub is_only: bool,
    /// It is under a bare `*`, or in a NATURAL join.
    pub is_whole: bool,
    /// Its SELECT has a GROUP BY.
    pub is_grouped: bool,
    /// The names in the USING of its joins.
    pub merged: Vec<String>,
    /// Their columns have no qualifiers.
    pub conditions: Vec<Expr>,
}

/// A table's number, and the name of one of its columns.
type Column = (usize, String);

/// Something that is true of every row that matters.
#[derive(Clone, PartialEq)]
enum Fact {
    /// With the one column that it compares to constants, if it does no more.
    Holds(usize, Box<Expr>, Option<String>),
    Equal(Column, Column),
}

/// The entries of a FROM, or of one side of a join.
#[derive(Default)]
pub struct Scope {
    /// Each with its table's number, unless it is no table.
    entries: Vec<(Option<usize>, String)>,
    /// The names in USING.
    merged: Vec<String>,
    is_natural: bool,
    keeps_right: bool,
}

/// Whether a join keeps the unmatched rows on its left and on its right, and what it matches by.
pub fn sides(join: &ast::Join) -> (bool, bool, &JoinConstraint) {
    use JoinOperator::*;
    match &join.join_operator {
        Join(constraint) | Inner(constraint) | CrossJoin(constraint) => (false, false, constraint),
        Left(constraint) | LeftOuter(constraint) => (true, false, constraint),
        Right(constraint) | RightOuter(constraint) => (false, true, constraint),
        FullOuter(constraint) => (true, true, constraint),
        _ => (true, true, &JoinConstraint::None),
    }
}

/// A table's number, and how it is written.
pub fn table_in(factor: &TableFactor) -> Option<(usize, Reading)> {
    let Ok(Named { name, alias, arguments: None, is_only, .. }) = Named::of(factor) else { return None };
    let name = syntax::object_name(name).ok()?;
    let alias = match alias {
        Some(alias) => alias.columns.is_empty().then(|| syntax::name(&alias.name)),
        None => Some(name.name),
    };
    Some((number_in(&name.schema?)?, Reading { alias, is_only, ..Reading::default() }))
}

impl Scope {
    pub fn of<'e>(list: impl IntoIterator<Item = &'e TableWithJoins>) -> Self {
        let mut scope = Self::default();
        list.into_iter().for_each(|entry| scope.add(&entry.relation, &entry.joins));
        scope
    }

    fn of_side(first: &TableFactor, joins: &[ast::Join]) -> Self {
        let mut scope = Self::default();
        scope.add(first, joins);
        scope
    }

    fn add(&mut self, first: &TableFactor, joins: &[ast::Join]) {
        match (first, table_in(first)) {
            (TableFactor::NestedJoin { table_with_joins: inner, alias: None }, _) => {
                self.add(&inner.relation, &inner.joins)
            }
            (_, Some((table, Reading { alias: Some(alias), .. }))) => self.entries.push((Some(table), alias)),
            _ => self.entries.push((None, String::new())),
        }
        for join in joins {
            self.add(&join.relation, &[]);
            let (_, keeps_right, constraint) = sides(join);
            self.keeps_right |= keeps_right;
            self.is_natural |= *constraint == JoinConstraint::Natural;
            self.merged.extend(using(constraint));
        }
    }

    fn has(&self, table: usize) -> bool {
        self.entries.iter().any(|entry| entry.0 == Some(table))
    }

    /// The column that a name surely stands for, unless the statement fails anyway.
    pub fn resolve<'h>(&self, headers: &[&'h Header], parts: &[Ident]) -> Option<(usize, &'h Attribute)> {
        let (name, qualifier) = match parts {
            [name] => (syntax::name(name), None),
            [qualifier, name] => (syntax::name(name), Some(syntax::name(qualifier))),
            _ => return None,
        };
        let named = self.entries.iter().filter(|(_, alias)| qualifier.as_ref().is_none_or(|it| it == alias));
        let mut found = named.filter_map(|&(table, _)| Some((table?, headers.get(table?)?.column(&name)?)));
        let first = found.next()?;
        if qualifier.is_none() && (self.is_natural || self.merged.contains(&name)) {
            let is_the_first = !self.keeps_right && self.entries.iter().all(|entry| entry.0.is_some());
            return (is_the_first && found.all(|other| are_alike(first.1, other.1))).then_some(first);
        }
        found.next().is_none().then_some(first)
    }
}

fn using(constraint: &JoinConstraint) -> impl Iterator<Item = String> {
    let names = if let JoinConstraint::Using(names) = constraint { &names[..] } else { &[] };
    names.iter().filter_map(|name| syntax::local(name).ok())
}

/// Whether nothing can tell two equal values of this type apart.
pub fn is_told_by_equality(ty: Type) -> bool {
    use Type::*;
    matches!(
        ty,
        Bool | Int2 | Int4 | Int8 | Text | Varchar | Name | Bytea | Uuid | Date | Timestamp | Timestamptz
    )
}

/// The same for a value of one and a value of the other.
fn are_alike(one: &Attribute, other: &Attribute) -> bool {
    (one.oid, &one.collation) == (other.oid, &other.collation)
        && one.oid.is_some()
        && is_told_by_equality(one.ty())
}

pub fn column_in(expr: &Expr) -> Option<&[Ident]> {
    match expr {
        Expr::Identifier(name) => Some(std::slice::from_ref(name)),
        Expr::CompoundIdentifier(parts) => Some(parts),
        _ => None,
    }
}

pub fn column_called(name: &str) -> Expr {
    Expr::Identifier(Ident::with_quote('"', name))
}

/// Whether one step of an expression needs nothing of its database, and gives the same each time.
pub fn is_portable(expr: &Expr) -> bool {
    use Expr::*;
    match expr {
        Function(function) => Call::of(function).is_ok_and(|call| {
            let is_keyword = |names: &[&str]| names.iter().any(|it| call.is_keyword(it));
            let is_steady = values::is_builtin(&call.name)
                && values::is_steady(&call.name)
                && system::builtin(&call.name).is_none();
            match call.form {
                _ if call.over.is_some() || call.schema.as_deref().is_some_and(|it| it != "pg_catalog") => {
                    false
                }
                Form::Bare => is_keyword(&["current_date", "current_timestamp", "localtimestamp"]),
                Form::List(_) => is_steady || is_keyword(&["coalesce", "nullif", "greatest", "least"]),
                Form::Subquery(_) => false,
            }
        }),
        Cast { data_type, .. } | TypedString(ast::TypedString { data_type, .. }) => {
            !syntax::type_name(data_type).0.starts_with("reg")
                && syntax::data_type(data_type).is_ok_and(|(ty, _)| !ty.is_of_extension())
        }
        Value(_) | Nested(_) | BinaryOp { .. } | UnaryOp { .. } | Case { .. } | Array(_) | Interval(_) => {
            true
        }
        IsNull(_) | IsNotNull(_) | IsTrue(_) | IsNotTrue(_) | IsFalse(_) | IsNotFalse(_) => true,
        IsDistinctFrom(..) | IsNotDistinctFrom(..) | Between { .. } | AnyOp { .. } | AllOp { .. } => true,
        In { target: InTarget::List(_), .. }
        | Like { .. }
        | ILike { .. }
        | Extract { .. }
        | Floor { .. }
        | Ceil { .. }
        | Position { .. }
        | AtTimeZone { .. }
        | Substring { .. }
        | Trim { .. } => true,
        _ => false,
    }
}

/// The same expression over the bare columns of the one table that it reads, if it could be worked out there.
/// One that reads no column has no table.
pub fn localized(expr: &Expr, scope: &Scope, headers: &[&Header]) -> Option<(Option<usize>, Expr)> {
    let is_foreign = |part: Met| matches!(part, Met::Expr(it) if column_in(it).is_none() && !is_portable(it));
    if expr.has(is_foreign) || named::any_reference(expr, |it| it.is_starred) {
        return None;
    }
    let (mut local, mut table, mut is_of_one) = (expr.clone(), None, true);
    named::edit_values(&mut local, |expr| match column_in(expr).map(|parts| scope.resolve(headers, parts)) {
        None => {}
        Some(Some((own, column))) if *table.get_or_insert(own) == own => *expr = column_called(&column.name),
        Some(_) => is_of_one = false,
    });
    is_of_one.then_some((table, local))
}

/// The column that a condition only compares with constants. That can fail on no row, and is not true of NULL.
fn compared(condition: &Expr) -> Option<String> {
    use BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq};
    let is_constant = |expr: &Expr| !named::any_reference(expr, |_| true);
    let column = match condition {
        Expr::BinaryOp { left, op: Eq | Lt | LtEq | Gt | GtEq, right } if is_constant(left) => right,
        Expr::BinaryOp { left, op: Eq | Lt | LtEq | Gt | GtEq, right } if is_constant(right) => left,
        Expr::AnyOp { left, compare_op: Eq, right, .. } if is_constant(right) => left,
        Expr::In { expr, target: InTarget::List(list), negated: false, .. }
            if list.iter().all(is_constant) =>
        {
            expr
        }
        Expr::Between { expr, negated: false, low, high } if is_constant(low) && is_constant(high) => expr,
        _ => return None,
    };
    if let Expr::Identifier(name) = &**column { Some(syntax::name(name)) } else { None }
}

/// With what follows from them.
fn closed(mut facts: Vec<Fact>) -> Vec<Fact> {
    let equal = |fact: &Fact| match fact {
        Fact::Equal(one, other) => vec![(one.clone(), other.clone()), (other.clone(), one.clone())],
        Fact::Holds(..) => Vec::new(),
    };
    let (pairs, mut next) = (Vec::from_iter(facts.iter().take(MOST_FACTS).flat_map(equal)), 0);
    while next < facts.len() && facts.len() < MOST_FACTS {
        if let Fact::Holds(table, condition, Some(column)) = facts[next].clone() {
            for (_, (other, name)) in pairs.iter().filter(|(own, _)| (own.0, &own.1) == (table, &column)) {
                let mut moved = condition.clone();
                named::edit_values(&mut moved, |expr| {
                    if let Expr::Identifier(_) = expr {
                        *expr = column_called(name);
                    }
                });
                let derived = Fact::Holds(*other, moved, Some(name.clone()));
                facts.extend((!facts.contains(&derived)).then_some(derived));
            }
        }
        next += 1;
    }
    facts
}

struct Pusher<'h> {
    headers: &'h [&'h Header],
    readings: Vec<Option<Reading>>,
}

impl Pusher<'_> {
    fn equality(&self, sides: [(&Scope, &[Ident]); 2]) -> Option<Fact> {
        let [(table, one), (other_table, other)] =
            match sides.map(|(scope, name)| scope.resolve(self.headers, name)) {
                [Some(left), Some(right)] => [left, right],
                _ => return None,
            };
        are_alike(one, other)
            .then(|| Fact::Equal((table, one.name.clone()), (other_table, other.name.clone())))
    }

    fn facts(&self, condition: Option<&Expr>, scope: &Scope) -> Vec<Fact> {
        let fact = |written: &Expr| {
            let condition = syntax::unparenthesized(written);
            if let Expr::BinaryOp { left, op: BinaryOperator::Eq, right } = condition
                && let (Some(left), Some(right)) = (column_in(left), column_in(right))
                && let Some(equal) = self
                    .equality([(scope, left), (scope, right)])
                    .filter(|it| !matches!(it, Fact::Equal(a, b) if a.0 == b.0))
            {
                return Some(equal);
            }
            let (table, local) = localized(condition, scope, self.headers)?;
            let column = compared(&local);
            Some(Fact::Holds(table?, local.into(), column))
        };
        condition.into_iter().flat_map(conjuncts).filter_map(fact).collect()
    }

    fn list<'e>(
        &mut self,
        outputs: &[SelectItem],
        list: impl Iterator<Item = &'e TableWithJoins> + Clone,
        filter: Option<&Expr>,
    ) {
        let facts = closed(self.facts(filter, &Scope::of(list.clone())));
        let has_star = outputs.iter().any(|it| matches!(it, SelectItem::Wildcard(_)));
        for entry in list {
            self.joins(entry, facts.clone());
            self.note_unnamed_columns(&Scope::of([entry]), has_star);
        }
    }

    /// Those that are read though no expression names them.
    fn note_unnamed_columns(&mut self, scope: &Scope, has_star: bool) {
        for table in scope.entries.iter().filter_map(|entry| entry.0) {
            account::charge(scope.merged.len());
            if let Some(Some(reading)) = self.readings.get_mut(table) {
                (reading.is_whole, reading.merged) = (has_star || scope.is_natural, scope.merged.clone());
            }
        }
    }

    fn joins(&mut self, TableWithJoins { relation, joins }: &TableWithJoins, mut facts: Vec<Fact>) {
        for (at, join) in joins.iter().enumerate().rev() {
            account::charge(facts.len() + joins.len());
            let [left, right] = [Scope::of_side(relation, &joins[..at]), Scope::of_side(&join.relation, &[])];
            let (keeps_left, keeps_right, constraint) = sides(join);
            let on = if let JoinConstraint::On(condition) = constraint { Some(condition) } else { None };
            let mut own = self.facts(on, &Scope::of_side(relation, &joins[..=at]));
            for name in using(constraint).map(|name| [Ident::with_quote('"', name)]) {
                own.extend(self.equality([(&left, &name), (&right, &name)]));
            }
            // A row of the other side matters only if it matches one of this side's that does.
            let matching = |kept: &Scope| {
                let of_kept =
                    facts.iter().filter(|it| matches!(it, Fact::Holds(table, ..) if kept.has(*table)));
                closed(of_kept.chain(&own).cloned().collect())
            };
            let (for_left, for_right) = match (keeps_left, keeps_right) {
                (false, false) => {
                    let all = closed([facts, own].concat());
                    (all.clone(), all)
                }
                (true, false) => (facts.clone(), matching(&left)),
                (false, true) => (matching(&right), facts),
                (true, true) => Default::default(),
            };
            self.factor(&join.relation, for_right);
            facts = for_left;
        }
        self.factor(relation, facts);
    }

    fn factor(&mut self, factor: &TableFactor, facts: Vec<Fact>) {
        if let TableFactor::NestedJoin { table_with_joins: inner, alias } = factor {
            self.joins(inner, facts);
            let hidden =
                Scope::of_side(&inner.relation, &inner.joins).entries.into_iter().filter(|_| alias.is_some());
            for table in hidden.filter_map(|entry| entry.0) {
                self.readings.get_mut(table).into_iter().flatten().for_each(|it| it.alias = None);
            }
        } else if let Some((table, mut reading)) = table_in(factor)
            && let Some(place) = self.readings.get_mut(table)
        {
            for fact in facts {
                if let Fact::Holds(own, condition, _) = fact
                    && own == table
                {
                    reading.conditions.push(*condition);
                }
            }
            *place = Some(reading);
        }
    }

    fn body(&mut self, body: &SetExpr) {
        match body {
            SetExpr::Select(select) => {
                self.list(&select.projection, select.from.iter(), select.selection.as_ref());
                let is_grouped = Select::of(select).is_ok_and(|it| !it.group_by.is_empty());
                for table in Scope::of(&select.from).entries.iter().filter_map(|entry| entry.0) {
                    self.readings
                        .get_mut(table)
                        .into_iter()
                        .flatten()
                        .for_each(|it| it.is_grouped = is_grouped);
                }
            }
            SetExpr::SetOperation { left, right, .. } => {
                [left, right].into_iter().for_each(|arm| self.body(arm))
            }
            SetExpr::Table(table) => {
                let number = table.schema_name.as_ref().and_then(|schema| number_in(&syntax::name(schema)));
                if let Some(place) = number.and_then(|at| self.readings.get_mut(at)) {
                    *place = Some(Reading::default());
                }
            }
            SetExpr::Update(inner) | SetExpr::Delete(inner) | SetExpr::Merge(inner) => self.change(inner),
            _ => {}
        }
    }

    fn change(&mut self, statement: &Statement) {
        let change = match statement {
            Statement::Update(update) => Change::of_update(update).ok(),
            Statement::Delete(delete) => Change::of_delete(delete).ok(),
            Statement::Merge(merge) => {
                self.factor(&merge.source, Vec::new());
                return self.note_unnamed_columns(&Scope::of_side(&merge.source, &[]), false);
            }
            _ => None,
        };
        if let Some(Change { target, others, filter, returning, .. }) = change {
            self.list(returning.unwrap_or_default(), [target].into_iter().chain(others), filter);
        }
    }
}

/// For a statement in which each table's schema has its number among the `headers`. `None` for one that stands in no FROM.
pub fn readings(statement: &Statement, headers: &[&Header]) -> Vec<Option<Reading>> {
    let mut pusher = Pusher { headers, readings: vec![None; headers.len()] };
    pusher.change(statement);
    statement.has(|part| {
        if let Met::Query(query) = part {
            pusher.body(&query.body);
        }
        false
    });
    pusher.readings
}
