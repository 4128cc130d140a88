//! The statements that hold no others.

use values::{Level, Result, fail};

use super::{
    conditions::states_named,
    reader::Reader,
    tree::{Action, Diagnostic, Into, Motion, Raise, Report, Rows, Sql, Typing, Var},
};
use crate::refuse;

/// Each with its names in RAISE and in GET STACKED DIAGNOSTICS.
const REPORTS: [(Report, &str, &str); 10] = [
    (Report::Errcode, "errcode", "returned_sqlstate"),
    (Report::Message, "message", "message_text"),
    (Report::Detail, "detail", "pg_exception_detail"),
    (Report::Hint, "hint", "pg_exception_hint"),
    (Report::Column, "column", "column_name"),
    (Report::Constraint, "constraint", "constraint_name"),
    (Report::Datatype, "datatype", "pg_datatype_name"),
    (Report::Table, "table", "table_name"),
    (Report::Schema, "schema", "schema_name"),
    (Report::Context, "", "pg_exception_context"),
];

/// The value of each of a cursor's parameters.
type Arguments = Vec<(Var, Sql)>;

impl Reader<'_> {
    pub(super) fn sees_assignment(&mut self) -> bool {
        let (start, parts) = (self.tokens, self.dotted_name());
        let is_one = !parts.is_empty() && self.sees(&[": =", "=", "["]);
        self.tokens = start;
        is_one
    }

    pub(super) fn simple_statement(&mut self) -> Result<Action> {
        if self.sees_assignment() {
            return self.assignment();
        }
        let start = self.tokens;
        let verb = self.tokens.take(|text, token| Some(token.text(text).to_ascii_lowercase()));
        Ok(match verb.as_deref().unwrap_or_default() {
            "null" => Action::Nothing,
            verb @ ("exit" | "continue") => self.leave(verb == "continue")?,
            "return" if self.tokens.eat("query") => Action::ReturnQuery(self.rows(&[])?),
            "return" if self.tokens.eat("next") => Action::ReturnNext(self.expression_if_any()?),
            "return" => Action::Return(self.expression_if_any()?),
            "raise" if self.sees(&[";"]) => Action::RaiseAgain,
            "raise" => Action::Raise(self.raise()?),
            "assert" => Action::Assert(self.expression(&[","])?, self.expression_after(",", &[])?),
            "perform" => {
                let rest = self.until(&[])?;
                Action::Perform(self.fragment(format!("SELECT {}", self.text_of(rest))))
            }
            "execute" => {
                let text = self.expression(&["into", "using"])?;
                let (early, using) = (self.targets()?, self.using(&["into"])?);
                Action::Run(Rows::Dynamic(text, using), if early.is_some() { early } else { self.targets()? })
            }
            "get" => self.diagnostics()?,
            "open" => self.open()?,
            verb @ ("fetch" | "move") => self.fetch(verb == "fetch")?,
            "close" => Action::Close(self.cursor()?),
            verb @ ("commit" | "rollback") => {
                self.program.ends_transactions = true;
                self.tokens.eat_any(&["and chain", "and no chain"]);
                Action::EndTransaction { commits: verb == "commit" }
            }
            _ => {
                self.tokens = start;
                self.sql_statement()?
            }
        })
    }

    fn expression_if_any(&mut self) -> Result<Option<Sql>> {
        (!self.sees(&[";"])).then(|| self.expression(&[])).transpose()
    }

    fn assignment(&mut self) -> Result<Action> {
        let (place, subscript) = (self.place()?, self.expression_after("[", &["]", ":"])?);
        if subscript.is_some() && !self.tokens.eat("]") || self.sees(&["[", "."]) {
            return refuse("assigning to a slice, or through more than one subscript,");
        } else if !self.eat_assignment() {
            return Err(self.tokens.unexpected());
        }
        Ok(Action::Assign(place, subscript, self.expression(&[])?))
    }

    fn leave(&mut self, goes_on: bool) -> Result<Action> {
        let label = (!self.sees(&["when", ";"])).then(|| self.tokens.name()).transpose()?;
        let target =
            self.around.iter().rfind(|(own, is_loop)| if label.is_some() { *own == label } else { *is_loop });
        match (target, &label) {
            (None, None) => fail!(
                SYNTAX_ERROR,
                "{} cannot be used outside a loop",
                if goes_on { "CONTINUE" } else { "EXIT" }
            ),
            (None, Some(label)) => fail!(
                SYNTAX_ERROR,
                "there is no label \"{label}\" on any block or loop around this statement"
            ),
            (Some((_, false)), Some(label)) if goes_on => {
                fail!(SYNTAX_ERROR, "block label \"{label}\" cannot be used in CONTINUE")
            }
            _ => Ok(Action::Leave { goes_on, label, condition: self.expression_after("when", &[])? }),
        }
    }

    fn targets(&mut self) -> Result<Option<Into>> {
        let is_there = self.tokens.eat("into");
        is_there
            .then(|| Ok(Into { is_strict: self.tokens.eat("strict"), places: self.list(Self::place)? }))
            .transpose()
    }

    /// Its INTO may stand almost anywhere.
    fn sql_statement(&mut self) -> Result<Action> {
        const OF_SQL: [&str; 2] = ["insert into", "merge into"];
        let (mut pieces, mut into) = (Vec::new(), None);
        loop {
            let start = self.tokens.rest;
            while self.until(&[OF_SQL[0], OF_SQL[1], "into"]).map(|_| self.tokens.eat_any(&OF_SQL))? {}
            pieces.push(self.text_of(&start[..start.len() - self.tokens.rest.len()]));
            match self.targets()? {
                Some(_) if into.is_some() => fail!(SYNTAX_ERROR, "INTO specified more than once"),
                Some(targets) => into = Some(targets),
                None if pieces[0].is_empty() => return Err(self.tokens.unexpected()),
                None => return Ok(Action::Run(Rows::Written(self.fragment(pieces.join(" "))), into)),
            }
        }
    }

    fn raise(&mut self) -> Result<Raise> {
        let level = Level::ALL.into_iter().find(|level| self.tokens.eat(level.name()));
        if level.is_none() {
            self.tokens.eat("exception");
        }
        let mut raise = Raise { level, state: None, format: None, options: Vec::new() };
        if let Some(format) = self.string()? {
            let (pieces, mut values) = (around_percents(&format), Vec::new());
            while let Some(value) = self.expression_after(",", &[",", "using"])? {
                values.push(value);
            }
            if values.len() + 1 != pieces.len() {
                let amount = if values.len() < pieces.len() { "few" } else { "many" };
                fail!(SYNTAX_ERROR, "too {amount} parameters specified for RAISE");
            }
            raise.format = Some((pieces, values));
        } else if self.tokens.eat("sqlstate") {
            raise.state = Some(self.code().map(|state| (state, state.as_str().into()))?);
        } else if !self.sees(&["using"]) {
            let name = self.tokens.name()?;
            raise.state = Some((states_named(&name)?[0], name));
        }
        if self.tokens.eat("using") {
            raise.options = self.list(|reader| match REPORTS.iter().find(|it| reader.tokens.eat(it.1)) {
                Some((report, ..)) if reader.eat_assignment() => Ok((*report, reader.expression(&[","])?)),
                _ => Err(reader.tokens.unexpected()),
            })?;
        }
        Ok(raise)
    }

    fn diagnostics(&mut self) -> Result<Action> {
        let is_stacked = !self.tokens.eat("current") && self.tokens.eat("stacked");
        self.expect("diagnostics")?;
        self.program.reads_row_count |= !is_stacked;
        let item = |reader: &mut Self| {
            let place = reader.place()?;
            reader.program.diagnosed.extend(place.1.is_none().then_some(place.0));
            reader.tokens.expect(&[": =", "="])?;
            match (&*reader.tokens.name()?, is_stacked) {
                ("row_count", false) => Ok((place, Diagnostic::RowCount)),
                ("pg_context", _) => refuse("PG_CONTEXT"),
                (name, true) if let Some((report, ..)) = REPORTS.iter().find(|it| it.2 == name) => {
                    Ok((place, Diagnostic::Stacked(*report)))
                }
                (name, _) => fail!(SYNTAX_ERROR, "this form of GET DIAGNOSTICS has no item \"{name}\""),
            }
        };
        self.list(item).map(Action::Diagnostics)
    }

    pub(super) fn sees_cursor(&mut self) -> bool {
        let (start, is_one) = (self.tokens, self.cursor().is_ok());
        self.tokens = start;
        is_one
    }

    pub(super) fn cursor(&mut self) -> Result<Var> {
        let parts = self.dotted_name();
        let Some((variable, _)) = self.find(&parts) else {
            fail!(SYNTAX_ERROR, "\"{}\" is not a known variable", parts.join("."))
        };
        match &self.program.variables[variable] {
            own if matches!(own.typing, Typing::Cursor(_)) => Ok(variable),
            own => fail!(DATATYPE_MISMATCH, "variable \"{}\" must be of type cursor or refcursor", own.name),
        }
    }

    /// Reads the arguments of a cursor, if it was declared with a query.
    pub(super) fn bound_query(&mut self, cursor: Var) -> Result<Option<(Arguments, Rows)>> {
        let Typing::Cursor(Some(bound)) = &self.program.variables[cursor].typing else { return Ok(None) };
        let ((parameters, query), mut arguments) = (bound.clone(), Arguments::new());
        for (at, &in_turn) in parameters.iter().enumerate() {
            self.expect(if at == 0 { "(" } else { "," })?;
            let mut ahead = self.tokens;
            let parameter = match ahead.name().ok().filter(|_| ahead.eat(": =")) {
                Some(name) => {
                    self.tokens = ahead;
                    parameters.iter().copied().find(|&own| self.program.variables[own].name == name)
                }
                None => Some(in_turn),
            };
            let Some(parameter) = parameter.filter(|new| arguments.iter().all(|(given, _)| given != new))
            else {
                fail!(SYNTAX_ERROR, "each parameter of a cursor must be given one value");
            };
            arguments.push((parameter, self.expression(&[",", ")"])?));
        }
        if !parameters.is_empty() {
            self.expect(")")?;
        }
        Ok(Some((arguments, Rows::Written(query))))
    }

    fn open(&mut self) -> Result<Action> {
        let cursor = self.cursor()?;
        if let Some((arguments, query)) = self.bound_query(cursor)? {
            return Ok(Action::Open(cursor, arguments, query));
        }
        let scrolls = self.scrolling("for").ok_or_else(|| self.tokens.unexpected())?;
        self.program.forward_only.extend((!scrolls).then_some(cursor));
        Ok(Action::Open(cursor, Vec::new(), self.rows(&[])?))
    }

    fn fetch(&mut self, has_targets: bool) -> Result<Action> {
        const ENDS: &[&str] = &["from", "in"];
        let words = ["next", "prior", "first", "last", "absolute", "relative", "forward", "backward"];
        let word =
            words.into_iter().find(|word| !self.sees_cursor() && self.tokens.eat(word)).unwrap_or("forward");
        let sign = if matches!(word, "prior" | "last" | "backward") { -1 } else { 1 };
        let motion = match word {
            "first" | "last" => Motion::To(sign),
            "absolute" => Motion::ToValue(self.expression(ENDS)?),
            "relative" => Motion::ByValue(self.expression(ENDS)?, 1, false),
            _ if self.sees(ENDS) || self.sees_cursor() => Motion::By(sign),
            _ if self.tokens.eat("all") => Motion::All(sign),
            _ => Motion::ByValue(self.expression(ENDS)?, sign, true),
        };
        self.tokens.eat_any(ENDS);
        let cursor = self.cursor()?;
        if !has_targets {
            return Ok(Action::Fetch(cursor, motion, Vec::new()));
        } else if matches!(motion, Motion::All(_) | Motion::ByValue(_, _, true)) {
            return refuse("fetching several rows into variables");
        }
        self.expect("into")?;
        Ok(Action::Fetch(cursor, motion, self.list(Self::place)?))
    }
}

/// `%%` stands for itself.
fn around_percents(format: &str) -> Vec<String> {
    let (mut pieces, mut piece, mut letters) = (Vec::new(), String::new(), format.chars().peekable());
    while let Some(letter) = letters.next() {
        match letter {
            '%' if letters.next_if_eq(&'%').is_none() => pieces.push(std::mem::take(&mut piece)),
            _ => piece.push(letter),
        }
    }
    pieces.push(piece);
    pieces
}
