//! Enums, domains and composite types.

use sqlparser::ast::{self, Expr};
use values::{MAX_NAME_BYTES, Result, SqlError, SqlState, Type, Value, fail};

use super::{
    Definer, STORED, invent, refuse_subquery,
    tree::{DomainRule, NewDomain},
};
use crate::{
    bind::Typed,
    catalog::{Check, Expression, Fill, Id, Name, Table},
    objects::{Body, Domain, Label},
    sqlite::layout,
    syntax::{self, refuse},
};

/// Ranking a value tries each in turn.
const MAX_LABELS: usize = 1000;

fn check_label(label: &str) -> Result<()> {
    if label.len() > MAX_NAME_BYTES {
        fail!(INVALID_NAME, "invalid enum label \"{label}\"");
    }
    Ok(())
}

fn position(labels: &[Label], text: &str) -> Result<usize> {
    match labels.iter().position(|label| label.text == text) {
        Some(at) => Ok(at),
        None => fail!(INVALID_PARAMETER, "\"{text}\" is not an existing enum label"),
    }
}

/// The literal of `'label'` or `'label'::type`.
fn bare_literal(expr: &mut Expr) -> Option<&mut ast::Value> {
    match expr {
        Expr::Nested(inner) => bare_literal(inner),
        Expr::Cast { expr, data_type, kind: _, format: _ } if syntax::own_type(data_type).is_some() => {
            bare_literal(expr)
        }
        Expr::Value(value) => Some(&mut value.value),
        _ => None,
    }
}

