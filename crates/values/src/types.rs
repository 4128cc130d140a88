//! The types that we know, under PostgreSQL's names and object ids.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Result, SqlError, fail};

/// The most that a `name` holds, and so any identifier. PostgreSQL cuts longer ones short.
pub const MAX_NAME_BYTES: usize = 63;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "u32", try_from = "u32")]
pub enum Type {
    /// A quoted literal, NULL or parameter whose context has not yet given it a type.
    Unknown,
    Void,
    Bool,
    Int2,
    Int4,
    Int8,
    Oid,
    Numeric,
    Float4,
    Float8,
    /// A count of cents, written as the C locale writes dollars.
    Money,
    /// A position in the change feed, and a transaction's number. Only the lower half of their range is known.
    Lsn,
    Xid8,
    Text,
    Varchar,
    /// `char(n)`: padded with blanks, which comparisons ignore.
    Bpchar,
    Name,
    /// The catalog's one-byte `"char"`.
    Char,
    Bytea,
    Uuid,
    Date,
    Time,
    Timestamp,
    Timestamptz,
    Interval,
    Json,
    Jsonb,
    JsonPath,
    Inet,
    Cidr,
    /// These two are held as text of zeros and ones.
    Bit,
    Varbit,
    Int4Range,
    Int8Range,
    NumRange,
    DateRange,
    TsRange,
    TstzRange,
    /// Text that compares as its lower case does. Only a database with the extension may name it.
    Citext,
    /// Likewise. It is held as its text, in which the keys are in order.
    Hstore,
    /// The oid of one database's enum. Its values are their labels, and only that database's catalog knows which
    /// there are and in what order.
    Enum(u32),
    /// The same for a composite type, or the type of a table's rows. Its values are their text, as it is spelt in UTC.
    /// A routine that looks inside one takes it [opened](Type::opened).
    Composite(u32),
    /// A row of any fields.
    Record,
    /// One dimension, counted from 1. Make one with [`Type::array`].
    Array(&'static Type),
    /// The same, with its element's oid.
    EnumArray(u32),
    CompositeArray(u32),
}

/// The groups within which PostgreSQL looks for a common type. The discriminant is `typcategory`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Category {
    Array = b'A',
    Boolean = b'B',
    Composite = b'C',
    DateTime = b'D',
    Enum = b'E',
    Network = b'I',
    Number = b'N',
    Pseudo = b'P',
    Range = b'R',
    String = b'S',
    Timespan = b'T',
    User = b'U',
    Bits = b'V',
    Unknown = b'X',
    Internal = b'Z',
}

struct Facts {
    ty: Type,
    oid: u32,
    /// Zero if there are no arrays of it.
    array_oid: u32,
    length: i16,
    category: Category,
    name: &'static str,
    sql_name: &'static str,
}

const RANGES: [(Type, Type); 6] = [
    (Type::Int4Range, Type::Int4),
    (Type::Int8Range, Type::Int8),
    (Type::NumRange, Type::Numeric),
    (Type::DateRange, Type::Date),
    (Type::TsRange, Type::Timestamp),
    (Type::TstzRange, Type::Timestamptz),
];

/// From here on, each even oid is an enum's and the next is that of its arrays.
const FIRST_ENUM: u32 = 1 << 30;
const ENUM: Facts = Facts {
    ty: Type::Enum(0),
    oid: 0,
    array_oid: 0,
    length: 4,
    category: Category::Enum,
    name: "enum",
    sql_name: "enum",
};

/// The type of a relation's rows has the relation's oid with the first of these bits, and that of their arrays has both.
const OF_ROWS: [u32; 2] = [1 << 29, 1 << 28];
/// From here on, each even oid is a composite type's and the next is that of its arrays.
const FIRST_COMPOSITE: u32 = 3 << 29;
const COMPOSITE: Facts = Facts { ty: Type::Composite(0), length: -1, category: Category::Composite, ..ENUM };

macro_rules! facts {
    ($($ty:ident $oid:literal $array_oid:literal $length:literal $category:ident $name:literal $sql_name:literal;)+) => {
        static SCALARS: &[&Facts] = &[$(Type::$ty.facts()),+];

        impl Type {
            /// For an array, its element's.
            const fn facts(self) -> &'static Facts {
                match self {
                    $(Self::$ty => &Facts {
                        ty: Self::$ty,
                        oid: $oid,
                        array_oid: $array_oid,
                        length: $length,
                        category: Category::$category,
                        name: $name,
                        sql_name: $sql_name,
                    },)+
                    Self::Array(element) => element.facts(),
                    Self::Enum(_) | Self::EnumArray(_) => &ENUM,
                    Self::Composite(_) | Self::CompositeArray(_) => &COMPOSITE,
                }
            }
        }
    };
}

