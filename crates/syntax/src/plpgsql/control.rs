//! The statements that hold others: blocks, branches and loops.

use values::{Result, fail};

use super::{
    Condition,
    conditions::{state_coded, states_named},
    reader::Reader,
    tree::{Action, Block, Cycle, Handler, Rows, Sql, Statement, Typing},
};
use crate::{refuse, too_deep};

/// Reading, running and dropping a program all recurse.
const MAX_DEPTH: usize = 200;

impl Reader<'_> {
    pub(super) fn block(&mut self, label: Option<String>) -> Result<Block> {
        self.labelled(&label.clone(), false, |reader| {
            let declared = if reader.sees(&["declare"]) { reader.declarations()? } else { Vec::new() };
            reader.expect("begin")?;
            let mut block = Block { label, declared, body: reader.statements()?, ..Block::default() };
            if reader.tokens.eat("exception") {
                reader.program.has_handlers = true;
                block.caught =
                    ["sqlstate", "sqlerrm"].map(|name| reader.declare(name, Typing::Written("text".into())));
                block
                    .caught
                    .iter()
                    .for_each(|&variable| reader.program.variables[variable].is_constant = true);
                while block.handlers.is_empty() || reader.sees(&["when"]) {
                    block.handlers.push(reader.handler()?);
                }
            }
            reader.expect("end").map(|()| block)
        })
    }

    /// Reads a block or a loop, and the label that may follow it.
    fn labelled<T>(
        &mut self,
        label: &Option<String>,
        is_loop: bool,
        read: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let outer = self.scope;
        self.bind(label.as_deref().unwrap_or_default(), None);
        self.around.push((label.clone(), is_loop));
        let inside = read(self)?;
        self.around.pop();
        self.scope = outer;
        match (self.tokens.name().ok(), label) {
            (Some(end), None) => fail!(SYNTAX_ERROR, "end label \"{end}\" specified for unlabeled block"),
            (Some(end), Some(label)) if end != *label => {
                fail!(SYNTAX_ERROR, "end label \"{end}\" differs from block's label \"{label}\"")
            }
            _ => Ok(inside),
        }
    }

    fn handler(&mut self) -> Result<Handler> {
        self.expect("when")?;
        let mut conditions = Vec::new();
        while conditions.is_empty() || self.tokens.eat("or") {
            match &*self.tokens.name()? {
                "others" => conditions.push(Condition::Others),
                "sqlstate" => conditions.push(Condition::State(self.code()?)),
                name => conditions.extend(states_named(name)?.into_iter().map(Condition::State)),
            }
        }
        self.expect("then")?;
        Ok(Handler { conditions, body: self.statements()? })
    }

    pub(super) fn code(&mut self) -> Result<values::SqlState> {
        let Some(state) = state_coded(&self.tokens.string()?) else {
            fail!(SYNTAX_ERROR, "invalid SQLSTATE code")
        };
        Ok(state)
    }

    fn statements(&mut self) -> Result<Vec<Statement>> {
        self.depth += 1;
        if self.depth > MAX_DEPTH {
            return Err(too_deep());
        }
        let mut statements = Vec::new();
        while !self.sees(&["end", "else", "elsif", "elseif", "when", "exception"]) || self.sees_assignment() {
            account::spend(1)?;
            match &statements.push_mut(Statement { line: self.line(), action: self.statement()? }).action {
                Action::Return(value) => self.program.returns.push((false, Some(value.is_some()))),
                Action::ReturnNext(value) => self.program.returns.push((true, Some(value.is_some()))),
                Action::ReturnQuery(_) => self.program.returns.push((true, None)),
                _ => {}
            }
            self.expect(";")?;
        }
        self.depth -= 1;
        Ok(statements)
    }

    fn statement(&mut self) -> Result<Action> {
        match self.label()? {
            label if self.sees(&["declare", "begin"]) => self.block(label).map(Action::Block),
            label if self.sees(&["loop", "while", "for", "foreach"]) => {
                self.labelled(&label.clone(), true, |reader| {
                    let cycle = reader.cycle()?;
                    reader.expect("loop")?;
                    let body = reader.statements()?;
                    reader.expect("end loop").map(|()| Action::Loop { label, cycle, body })
                })
            }
            Some(_) => Err(self.tokens.unexpected()),
            None if self.tokens.eat("if") => self.branches(),
            None if self.tokens.eat("case") => self.case(),
            None => self.simple_statement(),
        }
    }

    fn arm(&mut self, test: Sql) -> Result<(Sql, Vec<Statement>)> {
        self.expect("then")?;
        Ok((test, self.statements()?))
    }

    fn otherwise(&mut self, end: &str) -> Result<Option<Vec<Statement>>> {
        let otherwise = self.tokens.eat("else").then(|| self.statements()).transpose()?;
        self.expect(end).map(|()| otherwise)
    }

    fn branches(&mut self) -> Result<Action> {
        let mut arms = Vec::new();
        while arms.is_empty() || self.tokens.eat_any(&["elsif", "elseif"]) {
            arms.push(self.expression(&["then"]).and_then(|test| self.arm(test))?);
        }
        Ok(Action::If(arms, self.otherwise("end if")?.unwrap_or_default()))
    }

    fn case(&mut self) -> Result<Action> {
        const SUBJECT: &str = "the subject of CASE";
        let (outer, mut arms) = (self.scope, Vec::new());
        let value = (!self.sees(&["when"])).then(|| self.expression(&["when"])).transpose()?;
        let subject = value.map(|value| (self.declare(SUBJECT, Typing::Any), value));
        while arms.is_empty() || self.sees(&["when"]) {
            self.expect("when")?;
            let test = self.expression(&["then"])?;
            if subject.is_some() {
                let test = &mut self.program.fragments[test];
                test.text = test.text.replacen("SELECT ", &format!("SELECT \"{SUBJECT}\" IN ("), 1) + ")";
                test.variable = None;
            }
            arms.push(self.arm(test)?);
        }
        self.scope = outer;
        Ok(Action::Case { subject, arms, otherwise: self.otherwise("end case")? })
    }

    fn cycle(&mut self) -> Result<Cycle> {
        if self.tokens.eat("foreach") {
            let places = self.list(Self::place)?;
            if !self.tokens.eat("slice 0") && self.sees(&["slice"]) {
                return refuse("FOREACH with SLICE");
            }
            self.expect("in array")?;
            return Ok(Cycle::Elements(places, self.expression(&["loop"])?));
        } else if !self.tokens.eat("for") {
            return self.expression_after("while", &["loop"]).map(Cycle::While);
        }
        // Only what follows IN tells whether the names before it are new.
        let (at_names, names) = (self.tokens, self.list(|reader| Ok(reader.dotted_name()))?.concat());
        self.expect("in")?;
        let after_in = self.tokens;
        let counts = self.until(&["..", "loop"]).map(|_| self.sees(&[".."]))?;
        self.tokens = after_in;
        match (&names[..], counts, self.sees_cursor()) {
            ([name], true, _) => {
                let (is_reversed, from) = (self.tokens.eat("reverse"), self.expression(&[".."])?);
                self.expect("..")?;
                let (to, step) = (self.expression(&["by", "loop"])?, self.expression_after("by", &["loop"])?);
                let variable = self.declare(name, Typing::Written("integer".into()));
                Ok(Cycle::Count { variable, is_reversed, from, to, step })
            }
            ([name], false, true) => {
                let cursor = self.cursor()?;
                let Some((arguments, query)) = self.bound_query(cursor)? else {
                    fail!(SYNTAX_ERROR, "cursor FOR loop must use a bound cursor variable");
                };
                Ok(Cycle::Cursor { row: self.declare(name, Typing::Record), cursor, arguments, query })
            }
            (_, false, false) => {
                let rows = self.rows(&["loop"])?;
                let at_loop = std::mem::replace(&mut self.tokens, at_names);
                let places = self.list(Self::place)?;
                self.tokens = at_loop;
                Ok(Cycle::Rows(places, rows))
            }
            _ => fail!(SYNTAX_ERROR, "this FOR loop must have only one target variable"),
        }
    }

    /// A query, or EXECUTE.
    pub(super) fn rows(&mut self, ends: &[&str]) -> Result<Rows> {
        match self.expression_after("execute", &[ends, &["using"]].concat())? {
            Some(text) => Ok(Rows::Dynamic(text, self.using(ends)?)),
            None => self.query(ends).map(Rows::Written),
        }
    }

    pub(super) fn using(&mut self, ends: &[&str]) -> Result<Vec<Sql>> {
        let ends = [ends, &[","]].concat();
        if self.tokens.eat("using") { self.list(|reader| reader.expression(&ends)) } else { Ok(Vec::new()) }
    }
}
