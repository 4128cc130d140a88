//! The FROM clause of a view's query, and what its names stand for.
//!
//! PostgreSQL qualifies every column, so it gives each relation a name that no query around it uses.

use sqlparser::ast::{
    self, Expr, Ident, JoinConstraint, JoinOperator, TableAlias, TableFactor, TableWithJoins,
};
use values::{Type, quote_identifier as quote};

use super::{
    Shape, Speller, Spelt, Style, indented, list,
    view::{INDENT, Labels},
};
use crate::{
    bind::plain_arguments,
    catalog::{Name, Relation, View},
    syntax,
};

#[derive(Clone)]
pub struct Field {
    pub name: String,
    pub value: Spelt,
}

/// One level of a query.
pub struct Scope<'a> {
    pub style: Style<'a>,
    pub depth: usize,
    view: &'a View,
    outer: Option<&'a Scope<'a>>,
    members: Vec<(String, Vec<Field>)>,
    /// What the entries of FROM will be called, in the order in which they are written.
    names: Vec<String>,
    /// Those that have been spelt, under the names that the query's author knew them by.
    entries: Vec<(Name, Vec<Field>)>,
    /// For unqualified names and `*`.
    pub visible: Vec<Field>,
    /// The only column of a function also goes by the name of its entry.
    wholes: Vec<Field>,
    /// The definitions in its WINDOW clause.
    pub windows: Vec<String>,
    /// The names in the USING of each join that the entry at hand is in.
    using: Vec<Vec<String>>,
}

/// The entries of a FROM clause that are not joins.
pub fn leaves<'q>(entry: &'q TableWithJoins, found: &mut Vec<&'q TableFactor>) {
    for factor in [&entry.relation].into_iter().chain(entry.joins.iter().map(|join| &join.relation)) {
        match factor {
            TableFactor::NestedJoin { table_with_joins, alias: None } => leaves(table_with_joins, found),
            other => found.push(other),
        }
    }
}

/// The name that is written in an entry, and its alias.
pub fn written(factor: &TableFactor) -> Option<(Name, Option<&TableAlias>)> {
    Some(match factor {
        TableFactor::Table { name, alias, .. } | TableFactor::Function { name, alias, .. } => {
            (syntax::object_name(name).ok()?, alias.as_ref())
        }
        TableFactor::UNNEST { alias, .. } => (Name::plain("unnest"), alias.as_ref()),
        TableFactor::Derived { alias, .. } => (Name::plain(""), alias.as_ref()),
        _ => return None,
    })
}

fn kind_of(operator: &JoinOperator) -> Option<(&'static str, &JoinConstraint)> {
    use JoinOperator::*;
    Some(match operator {
        Join(on) | Inner(on) => ("", on),
        CrossJoin(on) => ("CROSS ", on),
        Left(on) | LeftOuter(on) => ("LEFT ", on),
        Right(on) | RightOuter(on) => ("RIGHT ", on),
        FullOuter(on) => ("FULL ", on),
        _ => return None,
    })
}

fn rename(fields: &mut [Field], alias: Option<&TableAlias>) {
    let columns = alias.iter().flat_map(|alias| &alias.columns);
    fields.iter_mut().zip(columns).for_each(|(field, column)| field.name = syntax::name(&column.name));
}

impl<'a> Scope<'a> {
    pub fn outermost(style: Style<'a>, view: &'a View) -> Self {
        let (members, names, entries, visible, wholes, windows, using) = Default::default();
        Self { style, depth: 0, view, outer: None, members, names, entries, visible, wholes, windows, using }
    }

