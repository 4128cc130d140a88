//! Drawing a conversation. Statements mostly fit the block that they would be in if nothing failed,
//! so that transactions get far enough to commit, and now and then they do not.

use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::{Conversation, Database, Message, Name, Row, Sql};

struct Generator {
    random: SmallRng,
    /// How likely a statement is to be one that usually fails, or that fails others.
    mischief: f64,
    rows: u32,
    in_block: bool,
    savepoints: Vec<Name>,
    statements: Vec<Name>,
    portals: Vec<Name>,
    messages: Vec<Message>,
}

impl Conversation {
    pub fn generate(number: u32, seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let (mischief, pausing) =
            ([0.0, 0.05, 0.25][random.random_range(0..3)], [0.0, 0.1, 0.4][random.random_range(0..3)]);
        let (savepoints, statements, portals, messages) = Default::default();
        let mut generator = Generator {
            random,
            mischief,
            rows: 0,
            in_block: false,
            savepoints,
            statements,
            portals,
            messages,
        };
        for _ in 0..generator.random.random_range(2..12) {
            generator.request();
        }
        let Generator { mut messages, mut random, .. } = generator;
        messages
            .extend([true, false].map(|commits| Message::Query(vec![Sql::End { commits, chains: false }])));
        messages.push(Message::Query(Vec::new()));
        let pauses = (0..2 * messages.len()).filter(|_| random.random_bool(pausing)).collect();
        Self { number, messages, pauses, last_bytes: None }
    }
}

impl Generator {
    fn chance(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }

    fn name(&mut self) -> Name {
        self.random.random_range(1..=2)
    }

    fn database(&mut self) -> Option<Database> {
        self.chance(0.6).then(|| self.name())
    }

    fn one_of(&mut self, names: impl Fn(&Self) -> &Vec<Name>) -> Option<Name> {
        if self.chance(self.mischief) {
            return Some(self.name());
        }
        let index = self.random.random_range(0..names(self).len().max(1));
        names(self).get(index).copied()
    }

    fn row(&mut self) -> Row {
        self.rows += 1;
        Row {
            n: self.rows,
            key: self.chance(0.25).then(|| self.name()),
            dangles: self.chance(self.mischief / 3.0),
        }
    }

    fn data(&mut self) -> Sql {
        match self.random.random_range(0..10) {
            _ if self.chance(self.mischief / 2.0) => Sql::Fail(self.database()),
            0..3 => Sql::Select(self.database()),
            _ => Sql::Insert(self.database(), self.row()),
        }
    }

    fn sql(&mut self) -> Sql {
        let mischievous = self.chance(self.mischief);
        let in_block = self.in_block != mischievous;
        let sql = match self.random.random_range(0..24) {
            0..8 if !in_block => Sql::Begin { read_only: self.chance(self.mischief) },
            0..3 => Sql::End { commits: self.chance(0.8), chains: self.chance(0.15) },
            3..6 => Sql::Savepoint(self.name()),
            6..9 if let Some(name) = self.one_of(|it| &it.savepoints) => Sql::RollbackTo(name),
            9 if let Some(name) = self.one_of(|it| &it.savepoints) => Sql::Release(name),
            10 => Sql::SetPath { database: self.name(), local: self.chance(0.4) },
            11 if self.chance(0.5) => Sql::SetApplication(self.name()),
            11 => Sql::ShowPath,
            12 if let Some(name) = self.one_of(|it| &it.statements) => Sql::Deallocate(name),
            13..17 if mischievous => Sql::SetReadOnly(self.chance(0.5)),
            _ => self.data(),
        };
        match sql {
            Sql::Begin { .. } => self.in_block = true,
            Sql::End { chains, .. } => {
                (self.in_block, self.savepoints, self.portals) = (chains, vec![], vec![])
            }
            Sql::Savepoint(name) => self.savepoints.push(name),
            Sql::Release(name) => self.savepoints.retain(|&other| other != name),
            Sql::Deallocate(name) => self.statements.retain(|&other| other != name),
            _ => {}
        }
        sql
    }

