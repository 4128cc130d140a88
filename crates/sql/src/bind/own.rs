//! The other ways to call a database's own function: as an aggregate, as an operator, and for a set in a select list.

use catalog::{
    Id, Name,
    objects::Defined,
    routine::{Function, Guise, Returns},
};
use sqlparser::ast::{self, Expr, Ident, SelectItem, SetExpr};
use values::{Result, Type, fail};

use super::{
    Binder, Typed,
    callee::Callee,
    clauses::{Call, Select},
    expression::column_name,
};
use crate::{Object, syntax::refuse, system};

impl<'a> Binder<'a> {
    pub(super) fn is_own_aggregate(&self, name: &Name) -> bool {
        !values::is_builtin(&name.name)
            && self.callables(name).first().is_some_and(|it| it.kind() == Object::Aggregate)
    }

    /// SQLite gathers each group's arguments, and the interpreter folds them.
    #[inline(never)]
    pub(super) fn own_aggregate(&mut self, call: &Call) -> Result<Typed> {
        syntax::refuse_any(&[(call.within_group, "WITHIN GROUP on a database's own aggregate")])?;
        let gathered = self.aggregate_or_window(call)?;
        let (id, arguments) = self.gathering.last().cloned().expect("its arguments have been bound");
        let object = self.catalog.object(id).expect("it has been found");
        self.folded(object, object.as_function().expect("it is an aggregate"), &arguments, gathered)
            .inspect(|_| drop(self.gathering.pop()))
    }

    /// Casts the arguments for the aggregate that they choose.
    pub(super) fn gather(&mut self, name: &Name, arguments: &[Typed]) -> Result<Vec<Typed>> {
        match self.callee(name, arguments, &[])? {
            Some(Callee::Own(object, _, arguments)) if object.kind() == Object::Aggregate => {
                Ok(self.gathering.push_mut((object.id, arguments)).1.clone())
            }
            _ => refuse("a function that shares its name with an aggregate"),
        }
    }