facts! {
    Int8         20 1016  8 Number   "int8"        "bigint";
    Int4         23 1007  4 Number   "int4"        "integer";
    Text         25 1009 -1 String   "text"        "text";
    Bool         16 1000  1 Boolean  "bool"        "boolean";
    Unknown     705    0 -2 Unknown  "unknown"     "unknown";
    Int2         21 1005  2 Number   "int2"        "smallint";
    Numeric    1700 1231 -1 Number   "numeric"     "numeric";
    Varchar    1043 1015 -1 String   "varchar"     "character varying";
    Timestamptz 1184 1185 8 DateTime "timestamptz" "timestamp with time zone";
    Timestamp  1114 1115  8 DateTime "timestamp"   "timestamp without time zone";
    Date       1082 1182  4 DateTime "date"        "date";
    Time       1083 1183  8 DateTime "time"        "time without time zone";
    Interval   1186 1187 16 Timespan "interval"    "interval";
    Uuid       2950 2951 16 User     "uuid"        "uuid";
    Float8      701 1022  8 Number   "float8"      "double precision";
    Float4      700 1021  4 Number   "float4"      "real";
    Bpchar     1042 1014 -1 String   "bpchar"      "character";
    Bytea        17 1001 -1 User     "bytea"       "bytea";
    Jsonb      3802 3807 -1 User     "jsonb"       "jsonb";
    Json        114  199 -1 User     "json"        "json";
    JsonPath   4072 4073 -1 User     "jsonpath"    "jsonpath";
    Money       790  791  8 Number   "money"       "money";
    Lsn        3220 3221  8 User     "pg_lsn"      "pg_lsn";
    Xid8       5069  271  8 User     "xid8"        "xid8";
    Oid          26 1028  4 Number   "oid"         "oid";
    Name         19 1003 64 String   "name"        "name";
    Char         18 1002  1 Internal "char"        "\"char\"";
    Void       2278    0  4 Pseudo   "void"        "void";
    Inet        869 1041 -1 Network  "inet"        "inet";
    Cidr        650  651 -1 Network  "cidr"        "cidr";
    Bit        1560 1561 -1 Bits     "bit"         "bit";
    Varbit     1562 1563 -1 Bits     "varbit"      "bit varying";
    Int4Range  3904 3905 -1 Range    "int4range"   "int4range";
    Int8Range  3926 3927 -1 Range    "int8range"   "int8range";
    NumRange   3906 3907 -1 Range    "numrange"    "numrange";
    DateRange  3912 3913 -1 Range    "daterange"   "daterange";
    TsRange    3908 3909 -1 Range    "tsrange"     "tsrange";
    TstzRange  3910 3911 -1 Range    "tstzrange"   "tstzrange";
    Citext    16300 16301 -1 String  "citext"      "citext";
    Hstore    16302 16303 -1 User    "hstore"      "hstore";
    Record     2249 2287 -1 Pseudo   "record"      "record";
}

impl Type {
    /// Every type that all databases have, but the arrays and `record`.
    pub fn scalars() -> impl Iterator<Item = Self> {
        SCALARS.iter().map(|facts| facts.ty).filter(|&ty| !ty.is_of_extension() && ty != Self::Record)
    }

    /// Whether it, or its element, comes with the extension of its name.
    pub fn is_of_extension(self) -> bool {
        matches!(self.element().unwrap_or(self), Self::Citext | Self::Hstore)
    }

    pub fn all() -> impl Iterator<Item = Self> {
        Self::scalars().chain(Self::scalars().filter_map(Self::array))
    }

    /// The enum that has this number in its database.
    pub fn nth_enum(number: u32) -> Self {
        Self::Enum(FIRST_ENUM + 2 * number)
    }

    pub fn nth_composite(number: u32) -> Self {
        Self::Composite(FIRST_COMPOSITE + 2 * number)
    }

    pub fn rows_of(relation: u32) -> Self {
        Self::Composite(relation | OF_ROWS[0])
    }

    /// For the type of a relation's rows, or an array of them.
    pub fn relation(self) -> Option<u32> {
        self.defined_oid().filter(|&oid| oid < FIRST_ENUM).map(|oid| oid & !OF_ROWS[0])
    }

    pub fn holds_composites(self) -> bool {
        matches!(self, Self::Composite(_) | Self::CompositeArray(_))
    }

    pub fn holds_records(self) -> bool {
        matches!(self, Self::Record | Self::Array(Self::Record))
    }

    /// With `record` in place of any composite type.
    pub fn opened(self) -> Self {
        match self {
            Self::Composite(_) => Self::Record,
            Self::CompositeArray(_) => Self::Array(&Self::Record),
            other => other,
        }
    }

