//! Partition keys and bounds.

use catalog::partition::{Bound, Edge, Strategy};
use values::{Result, fail};

use super::Reader;
use crate::{
    Object,
    define::tree::{Alteration, WrittenBound},
    syntax::refuse,
};

impl Reader<'_, '_> {
    /// What follows PARTITION BY.
    pub(super) fn partition_key(&mut self) -> Result<(Strategy, Vec<String>)> {
        let name = self.name()?;
        let Some(strategy) = Strategy::ALL.into_iter().find(|it| it.name().eq_ignore_ascii_case(&name))
        else {
            fail!(INVALID_PARAMETER, "unrecognized partitioning strategy \"{name}\"");
        };
        let column = |reader: &mut Self| match reader.name() {
            Ok(name) if reader.sees(",") || reader.sees(")") => Ok(name),
            _ => refuse("a partition key other than plain columns"),
        };
        Ok((strategy, self.bracketed(|reader| reader.list(column))?))
    }

    pub(super) fn partition_bound(&mut self) -> Result<WrittenBound> {
        if self.either("default", "for values")? {
            return Ok(Bound::Default);
        } else if self.eat("in") {
            return self.bracketed(|reader| reader.list(Self::expression)).map(Bound::In);
        } else if self.eat("from") {
            let from = self.edges()?;
            return self.expect("to").and_then(|()| Ok(Bound::Between(from, self.edges()?)));
        }
        self.expect("with")?;
        let given = self.bracketed(|reader| reader.list(|reader| Ok((reader.name()?, reader.integer()?))))?;
        let number =
            |name| given.iter().find(|(own, _)| own == name).and_then(|(_, it)| u32::try_from(*it).ok());
        match (number("modulus"), number("remainder"), given.len()) {
            (Some(modulus), Some(remainder), 2) if remainder < modulus => {
                Ok(Bound::Hash { modulus, remainder })
            }
            (Some(_), Some(_), 2) => {
                fail!(INVALID_TABLE_DEFINITION, "remainder for hash partition must be less than modulus")
            }
            _ => fail!(SYNTAX_ERROR, "a hash partition takes a modulus and a remainder"),
        }
    }

    fn edges(&mut self) -> Result<Vec<Edge<Box<sqlparser::ast::Expr>>>> {
        let edge = |reader: &mut Self| match reader.eat_any("minvalue, maxvalue") {
            Some("minvalue") => Ok(Edge::Least),
            Some(_) => Ok(Edge::Greatest),
            None => reader.expression().map(Edge::At),
        };
        self.bracketed(|reader| reader.list(edge))
    }

    pub(super) fn attachment(&mut self, kind: Object) -> Result<Option<Alteration>> {
        Ok(Some(match self.eat_any("attach partition, detach partition") {
            None => return Ok(None),
            Some(_) if kind == Object::Index => Alteration::AttachIndex(self.relation()?),
            Some("attach partition") => Alteration::Attach(self.relation()?, self.partition_bound()?),
            Some(_) => {
                let name = self.relation()?;
                self.refuse_any("DETACH PARTITION ...", "concurrently, finalize")?;
                Alteration::Detach(name)
            }
        }))
    }
}
