//! `inet` and `cidr`. A value is held as the text that its type writes.

use std::{
    cmp::Ordering,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
};

use crate::{Result, SqlError, SqlState, Type, Value, codec::invalid_text, fail};

#[derive(Clone, Copy, PartialEq)]
pub struct Network {
    pub is_v6: bool,
    /// An IPv4 address is in the highest bits.
    address: u128,
    pub prefix: u8,
}

impl Network {
    fn of(address: IpAddr) -> Self {
        match address {
            IpAddr::V4(address) => {
                Self { is_v6: false, address: u128::from(address.to_bits()) << 96, prefix: 32 }
            }
            IpAddr::V6(address) => Self { is_v6: true, address: address.to_bits(), prefix: 128 },
        }
    }

    pub fn parse(ty: Type, text: &str) -> Result<Self> {
        const LONGEST: usize = 60;
        if text.len() > LONGEST {
            return Err(SqlError::unsupported(
                "an address of this length",
                "Write it without leading zeros.",
            ));
        }
        let (address, prefix) =
            text.split_once('/').map_or((text, None), |(address, prefix)| (address, Some(prefix)));
        let is_plain = |digits: &str| digits.parse::<u8>().is_ok_and(|number| number.to_string() == digits);
        let network = address.parse().ok().filter(|_| prefix.is_none_or(is_plain)).map(Self::of);
        let Some(mut network) = network else {
            let may_be_old_form =
                text.starts_with(|first: char| {
                    first.is_ascii_digit() || text.contains(':') && text.contains('.')
                }) && text.bytes().all(|byte| byte.is_ascii_hexdigit() || b"./:xX".contains(&byte));
            let is_too_large = !text.contains(':')
                && address.split('.').any(|octet| octet.parse::<u16>().is_ok_and(|it| it > 255));
            return Err(match may_be_old_form && !is_too_large {
                true => SqlError::unsupported(
                    format_args!("the address \"{text}\""),
                    "Write all its numbers, without leading zeros.",
                ),
                false => invalid_text(ty, text),
            });
        };
        match prefix.and_then(|prefix| prefix.parse().ok()) {
            Some(prefix) if prefix > network.prefix => return Err(invalid_text(ty, text)),
            Some(prefix) => network.prefix = prefix,
            // Without a prefix, PostgreSQL goes by the address's class, and takes one of class D for a group.
            None if ty == Type::Cidr && !network.is_v6 && network.address >> 124 == 0xe => {
                return Err(SqlError::unsupported("a multicast cidr without a prefix", "Write its prefix."));
            }
            None => {}
        }
        network.fit(ty, SqlState::INVALID_TEXT)
    }

    fn fit(self, ty: Type, state: SqlState) -> Result<Self> {
        if ty == Type::Cidr && self != self.masked() {
            let message = format!("invalid cidr value: \"{}\"", self.with_prefix());
            return Err(SqlError::new(state, message).with_detail("Value has bits set to right of mask."));
        }
        Ok(self)
    }

    pub fn held(value: &Value) -> Self {
        // A collation may be handed a damaged cell.
        Self::parse(Type::Inet, value.text()).unwrap_or(Self { is_v6: false, address: 0, prefix: 0 })
    }

    pub fn width(self) -> u8 {
        if self.is_v6 { 128 } else { 32 }
    }

    fn first_bits(self, count: u8) -> u128 {
        self.address & !u128::MAX.unbounded_shr(count.into())
    }

    pub fn masked(self) -> Self {
        Self { address: self.first_bits(self.prefix), ..self }
    }

    pub fn overlaps(self, other: Self) -> bool {
        let common = self.prefix.min(other.prefix);
        self.is_v6 == other.is_v6 && self.first_bits(common) == other.first_bits(common)
    }

    pub fn compare(self, other: Self) -> Ordering {
        let key =
            |own: Self| (own.is_v6, own.first_bits(self.prefix.min(other.prefix)), own.prefix, own.address);
        key(self).cmp(&key(other))
    }

    pub fn host(self) -> String {
        match (self.is_v6, u32::try_from(self.address)) {
            (false, _) => Ipv4Addr::from_bits((self.address >> 96) as u32).to_string(),
            (true, Ok(embedded @ 0x1_0000..)) => format!("::{}", Ipv4Addr::from_bits(embedded)),
            (true, _) => Ipv6Addr::from_bits(self.address).to_string(),
        }
    }

    pub fn with_prefix(self) -> String {
        format!("{}/{}", self.host(), self.prefix)
    }

    pub fn into_value(self, ty: Type) -> Value {
        match ty {
            Type::Cidr => self.masked().with_prefix(),
            _ if self.prefix == self.width() => self.host(),
            _ => self.with_prefix(),
        }
        .into()
    }

    pub fn read(ty: Type, bytes: &[u8]) -> Result<Self> {
        let (network, prefix) = match *bytes {
            [2, prefix, _, 4, a, b, c, d] => (Self::of([a, b, c, d].into()), prefix),
            [3, prefix, _, 16, ref rest @ ..] if let Ok(octets) = <[u8; 16]>::try_from(rest) => {
                (Self::of(octets.into()), prefix)
            }
            _ => fail!(INVALID_BINARY, "invalid external \"{ty}\" value"),
        };
        if prefix > network.prefix {
            fail!(INVALID_BINARY, "invalid bits in external \"{ty}\" value");
        }
        Self { prefix, ..network }.fit(ty, SqlState::INVALID_BINARY)
    }

    pub fn bytes(self, ty: Type) -> Vec<u8> {
        let length = self.width() / 8;
        let head = [2 + u8::from(self.is_v6), self.prefix, u8::from(ty == Type::Cidr), length];
        [&head, &self.address.to_be_bytes()[..length.into()]].concat()
    }
}
