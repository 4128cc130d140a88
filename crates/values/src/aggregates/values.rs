//! Aggregates that count values, pick one, or gather them all.

use std::cmp::Ordering;

use super::{Aggregates, Fold, start};
use crate::{
    Native, Result, Type, Value, error::check_size, functions::compare::ordered, json, routine::Call,
};

pub fn add(table: &mut Aggregates) {
    table.add("count([any]) -> int8", start::<Count>).native(Native::Aggregate);

    // Of equal values SQLite keeps the first, which only matters where they can be spelt differently.
    for ty in "int2 int4 int8 oid pg_lsn xid8 money text date time timestamp timestamptz".split(' ') {
        table.add(&format!("min({ty}) -> {ty}"), || reduce(least)).native(Native::Aggregate);
        table.add(&format!("max({ty}) -> {ty}"), || reduce(greatest)).native(Native::Aggregate);
    }
    for ty in "numeric float4 float8 interval bpchar inet citext anyarray".split(' ') {
        table.add(&format!("min({ty}) -> {ty}"), || reduce(least));
        table.add(&format!("max({ty}) -> {ty}"), || reduce(greatest));
    }
    table.add("bool_and every(bool) -> bool", || reduce(least));
    table.add("bool_or(bool) -> bool", || reduce(greatest));
    for ty in ["int2", "int4", "int8"] {
        table.add(&format!("bit_and({ty}) -> {ty}"), || {
            reduce(|so_far, row| Ok((so_far.int() & row[0].int()).into()))
        });
        table.add(&format!("bit_or({ty}) -> {ty}"), || {
            reduce(|so_far, row| Ok((so_far.int() | row[0].int()).into()))
        });
        table.add(&format!("bit_xor({ty}) -> {ty}"), || {
            reduce(|so_far, row| Ok((so_far.int() ^ row[0].int()).into()))
        });
    }

    table.add("string_agg(text, text) -> text", start::<Joined>).takes_nulls();
    table.refuse("bit_and bit_or bit_xor(bit) -> bit");
    table.refuse("string_agg(bytea, bytea) -> bytea");
    table.add("array_agg(anynonarray) -> anyarray", start::<Gathered>).takes_nulls();
    table.refuse("array_agg(anyarray) -> anyarray");
    table.add("gathered(any...) -> bytea", start::<Rows>).takes_nulls();
    // `json_agg` of rows, which come as objects. PostgreSQL puts each on a line of its own.
    table
        .add("json_rows(json) -> json", || Box::new(Document { text: String::new(), is_of_rows: true }))
        .takes_nulls();
    for ty in ["json", "jsonb"] {
        table.add(&format!("{ty}_agg(anyelement) -> {ty}"), start::<Document>).takes_nulls().stable();
        table.add(&format!("{ty}_object_agg(any, any) -> {ty}"), start::<Document>).takes_nulls().stable();
    }
}

#[derive(Default)]
struct Count(i64);

impl Fold for Count {
    fn step(&mut self, _: &Call) -> Result<()> {
        self.0 += 1;
        Ok(())
    }

    fn value(&self, _: Type) -> Result<Value> {
        Ok(self.0.into())
    }
}

/// Each row's arguments as `postcard` writes a list of them, for an aggregate that a database has defined.
#[derive(Default)]
struct Rows(Vec<u8>);

impl Fold for Rows {
    fn step(&mut self, row: &Call) -> Result<()> {
        self.0 = postcard::to_extend(&row[..], std::mem::take(&mut self.0)).expect("plain data serializes");
        crate::error::check_size(self.0.len())
    }

    fn value(&self, _: Type) -> Result<Value> {
        account::spend_on(self.0.len())?;
        Ok(self.0.clone().into())
    }
}

type Combine = fn(Value, &Call) -> Result<Value>;

/// Starts with the first value, and combines each later one with what it has.
struct Reduce(Value, Combine);

fn reduce(combine: Combine) -> Box<dyn Fold> {
    Box::new(Reduce(Value::Null, combine))
}

impl Fold for Reduce {
    fn step(&mut self, row: &Call) -> Result<()> {
        self.0 = if self.0.is_null() { row[0].clone() } else { self.1(std::mem::take(&mut self.0), row)? };
        Ok(())
    }

    fn value(&self, _: Type) -> Result<Value> {
        Ok(self.0.clone())
    }
}

fn least(best: Value, row: &Call) -> Result<Value> {
    extreme(best, row, Ordering::Less)
}

fn greatest(best: Value, row: &Call) -> Result<Value> {
    extreme(best, row, Ordering::Greater)
}

/// Of equal values PostgreSQL keeps the last, except for `char(n)`.
fn extreme(best: Value, row: &Call, wanted: Ordering) -> Result<Value> {
    crate::functions::compare::check_order_is_known(row.result)?;
    let order = ordered(row.result)?.compare(&best, &row[0]);
    Ok(if order == wanted || order.is_eq() && row.result == Type::Bpchar { best } else { row[0].clone() })
}

#[derive(Default)]
struct Joined(Option<String>);

impl Fold for Joined {
    fn step(&mut self, row: &Call) -> Result<()> {
        let Value::Text(text) = &row[0] else { return Ok(()) };
        if let (Some(joined), Value::Text(separator)) = (&mut self.0, &row[1]) {
            joined.push_str(separator);
        }
        let joined = self.0.get_or_insert_default();
        joined.push_str(text);
        check_size(joined.len())
    }

    fn value(&self, _: Type) -> Result<Value> {
        account::afford(self.0.as_ref().map_or(0, String::len))?;
        Ok(self.0.clone().into())
    }
}

#[derive(Default)]
struct Gathered {
    items: Vec<Value>,
    bytes: usize,
}

impl Fold for Gathered {
    fn step(&mut self, row: &Call) -> Result<()> {
        self.items.push(row[0].clone());
        self.bytes += row[0].size();
        check_size(self.bytes)
    }

    fn value(&self, _: Type) -> Result<Value> {
        account::afford(self.bytes)?;
        Ok((!self.items.is_empty()).then(|| self.items.clone()).into())
    }
}

/// A JSON array or object, as yet without its closing bracket. The spacing is PostgreSQL's.
#[derive(Default)]
struct Document {
    text: String,
    is_of_rows: bool,
}

impl Fold for Document {
    fn step(&mut self, row: &Call) -> Result<()> {
        let last = row.len() - 1;
        self.text += match (self.text.is_empty(), &row[..]) {
            (true, [_]) => "[",
            (true, _) => "{ ",
            (false, [Value::Array(_) | Value::Record(_)]) => ", \n ",
            (false, [Value::Text(_)]) if self.is_of_rows => ", \n ",
            (false, _) => ", ",
        };
        if last == 1 {
            self.text += &(json::encode_key(row.types[0], &row[0], row.env)? + " : ");
        }
        self.text += &json::encode(row.types[last], &row[last], row.env);
        check_size(self.text.len())
    }

    fn value(&self, result: Type) -> Result<Value> {
        match self.text.as_bytes().first() {
            None => Ok(Value::Null),
            Some(b'[') => json::document(result, format!("{}]", self.text)),
            Some(_) => json::document(result, format!("{} }}", self.text)),
        }
    }
}