    /// For a composite type, an enum, or an array of one.
    pub const fn defined_oid(self) -> Option<u32> {
        if let Self::Enum(oid) | Self::EnumArray(oid) | Self::Composite(oid) | Self::CompositeArray(oid) =
            self
        {
            Some(oid)
        } else {
            None
        }
    }

    pub const fn oid(self) -> u32 {
        match self {
            Self::Enum(oid) | Self::Composite(oid) => oid,
            Self::CompositeArray(element @ ..FIRST_ENUM) => element | OF_ROWS[1],
            Self::EnumArray(element) | Self::CompositeArray(element) => element + 1,
            Self::Array(_) => self.facts().array_oid,
            _ => self.facts().oid,
        }
    }

    pub fn from_oid(oid: u32) -> Option<Self> {
        if oid >= FIRST_COMPOSITE {
            return Some(if oid.is_multiple_of(2) {
                Self::Composite(oid)
            } else {
                Self::CompositeArray(oid - 1)
            });
        } else if oid >= FIRST_ENUM {
            return Some(if oid.is_multiple_of(2) { Self::Enum(oid) } else { Self::EnumArray(oid - 1) });
        } else if oid >= OF_ROWS[0] {
            let element = oid & !OF_ROWS[1];
            return Some(if oid == element { Self::Composite(oid) } else { Self::CompositeArray(element) });
        }
        let facts = SCALARS.iter().find(|facts| facts.oid == oid || facts.array_oid == oid)?;
        if facts.oid == oid { Some(facts.ty) } else { facts.ty.array() }
    }

    /// The catalog's name, such as `int4`. An array has its element's, which is also what a column
    /// made by a cast is called. `Display` gives the name in messages, such as `integer[]`.
    pub fn name(self) -> &'static str {
        self.facts().name
    }

    /// Takes the lower-case name in the catalog or in SQL, without modifiers, perhaps ending in `[]`.
    /// `char` is SQL's, and the catalog's is `"char"` with its quotes.
    pub fn from_name(name: &str) -> Option<Self> {
        if let Some(element) = name.strip_suffix("[]").or_else(|| name.strip_prefix('_')) {
            return Self::from_name(element.trim_end_matches("[]"))?.array();
        }
        match name {
            "record" => None,
            "int" => Some(Self::Int4),
            "decimal" | "dec" => Some(Self::Numeric),
            "float" => Some(Self::Float8),
            "char" => Some(Self::Bpchar),
            "char varying" => Some(Self::Varchar),
            _ => SCALARS.iter().find(|facts| facts.name == name || facts.sql_name == name).map(|f| f.ty),
        }
    }

    /// `typlen`: the size in bytes, or negative if it varies.
    pub fn length(self) -> i16 {
        if self.is_array() { -1 } else { self.facts().length }
    }

    pub fn category(self) -> Category {
        if self.is_array() { Category::Array } else { self.facts().category }
    }

    /// Whether it wins ties within its category.
    pub fn is_preferred(self) -> bool {
        matches!(
            self,
            Self::Bool
                | Self::Float8
                | Self::Oid
                | Self::Text
                | Self::Timestamptz
                | Self::Interval
                | Self::Inet
                | Self::Varbit
        )
    }

    /// The type of arrays of this one. None for arrays, `Unknown` and `Void`.
    pub fn array(self) -> Option<Self> {
        if let Self::Enum(oid) = self {
            return Some(Self::EnumArray(oid));
        } else if let Self::Composite(oid) = self {
            return Some(Self::CompositeArray(oid));
        }
        let facts = self.facts();
        (!self.is_array() && facts.array_oid != 0).then_some(Self::Array(&facts.ty))
    }

    pub fn element(self) -> Option<Self> {
        match self {
            Self::Array(element) => Some(*element),
            Self::EnumArray(element) => Some(Self::Enum(element)),
            Self::CompositeArray(element) => Some(Self::Composite(element)),
            _ => None,
        }
    }

    /// The type of a range's bounds.
    pub fn subtype(self) -> Option<Self> {
        RANGES.iter().find(|(range, _)| *range == self).map(|(_, subtype)| *subtype)
    }

    pub fn range(self) -> Option<Self> {
        RANGES.iter().find(|(_, subtype)| *subtype == self).map(|(range, _)| *range)
    }

    /// Whether it has dates or times in it, whose text may depend on the clock or the zone.
    pub fn holds_moments(self) -> bool {
        let scalar = self.element().unwrap_or(self);
        scalar.subtype().unwrap_or(scalar).category() == Category::DateTime
    }

    pub const fn is_array(self) -> bool {
        matches!(self, Self::Array(_) | Self::EnumArray(_) | Self::CompositeArray(_))
    }

    pub fn is_integer(self) -> bool {
        matches!(self, Self::Int2 | Self::Int4 | Self::Int8)
    }

    /// The modifier for the numbers in brackets after the type's name. SQL's bare `char` is `char(1)`,
    /// which is for the caller to say.
    pub fn typmod(self, numbers: &[i64]) -> Result<Typmod> {
        const MAX_LENGTH: i64 = 10 * 1024 * 1024;
        let name = self.name();
        let modifier = match (self.element().unwrap_or(self), numbers) {
            (_, []) => -1,
            (Self::Varchar | Self::Bpchar, &[length @ 1..=MAX_LENGTH]) => length + 4,
            (Self::Bit | Self::Varbit, &[length @ 1..=MAX_LENGTH]) => length,
            (Self::Varchar | Self::Bpchar | Self::Bit | Self::Varbit, _) => {
                fail!(INVALID_PARAMETER, "length for type {name} must be between 1 and {MAX_LENGTH}")
            }
            (Self::Numeric, &[precision]) => return self.typmod(&[precision, 0]),
            (Self::Numeric, &[precision @ 1..=1000, scale @ -1000..=1000]) => {
                (precision << 16 | scale & 0x7ff) + 4
            }
            (Self::Numeric, _) => fail!(INVALID_PARAMETER, "invalid NUMERIC type modifier"),
            (Self::Time | Self::Timestamp | Self::Timestamptz, &[digits @ (0..)]) => digits.min(6),
            (Self::Interval, &[digits @ (0..)]) => 0x7fff << 16 | digits.min(6),
            _ => fail!(SYNTAX_ERROR, "type modifier is not allowed for type \"{name}\""),
        };
        Ok(Typmod(modifier as i32))
    }

    /// As `format_type` writes it: `numeric(12,2)`.
    pub fn format(self, typmod: Typmod) -> String {
        match self {
            Self::Array(element) => format!("{}[]", element.format(typmod)),
            _ if typmod == Typmod::NONE => self.to_string(),
            Self::Varchar | Self::Bpchar => format!("{self}({})", typmod.length()),
            Self::Bit | Self::Varbit => format!("{self}({})", typmod.0),
            Self::Numeric => format!("numeric({},{})", typmod.precision(), typmod.scale()),
            Self::Interval => format!("interval({})", typmod.second_digits()),
            _ => self.to_string().replacen(" with", &format!("({}) with", typmod.second_digits()), 1),
        }
    }
}