    fn request(&mut self) {
        if self.in_block && self.chance(0.1) {
            return self.attempt_under_savepoint();
        } else if self.chance(0.45) {
            return self.query();
        }
        for _ in 0..self.random.random_range(1..=3) {
            self.extended();
        }
        self.messages.push(Message::Sync);
        if !self.in_block {
            self.portals.clear();
        }
    }

    /// Reads on in a portal while something is tried and undone, which chance alone would seldom bring about.
    fn attempt_under_savepoint(&mut self) {
        let (portal, savepoint, rows) = (self.name(), self.name(), [self.row(), self.row()]);
        self.messages.extend([
            Message::ClosePortal(portal),
            Message::Query(rows.map(|row| Sql::Insert(None, row)).into()),
            Message::Parse(0, Sql::Select(None)),
            Message::Bind { portal, statement: 0 },
            Message::Execute { portal, limit: 1 },
            Message::Query(vec![Sql::Savepoint(savepoint)]),
        ]);
        self.portals.push(portal);
        self.savepoints.push(savepoint);
        self.extended();
        self.execute(portal);
        self.messages.extend([Message::Sync, Message::Query(vec![Sql::RollbackTo(savepoint)])]);
        self.execute(portal);
        self.messages.push(Message::Sync);
    }

    fn query(&mut self) {
        let mut statements: Vec<_> = (0..self.random.random_range(1..=3)).map(|_| self.sql()).collect();
        if self.chance(0.1) {
            statements.push(Sql::Copy(self.database(), self.row()));
        } else if !self.in_block && self.chance(0.4) {
            // A block that takes in what came before it is the hardest to go back through.
            statements.push(Sql::Begin { read_only: false });
            self.in_block = true;
        }
        self.messages.push(Message::Query(statements));
    }

    fn extended(&mut self) {
        match self.random.random_range(0..20) {
            0..2 => {
                let (name, sql) = (self.name(), if self.chance(0.7) { self.data() } else { self.sql() });
                if self.statements.contains(&name) && !self.chance(self.mischief) {
                    self.messages.push(Message::CloseStatement(name));
                }
                self.statements.push(name);
                self.messages.push(Message::Parse(name, sql));
                if self.chance(0.4) {
                    self.messages.push(Message::DescribeStatement(name));
                }
            }
            2..5 if let Some(statement) = self.one_of(|it| &it.statements) => self.run(statement),
            5 if self.chance(4.0 * self.mischief) => self.run(0),
            6..8 => {
                let (portal, sql) =
                    (self.name(), if self.chance(0.6) { Sql::Select(None) } else { self.data() });
                if self.portals.contains(&portal) && !self.chance(self.mischief) {
                    self.messages.push(Message::ClosePortal(portal));
                }
                self.portals.push(portal);
                self.messages.extend([Message::Parse(0, sql), Message::Bind { portal, statement: 0 }]);
                if self.chance(0.6) {
                    self.execute(portal);
                }
            }
            8..12 if let Some(portal) = self.one_of(|it| &it.portals) => self.execute(portal),
            12 => self.messages.push(Message::Flush),
            13 if self.chance(0.5) => self.query(),
            _ => {
                let sql = self.sql();
                self.messages.push(Message::Parse(0, sql));
                self.run(0);
            }
        }
    }

    fn run(&mut self, statement: Name) {
        self.messages.push(Message::Bind { portal: 0, statement });
        if self.chance(0.4) {
            self.messages.push(Message::DescribePortal(0));
        }
        self.execute(0);
    }

    fn execute(&mut self, portal: Name) {
        let limit = if portal != 0 || self.chance(0.1) { self.random.random_range(0..3) } else { 0 };
        self.messages.push(Message::Execute { portal, limit });
    }
}
