//! Rows that are made from JSON objects, with a member for each field.

use sqlparser::ast::{self, Expr, TableAliasColumnDef};
use values::{Coercion, Result, Type, Volatility, fail};

use super::{
    Binder, Field, Typed,
    callee::named_arguments,
    volatile::{most_volatile, unrepeatable},
};
use crate::{
    objects::Declared,
    syntax::{self, refuse},
};

impl Binder<'_> {
    /// `row`, with the members of `object` in place of the fields that they name. `json` is the object's type.
    #[inline(never)]
    pub(super) fn populated(&mut self, row: &Typed, object: &Typed, json: Type) -> Result<Typed> {
        if !values::can_cast(object.ty, json, Coercion::Implicit) {
            fail!(
                UNDEFINED_FUNCTION,
                "function {json}_populate_record({}, {}) does not exist",
                row.ty,
                object.ty
            );
        } else if !matches!(row.ty, Type::Composite(_) | Type::Record) {
            fail!(DATATYPE_MISMATCH, "first argument of {json}_populate_record must be a row type");
        } else if row.domain.is_some() {
            return syntax::refuse("filling a domain over a row from JSON");
        } else if most_volatile([row, object]).is_volatile() {
            return Err(unrepeatable("in a row that is filled from JSON"));
        }
        self.note(Volatility::Stable);
        let object = self.coerce(object.clone(), json, Coercion::Implicit)?;
        let mut fields = self.spread(row)?;
        for Field { name, value, .. } in &mut fields {
            let member =
                self.member_as(object.clone(), name, Declared { domain: None, ..value.declared() })?;
            let found =
                self.operator(object.clone(), "->", Typed::constant(name.as_str().into(), Type::Text))?;
            let chosen =
                member.moved_to(format!("iif({} IS NULL, {}, {})", found.sql, value.sql, member.sql));
            *value = self.conform(chosen, value.declared(), Coercion::Assignment)?;
        }
        let filled = match row.ty {
            Type::Record => self.anonymous(fields)?,
            ty => {
                self.composite(fields.into_iter().map(|it| it.value).collect(), ty, Coercion::Assignment)?
            }
        };
        let object = self.function("json_only_object", vec![object])?;
        let sql = format!("iif({} IS NULL, {}, {})", object.sql, row.sql, filled.sql);
        Ok(Typed { nullable: true, volatility: Volatility::Stable, ..filled.moved_to(sql) })
    }

    pub(super) fn defined_columns(
        &mut self,
        list: &[TableAliasColumnDef],
    ) -> Result<Vec<(String, Declared)>> {
        let mut columns = Vec::<(String, _)>::new();
        for TableAliasColumnDef { name, data_type } in list {
            let (name, Some(data_type)) = (syntax::name(name), data_type) else { break };
            if columns.iter().any(|(own, _)| *own == name) {
                fail!(DUPLICATE_COLUMN, "column name \"{name}\" specified more than once");
            }
            columns.push((name, self.data_type(data_type)?));
        }
        if columns.is_empty() {
            fail!(SYNTAX_ERROR, "a column definition list is required for functions returning \"record\"");
        }
        Ok(columns)
    }

    /// From `NULL::t`, where `t` is a table, a view or a composite type.
    pub(super) fn columns_of_row_type(&mut self, written: Option<&Expr>) -> Result<Vec<(String, Declared)>> {
        let (Some(Expr::Cast { expr, data_type, kind: _, format: None }), None) = (written, self.stored)
        else {
            return refuse("filling any row but NULL::type from JSON, or doing so in a definition,");
        };
        let relation = syntax::own_type(data_type).filter(|(_, is_array)| !is_array);
        let columns = match relation.and_then(|(name, _)| self.catalog.find(&name, &self.path)) {
            Some(relation) => relation.columns().into(),
            None => self.catalog.fields(self.data_type(data_type)?.ty),
        };
        if columns.is_empty() || !matches!(&**expr, Expr::Value(value) if value.value == ast::Value::Null) {
            return refuse("filling any row but NULL::type from JSON");
        }
        Ok(columns.iter().filter(|it| !it.dropped).map(|it| (it.name.clone(), it.declared())).collect())
    }

    /// A member of a JSON object, read as a column of this type would read it.
    pub(super) fn member_as(&mut self, object: Typed, name: &str, declared: Declared) -> Result<Typed> {
        let key = Typed::constant(name.into(), Type::Text);
        let text = self.operator(object.clone(), "->>", key.clone())?;
        let member = match declared.ty {
            // PostgreSQL would check these even in a column that nothing reads, and we could not.
            _ if declared.domain.is_some() => return refuse("a domain in a row from JSON"),
            Type::Composite(_) | Type::CompositeArray(_) | Type::Array(Type::Json | Type::Jsonb) => {
                return refuse(format_args!("type {} in a row from JSON", declared.ty));
            }
            Type::Json | Type::Jsonb => {
                let member = self.operator(object, "->", key)?;
                member.moved_to(format!("iif({} IS NULL, NULL, {})", text.sql, member.sql))
            }
            ty if ty.is_array() => {
                let member = self.operator(object, "->", key)?;
                let member = self.coerce(member, Type::Text, Coercion::Explicit)?;
                self.function("json_array_literal", vec![member])?
            }
            _ => text,
        };
        let value = self.coerce(member, declared.ty, Coercion::Explicit)?;
        Ok(Typed { nullable: true, ..self.conform(value, declared, Coercion::Assignment)? })
    }
}

/// `SELECT json_populate_recordset(NULL::t, ...)`, with the call moved to FROM.
#[inline(never)]
pub(super) fn records_in_from(query: &ast::Query) -> Result<Option<Box<ast::Query>>> {
    let ast::SetExpr::Select(select) = &*query.body else { return Ok(None) };
    if let ([ast::SelectItem::UnnamedExpr(Expr::Function(call))], []) =
        (&select.projection[..], &select.from[..])
        && let name @ ("json_populate_recordset" | "jsonb_populate_recordset") =
            &*call.name.to_string().to_ascii_lowercase()
        && let ast::FunctionArguments::List(list) = &call.args
        && let [Expr::Cast { data_type, .. }, _] = named_arguments(&list.args)?.0[..]
        && query.to_string() == format!("SELECT {call}")
    {
        return Ok(Some(syntax::query(&format!("SELECT {name}::{data_type} FROM {call} AS {name}"))?));
    }
    Ok(None)
}
