//! The binary format.

use account::Metered;
use bytes::BufMut;

use super::array::unsupported_shape;
use crate::{
    Env, Interval, Numeric, Range, Result, Type, Value, fail,
    functions::bits,
    hstore::Hstore,
    network::Network,
    range::{Bound, subtype},
    time,
};

const JSONB_VERSION: u8 = 1;

/// The bytes of a value that are still to be read.
pub struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        match self.0.split_off(..length) {
            Some(taken) => Ok(taken),
            None => fail!(PROTOCOL_VIOLATION, "insufficient data left in message"),
        }
    }

    fn rest(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        Ok(self.take(N)?.try_into().expect("N bytes were taken"))
    }

    fn i32(&mut self) -> Result<i32> {
        self.array().map(i32::from_be_bytes)
    }

    fn i64(&mut self) -> Result<i64> {
        self.array().map(i64::from_be_bytes)
    }
}

impl Type {
    pub fn read_binary(self, bytes: &[u8], env: &Env) -> Result<Value> {
        let mut reader = Reader(bytes);
        let value = match self {
            Self::Bool => (reader.array()? != [0]).into(),
            Self::Int2 => Value::Int(i16::from_be_bytes(reader.array()?).into()),
            Self::Int4 => reader.i32()?.into(),
            Self::Int8 | Self::Money => reader.i64()?.into(),
            Self::Lsn | Self::Xid8 => super::counter::checked(self, reader.i64()?)?,
            Self::Oid => Value::Int(u32::from_be_bytes(reader.array()?).into()),
            Self::Float4 => Value::Float(f32::from_be_bytes(reader.array()?).into()),
            Self::Float8 => f64::from_be_bytes(reader.array()?).into(),
            Self::Numeric => Numeric::read(&mut reader)?.into(),
            Self::Char => match reader.array()? {
                [0] => "".into(),
                byte => self.read_text(&byte, env)?,
            },
            Self::Bytea => reader.rest().to_vec().into(),
            Self::Uuid => reader.take(16)?.to_vec().into(),
            Self::Date => Value::Int(match reader.i32()? {
                i32::MIN => i64::MIN,
                i32::MAX => i64::MAX,
                days => time::check_date(days.into())?,
            }),
            Self::Time => match reader.i64()? {
                micros @ 0..=time::DAY => micros.into(),
                _ => return Err(time::out_of_range("time")),
            },
            Self::Timestamp | Self::Timestamptz => match reader.i64()? {
                micros if time::is_finite(micros) => time::check_timestamp(micros.into())?.into(),
                infinity => infinity.into(),
            },
            Self::Interval => {
                Interval { micros: reader.i64()?, days: reader.i32()?, months: reader.i32()? }.into()
            }
            Self::Jsonb | Self::JsonPath => match reader.array()? {
                [JSONB_VERSION] => self.read_text(reader.rest(), env)?,
                [version] => fail!(INTERNAL, "unsupported jsonb version number {version}"),
            },
            Self::Hstore => read_hstore(&mut reader, env)?,
            Self::Array(element) => read_array(*element, &mut reader, env)?,
            Self::EnumArray(element) => read_array(Self::Enum(element), &mut reader, env)?,
            Self::Record => return Err(crate::record::no_input()),
            Self::Composite(_) | Self::CompositeArray(_) => {
                return Err(crate::SqlError::unsupported(
                    "the binary form of a composite value",
                    "Send it as text, or as ROW($1, $2).",
                ));
            }
            Self::Int4Range
            | Self::Int8Range
            | Self::NumRange
            | Self::DateRange
            | Self::TsRange
            | Self::TstzRange => read_range(self, &mut reader, env)?.into(),
            Self::Bit | Self::Varbit => match usize::try_from(reader.i32()?) {
                Ok(length) => bits::unpack(reader.take(length.div_ceil(8))?, length)?,
                Err(_) => fail!(INVALID_BINARY, "invalid length in external bit string"),
            },
            Self::Inet | Self::Cidr => Network::read(self, reader.rest())?.into_value(self),
            Self::Unknown
            | Self::Void
            | Self::Citext
            | Self::Enum(_)
            | Self::Text
            | Self::Varchar
            | Self::Bpchar
            | Self::Name
            | Self::Json => self.read_text(reader.rest(), env)?,
        };
        if !reader.0.is_empty() {
            fail!(INVALID_BINARY, "incorrect binary data format for type {self}");
        }
        Ok(value)
    }

    /// Appends the binary format, without a length. NULL appends nothing.
    pub fn write_binary(self, value: &Value, out: &mut impl BufMut) {
        match (self, value) {
            (_, Value::Null) => {}
            (_, Value::Bool(value)) => out.put_u8(u8::from(*value)),
            (Self::Date, Value::Int(days)) => {
                out.put_i32((*days).clamp(i32::MIN.into(), i32::MAX.into()) as i32)
            }
            (_, Value::Int(value)) => out.put_int(*value, self.length() as usize),
            (Self::Float4, Value::Float(value)) => out.put_f32(*value as f32),
            (_, Value::Float(value)) => out.put_f64(*value),
            (_, Value::Numeric(value)) => value.write(out),
            (_, Value::Interval(interval)) => {
                out.put_i64(interval.micros);
                out.put_i32(interval.days);
                out.put_i32(interval.months);
            }
            (Self::Char, Value::Text(text)) => out.put_u8(text.bytes().next().unwrap_or(0)),
            (Self::Bit | Self::Varbit, Value::Text(text)) => {
                out.put_i32(text.len() as i32);
                out.put_slice(&bits::pack(text));
            }
            (Self::Inet | Self::Cidr, _) => out.put_slice(&Network::held(value).bytes(self)),
            (Self::Jsonb | Self::JsonPath, Value::Text(text)) => {
                out.put_u8(JSONB_VERSION);
                out.put_slice(text.as_bytes());
            }
            (Self::Hstore, _) => write_hstore(&Hstore::held(value), out),
            (_, Value::Text(text)) => out.put_slice(text.as_bytes()),
            (_, Value::Bytes(bytes)) => out.put_slice(bytes),
            (_, Value::Record(record)) => out.put_slice(&record.to_binary()),
            (_, Value::Range(range)) => write_range(self, range, out),
            (_, Value::Array(items)) => {
                write_array(self.element().expect("an array has an array type"), items, out)
            }
        }
    }
}

