//! Enums, domains and composite types.
//!
//! An enum's cell is its label, so SQLite can test it for equality as it is. Whatever needs its order is given its
//! rank instead. A domain is its base type, with its constraints written around each value that is cast to it.

use sqlparser::ast::{DataType, Expr};
use values::{Coercion, Result, Type, Value};

use super::{
    Binder, Field, MAX_SQL_BYTES, SQL_BYTES_PER_STEP, Typed,
    constants::Behind,
    expression::boolean,
    join,
    scope::{Clause, Kind, Namespace, Scope},
    string,
};
use crate::{
    catalog::{Id, Part},
    objects::{Declared, Label},
    plan::Construct,
    sqlite::names,
    syntax::{self, refuse},
};

impl Typed {
    pub fn declared(&self) -> Declared {
        Declared { ty: self.ty, typmod: self.typmod, domain: self.domain }
    }

    pub(super) fn declared_as(sql: String, declared: Declared) -> Self {
        Self::new(sql, declared.ty).known_as(declared)
    }

    pub(super) fn known_as(self, declared: Declared) -> Self {
        let alias = crate::system::Alias::of(declared);
        Self { typmod: declared.typmod, domain: declared.domain.filter(|_| alias.is_none()), alias, ..self }
    }

    /// The same kind of value, computed from this one.
    fn within(&self, sql: String) -> Self {
        Self { volatility: self.volatility, ..self.moved_to(sql) }
    }
}

impl<'a> Binder<'a> {
    pub(super) fn data_type(&mut self, written: &DataType) -> Result<Declared> {
        // A definition would have to follow the table's changes. A function's text is read anew for each call.
        let declared = match self.stored.is_none() || self.is_in_function {
            true => self.catalog.type_of_value(written, self.path_of_text())?,
            false => self.catalog.data_type(written, self.path_of_text())?,
        };
        if let Some(object) = self.catalog.definer_of(declared) {
            self.used.push(Part { relation: object.id, column: None });
            self.need_schema(object.schema);
        }
        Ok(declared)
    }

    /// The arms of a CASE that give an enum's ranks. None for any other type.
    pub(super) fn ranks(&self, ty: Type) -> Result<Option<String>> {
        if let Type::EnumArray(_) = ty {
            return refuse("ordering arrays of an enum");
        }
        let labels = self.catalog.labels(ty).iter().enumerate();
        account::spend(4 * labels.len())?;
        let arms = join(labels.map(|(rank, label)| format!("WHEN {} THEN {rank}", string(&label.text))), " ");
        Ok(Some(arms).filter(|arms| !arms.is_empty()))
    }

    /// What orders as the value does.
    pub(super) fn ranked(&self, value: Typed) -> Result<Typed> {
        let Some(arms) = self.ranks(value.ty)? else { return Ok(value) };
        let rank = Typed {
            ty: Type::Int4,
            domain: None,
            ..value.within(format!("(CASE {} {arms} END)", value.collated()))
        };
        Ok(self.looked_up(rank, &value, value.ty, |label, rank| [label, rank]))
    }

    /// Says how to work `value` out from `key`, when one is a label of an enum and the other its rank.
    fn looked_up(&self, value: Typed, key: &Typed, ty: Type, arm: fn(Typed, Typed) -> [Typed; 2]) -> Typed {
        let labels = self.catalog.labels(ty).iter().zip(0..).take_while(|_| key.direct.is_some());
        let arms = labels.flat_map(|(label, rank)| {
            arm(
                Typed::constant(label.text.as_str().into(), ty),
                Typed::constant(Value::Int(rank), Type::Int4),
            )
        });
        let rest = Vec::from_iter(arms.chain([Typed::constant(Value::Null, value.ty)]));
        value.built(Construct::Match(key.ty), [key].into_iter().chain(&rest))
    }

    /// The value of an enum that has this rank.
    pub(super) fn unranked(&self, rank: Typed, ty: Type) -> Typed {
        let labels = self.catalog.labels(ty).iter().enumerate();
        let arms = join(labels.map(|(rank, label)| format!("WHEN {rank} THEN {} ", string(&label.text))), "");
        let label = Typed { ty, ..rank.within(format!("(CASE {} {arms}WHEN NULL THEN NULL END)", rank.sql)) };
        self.looked_up(label, &rank, ty, |label, rank| [rank, label])
    }

    /// Has text that was cast to an enum or a composite type checked against its definition.
    pub(super) fn checked_as_defined(&mut self, value: Typed) -> Result<Typed> {
        let cell = Typed {
            ty: Type::Text,
            direct: value.direct.clone().filter(|_| !value.ty.is_array()),
            ..value.within(value.sql.clone())
        };
        let checked = self.builtin(
            "pg_enum_input",
            vec![Typed::constant(i64::from(value.ty.oid()).into(), Type::Int8), cell],
        )?;
        Ok(Typed { volatility: checked.volatility, direct: checked.direct, ..value.moved_to(checked.sql) })
    }

