//! Going through a program's tokens: the names in sight, and the SQL that is cut out.

use values::{Result, SqlError, SqlState, fail};

use super::tree::{
    Action, Binding, Conflict, Fragment, Place, Program, Sql, Statement, Typing, Var, Variable,
};
use crate::{
    cursor::{self, Cursor},
    lexer::{Kind, Lexer, Token},
    refuse,
};

/// Reads the body of a function or of a DO. Each variable that its caller gives may have several names.
pub fn read(text: &str, function: &str, given: &[Vec<String>], cursors: &[Var]) -> Result<Program> {
    let tokens = Lexer::new(text).all()?;
    let mut reader = Reader::new(text, &tokens, function, given)?;
    cursors.iter().for_each(|&it| reader.program.variables[it].typing = Typing::Cursor(None));
    reader.program.found = Some(reader.declare("found", Typing::Written("boolean".into())));
    while reader.tokens.eat("#") {
        match (&*reader.tokens.name()?, &*reader.tokens.name()?) {
            ("variable_conflict", "error") | ("print_strict_params", "on" | "off") | ("option", "dump") => {}
            ("variable_conflict", "use_variable") => reader.program.conflict = Conflict::UseVariable,
            ("variable_conflict", "use_column") => reader.program.conflict = Conflict::UseColumn,
            (option, _) => fail!(SYNTAX_ERROR, "syntax error at or near \"{option}\""),
        }
    }
    let label = reader.label()?;
    reader.program.body = reader.block(label)?;
    reader.tokens.eat(";");
    reader.tokens.finish().map(|()| reader.program)
}

/// The same for a function in SQL, whose last statement gives its result if it has one.
pub fn read_sql(text: &str, function: &str, given: &[Vec<String>], has_result: bool) -> Result<Program> {
    let tokens = Lexer::new(text).all()?;
    let mut reader = Reader::new(text, &tokens, function, given)?;
    reader.program.conflict = Conflict::UseColumn;
    let statements = tokens.split(|token| token.text(text) == ";").filter(|tokens| !tokens.is_empty());
    let mut statements = statements.zip(1..).peekable();
    while let Some((tokens, number)) = statements.next() {
        let sql = reader.fragment(reader.text_of(tokens).into());
        let is_result = has_result && statements.peek().is_none();
        let action = if is_result { Action::ReturnRowsOf(sql) } else { Action::Perform(sql) };
        reader.program.body.body.push(Statement { line: number, action });
    }
    Ok(reader.program)
}

pub(super) struct Reader<'t> {
    pub tokens: Cursor<'t>,
    pub program: Program,
    pub scope: Option<usize>,
    /// The label of each block and loop around this place, and whether it is a loop.
    pub around: Vec<(Option<String>, bool)>,
    pub depth: usize,
    /// An offset in the text, and its line.
    counted: (usize, usize),
}

impl<'t> Reader<'t> {
    fn new(text: &'t str, tokens: &'t [Token], function: &str, given: &[Vec<String>]) -> Result<Self> {
        const STEPS_PER_TOKEN: usize = 10;
        account::spend(tokens.len() * STEPS_PER_TOKEN)?;
        let (program, scope, around, depth) = Default::default();
        let mut reader =
            Self { tokens: Cursor::new(text, tokens), program, scope, around, depth, counted: (0, 1) };
        reader.bind(function, None);
        for names in given {
            let variable = reader.declare(names.first().map_or("", String::as_str), Typing::Given);
            names.iter().skip(1).for_each(|name| reader.bind(name, Some(variable)));
        }
        Ok(reader)
    }

    pub fn bind(&mut self, name: &str, variable: Option<Var>) {
        let outer = self.scope.replace(self.program.bindings.len());
        self.program.bindings.push(Binding { name: name.into(), variable, outer });
    }

    pub fn declare(&mut self, name: &str, typing: Typing) -> Var {
        let variables = &mut self.program.variables;
        variables.push(Variable {
            name: name.into(),
            typing,
            is_constant: false,
            not_null: false,
            default: None,
        });
        let variable = variables.len() - 1;
        self.bind(name, Some(variable));
        variable
    }

    /// That of the next token.
    pub fn line(&mut self) -> usize {
        let (from, to) = (self.counted.0, self.tokens.rest.first().map_or(self.counted.0, |next| next.start));
        self.counted = (to, self.counted.1 + self.tokens.text[from..to].matches('\n').count());
        self.counted.1
    }

    pub fn sees(&self, phrases: &[&str]) -> bool {
        { self.tokens }.eat_any(phrases)
    }

    pub fn expect(&mut self, phrase: &str) -> Result<()> {
        self.tokens.expect(&[phrase])
    }

    pub fn eat_assignment(&mut self) -> bool {
        self.tokens.eat_any(&[": =", "="])
    }

    pub fn label(&mut self) -> Result<Option<String>> {
        let label = self.tokens.eat("< <").then(|| self.tokens.name()).transpose()?;
        label.map(|label| self.expect("> >").map(|()| label)).transpose()
    }

