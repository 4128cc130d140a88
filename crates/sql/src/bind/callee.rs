//! Which of a database's functions a call means, and which argument goes to which parameter.

use std::borrow::Cow;

use catalog::{
    polymorphic::Elements,
    routine::{Function, Language},
};
use sqlparser::ast::{Expr, FunctionArg, FunctionArgExpr, FunctionArgOperator};
use values::{Coercion, Result, SqlState, Type, fail};

use super::{
    Binder, Typed, join,
    scope::{Clause, Scope},
};
use crate::{
    catalog::{Name, Part},
    objects::{Declared, Defined},
    syntax::{self, grammar::VARIADIC, refuse},
    system::Alias,
};

/// What a call's name and arguments lead to.
pub enum Callee<'a> {
    /// PostgreSQL's own, or an extension's.
    Builtin,
    /// With a value for each parameter that it reads, of that parameter's type.
    Own(&'a Defined, &'a Function, Vec<Typed>),
}

/// A call's arguments, and the names of the last few.
pub fn named_arguments(list: &[FunctionArg]) -> Result<(Vec<&Expr>, Vec<String>)> {
    use FunctionArgOperator::{Assignment, RightArrow};
    let (mut exprs, mut names) = (Vec::new(), Vec::new());
    for argument in list {
        exprs.push(match argument {
            FunctionArg::Unnamed(_) if !names.is_empty() => {
                fail!(SYNTAX_ERROR, "positional argument cannot follow named argument")
            }
            FunctionArg::Unnamed(FunctionArgExpr::Expr(expr)) => expr,
            FunctionArg::Named {
                name,
                arg: FunctionArgExpr::Expr(expr),
                operator: RightArrow | Assignment,
            }
            | FunctionArg::ExprNamed {
                name: Expr::Identifier(name),
                arg: FunctionArgExpr::Expr(expr),
                operator: RightArrow | Assignment,
            } => {
                account::spend(names.len())?;
                if names.contains(&syntax::name(name)) {
                    fail!(SYNTAX_ERROR, "argument name {name} used more than once");
                }
                names.push(syntax::name(name));
                expr
            }
            other => return refuse(format_args!("the argument {other}")),
        });
    }
    Ok((exprs, names))
}

/// As an argument, `t.*` means the row `t`.
pub fn without_stars(list: &[FunctionArg]) -> Cow<'_, [FunctionArg]> {
    let mut plain = Cow::Borrowed(list);
    for (at, argument) in list.iter().enumerate() {
        if let FunctionArg::Unnamed(FunctionArgExpr::QualifiedWildcard(name)) = argument
            && let [only] = &name.0[..]
            && let Some(row) = only.as_ident()
        {
            plain.to_mut()[at] = FunctionArg::Unnamed(FunctionArgExpr::Expr(syntax::named::row_called(row)));
        }
    }
    plain
}

/// Where one argument of a call goes.
#[derive(Clone, Copy)]
struct Landing {
    /// `None` for an OUT parameter of a procedure, which is given a value that is not read.
    input: Option<usize>,
    declared: Declared,
    /// It is one of those that a VARIADIC parameter gathers.
    is_element: bool,
}

/// `None` if the function cannot take that many arguments, with those names.
fn landings(function: &Function, count: usize, names: &[String]) -> Option<Vec<Landing>> {
    // After VARIADIC, the last argument is the whole array, and takes its place like any other.
    let is_whole = names == [VARIADIC];
    let (mut inputs, names) = (0.., if is_whole { &[] } else { names });
    let places = function.all_parameters().filter(|(mode, _)| function.is_procedure || !"ot".contains(*mode));
    let places = Vec::from_iter(places.map(|(mode, own)| {
        let (input, is_element) = (if mode == 'o' { None } else { inputs.next() }, mode == 'v' && !is_whole);
        let element = own.declared.element().filter(|_| is_element);
        (own, Landing { input, declared: element.unwrap_or(own.declared), is_element })
    }));
    let gathering = places.iter().position(|(_, landing)| landing.is_element);
    let mut taken = Vec::from_iter((0..count - names.len()).map(|at| at.min(gathering.unwrap_or(at))));
    for name in names {
        let at = places.iter().position(|(own, landing)| own.name == *name && !landing.is_element);
        taken.push(at.filter(|at| !taken.contains(at))?);
    }
    let is_served = |at: usize| places[at].0.default.is_some() || taken.contains(&at);
    (0..places.len()).all(is_served).then(|| taken.iter().map(|&at| Some(places.get(at)?.1)).collect())?
}

