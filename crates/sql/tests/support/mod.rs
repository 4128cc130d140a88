//! A database without a cluster: text goes through the scanner to an engine and an image.

use pages::Image;
use sql::{
    Answer, Engine, Reached, Run, RunOptions, Statement, Stop,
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
        if query.names.qualifier.is_some() && !query.manages_database {
            statement.naming.reached = Reached::ByQualifier;
        }
        if query.names.may_call_stored_code {
            statement.if_writes = sql::IfWrites::Ask;
            statement.promote();
        }
        Ok(statement)
    };
    scanned.into_iter().enumerate().map(statement).collect()
}

pub fn attempt(engine: &Engine, image: &Image, all: &[Statement], options: &RunOptions) -> Result<Run, Stop> {
    let run = engine.run(image, &all.iter().collect::<Vec<_>>(), options);
    assert_eq!(account::panics(), 0, "the engine has contained a panic");
    run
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
        let run = match statements(text, self.moment) {
            Ok(all) => attempt(&self.engine, &self.image, &all, &options(true)).expect("nothing stops it"),
            Err(error) => Run {
                answers: Vec::new(),
                result: Err(error),
                drawn: Vec::new(),
                unanswered: None,
                footprint: Default::default(),
            },
        };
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
    if let Some(columns) = &answer.columns {
        lines.push(Vec::from_iter(columns.iter().map(|column| &*column.name)).join("|"));
    }
    for row in answer.rows() {
        let fields = row.fields().map(|field| String::from_utf8_lossy(field.unwrap_or(b"NULL")));
        lines.push(Vec::from_iter(fields).join("|"));
    }
    if answer.command != sql::Command::Select || answer.columns.is_none() {
        lines.push(answer.tag().to_string());
    }
    lines
}
