//! Sorting an index's entries on a snapshot, and loading them into its tree.
//!
//! Any snapshot since the job began will do, because every row that has changed since then has been noted. So batches
//! may come twice, in any order and from different snapshots, and after a failure only the entries beyond the job's
//! [`Mark`] are sorted again.

use rusqlite::StatementStatus;
use serde::{Deserialize, Serialize};
use values::{Result, SqlError, SqlState, Type};

use super::{
    index::{Build, Shape, list, open_tree},
    rows::{Entry, Query},
};
use crate::{
    Answer, Command, Format, Piece, Slice, Statement,
    bind::STORED,
    sqlite::layout,
    window::{self, Window},
};

/// Loading so much holds the database's lock for about 10 ms. Each entry counts for some more than it has.
const BATCH_BYTES: usize = 1 << 20;
const BYTES_PER_ENTRY: usize = 64;

/// The end of a batch.
#[derive(Default, Serialize, Deserialize)]
pub struct Mark {
    last: Option<Entry>,
    /// Of the entries so far, and of the table's rows.
    pub count: u64,
    pub rows: u64,
}

impl Statement {
    /// Makes it a slice that loads what a [`Slice::Sort`] has answered. `settled` is the latest such answer of which it is
    /// known that it has been loaded, with all before it.
    pub fn load(&mut self, batch: &Answer, settled: Option<&Answer>) {
        self.piece = Piece::Slice(Slice::Load);
        for (at, answer) in [Some(batch), settled].into_iter().enumerate() {
            let field = answer.and_then(|answer| answer.rows().next()?.fields().nth(at)?);
            self.arguments.push_parameter(Type::Bytea.oid(), Format::Binary, field);
        }
    }
}

fn encode(value: &impl Serialize, buffer: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, buffer).expect("plain data serializes")
}

/// That an entry of these fields comes after the one that the parameters give. NULL is the least value.
fn is_after(fields: &[String], build: &Build) -> String {
    fields.iter().zip(&build.fields).enumerate().rfold("0".into(), |rest, (at, (field, (_, order)))| {
        let (own, other) = (format!("({field}) {}", order.trim_end_matches(" DESC")), format!("?{}", at + 1));
        let (greater, less) = if order.ends_with(" DESC") { (&other, &own) } else { (&own, &other) };
        format!("CASE WHEN {own} IS {other} THEN {rest} ELSE {greater} > {less} OR {less} IS NULL END")
    })
}

impl Shape<'_> {
    /// The answer has one row, of a batch and its mark.
    pub(super) fn sort(&self, build: &Build, query: u64, wanted: u32) -> Result<Answer> {
        let ((filter, fields), after) = (self.entry(build, STORED)?, build.mark.last.as_deref());
        let sql = format!(
            "SELECT {} FROM {} t NOT INDEXED WHERE CASE WHEN {filter} THEN {} END ORDER BY {}",
            fields.join(", "),
            layout::table(self.table),
            after.map_or("1".into(), |_| is_after(&fields, build)),
            list(fields.len(), |at| format!("{} {}", at + 1, build.fields[at].1)),
        );
        let answer = |entries: &[u8], mark: &Mark, number, has_more| Answer {
            window: Some(Window::unchecked(query, number, has_more).into()),
            ..Answer::one_row(
                Command::Select,
                [].into(),
                &[Some(entries.into()), Some(encode(mark, Vec::new()))],
            )
        };
        let mut mark = Mark { last: build.mark.last.clone(), ..build.mark };
        let (mut entries, mut count, mut number) = (Vec::new(), 0, 0);
        let has_ended =
            Query::new(self.connection, &sql).each_with(after.unwrap_or_default(), |entry, statement| {
                (entries, count) = (encode(&entry, std::mem::take(&mut entries)), count + 1);
                (mark.last, mark.count) = (Some(entry), mark.count + 1);
                mark.rows = u64::from(statement.get_status(StatementStatus::FullscanStep) as u32) + 1;
                if entries.len() + count * BYTES_PER_ENTRY < BATCH_BYTES {
                    return Ok(true);
                } else if number >= wanted
                    && !window::hand_over(self.connection, &answer(&entries, &mark, number, true))?
                {
                    return Ok(false);
                }
                (count, number) = (0, number + 1);
                entries.clear();
                Ok(true)
            })?;
        Ok(answer(&entries, &mark, number, !has_ended))
    }

    pub(super) fn load(&self, build: &mut Build, statement: &Statement) -> Result<()> {
        let garbled = |_| SqlError::new(SqlState::INTERNAL, "an index's entries are garbled");
        let mut arguments = statement.arguments.iter().map(|argument| argument.bytes);
        let (mut entries, settled) =
            (arguments.next().flatten().unwrap_or_default(), arguments.next().flatten());
        let (tree, inputs) =
            (open_tree(self.connection, self.job)?, list(build.fields.len(), |_| "?".into()));
        let add = Query::new(self.connection, &format!("INSERT OR IGNORE INTO {tree} VALUES ({inputs})"));
        while !entries.is_empty() {
            let entry: Entry;
            (entry, entries) = postcard::take_from_bytes(entries).map_err(garbled)?;
            add.run(&entry)?;
        }
        let settled: Option<Mark> = settled.map(postcard::from_bytes).transpose().map_err(garbled)?;
        if let Some(mark) = settled.filter(|mark| mark.count > build.mark.count) {
            build.mark = mark;
        }
        Ok(())
    }
}
