//! Generated statements in which it is hard to tell what a name stands for.
//!
//! Members of WITH are called as tables and keywords are, the arms of a union stand in brackets or not, and rows are taken whole.
//! Each must mean the same wherever its tables are, and the scanner must find the tables that the parser does.

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lab::fuzz::setting;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use sql::scan::{Scanned, Scanner};

use crate::{
    generator::Generator,
    pair::{Pair, Servers, Verdict, report},
    wire::Request,
};

const TABLES: [&str; 3] = ["users", "orders", "items"];
const OTHER_NAMES: [&str; 14] = [
    "due",
    "\"Users\"",
    "index",
    "update",
    "delete",
    "insert",
    "merge",
    "copy",
    "lock",
    "database",
    "rows",
    "if",
    "ordinality",
    "view",
];
/// Those of every table and every member.
const COLUMNS: &str = "id int, n int, tags int[], note text";
/// Stands before each name that means a table.
const TABLE: &str = "\0";
const STATEMENTS_PER_ROUND: usize = 60;

struct Statements {
    dice: SmallRng,
    members: Vec<&'static str>,
}

impl Statements {
    fn new(seed: u64) -> Self {
        Self { dice: SmallRng::seed_from_u64(seed), members: Vec::new() }
    }

    fn pick(&mut self, choices: &[&'static str]) -> &'static str {
        choices.choose(&mut self.dice).expect("there are choices")
    }

    fn relation(&mut self) -> String {
        let name = match self.members.choose(&mut self.dice).copied() {
            Some(member) if self.dice.random_bool(0.6) => member,
            _ => self.pick(&TABLES),
        };
        if self.members.contains(&name) { name.into() } else { format!("{TABLE}{name}") }
    }

    /// It gives one row the alias `t`.
    fn source(&mut self, depth: u32) -> String {
        let (first, other) = (self.relation(), self.relation());
        match self.dice.random_range(0..if depth == 0 { 9 } else { 12 }) {
            0 => format!("{first} t JOIN {other} u USING (id)"),
            1 => format!("({other} u JOIN {first} t ON u.n = t.id)"),
            2 => format!("{other} u, LATERAL jsonb_each(to_jsonb(u.*)) e, {first} AS t"),
            3 => format!("(SELECT 2 AS n) u NATURAL JOIN {first} t"),
            4..9 => format!("{first} t"),
            9 => format!("{first} u JOIN ({}) t ON t.id = u.id", self.query(depth - 1)),
            _ => format!("({}) t", self.query(depth - 1)),
        }
    }

    fn row(&mut self) -> &'static str {
        self.pick(&["t", "t.*"])
    }

    fn filter(&mut self, depth: u32) -> String {
        let number = self.dice.random_range(0..4);
        match self.dice.random_range(0..if depth == 0 { 8 } else { 10 }) {
            0 => format!(" WHERE t.id > {number}"),
            1 => format!(" WHERE t.tags[1] <> {number}"),
            2 => format!(" WHERE to_jsonb({}) ->> 'n' <> t.id::text", self.row()),
            3 => format!(" WHERE (t).n <> {number}"),
            4 => format!(" WHERE make_interval(days => t.n) > interval '{number} days'"),
            5..8 => String::new(),
            8 => format!(" WHERE t.id IN (SELECT id FROM ({}) q)", self.query(depth - 1)),
            _ => format!(" WHERE EXISTS ({})", self.query(depth - 1)),
        }
    }

    fn select(&mut self, depth: u32) -> String {
        let (from, row) = (self.source(depth) + &self.filter(depth), self.row());
        let constants = "'{}'::int[] AS tags, 'a'::text AS note";
        match self.dice.random_range(0..9) {
            0 => format!("TABLE {}", self.relation()),
            1 => format!("SELECT * FROM {}", self.relation()),
            2 => format!("SELECT t.* FROM {from}"),
            3 => format!(
                "SELECT count(*)::int AS id, count(DISTINCT to_jsonb({row}))::int AS n, {constants} FROM {from}"
            ),
            4 => format!(
                "SELECT DISTINCT 1 AS id, 2 AS n, ARRAY[3] AS tags, to_jsonb({row})::text AS note FROM {from}"
            ),
            5 => format!(
                "SELECT t.tags[1] AS id, count(to_jsonb({row}))::int AS n, {constants} FROM {from} GROUP BY 1"
            ),
            6 => format!(
                "SELECT count(*)::int AS id, 1 AS n, ARRAY[3] AS tags, to_jsonb({row})::text AS note FROM {from} GROUP BY 4"
            ),
            _ => format!("SELECT t.id + 1 AS id, t.id AS n, {constants} FROM {from}"),
        }
    }

    fn arm(&mut self, depth: u32) -> String {
        match self.dice.random_range(0..5) {
            0 if depth > 0 => format!("({})", self.query(depth - 1)),
            0..3 => format!("({})", self.select(depth)),
            _ => self.select(depth),
        }
    }

    /// Leaves the members in scope.
    fn with(&mut self, depth: u32) -> String {
        let (first, is_recursive) = (self.members.len(), self.dice.random_bool(0.15));
        let mut list = Vec::new();
        for _ in 0..if is_recursive { 1 } else { self.dice.random_range(0..3) } {
            let name = if self.dice.random() { self.pick(&TABLES) } else { self.pick(&OTHER_NAMES) };
            if self.members[first..].contains(&name) {
                continue;
            }
            let query = match is_recursive {
                true => format!(
                    "SELECT 1 AS id, 2 AS n, ARRAY[1] AS tags, 'r' AS note UNION ALL SELECT id + 1, n, tags, note FROM {name} WHERE id < 3"
                ),
                false => self.query(depth),
            };
            let between = self.pick(&["AS", "AS", "AS MATERIALIZED", "(id, n) AS"]);
            list.push(format!("{name} {between} ({query})"));
            self.members.push(name);
        }
        let head = if is_recursive { "WITH RECURSIVE" } else { "WITH" };
        if list.is_empty() { String::new() } else { format!("{head} {} ", list.join(", ")) }
    }

    fn query(&mut self, depth: u32) -> String {
        let outer = self.members.len();
        let with = if depth > 0 { self.with(depth - 1) } else { String::new() };
        let body = match self.dice.random_range(0..5) {
            0 => format!("({})", self.select(depth)),
            1 | 2 => {
                let operator = self.pick(&["UNION", "UNION ALL", "EXCEPT"]);
                format!("{} {operator} {}", self.arm(depth), self.arm(depth))
            }
            _ => self.select(depth),
        };
        self.members.truncate(outer);
        with + &body + self.pick(&["", "", "", " ORDER BY 1, 2"])
    }

    /// Its target is a table, whatever its members are called.
    fn write(&mut self) -> String {
        let (with, target) = (self.with(1), format!("{TABLE}{}", self.pick(&TABLES)));
        let (other, query) = (self.relation(), self.query(1));
        self.members.clear();
        let write = match self.dice.random_range(0..6) {
            0 => return format!("{with}INSERT INTO {target} TABLE {other}"),
            1 => format!("INSERT INTO {target} AS w SELECT * FROM ({query}) q"),
            2 => format!("UPDATE {target} w SET n = 0 WHERE id IN (SELECT n FROM ({query}) q)"),
            3 => format!("DELETE FROM {target} w WHERE id IN (SELECT id FROM ({query}) q)"),
            4 => {
                format!("DELETE FROM {target} w USING ({other} a JOIN {other} b USING (id)) WHERE w.id = b.n")
            }
            _ => {
                format!("DELETE FROM {target} w USING (SELECT max(n) AS most FROM {other}) o WHERE id = most")
            }
        };
        with + &write + self.pick(&["", " RETURNING w.*", " RETURNING w.tags[1]"])
    }

    fn next(&mut self, may_write: bool) -> String {
        let is_write = may_write && self.dice.random_bool(0.25);
        let depth = self.dice.random_range(0..3);
        if is_write { self.write() } else { self.query(depth) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Layout {
    OneDatabase,
    /// The first table is in the first entry of the search path, and the others in the second.
    TwoDatabases,
    /// Only queries.
    Fleet,
}

async fn set_up(Pair { ours, real }: &mut Pair, layout: Layout) -> Result<()> {
    let own = ours.send(&Request::parse("SELECT current_schema")).await?.lines[1].replace('\'', "");
    let create = |schema: &str, step: usize, filter: &str| {
        let (table, values) = (format!("{schema}.{}", TABLES[step]), format!("k % 4, k * {} % 3", step + 1));
        format!(
            "CREATE TABLE {table} ({COLUMNS}); INSERT INTO {table} \
             SELECT {values}, ARRAY[k % 2, {step}], nullif(chr(97 + k % 2), 'b') FROM generate_series(1, 5 + {step}) k {filter};"
        )
    };
    let mut script = String::from_iter(["a", "b", "all"].map(|it| format!("CREATE SCHEMA {own}_{it};")));
    for step in 0..TABLES.len() {
        let is_elsewhere = layout == Layout::TwoDatabases && step > 0;
        script += &create(&if is_elsewhere { format!("{own}_a") } else { own.clone() }, step, "");
    }
    script += &format!("SET search_path = {own}, {own}_a");
    ours.run(&script).await?;
    real.run(&script).await?;
    if layout == Layout::Fleet {
        for (step, table) in TABLES.iter().enumerate() {
            let shares = create(&format!("{own}_a"), step, "WHERE k < 3")
                + &create(&format!("{own}_b"), step, "WHERE k >= 3");
            let options = format!("SERVER fleet OPTIONS (databases '{own}_?')");
            ours.run(&format!("{shares} CREATE FOREIGN TABLE {own}_all.{table} ({COLUMNS}) {options}"))
                .await?;
        }
        let now = ours.send(&Request::parse("SELECT now()")).await?.lines[1].replace('\\', "");
        ours.run(&format!("SET search_path = {own}_all; SET bucketbound.as_of = {now}")).await?;
    }
    Ok(())
}

/// Returns how many statements gave rows or changed them.
async fn round(mut pair: Pair, seed: u64, layout: Layout) -> Result<usize> {
    set_up(&mut pair, layout).await?;
    let (mut statements, mut answered) = (Statements::new(seed), 0);
    for _ in 0..STATEMENTS_PER_ROUND {
        let sql = statements.next(layout != Layout::Fleet).replace(TABLE, "");
        let is_write = ["INSERT INTO", "UPDATE ", "DELETE FROM"].iter().any(|verb| sql.contains(verb));
        let whole = if is_write { format!("BEGIN; {sql}") } else { sql };
        let request = Request { without_sources: true, ..Request::parse(&whole) };
        match pair.compare(&request).await? {
            Verdict::Same(reply) => answered += usize::from(reply.state.is_empty()),
            // Rows that ORDER BY leaves tied may come in any order.
            Verdict::Different { mut ours, mut real } => {
                ours.lines.sort();
                real.lines.sort();
                ensure!(
                    ours.lines == real.lines,
                    "{layout:?}, round {seed}: {}",
                    report(&request, &ours, &real)
                );
                answered += 1;
            }
            Verdict::Refused(ours) => {
                bail!("{layout:?}, round {seed}: {whole} was refused: {}", ours.message)
            }
        }
        if is_write {
            pair.roll_back().await?;
        }
    }
    Ok(answered)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_name_means_the_same_in_one_database_in_two_and_in_a_fleet_table() -> Result<()> {
    let (servers, first, count) = (&Servers::start().await?, setting("SEED", 0), setting("ROUNDS", 6));
    for (number, layout) in (0..).zip([Layout::OneDatabase, Layout::TwoDatabases, Layout::Fleet]) {
        let rounds = stream::iter(first..first + count).map(|seed| {
            servers.undisturbed(3 * seed + number, async move |pair| round(pair, seed, layout).await)
        });
        let answered: usize = rounds.buffer_unordered(8).try_collect::<Vec<_>>().await?.iter().sum();
        ensure!(
            answered * 20 >= count as usize * STATEMENTS_PER_ROUND * 19,
            "{layout:?}: {answered} were valid"
        );
    }
    Ok(())
}

/// With [`TABLE`] before each unqualified name that the parser takes for a table of a database's own. `None` unless it is a query or a write.
fn marked(sql: &str) -> Option<String> {
    use sqlparser::ast::Statement::{Delete, Insert, Merge, Query, Update};
    syntax::grammar::check(sql).ok()?;
    let tree = syntax::parse(sql, |parser| match sql.starts_with("TABLE") {
        true => parser.parse_query().map(Query),
        false => parser.parse_statement(),
    });
    let tree =
        tree.ok().filter(|it| matches!(it, Query(_) | Insert(_) | Update(_) | Delete(_) | Merge(_)))?;
    let mut letters = Vec::from_iter(sql.chars());
    for table in syntax::named::tables(&tree).iter().rev() {
        let [start, end] = [table.start.span.start, table.start.span.end].map(|it| it.column as usize - 1);
        let is_qualified = letters.get(end) == Some(&'.');
        if !is_qualified && !catalog::postgres::is_system_table(&syntax::name(&table.start)) {
            letters.splice(start..start, TABLE.chars());
        }
    }
    Some(String::from_iter(letters))
}

/// Once each table is qualified, the scanner must have taken all those qualifiers, and have no table left for the search path.
/// False if it makes no query of the text, or finds another database.
fn check_scanner(marked: &str) -> bool {
    let (text, mut scanned) = (marked.replace(TABLE, "elsewhere."), Vec::new());
    if Scanner::default().scan(&text, 0, &mut scanned).is_ok()
        && let [Ok(Scanned::Query(query))] = &scanned[..]
        && query.names.qualifier.as_deref().is_none_or(|it| it == "elsewhere")
    {
        assert!(!query.template.contains("elsewhere"), "the scanner missed a table: {}", query.template);
        // Without a table, a function or a type may need the path. So does a name in a string.
        let may_need_path = !marked.contains(TABLE) || query.names.catalog;
        assert!(may_need_path || !query.names.unqualified, "the scanner found another table: {text}");
        return true;
    }
    false
}

#[test]
fn the_scanner_and_the_parser_find_the_same_tables() -> Result<()> {
    let mut statements = Statements::new(setting("SEED", 0));
    for _ in 0..setting("STATEMENTS", 2000) {
        let meant = statements.next(true);
        let marked = marked(&meant.replace(TABLE, "")).unwrap_or_else(|| panic!("{meant} was not parsed"));
        assert_eq!(marked, meant);
        assert!(check_scanner(&marked), "{meant}");
    }
    let mut generator = Generator::new(setting("SEED", 0));
    generator.setup();
    let mut others = Vec::from_iter((0..500).flat_map(|_| generator.next()).map(|it| it.sql));
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/answers/cases"))? {
        let cases = std::fs::read_to_string(file?.path())?.replace("\n  ", " ");
        others.extend(cases.split([';', '\n']).map(|it| it.trim_start_matches(['?', ' ']).to_owned()));
    }
    let checked = others.iter().filter_map(|sql| marked(sql)).filter(|it| check_scanner(it)).count();
    assert!(checked > 3000, "only {checked} were queries or writes");
    Ok(())
}
