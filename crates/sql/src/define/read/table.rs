//! Columns and constraints, in CREATE TABLE and ALTER TABLE alike.

use sqlparser::{
    ast::Expr,
    dialect::{Dialect, PostgreSqlDialect, Precedence},
};
use values::{Result, fail};

use super::Reader;
use crate::{
    catalog::{Action, Deferral, IndexKind},
    define::tree::{ColumnDefinition, Constraint, Identity, Like, Reference, Rule, Source, UniqueKey},
    syntax::refuse,
};

impl Reader<'_, '_> {
    pub(super) fn table_elements(&mut self) -> Result<(Vec<ColumnDefinition>, Vec<Constraint>, Vec<Like>)> {
        let (mut columns, mut constraints, mut likes) = (Vec::new(), Vec::new(), Vec::new());
        if !self.sees(")") {
            self.list(|reader| {
                match reader.sees_constraint() {
                    _ if reader.eat("like") => likes.push(reader.like(columns.len())?),
                    true => constraints.push(reader.table_constraint()?),
                    false => columns.push(reader.column(&mut constraints)?),
                }
                Ok(())
            })?;
        }
        Ok((columns, constraints, likes))
    }

    fn like(&mut self, after: usize) -> Result<Like> {
        const OPTIONS: &str = "all, comments, compression, constraints, defaults, generated, identity, indexes, statistics, storage";
        let mut like = Like { source: self.relation()?, after, including: Vec::new() };
        while let Some(verb) = self.eat_any("including, excluding") {
            let option = self.eat_any(OPTIONS).ok_or_else(|| self.unexpected())?;
            let is_meant = |own: &&str| option == "all" || *own == option;
            like.including.retain(|own| !is_meant(own));
            like.including.extend(OPTIONS.split(", ").filter(is_meant).filter(|_| verb == "including"));
        }
        Ok(like)
    }

    pub(super) fn sees_constraint(&self) -> bool {
        let starts = ["constraint", "check", "unique", "primary", "foreign", "exclude (", "exclude using"];
        starts.iter().any(|start| self.sees(start))
    }

    /// Adds the constraints written beside the column to `constraints`.
    pub(super) fn column(&mut self, constraints: &mut Vec<Constraint>) -> Result<ColumnDefinition> {
        let (name, data_type) = (self.name()?, self.data_type()?);
        self.refuse_any("a column's", "compression, options")?;
        let mut column = ColumnDefinition { name, data_type, collation: None, not_null: None, source: None };
        loop {
            let name = self.after("constraint", Self::name)?;
            if let Some(rule) = self.rule(Some(&column.name))? {
                constraints.push(self.with_attributes(name, rule, true)?);
            } else if !self.column_option(&mut column)? {
                return if name.is_some() { Err(self.unexpected()) } else { Ok(column) };
            }
        }
    }

    /// Returns whether there was one.
    fn column_option(&mut self, column: &mut ColumnDefinition) -> Result<bool> {
        let (mut not_null, mut source, mut collation) = (None, None, None);
        if let Some(words) = self.eat_any("not null, null") {
            not_null = Some(words == "not null");
        } else if self.eat("collate") {
            collation = Some(self.dotted_name()?);
        } else if self.eat("default") {
            let value;
            (value, collation) = match self.default()? {
                Expr::Collate { expr, collation } => (expr, Some(collation)),
                value => (Box::new(value), None),
            };
            source = Some(Source::Default(value));
        } else if self.sees("generated always as (") {
            self.expect("generated always as")?;
            source = Some(Source::Generated(self.bracketed(Self::expression)?));
            self.expect("stored")?;
        } else if self.eat("generated") {
            (source, not_null) = (Some(Source::Identity(self.identity()?)), Some(true));
        } else {
            return Ok(false);
        }
        let name = &column.name;
        if not_null.is_some_and(|new| column.not_null.replace(new).is_some_and(|old| old != new)) {
            fail!(SYNTAX_ERROR, "conflicting NULL/NOT NULL declarations for column \"{name}\"");
        }
        if source.is_some_and(|new| column.source.replace(new).is_some()) {
            fail!(SYNTAX_ERROR, "multiple default values specified for column \"{name}\"");
        }
        if collation.is_some_and(|new| column.collation.replace(new).is_some()) {
            fail!(SYNTAX_ERROR, "multiple COLLATE clauses not allowed");
        }
        Ok(true)
    }

    /// Beside a column, a default ends before anything as loose as IS, so that `NOT NULL` can follow it.
    pub(super) fn default(&mut self) -> Result<Expr> {
        self.checked(|parser| parser.parse_subexpr(PostgreSqlDialect {}.prec_value(Precedence::Is)))
    }

    /// What follows GENERATED.
    pub(super) fn identity(&mut self) -> Result<Box<Identity>> {
        let always = self.either("always", "by default")?;
        self.expect("as identity")?;
        let options =
            if self.sees("(") { self.bracketed(Self::sequence_options)? } else { Default::default() };
        if options.data_type.is_some() {
            fail!(SYNTAX_ERROR, "conflicting or redundant options");
        }
        if options.owner.is_some() {
            return refuse("OWNED BY for an identity column");
        }
        Ok(Box::new(Identity { always, options }))
    }

