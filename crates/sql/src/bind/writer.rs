//! What the catalog keeps as text, bound: defaults, checks and index keys. And from those, each
//! table's [`Writer`].

use catalog::partition::{Bound, Router};

use sqlparser::ast::Expr;
use values::{Result, Type, Value};

use super::{
    Binder, Place, STORED, Typed,
    expression::connect,
    finish, join,
    scope::{Clause, Namespace, Scope},
};
use crate::{
    catalog::{Action, Column, Expression, Fill, ForeignKey, Index, IndexKind, Table, Term},
    plan::{Assignment, Link, Referrer, Scalar, Sql, Unique, Writer},
    sqlite::{draft, layout},
    syntax,
};

const AT_HAND: Place = Place::Input(0);

impl Binder<'_> {
    /// An expression over one row of a table, in the clause named.
    pub fn over_row(
        &mut self,
        expr: &Expr,
        table: &Table,
        place: Place,
        clause: &'static str,
    ) -> Result<Typed> {
        let scope = Scope::new(
            Namespace::of_table(table.name.clone(), table, place).movable(true),
            Clause::Plain(clause),
        );
        self.apart(scope, |binder| binder.expression(expr))
    }

    pub fn stored(&mut self, expression: &Expression, table: &Table, place: Place) -> Result<Typed> {
        let value = self.over_row(&syntax::expression(&expression.text)?, table, place, "a definition")?;
        self.resolved(value)
    }

    pub fn stored_condition(&mut self, condition: &Expression, table: &Table, place: Place) -> Result<Typed> {
        let value = self.over_row(&syntax::expression(&condition.text)?, table, place, "a definition")?;
        self.require(value, Type::Bool, "CHECK").map(Typed::tested)
    }

    /// What a column gets when no value is given. A generated one gets its value later.
    pub fn fill(&mut self, column: &Column) -> Result<Typed> {
        self.apart(Scope::empty(Clause::Plain("DEFAULT expressions")), |binder| {
            let value = match &column.fill {
                Fill::Null if let Some((_, domain)) = binder.catalog.domains(column.domain).pop() => {
                    match &domain.default {
                        Some(text) => binder.expression(&syntax::expression(text)?)?,
                        None => Typed::constant(Value::Null, column.ty),
                    }
                }
                Fill::Null | Fill::Generated(_) => return Ok(Typed::constant(Value::Null, column.ty)),
                Fill::Default(text) => binder.expression(&syntax::expression(text)?)?,
                Fill::Serial(sequence) | Fill::Identity { sequence, always: _ } => {
                    let name = if let Fill::Serial(_) = column.fill {
                        "nextval"
                    } else {
                        crate::system::NEXT_IDENTITY
                    };
                    binder.builtin(name, vec![Typed::constant(i64::from(*sequence).into(), Type::Oid)])?
                }
            };
            binder.assign(value, column)
        })
    }

    /// A generated column's value.
    pub fn generated(&mut self, column: &Column, table: &Table, place: Place) -> Result<Option<Typed>> {
        let Fill::Generated(expression) = &column.fill else { return Ok(None) };
        let value = self.over_row(&syntax::expression(&expression.text)?, table, place, "a definition")?;
        self.assign(value, column).map(Some)
    }

    pub fn index_keys(&mut self, table: &Table, index: &Index, place: Place) -> Result<Vec<Typed>> {
        let key = |key: &crate::catalog::Key| match &key.term {
            Term::Column(position) => Ok(place.value(table, *position)),
            Term::Expression(expression) => self.stored(expression, table, place),
        };
        index.keys.iter().map(key).collect()
    }

    /// A partial index's WHERE clause, or nothing.
    pub fn index_filter(&mut self, table: &Table, index: &Index, place: Place) -> Result<String> {
        let Some(predicate) = &index.predicate else { return Ok(String::new()) };
        Ok(format!(" WHERE {}", self.stored_condition(predicate, table, place)?.sql))
    }

    pub fn writer(&mut self, table: &Table) -> Result<Writer> {
        let name = draft::table(table);
        let (mut checks, mut early_checks, mut sorted) =
            (Vec::new(), Vec::new(), Vec::from_iter(&table.checks));
        sorted.sort_by_key(|check| &check.name);
        for check in sorted {
            let (reads, reads_afresh) = (self.reads.len(), self.reads_afresh.len());
            let mut holds = self.stored_condition(&check.condition, table, AT_HAND)?;
            // As a condition, so that SQLite stops at the operand of AND or OR that decides it.
            holds.sql = format!("(CASE WHEN NOT {} THEN 0 ELSE 1 END)", holds.sql);
            let is_early = self.reads[reads..].contains(&table.id)
                && !self.reads_afresh[reads_afresh..].contains(&table.id);
            (if is_early { &mut early_checks } else { &mut checks })
                .push((check.name.clone(), holds.into_scalar()));
        }
        let mut generated = Vec::new();
        for (position, column) in table.live_columns() {
            generated
                .extend(self.generated(column, table, AT_HAND)?.map(|value| (position, value.into_scalar())));
        }
        let uniques = table.indexes.iter().filter(|index| index.kind != IndexKind::Plain);
        let is_referable =
            |index: &&Index| index.predicate.is_none() && index.keys.iter().all(|key| key.operator.is_none());
        let mut children: Vec<_> = self
            .catalog
            .foreign_keys()
            .filter(|(_, key)| key.parent == table.id && !key.ignores_parent)
            .collect();
        children.sort_by_key(|(_, key)| key.id);
        let is_watched = !table.triggers.is_empty() || table.is_partitioned() || table.parent().is_some();
        let within = |(own, parent): (&Table, &Table)| match own.partitioning.parent {
            Some((_, Bound::Default)) => {
                Ok((Router::new(parent, self.catalog.partitions(parent.id))?, own.id))
            }
            _ => Ok((Router::new(parent, [own])?, own.id)),
        };
        let within = self
            .catalog
            .upwards(table)
            .zip(self.catalog.upwards(table).skip(1))
            .map(within)
            .collect::<Result<_>>()?;
        let published = crate::feed::Published::of(self.catalog, table);
        Ok(Writer {
            within,
            locked_as: self.catalog.locked_as(table),
            root: self.catalog.root_of(table),
            router: table
                .is_partitioned()
                .then(|| Router::new(table, self.catalog.partitions(table.id)))
                .transpose()?,
            id: table.id,
            path: self.path.to_vec(),
            types: layout::row_types(table),
            locator: layout::locator(table),
            referable: uniques.clone().filter(is_referable).filter_map(Index::columns).flatten().collect(),
            not_null: table.live_columns().filter(|(_, column)| column.not_null).map(|(at, _)| at).collect(),
            generated,
            checks,
            early_checks,
            reads_itself: self.reads.contains(&table.id),
            is_watched: is_watched || published.as_ref().is_some_and(|it| !it.is_only_traced),
            published,
            triggered: is_watched.then(|| self.triggered(table)).transpose()?,
            uniques: uniques.map(|index| self.unique(table, index)).collect::<Result<_>>()?,
            parents: table.foreign_keys.iter().map(|key| self.link(table, key)).collect::<Result<_>>()?,
            children: children
                .into_iter()
                .map(|(child, key)| self.referrer(table, child, key))
                .collect::<Result<_>>()?,
            insert: draft::text(&format!(
                "INSERT INTO {name} VALUES ({})",
                join(table.columns.iter().map(|_| "?"), ", ")
            )),
            width: table.columns.len(),
            weight: Default::default(),
            delete: draft::text(&format!("DELETE FROM {name} WHERE {}", located(table))),
        })
    }

    fn unique(&mut self, table: &Table, index: &Index) -> Result<Unique> {
        let keys = self.index_keys(table, index, AT_HAND)?;
        Ok(Unique {
            index: index.id,
            part_of: self
                .catalog
                .upwards(table)
                .scan(index.id, |own, table| table.original_of(*own).inspect(|&above| *own = above))
                .collect(),
            probe: rows(table, &self.clashes(table, index, [STORED, AT_HAND])?),
            keys: keys.into_iter().map(|key| (key.ty, key.into_scalar())).collect(),
            is_probed: index.is_probed(),
            deferral: index.deferral,
        })
    }

    /// That two rows break a unique index or an exclusion constraint, unless they are the same row.
    pub fn clashes(&mut self, table: &Table, index: &Index, places: [Place; 2]) -> Result<Typed> {
        let (left, right) =
            (self.index_keys(table, index, places[0])?, self.index_keys(table, index, places[1])?);
        let mut conditions = Vec::new();
        for ((left, right), key) in left.into_iter().zip(right).zip(&index.keys) {
            conditions.push(match index.nulls_are_equal {
                true => Typed::new(format!("({} IS {})", left.collated(), right.collated()), Type::Bool),
                false => self.operator(left, key.operator.as_deref().unwrap_or("="), right)?,
            });
        }
        if let Some(predicate) = &index.predicate {
            for place in places {
                conditions.push(self.stored_condition(predicate, table, place)?);
            }
        }
        Ok(connect(&conditions, "AND"))
    }

    pub(super) fn equal(&mut self, left: Vec<Typed>, right: Vec<Typed>) -> Result<Typed> {
        // A key may refer to a column of another collation.
        let plain = |value| Typed { collation: None, ..value };
        let pairs = left.into_iter().zip(right).map(|(left, right)| self.operator(plain(left), "=", right));
        Ok(connect(&pairs.collect::<Result<Vec<_>>>()?, "AND"))
    }

    /// A child's values as they are compared: each is cast to the type of the key that it refers to, where `=` alone
    /// might cast the key.
    fn referring(&mut self, child: &Table, place: Place, key: &ForeignKey) -> Result<Vec<Typed>> {
        let parent = self.catalog.table(key.parent);
        let like_key = |(value, &at): (Typed, &usize)| match parent.columns[at].ty {
            ty if is_one_family(value.ty, ty) => Ok(value),
            ty => self.coerce(value, ty, values::Coercion::Implicit),
        };
        values(child, place, &key.columns).into_iter().zip(&key.parent_columns).map(like_key).collect()
    }

    /// That a row of `child` refers to a row of the key's parent.
    pub fn refers(&mut self, child: (&Table, Place), key: &ForeignKey, parent: Place) -> Result<Typed> {
        let child = self.referring(child.0, child.1, key)?;
        self.equal(values(self.catalog.table(key.parent), parent, &key.parent_columns), child)
    }

    fn link(&mut self, table: &Table, key: &ForeignKey) -> Result<Link> {
        let parent = self.catalog.table(key.parent);
        let locator = values(parent, STORED, &layout::locator(parent));
        let exists = |outputs: &str, table, condition: Typed| {
            finish(&format!("SELECT {outputs} FROM {} t WHERE {}", draft::table(table), condition.sql))
        };
        let (stored, at_hand) = (self.referring(table, STORED, key)?, self.referring(table, AT_HAND, key)?);
        let is_cast = stored.iter().zip(&key.columns).any(|(value, &at)| value.ty != table.columns[at].ty);
        let same = self.equal(stored, at_hand)?;
        Ok(Link {
            key: key.clone(),
            is_cast,
            parent_locked_as: self.catalog.locked_as(parent),
            parent_locator: locator.iter().map(|value| value.ty).collect(),
            parent_exists: exists(
                &join(locator.iter().map(|value| &value.sql), ", "),
                parent,
                self.refers((table, AT_HAND), key, STORED)?,
            ),
            sibling_exists: exists("1", table, same),
        })
    }

    fn referrer(&mut self, parent: &Table, child: &Table, key: &ForeignKey) -> Result<Referrer> {
        let mut replacement = |action| -> Result<Vec<Scalar>> {
            let value = |(&own, &theirs): (&usize, &usize)| {
                let column = &child.columns[own];
                let value = match action {
                    Action::Cascade => self.assign(AT_HAND.value(parent, theirs), column)?,
                    Action::SetDefault => self.fill(column)?,
                    _ => self.constrained(Typed::constant(Value::Null, column.ty), column.domain)?,
                };
                Ok(value.into_scalar())
            };
            key.columns.iter().zip(&key.parent_columns).map(value).collect()
        };
        Ok(Referrer {
            table: child.id,
            key: key.clone(),
            on_update: replacement(key.on_update)?,
            on_delete: replacement(key.on_delete)?,
            rows: rows(child, &self.refers((child, STORED), key, AT_HAND)?),
            assignment: assignment(child, key.columns.clone()),
        })
    }
}

