//! Composite types. A value is its text, spelt as PostgreSQL would write it in UTC, and is taken apart again for each use of a field.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use values::{Coercion, Env, Record, Result, SqlError, Type, Typmod, Value, Zone, fail};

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
    values::spell_row(fields.iter().map(|field| (!field.is_null()).then(|| field.text()))).map(Value::from)
}

impl Catalog {
    pub fn composites(&self) -> impl Iterator<Item = (&Defined, &Composite)> {
        self.objects()
            .filter_map(|it| if let Body::Composite(own) = &it.body { Some((it, own)) } else { None })
    }

    /// None unless it is a composite type, or that of a relation's rows.
    pub fn fields(&self, ty: Type) -> Cow<'_, [Column]> {
        let Type::Composite(id) = ty else { return Cow::default() };
        match ty.relation().and_then(|id| self.find_id(id)).map(|relation| relation.columns()) {
            Some(all) if all.iter().any(|it| it.dropped) => {
                all.iter().filter(|it| !it.dropped).cloned().collect()
            }
            Some(all) => all.into(),
            None => {
                self.composites().find(|(it, _)| it.id == id).map_or(&[][..], |(_, own)| &own.fields).into()
            }
        }
    }

    /// Whether every session is sure to spell its values as they are held.
    pub fn is_spelt_alike(&self, ty: Type) -> bool {
        let varies = |field: &Column| {
            matches!(
                field.ty.element().unwrap_or(field.ty),
                Type::Timestamptz | Type::TstzRange | Type::Interval | Type::Composite(_)
            )
        };
        !self.fields(ty.element().unwrap_or(ty)).iter().any(varies)
    }

    /// A value of this type as one of the [opened](Type::opened) type.
    pub fn open(&self, ty: Type, value: &Value) -> Result<Value> {
        match (ty, value) {
            (Type::CompositeArray(id), Value::Array(items)) => items
                .iter()
                .map(|it| self.open(Type::Composite(id), it))
                .collect::<Result<_>>()
                .map(Value::Array),
            (Type::Composite(_), Value::Text(text)) => {
                let field = |(Column { name, ty, .. }, text): (&Column, Option<String>)| {
                    let value = text.map(|text| ty.parse_text(&text, &Env::default())).transpose()?.into();
                    Ok((name.clone(), *ty, self.open(*ty, &value)?))
                };
                Record::of(self.fields(ty).iter().zip(split(text)?).map(field).collect::<Result<_>>()?)
            }
            _ => value.copy(),
        }
    }

    /// Checks what a client wrote, and spells it as it is kept. It must need no checks but its fields' own, and read the
    /// same in every session.
    pub fn read_composite(&self, ty: Type, text: &str) -> Result<Value> {
        const YEAR_MICROSECONDS: i64 = 365 * 86_400_000_000;
        let (fields, written, env) = (self.fields(ty), split(text)?, Env::default());
        if fields.iter().any(|field| field.domain.is_some()) {
            return Err(SqlError::unsupported(
                "the text of a row that has a field of a domain",
                "Write ROW(...).",
            ));
        }
        if written.len() != fields.len() {
            fail!(INVALID_TEXT, "malformed record literal: \"{text:.200}\"");
        }
        let read = |(Column { ty, typmod, .. }, text): (&Column, Option<String>)| {
            let Some(text) = text else { return Ok(Value::Null) };
            let mut value = ty.parse_text(&text, &env)?;
            self.finish_reading(*ty, &mut value)?;
            let elsewhere =
                || Zone::named("Pacific/Chatham").map(|zone| Env::new(YEAR_MICROSECONDS + 1, zone, 0));
            if ty.holds_moments() && ty.parse_text(&text, &elsewhere()?)? != value {
                return Err(SqlError::unsupported(
                    format_args!("'{text}' in a composite's text"),
                    "Write ROW(...), or a time with its offset.",
                ));
            } else if *typmod != Typmod::NONE {
                value = values::cast(*ty, *ty, *typmod, Coercion::Assignment)?.call(&[value], &env)?;
            }
            Ok(ty.to_text(&value, &env).into())
        };
        spell(&fields.iter().zip(written).map(read).collect::<Result<Vec<_>>>()?)
    }
}
