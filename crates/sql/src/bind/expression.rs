//! Expressions, and the names that they give to columns.

use sqlparser::ast::{self, AccessExpr, BinaryOperator, CastKind, Expr, Subscript, UnaryOperator};
use values::{Result, Type, Typmod, Value, fail};

use super::{
    Binder, MAX_SQL_BYTES, SQL_BYTES_PER_STEP, Typed,
    clauses::Call,
    coerce::number,
    join,
    volatile::{most_volatile, short_circuit},
};
use crate::{
    plan::{Construct, Direct},
    sqlite::names,
    syntax::{self, refuse},
    system::Alias,
};

pub fn boolean(sql: String) -> Typed {
    Typed::new(sql, Type::Bool)
}

pub fn negate(value: Typed, negated: bool) -> Typed {
    if negated && value.is_guarded() {
        guarded(negate(value.tested(), true))
    } else if negated {
        Typed { volatility: value.volatility, ..boolean(format!("(NOT {})", value.sql)) }
            .built(Construct::Not, [&value])
    } else {
        value
    }
}

/// What stands before, between and after the two copies of a [guarded] condition.
const GUARD: [&str; 3] = ["(CASE WHEN ", " THEN 1 WHEN NOT ", " THEN 0 END)"];

/// SQLite stops at the operand that decides a condition, but works out all of them for a value. So `n <> 0 AND x / n > 1`
/// is written as a value that tests it, which is safe anywhere.
fn guarded(condition: Typed) -> Typed {
    Typed { sql: GUARD.join(&condition.sql), ..condition }
}

impl Typed {
    fn behind_guard(&self) -> Option<&str> {
        let both = self.sql.strip_prefix(GUARD[0])?.strip_suffix(GUARD[2])?;
        let (first, rest) = both.split_at_checked(both.len().checked_sub(GUARD[1].len())? / 2)?;
        (rest.strip_prefix(GUARD[1]) == Some(first)).then_some(first)
    }

    pub(super) fn connecting<'t>(
        self,
        operator: &str,
        conditions: impl IntoIterator<Item = &'t Typed>,
    ) -> Self {
        self.built(if operator == "AND" { Construct::And } else { Construct::Or }, conditions)
    }

    /// For `IS` something, or `IS NOT` if the `test` says so.
    pub(super) fn testing<'t>(
        self,
        test: &str,
        is: Construct,
        operands: impl IntoIterator<Item = &'t Typed>,
    ) -> Self {
        let mut value = self.built(is, operands);
        if test.starts_with("IS NOT") {
            value.direct = value.direct.map(|is| Direct::Construct(Construct::Not, [is].into()));
        }
        value
    }

    /// `IS NULL` or `IS NOT NULL` of the value as a whole, even if it is a row.
    pub(super) fn null_test(&self, test: &str) -> Self {
        Self { volatility: self.volatility, ..boolean(format!("({} {test} NULL)", self.sql)) }.testing(
            test,
            Construct::Is(None),
            [self],
        )
    }

    pub(super) fn is_guarded(&self) -> bool {
        self.behind_guard().is_some()
    }

    /// For a place where SQLite tests it as a condition. It needs no guard there, and can use an index without one.
    pub(super) fn tested(self) -> Self {
        match self.behind_guard() {
            Some(condition) => Self { sql: condition.into(), ..self },
            None => self,
        }
    }
}

/// Joins conditions with AND or OR, in groups so that SQLite's tree stays low.
pub fn connect(conditions: &[Typed], operator: &str) -> Typed {
    const GROUP: usize = 32;
    if let Some(steady) = conditions.iter().skip(1).position(|it| it.volatility.is_volatile()) {
        let (first, rest) = conditions.split_at(steady + 1);
        return rest
            .iter()
            .fold(connect(first, operator), |left, right| short_circuit(&left, operator, right));
    } else if conditions.len() > GROUP {
        return connect(
            &conditions.chunks(GROUP).map(|group| connect(group, operator)).collect::<Vec<_>>(),
            operator,
        );
    }
    let sql = join(conditions.iter().map(|condition| &condition.sql), &format!(" {operator} "));
    Typed { volatility: most_volatile(conditions), ..boolean(format!("({sql})")) }
        .connecting(operator, conditions)
}

