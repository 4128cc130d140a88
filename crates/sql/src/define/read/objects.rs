//! Statements about enums, domains, functions and extensions.

use sqlparser::ast::DataType;
use values::{Result, SqlError, fail};

use super::Reader;
use crate::{
    Object,
    catalog::Name,
    define::tree::{
        About, DomainRule, NewDomain, NewFunction, NewParameter, NewReturns, ObjectChange, ObjectName,
    },
    syntax::{refuse, syntax_error},
};

const KINDS: [Object; 4] = [Object::Type, Object::Domain, Object::Function, Object::Extension];

impl Reader<'_, '_> {
    pub(super) fn about_object(&mut self) -> Result<Option<About>> {
        let or_replace = self.eat("create or replace function");
        if or_replace || self.eat("create function") {
            return Ok(Some(About::CreateFunction(self.create_function(or_replace)?)));
        }
        for verb in ["create", "alter", "drop", "comment on"] {
            let Some(kind) = KINDS.into_iter().find(|kind| self.eat(&format!("{verb} {}", kind.keyword())))
            else {
                continue;
            };
            return Ok(Some(match (verb, kind) {
                ("create", Object::Type) => self.create_type()?,
                ("create", Object::Domain) => About::CreateDomain(self.create_domain()?),
                ("create", _) => self.create_extension()?,
                ("alter", _) => About::Change(self.object_name(kind)?, self.object_change(kind)?),
                ("drop", _) => {
                    let (if_exists, names) =
                        (self.eat("if exists"), self.list(|reader| reader.object_name(kind))?);
                    About::Drop { names, if_exists, cascade: self.cascade() }
                }
                _ => {
                    let name = self.object_name(kind)?;
                    self.expect("is")?;
                    About::Change(
                        name,
                        ObjectChange::Comment(if self.eat("null") { None } else { Some(self.text()?) }),
                    )
                }
            }));
        }
        Ok(None)
    }

    fn text(&mut self) -> Result<String> {
        self.string().ok_or_else(|| self.unexpected())
    }

    fn object_name(&mut self, kind: Object) -> Result<ObjectName> {
        let name = self.relation()?;
        let parameters =
            (kind == Object::Function && self.sees("(")).then(|| self.function_parameters()).transpose()?;
        Ok(ObjectName { kind, name, parameters })
    }

