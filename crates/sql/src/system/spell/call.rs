//! Casts, calls and the forms that have keywords of their own.

use sqlparser::ast::{
    self, AccessExpr, CastKind, DataType, Expr, FunctionArguments, Subscript, TrimWhereField,
};
use values::{Type, Typmod, quote_identifier as quote};

use super::{Shape, Speller, Spelt, indented, list};
use crate::{
    bind::{plain_arguments, special_name},
    catalog::{Name, STORED_PATH},
    syntax,
};

/// A function that is written without brackets.
pub fn keyword(name: &str) -> Option<Spelt> {
    let name = name.to_uppercase();
    let ty = match &*name {
        "CURRENT_DATE" => Type::Date,
        "CURRENT_TIMESTAMP" => Type::Timestamptz,
        "LOCALTIMESTAMP" => Type::Timestamp,
        "LOCALTIME" => Type::Time,
        "CURRENT_USER" | "SESSION_USER" | "CURRENT_ROLE" | "USER" | "CURRENT_SCHEMA" | "CURRENT_CATALOG" => {
            Type::Name
        }
        _ => return None,
    };
    Some(Spelt::new(name, ty, Shape::Call))
}

fn types(values: &[Spelt]) -> Vec<Type> {
    values.iter().map(|value| value.ty).collect()
}