/// Joins conditions with AND or OR, so that none can fail once an earlier one has decided.
pub fn in_turn(conditions: Vec<Typed>, operator: &str) -> Typed {
    let may_fail = conditions[1..].iter().any(|condition| condition.sql.contains(names::PREFIX));
    if most_volatile(&conditions).is_volatile() {
        let both = |left, right| short_circuit(&left, operator, &right);
        return match may_fail {
            true => conditions.into_iter().reduce(both).expect("there are two operands"),
            false => connect(&conditions, operator),
        };
    }
    let may_fail = may_fail || conditions[0].is_guarded();
    let whole = connect(&Vec::from_iter(conditions.into_iter().map(Typed::tested)), operator);
    if may_fail { guarded(whole) } else { whole }
}

impl Binder<'_> {
    pub fn expression(&mut self, expr: &Expr) -> Result<Typed> {
        match self.scope().reach.take() {
            Some(reach) => self.part_reached(reach, expr),
            None => self.expression_here(expr),
        }
    }

    pub(super) fn expression_here(&mut self, expr: &Expr) -> Result<Typed> {
        crate::grammar::check_precedence(expr)?;
        let (ungrouped, reached) = (self.scope().ungrouped.len(), self.scope().reached.len());
        let (earlier_constants, references) = (self.constants.found.len(), self.references());
        let locators = std::mem::take(&mut self.locators);
        let (mut value, volatility) = self.tracking(|binder| binder.nested(1, |binder| binder.form(expr)))?;
        if self.locators > 0 {
            self.check_locators(expr, self.locators, &mut value)?;
        }
        self.locators = locators + usize::from(value.is_locator);
        value.volatility = volatility;
        if let Some(types) = &mut self.types_by_address {
            types.insert(std::ptr::from_ref(expr).addr(), value.ty);
        }
        self.reach_first(reached, expr, &mut value);
        self.outline(expr, &value, [earlier_constants, references]);
        account::spend(value.sql.len() / SQL_BYTES_PER_STEP + self.scope().keys.len())?;
        if value.sql.len() > MAX_SQL_BYTES {
            return Err(syntax::too_deep());
        }
        let scope = self.scope();
        if scope.keys.contains(&value.sql) {
            scope.ungrouped.truncate(ungrouped);
        } else if !scope.absent_keys.is_empty() {
            self.blank_if_absent(&mut value, ungrouped);
        }
        Ok(value)
    }

    pub(super) fn expressions<'e>(
        &mut self,
        exprs: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<Vec<Typed>> {
        exprs.into_iter().map(|expr| self.expression(expr)).collect()
    }

    fn form(&mut self, expr: &Expr) -> Result<Typed> {
        match expr {
            Expr::Identifier(ident) if is_keyword_function(ident) => {
                self.keyword_function(&syntax::name(ident))
            }
            _ if is_default(expr) => fail!(SYNTAX_ERROR, "DEFAULT is not allowed in this context"),
            Expr::Identifier(ident) => self.column(std::slice::from_ref(ident)),
            Expr::CompoundIdentifier(parts)
                if let [row] = &parts[..]
                    && self.relation(&syntax::name(row)).is_ok() =>
            {
                self.relation_as_value(&syntax::name(row))
            }
            Expr::CompoundIdentifier(parts) => self.column(parts),
            Expr::CompoundFieldAccess { root, access_chain } => self.access(root, access_chain),
            Expr::Value(value) => self.literal(&value.value),
            Expr::Nested(inner) => self.expression(inner),
            Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, format: None } => {
                self.cast(expr, data_type)
            }
            Expr::TypedString(ast::TypedString { data_type, value, uses_odbc_syntax: false }) => {
                let text = self.literal(&value.value)?;
                match data_type {
                    // Only here is a bare `char` not `char(1)`.
                    ast::DataType::Char(None) | ast::DataType::Character(None) => {
                        self.coerce(text, Type::Bpchar, values::Coercion::Explicit)
                    }
                    ast::DataType::Bit(None) => self.coerce(text, Type::Bit, values::Coercion::Explicit),
                    _ => self.cast_value(text, data_type),
                }
            }
            Expr::Interval(interval) => self.interval(interval),
            Expr::Collate { expr, collation } => self.collate(expr, collation),

            Expr::UnaryOp { op, expr } => self.prefix(op, expr),
            Expr::BinaryOp { left: _, op: op @ (BinaryOperator::And | BinaryOperator::Or), right: _ } => {
                self.connective(op, expr)
            }
            Expr::BinaryOp { left, op: op @ (BinaryOperator::Eq | BinaryOperator::NotEq), right }
                if is_element_of_column(left) && matches!(**right, Expr::Value(_)) =>
            {
                self.equate_element(left, op, right)
            }
            Expr::BinaryOp { left, op, right } => self.infix(left, &self.operator_name(op)?, right),
            Expr::IsNull(operand) => self.null_test(operand, "IS"),
            Expr::IsNotNull(operand) => self.null_test(operand, "IS NOT"),
            Expr::IsTrue(operand) => self.truth_test(operand, "IS TRUE", "IS 1"),
            Expr::IsNotTrue(operand) => self.truth_test(operand, "IS NOT TRUE", "IS NOT 1"),
            Expr::IsFalse(operand) => self.truth_test(operand, "IS FALSE", "IS 0"),
            Expr::IsNotFalse(operand) => self.truth_test(operand, "IS NOT FALSE", "IS NOT 0"),
            Expr::IsUnknown(operand) => self.truth_test(operand, "IS UNKNOWN", "IS NULL"),
            Expr::IsNotUnknown(operand) => self.truth_test(operand, "IS NOT UNKNOWN", "IS NOT NULL"),
            Expr::IsDistinctFrom(left, right) => self.distinct_test(left, "IS NOT", right),
            Expr::IsNotDistinctFrom(left, right) => self.distinct_test(left, "IS", right),
            Expr::Between { expr, negated, low, high } => {
                Ok(negate(self.between(expr, low, high)?, *negated))
            }
            Expr::In { expr, target, negated, global: false } => self.membership(expr, target, *negated),
            Expr::AnyOp { left, compare_op, right, is_some: _ } => {
                self.quantified(left, &self.operator_name(compare_op)?, right, true)
            }
            Expr::AllOp { left, compare_op, right } => {
                self.quantified(left, &self.operator_name(compare_op)?, right, false)
            }

            Expr::Case { operand, conditions, else_result, case_token: _, end_token: _ } => {
                let value = self.case(operand.as_deref(), conditions, else_result.as_deref())?;
                self.check_lazy(value, "CASE")
            }
            Expr::Exists { subquery, negated } => self.exists(subquery, *negated),
            Expr::Subquery(query) => self.scalar_subquery(query),
            Expr::Function(function) => match Call::of(function)? {
                call if call.is_keyword("row") => self.row_as_value(expr),
                call => self.call(&call),
            },
            other => self.special_call(other),
        }
    }

    fn operator_name(&self, operator: &BinaryOperator) -> Result<String> {
        let homes = || {
            ["citext", "hstore", "pg_trgm"]
                .map(|name| self.catalog.schema_name(self.catalog.extension(name)?.schema))
        };
        match operator {
            BinaryOperator::PGCustomBinaryOperator(parts) => match &parts[..] {
                [name] => Ok(name.clone()),
                [schema, name]
                    if schema.eq_ignore_ascii_case("pg_catalog") || homes().contains(&Some(schema)) =>
                {
                    Ok(name.clone())
                }
                _ => refuse(operator),
            },
            other => Ok(other.to_string()),
        }
    }

    /// As in pg_dump's `typname[0] = '_'`, which must work for a byte that a "char" cannot hold here.
    #[inline(never)]
    fn equate_element(&mut self, left: &Expr, operator: &BinaryOperator, right: &Expr) -> Result<Typed> {
        let operator = self.operator_name(operator)?;
        self.equates_element = true;
        let equated = self.infix(left, &operator, right);
        self.equates_element = false;
        equated
    }

    fn connective(&mut self, operator: &BinaryOperator, mut expr: &Expr) -> Result<Typed> {
        let mut operands = Vec::new();
        while let Expr::BinaryOp { left, op, right } = expr
            && op == operator
        {
            operands.push(&**right);
            expr = left;
        }
        operands.push(expr);
        let name = operator.to_string();
        let conditions = operands.into_iter().rev().map(|operand| self.condition(operand, &name));
        let mut conditions = conditions.collect::<Result<Vec<_>>>()?;
        if *operator == BinaryOperator::Or && conditions.iter().any(|it| it.direct.is_none()) {
            conditions.retain(|it| it.direct.as_ref().and_then(|test| self.outcome(test)) != Some(false));
            if conditions.len() == 1 {
                return Ok(conditions.remove(0));
            }
        }
        Ok(in_turn(conditions, &name))
    }

    fn prefix(&mut self, operator: &UnaryOperator, operand: &Expr) -> Result<Typed> {
        match (operator, operand) {
            (UnaryOperator::Not, _)
                if let Expr::In {
                    expr,
                    target: target @ ast::InTarget::Subquery(_),
                    negated,
                    global: false,
                } = syntax::unparenthesized(operand)
                    && let Expr::Tuple(_) = **expr =>
            {
                self.membership(expr, target, !negated)
            }
            (UnaryOperator::Not, _) => Ok(negate(self.condition(operand, "NOT")?, true)),
            (UnaryOperator::Minus, _)
                if let Some((is_negative, digits)) = negated_number(operand, true)
                    && digits.starts_with(|first| first != '$') =>
            {
                number(&format!("{}{digits}", if is_negative { "-" } else { "" }))
            }
            // The parser lets `^` bind tighter than a sign, and PostgreSQL does not.
            (UnaryOperator::Minus, Expr::BinaryOp { left, op: BinaryOperator::PGExp, right }) => {
                crate::grammar::check_precedence(operand)?;
                let (base, power) =
                    (self.nested(1, |binder| binder.prefix(operator, left))?, self.expression(right)?);
                self.operator(base, "^", power)
            }
            _ => {
                let operand = self.expression(operand)?;
                let function = values::operator(&operator.to_string(), None, operand.ty)?;
                self.invoke(function, vec![operand])
            }
        }
    }

    fn null_test(&mut self, operand: &Expr, test: &str) -> Result<Typed> {
        if let Some(of_members) = self.members_null_test(operand, test)? {
            return Ok(*of_members);
        }
        let value = self.expression(operand)?;
        match value.ty {
            Type::Composite(_) | Type::Record => self.row_null_test(&value, test).map(boolean),

            _ => Ok(value.null_test(test)),
        }
    }

    fn truth_test(&mut self, operand: &Expr, name: &str, test: &str) -> Result<Typed> {
        let (value, truth) =
            (self.condition(operand, name)?, (!test.ends_with("NULL")).then(|| test.ends_with('1')));
        Ok(boolean(format!("({} {test})", value.sql)).testing(test, Construct::Is(truth), [&value]))
    }

    fn case(
        &mut self,
        operand: Option<&Expr>,
        arms: &[ast::CaseWhen],
        otherwise: Option<&Expr>,
    ) -> Result<Typed> {
        let tests = arms.iter().map(|arm| &arm.condition);
        let in_guard = std::mem::replace(&mut self.constants.in_guard, true);
        let bound = match operand {
            None => {
                let tests = tests.map(|test| self.condition(test, "CASE/WHEN").map(Typed::tested));
                tests.collect::<Result<_>>().map(|tests| (None, tests))
            }
            Some(operand) => self.case_tests(operand, tests),
        };
        self.constants.in_guard = in_guard;
        let (subject, tests) = bound?;
        let outer = self.scope().alive_if.len();
        let results = self.case_results(subject.as_ref(), &tests, arms, otherwise);
        self.scope().alive_if.truncate(outer);
        let results = self.unify("CASE", results?)?;
        let arms = tests
            .iter()
            .zip(&results[1..])
            .map(|(test, result)| format!("WHEN {} THEN {}", test.collated(), result.sql));
        let (construct, head) = subject
            .as_ref()
            .map_or((Construct::Case, String::new()), |it| (Construct::Match(it.ty), it.collated()));
        let mut sql = format!("(CASE {head} {} ELSE {} END)", join(arms, " "), results[0].sql);
        if let (None, [Typed { direct: Some(test), .. }]) = (&subject, &tests[..])
            && results[0].ty == Type::Bool
            && results.iter().any(|it| it.direct.is_none())
            && let Some(holds) = self.outcome(test)
        {
            let chosen = &results[usize::from(holds)];
            sql = if chosen.is_guarded() { chosen.sql.clone() } else { format!("({})", chosen.sql) };
        }
        let arms = tests.iter().zip(&results[1..]).flat_map(|(test, result)| [test, result]);
        let operands = subject.iter().chain(arms).chain([&results[0]]);
        Ok(Typed { nullable: true, ..results[0].moved_to(sql) }.built(construct, operands))
    }

    /// ELSE comes first, as it does when PostgreSQL looks for the common type.
    fn case_results(
        &mut self,
        subject: Option<&Typed>,
        tests: &[Typed],
        arms: &[ast::CaseWhen],
        otherwise: Option<&Expr>,
    ) -> Result<Vec<Typed>> {
        let mut results = vec![Typed::constant(Value::Null, Type::Unknown)];
        for (arm, test) in arms.iter().zip(tests) {
            let is_fixed = subject.into_iter().chain([test]).all(super::constants::is_sure_constant);
            let fixed = is_fixed.then(|| match subject {
                Some(subject) => format!("({} = {})", subject.collated(), test.collated()),
                None => test.sql.clone(),
            });
            self.scope().alive_if.extend(fixed);
            results.push(self.expression(&arm.result)?);
            if let Some(test) = self.scope().alive_if.last_mut().filter(|_| is_fixed) {
                *test = format!("({test} IS NOT 1)");
            }
        }
        if let Some(otherwise) = otherwise {
            results[0] = self.expression(otherwise)?;
        }
        Ok(results)
    }

    fn exists(&mut self, query: &ast::Query, negated: bool) -> Result<Typed> {
        let first = self.sites.len();
        let (query, runs_once) = self.expression_subquery(query)?;
        self.sites.cut_short(first);
        self.sites.within_row(first);
        self.constants.note_exists(&query);
        Ok(negate(boolean(self.once(format!("(EXISTS ({}))", query.sql()), runs_once)), negated))
    }

    fn scalar_subquery(&mut self, query: &ast::Query) -> Result<Typed> {
        let first = self.sites.len();
        let (query, runs_once) = self.expression_subquery(query)?;
        self.sites.within_row(first);
        let output = query.only_value()?;
        // SQLite would take the first row and ignore the rest.
        let sql = match query.at_most_one_row {
            true => format!("({})", query.sql()),
            false => format!("(SELECT {}(c0) FROM ({}))", names::ONLY, query.sql()),
        };
        Ok(Typed { nullable: true, ..output.moved_to(self.once(sql, runs_once)) })
    }

    pub(super) fn accessed(&mut self, root: &Expr, chain: &[AccessExpr]) -> Result<Typed> {
        if chain.is_empty() {
            self.expression(root)
        } else {
            self.nested(1, |binder| binder.access(root, chain))
        }
    }

    fn access(&mut self, root: &Expr, chain: &[AccessExpr]) -> Result<Typed> {
        if let [before @ .., AccessExpr::Dot(Expr::Identifier(field))] = chain
            && (matches!(root, Expr::Nested(_) | Expr::Value(_))
                || before.iter().any(|step| matches!(step, AccessExpr::Subscript(_))))
        {
            let find = |all: &[super::Field]| {
                all.iter().position(|it| before.is_empty() && it.name == syntax::name(field))
            };
            if let Some(column) = self.field_of_written(root, find)? {
                return Ok(column);
            }
            syntax::refuse_any(&[(syntax::grammar::is_star(field), "(row).* in this place")])?;
            let row = self.accessed(root, before)?;
            return self.expanded_field(&row, &syntax::name(field));
        }
        let reads = self.reads_of_variables();
        let (array, chain) = match (root, chain) {
            (_, [AccessExpr::Subscript(_), ..]) => (self.expression(root)?, chain),
            (
                Expr::Identifier(table),
                [AccessExpr::Dot(Expr::Identifier(column)), AccessExpr::Subscript(_), ..],
            ) => (self.column(&[table.clone(), column.clone()])?, &chain[1..]),

            _ => return refuse("selecting a field, or more than one subscript,"),
        };
        let is_variable = self.reads_of_variables() > reads;
        let subscript = match chain {
            _ if array.ty == Type::Jsonb => return self.part_of_document(array, chain),
            [AccessExpr::Subscript(subscript)] => subscript,
            _ => return refuse("selecting a field, or more than one subscript,"),
        };
        match array.ty {
            ty if ty.is_array() => {}
            Type::Name if let Subscript::Index { index } = subscript => {
                let index = self.expression(index)?;
                let function = if self.equates_element { "pg_name_byte_to_equate" } else { "pg_name_byte" };
                return self.builtin(function, vec![array, index]);
            }
            Type::Hstore if let Subscript::Index { index } = subscript => {
                let key =
                    self.expression(index).and_then(|key| self.require(key, Type::Text, "a subscript"))?;
                return self.operator(array, "->", key);
            }
            Type::Name | Type::Hstore => return refuse(format_args!("subscripting {}", array.ty)),
            ty => fail!(
                DATATYPE_MISMATCH,
                "cannot subscript type {ty} because it does not support subscripting"
            ),
        }
        let (typmod, from_zero) = (array.typmod, array.alias.is_some_and(Alias::counts_from_zero));
        let mut position = |expr: Option<&Expr>, absent: i32| {
            let Some(expr) = expr else { return Ok(Typed::constant(absent.into(), Type::Int4)) };
            let value =
                self.expression(expr).and_then(|value| self.require(value, Type::Int4, "a subscript"))?;
            if from_zero {
                self.operator(value, "+", Typed::constant(1.into(), Type::Int4))
            } else {
                Ok(value)
            }
        };
        let alias = array.alias.and_then(Alias::of_part);
        let (name, arguments) = match subscript {
            Subscript::Index { index } => ("subscript", vec![array, position(Some(index), 1)?]),
            Subscript::Slice { lower_bound, upper_bound, stride: None } => (
                "slice",
                vec![array, position(lower_bound.as_ref(), 1)?, position(upper_bound.as_ref(), i32::MAX)?],
            ),
            Subscript::Slice { lower_bound: _, upper_bound: _, stride: Some(_) } => {
                return refuse("a slice with a stride");
            }
        };
        let part = if is_variable { self.part_of_variable(name, &arguments) } else { None };
        Ok(Typed { typmod, alias, ..part.map_or_else(|| self.function(name, arguments), Ok)? })
    }

    fn part_of_document(&mut self, document: Typed, chain: &[AccessExpr]) -> Result<Typed> {
        let (steps, _) = self.path_in_document(chain)?;
        self.function("jsonb_extract_path", [vec![document], steps].concat())
    }

    /// What `SET whole[...] = part` makes of the whole.
    pub(super) fn with_part(&mut self, whole: Typed, chain: &[AccessExpr], part: &Expr) -> Result<Typed> {
        syntax::refuse_any(&[(whole.ty != Type::Jsonb, "assigning to a part of anything but jsonb")])?;
        let ((steps, is_array), part) = (self.path_in_document(chain)?, self.expression(part)?);
        let (path, part) =
            (self.array_from(steps)?, self.require(part, Type::Jsonb, "a subscripted assignment")?);
        self.function(
            "jsonb_with_part",
            vec![whole, path, part, Typed::constant(is_array.into(), Type::Bool)],
        )
    }

    /// Subscripts of `jsonb` are the steps of a path. Also says whether the first is a number.
    fn path_in_document(&mut self, chain: &[AccessExpr]) -> Result<(Vec<Typed>, bool)> {
        let (mut arguments, mut is_array) = (Vec::new(), false);
        for step in chain {
            let index = match step {
                AccessExpr::Subscript(Subscript::Index { index }) => self.expression(index)?,
                AccessExpr::Subscript(_) => {
                    fail!(DATATYPE_MISMATCH, "jsonb subscript does not support slices")
                }
                AccessExpr::Dot(_) => return refuse("selecting a field of jsonb"),
            };
            if ![Type::Int4, Type::Text]
                .iter()
                .any(|&ty| values::can_cast(index.ty, ty, values::Coercion::Implicit))
            {
                fail!(DATATYPE_MISMATCH, "subscript type {} is not supported", index.ty);
            }
            is_array |= arguments.is_empty() && index.ty.is_integer();
            arguments.push(self.coerce(index, Type::Text, values::Coercion::Assignment)?);
        }
        Ok((arguments, is_array))
    }

    fn interval(&mut self, interval: &ast::Interval) -> Result<Typed> {
        let ast::Interval {
            value,
            leading_field,
            leading_precision,
            last_field,
            fractional_seconds_precision,
        } = interval;
        let Expr::Value(literal) = &**value else { return refuse("this form of INTERVAL") };
        let text = self.inlining(leading_field.is_some(), |binder| binder.literal(&literal.value))?;
        let Some(unit) = leading_field else {
            return self.coerce(text, Type::Interval, values::Coercion::Explicit);
        };
        let is_one_unit =
            last_field.is_none() && leading_precision.or(*fractional_seconds_precision).is_none();
        match (&text.direct, Typmod::of_interval_unit(&unit.to_string())) {
            (Some(Direct::Constant(Value::Text(count))), Some(typmod))
                if is_one_unit && count.parse::<i64>().is_ok() =>
            {
                let text = Typed::constant(format!("{count} {unit}").into(), Type::Unknown);
                let value = self.coerce(text, Type::Interval, values::Coercion::Explicit)?;
                // A column cannot be limited to a unit here, so a definition does not hand the modifier on.
                Ok(if self.stored.is_none() { Typed { typmod, ..value } } else { value })
            }
            _ => refuse("an interval with a unit and more than a whole number"),
        }
    }
}

