//! The cells that a statement has parsed last. SQLite passes the text of a constant array or interval again for each row.

use rusqlite::types::ValueRef;
use values::{Result, Type, Value};

use super::read;

const MOST_CELLS: usize = 8;
const MOST_BYTES: usize = 1 << 20;
/// A shorter document is parsed again as quickly as it is kept.
const LEAST_DOCUMENT_BYTES: usize = 512;

/// The one that was used last is last.
#[derive(Default)]
pub struct Parsed(Vec<(Type, Vec<u8>, Value)>);

impl Parsed {
    pub fn is_for(ty: Type) -> bool {
        matches!(ty, Type::Interval | Type::Jsonb) || ty.is_array() || ty.subtype().is_some()
    }

    /// Gives `work` the values of two cells.
    pub fn with_pair<T>(
        &mut self,
        cells: [(Type, ValueRef); 2],
        work: impl FnOnce(&[Value; 2]) -> Result<T>,
    ) -> Result<T> {
        let ((left_text, left), (right_text, right)) = (self.take(cells[0])?, self.take(cells[1])?);
        let values = [left, right];
        let done = work(&values);
        for (((ty, _), text), value) in cells.into_iter().zip([left_text, right_text]).zip(values) {
            self.0.extend(text.map(|text| (ty, text, value)));
        }
        done
    }

    /// With its text, if it is worth keeping.
    fn take(&mut self, (ty, cell): (Type, ValueRef)) -> Result<(Option<Vec<u8>>, Value)> {
        let text = match cell {
            ValueRef::Text(text) if ty == Type::Jsonb && text.len() < LEAST_DOCUMENT_BYTES => {
                return Ok((None, read(ty, cell)?));
            }
            ValueRef::Text(text) if text.len() <= MOST_BYTES && Self::is_for(ty) => text,
            _ => return Ok((None, read(ty, cell)?)),
        };
        if let Some(at) = self.0.iter().rposition(|kept| kept.1 == text && kept.0 == ty) {
            let (_, text, value) = self.0.remove(at);
            return Ok((Some(text), value));
        } else if self.0.len() >= MOST_CELLS {
            self.0.remove(0);
        }
        Ok((Some(text.into()), read(ty, cell)?))
    }
}