    /// `enum_first`, `enum_last` and `enum_range`, which look only at their argument's type.
    pub(super) fn about_enum(&mut self, name: &str, ty: Type) -> Result<Typed> {
        // A definition is also bound when nothing runs it.
        let check =
            |label| if self.stored.is_some() { Ok(()) } else { self.catalog.check_committed(ty, label) };
        let read = |label: &'a Label| check(label).map(|()| Value::from(&*label.text));
        let mut labels = self.catalog.labels(ty).iter().map(read);
        let (value, ty) = match name {
            "enum_first" => (labels.next().transpose()?, ty),
            "enum_last" => (labels.next_back().transpose()?, ty),
            _ => (Some(Value::Array(labels.collect::<Result<_>>()?)), Type::EnumArray(ty.oid())),
        };
        self.note(values::Volatility::Stable);
        value.map_or_else(
            || refuse(format_args!("{name} of an empty enum")),
            |value| Ok(Typed::constant(value, ty)),
        )
    }

    /// A domain's check, on this value.
    pub fn domain_check(&mut self, condition: &Expr, value: &Typed) -> Result<Typed> {
        // PostgreSQL plans the check without its value, so nothing that is computed from that is a constant.
        let field = Field { behind: Some(Behind::of(None)), ..Field::new("value", value.clone()) };
        let names = Namespace::of(String::new(), Kind::Computed, vec![field]);
        self.apart(Scope::new(names, Clause::Plain("check constraints")), |binder| {
            let holds = binder.expression(condition)?;
            binder.require(holds, Type::Bool, "CHECK").map(Typed::tested)
        })
    }

    /// Makes a value of a domain's base type fail unless it meets the constraints.
    pub(super) fn constrained(&mut self, value: Typed, domain: Option<Id>) -> Result<Typed> {
        self.constrained_as(false, value, domain)
    }

    /// The same as [`conform`](Self::conform), for a value that is to be stored.
    pub(super) fn conform_to_column(&mut self, value: Typed, to: Declared) -> Result<Typed> {
        if to.domain.is_none() || value.declared() == to || crate::system::Alias::of(to).is_some() {
            return self.conform(value, to, Coercion::Assignment);
        }
        let value = self.coerce_to_fit(value, to.ty, to.typmod, Coercion::Assignment)?;
        self.constrained_as(true, value, to.domain)
    }

    fn constrained_as(&mut self, is_stored: bool, value: Typed, domain: Option<Id>) -> Result<Typed> {
        let chain = self.catalog.domains(domain);
        let Some((outermost, _)) = chain.last() else { return Ok(Typed { domain: None, ..value }) };
        if self.is_outline {
            return Ok(Typed { domain, ..value });
        }
        self.demands.domains.extend(chain.iter().map(|(domain, _)| (domain.id, self.host)));
        let (mut arms, mut steady, used) = (String::new(), value.clone(), self.used.len());
        if value.volatility.is_volatile() {
            // It is worked out once, and kept for the tests.
            let key = string(&self.new_source());
            arms = format!("WHEN {}({key}, {}) IS NULL THEN NULL ", names::KEEP, value.sql);
            steady = value.moved_to(format!("{}({}({key}), 0)", names::CELL, names::KEPT));
        }
        let (unchecked, mut failures) = (arms.len(), Vec::new());
        if chain.iter().any(|(_, domain)| domain.not_null) {
            failures.push((
                boolean(format!("{} IS NULL", steady.sql)).built(Construct::Is(None), [&steady]),
                Value::Null,
            ));
        }
        for check in chain.iter().flat_map(|(_, domain)| &domain.checks) {
            let holds = self.nested(1, |binder| {
                binder.domain_check(&syntax::expression(&check.condition.text)?, &steady)
            })?;
            failures.push((
                boolean(format!("NOT {}", holds.sql)).built(Construct::Not, [&holds]),
                Value::from(&*check.name),
            ));
        }
        self.used.truncate(used);
        let mut operands = Vec::new();
        if is_stored && !failures.is_empty() {
            let waived = self.function("domain_waived", Vec::new())?;
            arms += &format!("WHEN {} THEN {} ", waived.sql, steady.sql);
            operands.extend([waived, steady.clone()]);
        }
        for (test, constraint) in failures {
            let names =
                [Value::from(&*outermost.name), constraint].map(|name| Typed::constant(name, Type::Text));
            let violation = self.function("domain_violation", names.into())?;
            arms += &format!("WHEN {} THEN {} ", test.sql, violation.sql);
            account::spend(test.sql.len() / SQL_BYTES_PER_STEP)?;
            operands.extend([test, violation]);
            if arms.len() > MAX_SQL_BYTES {
                return Err(syntax::too_deep());
            }
        }
        let checked = if arms.len() == unchecked {
            value
        } else {
            self.constants.defer();
            value
                .within(format!("(CASE {arms}ELSE {} END)", steady.sql))
                .built(Construct::Case, operands.iter().chain([&steady]))
        };
        Ok(Typed { domain, ..checked })
    }

    /// Casts a value to a type, its modifier and its domain.
    pub(super) fn conform(&mut self, value: Typed, to: Declared, context: Coercion) -> Result<Typed> {
        if let Some(alias) = crate::system::Alias::of(to) {
            return self.cast_to_alias(value, alias);
        }
        // A value of the domain is not checked again, and so may break a check that is NOT VALID.
        if to.domain.is_some() && value.declared() == to {
            return Ok(value);
        }
        let value = self.coerce_to_fit(value, to.ty, to.typmod, context)?;
        self.constrained(value, to.domain)
    }
}
