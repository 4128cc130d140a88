//! A database without a cluster: text goes through the scanner to an engine and an image.

use pages::Image;
use sql::{
    Answer, Engine, Run, RunOptions, Statement,
    scan::{Scanned, Scanner},
};
use values::SqlError;

/// 2027-01-31, at noon.
const NOW: i64 = 1_801_396_800_000_000;

pub fn options(last: bool) -> RunOptions<'static> {
    RunOptions { last, ..RunOptions::new("shop") }
}

/// The statements of one transaction. Each `moment` has its own time and seeds.
pub fn statements(text: &str, moment: i64) -> Result<Vec<Statement>, SqlError> {
    let mut scanned = Vec::new();
    Scanner::default().scan(text, 0, &mut scanned)?;
    let statement = |(at, scanned)| {
        let Scanned::Query(query) = scanned? else {
            return Err(SqlError::unsupported(text, "A session answers that."));
        };
        let mut statement = Statement::new(query.template, query.literals, query.effect);
        (statement.now, statement.seed) = (NOW + moment, at as u64);
        Ok(statement)
    };
    scanned.into_iter().enumerate().map(statement).collect()
}

pub struct Database {
    pub engine: Engine,
    pub image: Image,
    moment: i64,
}

impl Database {
    pub fn new() -> Self {
        let mut database = Self { engine: Engine::default(), image: Image::empty(), moment: 0 };
        assert_eq!(database.run("CREATE DATABASE shop"), "CREATE DATABASE");
        database
    }

    /// Runs a transaction, and returns what psql would print.
    pub fn run(&mut self, text: &str) -> String {
        self.moment += 1;
        let run = statements(text, self.moment).map_or_else(
            |error| Run { answers: Vec::new(), result: Err(error) },
            |all| {
                self.engine
                    .run(&self.image, &all.iter().collect::<Vec<_>>(), &options(true))
                    .expect("nothing stops it")
            },
        );
        if let Ok(image) = &run.result {
            self.image = image.clone();
        }
        show(&run)
    }
}

pub fn show(run: &Run) -> String {
    let error = run.result.as_ref().err().map(|error| match error.state.as_str() {
        violation if violation.starts_with("23") => format!("ERROR {violation} {}", error.message),
        state => format!("ERROR {state}"),
    });
    run.answers.iter().flat_map(lines).chain(error).collect::<Vec<_>>().join("\n")
}

fn lines(answer: &Answer) -> Vec<String> {
    let mut lines = Vec::new();
    lines.extend(
        answer
            .columns
            .as_ref()
            .map(|columns| columns.iter().map(|column| &*column.name).collect::<Vec<_>>().join("|")),
    );
    for row in answer.rows() {
        lines.push(
            row.fields()
                .map(|field| String::from_utf8_lossy(field.unwrap_or(b"NULL")))
                .collect::<Vec<_>>()
                .join("|"),
        );
    }
    lines.extend(
        (answer.command != sql::Command::Select || answer.columns.is_none())
            .then(|| answer.tag().to_string()),
    );
    lines
}