impl fmt::Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.facts().sql_name)?;
        // Whoever has the catalog puts the name in place of this.
        self.defined_oid().iter().try_for_each(|oid| write!(f, "#{oid}"))?;
        f.write_str(if self.is_array() { "[]" } else { "" })
    }
}

impl From<Type> for u32 {
    fn from(ty: Type) -> Self {
        ty.oid()
    }
}

impl TryFrom<u32> for Type {
    type Error = SqlError;

    fn try_from(oid: u32) -> Result<Self> {
        Self::from_oid(oid).ok_or_else(|| {
            SqlError::unsupported(format_args!("the type with OID {oid}"), "Send the value as text.")
        })
    }
}

/// A type's length, precision or scale, packed as in `atttypmod` and on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Typmod(pub i32);

impl Typmod {
    pub const NONE: Self = Self(-1);

    /// What `INTERVAL '1' DAY` reports, for a unit in capitals. No cast applies such a modifier.
    pub fn of_interval_unit(unit: &str) -> Option<Self> {
        let bits = [("MONTH", 1), ("YEAR", 2), ("DAY", 3), ("HOUR", 10), ("MINUTE", 11), ("SECOND", 12)];
        bits.iter().find(|(name, _)| *name == unit).map(|(_, bit)| Self(1 << (16 + bit) | 0xffff))
    }

    /// Whether every value of `ty` that fits `other` also fits this, as it is.
    pub fn admits(self, other: Self, ty: Type) -> bool {
        match ty.element().unwrap_or(ty) {
            _ if self == Self::NONE || self == other => true,
            Type::Time | Type::Timestamp | Type::Timestamptz => self.second_digits() >= other.second_digits(),
            _ if other == Self::NONE => false,
            Type::Varchar => self.length() >= other.length(),
            Type::Numeric => self.scale() == other.scale() && self.precision() >= other.precision(),
            _ => false,
        }
    }

    /// Of `varchar(n)` or `char(n)`.
    pub fn length(self) -> usize {
        (self.0 - 4).max(0) as usize
    }

    /// Of `numeric(precision, scale)`.
    pub fn precision(self) -> i32 {
        (self.0 - 4) >> 16
    }

    pub fn scale(self) -> i32 {
        (((self.0 - 4) & 0x7ff) ^ 0x400) - 0x400
    }

    /// The digits that a time, timestamp or interval keeps after the point.
    pub fn second_digits(self) -> u32 {
        (self.0 & 0xffff).min(6) as u32
    }
}

impl Default for Typmod {
    fn default() -> Self {
        Self::NONE
    }
}
