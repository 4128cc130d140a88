//! Types as they are written.

use sqlparser::ast::{self, ArrayElemTypeDef, DataType, Expr, ObjectName};
use values::{Result, Type, Typmod, fail};

use crate::{
    Name, is_plain, object_name, parse, qualified, refuse,
    walk::{Edit, Walk},
};

/// A type's name in lower case, without its schema and modifiers, and those modifiers.
pub fn type_name(data_type: &DataType) -> (String, Vec<i64>) {
    let text =
        data_type.to_string().to_ascii_lowercase().replace("pg_catalog.", "").replace("\"pg_catalog\".", "");
    let (mut name, mut numbers) = (String::new(), Vec::new());
    let mut rest = &*text;
    while let Some((before, after)) = rest.split_once(['(', '[']) {
        let (inside, after) = after.split_once([')', ']']).unwrap_or((after, ""));
        name.push_str(before);
        if rest[before.len()..].starts_with('[') {
            name.push_str("[]");
        } else {
            numbers.extend(inside.split(',').map(|number| number.trim().parse().unwrap_or(i64::MIN)));
        }
        rest = after;
    }
    name.push_str(rest);
    if name != "\"char\"" {
        name.retain(|letter| letter != '"');
    }
    (name.replace(" array", "[]"), numbers)
}

/// The name of a type that is not PostgreSQL's own, and whether an array of it is meant.
pub fn own_type(data_type: &DataType) -> Option<(Name, bool)> {
    let mut element = data_type;
    while let DataType::Array(ArrayElemTypeDef::SquareBracket(inner, _)) = element {
        element = inner;
    }
    let name = match element {
        DataType::Custom(name, _) => object_name(name).ok()?,
        // The parser knows the types of a dozen dialects.
        _ if self::data_type(element).is_ok() => return None,
        _ => Some(type_name(element).0).filter(|name| is_plain(name)).map(Name::plain)?,
    };
    let is_systems = match name.schema.as_deref() {
        Some(schema) => ["pg_catalog", "information_schema"].contains(&schema),
        None => values::is_builtin(&name.name),
    };
    (!is_systems).then_some((name, element != data_type))
}

pub fn data_type(data_type: &DataType) -> Result<(Type, Typmod)> {
    let (name, numbers) = type_name(data_type);
    let numbers = match (name.trim_end_matches("[]"), &numbers[..]) {
        ("bit", []) if !data_type.to_string().contains(['"', '.']) => &[1][..],
        ("char" | "character", []) => &[1][..],
        ("float", [1..=24]) if name == "float" => return Ok((Type::Float4, Typmod::NONE)),
        ("float", [1..=24]) => return Ok((Type::Array(&Type::Float4), Typmod::NONE)),
        ("float", [25..=53]) => &[],
        ("float", [_]) => fail!(INVALID_PARAMETER, "precision for type float must be between 1 and 53 bits"),
        (_, numbers) => numbers,
    };
    // In quotes or after a schema, only the catalog's own name for a type will do: `int4`, and not `integer`.
    let mut element = data_type;
    while let DataType::Array(ArrayElemTypeDef::SquareBracket(inner, _)) = element {
        element = inner;
    }
    if let DataType::Custom(written, _) = element
        && written.to_string().contains(['"', '.'])
    {
        let (schema, own) = qualified(written)?;
        let is_known = values::is_builtin(own.trim_start_matches('_'));
        match schema.as_deref() {
            Some("information_schema") => return refuse(format_args!("type {written}")),
            None | Some("pg_catalog") if is_known && own == "char" && numbers == [1] => {
                return refuse(format_args!("type {written}"));
            }
            None | Some("pg_catalog") if is_known => {}
            _ => fail!(UNDEFINED_OBJECT, "type \"{own}\" does not exist"),
        }
    }
    // The catalog says whether this database has an extension's.
    match Type::from_name(&name).filter(|ty| !ty.is_of_extension()) {
        Some(ty) => Ok((ty, ty.typmod(numbers)?)),
        None if matches!(data_type, DataType::Custom(_, _))
            && !values::is_builtin(name.trim_end_matches("[]")) =>
        {
            fail!(UNDEFINED_OBJECT, "type \"{name}\" does not exist")
        }
        None => refuse(format_args!("type {name}")),
    }
}

/// Lets these change each type and each function's name in a tree.
pub fn each_type_and_function(
    tree: &mut impl Walk,
    on_type: &dyn Fn(&mut DataType),
    on_function: &dyn Fn(&mut ObjectName),
) {
    tree.edit(|part| match part {
        Edit::Expr(Expr::Cast { expr, data_type, .. }) if type_name(data_type).0 == "regtype" => {
            if let Expr::Value(literal) = &mut **expr
                && let ast::Value::SingleQuotedString(text) = &mut literal.value
                && let Ok(mut named) = parse(text, |parser| parser.parse_data_type())
                && own_type(&named).is_some()
            {
                on_type(&mut named);
                *text = named.to_string();
            }
        }
        Edit::Expr(Expr::Cast { data_type, .. } | Expr::TypedString(ast::TypedString { data_type, .. })) => {
            on_type(data_type)
        }
        Edit::Expr(Expr::Function(call)) => on_function(&mut call.name),
        Edit::Factor(factor) => {
            if let ast::TableFactor::Table { name, args: Some(_), .. }
            | ast::TableFactor::Function { name, .. } = factor
            {
                on_function(name);
            }
            if let ast::TableFactor::Table { alias: Some(alias), .. }
            | ast::TableFactor::Function { alias: Some(alias), .. } = factor
            {
                alias.columns.iter_mut().flat_map(|column| &mut column.data_type).for_each(on_type);
            }
        }
        _ => {}
    });
}