impl<'a> Binder<'a> {
    pub(super) fn callables(&self, name: &Name) -> Vec<&'a Defined> {
        match self.temporary.filter(|_| name.schema.is_some() && self.is_filling) {
            Some(temporary) => self.catalog.callables(name, &[temporary]),
            None => self.catalog.callables(name, self.path_of_text()),
        }
    }

    /// The literals in a row that is written out take their types from its parameter, if only one composite type is in question.
    pub(super) fn arguments_for(&mut self, name: &Name, exprs: &[&Expr]) -> Result<Vec<Typed>> {
        let bind = |(at, &expr): (usize, &&Expr)| {
            let is_row = matches!(expr, Expr::Tuple(_))
                || matches!(expr, Expr::Function(call) if super::clauses::Call::of(call).is_ok_and(|it| it.is_keyword("row")));
            let found = if is_row { self.callables(name) } else { Vec::new() };
            let parameters = found.into_iter().flat_map(|it| it.as_function()).map(|it| &it.parameters);
            let types = parameters.flat_map(|all| all.get(at).or(all.last())).map(|it| it.declared.ty);
            let mut types = types.map(|ty| ty.element().unwrap_or(ty)).filter(|ty| ty.holds_composites());
            let only = types.next().filter(|first| types.all(|ty| ty == *first));
            let row = only.and_then(|ty| self.row_for(expr, ty, Coercion::Implicit).transpose());
            row.unwrap_or_else(|| self.expression(expr))
        };
        exprs.iter().enumerate().map(bind).collect()
    }

    /// `None` if the database defines nothing of that name. No function of its own has a name of PostgreSQL's.
    pub(super) fn callee(
        &mut self,
        name: &Name,
        arguments: &[Typed],
        names: &[String],
    ) -> Result<Option<Callee<'a>>> {
        let is_systems =
            name.schema.as_deref().map_or(values::is_builtin(&name.name), |schema| schema == "pg_catalog");
        let found = if is_systems { Vec::new() } else { self.callables(name) };
        let extension = found.first().filter(|object| object.as_function().is_none());
        match (found.first(), name.schema.as_deref()) {
            _ if !names.is_empty() && (is_systems || extension.is_some()) => {
                return refuse(format_args!("naming the arguments of {name}"));
            }
            _ if self.stored.is_some() && !self.is_in_function && names == [VARIADIC] => {
                return refuse("VARIADIC in a definition");
            }
            _ if names.len() > 1 && names.contains(&VARIADIC.into()) => {
                return refuse("VARIADIC beside named arguments");
            }
            _ if let Some(extension) = extension => {
                self.used.push(Part { relation: extension.id, column: None });
                return Ok(Some(Callee::Builtin));
            }
            (None, None | Some("pg_catalog")) => return Ok(None),
            (None, Some("information_schema")) if name.name.starts_with("_pg_") => return Ok(None),
            (None, Some("information_schema")) => return refuse(format_args!("the function {name}")),
            (None, Some(schema)) => drop(self.catalog.schema(schema)?),
            _ => {}
        }
        let (object, function, landings) = choose(name, found, arguments, names)?;
        if function.is_polymorphic() {
            syntax::refuse_any(&[
                // Our catalogs have `text[]` where PostgreSQL's have `anyarray`.
                (
                    self.catalog_reads > 0 && arguments.iter().any(|it| it.ty == Type::Array(&Type::Text)),
                    "passing a catalog's array to a polymorphic function",
                ),
                // PostgreSQL may put the argument in the body, and so work it out any number of times.
                (
                    function.language != Language::PlPgSql
                        && arguments.iter().any(|it| {
                            it.volatility.is_volatile()
                                || it.sql.contains(crate::sqlite::names::STORED_VOLATILE)
                        }),
                    "a volatile argument of a polymorphic function in SQL",
                ),
            ])?;
        }
        Ok(Some(Callee::Own(object, function, self.pass(function, arguments, &landings)?)))
    }

    fn pass(&mut self, function: &Function, given: &[Typed], landings: &[Landing]) -> Result<Vec<Typed>> {
        let (mut arguments, elements) = (Vec::new(), elements(landings, given).unwrap_or_default());
        for (at, parameter) in function.parameters.iter().enumerate() {
            let mut own =
                given.iter().zip(landings).filter(|(_, landing)| landing.input == Some(at)).peekable();
            let value = match own.peek() {
                Some((_, landing)) if landing.is_element => {
                    let ty = elements.resolve(landing.declared)?.ty;
                    let all = own.map(|(value, _)| self.coerce(value.clone(), ty, Coercion::Implicit));
                    all.collect::<Result<_>>().and_then(|all| self.function("array", all))?
                }
                Some(&(value, _)) => value.clone(),
                None => {
                    let text = parameter.default.as_ref().expect("the function was picked because it fits");
                    let scope = Scope::empty(Clause::Plain("DEFAULT expressions"));
                    self.apart(scope, |binder| binder.expression(&syntax::expression(text)?))?
                }
            };
            arguments.push(self.conform(
                value,
                elements.resolve(parameter.declared)?,
                Coercion::Assignment,
            )?);
        }
        Ok(arguments)
    }
}

