//! A view's query in PostgreSQL's spelling: its clauses, and the queries inside it.
//!
//! Text is laid out as if it stood at the margin, and whoever takes it in [indents](super::indented) it.

use sqlparser::ast::{
    self, CteAsMaterialized, Distinct, Expr, GroupByExpr, LimitClause, OrderByKind, OrderBySort, SelectItem,
    SelectItemQualifiedWildcardKind, SetExpr, SetQuantifier,
};
use values::{Category, Type, Typmod, quote_identifier as quote};

use super::{
    MAX_DEPTH, Shape, Speller, Spelt, Style,
    from::{Field, Scope},
    indented,
};
use crate::{
    bind::{Binder, column_name},
    catalog::{STORED_PATH, View},
    sqlite::context::Context,
    syntax,
    system::describe::direction,
};

pub const INDENT: usize = 8;
const QUERY_DEPTH: usize = 4;

pub fn view(context: &Context, pretty: bool, view: &View) -> Option<String> {
    let style = Style { pretty, env: &context.env, names: Some(context) };
    let names: Vec<_> = view.columns.iter().map(|column| column.name.clone()).collect();
    let query = syntax::query(&view.query).ok()?;
    let labels = if names.is_empty() { Labels::Own } else { Labels::Given(&names) };
    let text = Scope::outermost(style, view).query(&query, labels)?.text(style)?.0;

    // A dump is made of this text, so it must be seen to read the same columns as the view does.
    let uses = |query: &ast::Query, sources, path| {
        let mut binder = Binder::for_definition(&context.catalog, true).checking_view();
        (binder.view_sources, binder.path) = (sources, std::borrow::Cow::Borrowed(path));
        binder.subquery(query).ok()?;
        // The spelling names the types that a literal only implied.
        binder
            .used
            .retain(|part| context.catalog.object(part.relation).is_none_or(|it| it.as_type().is_none()));
        binder.used.sort_by_key(|part| (part.relation, part.column));
        binder.used.dedup();
        Some(binder.used)
    };
    let again = syntax::query(&text).ok().and_then(|again| uses(&again, &[], context.visible_schemas()));
    // A stored definition cannot be read by any other path, nor with the database's name for a schema's.
    let can_be_read = context.naming.sees_schemas && [&[], STORED_PATH].contains(&context.visible_schemas());
    again.map_or(!can_be_read, |again| Some(again) == uses(&query, &view.sources, &[])).then(|| text + ";")
}

/// The WHERE of a policy's stored query. Its table's columns are qualified only inside subqueries.
pub fn policy(context: &Context, pretty: bool, stored: &View) -> Option<String> {
    view(context, pretty, stored)?;
    let style = Style { pretty, env: &context.env, names: Some(context) };
    let SetExpr::Select(select) = *syntax::query(&stored.query).ok()?.body else { return None };
    let mut scope = Scope::outermost(style, stored);
    scope.reserve_names(&select.from)?;
    scope.from(&select.from)?;
    let columns = |parts: &[ast::Ident]| {
        Some(Spelt { text: quote(&syntax::name(parts.last()?)), ..scope.column(parts)? })
    };
    let mut speller = Speller { style, columns: &columns, scope: Some(&scope), depth: 0 };
    Some(speller.typed(select.selection.as_ref()?, Type::Bool)?.text)
}

