use crate::{Env, Result, SqlError, Type, Value, fail};
use bytes::BufMut;

impl Type {
    /// The type's input function.
    pub fn parse_text(self, text: &str, _env: &Env) -> Result<Value> {
        match self {
            Self::Unknown | Self::Text | Self::Varchar | Self::Bpchar | Self::Name | Self::Char => {
                Ok(text.into())
            }
            Self::Bool => Ok(text.starts_with(['t', 'T', '1', 'y']).into()),
            Self::Int2 | Self::Int4 | Self::Int8 | Self::Oid => match text.trim().parse() {
                Ok(value) => crate::functions::integer::fit(self, Some(value)),
                Err(_) => fail!(INVALID_TEXT, "invalid input syntax for type {self}: \"{text}\""),
            },
            _ => Err(SqlError::unsupported(self, "Use another type.")),
        }
    }

    /// As [`Type::parse_text`], for bytes from a client, which must be UTF-8 without a zero byte.
    pub fn read_text(self, bytes: &[u8], env: &Env) -> Result<Value> {
        match str::from_utf8(bytes) {
            Ok(text) if !bytes.contains(&0) => self.parse_text(text, env),
            _ => fail!(INVALID_ENCODING, "invalid byte sequence for encoding \"UTF8\""),
        }
    }

    pub fn read_binary(self, bytes: &[u8], env: &Env) -> Result<Value> {
        match self {
            Self::Int2 | Self::Int4 | Self::Int8 if bytes.len() == self.length() as usize => Ok(bytes[1..]
                .iter()
                .fold(i64::from(bytes[0] as i8), |sum, &byte| sum << 8 | i64::from(byte))
                .into()),
            Self::Bool => Ok((bytes != [0]).into()),
            _ => self.read_text(bytes, env),
        }
    }

    /// Appends the type's output. NULL appends nothing. Only the zone of `env` is used.
    pub fn write_text(self, value: &Value, env: &Env, out: &mut impl BufMut) {
        out.put_slice(self.to_text(value, env).as_bytes());
    }

    pub fn to_text(self, value: &Value, _env: &Env) -> String {
        match value {
            Value::Bool(value) => if *value { "t" } else { "f" }.into(),
            Value::Int(value) => value.to_string(),
            Value::Text(value) => value.clone(),
            _ => String::new(),
        }
    }

    /// Appends the binary format, without a length. NULL appends nothing.
    pub fn write_binary(self, value: &Value, out: &mut impl BufMut) {
        match value {
            Value::Bool(value) => out.put_u8(u8::from(*value)),
            Value::Int(value) => out.put_int(*value, self.length() as usize),
            _ => self.write_text(value, &Env::default(), out),
        }
    }
}
