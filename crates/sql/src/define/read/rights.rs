//! GRANT and REVOKE inside a database, default privileges, and policies.

use catalog::policy::Verb;
use values::{Result, SqlError, fail};

use super::Reader;
use crate::{
    Object,
    define::tree::{Definition, Grant, GrantedOn, PolicyChange, PolicyParts},
    rights::{Allowed, Kind},
    syntax::refuse,
};

pub fn no_option() -> SqlError {
    SqlError::unsupported("GRANT OPTION", "Have the owner grant it, or make the role a member of the owner.")
}

impl Reader<'_, '_> {
    pub(super) fn about_rights(&mut self) -> Result<Option<Definition>> {
        Ok(Some(if self.sees("grant") || self.sees("revoke") {
            self.grant(Self::granted_on)?
        } else if self.eat("alter default privileges") {
            let (mut creators, mut schemas) = (Vec::new(), Vec::new());
            while let Some(words) = self.eat_any("for role, for user, in schema") {
                match words {
                    "in schema" => schemas = self.list(Self::name)?,
                    _ => creators = self.list(Self::role)?,
                }
            }
            self.grant(|reader| {
                let kind = match reader.eat_any("tables, sequences, functions, routines, schemas") {
                    Some("tables") => Kind::Table,
                    Some("sequences") => Kind::Sequence,
                    Some("schemas") => Kind::Schema,
                    Some(_) => Kind::Function,
                    None => return refuse("a privilege on types"),
                };
                Ok(GrantedOn::Future { creators, schemas, kind })
            })?
        } else if let Some(words) = self.eat_any("reassign owned by, drop owned by") {
            let (roles, heir) = (self.list(Self::role)?, self.after("to", Self::role)?);
            if words.starts_with("drop") {
                self.cascade();
            }
            Definition::Disown { roles, heir }
        } else {
            return self.about_policy();
        }))
    }

    fn grant(&mut self, on: impl FnOnce(&mut Self) -> Result<GrantedOn>) -> Result<Definition> {
        let is_granted = self.either("grant", "revoke")?;
        if self.sees("grant option for") {
            return Err(no_option());
        }
        let privileges = self.list(|reader| {
            let name = reader.eat_any("all privileges, all").is_none().then(|| reader.name()).transpose()?;
            Ok((name, reader.names_if_any()?))
        })?;
        if !self.eat("on") {
            return refuse("granting a role in stored code");
        }
        let known = |name: String| match Allowed::from_name(&name.to_uppercase()) {
            Some(privilege) => Ok(privilege),
            None => fail!(SYNTAX_ERROR, "unrecognized privilege type \"{name}\""),
        };
        let on = on(self)?;
        let privileges =
            privileges.into_iter().map(|(name, columns)| Ok((name.map(known).transpose()?, columns)));
        let privileges = privileges.collect::<Result<_>>()?;
        self.either("to", "from")?;
        let roles = self.list(|reader| {
            reader.eat("group");
            reader.role()
        })?;
        let with_option = self.eat("with grant option");
        if self.sees("granted by") {
            return Err(no_option());
        }
        self.cascade();
        Ok(Definition::Grant(Grant { is_granted, privileges, on, roles, with_option }))
    }

    fn granted_on(&mut self) -> Result<GrantedOn> {
        const ALL: [(&str, Kind, &[Object]); 5] = [
            (
                "all tables in schema",
                Kind::Table,
                &[Object::Table, Object::View, Object::MaterializedView, Object::ForeignTable],
            ),
            ("all sequences in schema", Kind::Sequence, &[Object::Sequence]),
            ("all functions in schema", Kind::Function, &[Object::Function]),
            ("all procedures in schema", Kind::Function, &[Object::Procedure]),
            ("all routines in schema", Kind::Function, &[Object::Function, Object::Procedure]),
        ];
        // Most of the words below may be a table's name.
        let is_name = self.sees("_ to") || self.sees("_ from") || self.sees("_ ,") || self.sees("_ .");
        if let Some((_, kind, objects)) = ALL.into_iter().find(|(words, ..)| self.eat(words)) {
            return Ok(GrantedOn::AllIn { schemas: self.list(Self::name)?, kind, objects });
        } else if !is_name {
            match self.eat_any("type, domain, language, tablespace") {
                Some("language") => return Ok(GrantedOn::Languages(self.list(Self::name)?)),
                Some("tablespace") => return Ok(GrantedOn::Tablespaces(self.list(Self::name)?)),
                Some(word) => return Ok(GrantedOn::Types(self.list(Self::relation)?, word == "domain")),
                None => {}
            }
            let others = "database, foreign, large object, parameter";
            self.refuse_any("a privilege on a", others)?;
        }
        let word = (!is_name).then(|| self.eat_any("table, sequence, schema, function, procedure, routine"));
        Ok(match word.flatten() {
            Some("schema") => GrantedOn::Schemas(self.list(Self::name)?),
            Some(word @ ("function" | "procedure" | "routine")) => {
                let kind = if word == "procedure" { Object::Procedure } else { Object::Function };
                GrantedOn::Routines {
                    names: self.list(|it| it.object_name(kind))?,
                    of_any_kind: word == "routine",
                }
            }
            word => GrantedOn::Relations {
                names: self.list(Self::relation)?,
                are_sequences: word == Some("sequence"),
            },
        })
    }

    fn about_policy(&mut self) -> Result<Option<Definition>> {
        const VERBS: &str =
            "create policy, alter policy, drop policy if exists, drop policy, comment on policy";
        let Some(words) = self.eat_any(VERBS) else { return Ok(None) };
        let name = self.name()?;
        self.expect("on")?;
        let table = self.relation()?;
        let change = match words {
            "create policy" => {
                let is_permissive = match self.after("as", Self::name)?.as_deref() {
                    None | Some("permissive") => true,
                    Some("restrictive") => false,
                    Some(other) => fail!(SYNTAX_ERROR, "unrecognized row security option \"{other}\""),
                };
                let is_for_one = !self.eat("for all") && self.eat("for");
                let verb = Verb::ALL.into_iter().find(|verb| is_for_one && self.eat(verb.keyword()));
                PolicyChange::Create { verb, is_permissive, parts: self.policy_parts()? }
            }
            "alter policy" if self.eat("rename to") => PolicyChange::Rename(self.name()?),
            "alter policy" => PolicyChange::Alter(self.policy_parts()?),
            "comment on policy" if self.eat("is null") => PolicyChange::Comment(None),
            "comment on policy" => PolicyChange::Comment(self.after("is", Self::text)?),
            _ => PolicyChange::Drop { if_exists: words.ends_with("exists") },
        };
        self.cascade();
        Ok(Some(Definition::Policy { name, table, change }))
    }

    fn policy_parts(&mut self) -> Result<PolicyParts> {
        Ok(PolicyParts {
            roles: self.after("to", |reader| reader.list(Self::role))?,
            using: self.after("using", |reader| reader.bracketed(Self::expression))?,
            check: self.after("with check", |reader| reader.bracketed(Self::expression))?,
        })
    }
}
