//! Where the rows of a COPY stood in the client's file, for an error to say.

use serde::{Deserialize, Serialize};
use values::SqlError;

/// A file may have any number of fields that hold a line break. After so many, errors count rows instead.
const MOST_SHIFTS: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lines {
    /// How many rows the COPY's earlier statements had.
    pub earlier_rows: u64,
    /// From each of these rows on, a row's last line is so far past its number.
    shifts: Vec<(u64, u64)>,
}

impl Lines {
    /// Takes each row in turn. Both count from 1.
    pub fn note(&mut self, row: u64, line: u64) {
        if self.shifts.last().map_or(0, |(_, shift)| *shift) != line - row && self.shifts.len() < MOST_SHIFTS
        {
            self.shifts.push((row, line - row));
        }
    }

    pub fn size_in_bytes(&self) -> usize {
        size_of_val(&*self.shifts)
    }

    /// For the statement's own row of this number.
    pub(crate) fn place(&self, row: u64) -> String {
        let row = self.earlier_rows.saturating_add(row);
        match self.shifts.partition_point(|(first, _)| *first <= row) {
            0 => format!("line {row}"),
            MOST_SHIFTS => format!("row {row}"),
            after => format!("line {}", row.saturating_add(self.shifts[after - 1].1)),
        }
    }

    /// Adds PostgreSQL's line of context: `COPY t, line 7, column due: "soon"`.
    pub fn blame(
        mut error: SqlError,
        table: &str,
        place: &str,
        field: Option<(&str, Option<&[u8]>)>,
    ) -> SqlError {
        const SHOWN_BYTES: usize = 100;
        let mut line = format!("COPY {table}, {place}");
        if let Some((column, text)) = field {
            line += &format!(", column {column}");
            if let Some(text) = text.map(String::from_utf8_lossy).filter(|text| !text.contains('\0')) {
                let more = if text.len() > SHOWN_BYTES { "..." } else { "" };
                line += &format!(": \"{}{more}\"", &text[..text.floor_char_boundary(SHOWN_BYTES)]);
            }
        }
        let context = &mut error.details.get_or_insert_default().context;
        *context = Some(context.take().map_or_else(String::new, |inner| inner + "\n") + &line);
        error
    }
}
