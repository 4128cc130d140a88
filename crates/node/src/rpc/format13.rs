//! A transaction's results as format 13 spells them. [`sql::format13`] does the same for an answer, and says how both forms are read.

use std::borrow::Cow;

use protocol::ShardId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sql::{Answer, format13};
use values::{Question, SqlError};

use super::{
    message::{Reply, Task},
    plan::{Part, Results, Revised},
    refusal::Refusal,
};

/// In place of a statement's seed, among the revised answers, for [what has no answer](Results::unanswered).
const UNANSWERED: u64 = u64::MAX;

#[derive(Serialize, Deserialize)]
struct Layout<'a> {
    answers: Cow<'a, [Answer]>,
    error: Cow<'a, Option<SqlError>>,
    more: More,
}

#[derive(Serialize, Deserialize)]
enum More {
    None,
    Revised(Box<Revised>),
    /// From format 14.
    Tagged(Box<Tagged>),
}

sql::tagged! {
    #[derive(Default)]
    struct Tagged {
        revised: Option<Box<Revised>>,
        unanswered: Option<Box<Answer>>,
    }
}

impl Results {
    fn layout(&self, is_format_13: bool) -> Layout<'_> {
        let (answers, mut error) = (Cow::Borrowed(&self.answers[..]), Cow::Borrowed(&self.error));
        // Only the new form can say that an error in the words of a question is none.
        let is_misleading = self
            .error
            .as_ref()
            .is_some_and(|it| it.question().is_none() && format13::question_in(it).is_some());
        if self.revised.is_none() && self.unanswered.is_none() && !is_misleading {
            return Layout { answers, error, more: More::None };
        }
        let (mut revised, unanswered) = (self.revised.clone(), self.unanswered.clone());
        if !is_format_13 {
            return Layout { answers, error, more: More::Tagged(Box::new(Tagged { revised, unanswered })) };
        }
        if let Some(mut unanswered) = unanswered {
            if let Some(failure) = &self.error
                && let Some(effects) = unanswered.effects.take()
            {
                error = Cow::Owned(Some(format13::spelt_error(failure, &effects)));
                unanswered.effects =
                    sql::Effects { undone_settings: Vec::new(), may_have_deferred: false, ..*effects }
                        .boxed();
            }
            if unanswered.effects.is_some() || unanswered.has_locks_or_searches() {
                revised.get_or_insert_default().add(UNANSWERED, *unanswered);
            }
        }
        Layout { answers, error, more: revised.map_or(More::None, More::Revised) }
    }
}

impl Serialize for Results {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.layout(format13::is_active()).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Results {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let Layout { answers, error, more } = Layout::deserialize(deserializer)?;
        let mut results =
            Self { answers: answers.into_owned(), error: error.into_owned(), ..Self::default() };
        if let Some(error) = results.error.as_mut().filter(|_| !matches!(more, More::Tagged(_)))
            && let Some(question) = format13::question_in(error)
        {
            error.details.get_or_insert_default().question = Some(question);
        }
        match more {
            More::None => {}
            More::Tagged(tagged) => {
                (results.revised, results.unanswered) = (tagged.revised, tagged.unanswered)
            }
            More::Revised(all) => {
                for (query, answer) in all.queries.into_iter().zip(all.answers) {
                    match query {
                        UNANSWERED => results.add_unanswered(answer),
                        _ => results.revised.get_or_insert_default().add(query, answer),
                    }
                }
            }
        }
        if let Some(effects) = results.error.as_mut().and_then(|error| format13::take_effects(error).boxed())
        {
            results.add_effects(effects);
        }
        Ok(results)
    }
}

/// After a whole transaction, the last release looks for the effects of COMMIT only in its last answer.
pub fn fold_commit(results: &mut Results, part: &Part) {
    if format13::is_active()
        && part.interactive.is_none()
        && results.answers.len() == part.statements.len()
        && let Some(last) = results.answers.last_mut()
    {
        last.add_effects(results.unanswered.take().and_then(|it| it.effects));
    }
}