    pub fn inner(&self, levels: usize) -> Scope<'_> {
        Scope { depth: self.depth + levels, outer: Some(self), ..Scope::outermost(self.style, self.view) }
    }

    fn outward(&self) -> impl Iterator<Item = &Scope<'_>> {
        std::iter::successors(Some(self), |scope| scope.outer)
    }

    pub(super) fn spelling<T>(&self, spell: impl FnOnce(&mut Speller) -> T) -> T {
        let columns = |parts: &[Ident]| self.column(parts);
        spell(&mut Speller { style: self.style, columns: &columns, scope: Some(self), depth: self.depth })
    }

    pub(super) fn column(&self, parts: &[Ident]) -> Option<Spelt> {
        let (name, qualifier) =
            parts.split_last().map(|(name, qualifier)| (syntax::name(name), qualifier))?;
        let find = |fields: &[Field]| {
            fields.iter().find(|field| field.name == name).map(|field| field.value.clone())
        };
        match qualifier {
            [] => (self.outward().find_map(|scope| find(&scope.visible)))
                .or_else(|| self.outward().find_map(|scope| find(&scope.wholes))),
            [schema @ .., table] => {
                find(self.fields_of(&Name {
                    schema: schema.last().map(syntax::name),
                    name: syntax::name(table),
                })?)
            }
        }
    }

    pub fn fields_of(&self, name: &Name) -> Option<&Vec<Field>> {
        let namesakes =
            || self.outward().flat_map(|scope| &scope.entries).filter(|(own, _)| own.name == name.name);
        // No entry has that schema if its table has been moved since.
        let exact = namesakes().find(|(own, _)| name.schema.is_none() || own.schema == name.schema);
        exact.or_else(|| namesakes().find(|(own, _)| own.schema.is_some())).map(|(_, fields)| fields)
    }

    /// Adds a member of a WITH.
    pub fn declare(&mut self, name: &str, mut fields: Vec<Field>, alias: &TableAlias) {
        rename(&mut fields, Some(alias));
        self.members.insert(0, (name.into(), fields));
    }

    fn member(&self, name: &Name) -> Option<&Vec<Field>> {
        let mut members = self.outward().flat_map(|scope| &scope.members);
        members.find(|(own, _)| name.schema.is_none() && *own == name.name).map(|(_, fields)| fields)
    }

    /// What a name stands for if it is no member's, and how many columns that had.
    fn relation(&self, name: &Name) -> Option<(Relation<'a>, usize)> {
        let source = self.view.sources.iter().find(|source| source.written == *name)?;
        Some((self.style.names?.catalog.find_id(source.relation)?, source.width))
    }

    /// Comes before anything inside the query is spelt, which must keep clear of all these names.
    pub fn reserve_names(&mut self, from: &[TableWithJoins]) -> Option<()> {
        let mut factors = Vec::new();
        from.iter().for_each(|entry| leaves(entry, &mut factors));
        for factor in factors {
            let wanted = match written(factor)? {
                (_, Some(alias)) => syntax::name(&alias.name),
                (name, None) => {
                    self.relation(&name).map_or(name.name, |(relation, _)| relation.name().into())
                }
            };
            let is_free = |name: &String| !self.outward().any(|scope| scope.names.contains(name));
            let numbered = (1..).map(|number| format!("{wanted}_{number}"));
            let name = [wanted.clone()].into_iter().chain(numbered).find(is_free)?;
            self.names.push(Some(name).filter(|name| name.len() <= values::MAX_NAME_BYTES)?);
        }
        Some(())
    }

    pub fn from(&mut self, from: &[TableWithJoins]) -> Option<String> {
        let mut text = String::new();
        for entry in from {
            text += if text.is_empty() { "\n   FROM " } else { ",\n    " };
            text += &self.joined(entry)?;
        }
        Some(text)
    }

    fn joined(&mut self, entry: &TableWithJoins) -> Option<String> {
        let first = self.visible.len();
        let joins =
            entry.joins.iter().map(|join| kind_of(&join.join_operator)).collect::<Option<Vec<_>>>()?;
        for (_, constraint) in joins.iter().rev() {
            let columns = if let JoinConstraint::Using(columns) = constraint { &columns[..] } else { &[] };
            self.using.push(columns.iter().map(|column| syntax::local(column).ok()).collect::<Option<_>>()?);
        }
        let mut text = self.factor(&entry.relation)?;
        for (join, (kind, constraint)) in entry.joins.iter().zip(joins) {
            let middle = self.visible.len();
            let mut right = self.factor(&join.relation)?;
            let columns = self.using.pop()?;
            if self.style.pretty && matches!(join.relation, TableFactor::NestedJoin { .. }) {
                right = format!("({right})");
            }
            let condition = match constraint {
                JoinConstraint::None => String::new(),
                JoinConstraint::On(condition) => {
                    // It sees the two sides alone.
                    let earlier: Vec<_> = self.visible.drain(..first).collect();
                    let text = self.spelling(|speller| speller.typed(condition, Type::Bool))?.text;
                    self.visible.splice(..0, earlier);
                    indented(
                        &if self.style.pretty { format!(" ON {text}") } else { format!(" ON ({text})") },
                        INDENT,
                    )
                }
                JoinConstraint::Using(_) => {
                    self.merge(first, middle, kind, &columns)?;
                    format!(
                        " USING ({})",
                        Vec::from_iter(columns.iter().map(|column| quote(column))).join(", ")
                    )
                }
                _ => return None,
            };
            text = format!("{text}\n     {kind}JOIN {right}{condition}");
            if !self.style.pretty {
                text = format!("({text})");
            }
        }
        Some(text)
    }

    /// Makes one column of each pair of USING, if that is plainly one of the two.
    fn merge(&mut self, first: usize, middle: usize, kind: &str, columns: &[String]) -> Option<()> {
        let mut right = self.visible.split_off(middle);
        let (mut left, mut merged) = (self.visible.split_off(first), Vec::new());
        for name in columns {
            let take =
                |side: &mut Vec<Field>| Some(side.remove(side.iter().position(|field| field.name == *name)?));
            let (one, other) = (take(&mut left)?, take(&mut right)?);
            (kind != "FULL " && (one.value.ty, one.value.typmod) == (other.value.ty, other.value.typmod))
                .then_some(())?;
            merged.push(if kind == "RIGHT " { other } else { one });
        }
        self.visible.extend([merged, left, right].concat());
        Some(())
    }

    fn factor(&mut self, factor: &TableFactor) -> Option<String> {
        if let TableFactor::NestedJoin { table_with_joins, alias: None } = factor {
            return self.joined(table_with_joins);
        }
        let ((name, alias), called) = (written(factor)?, self.names.get(self.entries.len())?.clone());
        let mut lists_columns = alias.is_some_and(|alias| !alias.columns.is_empty());
        let (mut later, mut is_function) = (Vec::new(), false);
        let (mut text, mut fields, own_name) = match factor {
            TableFactor::Table { args: None, .. } if let Some(fields) = self.member(&name) => {
                (quote(&name.name), fields.clone(), Some(&*name.name))
            }
            TableFactor::Table { args: None, inheritance, .. } if !lists_columns => {
                let (relation, width) = self.relation(&name)?;
                let columns = relation.columns().iter().take(width).filter(|column| !column.dropped);
                later = self.renamed_later_columns(relation, width)?;
                lists_columns = !later.is_empty();
                let fields = columns.map(|column| Field {
                    name: column.name.clone(),
                    value: Spelt::column(String::new(), column),
                });
                let only = if matches!(inheritance, Some(ast::TableInheritance::Only { .. })) {
                    "ONLY "
                } else {
                    ""
                };
                (
                    format!("{only}{}", self.style.names?.visible_name(relation)),
                    fields.collect(),
                    Some(relation.name()),
                )
            }
            TableFactor::Derived { lateral, subquery, .. } => {
                let (text, fields) = self
                    .looking_left(*lateral, |scope| scope.query(subquery, Labels::Own))?
                    .text(self.style)?;
                (format!("{}({text})", if *lateral { "LATERAL " } else { "" }), fields, None)
            }
            function => {
                (lists_columns, is_function) = (true, true);
                let column = alias.map_or(name.name.clone(), |alias| syntax::name(&alias.name));
                self.function(function, &name.name, column).map(|(text, fields)| (text, fields, None))?
            }
        };
        rename(&mut fields, alias);
        // PostgreSQL would number the columns that share a name.
        (1..fields.len())
            .all(|at| fields[..at].iter().all(|earlier| earlier.name != fields[at].name))
            .then_some(())?;
        if alias.is_some() || own_name != Some(&called) || lists_columns {
            text += &format!(" {}", quote(&called));
        }
        if lists_columns {
            let names = fields.iter().map(|field| &field.name).chain(&later);
            text += &format!("({})", Vec::from_iter(names.map(|name| quote(name))).join(", "));
        }
        for Field { name, value } in &mut fields {
            *value = Spelt {
                text: format!("{}.{}", quote(&called), quote(name)),
                shape: Shape::Atom,
                constant: None,
                ..*value
            };
        }
        self.visible.extend(fields.iter().cloned());
        let known_as = match alias {
            Some(alias) => Name::plain(syntax::name(&alias.name)),
            None => {
                let relation = self.relation(&name).filter(|_| self.member(&name).is_none());
                let home = relation.and_then(|(it, _)| self.style.names?.catalog.schema_name(it.schema()));
                Name { schema: name.schema.clone().or(home.map(String::from)), name: name.name.clone() }
            }
        };
        if let (true, [only]) = (is_function, &fields[..]) {
            self.wholes.push(Field { name: known_as.name.clone(), value: only.value.clone() });
        }
        self.entries.push((known_as, fields));
        Some(indented(&text, INDENT))
    }

    /// A column that a relation has gained since the view was made must not be taken for one that a USING names.
    /// Gives all such columns' names if one has to change for that, and otherwise none.
    fn renamed_later_columns(&self, relation: Relation, width: usize) -> Option<Vec<String>> {
        let is_joined = |name: &String| self.using.iter().any(|names| names.contains(name));
        let later = || {
            relation.columns().iter().skip(width).filter(|column| !column.dropped).map(|column| &column.name)
        };
        if !later().any(is_joined) {
            return Some(Vec::new());
        }
        let is_free =
            |name: &String| !is_joined(name) && relation.columns().iter().all(|column| column.name != *name);
        let rename = |name: &String| match is_joined(name) {
            true => (1..)
                .map(|number| format!("{name}_{number}"))
                .find(is_free)
                .filter(|name| name.len() <= values::MAX_NAME_BYTES),
            false => Some(name.clone()),
        };
        later().map(rename).collect()
    }

    /// Spells something that sees the entries before it, or does not.
    fn looking_left<T>(&mut self, sees: bool, spell: impl FnOnce(&Self) -> T) -> T {
        let hidden = (!sees).then(|| (std::mem::take(&mut self.entries), std::mem::take(&mut self.visible)));
        let spelt = spell(self);
        if let Some(hidden) = hidden {
            (self.entries, self.visible) = hidden;
        }
        spelt
    }

    fn function(&mut self, factor: &TableFactor, name: &str, column: String) -> Option<(String, Vec<Field>)> {
        let (operands, with_ordinality, says_lateral): (Vec<&Expr>, _, _) = match factor {
            TableFactor::Table { args: Some(args), with_ordinality, .. } => {
                (plain_arguments(&args.args).ok()?, with_ordinality, false)
            }
            TableFactor::Function { lateral, args, with_ordinality, .. } => {
                (plain_arguments(args).ok()?, with_ordinality, *lateral)
            }
            TableFactor::UNNEST { array_exprs, with_ordinality, .. } => {
                (array_exprs.iter().collect(), with_ordinality, false)
            }
            _ => return None,
        };
        let call = |scope: &Self| scope.spelling(|speller| speller.set_call(name, &operands));
        let (value, alone) = (call(self)?, self.looking_left(false, call));
        let is_lateral = says_lateral || alone.is_none_or(|alone| alone.text != value.text);
        let (mut text, mut fields) =
            (if is_lateral { format!("LATERAL {}", value.text) } else { value.text.clone() }, Vec::new());
        // A row would be spread over several columns.
        (!matches!(value.ty, Type::Composite(_) | Type::Record)).then_some(())?;
        let is_of_elements = name.starts_with("json") && name.contains("_array_elements");
        fields.push(Field { name: if is_of_elements { "value".into() } else { column }, value });
        if *with_ordinality {
            text += " WITH ORDINALITY";
            fields.push(Field {
                name: "ordinality".into(),
                value: Spelt::new(String::new(), Type::Int8, Shape::Atom),
            });
        }
        Some((text, fields))
    }
}

impl Speller<'_> {
    pub(super) fn set_call(&mut self, name: &str, operands: &[&Expr]) -> Option<Spelt> {
        let values = self.expressions(operands.iter().copied())?;
        let function =
            values::set_function(name, &Vec::from_iter(values.iter().map(|value| value.ty))).ok()?;
        let is_plain =
            !name.starts_with("json") || name.contains("_array_elements") || name.ends_with("_object_keys");
        let values = self.fit(values, &function.args, function.untyped_from).filter(|_| is_plain)?;
        let of_extension = self.style.names.filter(|_| !values::is_builtin(name)).and_then(|context| {
            let extension = context.catalog.extension(values::Extension::of_function(name)?.name)?;
            Some(context.object_name(extension, name))
        });
        let name = of_extension.as_deref().unwrap_or(name);
        Some(Spelt::new(format!("{name}({})", list(&values)), function.result, Shape::Call))
    }
}