    /// `None` unless the operator is the database's own.
    #[inline(never)]
    pub(super) fn own_operator(&mut self, name: &str, operands: [&Typed; 2]) -> Result<Option<Typed>> {
        let (arguments, types) = (|| operands.map(Typed::clone), operands.map(|it| it.ty));
        let found = self.catalog.callables(&Name::plain(name), &self.path);
        if found.first().is_none_or(|it| it.kind() != Object::Operator) {
            return if name == "#=" { self.overlaid(name, &arguments()) } else { Ok(None) };
        }
        // An operand of unknown type is first taken to be like the other.
        let assumed = [0, 1].map(|at| if types[at] == Type::Unknown { types[1 - at] } else { types[at] });
        let builtin = values::operator(name, Some(types[0]), types[1]);
        let signatures = || found.iter().map(|it| signature(it).0);
        let at = match (
            &builtin,
            signatures().position(|it| it == assumed),
            values::choose_overload(signatures(), &types),
        ) {
            (Ok(exact), ..) if exact.args == assumed => return Ok(None),
            (_, Some(at), _) | (Err(_), None, Ok(at)) => at,
            (_, None, Err(values::SqlState::UNDEFINED_FUNCTION)) => return Ok(None),
            (Err(_), None, Err(_)) => {
                fail!(AMBIGUOUS_FUNCTION, "operator is not unique: {} {name} {}", types[0], types[1])
            }
            // A string wins for an operand of unknown type.
            (Ok(builtin), ..)
                if types.iter().zip(&builtin.args).any(|it| it == (&Type::Unknown, &Type::Text)) =>
            {
                return Ok(None);
            }
            (Ok(_), ..) => {
                return refuse(format_args!("choosing between two operators {name}, without a cast,"));
            }
        };
        if self.stored.is_some() && !self.is_in_function {
            return Err(values::SqlError::unsupported(
                "your own operator in a definition",
                "Call its function.",
            ));
        }
        self.bringing.has_unnamed_code = true;
        let function =
            self.catalog.object(signature(found[at]).1).expect("an operator goes with its function");
        let whole = Name {
            schema: self.catalog.schema_name(function.schema).map(String::from),
            name: function.name.clone(),
        };
        let (earlier, arguments) =
            (self.constants.found.len(), self.coerce_all(arguments().into(), &signature(found[at]).0)?);
        match self.callee(&whole, &arguments, &[])? {
            Some(Callee::Own(object, function, arguments)) => {
                self.own_call(object, function, arguments, earlier).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// The query with a call that returns a set moved to its FROM, if one output is just such a call.
    #[inline(never)]
    pub(super) fn own_set_in_from(&self, query: &ast::Query) -> Result<Option<Box<ast::Query>>> {
        let SetExpr::Select(select) = &*query.body else { return Ok(None) };
        let as_set = |(at, item): (usize, &SelectItem)| {
            let (label, expr) = super::interpreted::labelled(item)?;
            let Expr::Function(call) = expr else { return None };
            let mut all = self.functions_named(&call.name).peekable();
            (all.peek().is_some() && all.all(|it| it.returns.is_set()))
                .then(|| (at, label.map_or_else(|| column_name(expr), syntax::name), call.clone()))
        };
        let Ok([(at, label, call)]) =
            <[_; 1]>::try_from(Vec::from_iter(select.projection.iter().enumerate().filter_map(as_set)))
        else {
            return Ok(None);
        };
        let has_more = |item: &SelectItem| {
            super::interpreted::labelled(item).is_none_or(|(_, it)| system::spans_rows(self.catalog, it))
        };
        let Some(list) = super::interpreted::plain_list(&call) else { return Ok(None) };
        if !Select::of(select)?.group_by.is_empty()
            || select.having.is_some()
            || select.projection.iter().any(has_more)
        {
            return Ok(None);
        }
        // In FROM, its rows lose the name of their type.
        let cast_for = |function: &Function| {
            let (schema, name) = match function.returns {
                Returns::RowsOf(id) => self.catalog.find_id(id).map(|it| (it.schema(), it.name()))?,
                Returns::SetOf(result) if result.ty.holds_composites() => {
                    self.catalog.definer_of(result).map(|it| (it.schema, &*it.name))?
                }
                _ => return None,
            };
            Some(format!(
                "::{}",
                Name { schema: self.catalog.schema_name(schema).map(String::from), name: name.into() }
                    .quoted()
            ))
        };
        let mut casts = self.functions_named(&call.name).map(|it| cast_for(it).unwrap_or_default());
        let Some(cast) = casts.next().filter(|first| casts.all(|it| it == *first)) else { return Ok(None) };
        let (mut moved, mut model) =
            (Box::new(query.clone()), syntax::query("SELECT \"the set\" FROM f() AS \"the set\"")?);
        if let (SetExpr::Select(select), SetExpr::Select(model)) = (&mut *moved.body, &mut *model.body)
            && let ast::TableFactor::Table { name, args: Some(arguments), .. } = &mut model.from[0].relation
        {
            (*name, arguments.args) = (call.name.clone(), list.into());
            let expr = syntax::expression(&format!("\"the set\"{cast}"))?;
            select.projection[at] = SelectItem::ExprWithAlias { expr, alias: Ident::with_quote('"', label) };
            select.from.append(&mut model.from);
        }
        Ok(Some(moved))
    }
}

/// An operator's types, and its function.
fn signature(operator: &Defined) -> (Vec<Type>, Id) {
    match operator.as_function() {
        Some(own) if let Guise::Operator(function) = own.guise => {
            (own.parameters.iter().map(|it| it.declared.ty).collect(), function)
        }
        _ => Default::default(),
    }
}

/// `status('new')` is a cast, if that names an enum or a domain and no function.
pub fn call_as_cast(catalog: &catalog::Catalog, path: &[Id], expr: &Expr) -> Option<Expr> {
    let Expr::Function(call) = expr else { return None };
    let [ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(literal @ Expr::Value(value)))] =
        super::interpreted::plain_list(call)?
    else {
        return None;
    };
    let name = syntax::object_name(&call.name).ok().filter(|it| !values::is_builtin(&it.name))?;
    catalog.find_type(&name, path).filter(|_| catalog.callables(&name, path).is_empty())?;
    matches!(value.value, ast::Value::SingleQuotedString(_))
        .then(|| syntax::expression(&format!("{literal}::{}", call.name)).ok())?
}
