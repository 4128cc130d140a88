//! A transaction's statements as a program, which may roll back to savepoints and still runs in one pass.
//!
//! Savepoints are numbered as they are made, and each statement carries the number of the last one before it. So SAVEPOINT
//! and RELEASE are no statements here, and cost nothing. The program runs in *stretches*, each of which gives an image. To
//! roll back is to go on from an earlier one.

use std::collections::BTreeMap;

use pages::{Image, MAX_WRITTEN_BYTES};
use values::SqlError;

use crate::{Answer, Command, Drawn, Flow, Hearing, Statement, Stop};

/// What a stretch, or a whole program, ends with.
pub type Ended = Result<Result<Image, SqlError>, Stop>;

/// What a run reports besides its image.
#[derive(Default)]
pub struct Output {
    pub answers: Vec<Answer>,
    pub drawn: Vec<Drawn>,
    /// See [`Run::unanswered`](crate::Run::unanswered).
    pub unanswered: Option<Box<Answer>>,
    pub footprint: crate::locks::Footprint,
}

/// `run_stretch` is also told whether its stretch is the last.
pub fn run(
    base: &Image,
    statements: &[&Statement],
    output: &mut Output,
    mut run_stretch: impl FnMut(&Image, &[&Statement], bool, &mut Output) -> Ended,
) -> Ended {
    let draws_afresh = statements.iter().any(|statement| statement.may_draw_afresh());
    let listens = |it: &Statement| it.has_yet_to_hear() || draws_afresh && it.asks_what_was_drawn();
    let stands_alone = |statement: &Statement| statement.flow != Flow::Run || listens(statement);
    if !statements.iter().any(|statement| stands_alone(statement)) {
        return run_stretch(base, statements, true, output);
    }
    let (undone, mut marks) = (undone_stretches(statements), BTreeMap::new());
    let begins_stretch = |at: &usize| stands_alone(statements[*at]) || undone.contains_key(at);
    // The session has heard the answers of an interactive transaction's earlier steps.
    let first_unheard = statements.iter().take_while(|statement| statement.is_step()).count();
    let (mut image, mut hearing, mut at) = (base.clone(), Hearing::default(), 0);
    let mut has_ended = false;
    while let Some(&first) = statements.get(at) {
        marks.extend(undone.get(&at).map(|&rollback| (rollback, (image.clone(), output.drawn.len()))));
        let end = match first.flow {
            Flow::Run => (at + 1..statements.len()).find(begins_stretch).unwrap_or(statements.len()),
            Flow::Failed | Flow::RollBack => at + 1,
        };
        let mut told = listens(first).then(|| first.clone());
        if let Some(told) = told.as_mut().filter(|_| draws_afresh) {
            hearing.correct(told, &output.answers[..first_unheard.min(output.answers.len())]);
        }
        if first.flow == Flow::Run && first.has_yet_to_hear() {
            told = told.map(|it| hearing.told(it, &output.answers[first_unheard..]));
        }
        let first = told.as_ref().unwrap_or(first);
        let back = match first.flow {
            Flow::Run => {
                let mut stretch = statements[at..end].to_vec();
                stretch[0] = first;
                has_ended = end == statements.len();
                match run_stretch(&image, &stretch, has_ended, output)? {
                    Ok(after) => image = after,
                    failure => return Ok(failure),
                }
                None
            }
            Flow::Failed => {
                let mark = (image.clone(), output.drawn.len());
                let error = run_stretch(&image, &[first], false, output)?.err();
                let effects = output.unanswered.take().and_then(|it| it.effects);
                output.answers.truncate(if error.is_some() { at } else { end });
                output.answers.extend(error.map(|error| Answer::failed(error, effects)));
                Some(mark)
            }
            Flow::RollBack => {
                output.answers.push(Answer::counted(Command::Select, 0));
                marks.remove(&at)
            }
        };
        if let Some((earlier, drawn_before)) = back {
            let restorations =
                Vec::from_iter(Drawn::latest(&output.drawn[drawn_before..]).map(|it| it.restoration()));
            image = match restorations.is_empty() {
                true => earlier,
                // It fails only if the database itself is undone, and then no sequence is left.
                false => {
                    run_stretch(&earlier, &Vec::from_iter(&restorations), false, &mut Output::default())?
                        .unwrap_or(earlier)
                }
            };
        }
        at = end;
    }
    if image.bytes_written_since(base) > MAX_WRITTEN_BYTES {
        return Err(Stop::OverLimit(Box::new(crate::writes_too_much())));
    }
    if has_ended { Ok(Ok(image)) } else { run_stretch(&image, &[], true, output) }
}

/// For the first statement that each rollback undoes, that rollback. Both are indexes.
fn undone_stretches(statements: &[&Statement]) -> BTreeMap<usize, usize> {
    let (mut undone, mut firsts) = (BTreeMap::new(), Vec::<(u32, usize)>::new());
    for (at, statement) in statements.iter().enumerate() {
        let earlier = firsts.partition_point(|&(savepoint, _)| savepoint < statement.savepoint);
        if statement.flow == Flow::RollBack {
            undone.extend(firsts.drain(earlier..).next().map(|(_, first)| (first, at)));
        } else if earlier == firsts.len() {
            firsts.push((statement.savepoint, at));
        }
    }
    undone
}
