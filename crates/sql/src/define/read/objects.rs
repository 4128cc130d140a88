//! Statements about enums, domains, functions and extensions.

use values::Result;

use super::Reader;
use crate::{
    Object,
    catalog::Name,
    define::tree::{About, DomainRule, NewDomain, ObjectChange, ObjectName},
    syntax::refuse,
};

const KINDS: [Object; 7] = [
    Object::Aggregate,
    Object::Operator,
    Object::Procedure,
    Object::Type,
    Object::Domain,
    Object::Function,
    Object::Extension,
];

impl Reader<'_, '_> {
    pub(super) fn about_object(&mut self) -> Result<Option<About>> {
        for kind in [Object::Function, Object::Procedure] {
            let or_replace = self.eat(&format!("create or replace {}", kind.keyword()));
            if or_replace || self.eat(&format!("create {}", kind.keyword())) {
                return Ok(Some(About::CreateFunction(self.create_function(kind, or_replace)?)));
            }
        }
        if let Some(words) = self.eat_any("create or replace aggregate, create aggregate") {
            return Ok(Some(About::CreateAggregate(self.create_aggregate(words.contains("replace"))?)));
        } else if ["_ operator class", "_ operator family", "_ _ operator class", "_ _ operator family"]
            .iter()
            .any(|it| self.sees(it))
        {
            return Ok(None);
        }
        for verb in ["create", "alter", "drop", "comment on"] {
            let Some(kind) = KINDS.into_iter().find(|kind| self.eat(&format!("{verb} {}", kind.keyword())))
            else {
                continue;
            };
            return Ok(Some(match (verb, kind) {
                ("create", Object::Type) => self.create_type()?,
                ("create", Object::Domain) => About::CreateDomain(self.create_domain()?),
                ("create", Object::Operator) => self.create_operator()?,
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

    pub(super) fn text(&mut self) -> Result<String> {
        self.string().ok_or_else(|| self.unexpected())
    }

    pub(super) fn object_name(&mut self, kind: Object) -> Result<ObjectName> {
        let name = if kind == Object::Operator { self.operator_name()? } else { self.relation()? };
        let parameters =
            (kind.has_parameters() && self.sees("(")).then(|| self.function_parameters()).transpose()?;
        Ok(ObjectName { kind, name, parameters })
    }

    pub(super) fn list_or_none<T>(&mut self, item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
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
            _ if self.eat("owner to") => ObjectChange::Owner(self.role()?),
            _ if self.eat("security") => ObjectChange::LendsRights(self.either("definer", "invoker")?),
            Object::Type if self.eat("add value") => {
                let (if_not_exists, label) = (self.eat("if not exists"), self.text()?);
                let side = self.eat_any("before, after");
                let beside =
                    side.map(|side| self.text().map(|label| (label, side == "after"))).transpose()?;
                ObjectChange::AddLabel { label, if_not_exists, beside }
            }
            Object::Type if self.eat("alter attribute") => {
                let name = self.name()?;
                self.either("type", "set data type")?;
                ObjectChange::RetypeField(name, self.data_type()?)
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
}
