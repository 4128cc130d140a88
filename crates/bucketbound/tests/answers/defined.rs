//! Random definitions with writes between them. After each step every table, view and catalog must be the same.
//!
//! `ROUNDS`, `SEED` and `SCRIPT` are as in `generated`.

use std::collections::BTreeMap;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use lab::fuzz::setting;

use crate::{
    generator::Rules,
    pair::{Pair, Servers, Verdict, report},
    wire::Request,
};

const STEPS_PER_ROUND: usize = 60;
const OURS: &str = "(SELECT oid FROM pg_namespace WHERE nspname = current_schema())";

fn catalogs() -> [String; 7] {
    let of_ours = format!("c.relnamespace = {OURS}");
    [
        format!("SELECT relname, relkind, relpersistence, reloptions, relchecks, obj_description(c.oid, 'pg_class') FROM pg_class c WHERE {of_ours}"),
        format!(
            "SELECT relname, attname, attnum, format_type(atttypid, atttypmod), attnotnull, attidentity, attgenerated,
             CASE WHEN relname <> 'z' THEN attcollation END,
             pg_get_expr(adbin, adrelid), pg_get_expr(adbin, adrelid, true), col_description(attrelid, attnum)
             FROM pg_class c JOIN pg_attribute ON attrelid = c.oid LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
             WHERE {of_ours} AND attnum > 0 AND NOT attisdropped AND relkind = 'r'"
        ),
        format!(
            "SELECT conname, conrelid::regclass::text, conindid::regclass::text, conkey, confkey, confmatchtype, convalidated,
             pg_get_constraintdef(oid), pg_get_constraintdef(oid, true) FROM pg_constraint WHERE connamespace = {OURS}"
        ),
        format!(
            "SELECT pg_get_indexdef(indexrelid), pg_get_indexdef(indexrelid, 0, true), indkey::text, indoption::text, indnkeyatts,
             pg_get_expr(indexprs, indrelid) FROM pg_index JOIN pg_class c ON c.oid = indrelid WHERE {of_ours}"
        ),
        format!(
            "SELECT relname, seqtypid, seqstart, seqincrement, seqmin, seqmax, seqcycle
             FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid WHERE {of_ours}"
        ),
        format!("SELECT relname, pg_get_viewdef(c.oid), pg_get_viewdef(c.oid, true) FROM pg_class c WHERE {of_ours} AND relkind = 'v'"),
        "SELECT * FROM information_schema.columns WHERE table_schema = current_schema() AND table_name = 'r'".into(),
    ]
}

/// What became of each request, and for some, a report.
#[derive(Default)]
struct Outcomes(Vec<(String, String)>);

impl Outcomes {
    /// Returns whether both servers ran it, or `None` if they no longer hold the same.
    async fn ask(&mut self, pair: &mut Pair, sql: &str, context: &str) -> Result<Option<bool>> {
        let request = Request { without_modifiers: true, ..Request::parse(sql) };
        let (kind, text, ran) = match pair.compare(&request).await? {
            Verdict::Same(reply) if reply.state.is_empty() => {
                ("same answer".into(), String::new(), Some(true))
            }
            Verdict::Same(reply) => (format!("same error {}", reply.state), String::new(), Some(false)),
            Verdict::Refused(ours) => {
                let without_names: String = ours.message.split('"').step_by(2).collect();
                (format!("refused: {without_names}"), sql.into(), Some(false))
            }
            Verdict::Different { ours, real } => {
                let both_fail = !ours.state.is_empty() && !real.state.is_empty();
                let text = format!("{context}: {}", report(&request, &ours, &real));
                (format!("DIFFERENT: {} and {}", ours.state, real.state), text, both_fail.then_some(false))
            }
        };
        self.0.push((kind, text));
        Ok(ran)
    }
}

async fn round(mut pair: Pair, seed: u64) -> Result<Vec<(String, String)>> {
    let mut grammar = Rules::new(include_str!("generator/definitions.txt"), seed);
    let (mut outcomes, mut looks) = (Outcomes::default(), Outcomes::default());
    'steps: for step in 0..STEPS_PER_ROUND {
        // PostgreSQL uses up a sequence's values in a statement that fails, and we may not.
        let rewind = format!(
            "SELECT setval(seqrelid, least(seqmax, greatest(seqmin, {}))) FROM pg_sequence
             JOIN pg_class c ON c.oid = seqrelid WHERE c.relnamespace = {OURS}",
            step % 7
        );
        let (requests, mut changes) = (grammar.draw(if step == 0 { "setup" } else { "step" }), Vec::new());
        let in_block = requests[0] == "BEGIN";
        for sql in &requests {
            if !in_block || sql == "BEGIN" {
                looks.ask(&mut pair, &rewind, "").await?;
            }
            if setting("SCRIPT", 0) == 1 {
                println!("{sql};");
            }
            match outcomes.ask(&mut pair, sql, &format!("round {seed}")).await? {
                None => break 'steps,
                Some(true) => changes.push(&**sql),
                Some(false) if in_block => break,
                Some(false) => {}
            }
        }
        if in_block {
            pair.roll_back().await?;
        }
        let is_write = |sql: &&str| ["INSERT", "UPDATE", "DELETE"].iter().any(|verb| sql.starts_with(verb));
        let contents = ["p", "q", "r", "z", "v", "u"].map(|name| format!("TABLE {name}"));
        let contents = contents.into_iter().filter(|_| !changes.is_empty());
        for look in contents.chain(catalogs().into_iter().filter(|_| !changes.iter().all(is_write))) {
            if looks
                .ask(&mut pair, &look, &format!("round {seed}, after {}", changes.join("; ")))
                .await?
                .is_none()
            {
                break 'steps;
            }
        }
    }
    outcomes.0.extend(looks.0.into_iter().filter(|(kind, _)| !kind.starts_with("same")));
    Ok(outcomes.0)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn generated_definitions_get_postgres_answers() -> Result<()> {
    let servers = Servers::start().await?;
    let first = setting("SEED", 0);
    let rounds = stream::iter(first..first + setting("ROUNDS", 24))
        .map(|seed| servers.undisturbed(seed, async move |pair| round(pair, seed).await));
    let mut tally = BTreeMap::<_, Vec<_>>::new();
    for (kind, example) in rounds.buffer_unordered(24).try_concat().await? {
        tally.entry(kind).or_default().push(example);
    }
    for (kind, examples) in &mut tally {
        println!("{:7} {kind}", examples.len());
        examples.sort_by_key(String::len);
        let shown = if kind.starts_with("DIFFERENT") { setting("EXAMPLES", 3) as usize } else { 1 };
        examples
            .iter()
            .filter(|example| !example.is_empty())
            .take(shown)
            .for_each(|example| println!("  {example}"));
    }
    let count = |prefix| {
        let kinds = tally.iter().filter(|(kind, _)| kind.starts_with(prefix));
        kinds.map(|(_, examples)| examples.len()).sum::<usize>()
    };
    let total = count("");
    println!("{total} requests");
    assert_eq!(count("DIFFERENT"), 0, "some requests got other answers");
    assert!(count("refused") <= total / 20, "too much was refused");
    assert!(count("same answer") >= total / 2, "too few requests were valid");
    Ok(())
}
