//! Expressions in PostgreSQL's own spelling, which tools take apart with patterns: `'open'::text` is a
//! constant default to them, and a bare `'open'` is not.
//!
//! PostgreSQL keeps a typed tree and prints that. We keep the text, so we type it again here, by the same
//! rules as `bind`, and print each cast that typing adds. Anything that we do not know how PostgreSQL
//! would print gives `None`. The text has been through `bind` already, so there are no errors to report.

mod aggregate;
mod call;
mod from;
mod operators;
mod view;
mod written;

use sqlparser::ast::{self, BinaryOperator, Expr, Ident, InTarget, UnaryOperator};
use values::{Category, Env, Type, Typmod, Value, quote_identifier as quote};

pub use operators::qualify_operators;
pub use view::{policy, view};
pub use written::{policy_as_written, view_as_written};

use crate::{
    bind::is_one_family,
    catalog::{Column, Table},
    sqlite::context::Context,
    syntax,
};

/// This runs on top of SQLite's own stack, and BETWEEN doubles what is inside it.
const MAX_DEPTH: usize = 64;
const MAX_BYTES: usize = 1 << 20;

#[derive(Clone, Copy)]
pub struct Style<'a> {
    /// Whether to leave out the brackets that are not needed.
    pub pretty: bool,
    pub env: &'a Env,
    /// Whose search path names are written for. Without one they stay as they are stored.
    pub names: Option<&'a Context>,
}

/// What stands at the top of an expression, which decides where the pretty form needs brackets.
#[derive(Clone, Copy, PartialEq)]
enum Shape {
    Atom,
    Call,
    Sum,
    Product,
    /// Any other operator, or a test such as IS NULL.
    Operator,
    Not,
    And,
    Or,
    /// Never goes without brackets.
    Loose,
}

#[derive(Clone)]
struct Spelt {
    text: String,
    ty: Type,
    typmod: Typmod,
    shape: Shape,
    /// If it is a constant. A string's type may still be unknown.
    constant: Option<Value>,
    /// Any use of it shows a cast to the base type.
    is_of_domain: bool,
}

impl Spelt {
    fn new(text: String, ty: Type, shape: Shape) -> Self {
        Self { text, ty, typmod: Typmod::NONE, shape, constant: None, is_of_domain: false }
    }

    fn column(text: String, column: &Column) -> Self {
        Self {
            typmod: column.typmod,
            is_of_domain: column.domain.is_some(),
            ..Self::new(text, column.ty, Shape::Atom)
        }
    }
}

struct Speller<'a> {
    style: Style<'a>,
    columns: &'a dyn Fn(&[Ident]) -> Option<Spelt>,
    /// Inside a view.
    scope: Option<&'a from::Scope<'a>>,
    depth: usize,
}

fn over_row<T>(style: Style, table: &Table, spell: impl FnOnce(&mut Speller) -> T) -> T {
    let columns = |parts: &[Ident]| {
        let column = &table.columns[table.position(&syntax::name(parts.last()?)).ok()?];
        Some(Spelt::column(quote(&column.name), column))
    };
    spell(&mut Speller { style, columns: &columns, scope: None, depth: 0 })
}

/// A check or a predicate.
pub fn condition(style: Style, table: &Table, text: &str) -> Option<String> {
    over_row(style, table, |speller| Some(speller.typed(&syntax::expression(text).ok()?, Type::Bool)?.text))
}

/// A trigger's WHEN.
pub fn trigger_condition(style: Style, table: &Table, text: &str) -> Option<String> {
    use syntax::walk::{Edit, Walk};
    let columns = |parts: &[Ident]| match parts {
        [row] => Some(Spelt::column(
            syntax::name(row) + ".*",
            &crate::objects::Declared::plain(Type::Text).column(""),
        )),
        [row, name] => {
            let column = &table.columns[table.position(&syntax::name(name)).ok()?];
            Some(Spelt::column(format!("{}.{}", syntax::name(row), quote(&column.name)), column))
        }
        _ => None,
    };
    let mut tree = syntax::expression(text).ok()?;
    tree.edit(|part| {
        if let Edit::Expr(expr) = part
            && let Expr::QualifiedWildcard(row, _) = expr
        {
            *expr = Expr::Identifier(Ident::new(syntax::local(row).unwrap_or_default()));
        }
    });
    Some(Speller { style, columns: &columns, scope: None, depth: 0 }.typed(&tree, Type::Bool)?.text)
}