impl Speller<'_> {
    pub(super) fn call(&mut self, expr: &Expr) -> Option<Spelt> {
        match expr {
            Expr::Cast { kind: CastKind::Cast | CastKind::DoubleColon, expr, data_type, format: None } => {
                self.written_cast(expr, data_type)
            }
            Expr::TypedString(typed) => {
                let (ty, typmod) = syntax::data_type(&typed.data_type)
                    .ok()
                    .filter(|(ty, _)| ![Type::Bpchar, Type::Bit].contains(ty))?;
                self.cast(self.literal(&typed.value.value, "")?, ty, typmod)
            }
            Expr::Interval(interval) if interval.leading_field.is_none() => {
                self.typed(&interval.value, Type::Interval)
            }
            Expr::Array(array) => {
                let elements = self.expressions(&array.elem).and_then(|elements| self.unify(elements))?;
                Some(Spelt::new(
                    format!("ARRAY[{}]", list(&elements)),
                    elements.first()?.ty.array()?,
                    Shape::Atom,
                ))
            }
            Expr::CompoundFieldAccess { root, access_chain }
                if let (Expr::Identifier(_), [AccessExpr::Subscript(Subscript::Index { index })]) =
                    (&**root, &access_chain[..]) =>
            {
                let (array, index) = (self.expression(root)?, self.typed(index, Type::Int4)?);
                Some(Spelt::new(format!("{}[{}]", array.text, index.text), array.ty.element()?, Shape::Atom))
            }
            Expr::Case { operand, conditions, else_result, .. } => {
                self.case(operand.as_deref(), conditions, else_result.as_deref())
            }
            Expr::Collate { expr: operand, collation } => {
                let (operand, name) = (self.resolved(operand)?, syntax::qualified(collation).ok()?.1);
                let text = format!("{} COLLATE {}", self.operand(&operand, &[]), quote(&name));
                Some(self.compound(text, operand.ty, Shape::Loose))
            }
            Expr::Function(function) => self.function(function),
            Expr::Ceil { expr: operand, .. } | Expr::Floor { expr: operand, .. } => {
                self.plain_call(special_name(expr)?, &[operand])
            }
            Expr::Substring { expr: text, substring_from: Some(from), substring_for, special, shorthand } => {
                let operands: Vec<_> = [&**text, from].into_iter().chain(substring_for.as_deref()).collect();
                match *special || *shorthand {
                    true => self.plain_call(special_name(expr)?, &operands),
                    false => self.with_keywords("substring", &operands, &["SUBSTRING(", " FROM ", " FOR "]),
                }
            }
            Expr::Trim { expr: text, trim_where, trim_what, trim_characters: None } => {
                let side = trim_where.as_ref().unwrap_or(&TrimWhereField::Both);
                match trim_what {
                    None => {
                        self.with_keywords(special_name(expr)?, &[text], &[&format!("TRIM({side} FROM ")])
                    }
                    Some(what) => self.with_keywords(
                        special_name(expr)?,
                        &[what, text],
                        &[&format!("TRIM({side} "), " FROM "],
                    ),
                }
            }
            Expr::SimilarTo { negated, expr: text, pattern, escape_char: None } => {
                let (text, pattern) =
                    (self.expression(text)?, self.plain_call("similar_to_escape", &[pattern])?);
                self.operator(text, if *negated { "!~" } else { "~" }, pattern)
            }
            Expr::Extract { field, expr: moment, .. } => {
                let moment = self.expression(moment)?;
                let text = format!("EXTRACT({} FROM {})", field.to_string().to_lowercase(), moment.text);
                Some(Spelt::new(text, Type::Numeric, Shape::Call))
            }
            Expr::AtTimeZone { timestamp, time_zone } => {
                let (moment, zone) = (self.expression(timestamp)?, self.resolved(time_zone)?);
                let function = values::function("timezone", &[zone.ty, moment.ty]).ok()?;
                let text = format!("({} AT TIME ZONE {})", self.operand(&moment, &[]), zone.text);
                (function.args[1] == moment.ty).then(|| Spelt::new(text, function.result, Shape::Call))
            }
            _ => None,
        }
    }

    fn written_cast(&mut self, operand: &Expr, data_type: &DataType) -> Option<Spelt> {
        let own = || {
            self.style
                .names?
                .catalog
                .data_type(data_type, STORED_PATH)
                .ok()
                .filter(|own| own.domain.is_none())
        };
        let (ty, typmod) =
            syntax::data_type(data_type).ok().or_else(|| own().map(|own| (own.ty, own.typmod)))?;
        // The cast of a written array goes to each of its elements.
        let (Expr::Array(array), Some(element)) = (syntax::unparenthesized(operand), ty.element()) else {
            return self.expression(operand).and_then(|value| self.cast(value, ty, typmod));
        };
        let elements =
            self.expressions(&array.elem)?.into_iter().map(|value| self.cast(value, element, typmod));
        let text = match &elements.collect::<Option<Vec<_>>>()?[..] {
            [] => format!("ARRAY[]::{}", self.type_name(ty, Typmod::NONE)),
            elements => format!("ARRAY[{}]", list(elements)),
        };
        Some(Spelt { typmod, ..Spelt::new(text, ty, Shape::Atom) })
    }

    fn case(
        &mut self,
        subject: Option<&Expr>,
        arms: &[ast::CaseWhen],
        otherwise: Option<&Expr>,
    ) -> Option<Spelt> {
        let null = Expr::value(ast::Value::Null);
        let results = [otherwise.unwrap_or(&null)].into_iter().chain(arms.iter().map(|arm| &arm.result));
        let results = self.expressions(results).and_then(|results| self.unify(results))?;
        let subject = subject.map_or(Some(None), |subject| self.resolved(subject).map(Some))?;
        let mut text = subject.as_ref().map_or(String::new(), |subject| format!(" {}", subject.text));
        for (arm, result) in arms.iter().zip(&results[1..]) {
            let test = match (&subject, self.expression(&arm.condition)?) {
                (None, test) => self.coerce(test, Type::Bool)?,
                // Only a literal shows the type that it is compared as.
                (Some(subject), test) if test.ty == Type::Unknown => {
                    self.coerce(test, Self::signature(subject.ty, "=", Type::Unknown)?[1])?
                }
                (Some(_), test) => test,
            };
            text += &format!("\nWHEN {} THEN {}", test.text, result.text);
        }
        text += &format!("\nELSE {}", results[0].text);
        Some(Spelt::new(format!("\nCASE{}\nEND", indented(&text, 4)), results[0].ty, Shape::Atom))
    }

    fn function(&mut self, function: &ast::Function) -> Option<Spelt> {
        let name = syntax::qualified(&function.name).ok()?.1;
        let given = match &function.args {
            FunctionArguments::None => return keyword(&name),
            FunctionArguments::Subquery(query) => {
                let (text, element) = self.subquery(query).filter(|_| name == "array")?;
                return Some(Spelt::new(format!("ARRAY({text})"), element?.ty.array()?, Shape::Operator));
            }
            FunctionArguments::List(given) => given,
        };
        if values::is_aggregate(&name) || function.over.is_some() {
            return self.aggregate(&name, function, given);
        }
        let operands = plain_arguments(&given.args).ok()?;
        let written = syntax::object_name(&function.name).ok()?;
        if (written.schema.is_some() || !values::is_builtin(&name))
            && self
                .style
                .names
                .is_some_and(|names| !names.catalog.callables(&written, STORED_PATH).is_empty())
        {
            return self.own_call(&written, &operands);
        }
        let (values, ty) = match (&*name, &operands[..]) {
            ("coalesce" | "greatest" | "least", _) => {
                let values = self.expressions(operands).and_then(|values| self.unify(values))?;
                let ty = values.first()?.ty;
                (values, ty)
            }
            ("nullif", [left, right]) => {
                let [left, right] = self.compared(left, right)?;
                let ty = left.ty;
                (vec![left, right], ty)
            }
            ("current_timestamp" | "localtimestamp" | "localtime", [digits]) => {
                let (now, digits) = (keyword(&name)?, digits.to_string().parse().ok()?);
                let typmod = now.ty.typmod(&[digits]).ok()?;
                return Some(Spelt { text: format!("{}({digits})", now.text), typmod, ..now });
            }
            ("nextval", [sequence]) => {
                let sequence = match sequence {
                    Expr::Cast { expr, data_type: DataType::Regclass, .. } => expr,
                    other => *other,
                };
                let mut sequence = self.expression(sequence).filter(|name| name.ty == Type::Unknown)?;
                if let Some(context) =
                    self.style.names.filter(|_| sequence.constant != Some(values::Value::Null))
                {
                    let name = syntax::name_in(sequence.constant?.text()).ok()?;
                    let name = context.visible_name(context.catalog.find(&name, STORED_PATH)?);
                    sequence = self.constant(name.into(), Type::Unknown);
                }
                return Some(Spelt::new(
                    format!("nextval({}::regclass)", sequence.text),
                    Type::Int8,
                    Shape::Call,
                ));
            }
            _ if values::is_set_function(&name) => return self.set_call(&name, &operands),
            _ => return self.plain_call(&name, &operands),
        };
        Some(Spelt::new(format!("{}({})", name.to_uppercase(), list(&values)), ty, Shape::Call))
    }

    /// From `untyped_from` on, a function takes its arguments as they come.
    pub(super) fn fit(&self, values: Vec<Spelt>, types: &[Type], untyped_from: usize) -> Option<Vec<Spelt>> {
        let fit = |(at, (value, &ty))| if at < untyped_from { self.coerce(value, ty) } else { Some(value) };
        values.into_iter().zip(types).enumerate().map(fit).collect()
    }

    fn plain_call(&mut self, name: &str, operands: &[&Expr]) -> Option<Spelt> {
        let values = self.expressions(operands.iter().copied())?;
        let function = values::function(name, &types(&values)).ok()?;
        let values = self.fit(values, &function.args, function.untyped_from)?;
        Some(Spelt::new(format!("{}({})", quote(name), list(&values)), function.result, Shape::Call))
    }

    /// Of one of the database's own functions, or an extension's.
    fn own_call(&mut self, written: &Name, operands: &[&Expr]) -> Option<Spelt> {
        let context = self.style.names?;
        let [object] = context.catalog.callables(written, STORED_PATH)[..] else { return None };
        let values = self.expressions(operands.iter().copied())?;
        let (wanted, result) = match object.as_function() {
            None => values::function(&written.name, &types(&values)).ok().map(|it| (it.args, it.result))?,
            Some(function) => {
                let crate::objects::Returns::One(result) = function.returns else { return None };
                let plain = function
                    .parameters
                    .iter()
                    .map(|it| Some(it.declared.ty).filter(|_| it.declared.domain.is_none()));
                (plain.collect::<Option<_>>()?, result.ty)
            }
        };
        let values = self.fit(values, &wanted, wanted.len())?;
        Some(Spelt::new(
            format!("{}({})", context.object_name(object, &written.name), list(&values)),
            result,
            Shape::Call,
        ))
    }

    /// A call in the standard's syntax, with these words before its operands. It does not show their casts.
    fn with_keywords(&mut self, name: &str, operands: &[&Expr], words: &[&str]) -> Option<Spelt> {
        let values = self.expressions(operands.iter().copied())?;
        let function = values::function(name, &types(&values)).ok()?;
        let mut text = String::new();
        for ((value, &ty), word) in values.into_iter().zip(&function.args).zip(words) {
            text += word;
            text += &match value.ty {
                Type::Unknown => self.coerce(value, ty)?.text,
                own if own == ty => value.text,
                _ => self.operand(&value, &[]),
            };
        }
        Some(Spelt::new(text + ")", function.result, Shape::Call))
    }
}