/// A minus is part of the number after it, and so may change its type. Returns whether an odd number of
/// them stand before a number or a parameter, counting one more if `negative`, and how that is written.
pub fn negated_number(mut expr: &Expr, mut negative: bool) -> Option<(bool, &str)> {
    loop {
        match syntax::unparenthesized(expr) {
            Expr::UnaryOp { op: UnaryOperator::Minus, expr: operand } => {
                (expr, negative) = (operand, !negative)
            }
            Expr::Value(value)
                if let ast::Value::Number(text, _) | ast::Value::Placeholder(text) = &value.value =>
            {
                return Some((negative, text));
            }
            _ => return None,
        }
    }
}

pub fn is_default(expr: &Expr) -> bool {
    matches!(expr, Expr::Identifier(word) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("default"))
}

fn is_keyword_function(ident: &ast::Ident) -> bool {
    let keywords = ["current_schema", "current_role", "current_user", "current_catalog"];
    ident.quote_style.is_none() && keywords.iter().any(|keyword| keyword.eq_ignore_ascii_case(&ident.value))
}

/// The name of an output that was given none: that of the column or function inside it, or failing
/// that, of the outermost cast's type.
pub fn column_name(expr: &Expr) -> String {
    written_name(expr).unwrap_or_else(|_| NAMELESS.into())
}

