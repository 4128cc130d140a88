//! COPY TO of a table, whole or a *slice* at a time, so that a dump of any size takes little memory.
//!
//! A statement that has arguments asks for a slice. They are one NULL, and then the key of the last row that has
//! been sent, if any. Unless the slice ends the table, its answer has one row more than its count, which holds the
//! key to go on after. Slices are parts of one transaction, and so of one snapshot.

use std::ops::ControlFlow;

use values::Result;

use super::{Inputs, Output, Runner};
use crate::{
    Answer, Format, Formats, Statement,
    plan::{Plan, Scan},
};

/// With what the buffer grows by, it stays within the memory that no statement is refused.
const SLICE_BYTES: usize = 3 << 20;

pub fn scan(runner: Runner, plan: &Plan, scan: &Scan, statement: &Statement) -> Result<Answer> {
    let mut arguments = statement.arguments.iter();
    let is_slice = arguments.next().is_some();
    let decode = |(argument, &ty): (crate::Argument, _)| argument.decode(ty, &Default::default());
    let after = arguments.zip(&scan.key_types).map(decode).collect::<Result<Vec<_>>>()?;
    let query = if after.len() == scan.key_types.len() { &scan.onward } else { &scan.from_start };

    let (types, mut rows, mut count) = ([&plan.types[..], &scan.key_types].concat(), Vec::new(), 0);
    runner.each(query, Inputs::of(&after), &types, |row| {
        let (row, key) = row.split_at(plan.types.len());
        Output::Client(&plan.types, &statement.result_formats, &mut rows).push(runner.connection, row)?;
        count += 1;
        if !is_slice || rows.len() < SLICE_BYTES {
            return Ok(ControlFlow::Continue(()));
        }
        let binary = Formats::All(Format::Binary);
        Output::Client(&scan.key_types, &binary, &mut rows)
            .push(runner.connection, key)
            .map(ControlFlow::Break)
    })?;
    Ok(Answer { columns: plan.columns.clone(), rows: rows.into(), ..Answer::counted(plan.command, count) })
}
