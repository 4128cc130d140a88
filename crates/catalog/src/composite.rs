//! Composite types. A value is its text, spelt as PostgreSQL would write it, and is taken apart again for each use of a field.

use serde::{Deserialize, Serialize};
use values::{Coercion, Env, Result, SqlError, Type, Typmod, Value, Zone, fail};

use crate::{
    Catalog, Column, Id,
    objects::{Body, Defined},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Composite {
    /// Its row in `pg_class`.
    pub relation: Id,
    pub fields: Vec<Column>,
}

fn is_space(letter: char) -> bool {
    matches!(letter, ' ' | '\t'..='\r')
}

/// The text of each field.
pub fn split(text: &str) -> Result<Vec<Option<String>>> {
    account::spend(1 + text.len() / 4)?;
    account::afford(text.len())?;
    let (mut rest, mut fields) = (text.trim_start_matches(is_space).chars(), Vec::new());
    let (mut field, mut is_quoted, is_open) = (None::<String>, false, rest.next() == Some('('));
    while let Some(letter) = rest.next().filter(|_| is_open && fields.len() <= crate::MAX_COLUMNS) {
        match (letter, is_quoted) {
            (',', false) => fields.push(field.take()),
            (')', false) if rest.all(is_space) => return Ok([fields, vec![field]].concat()),
            (')', false) => break,
            ('\\', _) => field.get_or_insert_default().extend(rest.next()),
            ('"', true) if rest.as_str().starts_with('"') => {
                field.get_or_insert_default().extend(rest.next())
            }
            ('"', _) => (is_quoted, field) = (!is_quoted, field.or(Some(String::new()))),
            _ => field.get_or_insert_default().push(letter),
        }
    }
    fail!(INVALID_TEXT, "malformed record literal: \"{text:.200}\"")
}

pub fn spell(fields: &[Value]) -> Result<Value> {
    let mut text = String::new();
    for field in fields {
        text.push(if text.is_empty() { '(' } else { ',' });
        let Value::Text(field) = field else { continue };
        account::spend(1 + field.len() / 4)?;
        account::afford(text.len() + 2 * field.len())?;
        match field.is_empty() || field.contains(|letter| is_space(letter) || "\"\\(),".contains(letter)) {
            true => text += &format!("\"{}\"", field.replace('\\', "\\\\").replace('"', "\"\"")),
            false => text += field,
        }
    }
    Ok((text + ")").into())
}

impl Catalog {
    pub fn composites(&self) -> impl Iterator<Item = (&Defined, &Composite)> {
        self.objects()
            .filter_map(|it| if let Body::Composite(own) = &it.body { Some((it, own)) } else { None })
    }

    /// None unless it is a composite type.
    pub fn fields(&self, ty: Type) -> &[Column] {
        let Type::Composite(id) = ty else { return &[] };
        self.composites().find(|(object, _)| object.id == id).map_or(&[], |(_, own)| &own.fields)
    }

    /// The same, if it can have values. Their text must need no checks but its fields' own, and read the same in every session.
    pub fn fields_of_value(&self, ty: Type) -> Result<&[Column]> {
        let is_odd = |field: &&Column| {
            let ty = field.ty.element().unwrap_or(field.ty);
            field.domain.is_some()
                || matches!(ty, Type::Timestamptz | Type::TstzRange | Type::Interval | Type::Composite(_))
        };
        match self.fields(ty).iter().find(is_odd) {
            None => Ok(self.fields(ty)),
            Some(field) => Err(SqlError::unsupported(
                format_args!("a composite value with a field such as \"{}\"", field.name),
                "A field cannot be a timestamptz, an interval, a domain or a composite. Use columns, or jsonb.",
            )),
        }
    }

    /// Checks what a client wrote, and spells it as it is kept.
    pub fn read_composite(&self, ty: Type, text: &str) -> Result<Value> {
        const YEAR_MICROSECONDS: i64 = 365 * 86_400_000_000;
        let (fields, written, env) = (self.fields_of_value(ty)?, split(text)?, Env::default());
        if written.len() != fields.len() {
            fail!(INVALID_TEXT, "malformed record literal: \"{text:.200}\"");
        }
        let read = |(Column { ty, typmod, .. }, text): (&Column, Option<String>)| {
            let Some(text) = text else { return Ok(Value::Null) };
            let mut value = ty.parse_text(&text, &env)?;
            self.finish_reading(*ty, &mut value)?;
            let later = Env::new(YEAR_MICROSECONDS + 1, Zone::UTC, 0);
            if ty.holds_moments() && ty.parse_text(&text, &later)? != value {
                return Err(SqlError::unsupported(
                    format_args!("'{text}' in a composite's text"),
                    "Write ROW(...).",
                ));
            } else if *typmod != Typmod::NONE {
                value = values::cast(*ty, *ty, *typmod, Coercion::Assignment)?.call(&[value], &env)?;
            }
            Ok(ty.to_text(&value, &env).into())
        };
        spell(&fields.iter().zip(written).map(read).collect::<Result<Vec<_>>>()?)
    }
}