const NAMELESS: &str = "?column?";

/// The same, or the subquery whose `*` stands for the column that gives the name.
pub fn written_name(mut expr: &Expr) -> Result<String, &ast::Query> {
    let of_type = |data_type| match syntax::data_type(data_type) {
        Ok((ty, _)) => ty.name().to_owned(),
        Err(_) => syntax::own_type(data_type).map_or_else(
            || syntax::type_name(data_type).0.replace("information_schema.", ""),
            |(name, _)| name.name,
        ),
    };
    let mut fallback = None;
    let name = loop {
        expr = match expr {
            Expr::Nested(inner) | Expr::Collate { expr: inner, collation: _ } => inner,
            Expr::CompoundFieldAccess { root, access_chain } => {
                match access_chain.iter().rfind(|step| matches!(step, AccessExpr::Dot(_))) {
                    Some(AccessExpr::Dot(field)) => field,
                    _ => root,
                }
            }
            Expr::Cast { expr: inner, data_type, kind: _, format: _ } => {
                fallback.get_or_insert_with(|| of_type(data_type));
                inner
            }
            Expr::Case { else_result, case_token: _, end_token: _, operand: _, conditions: _ } => {
                fallback.get_or_insert_with(|| "case".into());
                let Some(otherwise) = else_result else { break None };
                otherwise
            }
            Expr::TypedString(typed) => break fallback.take().or_else(|| Some(of_type(&typed.data_type))),
            Expr::Interval(_) => break fallback.take().or_else(|| Some("interval".into())),
            Expr::Identifier(ident) => break Some(syntax::name(ident)),
            Expr::CompoundIdentifier(parts) => break parts.last().map(syntax::name),
            Expr::Function(function) => {
                let name = syntax::qualified(&function.name).ok().map(|(_, name)| name);
                break name.filter(|name| name != crate::statement::DECLARED);
            }
            Expr::Subquery(query) => break Some(first_output(&query.body).ok_or(&**query)?),
            Expr::Exists { negated: false, subquery: _ } => break Some("exists".into()),
            Expr::Array(_) => break Some("array".into()),
            Expr::Tuple(_) => break Some("row".into()),
            other => break super::function::special_name(other).map(String::from),
        };
    };
    Ok(name.or(fallback).unwrap_or_else(|| NAMELESS.into()))
}

fn first_output(mut body: &ast::SetExpr) -> Option<String> {
    loop {
        match body {
            ast::SetExpr::Query(query) => body = &query.body,
            ast::SetExpr::SetOperation { left, op: _, set_quantifier: _, right: _ } => body = left,
            ast::SetExpr::Select(select) => match select.projection.first()? {
                ast::SelectItem::ExprWithAlias { alias, expr: _ } => return Some(syntax::name(alias)),
                ast::SelectItem::UnnamedExpr(expr) => return written_name(expr).ok(),
                _ => return None,
            },
            ast::SetExpr::Values(_) => return Some("column1".into()),
            _ => return None,
        }
    }
}

/// Such as `t.a[0]`.
fn is_element_of_column(expr: &Expr) -> bool {
    let Expr::CompoundFieldAccess { root, access_chain } = expr else { return false };
    let ([last] | [AccessExpr::Dot(Expr::Identifier(_)), last]) = &access_chain[..] else { return false };
    matches!(
        (&**root, last),
        (Expr::Identifier(_), AccessExpr::Subscript(Subscript::Index { index: Expr::Value(_) }))
    )
}