/// What the outputs of a query are called.
#[derive(Clone, Copy)]
pub enum Labels<'a> {
    Given(&'a [String]),
    /// The same, in a later arm of a UNION, where `?column?` is left out.
    GivenUnseen(&'a [String]),
    /// As they were written, where the query around it can see them.
    Own,
    /// As they were written, where it cannot, and `?column?` is left out.
    Unseen,
}

/// A query whose select list is not yet text, since a UNION may still give its literals their types.
#[derive(Default)]
pub struct Spelled {
    before: String,
    pub outputs: Vec<Output>,
    /// False if `before` has all of the text, and the outputs only say what its columns are.
    is_listed: bool,
    after: String,
}

#[derive(Clone)]
pub struct Output {
    pub field: Field,
    /// What follows it in the list.
    label: String,
    /// Whether it has brackets as a key in GROUP BY or ORDER BY.
    is_bracketed: bool,
}

fn plain_speller(style: Style) -> Speller {
    Speller { style, columns: &|_| None, scope: None, depth: 0 }
}

impl Spelled {
    /// The text, and its columns.
    pub fn text(self, style: Style) -> Option<(String, Vec<Field>)> {
        let (mut text, mut fields) = (self.before, Vec::new());
        for (at, Output { mut field, label, .. }) in self.outputs.into_iter().enumerate() {
            if field.value.ty == Type::Unknown {
                field.value = plain_speller(style).coerce(field.value, Type::Text)?;
            }
            if self.is_listed {
                text += match (at, field.value.text.starts_with('\n')) {
                    (0, true) => "",
                    (0, false) => " ",
                    (_, true) => ",",
                    (_, false) => ",\n    ",
                };
                text += &(indented(&field.value.text, INDENT) + &label);
            }
            fields.push(field);
        }
        Some((indented(&(text + &self.after), 0), fields))
    }
}

/// On lines of its own, between brackets.
fn block(text: &str) -> String {
    format!("({}\n)", indented(&format!("\n{text}"), INDENT))
}

impl Scope<'_> {
    pub fn query(&self, query: &ast::Query, labels: Labels) -> Option<Spelled> {
        let mut scope = self.inner(QUERY_DEPTH);
        (scope.depth <= MAX_DEPTH && query.locks.is_empty() && account::spend(100).is_ok()).then_some(())?;
        if let SetExpr::Select(select) = &*query.body {
            scope.reserve_names(&select.from)?;
        }
        let with = query.with.as_ref().map_or(Some(String::new()), |with| scope.with(with))?;
        let order = match query.order_by.as_ref().map(|order| &order.kind) {
            None => &[][..],
            Some(OrderByKind::Expressions(keys)) => keys,
            Some(_) => return None,
        };
        let mut spelled = match &*query.body {
            SetExpr::Select(select) => scope.select(select, order, labels)?,
            body => {
                let mut spelled = scope.body(body, labels)?;
                let is_simple = with.is_empty()
                    && order.is_empty()
                    && query.limit_clause.is_none()
                    && query.fetch.is_none();
                // The brackets of `(SELECT ...) LIMIT 1` would have to be taken off.
                (is_simple || !matches!(body, SetExpr::Query(_))).then_some(())?;
                let number = |key: &ast::OrderByExpr| {
                    Some(format!("{}{}", output_at(&key.expr, &spelled.outputs, true)? + 1, order_of(key)?))
                };
                spelled.after += &clause("\n  ORDER BY ", order.iter().map(number).collect::<Option<_>>()?);
                spelled
            }
        };
        spelled.before.insert_str(0, &with);
        spelled.after += &scope.limits(query)?;
        Some(spelled)
    }

    fn with(&mut self, with: &ast::With) -> Option<String> {
        let mut members = Vec::new();
        for ast::Cte { alias, query, materialized, .. } in &with.cte_tables {
            let name = syntax::name(&alias.name);
            if let (true, SetExpr::SetOperation { left, .. }) = (with.recursive, &*query.body) {
                let (_, fields) = self.body(left, Labels::Own)?.text(self.style)?;
                self.declare(&name, fields, alias);
            }
            let (text, fields) = self.query(query, Labels::Own)?.text(self.style)?;
            self.declare(&name, fields, alias);
            let columns: Vec<_> =
                alias.columns.iter().map(|column| quote(&syntax::name(&column.name))).collect();
            let columns =
                if columns.is_empty() { String::new() } else { format!("({})", columns.join(", ")) };
            let kept = match materialized {
                None => "",
                Some(CteAsMaterialized::Materialized) => "MATERIALIZED ",
                Some(CteAsMaterialized::NotMaterialized) => "NOT MATERIALIZED ",
            };
            members.push(format!(
                "{}{columns} AS {kept}{}",
                quote(&name),
                indented(&format!("(\n{text}\n)"), INDENT)
            ));
        }
        Some(format!(" WITH {}{}\n", if with.recursive { "RECURSIVE " } else { "" }, members.join(", ")))
    }

    fn body(&self, body: &SetExpr, labels: Labels) -> Option<Spelled> {
        match body {
            SetExpr::Query(query) => self.query(query, labels),
            SetExpr::Select(select) => {
                let mut scope = self.inner(1);
                scope.reserve_names(&select.from)?;
                scope.select(select, &[], labels)
            }
            SetExpr::Values(values) => self.values(values),
            SetExpr::SetOperation { .. } if self.depth <= MAX_DEPTH => self.inner(1).combined(body, labels),
            _ => None,
        }
    }

    fn combined(&self, body: &SetExpr, labels: Labels) -> Option<Spelled> {
        let SetExpr::SetOperation { left, op, set_quantifier, right } = body else { return None };
        let operator = |op, quantifier: &_| {
            format!("{op}{}", if *quantifier == SetQuantifier::All { " ALL" } else { "" })
        };
        let name = operator(op, set_quantifier);
        let later_labels = match labels {
            Labels::Given(names) | Labels::GivenUnseen(names) => Labels::GivenUnseen(names),
            Labels::Own | Labels::Unseen => Labels::Unseen,
        };
        let mut arms = [self.body(left, labels)?, self.body(right, later_labels)?];
        let mut outputs = arms[0].outputs.clone();
        for (at, output) in outputs.iter_mut().enumerate() {
            let [one, other] =
                [arms[0].outputs.get(at)?, arms[1].outputs.get(at)?].map(|it| it.field.value.clone());
            let ty = values::common_type("", &[one.ty, other.ty]).ok()?;
            let typmod =
                if (one.ty, one.typmod) == (other.ty, other.typmod) { one.typmod } else { Typmod::NONE };
            (!one.is_of_domain && !other.is_of_domain).then_some(())?;
            output.field.value = Spelt { typmod, ..Spelt::new(String::new(), ty, Shape::Atom) };
            for literal in arms
                .iter_mut()
                .map(|arm| &mut arm.outputs[at].field.value)
                .filter(|it| it.ty == Type::Unknown)
            {
                *literal = plain_speller(self.style).coerce(literal.clone(), ty)?;
            }
        }
        let mut texts = Vec::new();
        for (arm, (written, is_right)) in arms.into_iter().zip([(left, false), (right, true)]) {
            let text = arm.text(self.style)?.0;
            texts.push(match without_brackets(written) {
                SetExpr::Query(_) => (format!("({text})"), false),
                SetExpr::SetOperation { op, set_quantifier, .. }
                    if is_right || operator(op, set_quantifier) != name =>
                {
                    (block(&text), true)
                }
                _ => (text, false),
            });
        }
        let gap = |is_block| if is_block { " " } else { "\n" };
        let before = format!("{}{}{name}{}{}", texts[0].0, gap(texts[0].1), gap(texts[1].1), texts[1].0);
        Some(Spelled { before, outputs, ..Spelled::default() })
    }

    /// Only a literal shows the type that its column gives it.
    fn values(&self, values: &ast::Values) -> Option<Spelled> {
        self.spelling(|speller| {
            let mut rows =
                values.rows.iter().map(|row| speller.expressions(row.iter())).collect::<Option<Vec<_>>>()?;
            let mut outputs = Vec::new();
            for at in 0..rows.first()?.len() {
                let ty =
                    values::common_type("", &rows.iter().map(|row| row[at].ty).collect::<Vec<_>>()).ok()?;
                for literal in rows.iter_mut().map(|row| &mut row[at]).filter(|it| it.ty == Type::Unknown) {
                    *literal = speller.coerce(literal.clone(), ty)?;
                }
                let field = Field {
                    name: format!("column{}", at + 1),
                    value: Spelt::new(String::new(), ty, Shape::Atom),
                };
                outputs.push(Output { field, label: String::new(), is_bracketed: false });
            }
            let row =
                |row: &Vec<Spelt>| format!("({})", Vec::from_iter(row.iter().map(|it| &*it.text)).join(","));
            let before = indented(&clause(" VALUES ", rows.iter().map(row).collect()), INDENT);
            Some(Spelled { before, outputs, ..Spelled::default() })
        })
    }

    fn select(
        &mut self,
        select: &ast::Select,
        order: &[ast::OrderByExpr],
        labels: Labels,
    ) -> Option<Spelled> {
        let mut after = self.from(&select.from)?;
        self.windows = select.named_window.iter().map(|window| window.1.to_string()).collect();
        let mut outputs = self.outputs(&select.projection, labels)?;
        let GroupByExpr::Expressions(group, _) = &select.group_by else { return None };
        let before = self.spelling(|speller| {
            for output in outputs
                .iter_mut()
                .filter(|it| it.field.value.ty == Type::Unknown && select.distinct.is_some())
            {
                output.field.value = speller.coerce(output.field.value.clone(), Type::Text)?;
            }
            let mut key = |key: &Expr, prefers_outputs| {
                let named = output_at(key, &outputs, prefers_outputs || speller.expression(key).is_none());
                let Some(Output { field, is_bracketed, .. }) = named.map(|at| &outputs[at]) else {
                    return speller.key(key);
                };
                let text = &field.value.text;
                field
                    .value
                    .constant
                    .is_none()
                    .then(|| if *is_bracketed { format!("({text})") } else { text.clone() })
            };
            let group: Vec<_> = group.iter().map(|it| key(it, false)).collect::<Option<_>>()?;
            let order: Vec<_> =
                order.iter().map(|it| Some(key(&it.expr, true)? + order_of(it)?)).collect::<Option<_>>()?;
            let distinct = match &select.distinct {
                None | Some(Distinct::All) => String::new(),
                Some(Distinct::Distinct) => " DISTINCT".into(),
                Some(Distinct::On(keys)) => {
                    clause(" DISTINCT ON (", keys.iter().map(|it| key(it, true)).collect::<Option<_>>()?)
                        + ")"
                }
            };
            let mut condition = |it: &Option<Expr>| {
                it.iter().map(|it| Some(speller.typed(it, Type::Bool)?.text)).collect::<Option<_>>()
            };
            let (filter, having) = (condition(&select.selection)?, condition(&select.having)?);
            let window = |ast::NamedWindowDefinition(name, definition): &_| match definition {
                ast::NamedWindowExpr::WindowSpec(window) => {
                    Some(format!("{} AS {}", quote(&syntax::name(name)), speller.window(window)?))
                }
                ast::NamedWindowExpr::NamedWindow(_) => None,
            };
            let windows = select.named_window.iter().map(window).collect::<Option<_>>()?;
            after += &clause("\n  WHERE ", filter);
            after += &clause("\n  GROUP BY ", group);
            after += &clause("\n HAVING ", having);
            after += &clause("\n  WINDOW ", windows);
            after += &clause("\n  ORDER BY ", order);
            Some(format!(" SELECT{distinct}"))
        })?;
        Some(Spelled { before, outputs, is_listed: true, after })
    }

    fn outputs(&self, items: &[SelectItem], labels: Labels) -> Option<Vec<Output>> {
        // Each with the name that it has without a label, and whether it has brackets as a key.
        let mut written: Vec<(Field, Option<String>, bool)> = Vec::new();
        for item in items {
            let (expr, name) = match item {
                SelectItem::UnnamedExpr(expr) => (expr, crate::bind::written_name(expr).ok()?),
                SelectItem::ExprWithAlias { expr, alias } => (expr, syntax::name(alias)),
                star => {
                    let fields = match star {
                        SelectItem::QualifiedWildcard(
                            SelectItemQualifiedWildcardKind::ObjectName(name),
                            _,
                        ) => self.fields_of(&syntax::object_name(name).ok()?)?,
                        _ => &self.visible,
                    };
                    written
                        .extend(fields.iter().map(|field| (field.clone(), Some(field.name.clone()), false)));
                    continue;
                }
            };
            let (value, is_bracketed) =
                self.spelling(|speller| Some((speller.expression(expr)?, speller.is_bracketed(expr)?)))?;
            let bare = match labels {
                _ if is_column(expr) && value.shape == Shape::Atom => {
                    Some(column_name(expr)).filter(|name| value.text.ends_with(&format!(".{}", quote(name))))
                }
                Labels::Unseen | Labels::GivenUnseen(_) => Some("?column?".into()),
                Labels::Given(_) | Labels::Own => None,
            };
            written.push((Field { name, value }, bare, is_bracketed));
        }
        let output = |(at, (field, bare, is_bracketed)): (usize, (Field, Option<String>, bool))| {
            let name = match labels {
                Labels::Given(names) | Labels::GivenUnseen(names) => names.get(at)?,
                Labels::Own | Labels::Unseen => &field.name,
            };
            let label =
                if bare.as_ref() == Some(name) { String::new() } else { format!(" AS {}", quote(name)) };
            Some(Output { field, label, is_bracketed })
        };
        written.into_iter().enumerate().map(output).collect()
    }

    fn limits(&self, query: &ast::Query) -> Option<String> {
        let (mut limit, offset) = match &query.limit_clause {
            None => (None, None),
            Some(LimitClause::LimitOffset { limit, offset, .. }) => {
                (limit.as_ref(), offset.as_ref().map(|it| &it.value))
            }
            Some(_) => return None,
        };
        if let Some(fetch) = &query.fetch {
            limit = Some(fetch.quantity.as_ref().filter(|_| !fetch.with_ties)?);
        }
        let count = |count: Option<&Expr>| {
            let spell =
                |count| self.spelling(|speller| speller.expression(count).filter(|it| it.ty.is_integer()));
            count.into_iter().map(|count| Some(spell(count)?.text)).collect::<Option<_>>()
        };
        let is_all = matches!(limit, Some(Expr::Value(it)) if it.value == ast::Value::Null);
        let limit = if is_all { vec!["ALL".into()] } else { count(limit)? };
        Some(clause("\n OFFSET ", count(offset)?) + &clause("\n LIMIT ", limit))
    }
}

