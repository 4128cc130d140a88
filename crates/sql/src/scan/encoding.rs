//! The encodings of one byte a character that COPY reads and writes. All agree with ASCII, so delimiters need no care.

use values::{Result, SqlError, fail};

/// PostgreSQL's name, and the library's. That reads ISO 8859-1 and -9 as their Windows supersets.
const NAMES: &str = "LATIN1 iso-8859-1, LATIN2 iso-8859-2, LATIN3 iso-8859-3, LATIN4 iso-8859-4, LATIN5 iso-8859-9, \
    LATIN6 iso-8859-10, LATIN7 iso-8859-13, LATIN8 iso-8859-14, LATIN9 iso-8859-15, LATIN10 iso-8859-16, \
    ISO_8859_5 iso-8859-5, ISO_8859_6 iso-8859-6, ISO_8859_7 iso-8859-7, ISO_8859_8 iso-8859-8, KOI8R koi8-r, \
    WIN866 ibm866, WIN874 windows-874, WIN1250 windows-1250, WIN1251 windows-1251, WIN1252 windows-1252, \
    WIN1253 windows-1253, WIN1254 windows-1254, WIN1255 windows-1255, WIN1256 windows-1256, WIN1257 windows-1257, \
    WIN1258 windows-1258";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Encoding {
    pub name: &'static str,
    /// What each byte from 128 on stands for.
    upper: Box<[Option<char>]>,
}

impl Encoding {
    /// `None` for UTF-8.
    pub fn named(written: &str) -> Result<Option<Self>> {
        let bare = |name: &str| name.replace(|it: char| !it.is_ascii_alphanumeric(), "").to_ascii_lowercase();
        let wanted = bare(written);
        if ["utf8", "unicode", "sqlascii"].contains(&&*wanted) {
            return Ok(None);
        }
        let mut known = NAMES.split(", ").filter_map(|pair| pair.split_once(' '));
        let Some((name, label)) = known.find(|(name, label)| bare(name) == wanted || bare(label) == wanted)
        else {
            let hint = "Name one such as WIN1252 or LATIN1, or convert the file to UTF-8 with iconv.";
            return Err(SqlError::unsupported(format_args!("the encoding \"{written:.60}\""), hint));
        };
        let encoding =
            encoding_rs::Encoding::for_label(label.as_bytes()).expect("the library has each of ours");
        let character = |byte: u8| match byte {
            ..0xa0 if label.starts_with("iso") => Some(byte.into()),
            // The library fills the gaps of a code page with control characters.
            _ => encoding
                .decode_without_bom_handling_and_without_replacement(&[byte])?
                .chars()
                .find(|it| !it.is_control()),
        };
        Ok(Some(Self { name, upper: (0x80..=0xff).map(character).collect() }))
    }

    pub fn decode(&self, bytes: &[u8]) -> Result<String> {
        let character = |&byte: &u8| match byte
            .checked_sub(0x80)
            .map_or(Some(byte.into()), |at| self.upper[usize::from(at)])
        {
            Some(character) => Ok(character),
            None => fail!(
                UNTRANSLATABLE_CHARACTER,
                "character with byte sequence {byte:#04x} in encoding \"{}\" has no equivalent in encoding \"UTF8\"",
                self.name
            ),
        };
        bytes.iter().map(character).collect()
    }

    pub fn encode(&self, text: &[u8]) -> Result<Vec<u8>> {
        let byte = |character: char| match character {
            _ if character.is_ascii() => Ok(character as u8),
            _ if let Some(at) = self.upper.iter().position(|own| *own == Some(character)) => {
                Ok(0x80 + at as u8)
            }
            _ => fail!(
                UNTRANSLATABLE_CHARACTER,
                "character \"{character}\" in encoding \"UTF8\" has no equivalent in encoding \"{}\"",
                self.name
            ),
        };
        String::from_utf8_lossy(text).chars().map(byte).collect()
    }
}
