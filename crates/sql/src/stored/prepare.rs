//! Planning one statement of stored code, with the variables as its arguments.

pub(super) mod opaque;

use std::sync::Arc;

use catalog::{Id, objects::Declared};
use sqlparser::ast::{self, Expr, Ident, SelectItem, SetExpr};
use syntax::{
    clauses::{Call, Clauses},
    plpgsql::Var,
    refuse,
    walk::{Met, Walk},
};
use values::{Result, Typmod};

use crate::{
    Command,
    bind::{self, Taking},
    parse::{self, Tree},
    plan::{HiddenCatalogs, Plan, Step, Work},
    rights::Authority,
    schema::{Schema, Weight},
    variables::{Datum, Shape, Transition, Uses, Variables},
};

pub struct Prepared {
    pub plan: Plan,
    pub hash_of_text: u64,
    pub uses: Uses,
    /// That of its rows, if it gives any.
    pub shape: Option<Arc<Shape>>,
    pub meaning: Meaning,
    /// Leaving out a row that it has locked changes nothing about its other rows.
    pub may_lose_rows: bool,
    digest: blake3::Hash,
    path: Vec<Id>,
    transitions: Vec<(String, Arc<Shape>)>,
    weight: Weight,
}

/// How an expression's value is had from its plan, since SQL itself has no rows as values.
pub enum Meaning {
    Column,
    /// The columns are its fields.
    Row,
    /// COALESCE of these variables.
    FirstOf(Vec<Var>),
}

impl Prepared {
    pub fn new(
        schema: &Schema,
        authority: Authority,
        path: &[Id],
        text: &str,
        variables: Variables,
        is_expression: bool,
    ) -> Result<Self> {
        let (mut prepared, weight) =
            schema.weighed(|| Self::plan(schema, authority, path, text, variables, is_expression))?;
        prepared.weight = weight;
        Ok(prepared)
    }

    fn plan(
        schema: &Schema,
        authority: Authority,
        path: &[Id],
        text: &str,
        variables: Variables,
        is_expression: bool,
    ) -> Result<Self> {
        let taking = Taking { variables, uses: Default::default(), takes_row: is_expression };
        let (mut tree, mut meaning) = (parse::statement(text)?, Meaning::Column);
        if let Tree::Parsed(statement) = &mut tree {
            taking.spell_out_rows(statement);
            if let (true, ast::Statement::Query(query)) = (is_expression, &mut **statement)
                && let SetExpr::Select(select) = &mut *query.body
                && select.from.is_empty()
            {
                meaning = take_apart(&mut select.projection, &taking);
            }
        }
        let is_copy =
            matches!(&tree, Tree::Parsed(statement) if matches!(**statement, ast::Statement::Copy { .. }));
        let has_plain_locks = has_plain_locks(&tree);
        let mut plan = bind::plan_inside(schema, authority, path, &Arc::new(tree), &taking)?;
        match &plan.work {
            _ if plan.copied.is_some() || is_copy => {
                return refuse("COPY in stored code");
            }
            Work::Define(_) if plan.command != Command::Comment && takes_variable(text, &taking) => {
                let hint = "Create the table, and fill it with INSERT.";
                return Err(values::SqlError::unsupported("a variable in CREATE TABLE AS", hint));
            }
            Work::Steps(_, Step::Call(routine, _)) if is_expression => {
                if let Datum::Row(..) = Datum::null_result(&schema.catalog, &routine.find(&schema.catalog)?.1)
                {
                    meaning = Meaning::Row;
                }
            }
            // PostgreSQL plans a plain expression without the variables' values, so nothing is worked out ahead.
            _ if is_expression && plan.reads.is_empty() => plan.constants.clear(),
            _ => {}
        }
        if plan.reads_catalogs && crate::scan::asks_of_schemas(text)? {
            plan.hidden_catalogs = HiddenCatalogs::BySchema;
        } else if plan.reads_catalogs && crate::across::may_test_path(text) {
            plan.hidden_catalogs = plan.hidden_catalogs.max(HiddenCatalogs::ByPath);
        }
        let field = |(column, &ty): (&crate::Column, &values::Type)| {
            let alias = (ty == values::Type::Oid && column.oid != ty.oid()).then_some(column.oid);
            (column.name.to_string(), Declared { ty, typmod: Typmod(column.modifier), domain: alias })
        };
        let shape = |columns: &Arc<[_]>| {
            Arc::new(Shape { fields: columns.iter().zip(&plan.types).map(field).collect(), ty: None })
        };
        let (shape, uses) = (plan.columns.as_ref().map(shape), taking.uses.take());
        if uses.types.iter().any(|(_, datum)| opaque::has_opaque(datum, None)) {
            opaque::check_uses(text, &variables)?;
        }
        Ok(Self {
            may_lose_rows: has_plain_locks && !plan.is_volatile,
            plan,
            hash_of_text: xxhash_rust::xxh3::xxh3_64(text.as_bytes()),
            uses,
            shape,
            meaning,
            digest: schema.digest,
            path: path.into(),
            transitions: variables.transitions.iter().map(|it| (it.name.clone(), it.shape.clone())).collect(),
            weight: Weight::default(),
        })
    }