/// Nothing, if the list is empty.
pub fn clause(words: &str, list: Vec<String>) -> String {
    if list.is_empty() { String::new() } else { words.to_owned() + &indented(&list.join(", "), INDENT) }
}

/// Brackets matter only around a query that has clauses of its own.
fn without_brackets(mut body: &SetExpr) -> &SetExpr {
    while let SetExpr::Query(query) = body
        && (query.with.is_none()
            && query.order_by.is_none()
            && query.limit_clause.is_none()
            && query.fetch.is_none())
    {
        body = &query.body;
    }
    body
}

fn is_column(expr: &Expr) -> bool {
    matches!(syntax::unparenthesized(expr), Expr::Identifier(_) | Expr::CompoundIdentifier(_))
}

/// The output that a key stands for, by its number or perhaps `by_name`.
fn output_at(key: &Expr, outputs: &[Output], by_name: bool) -> Option<usize> {
    match syntax::unparenthesized(key) {
        Expr::Value(number) => {
            number.to_string().parse::<usize>().ok()?.checked_sub(1).filter(|&at| at < outputs.len())
        }
        Expr::Identifier(name) if by_name => {
            outputs.iter().position(|output| output.field.name == syntax::name(name))
        }
        _ => None,
    }
}

pub fn order_of(key: &ast::OrderByExpr) -> Option<&'static str> {
    let descending = match key.options.sort {
        None | Some(OrderBySort::Asc) => false,
        Some(OrderBySort::Desc) => true,
        Some(_) => return None,
    };
    Some(direction(descending, key.options.nulls_first.unwrap_or(descending)))
}

