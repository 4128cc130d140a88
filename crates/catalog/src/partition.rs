//! Partitioned tables. Each partition is an ordinary table with the same columns in the same places as its parent,
//! which holds no rows itself.

use std::cmp::Ordering;

use values::{Result, Type, Value};

pub use crate::bounds::{Bound, Edge, Partitioning, Strategy};
use crate::{Catalog, Id, Table};

impl Edge<Value> {
    fn compare(&self, ty: Type, value: &Value) -> Ordering {
        match self {
            Self::Least => Ordering::Less,
            Self::At(own) => ty.compare(own, value),
            Self::Greatest => Ordering::Greater,
        }
    }
}

fn first_difference(mut orders: impl Iterator<Item = Ordering>) -> Ordering {
    orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
}

/// Says which partition of one table a row belongs in.
pub struct Router {
    pub table: Id,
    pub key: Vec<(usize, Type)>,
    pub bounds: Vec<(Id, Bound<Value>)>,
}

impl Router {
    /// It knows only these of the table's partitions.
    pub fn new<'t>(table: &Table, partitions: impl IntoIterator<Item = &'t Table>) -> Result<Self> {
        let key = Vec::from_iter(table.partition_key().iter().map(|&at| (at, table.columns[at].ty)));
        let read = |at: usize, text: &Option<String>| {
            account::spend(10)?;
            text.as_ref().map_or(Ok(Value::Null), |text| key[at].1.parse_text(text, &Default::default()))
        };
        let bounds =
            partitions.into_iter().filter_map(|it| Some((it.id, &it.partitioning.parent.as_ref()?.1)));
        let bounds = bounds.map(|(id, bound)| Ok((id, bound.map(read)?))).collect::<Result<_>>()?;
        Ok(Self { table: table.id, key, bounds })
    }

    pub fn route(&self, row: &[Value]) -> Option<Id> {
        let key = || self.key.iter().map(|&(at, ty)| (ty, &row[at]));
        let order = |edges: &[Edge<Value>]| {
            first_difference(edges.iter().zip(key()).map(|(edge, (ty, value))| edge.compare(ty, value)))
        };
        let hash = std::cell::LazyCell::new(|| values::partition_hash(key().map(|(_, value)| value)));
        let holds = |(_, bound): &&(Id, Bound<Value>)| match bound {
            Bound::Default => false,
            Bound::In(values) => self.is_among(&row[self.key[0].0], values),
            Bound::Between(from, to) => {
                key().all(|(_, it)| !it.is_null()) && order(from).is_le() && order(to).is_gt()
            }
            &Bound::Hash { modulus, remainder } => *hash % u64::from(modulus) == u64::from(remainder),
        };
        // New rows mostly go to the newest.
        let found = self.bounds.iter().inspect(|_| account::charge(1)).rfind(holds);
        found.map(|(id, _)| *id).or_else(|| self.default_partition())
    }

    pub fn default_partition(&self) -> Option<Id> {
        self.bounds.iter().find(|(_, bound)| matches!(bound, Bound::Default)).map(|(id, _)| *id)
    }

    fn is_among(&self, value: &Value, values: &[Value]) -> bool {
        account::charge(values.len());
        values.iter().any(|own| {
            own.is_null() == value.is_null() && (own.is_null() || self.key[0].1.compare(own, value).is_eq())
        })
    }

    pub fn is_below(&self, low: &[Edge<Value>], high: &[Edge<Value>]) -> bool {
        let order = |at: usize| match (&low[at], &high[at]) {
            (low, Edge::At(high)) => low.compare(self.key[at].1, high),
            (Edge::Least, Edge::Least) | (Edge::Greatest, Edge::Greatest) => Ordering::Equal,
            (_, Edge::Least) => Ordering::Greater,
            (_, Edge::Greatest) => Ordering::Less,
        };
        first_difference((0..self.key.len()).map(order)).is_lt()
    }

    /// A partition that would share rows with one of this bound.
    pub fn overlapping(&self, new: &Bound<Value>) -> Option<Id> {
        let overlaps = |(_, old): &&(Id, Bound<Value>)| match (old, new) {
            (Bound::Default, Bound::Default) => true,
            (Bound::In(old), Bound::In(new)) => new.iter().any(|value| self.is_among(value, old)),
            (Bound::Between(from, to), Bound::Between(start, end)) => {
                self.is_below(from, end) && self.is_below(start, to)
            }
            (Bound::Hash { modulus, remainder }, Bound::Hash { modulus: other, remainder: rest }) => {
                remainder % modulus.min(other) == rest % modulus.min(other)
            }
            _ => false,
        };
        self.bounds.iter().find(overlaps).map(|(id, _)| *id)
    }
}

impl Table {
    pub fn is_partitioned(&self) -> bool {
        self.partitioning.key.is_some()
    }

    pub fn partition_key(&self) -> &[usize] {
        self.partitioning.key.as_ref().map_or(&[], |(_, columns)| columns)
    }

    pub fn parent(&self) -> Option<Id> {
        self.partitioning.parent.as_ref().map(|(parent, _)| *parent)
    }

    /// The index, constraint or trigger of its parent that this one stands for.
    pub fn original_of(&self, own: Id) -> Option<Id> {
        self.partitioning.inherited.iter().find(|(id, _)| *id == own).map(|(_, original)| *original)
    }

    pub fn copy_of(&self, original: Id) -> Option<Id> {
        self.partitioning.inherited.iter().find(|(_, id)| *id == original).map(|(own, _)| *own)
    }
}

impl Catalog {
    pub fn partitions(&self, parent: Id) -> impl Iterator<Item = &Table> {
        account::charge(self.tables.len() / 8);
        self.tables.iter().filter(move |table| table.parent() == Some(parent))
    }

    /// A table and its partitions at any depth, each after its parent.
    pub fn downwards<'c>(&'c self, table: &'c Table) -> Vec<&'c Table> {
        let (mut found, mut next) = (vec![table], 0);
        while let Some(&table) = found.get(next) {
            found.extend(table.is_partitioned().then(|| self.partitions(table.id)).into_iter().flatten());
            next += 1;
        }
        found
    }

    /// A table, its parent, and so on.
    pub fn upwards<'c>(&'c self, table: &'c Table) -> impl Iterator<Item = &'c Table> {
        std::iter::successors(Some(table), |table| table.parent().map(|id| self.table(id)))
    }

    /// The tables that have any of this one's rows.
    pub fn sharing_rows<'c>(&'c self, table: &'c Table) -> impl Iterator<Item = Id> {
        self.downwards(table).into_iter().chain(self.upwards(table).skip(1)).map(|table| table.id)
    }

    /// The table under which this one's rows are locked: the highest that knows them by the same key.
    pub fn locked_as(&self, table: &Table) -> Id {
        self.upwards(table).take_while(|it| it.primary_key().is_some()).last().unwrap_or(table).id
    }

    /// The outermost table that has its rows.
    pub fn root_of(&self, table: &Table) -> Id {
        self.upwards(table).last().unwrap_or(table).id
    }
}