    fn list_or_none<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        if self.eat("( )") { Ok(Vec::new()) } else { self.bracketed(|reader| reader.list(item)) }
    }

    fn create_type(&mut self) -> Result<About> {
        let name = self.relation()?;
        if self.sees("as (") {
            self.eat("as");
            let field = |reader: &mut Self| {
                let field = (reader.name()?, reader.data_type()?);
                reader.refuse_any("a field's", "collate").map(|()| field)
            };
            return Ok(About::CreateComposite(name, self.list_or_none(field)?));
        } else if !self.eat("as enum") {
            return refuse("CREATE TYPE of anything but an enum or a composite type");
        }
        Ok(About::CreateEnum(name, self.list_or_none(Self::text)?))
    }

    fn create_domain(&mut self) -> Result<NewDomain> {
        let name = self.relation()?;
        self.eat("as");
        let mut domain = NewDomain { name, base: self.data_type()?, rules: Vec::new() };
        while !self.at_end() {
            domain.rules.push(self.domain_rule()?);
        }
        Ok(domain)
    }

    fn domain_rule(&mut self) -> Result<DomainRule> {
        self.refuse_any("a domain's", "collate")?;
        let name = self.after("constraint", Self::name)?;
        Ok(if let Some(words) = self.eat_any("not null, null") {
            DomainRule::NotNull(words == "not null")
        } else if self.eat("default") {
            DomainRule::Default(Some(Box::new(self.default()?)))
        } else if self.eat("check") {
            DomainRule::Check {
                name,
                condition: self.bracketed(Self::expression)?,
                not_valid: self.eat("not valid"),
            }
        } else {
            return refuse("this kind of constraint on a domain");
        })
    }

    fn create_extension(&mut self) -> Result<About> {
        let (if_not_exists, name) = (self.eat("if not exists"), self.name()?);
        let (mut schema, mut version) = (None, None);
        self.eat("with");
        while let Some(option) = self.eat_any("schema, version, cascade") {
            match option {
                "schema" => schema = Some(self.name()?),
                "version" => version = Some(self.value()?),
                _ => {}
            }
        }
        Ok(About::CreateExtension { name: Name { schema, name }, version, if_not_exists })
    }

    fn object_change(&mut self, kind: Object) -> Result<ObjectChange> {
        Ok(match kind {
            _ if self.eat("rename to") => ObjectChange::Rename(self.name()?),
            _ if self.eat("set schema") => ObjectChange::SetSchema(self.name()?),
            _ if self.eat("owner to") => self.role().map(|_| ObjectChange::Owner)?,
            Object::Type if self.eat("add value") => {
                let (if_not_exists, label) = (self.eat("if not exists"), self.text()?);
                let side = self.eat_any("before, after");
                let beside =
                    side.map(|side| self.text().map(|label| (label, side == "after"))).transpose()?;
                ObjectChange::AddLabel { label, if_not_exists, beside }
            }
            Object::Type if self.eat("rename value") => {
                let old = self.text()?;
                self.expect("to")?;
                ObjectChange::RenameLabel(old, self.text()?)
            }
            Object::Domain if self.eat("drop default") => ObjectChange::Rule(DomainRule::Default(None)),
            Object::Domain if self.eat("drop not null") => ObjectChange::Rule(DomainRule::NotNull(false)),
            Object::Domain if self.eat("set default") => {
                ObjectChange::Rule(DomainRule::Default(Some(self.expression()?)))
            }
            Object::Domain if self.eat_any("add, set").is_some() => ObjectChange::Rule(self.domain_rule()?),
            Object::Domain if self.eat("validate constraint") => ObjectChange::Validate(self.name()?),
            Object::Domain if self.eat("drop constraint") => {
                let change =
                    ObjectChange::DropConstraint { if_exists: self.eat("if exists"), name: self.name()? };
                self.cascade();
                change
            }
            _ => return refuse(format_args!("this form of ALTER {}", kind.keyword())),
        })
    }

    fn function_parameters(&mut self) -> Result<Vec<NewParameter>> {
        self.list_or_none(|reader| {
            const MODES: &str = "out, inout, in out, variadic";
            reader.refuse_any("a parameter that is", MODES)?;
            reader.eat("in");
            // It has a name unless a type is all there is.
            let unnamed = reader.0.maybe_parse(|parser| {
                let (data_type, reader) = (parser.parse_data_type()?, Reader(parser));
                let ends = [",", ")", "default", "="].iter().any(|next| reader.sees(next));
                if ends { Ok(data_type) } else { reader.0.expected("the end", reader.0.peek_token()) }
            });
            let (name, data_type) = match unnamed.map_err(syntax_error)? {
                Some(data_type) => (String::new(), data_type),
                None => (
                    reader.name()?,
                    reader
                        .refuse_any("a parameter that is", MODES)
                        .and_then(|()| reader.type_of_routine())?,
                ),
            };
            let default = reader.eat_any("default, =").map(|_| reader.expression()).transpose()?;
            Ok(NewParameter { name, data_type, default })
        })
    }

    fn type_of_routine(&mut self) -> Result<DataType> {
        let data_type = self.data_type()?;
        self.refuse_any("", "% type").map(|()| data_type)
    }

    fn create_function(&mut self, or_replace: bool) -> Result<NewFunction> {
        let (name, parameters) = (self.relation()?, self.function_parameters()?);
        let returns = match self.eat_any("returns table, returns setof, returns") {
            Some("returns table") => NewReturns::Table(self.function_parameters()?),
            Some("returns setof") => NewReturns::SetOf(self.type_of_routine()?),
            Some(_) => NewReturns::One(self.type_of_routine()?),
            None => fail!(INVALID_FUNCTION_DEFINITION, "function result type must be specified"),
        };
        let mut function = NewFunction {
            name,
            or_replace,
            parameters,
            returns,
            query: None,
            volatility: 'v',
            is_strict: false,
            path: None,
            is_security_definer: false,
            parallel: 'u',
            cost: None,
            rows: None,
        };
        let (mut language, mut seen) = (None, Vec::new());
        const OPTIONS: &str = "language, as, immutable, stable, volatile, strict, returns null on null input, called on null input, \
            security definer, security invoker, not leakproof, parallel, cost, rows, set search_path";
        while let Some(option) = self.eat_any(OPTIONS) {
            let group = match option {
                "immutable" | "stable" => "volatile",
                "returns null on null input" | "called on null input" => "strict",
                _ => option.split(' ').next().unwrap_or(option),
            };
            if seen.contains(&group) {
                fail!(SYNTAX_ERROR, "conflicting or redundant options");
            }
            seen.push(group);
            let first = |word: &str| word.chars().next().unwrap_or_default();
            match option {
                "language" => language = Some(self.value()?.to_lowercase()),
                "as" => function.query = Some(self.text()?),
                "immutable" | "stable" | "volatile" => function.volatility = first(option),
                "strict" | "returns null on null input" => function.is_strict = true,
                "security definer" => function.is_security_definer = true,
                "parallel" => {
                    function.parallel = self
                        .eat_any("safe, restricted, unsafe")
                        .map(first)
                        .ok_or_else(|| self.unexpected())?
                }
                "cost" => function.cost = self.value()?.parse().ok(),
                "rows" => function.rows = self.value()?.parse().ok(),
                "set search_path" => {
                    self.either("=", "to")?;
                    function.path = Some(self.list(Self::value)?);
                }
                _ => {}
            }
        }
        match language.as_deref() {
            Some("plpgsql") => Err(SqlError::unsupported(
                "PL/pgSQL",
                "Write the function in LANGUAGE sql, or do its work in the client.",
            )),
            Some("sql") | None if self.sees("return") || self.sees("begin") => Err(SqlError::unsupported(
                "a function body that is not a string",
                "Write it as AS $$ SELECT ... $$.",
            )),
            Some("sql") if self.at_end() => Ok(function),
            Some("sql") => refuse("this option of a function"),
            Some(language) => refuse(format_args!("a function in LANGUAGE {language}")),
            None if self.at_end() => fail!(INVALID_FUNCTION_DEFINITION, "no language specified"),
            None => refuse("this option of a function"),
        }
    }
}
