//! Statements that are short to send and costly to run. Sizes are drawn from every order of magnitude,
//! so some fall just under each limit and some far beyond it.

use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};

pub struct Generator(pub SmallRng);

impl Generator {
    /// From 1 to `most`, with each order of magnitude as likely.
    pub fn size(&mut self, most: u64) -> u64 {
        (most as f64).powf(self.0.random()) as u64
    }

    /// The same, from the top three orders of magnitude.
    pub fn large(&mut self, most: u64) -> u64 {
        most / 1000 * self.size(1000)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.0.random_range(0..bound)
    }

    pub fn pick<'a, T>(&mut self, choices: &'a [T]) -> &'a T {
        choices.choose(&mut self.0).expect("there are choices")
    }

    /// An expression of type text, over an integer `g`.
    pub fn text(&mut self, depth: u32) -> String {
        let (n, seed) = (self.size(60_000_000), self.pick(&["a", "ab", "é", "1,", "x "]));
        if depth == 0 {
            return format!("repeat('{seed}', {n} + (g % 2)::int)");
        }
        let (a, b, few) = (self.text(depth - 1), self.text(0), self.size(30_000));
        match self.below(14) {
            0 => format!("({a} || {b})"),
            1 => format!("replace({a}, 'a', {b})"),
            2 => format!("({a} LIKE '%' || repeat('a', {few}) || 'b')::text"),
            3 => format!("({a} ~ repeat('(a*|b{{1,99}})', {few}))::text"),
            4 => format!("regexp_replace({a}, '(.)(.*)b', {b}, 'g')"),
            5 => format!("('[' || repeat('[1],', {n}) || g || ']')::jsonb::text"),
            6 => format!("(repeat('[', {few}) || g || repeat(']', {few}))::jsonb::text"),
            7 => format!("string_to_array({a}, NULL)::text"),
            8 => format!("((repeat('9', {few}) || g)::numeric ^ {})::text", self.size(100)),
            9 => format!("{}({a})", self.pick(&["upper", "reverse", "md5", "quote_literal", "initcap"])),
            10 => format!("translate({a}, {b}, 'x')"),
            11 => format!("to_jsonb({a})::text"),
            12 => format!("{a}::int::text"),
            _ => format!("lpad({a}, {n}, {b})"),
        }
    }

    /// What follows FROM, with a column `g`.
    fn rows(&mut self, database: &str) -> String {
        let n = self.size(100_000_000_000);
        match self.below(5) {
            0 | 1 => format!("generate_series(1, {n}::bigint) g"),
            2 => format!(
                "(WITH RECURSIVE r(g) AS (SELECT 1::bigint UNION ALL SELECT g + 1 FROM r WHERE g < {n}) SELECT g FROM r) r"
            ),
            3 => format!("(SELECT id AS g FROM {database}.t) t"),
            _ => {
                let joins: String =
                    (0..self.size(1000)).map(|at| format!(" CROSS JOIN {database}.t t{at}")).collect();
                format!("(SELECT t.id AS g FROM {database}.t{joins}) t")
            }
        }
    }

    /// It names the database, so that it runs at that one's owner, unless it reads no table.
    pub fn query(&mut self, database: &str) -> String {
        let depth = self.below(3) as u32;
        let (text, rows) = (self.text(depth), self.rows(database));
        let at = if self.below(4) == 0 { String::new() } else { format!(", {database}.one") };
        match self.below(10) {
            0 => format!("SELECT count(*) FROM {rows}{at}"),
            1 => format!("SELECT max(length({text})) FROM {rows}{at}"),
            2 => format!("SELECT {} FROM {rows}{at}", vec![text; self.size(50) as usize].join(", ")),
            3 => format!("SELECT g FROM {rows}{at} ORDER BY {text}, -g OFFSET 1000000000"),
            4 => format!("SELECT count(DISTINCT md5(g::text) || {text}) FROM {rows}{at}"),
            5 => format!("SELECT length({}) FROM {rows}{at}", self.aggregate(&text)),
            6 => format!("SELECT max(n) FROM (SELECT rank() OVER (ORDER BY {text}) n FROM {rows}{at}) w"),
            7 => {
                let (open, close) =
                    *self.pick(&[("(", ")"), ("abs(", ")"), ("(SELECT ", ")"), ("", " + 1"), ("- ", "")]);
                let depth = self.size(100_000) as usize;
                format!("SELECT {}g{} FROM {rows}{at}", open.repeat(depth), close.repeat(depth))
            }
            8 => vec![format!("SELECT id FROM {database}.t"); self.size(20_000) as usize].join(" UNION ALL "),
            _ => format!(
                "SELECT 1 FROM {database}.t WHERE id IN ({}0)",
                "1,".repeat(self.size(10_000_000) as usize)
            ),
        }
    }

    fn aggregate(&mut self, of: &str) -> String {
        match self.below(3) {
            0 => format!("string_agg({of}, ',')"),
            1 => format!("array_agg({of})::text"),
            _ => format!("jsonb_agg({of})::text"),
        }
    }

    /// Its result is about so many bytes.
    pub fn large_result(&mut self, database: &str) -> String {
        let (bytes, rows) = (self.large(200_000_000), self.size(100_000));
        let at = if self.below(3) == 0 { String::new() } else { format!(", {database}.one") };
        format!("SELECT repeat('x', {}) FROM generate_series(1, {rows}){at}", bytes / rows)
    }

    /// A change that may take for ever or write gigabytes, for a transaction that will not commit.
    pub fn change(&mut self, database: &str) -> String {
        let (text, rows) = (self.text(1), self.rows(database));
        match self.below(5) {
            0 | 1 => format!("INSERT INTO {database}.bulk SELECT {text} FROM {rows}"),
            2 => format!("UPDATE {database}.t SET note = (SELECT max({text}) FROM {rows})"),
            3 => format!("CREATE INDEX ON {database}.t (md5(repeat(id::text, {})))", self.size(20_000_000)),
            _ => self.import(database, 200_000_000),
        }
    }

    pub fn import(&mut self, database: &str, most_bytes: u64) -> String {
        let rows = self.large(most_bytes) / 2000;
        format!(
            "INSERT INTO {database}.bulk SELECT repeat(md5(g::text), 60) FROM generate_series(1, {rows}) g"
        )
    }

    /// It takes from microseconds to some tens of milliseconds, around what is run without a thread.
    pub fn brief(&mut self, database: &str) -> String {
        let (n, at) = (self.large(200_000), self.pick(&[String::new(), format!(", {database}.one")]).clone());
        format!("SELECT count(*) FROM generate_series(1, {n}){at}")
    }
}