/// The flags that lead a range. The upper bound's are one place higher than the lower's.
const EMPTY: u8 = 1;
const INCLUSIVE: u8 = 2;
const INFINITE: u8 = 8;

fn read_hstore(reader: &mut Reader, env: &Env) -> Result<Value> {
    let mut pairs = Vec::new();
    for _ in 0..2 * i64::from(reader.i32()?) {
        account::spend(1)?;
        pairs.push(match usize::try_from(reader.i32()?) {
            Ok(length) => Type::Text.read_text(reader.take(length)?, env)?,
            Err(_) => Value::Null,
        });
    }
    Hstore::of(pairs.chunks(2).map(|pair| (&pair[0], &pair[1])))?.into_value()
}

fn write_hstore(hstore: &Hstore, out: &mut impl BufMut) {
    out.put_i32(hstore.pairs().count() as i32);
    for text in hstore.pairs().flat_map(|(key, value)| [Some(key), value]) {
        out.put_i32(text.map_or(-1, |text| text.len() as i32));
        out.put_slice(text.unwrap_or_default().as_bytes());
    }
}

fn read_range(ty: Type, reader: &mut Reader, env: &Env) -> Result<Range> {
    let [flags] = reader.array()?;
    if flags & EMPTY != 0 {
        return Ok(Range::EMPTY);
    }
    let mut bound = |is_upper: bool| {
        let has = |flag: u8| flags & flag << u8::from(is_upper) != 0;
        let length = if has(INFINITE) { None } else { Some(reader.i32()? as usize) };
        let value = length.map(|length| subtype(ty).read_binary(reader.take(length)?, env)).transpose()?;
        Ok::<_, crate::SqlError>(Bound { value: value.into(), is_inclusive: has(INCLUSIVE), is_upper })
    };
    Range::new(ty, bound(false)?, bound(true)?)
}

fn write_range(ty: Type, range: &Range, out: &mut impl BufMut) {
    let flags = |bound: &Bound| {
        (u8::from(bound.is_inclusive) * INCLUSIVE + u8::from(bound.value.is_null()) * INFINITE)
            << u8::from(bound.is_upper)
    };
    out.put_u8(range.bounds().iter().map(flags).reduce(|lower, upper| lower | upper).unwrap_or(EMPTY));
    for bound in range.bounds().iter().filter(|bound| !bound.value.is_null()) {
        let mut bytes = Vec::new();
        subtype(ty).write_binary(&bound.value, &mut bytes);
        out.put_i32(bytes.len() as i32);
        out.put_slice(&bytes);
    }
}

fn read_array(element: Type, reader: &mut Reader, env: &Env) -> Result<Value> {
    let (dimensions, flags, oid) = (reader.i32()?, reader.i32()?, reader.i32()? as u32);
    if dimensions < 0 || !matches!(flags, 0 | 1) {
        fail!(INVALID_BINARY, "invalid array header");
    }
    // As in PostgreSQL, only the system's oids are checked: the others differ from database to database.
    const FIRST_UNSTABLE: u32 = 10_000;
    if oid != element.oid() && oid.max(element.oid()) < FIRST_UNSTABLE {
        fail!(DATATYPE_MISMATCH, "binary data has array element type {oid} instead of expected {element}");
    }
    let count = match dimensions {
        0 => 0,
        1 => match (reader.i32()?, reader.i32()?) {
            (count @ 0.., 1) | (count @ 0, _) => count,
            _ => return Err(unsupported_shape()),
        },
        _ => return Err(unsupported_shape()),
    };
    Value::gather((0..count).map(|_| match reader.i32()? {
        -1 => Ok(Value::Null),
        length if length as usize > reader.0.len() => {
            fail!(INVALID_BINARY, "insufficient data left in message")
        }
        length => element.read_binary(reader.take(length as usize)?, env),
    }))
}

fn write_array(element: Type, items: &[Value], out: &mut impl BufMut) {
    out.put_i32(i32::from(!items.is_empty()));
    out.put_i32(i32::from(items.iter().any(Value::is_null)));
    out.put_u32(element.oid());
    if !items.is_empty() {
        out.put_i32(items.len() as i32);
        out.put_i32(1);
    }
    let mut bytes = Vec::new();
    for item in items.iter().metered() {
        bytes.clear();
        element.write_binary(item, &mut bytes);
        out.put_i32(if item.is_null() { -1 } else { bytes.len() as i32 });
        out.put_slice(&bytes);
    }
}