impl Speller<'_> {
    /// A key to group or sort by.
    pub(super) fn key(&mut self, key: &Expr) -> Option<String> {
        let value = self.expression(key).filter(|value| value.constant.is_none())?;
        Some(if self.is_bracketed(key)? { format!("({})", value.text) } else { value.text })
    }

    /// As a key, whatever is a call to PostgreSQL has brackets. In the pretty form, so has all but a column.
    fn is_bracketed(&mut self, key: &Expr) -> Option<bool> {
        const NO_CALLS: [&str; 4] = ["coalesce", "greatest", "least", "nullif"];
        Some(match syntax::unparenthesized(key) {
            key if is_column(key) => false,
            Expr::Cast { expr, .. } => {
                let (from, to) = (self.expression(expr)?, self.expression(key)?);
                let is_textual = [from.ty, to.ty].iter().any(|ty| ty.category() == Category::String);
                let is_call =
                    to.typmod != Typmod::NONE || !is_textual || matches!(from.ty, Type::Bpchar | Type::Bool);
                from.text != to.text && (self.style.pretty || is_call)
                    || from.text == to.text && self.is_bracketed(expr)?
            }
            _ if self.style.pretty => true,
            Expr::Function(call) => {
                matches!(call.args, ast::FunctionArguments::List(_))
                    && !NO_CALLS.contains(&&*column_name(key))
            }
            key => crate::bind::special_name(key).is_some(),
        })
    }

    /// A query inside an expression, without its brackets, and the type of its first column.
    pub(super) fn subquery(&mut self, query: &ast::Query) -> Option<(String, Option<Spelt>)> {
        let (text, fields) = self.scope?.inner(self.depth).query(query, Labels::Unseen)?.text(self.style)?;
        Some((text, fields.into_iter().next().map(|field| field.value)))
    }

    pub(super) fn scalar_subquery(&mut self, query: &ast::Query) -> Option<Spelt> {
        let (text, value) = self.subquery(query)?;
        Some(Spelt { text: format!("({text})"), shape: Shape::Operator, constant: None, ..value? })
    }

    pub(super) fn exists(&mut self, query: &ast::Query) -> Option<Spelt> {
        Some(Spelt::new(format!("(EXISTS ({}))", self.subquery(query)?.0), Type::Bool, Shape::Operator))
    }

    pub(super) fn against_subquery(
        &mut self,
        left: &Expr,
        name: &str,
        quantifier: &str,
        query: &ast::Query,
    ) -> Option<Spelt> {
        let (left, (text, right)) = (self.expression(left)?, self.subquery(query)?);
        let [left_type, ..] = Self::signature(left.ty, name, right?.ty)?;
        let name = &*self.operator_name(name, left_type);
        let test =
            if (name, quantifier) == ("=", "ANY") { "IN".into() } else { format!("{name} {quantifier}") };
        let left = self.coerce(left, left_type)?.text;
        Some(Spelt::new(format!("({left} {test} ({text}))"), Type::Bool, Shape::Operator))
    }
}
