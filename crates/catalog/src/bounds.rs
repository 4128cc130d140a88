//! How a table is divided into partitions, as it is stored.

use serde::{Deserialize, Serialize};
use values::Result;

use crate::{Id, format};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Partitioning {
    /// How its rows are divided, and by which columns.
    pub key: Option<(Strategy, Vec<usize>)>,
    /// The table that it is a partition of. Values are spelt as in UTC.
    pub parent: Option<(Id, Bound<Option<String>>)>,
    /// Its indexes, constraints and triggers that stand for one of its parent's, each with that one.
    pub inherited: Vec<(Id, Id)>,
    /// Its indexes that were made ON ONLY it, until each partition's has been attached.
    pub incomplete: Vec<Id>,
    /// Its keys that it had before they came to stand for its parent's, and the copies of a former parent's that it has kept.
    /// `pg_constraint.connoinherit` goes by how a key was made.
    #[serde(
        deserialize_with = "format::since::<8, _, _>",
        skip_serializing_if = "format::is_before::<8, _>"
    )]
    pub reattached: Vec<Id>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Strategy {
    List,
    Range,
    Hash,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Bound<V> {
    Default,
    In(Vec<V>),
    /// From the first, up to but not including the second.
    Between(Vec<Edge<V>>, Vec<Edge<V>>),
    Hash {
        modulus: u32,
        remainder: u32,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Edge<V> {
    Least,
    At(V),
    Greatest,
}

impl Strategy {
    pub const ALL: [Self; 3] = [Self::List, Self::Range, Self::Hash];

    pub fn name(self) -> &'static str {
        ["LIST", "RANGE", "HASH"][self as usize]
    }
}

impl<V> Bound<V> {
    /// `convert` is told which of the key's columns each value is for.
    pub fn map<W>(&self, mut convert: impl FnMut(usize, &V) -> Result<W>) -> Result<Bound<W>> {
        let mut edges = |edges: &[Edge<V>]| {
            let edge = |(at, edge): (usize, &Edge<V>)| match edge {
                Edge::Least => Ok(Edge::Least),
                Edge::At(value) => convert(at, value).map(Edge::At),
                Edge::Greatest => Ok(Edge::Greatest),
            };
            edges.iter().enumerate().map(edge).collect::<Result<_>>()
        };
        Ok(match self {
            Self::Default => Bound::Default,
            Self::Between(from, to) => Bound::Between(edges(from)?, edges(to)?),
            Self::In(values) => {
                Bound::In(values.iter().map(|value| convert(0, value)).collect::<Result<_>>()?)
            }
            &Self::Hash { modulus, remainder } => Bound::Hash { modulus, remainder },
        })
    }
}