impl Definer<'_> {
    pub(super) fn create_enum(&mut self, name: &Name, labels: &[String]) -> Result<()> {
        let (schema, id) = (self.home(name)?, Type::nth_enum(self.catalog.new_id()).oid());
        self.check_type_name(schema, &name.name)?;
        self.add_object(id, schema, &name.name, Body::Enum(Vec::new()))?;
        labels.iter().try_for_each(|label| self.add_label(id, label, false, None).map(drop)).map_err(
            |error| match error.state {
                // PostgreSQL leaves this to an index of its catalog.
                SqlState::DUPLICATE_OBJECT => SqlError::new(SqlState::UNIQUE_VIOLATION, error.message)
                    .with_constraint("pg_enum_typid_label_index"),
                _ => error,
            },
        )
    }

    pub(super) fn create_composite(
        &mut self,
        name: &Name,
        written: &[(String, ast::DataType)],
    ) -> Result<()> {
        let (schema, mut fields) = (self.home(name)?, Vec::<crate::catalog::Column>::new());
        self.check_type_name(schema, &name.name)?;
        self.free(schema, name.name.clone())?;
        if !(2..=crate::catalog::MAX_COLUMNS).contains(&written.len()) {
            return refuse("a composite type with fewer than two fields, or over 1,600,");
        }
        for (name, data_type) in written {
            if fields.iter().any(|field| field.name == *name) {
                fail!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once");
            }
            super::table::check_column_type(fields.push_mut(self.data_type(data_type)?.column(name)))?;
        }
        let (id, relation) = (Type::nth_composite(self.catalog.new_id()).oid(), self.catalog.new_id());
        self.add_object(
            id,
            schema,
            &name.name,
            Body::Composite(crate::composite::Composite { relation, fields }),
        )
    }

    fn labels_mut(&mut self, id: Id) -> Result<&mut Vec<Label>> {
        let object = self.object_mut(id);
        let Body::Enum(labels) = &mut object.body else {
            fail!(WRONG_OBJECT_TYPE, "{} is not an enum", object.name)
        };
        account::spend(labels.len())?;
        Ok(labels)
    }

    /// `beside` is another label, and whether the new one comes after it. Returns its oid, if it is new.
    pub(super) fn add_label(
        &mut self,
        id: Id,
        text: &str,
        if_not_exists: bool,
        beside: Option<&(String, bool)>,
    ) -> Result<Option<Id>> {
        let (label_id, labels) = (self.catalog.new_id(), self.labels_mut(id)?);
        check_label(text)?;
        if position(labels, text).is_ok() {
            return if if_not_exists {
                Ok(None)
            } else {
                fail!(DUPLICATE_OBJECT, "enum label \"{text}\" already exists")
            };
        } else if labels.len() == MAX_LABELS {
            fail!(LIMIT_EXCEEDED, "an enum can have at most {MAX_LABELS} labels");
        }
        let at = beside.map_or(Ok(labels.len()), |(other, after)| {
            position(labels, other).map(|at| at + usize::from(*after))
        })?;
        let order =
            |labels: &[Label]| match (at.checked_sub(1).map(|before| labels[before].order), labels.get(at)) {
                (Some(before), Some(after)) => (before + after.order) / 2.0,
                (None, Some(first)) => first.order - 1.0,
                (last, None) => last.unwrap_or_default() + 1.0,
            };
        if labels.iter().any(|label| label.order == order(labels)) {
            (1..).zip(&mut *labels).for_each(|(number, label): (u16, _)| label.order = number.into());
        }
        labels.insert(at, Label { id: label_id, text: text.into(), order: order(labels) });
        Ok(Some(label_id))
    }

    /// Cells hold their labels, so this writes each row that has the old one.
    pub(super) fn rename_label(&mut self, id: Id, old: &str, new: &str) -> Result<()> {
        if self
            .catalog
            .composites()
            .flat_map(|(_, own)| &own.fields)
            .any(|field| field.ty.defined_oid() == Some(id))
        {
            return refuse("renaming a label of an enum that is a composite type's field");
        }
        let labels = self.labels_mut(id)?;
        let at = check_label(new).and(position(labels, old))?;
        if position(labels, new).is_ok() {
            fail!(DUPLICATE_OBJECT, "enum label \"{new}\" already exists");
        }
        labels[at].text = new.into();
        let [old_sql, new_sql] = [old, new].map(|label| Typed::constant(label.into(), Type::Text).sql);
        for mut table in self.catalog.tables.clone() {
            for position in (0..table.columns.len())
                .filter(|&at| table.columns[at].ty.defined_oid() == Some(id))
                .collect::<Vec<_>>()
            {
                self.check_nothing_pending(table.id, "ALTER TYPE")?;
                if table.primary_key().is_some() && layout::locator(&table).contains(&position) {
                    self.runner.connection.context().locks.note_new_row_names(self.catalog.locked_as(&table));
                }
                let (name, column) = (layout::table(&table), layout::column(&table, position));
                if table.columns[position].ty.is_array() {
                    let cell = Typed::new(column.clone(), Type::Array(&Type::Text));
                    let labels = [old, new].map(|label| Typed::constant(label.into(), Type::Text));
                    let replaced =
                        self.binder().function("array_replace", [&[cell][..], &labels].concat())?.sql;
                    self.run(&format!(
                        "UPDATE {name} SET {column} = {replaced} WHERE {column} <> {replaced}"
                    ))?;
                    continue;
                }
                self.run(&format!("UPDATE {name} SET {column} = {new_sql} WHERE {column} = {old_sql}"))?;
                if let Fill::Default(text) = &mut table.columns[position].fill {
                    let mut default = syntax::expression(text)?;
                    if let Some(literal) = bare_literal(&mut default)
                        .filter(|it| (*it).clone().into_string().as_deref() == Some(old))
                    {
                        *literal = ast::Value::SingleQuotedString(new.into());
                    }
                    self.catalog.table_mut(table.id).columns[position].fill =
                        Fill::Default(syntax::stored(&default, syntax::expression)?);
                }
            }
        }
        self.check_all_texts().map_err(|error| match error.state {
            SqlState::INVALID_TEXT => SqlError::unsupported(
                "renaming a label that a check, an index, a trigger or a view spells out",
                "Drop that first, and create it again afterwards.",
            ),
            _ => error,
        })
    }

    pub(super) fn create_domain(&mut self, NewDomain { name, base, rules }: &NewDomain) -> Result<()> {
        let (schema, id) = (self.home(name)?, self.catalog.new_id());
        self.check_type_name(schema, &name.name)?;
        let base = self.catalog.data_type(base, &self.path)?;
        if matches!(base.ty, Type::Unknown | Type::Void) {
            fail!(DATATYPE_MISMATCH, "\"{}\" is not a valid base type for a domain", base.ty);
        }
        let said = |is_it: fn(&DomainRule) -> bool| rules.iter().filter(|rule| is_it(rule)).count();
        if said(|it| matches!(it, DomainRule::Default(_))) > 1
            || said(|it| matches!(it, DomainRule::NotNull(true)))
                .min(said(|it| matches!(it, DomainRule::NotNull(false))))
                > 0
        {
            fail!(SYNTAX_ERROR, "conflicting or redundant constraints on a domain");
        }
        let default = self.catalog.domains(base.domain).last().and_then(|(_, inner)| inner.default.clone());
        self.add_object(
            id,
            schema,
            &name.name,
            Body::Domain(Domain { base, not_null: false, default, checks: Vec::new() }),
        )?;
        rules.iter().try_for_each(|rule| self.apply_rule(id, rule))
    }

    fn domain_mut(&mut self, id: Id) -> &mut Domain {
        let Body::Domain(domain) = &mut self.object_mut(id).body else {
            unreachable!("it was looked up as a domain")
        };
        domain
    }

    /// Text for the catalog, of an expression that belongs to no table.
    pub(super) fn free_standing(&self, expr: &Expr, place: &str) -> Result<String> {
        refuse_subquery(expr, place)?;
        let expr = self.qualified(expr)?;
        let text = syntax::stored(&*expr, syntax::expression)?;
        if !self.relations_named(syntax::expression(&text)?)?.is_empty() {
            return refuse(format_args!("a sequence or a table as a regclass in {place}"));
        }
        Ok(text)
    }

    pub(super) fn apply_rule(&mut self, id: Id, rule: &DomainRule) -> Result<()> {
        let base = self.domain_mut(id).base;
        match rule {
            DomainRule::NotNull(not_null) => {
                for (table, position) in self.columns_of_domain(id).filter(|_| *not_null) {
                    self.validate_not_null(table, position)?;
                }
                self.domain_mut(id).not_null = *not_null;
            }
            DomainRule::Default(expr) => {
                // Binding comes first because it limits the depth, which printing does not.
                expr.iter().try_for_each(|expr| {
                    self.binder()
                        .over_row(
                            &*self.qualified(&**expr)?,
                            &Table::default(),
                            STORED,
                            "DEFAULT expressions",
                        )
                        .map(drop)
                })?;
                let text =
                    expr.as_ref().map(|expr| self.free_standing(expr, "a domain's default")).transpose()?;
                self.check_default(text.as_deref(), base)?;
                self.domain_mut(id).default = text.filter(|text| text != "NULL");
            }
            DomainRule::Check { name, condition, not_valid } => {
                self.binder()
                    .domain_check(&*self.qualified(&**condition)?, &Typed::constant(Value::Null, base.ty))?;
                let condition = Expression {
                    text: self.free_standing(condition, "a domain's check")?,
                    columns: Vec::new(),
                };
                let (check_id, own_name) = (self.catalog.new_id(), self.object_mut(id).name.clone());
                let checks = &mut self.domain_mut(id).checks;
                let is_taken = |name: &str| checks.iter().any(|check| check.name == name);
                let name = name.clone().unwrap_or_else(|| invent(&own_name, &[], "check", is_taken));
                if is_taken(&name) {
                    fail!(DUPLICATE_OBJECT, "constraint \"{name}\" for domain \"{own_name}\" already exists");
                }
                let at = checks.partition_point(|check| check.name < name);
                checks.insert(
                    at,
                    Check {
                        id: check_id,
                        name: name.clone(),
                        condition,
                        no_inherit: false,
                        validated: false,
                    },
                );
                if !not_valid {
                    self.validate_domain(id, &name)?;
                }
            }
        }
        Ok(())
    }

    fn columns_of_domain(&self, id: Id) -> impl Iterator<Item = (&Table, usize)> {
        let columns =
            self.catalog.tables.iter().flat_map(|table| table.live_columns().map(move |(at, _)| (table, at)));
        columns.filter(move |(table, at)| {
            self.catalog.domains(table.columns[*at].domain).iter().any(|(own, _)| own.id == id)
        })
    }

    fn domain_check(&mut self, id: Id, name: &str) -> Result<usize> {
        match self.domain_mut(id).checks.iter().position(|check| check.name == name) {
            Some(at) => Ok(at),
            None => fail!(
                UNDEFINED_OBJECT,
                "constraint \"{name}\" of domain \"{}\" does not exist",
                self.object_mut(id).name
            ),
        }
    }

    pub(super) fn validate_domain(&mut self, id: Id, name: &str) -> Result<()> {
        let at = self.domain_check(id, name)?;
        let check = &mut self.domain_mut(id).checks[at];
        check.validated = true;
        let condition = syntax::expression(&check.condition.text)?;
        for (table, position) in self.columns_of_domain(id) {
            let mut binder = self.binder();
            let holds = binder.domain_check(&condition, &STORED.value(table, position))?;
            self.authorize_calls(&binder)?;
            if self.any_row(table, &format!("NOT {}", holds.sql))? {
                let (column, table) = (&table.columns[position].name, &table.name);
                fail!(
                    CHECK_VIOLATION,
                    "column \"{column}\" of table \"{table}\" contains values that violate the new constraint"
                );
            }
        }
        Ok(())
    }

    pub(super) fn drop_domain_check(&mut self, id: Id, name: &str, if_exists: bool) -> Result<()> {
        match self.domain_check(id, name) {
            Err(_) if if_exists => Ok(()),
            at => at.map(|at| drop(self.domain_mut(id).checks.remove(at))),
        }
    }
}