/// `None` if these arguments do not fit its polymorphic parameters.
fn elements(landings: &[Landing], arguments: &[Typed]) -> Option<Elements> {
    Elements::deduce(landings.iter().zip(arguments).map(|(landing, value)| (landing.declared, value.ty)))
}

type Candidate<'a> = (&'a Defined, &'a Function, Vec<Landing>);

fn choose<'a>(
    name: &Name,
    found: Vec<&'a Defined>,
    arguments: &[Typed],
    names: &[String],
) -> Result<Candidate<'a>> {
    let oids = |landings: &[Landing]| Vec::from_iter(landings.iter().map(|landing| landing.declared.oid()));
    let gathers = |candidate: &Candidate| candidate.2.iter().any(|landing| landing.is_element);
    let mut fitting = Vec::<Candidate>::new();
    for (object, function) in found.into_iter().filter_map(|object| Some((object, object.as_function()?))) {
        account::spend((1 + fitting.len()) * arguments.len())?;
        let Some(new) = landings(function, arguments.len(), names)
            .filter(|it| elements(it, arguments).is_some())
            .map(|it| (object, function, it))
        else {
            continue;
        };
        // Of two that take the same types, the one in the earlier schema wins, and then the one that is not variadic.
        match fitting.iter_mut().find(|earlier| oids(&earlier.2) == oids(&new.2)) {
            Some(earlier) if earlier.0.schema != object.schema || (gathers(&new) && !gathers(earlier)) => {}
            Some(earlier) if gathers(earlier) && !gathers(&new) => *earlier = new,
            _ => fitting.push(new),
        }
    }
    let given = Vec::from_iter(arguments.iter().map(|value| {
        value.alias.filter(|_| value.ty == Type::Oid).and_then(Alias::oid).unwrap_or(value.declared().oid())
    }));
    if fitting.iter().any(|it| oids(&it.2) == given) {
        fitting.retain(|it| oids(&it.2) == given);
    }
    let types = Vec::from_iter(arguments.iter().map(|value| value.ty));
    let takes = |(landing, &ty): (&Landing, &Type)| {
        landing.declared.polymorphic_name().is_some()
            || Alias::of(landing.declared) == Some(Alias::Class) && matches!(ty, Type::Text | Type::Varchar)
            || values::choose_overload([vec![landing.declared.ty]].into_iter(), &[ty]).is_ok()
    };
    fitting.retain(|it| it.2.iter().zip(&types).all(takes));
    if fitting.len() > 1 && fitting.iter().flat_map(|it| &it.2).any(|it| it.declared.domain.is_some()) {
        return refuse(format_args!(
            "choosing among overloads of {name} that take domains or any type, without a cast,"
        ));
    }
    if fitting.len() == 1 {
        return Ok(fitting.remove(0));
    }
    let overloads = fitting.iter().map(|it| it.2.iter().map(|landing| landing.declared.ty).collect());
    let call = || format!("{name}({})", join(types.iter().map(Type::to_string), ", "));
    match values::choose_overload(overloads, &types) {
        Ok(at) if fitting.iter().filter(|it| oids(&it.2) == oids(&fitting[at].2)).count() == 1 => {
            Ok(fitting.swap_remove(at))
        }
        Ok(_) | Err(SqlState::AMBIGUOUS_FUNCTION) => {
            fail!(AMBIGUOUS_FUNCTION, "function {} is not unique", call())
        }
        Err(_) => fail!(UNDEFINED_FUNCTION, "function {} does not exist", call()),
    }
}

/// For each OUT parameter of a procedure, its argument in this call, if that is a plain name.
pub fn output_arguments(call: &str, procedure: &Function) -> Result<Vec<Option<String>>> {
    let Expr::Function(sqlparser::ast::Function {
        args: sqlparser::ast::FunctionArguments::List(list), ..
    }) = syntax::expression(call)?
    else {
        return refuse("this form of CALL");
    };
    let (exprs, names) = named_arguments(&list.args)?;
    let (in_turn, named) = exprs.split_at(exprs.len() - names.len());
    let outputs = procedure.all_parameters().enumerate().filter(|(_, (mode, _))| "ob".contains(*mode));
    let arguments = outputs.map(|(at, (_, own))| {
        in_turn.get(at).or_else(|| named.get(names.iter().position(|it| *it == own.name)?))
    });
    Ok(arguments
        .map(|it| if let Some(Expr::Identifier(name)) = it { Some(syntax::name(name)) } else { None })
        .collect())
}
