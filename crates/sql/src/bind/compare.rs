//! Comparisons in all their forms: of values and of rows, with lists, arrays and subqueries.
//!
//! Wherever PostgreSQL's operator is one that SQLite has too, SQLite's is written, so that it can
//! use an index.

use sqlparser::ast::{self, Expr, InTarget};
use values::{Coercion, Function, Native, Result, Type, Value, fail};

use super::{
    Binder, Field, Typed,
    clauses::Call,
    coerce::{call_arguments, types},
    constants::folded,
    expression::{boolean, connect, in_turn, negate},
    few::{Extent, FEW, Probe},
    join,
    scope::Clause,
    string,
    volatile::{most_volatile, unrepeatable},
};
use crate::{
    catalog::{Part, Relation},
    plan::{Construct, Direct, Slot},
    sqlite::{estimates, names},
    syntax::{self, refuse},
};

const ORDERS: [&str; 4] = ["<", "<=", ">", ">="];

/// A longer array is not spelt out as a list, which would take far longer to plan than to search.
const MAX_LISTED: usize = 5000;

impl Binder<'_> {
    /// An extension's operator that we lack is refused, and not called missing.
    fn find_operator(&self, name: &str, left: Type, right: Type) -> Result<Function> {
        values::operator(name, Some(left), right).or_else(|error| {
            let takes_text =
                [left, right].iter().all(|&ty| values::can_cast(ty, Type::Text, Coercion::Implicit));
            match values::Extension::of_text_operator(name) {
                Some(extension) if takes_text && self.catalog.extension(extension).is_some() => {
                    refuse(format_args!("the operator {name} of {extension}"))
                }
                _ => Err(error),
            }
        })
    }

    pub(super) fn operator(&mut self, left: Typed, name: &str, right: Typed) -> Result<Typed> {
        if left.is_locator != right.is_locator {
            left.check_is_value().and(right.check_is_value())?;
        }
        let function = self.find_operator(name, left.ty, right.ty)?;
        if left.alias.or(right.alias).is_some() && function.result == Type::Text {
            return self.function(name, vec![left, right]);
        }
        let written = [left, right];
        let widened = written.iter().zip(&function.args).map(|(value, &ty)| match (value.ty, ty) {
            (Type::Date, Type::Timestamp) | (Type::Date | Type::Timestamp, Type::Timestamptz)
                if function.native == Some(Native::Comparison) =>
            {
                self.function(&format!("compared_as_{}", ty.name()), vec![value.clone()])
            }
            _ => Ok(value.clone()),
        });
        let widened = widened.collect::<Result<_>>()?;
        let cast = self.fit_arguments(widened, &function)?;
        if function.args[0].defined_oid().is_some()
            && ORDERS.contains(&name)
            && self.ranks(function.args[0])?.is_some()
        {
            return self.operator(self.ranked(cast[0].clone())?, name, self.ranked(cast[1].clone())?);
        }
        let mut conditions = self.bounds(name, &written, &cast);
        let value = self.apply(function, cast);
        if conditions.is_empty() {
            return Ok(value);
        }
        conditions.push(value);
        Ok(connect(&conditions, "AND"))
    }

    pub(super) fn infix(&mut self, left: &Expr, name: &str, right: &Expr) -> Result<Typed> {
        let left = self.row(left)?;
        if left.len() > 1 && matches!(syntax::unparenthesized(right), Expr::Subquery(_)) {
            return refuse("comparing a row with a subquery");
        }
        let right = self.row(right)?;
        match (name, left.len(), right.len()) {
            ("OVERLAPS", 2, 2) => self.function("overlaps", [left, right].concat()),
            ("OVERLAPS", ..) => refuse("OVERLAPS of anything but two pairs"),
            (_, 1, 1) if let Some(value) = self.own_operator(name, [&left[0], &right[0]])? => Ok(value),
            _ => self.compare(left, name, right),
        }
    }

    /// The members of a row constructor, of which there are several, or else the one value.
    fn row(&mut self, expr: &Expr) -> Result<Vec<Typed>> {
        match syntax::unparenthesized(expr) {
            Expr::Tuple(members) if members.len() > 1 => self.expressions(members),
            Expr::Function(row) if let Some(members @ [_, _, ..]) = arguments_of("row", row)?.as_deref() => {
                self.expressions(members.iter().copied())
            }
            Expr::Function(row) if arguments_of("row", row)?.is_some() => {
                refuse("comparing a row of one field")
            }
            _ => Ok(vec![self.expression(expr)?]),
        }
    }

    fn compare(&mut self, mut left: Vec<Typed>, name: &str, mut right: Vec<Typed>) -> Result<Typed> {
        if let ([_], [_]) = (&left[..], &right[..]) {
            return self.operator(left.remove(0), name, right.remove(0));
        }
        let (left, right) = self.comparable(left, name, right)?;
        if ORDERS.contains(&name) {
            self.constants.defer();
        }
        let members = [&left[..], &right].concat();
        self.check_single(&members, "a row comparison")?;
        let sql = format!("({} {name} {})", collated_row(&left), collated_row(&right));
        Ok(Typed { volatility: most_volatile(&members), ..boolean(sql) })
    }

    /// Two rows, each member cast so that SQLite's own operator of this name is right.
    pub(super) fn comparable(
        &mut self,
        left: Vec<Typed>,
        name: &str,
        right: Vec<Typed>,
    ) -> Result<(Vec<Typed>, Vec<Typed>)> {
        if (left.len() == 1) != (right.len() == 1) {
            let [left, right] = [left, right].map(|row| match &row[..] {
                [value] if value.ty.opened() == Type::Record => Ok(row),
                [_, _, ..] if row.iter().all(|member| member.ty != Type::Unknown) => {
                    Ok(vec![self.anonymous(row.into_iter().map(|member| Field::new("", member)).collect())?])
                }
                _ => refuse("comparing a row with this value"),
            });
            return self.comparable(left?, name, right?);
        } else if left.len() != right.len() {
            fail!(SYNTAX_ERROR, "unequal number of entries in row expressions");
        }
        let pair = |(left, right): (Typed, Typed)| {
            let function = values::operator(name, Some(left.ty), right.ty)?;
            let sides = [left, right];
            super::collation::common(&sides)?;
            let [left, right] = sides;
            let (left_type, right_type) = match function.native {
                Some(Native::Comparison) => (function.args[0], function.args[1]),
                _ if function.result == Type::Bool && ["=", "<>", "<", "<=", ">", ">="].contains(&name) => {
                    let common = values::common_type("comparison", &function.args)?;
                    (common, common)
                }
                _ => return refuse(format_args!("the operator {name} on rows")),
            };
            let (left, right) = (
                self.coerce(left, left_type, Coercion::Implicit)?,
                self.coerce(right, right_type, Coercion::Implicit)?,
            );
            if ORDERS.contains(&name) {
                Ok((self.ranked(left)?, self.ranked(right)?))
            } else {
                Ok((left, right))
            }
        };
        left.into_iter().zip(right).map(pair).collect()
    }

    /// A value that will be compared several times. A parameter's type is what the first made of it.
    fn again(&self, values: &[Typed]) -> Vec<Typed> {
        let refresh = |value: &Typed| match value.direct {
            Some(Direct::Slot(slot @ Slot::Argument(index))) if value.ty == Type::Unknown => {
                Typed::slot(slot, self.parameters[index])
            }
            _ => value.clone(),
        };
        values.iter().map(refresh).collect()
    }

    pub(super) fn distinct_test(&mut self, left: &Expr, test: &str, right: &Expr) -> Result<Typed> {
        let (left, right) = (self.row(left)?, self.row(right)?);
        // Beside a bare NULL it needs no equality, which some types lack.
        let is_null =
            |row: &[Typed]| matches!(row, [value] if value.ty == Type::Unknown && value.sql == "NULL");
        let needs_equality = !(left.len() == right.len() && (is_null(&left) || is_null(&right)));
        let (left, right) = if needs_equality { self.comparable(left, "=", right)? } else { (left, right) };
        let value = boolean(format!("({} {test} {})", collated_row(&left), collated_row(&right)));
        Ok(match (&left[..], &right[..]) {
            ([left], [right]) if (left.ty, right.ty) == (Type::Record, Type::Record) => {
                negate(self.function("records_differ", vec![left.clone(), right.clone()])?, test == "IS")
            }
            ([left], [right]) => value.testing(test, Construct::Same(left.ty), [left, right]),
            _ => value,
        })
    }

    pub(super) fn between(&mut self, operand: &Expr, low: &Expr, high: &Expr) -> Result<Typed> {
        let (earlier_constants, written) = (self.constants.found.len(), (operand, [low, high]));
        let (operand, low, high) = (self.row(operand)?, self.row(low)?, self.row(high)?);
        let above = self.compare(operand.clone(), ">=", low)?;
        let both = [above, self.compare(self.again(&operand), "<=", high)?];
        self.check_single(&both, "AND")?;
        self.outline_bounds(earlier_constants, written.0, written.1);
        Ok(in_turn(both.into(), "AND"))
    }

    /// The operand and the candidates in their common type, if they have one with an equality.
    fn alike(&mut self, operand: &Typed, candidates: &[Typed]) -> Result<Option<Vec<Typed>>> {
        let all = [std::slice::from_ref(operand), candidates].concat();
        let equality = values::common_type("IN", &types(&all))
            .and_then(|ty| values::operator("=", Some(operand.ty), ty));
        match equality {
            Ok(equality) if equality.native == Some(Native::Comparison) && candidates.len() > 1 => {
                // A parameter among the candidates gets the common type, and the operand the operator's.
                let common = vec![values::common_type("IN", &types(&all))?; candidates.len()];
                let mut all = self.like_aliases(all)?;
                let candidates = self.coerce_all(all.split_off(1), &common)?;
                all.extend_from_slice(&candidates);
                let wanted = [vec![equality.args[0]], vec![equality.args[1]; candidates.len()]].concat();
                self.coerce_all(all, &wanted).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// What `CASE operand WHEN ...` becomes: the operand and its candidates, or nothing and conditions.
    pub(super) fn case_tests<'e>(
        &mut self,
        operand: &Expr,
        candidates: impl Iterator<Item = &'e Expr> + Clone,
    ) -> Result<(Option<Typed>, Vec<Typed>)> {
        let (earlier_constants, references) = (self.constants.found.len(), self.references());
        let written = (operand, candidates.clone());
        let operand = self.expression(operand).and_then(|operand| self.resolved(operand))?;
        let candidates = self.expressions(candidates)?;
        if operand.volatility.is_volatile() && candidates.len() > 1 {
            let alike = self.alike(&operand, &candidates)?;
            let mut alike = alike.ok_or_else(|| unrepeatable("as the operand of this CASE"))?;
            return Ok((Some(alike.remove(0)), alike));
        }
        let tests = candidates.into_iter().map(|candidate| self.operator(operand.clone(), "=", candidate));
        let tests = tests.collect::<Result<Vec<_>>>()?;
        let again = |binder: &mut Self| binder.case_tests(written.0, written.1).map(|(_, tests)| tests);
        let plain = if self.references() > references {
            self.unmasked(earlier_constants, again)
        } else {
            Some(tests.clone())
        };
        self.constants.note_case_tests(earlier_constants, plain.unwrap_or_default());
        Ok((None, tests))
    }

    pub(super) fn membership(&mut self, operand: &Expr, target: &InTarget, negated: bool) -> Result<Typed> {
        let first = self.sites.len();
        // A literal may be of another type for each member, which a parameter may not.
        let may_be_literal = matches!(syntax::unparenthesized(operand), Expr::Value(_) | Expr::Tuple(_));
        let operand = self
            .inlining(may_be_literal && matches!(target, InTarget::List(_)), |binder| binder.row(operand))?;
        let list = match target {
            InTarget::Subquery(query) => {
                self.doubt_operand(first);
                return self.in_subquery(operand, query, negated);
            }
            InTarget::List(list) if !list.is_empty() => list,
            _ => fail!(SYNTAX_ERROR, "syntax error after IN"),
        };
        operand.iter().try_for_each(Typed::check_is_value)?;
        // PostgreSQL gives one type to the members that name no column, and compares the others one by one.
        let (mut rows, mut fixed, mut varying) = (Vec::new(), Vec::new(), Vec::new());
        for member in list {
            let references = self.scope().references;
            // A name that stands for a `regclass` is looked up at once.
            let row = self.inlining(operand[0].alias.is_some(), |binder| binder.row(member))?;
            match &row[..] {
                [value] if self.scope().references == references => fixed.push(value.clone()),
                _ => varying.push(row.clone()),
            }
            rows.push(row);
        }
        let mut tests = Vec::new();
        if let [operand] = &operand[..]
            && let Some(alike) = self.alike(operand, &fixed)?
        {
            let test = if most_volatile(&fixed).is_volatile() {
                // PostgreSQL evaluates the whole list, and SQLite would stop at the first match.
                let array = self.function("array", alike[1..].to_vec())?;
                self.quantify(alike[0].clone(), "=", array, true, None)?
            } else {
                boolean(format!("({} IN {})", alike[0].collated(), collated_row(&alike[1..])))
                    .built(Construct::In(alike[0].ty), &alike)
            };
            // The brackets are those that `in_turn` adds.
            self.joins.membership = Some((format!("({})", test.sql), alike[0].clone(), alike[1..].to_vec()));
            tests.push(Typed { volatility: most_volatile(&alike), ..test });
        }
        let (operand, rows) =
            if tests.is_empty() { (operand, rows) } else { (self.again(&operand), varying) };
        for row in rows {
            let test = self.compare(operand.clone(), "=", row)?;
            self.check_single(std::slice::from_ref(&test), "IN")?;
            tests.push(test);
        }
        Ok(negate(in_turn(tests, "OR"), negated))
    }

    /// PostgreSQL may work out what it compares with a subquery's rows once for each of them.
    fn doubt_operand(&mut self, first_site: usize) {
        self.sites.doubt_number(self.sites.since(first_site));
    }

    fn in_subquery(&mut self, operand: Vec<Typed>, query: &ast::Query, negated: bool) -> Result<Typed> {
        let (first, references) = (self.sites.len(), self.references());
        let (query, runs_once) = self.expression_subquery(query)?;
        let is_correlated = self.references() > references;
        if !is_correlated {
            self.sites.come_first(self.sites.since(first));
            self.sites.note_correlation(first, false, true);
        }
        self.sites.as_list(first, !is_correlated);
        self.limited_lists += usize::from(query.is_limited);
        let is_plain = !(runs_once
            || query.closed
            || query.volatility.is_volatile()
            || most_volatile(&operand).is_volatile());
        let (extent, written) = (query.extent, query.outputs.first().map(|it| it.value.collated()));
        let mut query = if runs_once { self.shelved_once(query) } else { self.open(query) };
        if query.outputs.len() != operand.len() {
            let problem = if query.outputs.len() > operand.len() { "many" } else { "few" };
            fail!(SYNTAX_ERROR, "subquery has too {problem} columns");
        }
        self.check_single(&operand, "IN")?;
        let (operand, outputs) = self.comparable(operand, "=", query.values())?;
        query.set_values(outputs);
        let (row, rows) = (collated_row(&operand), query.sql());
        let mut test = format!("({row} IN ({rows}{}))", if extent == Extent::Few { FEW } else { "" });
        let is_simple =
            is_plain && !negated && written == query.outputs.first().map(|it| it.value.collated());
        if let ([operand], [output], true) = (&operand[..], &query.outputs[..], is_simple) {
            self.joins.grouped_lists.extend(output.as_grouped_list(&test, operand));
        }
        if let (Extent::Searchable { may_be_short }, [operand], true) = (extent, &operand[..], is_simple) {
            let source = self.new_source();
            let key = query.outputs[0].value.moved_to(format!("{source}.c0")).collated();
            let lookup =
                format!("(EXISTS (SELECT 1 FROM ({rows}) {source} WHERE {key} = {}))", operand.collated());
            self.joins.probes.push(Probe {
                list: test.clone(),
                lookup,
                operand: operand.clone(),
                may_be_short,
            });
        }
        // To tell false from NULL, SQLite compares a row that it has not found with all the others. Only those with a NULL matter.
        if (negated || ![Clause::WHERE, Clause::JOIN].contains(&self.scope().clause))
            && operand.len() > 1
            && !runs_once
            && !query.volatility.max(most_volatile(&operand)).is_volatile()
        {
            let has_null = join(operand.iter().map(|value| format!("{} IS NULL", value.sql)), " OR ");
            let mut open = self.wrap(query);
            let is_open = join(open.outputs.iter().map(|it| format!("{} IS NULL", it.value.sql)), " OR ");
            open.rest += &format!(" WHERE {is_open}");
            self.copied_bytes += 2 * rows.len();
            test = format!(
                "(CASE WHEN {test} THEN 1 WHEN {has_null} THEN {test} ELSE {row} IN ({}) END)",
                open.sql()
            );
        }
        Ok(negate(boolean(test), negated))
    }

    /// `operand name ANY (set)`, or ALL.
    pub(super) fn quantified(&mut self, operand: &Expr, name: &str, set: &Expr, any: bool) -> Result<Typed> {
        let is_membership = name == if any { "=" } else { "<>" };
        let first = self.sites.len();
        let is_name = matches!(operand, Expr::Identifier(_) | Expr::CompoundIdentifier(_));
        let (used, mut operand) = (self.used.len(), self.row(operand)?);
        let is_category = is_name && self.used.get(used).is_some_and(|&part| self.is_category(part));
        if let Expr::Subquery(_) = set {
            self.doubt_operand(first);
        }
        let references = self.references();
        let array = match set {
            Expr::Subquery(query) if is_membership => {
                return self.in_subquery(operand, query, !any);
            }
            _ if operand.len() > 1 => return refuse("ANY or ALL on a row"),
            Expr::Subquery(query) => self.array_of(query, false)?,
            array => self.expression(array)?,
        };
        let Some(operand) = operand.pop() else { return refuse("an empty row") };
        let is_fixed = self.references() == references && !array.volatility.is_volatile();
        self.quantify(operand, name, array, any, (is_membership && is_fixed).then_some(is_category))
    }

    /// `lookup` is set if this tests membership in an array that is the same for every row, which an index can
    /// serve. It then says whether the operand is a column of few values.
    fn quantify(
        &mut self,
        operand: Typed,
        name: &str,
        array: Typed,
        any: bool,
        lookup: Option<bool>,
    ) -> Result<Typed> {
        let element = match array.ty {
            Type::Unknown => Type::Unknown,
            ty if let Some(element) = ty.element() => element,
            _ => fail!(WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side"),
        };
        let function = self.find_operator(name, operand.ty, element)?;
        if function.result != Type::Bool {
            fail!(WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires operator to yield boolean");
        }
        let Some(array_type) = function.args[1].array() else { return refuse("an array of arrays") };
        let operand = self.coerce(operand, function.args[0], Coercion::Implicit)?;
        let array = self.coerce(array, array_type, Coercion::Implicit)?;
        self.note(function.volatility);
        let construct = Construct::Quantified(function.clone().into(), any);
        let test = Self::quantified_sql(&function, &operand, &array, any, lookup)?
            .built(construct, [&operand, &array]);
        if any && lookup.is_some() && function.native == Some(Native::Comparison) {
            self.joins.membership = Some((test.sql.clone(), operand, vec![array]));
        }
        Ok(test)
    }

    fn quantified_sql(
        function: &Function,
        operand: &Typed,
        array: &Typed,
        any: bool,
        lookup: Option<bool>,
    ) -> Result<Typed> {
        let array_type = array.ty;

        if let (Some(is_category), Some(Native::Comparison)) = (lookup, function.native) {
            // A dump spells a list as an array. SQLite takes only the list in an index.
            if let Some(Value::Array(elements)) = array.direct.as_ref().and_then(folded)
                && (1..=MAX_LISTED).contains(&elements.len())
            {
                let elements = elements.into_iter().map(|value| Typed::constant(value, function.args[1]));
                let test = format!("({} IN {})", operand.collated(), collated_row(&Vec::from_iter(elements)));
                return Ok(negate(connect(&[boolean(test)], "OR"), !any));
            }
            // A NULL array must make the answer NULL, as one NULL element does.
            let null = Typed::constant(vec![Value::Null].into(), array_type);
            let array = array.moved_to(format!("coalesce({}, {})", array.sql, null.sql));
            let unnest = call_arguments(&values::set_function("unnest", &[array_type])?.symbol(), &[array]);
            let elements =
                format!("SELECT {}(value, 0) FROM json_each({}({unnest}))", names::CELL, names::GENERATE);
            let test = format!("({} IN ({elements}))", operand.collated());
            return Ok(negate(
                boolean(if is_category { estimates::as_one_category(&test) } else { test }),
                !any,
            ));
        }
        let (symbol, oid, decisive) = (string(&function.symbol()), array_type.oid(), u8::from(any));
        Ok(boolean(format!(
            "{}({symbol}, {}, {oid}, {}, {decisive})",
            names::QUANTIFY,
            operand.sql,
            array.sql
        )))
    }

    fn is_category(&self, part: Part) -> bool {
        !self.is_outline
            && matches!((self.catalog.find_id(part.relation), part.column),
            (Some(Relation::Table(table)), Some(column)) if estimates::is_category(table, column))
    }

    /// LIKE and ILIKE, under their operators' names.
    #[inline(never)]
    pub(super) fn like(
        &mut self,
        operand: &Expr,
        name: &str,
        pattern: &Expr,
        escape: Option<&Expr>,
    ) -> Result<Typed> {
        // The parser takes these two words for functions.
        for (word, any) in [("all", false), ("some", true)] {
            if let Expr::Function(call) = pattern
                && let Some([array]) = arguments_of(word, call)?.as_deref()
            {
                return self.quantified(operand, name, array, any);
            }
        }
        let (operand, mut pattern) = (self.expression(operand)?, self.expression(pattern)?);
        if let Some(escape) = escape {
            let escape = self.expression(escape)?;
            pattern = self.function("like_escape", vec![pattern, escape])?;
        }
        let both = [operand, pattern];
        let is_plain =
            |value: &Typed| matches!(value.ty, Type::Text | Type::Varchar | Type::Name | Type::Unknown);
        match name.strip_suffix('*') {
            Some(like) if both.iter().all(is_plain) && super::collation::knows_only_ascii(&both)? => {
                let [operand, pattern] = both.map(|value| self.function("ascii_lower", vec![value]));
                self.operator(operand?, like, pattern?)
            }
            _ => {
                let [operand, pattern] = both;
                self.operator(operand, name, pattern)
            }
        }
    }
}

fn collated_row(values: &[Typed]) -> String {
    format!("({})", join(values.iter().map(Typed::collated), ", "))
}

/// What stands in the brackets after a keyword, if this is that keyword.
pub fn arguments_of<'e>(keyword: &str, function: &'e ast::Function) -> Result<Option<Vec<&'e Expr>>> {
    let call = Call::of(function)?;
    call.is_keyword(keyword).then(|| call.arguments()).transpose()
}