/// A run that needs more of its session fails with an error, where now it is [stopped](Refusal::Asks). Such a run has kept a
/// `setval`, so no session sends one again.
pub fn unless_asking(reply: Reply, shard: &ShardId, task: &Task) -> Result<Reply, Refusal> {
    let asked = match &reply {
        Reply::Results(results) | Reply::Anchored(results, _) => {
            results.error().and_then(|(answered, error)| Some((answered, error.question()?.clone())))
        }
        Reply::Described(described) => described.error().and_then(format13::question_in).map(|it| (0, it)),
        _ => None,
    };
    let Some((answered, question)) = asked else { return Ok(reply) };
    let asker = match task {
        // A deferred trigger comes after the last statement, and could be any part's.
        Task::Coordinate(plan) => match plan.order.get(answered) {
            Some(&part) => &plan.parts[part].shard,
            None => {
                plan.parts.iter().map(|it| &it.shard).find(|it| it.0 == question.database).unwrap_or(shard)
            }
        },
        _ => shard,
    };
    Err(Refusal::Asks(Box::new(Question { database: asker.0.clone(), ..question })))
}

#[cfg(test)]
mod tests {
    use sql::{Command, Effects};
    use values::SqlState;

    use super::*;

    fn with_effects(effects: Effects) -> Answer {
        let mut answer = Answer::counted(Command::Select, 0);
        answer.effects = effects.boxed();
        answer
    }

    /// The last release's `Results`.
    type Old = (Vec<Answer>, Option<SqlError>, Option<(Vec<u64>, Vec<Answer>)>);

    #[test]
    fn both_forms_keep_what_a_failed_commit_has_done() {
        let drew = Effects { drew: Some(Default::default()), ..Effects::default() };
        let effects = Effects { undone_settings: vec!["app.actor".into()], ..drew.clone() };
        let (error, count) = (
            SqlError::new(SqlState::RAISE_EXCEPTION, "no").with_detail("more"),
            Answer::counted(Command::Update, 2),
        );
        let mut results =
            Results { answers: vec![count.clone()], error: Some(error.clone()), ..Results::default() };
        results.revised.get_or_insert_default().add(7, count.clone());
        results.add_unanswered(with_effects(effects.clone()));

        let [old, new] = [true, false].map(|is_old| postcard::to_stdvec(&results.layout(is_old)).unwrap());
        let revised = (vec![7, u64::MAX], vec![count.clone(), with_effects(drew)]);
        let expected = (vec![count], Some(format13::spelt_error(&error, &effects)), Some(revised));
        assert_eq!(postcard::from_bytes::<Old>(&old).unwrap(), expected);
        for bytes in [old, new] {
            let read: Results = postcard::from_bytes(&bytes).unwrap();
            assert_eq!((&read.answers, &read.error), (&results.answers, &results.error));
            assert_eq!((&read.revised, &read.unanswered), (&results.revised, &results.unanswered));
        }
    }

    #[test]
    fn both_forms_keep_what_a_commit_has_done() {
        let mut results = Results::default();
        results
            .add_unanswered(with_effects(Effects { drew: Some(Default::default()), ..Effects::default() }));
        for is_old in [true, false] {
            let bytes = postcard::to_stdvec(&results.layout(is_old)).unwrap();
            assert_eq!(postcard::from_bytes::<Results>(&bytes).unwrap().unanswered, results.unanswered);
        }
    }

    #[test]
    fn plain_results_have_the_same_bytes_in_both_forms() {
        let results = Results { answers: vec![Answer::counted(Command::Update, 2)], ..Results::default() };
        let old: Old = (results.answers.clone(), None, None);
        assert_eq!(postcard::to_stdvec(&results).unwrap(), postcard::to_stdvec(&old).unwrap());
    }
}
