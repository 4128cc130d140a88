//! What stands between DECLARE and BEGIN.

use values::{Result, fail};

use super::{
    reader::Reader,
    tree::{Typing, Var},
};
use crate::refuse;

impl Reader<'_> {
    pub(super) fn declarations(&mut self) -> Result<Vec<Var>> {
        let mut declared = Vec::new();
        while !self.sees(&["begin"]) {
            if !self.tokens.eat("declare") {
                declared.extend(self.declaration()?);
                self.expect(";")?;
            }
        }
        Ok(declared)
    }

    /// An alias makes no variable.
    fn declaration(&mut self) -> Result<Option<Var>> {
        account::spend(1)?;
        let name = self.tokens.name()?;
        if self.program.in_sight(self.scope).take_while(|it| it.variable.is_some()).any(|it| it.name == name)
        {
            fail!(SYNTAX_ERROR, "duplicate declaration at or near \"{name}\"");
        }
        if self.tokens.eat("alias for") {
            let parts = self.dotted_name();
            let Some((variable, _)) = self.find(&parts).filter(|(_, taken)| *taken == parts.len()) else {
                fail!(UNDEFINED_OBJECT, "variable \"{}\" does not exist", parts.join("."));
            };
            self.bind(&name, Some(variable));
            return Ok(None);
        } else if let Some(scrolls) = self.scrolling("cursor") {
            let cursor = self.bound_cursor(&name).map(|typing| self.declare(&name, typing))?;
            self.program.forward_only.extend((!scrolls).then_some(cursor));
            return Ok(Some(cursor));
        }
        let is_constant = self.tokens.eat("constant");
        let typing = self.typing(&["collate", "not null", "default", ": =", "="])?;
        if self.sees(&["collate"]) {
            return refuse("COLLATE on a variable");
        }
        let not_null = self.tokens.eat("not null");
        let default = (self.tokens.eat("default") || self.eat_assignment()).then(|| self.expression(&[]));
        if not_null && default.is_none() {
            fail!(
                NULL_NOT_ALLOWED,
                "variable \"{name}\" must have a default value, since it's declared NOT NULL"
            );
        }
        let variable = self.declare(&name, typing);
        let own = &mut self.program.variables[variable];
        (own.is_constant, own.not_null, own.default) = (is_constant, not_null, default.transpose()?);
        Ok(Some(variable))
    }

    /// Reads this word, if it comes next, with what may be said before it of scrolling.
    pub(super) fn scrolling(&mut self, word: &str) -> Option<bool> {
        ["", "scroll ", "no scroll "]
            .into_iter()
            .find(|it| self.tokens.eat(&format!("{it}{word}")))
            .map(|it| it != "no scroll ")
    }

    fn bound_cursor(&mut self, name: &str) -> Result<Typing> {
        let (outer, mut parameters) = (self.scope, Vec::new());
        self.bind(name, None);
        if self.tokens.eat("(") {
            parameters = self.list(|reader| {
                let (name, typing) = (reader.tokens.name()?, reader.typing(&[",", ")"])?);
                Ok(reader.declare(&name, typing))
            })?;
            self.expect(")")?;
        }
        self.tokens.expect(&["for", "is"])?;
        let query = self.query(&[])?;
        self.scope = outer;
        Ok(Typing::Cursor(Some((parameters, query))))
    }

    fn typing(&mut self, ends: &[&str]) -> Result<Typing> {
        let (start, parts) = (self.tokens, self.dotted_name());
        if !parts.is_empty() && self.tokens.eat("% rowtype") {
            return Ok(Typing::RowOf(parts));
        } else if !parts.is_empty() && self.tokens.eat("% type") {
            let variable = self.find(&parts).filter(|(_, taken)| *taken == parts.len());
            return Ok(
                variable.map_or(Typing::LikeColumn(parts), |(variable, _)| Typing::LikeVariable(variable))
            );
        }
        self.tokens = start;
        Ok(match self.until(ends)? {
            [] => fail!(SYNTAX_ERROR, "missing data type declaration"),
            [_] if parts == ["record"] => Typing::Record,
            [_] if parts == ["refcursor"] => Typing::Cursor(None),
            tokens => Typing::Written(self.text_of(tokens).into()),
        })
    }
}