/// Whether PostgreSQL's indexes compare the two types as they are.
pub fn is_one_family(one: Type, other: Type) -> bool {
    use Type::*;
    let families: [&[Type]; 4] =
        [&[Int2, Int4, Int8], &[Float4, Float8], &[Date, Timestamp, Timestamptz], &[Text, Varchar, Name]];
    one == other || families.iter().any(|family| family.contains(&one) && family.contains(&other))
}

pub(super) fn values(table: &Table, place: Place, positions: &[usize]) -> Vec<Typed> {
    positions.iter().map(|&position| place.value(table, position)).collect()
}

/// Whole rows.
pub(super) fn rows(table: &Table, condition: &Typed) -> Sql {
    let row =
        join((0..layout::row_types(table).len()).map(|position| STORED.value(table, position).sql), ", ");
    finish(&format!("SELECT {row} FROM {} t WHERE {}", draft::table(table), condition.sql))
}

fn located(table: &Table) -> String {
    let equal = |position| format!("{} = ?", Place::Bare.value(table, position).collated());
    join(layout::locator(table).into_iter().map(equal), " AND ")
}

pub fn assignment(table: &Table, columns: Vec<usize>) -> Assignment {
    let is_stale = |(_, column): &(usize, &Column)| matches!(&column.fill, Fill::Generated(from) if from.columns.iter().any(|at| columns.contains(at)));
    let stale = Vec::from_iter(table.live_columns().filter(is_stale).map(|(position, _)| position));
    let stored: Vec<_> =
        columns.iter().chain(stale.iter().filter(|at| !columns.contains(at))).copied().collect();
    let set = join(stored.iter().map(|&position| format!("{} = ?", draft::column(table, position))), ", ");
    Assignment {
        table: table.id,
        sql: draft::text(&format!("UPDATE {} SET {set} WHERE {}", draft::table(table), located(table))),
        columns,
        stored,
        stale,
    }
}