/// A domain's check.
pub fn domain_condition(style: Style, base: crate::objects::Declared, text: &str) -> Option<String> {
    let columns = |parts: &[Ident]| {
        (syntax::name(parts.last()?) == "value").then(|| Spelt::column("VALUE".into(), &base.column("")))
    };
    Some(
        Speller { style, columns: &columns, scope: None, depth: 0 }
            .typed(&syntax::expression(text).ok()?, Type::Bool)?
            .text,
    )
}

/// An index's key, and whether it looks like a call, and so needs no brackets of its own.
pub fn key(style: Style, table: &Table, text: &str) -> Option<(String, bool)> {
    let key = over_row(style, table, |speller| speller.resolved(&syntax::expression(text).ok()?))?;
    Some((key.text, key.shape == Shape::Call))
}

/// A column's default or generated value. The cast to the column's type is not shown.
pub fn fill(style: Style, table: &Table, column: &Column, text: &str) -> Option<String> {
    over_row(style, table, |speller| match speller.expression(&syntax::expression(text).ok()?)? {
        literal if literal.ty == Type::Unknown => Some(speller.coerce(literal, column.ty)?.text),
        value if value.ty == column.ty && [value.typmod, Typmod::NONE].contains(&column.typmod) => {
            Some(value.text)
        }
        value => {
            // The hidden casts, to the type and then to its length, still get their brackets.
            let text = speller.operand(&value, &[]);
            let is_loose = value.ty != column.ty && speller.coerce(value, column.ty)?.shape == Shape::Loose;
            Some(if style.pretty && is_loose && column.typmod != Typmod::NONE {
                format!("({text})")
            } else {
                text
            })
        }
    })
}

/// `character` alone would mean `character(1)`, and `bit` likewise.
pub fn type_name(ty: Type, typmod: Typmod) -> String {
    match (ty.element().unwrap_or(ty), typmod) {
        (Type::Bpchar, Typmod::NONE) => format!("bpchar{}", if ty.is_array() { "[]" } else { "" }),
        (Type::Bit, Typmod::NONE) => format!("\"bit\"{}", if ty.is_array() { "[]" } else { "" }),
        _ => ty.format(typmod),
    }
}

fn bare_name(operator: &BinaryOperator) -> String {
    match operator {
        BinaryOperator::PGCustomBinaryOperator(parts) => parts.last().cloned().unwrap_or_default(),
        other => other.to_string(),
    }
}

/// Moves each line after the first to the right, and takes the spaces off the end of each. A line break between quotes
/// is part of a string or a name.
fn indented(text: &str, by: usize) -> String {
    let (mut moved, mut quote) = (String::with_capacity(text.len()), None);
    account::charge(text.len() / 16);
    for letter in text.chars() {
        match (letter, quote) {
            ('\n', None) => {
                moved.truncate(moved.trim_end_matches(' ').len());
                moved += &format!("\n{:by$}", "");
                continue;
            }
            ('\'' | '"', None) => quote = Some(letter),
            _ if quote == Some(letter) => quote = None,
            _ => {}
        }
        moved.push(letter);
    }
    moved
}

fn list(values: &[Spelt]) -> String {
    values.iter().map(|value| &*value.text).collect::<Vec<_>>().join(", ")
}