    pub(super) fn table_constraint(&mut self) -> Result<Constraint> {
        let name = self.after("constraint", Self::name)?;
        let rule = match self.eat("exclude") {
            true => Rule::Exclusion(self.exclusion()?.into(), Deferral::default()),
            false => self.rule(None)?.ok_or_else(|| self.unexpected())?,
        };
        self.with_attributes(name, rule, false)
    }

    /// One that is written `beside` a column is about that column, and does not list any.
    fn rule(&mut self, beside: Option<&String>) -> Result<Option<Rule>> {
        let columns =
            |reader: &mut Self| beside.map_or_else(|| reader.names(), |name| Ok(vec![name.clone()]));
        Ok(Some(if self.eat("check") {
            Rule::Check { condition: self.bracketed(Self::expression)?, no_inherit: self.eat("no inherit") }
        } else if let Some(words) = self.eat_any("primary key, unique") {
            let kind = if words == "unique" { IndexKind::UniqueConstraint } else { IndexKind::PrimaryKey };
            let nulls_are_equal = self.nulls_are_equal();
            if beside.is_none() {
                self.refuse_any("a constraint", "using index")?;
            }
            let columns = columns(self)?;
            let include = if beside.is_none() && self.eat("include") { self.names()? } else { Vec::new() };
            let parameters = self.with_parameters()?;
            self.tablespace("using index tablespace")?;
            Rule::Key(UniqueKey {
                kind,
                columns,
                include,
                parameters,
                nulls_are_equal,
                deferral: Deferral::default(),
            })
        } else if if beside.is_some() { self.sees("references") } else { self.eat("foreign key") } {
            let columns = columns(self)?;
            Rule::Foreign(self.reference(columns)?)
        } else {
            return Ok(None);
        }))
    }

    fn reference(&mut self, columns: Vec<String>) -> Result<Reference> {
        self.expect("references")?;
        let (parent, parent_columns) = (self.relation()?, self.names_if_any()?);
        self.refuse_any("", "match partial")?;
        let match_full = self.eat_any("match full, match simple") == Some("match full");
        let mut on_delete = self.after("on delete", Self::action)?;
        let on_update = self.after("on update", Self::action)?.unwrap_or(Action::Nothing);
        if on_delete.is_none() {
            on_delete = self.after("on delete", Self::action)?;
        }
        let (on_delete, deferrable, deferred) = (on_delete.unwrap_or(Action::Nothing), false, false);
        Ok(Reference {
            columns,
            parent,
            parent_columns,
            match_full,
            on_delete,
            on_update,
            deferrable,
            deferred,
        })
    }

    fn action(&mut self) -> Result<Action> {
        if self.sees("set null (") || self.sees("set default (") {
            return refuse("a list of columns after SET NULL or SET DEFAULT");
        }
        let actions =
            [Action::Nothing, Action::Restrict, Action::Cascade, Action::SetNull, Action::SetDefault];
        actions.into_iter().find(|action| self.eat(action.words())).ok_or_else(|| self.unexpected())
    }

    /// DEFERRABLE and the like, which come in any order. Beside a column there are fewer, and none may repeat.
    fn with_attributes(
        &mut self,
        name: Option<String>,
        mut rule: Rule,
        beside_column: bool,
    ) -> Result<Constraint> {
        let (mut deferrable, mut deferred, mut not_valid) = (None, None, false);
        loop {
            let clashes = |old: Option<bool>, new| old.is_some_and(|old| beside_column || old != new);
            let mistaken =
                match self.eat_any("deferrable, not deferrable, initially deferred, initially immediate") {
                    Some(_) if beside_column && matches!(rule, Rule::Check { .. }) => true,
                    Some("deferrable") => clashes(deferrable.replace(true), true),
                    Some("not deferrable") => clashes(deferrable.replace(false), false),
                    Some("initially deferred") => clashes(deferred.replace(true), true),
                    Some(_) => clashes(deferred.replace(false), false),
                    None if beside_column => break,
                    None => {
                        match (self.eat_any("not valid, no inherit"), &mut rule) {
                            (None, _) => break,
                            (Some("not valid"), Rule::Check { .. } | Rule::Foreign(_)) => not_valid = true,
                            (Some(_), Rule::Check { no_inherit, condition: _ }) => *no_inherit = true,
                            (Some(words), _) => {
                                return refuse(words.to_uppercase() + " on this kind of constraint");
                            }
                        }
                        false
                    }
                };
            if mistaken || (deferrable, deferred) == (Some(false), Some(true)) {
                fail!(SYNTAX_ERROR, "conflicting or misplaced DEFERRABLE or INITIALLY clause");
            }
        }
        let deferred = deferred == Some(true);
        match (&mut rule, deferrable.unwrap_or(deferred)) {
            (Rule::Foreign(key), deferrable) => (key.deferrable, key.deferred) = (deferrable, deferred),
            (Rule::Key(key), true) if key.kind != IndexKind::PrimaryKey => {
                key.deferral = Deferral { deferrable: true, deferred }
            }
            (Rule::Exclusion(_, deferral), true) => *deferral = Deferral { deferrable: true, deferred },
            (Rule::Key(_), true) => return refuse("a deferrable primary key"),
            (Rule::Check { .. }, true) => return refuse("a deferrable check constraint"),
            (_, false) => {}
        }
        Ok(Constraint { name, rule, not_valid })
    }
}
