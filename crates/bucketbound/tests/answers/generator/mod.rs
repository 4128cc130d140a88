//! Seeded SQL whose answer is determined. Whatever has a LIMIT or a frame has a total order, floats
//! are not summed, and where SQL may pick any of several equal values (1.0 or 1.00) they are spelt alike.

mod expression;
mod grammar;
mod query;
mod rules;
mod write;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
pub use rules::Rules;

use crate::wire::Request;

/// Types go by one letter, as in [`grammar`].
type Kind = char;

const TABLES: [&str; 3] = ["a", "b", "c"];
/// Every table has these, between its key `id` and its foreign key `parent`.
const COLUMNS: [(&str, Kind, &str); 18] = [
    ("i", 'i', "int"),
    ("k", 'i', "smallint"),
    ("big", 'i', "bigint"),
    ("n", 'n', "numeric"),
    ("price", 'n', "numeric(12,2)"),
    ("f", 'f', "double precision"),
    ("t", 't', "text"),
    ("v", 't', "varchar(20)"),
    ("code", 'c', "char(4)"),
    ("ok", 'b', "boolean"),
    ("d", 'd', "date"),
    ("ts", 's', "timestamp"),
    ("tz", 'z', "timestamptz"),
    ("span", 'p', "interval"),
    ("u", 'u', "uuid"),
    ("raw", 'y', "bytea"),
    ("doc", 'j', "jsonb"),
    ("list", 'a', "int[]"),
];

#[derive(Clone)]
struct Column {
    sql: String,
    kind: Kind,
}

pub struct Generator {
    /// Decides a statement's shape, and `values` its literals. A shape is used again with other
    /// literals, to catch a cached plan that remembers the first ones.
    shape: StdRng,
    values: StdRng,
    /// The columns that can be named here, those of outer queries included.
    scope: Vec<Column>,
    /// Common tables, each with the kinds of its columns.
    common: Vec<(String, Vec<Kind>)>,
    names: usize,
    /// Set while literals are to be sent as parameters.
    parameters: Option<Vec<String>>,
    /// How many deliberate mistakes this statement may still have.
    mistakes: usize,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        let [shape, values] = [seed, !seed].map(StdRng::seed_from_u64);
        Self { shape, values, scope: Vec::new(), common: Vec::new(), names: 0, parameters: None, mistakes: 0 }
    }

    /// A query, or writes and a look at what they did.
    pub fn next(&mut self) -> Vec<Request> {
        if self.chance(12) {
            let mut requests =
                if self.chance(15) { self.transaction() } else { vec![self.request(Self::write)] };
            requests.push(Request::parse("SELECT * FROM a; SELECT * FROM b; SELECT * FROM c"));
            return requests;
        }
        let (again, shape) = (self.chance(20), self.shape.clone());
        let mut requests = vec![self.request(Self::statement)];
        if again {
            self.shape = shape;
            requests.push(self.request(Self::statement));
        }
        requests
    }

    fn transaction(&mut self) -> Vec<Request> {
        let steps = self.several(8, |generator| {
            match generator.one_of(";;;;SELECT;SAVEPOINT s;ROLLBACK TO s;RELEASE s") {
                "" => generator.request(Self::write),
                "SELECT" => generator.request(Self::statement),
                control => Request::parse(control),
            }
        });
        let [begin, end] = ["BEGIN; SAVEPOINT s", self.one_of("COMMIT;COMMIT;ROLLBACK")].map(Request::parse);
        [vec![begin], steps, vec![end]].concat()
    }

    fn request(&mut self, make: impl FnOnce(&mut Self) -> String) -> Request {
        self.parameters = self.chance(20).then(Vec::new);
        self.mistakes = usize::from(self.chance(10));
        self.names = 0;
        self.scope.clear();
        self.common.clear();
        let sql = make(self);
        let parameters = self.parameters.take().unwrap_or_default();
        Request { sql, without_modifiers: parameters.is_empty(), parameters, ..Request::parse("") }
    }

    fn chance(&mut self, percent: u32) -> bool {
        self.shape.random_ratio(percent, 100)
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(&mut self.shape).expect("there is a choice").clone()
    }

    /// One of the alternatives between semicolons.
    fn one_of(&mut self, choices: &'static str) -> &'static str {
        self.pick(&choices.split(';').map(str::trim).collect::<Vec<_>>())
    }

    fn several<T>(&mut self, most: usize, mut make: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.shape.random_range(1..=most)).map(|_| make(self)).collect()
    }

    fn maybe(&mut self, percent: u32, make: impl FnOnce(&mut Self) -> String) -> String {
        if self.chance(percent) { make(self) } else { String::new() }
    }

    fn name(&mut self) -> String {
        self.names += 1;
        format!("r{}", self.names)
    }

    fn any_kind(&mut self) -> Kind {
        self.pick(&COLUMNS).1
    }

    fn bring_into_scope(&mut self, alias: &str) {
        let columns = COLUMNS.iter().map(|&(name, kind, _)| (name, kind)).chain([
            ("id", 'i'),
            ("id", 'i'),
            ("parent", 'i'),
        ]);
        self.scope.extend(columns.map(|(name, kind)| Column { sql: format!("{alias}.{name}"), kind }));
    }

    /// Runs `make`, and then forgets the columns that it brought into scope.
    fn scoped<T>(&mut self, make: impl FnOnce(&mut Self) -> T) -> T {
        let scope = self.scope.clone();
        let made = make(self);
        self.scope = scope;
        made
    }
}