impl Speller<'_> {
    fn type_name(&self, ty: Type, typmod: Typmod) -> String {
        let own =
            self.style.names.and_then(|context| context.own_type_name(crate::objects::Declared::plain(ty)));
        own.unwrap_or_else(|| type_name(ty, typmod))
    }

    /// Those of `citext` are in its extension's schema. Without that, the ones for `text` would be found.
    fn operator_name(&self, name: &str, left: Type) -> String {
        let qualified = self.type_name(left, Typmod::NONE);
        match qualified.strip_suffix(".citext").or(qualified.strip_suffix(".hstore")) {
            Some(schema) => format!("OPERATOR({schema}.{name})"),
            None => name.into(),
        }
    }

    fn expression(&mut self, expr: &Expr) -> Option<Spelt> {
        self.depth += 1;
        let spelt = if self.depth > MAX_DEPTH { None } else { self.form(syntax::unparenthesized(expr)) };
        self.depth -= 1;
        let spelt = spelt.filter(|spelt| spelt.text.len() <= MAX_BYTES && account::spend(1).is_ok())?;
        Some(if spelt.text.contains(" \n") {
            Spelt { text: indented(&spelt.text, 0), ..spelt }
        } else {
            spelt
        })
    }

    fn expressions<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) -> Option<Vec<Spelt>> {
        exprs.into_iter().map(|expr| self.expression(expr)).collect()
    }

    fn typed(&mut self, expr: &Expr, ty: Type) -> Option<Spelt> {
        self.expression(expr).and_then(|value| self.coerce(value, ty))
    }

    /// Where nothing asks for a type, an unknown one is text.
    fn resolved(&mut self, expr: &Expr) -> Option<Spelt> {
        let value = self.expression(expr)?;
        if value.ty == Type::Unknown { self.coerce(value, Type::Text) } else { Some(value) }
    }

    fn form(&mut self, expr: &Expr) -> Option<Spelt> {
        use BinaryOperator::{And, Or};
        match expr {
            Expr::Identifier(name) => {
                let keyword = call::keyword(&name.value).filter(|_| name.quote_style.is_none());
                keyword.or_else(|| (self.columns)(std::slice::from_ref(name)))
            }
            Expr::CompoundIdentifier(parts) => (self.columns)(parts),
            Expr::Value(value) => self.literal(&value.value, ""),
            Expr::UnaryOp { op, expr } => self.prefix(op, expr),
            Expr::BinaryOp { op: op @ (And | Or), .. } => self.connective(op, expr),
            Expr::BinaryOp { left, op, right } => self.infix(left, &bare_name(op), right),
            Expr::Like { negated, any: false, expr, pattern, escape_char: None } => {
                self.infix(expr, if *negated { "!~~" } else { "~~" }, pattern)
            }
            Expr::ILike { negated, any: false, expr, pattern, escape_char: None } => {
                self.infix(expr, if *negated { "!~~*" } else { "~~*" }, pattern)
            }
            Expr::IsNull(operand) => self.test(operand, "NULL"),
            Expr::IsNotNull(operand) => self.test(operand, "NOT NULL"),
            Expr::IsTrue(operand) => self.test(operand, "TRUE"),
            Expr::IsNotTrue(operand) => self.test(operand, "NOT TRUE"),
            Expr::IsFalse(operand) => self.test(operand, "FALSE"),
            Expr::IsNotFalse(operand) => self.test(operand, "NOT FALSE"),
            Expr::IsDistinctFrom(left, right) => self.distinct(left, right),
            Expr::IsNotDistinctFrom(left, right) => self.distinct(left, right).map(|test| self.not(&test)),
            Expr::Between { expr, negated, low, high } => {
                let (above, below, shape) =
                    if *negated { ("<", ">", Shape::Or) } else { (">=", "<=", Shape::And) };
                let subject = self.expression(expr)?;
                let (low, high) = (self.expression(low)?, self.expression(high)?);
                let ends =
                    [self.operator(subject.clone(), above, low)?, self.operator(subject, below, high)?];
                Some(self.connect(shape, &ends))
            }
            Expr::In { expr, target: InTarget::List(members), negated, .. } => {
                self.membership(expr, members, *negated)
            }
            Expr::Subquery(query) => self.scalar_subquery(query),
            Expr::Exists { subquery, negated } => {
                self.exists(subquery).map(|test| if *negated { self.not(&test) } else { test })
            }
            Expr::In { expr, target: InTarget::Subquery(query), negated, .. } => self
                .against_subquery(expr, "=", "ANY", query)
                .map(|test| if *negated { self.not(&test) } else { test }),
            Expr::AnyOp { left, compare_op, right, .. } if let Expr::Subquery(query) = &**right => {
                self.against_subquery(left, &bare_name(compare_op), "ANY", query)
            }
            Expr::AllOp { left, compare_op, right } if let Expr::Subquery(query) = &**right => {
                self.against_subquery(left, &bare_name(compare_op), "ALL", query)
            }
            Expr::AnyOp { left, compare_op, right, .. } => self.against_array(left, compare_op, "ANY", right),
            Expr::AllOp { left, compare_op, right } => self.against_array(left, compare_op, "ALL", right),
            other => self.call(other),
        }
    }

    fn literal(&self, value: &ast::Value, sign: &str) -> Option<Spelt> {
        let bits =
            |text: String| Some(self.constant(Type::Bit.parse_text(&text, self.style.env).ok()?, Type::Bit));
        Some(match value {
            ast::Value::Number(digits, _) => {
                let read =
                    |ty: Type| Some((ty.parse_text(&format!("{sign}{digits}"), self.style.env).ok()?, ty));
                let (value, ty) = [Type::Int4, Type::Int8, Type::Numeric].into_iter().find_map(read)?;
                self.constant(value, ty)
            }
            ast::Value::Boolean(truth) => self.constant((*truth).into(), Type::Bool),
            ast::Value::Null => self.constant(Value::Null, Type::Unknown),
            ast::Value::SingleQuotedByteStringLiteral(digits) => bits(format!("b{digits}"))?,
            ast::Value::HexStringLiteral(digits) => bits(format!("x{digits}"))?,
            string => self.constant(string.clone().into_string()?.into(), Type::Unknown),
        })
    }

    /// With its type, unless it would be read as that type anyway.
    fn constant(&self, value: Value, ty: Type) -> Spelt {
        let (mut text, is_plain) = self.bare(&value, ty);
        if !is_plain && ty != Type::Unknown {
            text += &format!("::{}", self.type_name(ty, Typmod::NONE));
        }
        Spelt { constant: Some(value), ..Spelt::new(text, ty, Shape::Atom) }
    }

    /// A constant without its type, and whether it needs none.
    fn bare(&self, value: &Value, ty: Type) -> (String, bool) {
        if value.is_null() {
            return ("NULL".into(), false);
        }
        let text = if ty == Type::Unknown { value.text().into() } else { ty.to_text(value, self.style.env) };
        let is_unsigned = text.starts_with(|first: char| first.is_ascii_digit());
        match ty {
            Type::Bool => (value.bool().to_string(), true),
            Type::Int4 if is_unsigned => (text, true),
            Type::Numeric if is_unsigned && text.contains('.') => (text, true),
            _ => (format!("'{}'", text.replace('\'', "''")), false),
        }
    }

    fn coerce(&self, value: Spelt, ty: Type) -> Option<Spelt> {
        if value.ty == ty && !value.is_of_domain { Some(value) } else { self.cast(value, ty, Typmod::NONE) }
    }

    fn cast(&self, mut value: Spelt, ty: Type, typmod: Typmod) -> Option<Spelt> {
        if value.ty == Type::Unknown {
            // A definition's strings are read in UTC, and shown in the session's zone.
            value = match value.constant? {
                Value::Null => self.constant(Value::Null, ty),
                text if let Type::Composite(_) = ty => {
                    self.constant(self.style.names?.catalog.read_composite(ty, text.text()).ok()?, ty)
                }
                text => self.constant(ty.parse_text(text.text(), &Env::default()).ok()?, ty),
            };
        }
        if (value.ty, value.typmod) == (ty, typmod) && !value.is_of_domain {
            return Some(value);
        }
        let operand = match &value.constant {
            Some(constant) if value.ty == ty => self.bare(constant, ty).0,
            _ if self.style.pretty => self.operand(&value, &[]),
            _ => format!("({})", value.text),
        };
        // PostgreSQL brackets a cast that goes through text as it would its operand.
        let is_textual = [ty, value.ty].iter().any(|ty| ty.category() == Category::String);
        let is_function =
            typmod != Typmod::NONE || !is_textual || matches!(value.ty, Type::Bpchar | Type::Bool);
        let shape = if is_function || matches!(value.shape, Shape::Atom | Shape::Call) {
            Shape::Atom
        } else {
            Shape::Loose
        };
        Some(Spelt { typmod, ..Spelt::new(format!("{operand}::{}", self.type_name(ty, typmod)), ty, shape) })
    }

    /// Gives the branches of a CASE, the members of an array or the like one type.
    fn unify(&self, values: Vec<Spelt>) -> Option<Vec<Spelt>> {
        let ty = values::common_type("", &values.iter().map(|value| value.ty).collect::<Vec<_>>()).ok()?;
        values.into_iter().map(|value| self.coerce(value, ty)).collect()
    }

    /// The plain form brackets each operator.
    fn compound(&self, text: String, ty: Type, shape: Shape) -> Spelt {
        Spelt::new(if self.style.pretty { text } else { format!("({text})") }, ty, shape)
    }

    /// The pretty form brackets an operand, unless it has one of the shapes that bind `tighter`.
    fn operand(&self, value: &Spelt, tighter: &[Shape]) -> String {
        let is_safe = matches!(value.shape, Shape::Atom | Shape::Call) || tighter.contains(&value.shape);
        if self.style.pretty && !is_safe { format!("({})", value.text) } else { value.text.clone() }
    }

    fn prefix(&mut self, operator: &UnaryOperator, operand: &Expr) -> Option<Spelt> {
        match (operator, syntax::unparenthesized(operand)) {
            (UnaryOperator::Not, _) => self.typed(operand, Type::Bool).map(|operand| self.not(&operand)),
            (UnaryOperator::Minus, Expr::Value(value)) if matches!(value.value, ast::Value::Number(..)) => {
                self.literal(&value.value, "-")
            }
            // The parser ranks these otherwise than PostgreSQL does.
            (_, Expr::UnaryOp { .. } | Expr::BinaryOp { op: BinaryOperator::PGExp, .. }) => None,
            _ => {
                let operand = self.expression(operand)?;
                let function = values::operator(&operator.to_string(), None, operand.ty).ok()?;
                let operand = self.operand(&self.coerce(operand, function.args[0])?, &[]);
                Some(self.compound(format!("{operator} {operand}"), function.result, Shape::Operator))
            }
        }
    }

    fn not(&self, operand: &Spelt) -> Spelt {
        self.compound(format!("NOT {}", self.operand(operand, &[Shape::Operator])), Type::Bool, Shape::Not)
    }

    fn connective(&mut self, operator: &BinaryOperator, mut expr: &Expr) -> Option<Spelt> {
        let mut operands = Vec::new();
        while let Expr::BinaryOp { left, op, right } = syntax::unparenthesized(expr)
            && op == operator
        {
            operands.push(self.typed(right, Type::Bool)?);
            expr = left;
        }
        operands.push(self.typed(expr, Type::Bool)?);
        operands.reverse();
        Some(self.connect(if *operator == BinaryOperator::And { Shape::And } else { Shape::Or }, &operands))
    }

    fn connect(&self, shape: Shape, operands: &[Spelt]) -> Spelt {
        let tighter = [Shape::Operator, Shape::Not, Shape::And, shape];
        let operands: Vec<_> = operands.iter().map(|operand| self.operand(operand, &tighter)).collect();
        self.compound(operands.join(if shape == Shape::And { " AND " } else { " OR " }), Type::Bool, shape)
    }

    fn infix(&mut self, left: &Expr, name: &str, right: &Expr) -> Option<Spelt> {
        let (left, right) = (self.expression(left)?, self.expression(right)?);
        self.operator(left, name, right)
    }

    /// The types that an operator takes, and the one that it gives.
    fn signature(left: Type, name: &str, right: Type) -> Option<[Type; 3]> {
        let function = values::operator(name, Some(left), right).ok()?;
        // PostgreSQL compares dates with timestamps as they are, where we cast one of them.
        let as_they_are = function.result == Type::Bool
            && left.category() == Category::DateTime
            && is_one_family(left, right);
        Some(if as_they_are {
            [left, right, Type::Bool]
        } else {
            [function.args[0], function.args[1], function.result]
        })
    }

    fn operator(&self, left: Spelt, name: &str, right: Spelt) -> Option<Spelt> {
        let [left_type, right_type, result] = Self::signature(left.ty, name, right.ty)?;
        let (shape, on_left, on_right): (_, &[_], &[_]) = match name {
            "+" | "-" => (Shape::Sum, &[Shape::Sum, Shape::Product], &[Shape::Product]),
            "*" | "/" | "%" => (Shape::Product, &[Shape::Product], &[]),
            _ => (Shape::Operator, &[], &[]),
        };
        let left = self.operand(&self.coerce(left, left_type)?, on_left);
        let right = self.operand(&self.coerce(right, right_type)?, on_right);
        Some(self.compound(format!("{left} {} {right}", self.operator_name(name, left_type)), result, shape))
    }

    fn test(&mut self, operand: &Expr, what: &str) -> Option<Spelt> {
        let operand =
            if what.ends_with("NULL") { self.expression(operand)? } else { self.typed(operand, Type::Bool)? };
        Some(self.compound(format!("{} IS {what}", self.operand(&operand, &[])), Type::Bool, Shape::Operator))
    }

    fn distinct(&mut self, left: &Expr, right: &Expr) -> Option<Spelt> {
        let [left, right] = self.compared(left, right)?.map(|operand| self.operand(&operand, &[]));
        // PostgreSQL makes IS NOT NULL of a comparison with NULL.
        let is_plain = ![&left, &right].iter().any(|operand| operand.starts_with("NULL::"));
        is_plain
            .then(|| self.compound(format!("{left} IS DISTINCT FROM {right}"), Type::Bool, Shape::Operator))
    }

    fn compared(&mut self, left: &Expr, right: &Expr) -> Option<[Spelt; 2]> {
        let (left, right) = (self.expression(left)?, self.expression(right)?);
        let [left_type, right_type, _] = Self::signature(left.ty, "=", right.ty)?;
        Some([self.coerce(left, left_type)?, self.coerce(right, right_type)?])
    }

    /// A list of constants becomes an array.
    fn membership(&mut self, subject: &Expr, members: &[Expr], negated: bool) -> Option<Spelt> {
        let (name, quantifier) = if negated { ("<>", "ALL") } else { ("=", "ANY") };
        if let [only] = members {
            return self.infix(subject, name, only);
        }
        let subject = self.expression(subject)?;
        let members = Speller { columns: &|_| None, scope: None, ..*self }.expressions(members)?;
        let members = self.unify([vec![subject.clone()], members].concat())?;
        let array =
            Spelt::new(format!("ARRAY[{}]", list(&members[1..])), members[0].ty.array()?, Shape::Atom);
        self.quantified(subject, name, quantifier, array, false)
    }

    fn against_array(
        &mut self,
        left: &Expr,
        operator: &BinaryOperator,
        quantifier: &str,
        array: &Expr,
    ) -> Option<Spelt> {
        let mut uncast = array;
        while let Expr::Cast { expr, .. } | Expr::Nested(expr) = uncast {
            uncast = expr;
        }
        let (left, array) = (self.expression(left)?, self.expression(array)?);
        self.quantified(left, &bare_name(operator), quantifier, array, matches!(uncast, Expr::Subquery(_)))
    }

    fn quantified(
        &self,
        left: Spelt,
        name: &str,
        quantifier: &str,
        array: Spelt,
        is_subquery: bool,
    ) -> Option<Spelt> {
        let [left_type, element, _] = Self::signature(left.ty, name, array.ty.element().unwrap_or(array.ty))?;
        let left = self.operand(&self.coerce(left, left_type)?, &[]);
        let value = self.coerce(array, element.array()?)?;
        let mut array = self.operand(&value, &[]);
        // Without a cast, even one that does nothing, it would be read as rows and not as one array.
        if is_subquery && value.shape == Shape::Operator {
            array += &format!("::{}", self.type_name(value.ty, value.typmod));
        }
        Some(self.compound(
            format!("{left} {} {quantifier} ({array})", self.operator_name(name, left_type)),
            Type::Bool,
            Shape::Loose,
        ))
    }
}