    pub fn is_good_for(
        &self,
        schema: &Schema,
        authority: Authority,
        path: &[Id],
        data: &[Datum],
        transitions: &[Transition],
    ) -> bool {
        self.digest.as_bytes() == schema.digest.as_bytes()
            && self.path == path
            && authority.fits(&self.plan.demands, &schema.catalog)
            && self
                .transitions
                .iter()
                .map(|(name, shape)| (name, shape))
                .eq(transitions.iter().map(|it| (&it.name, &it.shape)))
            && self.uses.fits(data)
    }
}

/// Whether only its outermost query locks, and that has no LIMIT or OFFSET.
fn has_plain_locks(tree: &Tree) -> bool {
    let Tree::Parsed(statement) = tree else { return false };
    let ast::Statement::Query(query) = &**statement else { return false };
    Clauses::of(query).is_ok_and(|it| !it.locks.is_empty() && !it.is_limited())
        && !query.has(|part| matches!(part, Met::Query(inner) if !std::ptr::eq(inner, &**query) && !inner.locks.is_empty()))
}

/// Of all definitions, PostgreSQL lets only this one see variables.
fn takes_variable(text: &str, taking: &Taking) -> bool {
    let tokens = syntax::lexer::Lexer::new(text).all().unwrap_or_default();
    let words = || tokens.iter().map(|token| syntax::cursor::name(text, token).into_owned());
    let mut query = words().skip_while(|word| !["select", "values"].contains(&&**word));
    words().take(4).any(|word| word == "table") && query.any(|word| taking.find(&[word]).is_some())
}

/// Rewrites the select list of an expression that is a row.
fn take_apart(list: &mut Vec<SelectItem>, taking: &Taking) -> Meaning {
    let [SelectItem::UnnamedExpr(expr)] = &list[..] else { return Meaning::Column };
    let row_variable = |expr: &Expr| {
        let Expr::Identifier(name) = expr else { return None };
        taking.find(&[syntax::name(name)]).filter(|it| matches!(it.2, Datum::Row(..))).map(|it| it.0)
    };
    let (members, is_row) = match syntax::unparenthesized(expr) {
        Expr::Tuple(members) => (Vec::from_iter(members), true),
        Expr::Function(function)
            if let Ok(call) = Call::of(function)
                && let (true, Ok(members)) =
                    (call.is_keyword("row") || call.is_keyword("coalesce"), call.arguments()) =>
        {
            (members, call.is_keyword("row"))
        }
        other => (vec![other], false),
    };
    if is_row {
        let field = |(at, expr): (usize, &Expr)| SelectItem::ExprWithAlias {
            expr: expr.clone(),
            alias: Ident::new(format!("f{}", at + 1)),
        };
        *list = members.into_iter().enumerate().map(field).collect();
        return Meaning::Row;
    }
    let Some(variables) = members.into_iter().map(row_variable).collect() else { return Meaning::Column };
    *list = vec![SelectItem::UnnamedExpr(Expr::value(ast::Value::Null))];
    Meaning::FirstOf(variables)
}