    pub fn string(&mut self) -> Result<Option<String>> {
        let mut whole = None::<String>;
        while let Some(piece) = self.tokens.take(cursor::string) {
            whole.get_or_insert_default().push_str(&piece);
        }
        if self.tokens.eat_kind(Kind::EscapedString) { refuse("this escape in a message") } else { Ok(whole) }
    }

    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.tokens.eat_kind(Kind::Comma) {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// None, if no name comes next. `$1` is a name too.
    pub fn dotted_name(&mut self) -> Vec<String> {
        let part = |text: &str, token: &Token| {
            (token.is_name() || token.kind == Kind::Parameter).then(|| cursor::name(text, token).into_owned())
        };
        let mut parts = Vec::from_iter(self.tokens.take(part));
        while let [dot, next, rest @ ..] = self.tokens.rest
            && let (Kind::Dot, Some(name), false) = (dot.kind, part(self.tokens.text, next), parts.is_empty())
        {
            parts.push(name);
            self.tokens.rest = rest;
        }
        parts
    }

    pub fn find(&self, parts: &[String]) -> Option<(Var, usize)> {
        self.program.find(self.scope, parts.first().map(|_| parts)?, |_| true)
    }

    /// Something to assign to.
    pub fn place(&mut self) -> Result<Place> {
        let mut parts = self.dotted_name();
        match self.find(&parts) {
            None if parts.is_empty() => Err(self.tokens.unexpected()),
            None => fail!(SYNTAX_ERROR, "\"{}\" is not a known variable", parts.join(".")),
            Some((variable, _)) if self.program.variables[variable].is_constant => {
                fail!(
                    ERROR_IN_ASSIGNMENT,
                    "variable \"{}\" is declared CONSTANT",
                    self.program.variables[variable].name
                )
            }
            Some((_, taken)) if parts.len() > taken + 1 => refuse("assigning to a field of a field"),
            Some((variable, taken)) => Ok(Place(variable, parts.drain(taken..).next())),
        }
    }

    /// The tokens before the first of these phrases that is outside brackets, or else before the semicolon.
    pub fn until(&mut self, ends: &[&str]) -> Result<&'t [Token]> {
        let (all, mut depth) = (self.tokens.rest, 0usize);
        let mismatched = || SqlError::new(SqlState::SYNTAX_ERROR, "mismatched parentheses");
        while !(self.sees(&[";"]) || depth == 0 && self.sees(ends)) {
            match self.tokens.take(|_, token| Some(token.kind)) {
                Some(Kind::Open | Kind::OpenBracket) => depth += 1,
                Some(Kind::Close | Kind::CloseBracket) => {
                    depth = depth.checked_sub(1).ok_or_else(mismatched)?
                }
                Some(_) => {}
                None => return Err(self.tokens.unexpected()),
            }
        }
        if depth > 0 { Err(mismatched()) } else { Ok(&all[..all.len() - self.tokens.rest.len()]) }
    }

    pub fn text_of(&self, tokens: &[Token]) -> &'t str {
        tokens.first().zip(tokens.last()).map_or("", |(first, last)| &self.tokens.text[first.start..last.end])
    }

    pub fn fragment(&mut self, text: String) -> Sql {
        self.program.fragments.push(Fragment {
            text,
            scope: self.scope,
            variable: None,
            is_expression: false,
        });
        self.program.fragments.len() - 1
    }

    pub fn query(&mut self, ends: &[&str]) -> Result<Sql> {
        match self.until(ends)? {
            [] => fail!(SYNTAX_ERROR, "missing SQL statement"),
            tokens => Ok(self.fragment(self.text_of(tokens).into())),
        }
    }

    pub fn expression(&mut self, ends: &[&str]) -> Result<Sql> {
        let tokens = self.until(ends)?;
        let variable = match tokens {
            [] => fail!(SYNTAX_ERROR, "missing expression"),
            [only] => self.find(&[cursor::name(self.tokens.text, only).into()]),
            _ => None,
        };
        let is_name = tokens[0].is_name() || tokens[0].kind == Kind::Parameter;
        let sql = self.fragment(match tokens {
            // `NEW.*::text` is `NEW::text`.
            [_, _, _, _, ..] if self.text_of(&tokens[1..4]) == ".*::" => {
                format!("SELECT {}{}", self.text_of(&tokens[..1]), self.text_of(&tokens[3..]))
            }
            _ => format!("SELECT {}", self.text_of(tokens)),
        });
        let fragment = &mut self.program.fragments[sql];
        (fragment.variable, fragment.is_expression) = (variable.filter(|_| is_name).map(|it| it.0), true);
        Ok(sql)
    }

    /// The expression after `word`, if that comes next.
    pub fn expression_after(&mut self, word: &str, ends: &[&str]) -> Result<Option<Sql>> {
        self.tokens.eat(word).then(|| self.expression(ends)).transpose()
    }
}
