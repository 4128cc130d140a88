//! Literals, parameters and casts: how an expression comes by the type that its place wants.

use std::sync::Arc;

use sqlparser::ast::{self, DataType, Expr};
use values::{
    Category, Coercion, Env, Function, Native, Result, Routine, SqlError, SqlState, Type, Typmod, Value,
    Volatility, Zone, fail,
};

use super::{
    Binder, SQL_BYTES_PER_STEP, Typed, collation, join, joins, scope::Clause, string, volatile::most_volatile,
};
use crate::{
    Argument, Source, catalog,
    objects::Declared,
    plan::{Direct, Slot},
    sqlite::names,
    statement::MAX_PARAMETERS,
    syntax::{self, refuse},
    system::{self, Alias},
};

impl Binder<'_> {
    pub(super) fn literal(&mut self, value: &ast::Value) -> Result<Typed> {
        use ast::Value::*;
        let unknown = |text: &str| Ok(Typed::constant(text.into(), Type::Unknown));
        match value {
            Number(digits, _) => number(digits),
            UnicodeStringLiteral(text) if text.contains('\0') => {
                fail!(SYNTAX_ERROR, "invalid Unicode escape value")
            }
            SingleQuotedString(text) | EscapedStringLiteral(text) | UnicodeStringLiteral(text) => {
                unknown(text)
            }
            DollarQuotedString(quoted) => unknown(&quoted.value),
            SingleQuotedByteStringLiteral(digits) => self.read_constant(&format!("b{digits}"), Type::Bit),
            HexStringLiteral(digits) => self.read_constant(&format!("x{digits}"), Type::Bit),
            Boolean(truth) => Ok(Typed::constant((*truth).into(), Type::Bool)),
            Null => Ok(Typed::constant(Value::Null, Type::Unknown)),
            Placeholder(name) => self.parameter(name),
            other => refuse(format_args!("the literal {other}")),
        }
    }

    fn parameter(&mut self, name: &str) -> Result<Typed> {
        if let Some(variable) = self.numbered_variable(name)? {
            return Ok(variable);
        }
        let index = match name.strip_prefix('$').map(str::parse::<usize>) {
            Some(Ok(number @ 1..=MAX_PARAMETERS)) if self.stored.is_none() => number - 1,
            Some(Ok(number @ 1..)) if let Some(value) = self.function_parameter(number - 1) => return value,
            Some(Ok(_)) => fail!(UNDEFINED_PARAMETER, "there is no parameter {name}"),
            _ => fail!(SYNTAX_ERROR, "syntax error at or near \"{name}\""),
        };
        if self.parameters.len() <= index {
            self.parameters.resize(index + 1, Type::Unknown);
        }
        self.argument(index)
    }

    /// The value of a whole number that was written as a literal, lifted or not.
    pub(super) fn written_integer(&mut self, expr: &Expr) -> Result<Option<i64>> {
        let Expr::Value(value) = syntax::unparenthesized(expr) else { return Ok(None) };
        Ok(match self.inlining(true, |binder| binder.literal(&value.value))?.direct {
            Some(Direct::Constant(Value::Int(number))) => Some(number),
            _ => None,
        })
    }

    /// Where nothing asks for a type, an unknown one is text.
    pub(super) fn resolved(&mut self, value: Typed) -> Result<Typed> {
        if value.ty == Type::Unknown { self.decide(value, Type::Text) } else { Ok(value) }
    }

    /// Gives a literal or parameter of unknown type its type.
    fn decide(&mut self, unknown: Typed, ty: Type) -> Result<Typed> {
        let collation = unknown.collation.filter(|_| collation::is_collatable(ty)).or(collation::of_type(ty));
        Ok(Typed { collation, ..self.read_as(unknown.direct, ty)? })
    }

    fn read_as(&mut self, unknown: Option<Direct>, ty: Type) -> Result<Typed> {
        match unknown {
            Some(Direct::Slot(Slot::Argument(index))) => {
                let decided = &mut self.parameters[index];
                if *decided != Type::Unknown && *decided != ty {
                    fail!(AMBIGUOUS_PARAMETER, "inconsistent types deduced for parameter ${}", index + 1);
                }
                *decided = ty;
                // It is read again for each run. This puts its error before those of what follows it.
                if let Some(Argument { source: Source::Literal, bytes: Some(text), oid: _ }) =
                    self.arguments.get(index)
                {
                    let fits =
                        |order| ty.holds_moments() && ty.read_text(text, &Env::in_order(order)).is_ok();
                    ty.read_text(text, &Env::default()).map(drop).or_else(|error| {
                        if values::DateOrder::ALL.into_iter().any(fits) { Ok(()) } else { Err(error) }
                    })?;
                }
                // An index met since it was bound may make a constant of it, which has no type yet.
                let again = self.argument(index)?;
                self.coerce(again, ty, Coercion::Implicit)
            }
            Some(Direct::Constant(Value::Text(text))) => self.read_constant(&text, ty),
            _ => Ok(Typed::constant(Value::Null, ty)),
        }
    }

    /// Plans outlive sessions, so text whose meaning depends on the time or the zone is read when the
    /// statement runs. Reading it at other times and in other zones tells whether it does.
    fn read_constant(&mut self, text: &str, ty: Type) -> Result<Typed> {
        const YEAR_MICROSECONDS: i64 = 365 * 86_400_000_000;
        let in_order = |order| ty.parse_text(text, &Env::in_order(order));
        let usual = in_order(Default::default());
        let by_order = ty.holds_moments()
            && values::DateOrder::ALL
                .into_iter()
                .any(|order| in_order(order).ok().as_ref() != usual.as_ref().ok());
        let is_definition = self.stored.is_some() && !self.is_in_function;
        if by_order && !is_definition {
            self.reads_in_zone |= !self.is_in_function;
            let value = self.read_at_each_run(text, ty)?;
            // PostgreSQL reads it at once, so it fails even if no row needs it.
            self.checks.extend((!self.is_in_function).then(|| value.clone().into_scalar()));
            return Ok(value);
        } else if by_order && self.date_order != Default::default() {
            return Err(SqlError::unsupported(
                format_args!("'{text}' in a definition"),
                "Write the year first, as in 2027-01-31.",
            ));
        }
        let mut value = usual?;
        self.catalog.finish_reading(ty, &mut value)?;
        if !ty.holds_moments() {
            return Ok(Typed::constant(value, ty));
        }
        let differs = |time, zone| ty.parse_text(text, &Env::new(time, zone, 0)).as_ref() != Ok(&value);
        let by_time = differs(YEAR_MICROSECONDS + 1, Zone::UTC);
        let by_zone = differs(0, Zone::named("Pacific/Chatham")?);
        // PostgreSQL reads a function's query at each call, and other definitions once.
        match self.stored.filter(|_| !self.is_in_function) {
            None if by_time || by_zone => {
                self.reads_in_zone |= by_zone && !self.is_in_function;
                self.read_at_each_run(text, ty)
            }
            Some(zone_is_utc) if by_time || (by_zone && !zone_is_utc) => Err(SqlError::unsupported(
                format_args!("'{text}' in a definition"),
                "Write now(), or a time with its offset.",
            )),
            _ => Ok(Typed::constant(value, ty)),
        }
    }

    fn read_at_each_run(&mut self, text: &str, ty: Type) -> Result<Typed> {
        self.unsettled.extend((!self.is_in_function).then(|| (text.into(), ty)));
        let read = values::cast(Type::Text, ty, Typmod::NONE, Coercion::Explicit)?;
        Ok(self.apply(read, vec![Typed::constant(text.into(), Type::Text)]))
    }

    pub(super) fn coerce(&mut self, value: Typed, ty: Type, context: Coercion) -> Result<Typed> {
        account::spend(1 + value.sql.len() / SQL_BYTES_PER_STEP)?;
        match value.alias {
            _ if value.ty == ty => Ok(value),
            _ if value.ty == Type::Unknown => self.decide(value, ty),
            Some(Alias::Expanded { .. }) => refuse("a row as a value"),
            Some(Alias::FromZero | Alias::OidsFromZero(_)) if ty.category() == Category::String => {
                refuse("the text of an array that counts from 0")
            }
            Some(alias) if alias.oid().is_some() && value.ty.is_array() => {
                match ty.element().unwrap_or(ty).category() {
                    Category::String => {
                        self.names_of(value, alias).and_then(|names| self.coerce(names, ty, context))
                    }
                    _ => self.coerce(Typed { alias: None, ..value }, ty, context),
                }
            }
            Some(alias) if ty.category() == Category::String => {
                let name = self.builtin(alias.output(value.ty), vec![value])?;
                self.coerce(name, ty, context)
            }
            _ if value.ty.holds_records() && ty.holds_composites() => self.named_row(value, ty, context),
            // The text of a row depends on the session, as that of its fields does.
            _ if value.ty.holds_composites()
                && values::can_cast(value.ty, ty, context)
                && (ty.holds_records() || !self.catalog.is_spelt_alike(value.ty)) =>
            {
                self.opened(value).and_then(|record| self.coerce(record, ty, context))
            }
            _ if ty.defined_oid().is_some() => {
                let cast = self.convert(values::cast(value.ty, ty, Typmod::NONE, context)?, value);
                self.checked_as_defined(cast)
            }
            _ => {
                // For PostgreSQL, the text of an array or of a label may change from one statement to the next.
                let is_text_of = |text: Type, other: Type| {
                    text.category() == Category::String
                        && (other.is_array() || matches!(other, Type::Enum(_)))
                };
                if is_text_of(value.ty, ty) || is_text_of(ty, value.ty) {
                    self.constants.defer();
                }
                Ok(self.convert(values::cast(value.ty, ty, Typmod::NONE, context)?, value))
            }
        }
    }

    pub(super) fn coerce_to_fit(
        &mut self,
        value: Typed,
        ty: Type,
        typmod: Typmod,
        context: Coercion,
    ) -> Result<Typed> {
        // The length says how many of an integer's bits are wanted.
        if ty.element().unwrap_or(ty) == Type::Bit && value.ty.element().unwrap_or(value.ty).is_integer() {
            return Ok(self.convert(values::cast(value.ty, ty, typmod, context)?, value));
        }
        let value = self.coerce(value, ty, context)?;
        if typmod == Typmod::NONE || typmod == value.typmod {
            return Ok(Typed { typmod, alias: None, ..value });
        }
        Ok(self.convert(values::cast(ty, ty, typmod, context)?, value))
    }

    /// Applies a cast, now if it can be. One that fails is left to fail if it is ever reached.
    fn convert(&mut self, cast: Function, value: Typed) -> Typed {
        if let (Some(Direct::Constant(constant)), Volatility::Immutable) = (&value.direct, cast.volatility)
            && let Ok(converted) = cast.call(std::slice::from_ref(constant), &Env::default())
        {
            let collation = collation::of_result(std::slice::from_ref(&value), cast.result);
            return Typed { typmod: cast.typmod, collation, ..Typed::constant(converted, cast.result) };
        }
        // A key may spell out a cast that another use of its column leaves unsaid.
        let operand = self.scope().ungrouped.iter().rposition(|field| field.value.sql == value.sql);
        let value = self.apply(cast, vec![value]);
        let scope = self.scope();
        if let Some(at) = operand.filter(|_| scope.keys.contains(&value.sql)) {
            scope.ungrouped.remove(at);
        }
        value
    }

    /// Makes a value fit for a column.
    pub fn assign(&mut self, value: Typed, column: &catalog::Column) -> Result<Typed> {
        let catalog::Column { name, ty, .. } = column;
        value.check_is_value()?;
        if !values::can_cast(value.ty, *ty, Coercion::Assignment) {
            let message = format!("column \"{name}\" is of type {ty} but expression is of type {}", value.ty);
            let error = SqlError::new(SqlState::DATATYPE_MISMATCH, message);
            return Err(error.with_hint("You will need to rewrite or cast the expression."));
        }
        self.conform_to_column(value, column.declared())
    }

    /// For a place that takes one type only, such as WHERE or LIMIT.
    pub fn require(&mut self, value: Typed, ty: Type, place: &str) -> Result<Typed> {
        if !values::can_cast(value.ty, ty, Coercion::Assignment) {
            fail!(DATATYPE_MISMATCH, "argument of {place} must be type {ty}, not type {}", value.ty);
        }
        self.coerce(value, ty, Coercion::Assignment)
    }

    pub(super) fn condition(&mut self, expr: &Expr, place: &str) -> Result<Typed> {
        let value = self.expression(expr)?;
        let value = self.require(value, Type::Bool, place)?;
        self.check_single(std::slice::from_ref(&value), place)?;
        Ok(value)
    }

    pub(super) fn coerce_all(&mut self, values: Vec<Typed>, types: &[Type]) -> Result<Vec<Typed>> {
        values.into_iter().zip(types).map(|(value, &ty)| self.coerce(value, ty, Coercion::Implicit)).collect()
    }

    /// Casts a routine's arguments. Where it takes any type, a literal is text but a parameter has none.
    pub(super) fn fit_arguments<Body>(
        &mut self,
        values: Vec<Typed>,
        routine: &Routine<Body>,
    ) -> Result<Vec<Typed>> {
        for value in values.iter().skip(routine.untyped_from).filter(|value| value.ty == Type::Unknown) {
            if let Some(Direct::Slot(Slot::Argument(index))) = value.direct
                && self.arguments.get(index).is_none_or(|argument| argument.source != Source::Literal)
            {
                self.untyped.get_or_insert(index);
            }
        }
        let values = self.coerce_all(values, &routine.args)?;
        self.guard_letters(routine.name, values)
    }

    /// Gives the branches of a CASE, a UNION or the like one type, and one modifier if they share it.
    pub(super) fn unify(&mut self, construct: &str, values: Vec<Typed>) -> Result<Vec<Typed>> {
        let common = vec![values::common_type(construct, &types(&values))?; values.len()];
        let collation = collation::common(&values)?;
        let domain = values
            .first()
            .and_then(|first| first.domain)
            .filter(|&id| values.iter().all(|it| it.domain == Some(id)));
        // The result would be read as its first branch is, though only that branch's rows have their fields there.
        let is_row = |value: &Typed| matches!(value.alias, Some(Alias::Expanded { .. }));
        if values.iter().any(is_row) && values.windows(2).any(|pair| pair[0].alias != pair[1].alias) {
            return refuse("a row as a value");
        }
        let values = self.like_aliases(values)?;
        let mut values = self.coerce_all(values, &common)?;
        values.iter_mut().for_each(|value| (value.collation, value.domain) = (collation, domain));
        if values.windows(2).any(|pair| pair[0].typmod != pair[1].typmod) {
            values.iter_mut().for_each(|value| value.typmod = Typmod::NONE);
        }
        Ok(values)
    }

    /// Among values of a type such as `regclass`, a literal or a number is one of them too.
    pub(super) fn like_aliases(&mut self, values: Vec<Typed>) -> Result<Vec<Typed>> {
        let alias = values.iter().find(|value| value.ty == Type::Oid).and_then(|value| value.alias);
        let Some(alias) =
            alias.filter(|_| values.iter().all(|value| value.ty != Type::Oid || value.alias == alias))
        else {
            let plain =
                |value: Typed| Typed { alias: value.alias.filter(|_| value.ty != Type::Oid), ..value };
            return Ok(values.into_iter().map(plain).collect());
        };
        values.into_iter().map(|value| self.cast_to_alias(value, alias)).collect()
    }

    /// A routine that makes text or JSON of any type takes a `regclass` for its name, and not for its oid.
    pub(super) fn spell_aliases(&mut self, values: Vec<Typed>, result: Type) -> Result<Vec<Typed>> {
        let spell = |value: Typed| match result {
            Type::Text | Type::Json | Type::Jsonb
                if value.alias.is_some_and(|alias| alias.of_part().is_some()) =>
            {
                let ty = if value.ty.is_array() { Type::Array(&Type::Text) } else { Type::Text };
                self.coerce(value, ty, Coercion::Explicit)
            }
            _ => Ok(value),
        };
        values.into_iter().map(spell).collect()
    }

    /// Casts nest deeply, so whatever needs much of the stack is done in other frames.
    pub(super) fn cast(&mut self, expr: &Expr, data_type: &DataType) -> Result<Typed> {
        if let Some(done) = self.cast_of_form(expr, data_type).transpose() {
            return done.map(|value| *value);
        }
        let value = self.expression(expr).and_then(|value| self.cast_value(value, data_type));
        value.inspect(|it| self.note_cast(it.domain))
    }

    /// `None` unless the cast decides how its operand is bound.
    #[inline(never)]
    fn cast_of_form(&mut self, expr: &Expr, data_type: &DataType) -> Result<Option<Box<Typed>>> {
        let name = syntax::type_name(data_type).0;
        if let (Some(alias), Expr::Value(_)) = (Alias::named(&name), syntax::unparenthesized(expr)) {
            let value = self.inlining(true, |binder| binder.expression(expr))?;
            return self.cast_to_alias(value, alias).map(|value| Some(value.into()));
        } else if Alias::named(name.trim_end_matches("[]")).is_some() {
            return Ok(None);
        }
        let (declared @ Declared { ty, .. }, None) = self.type_of_cast(data_type)? else { return Ok(None) };
        let row = match ty {
            Type::Text | Type::Varchar => self.row_as_text(expr)?,
            _ => self.row_for(expr, ty, Coercion::Explicit)?,
        };
        if let Some(row) = row {
            return self.conform(row, declared, Coercion::Explicit).map(|value| Some(value.into()));
        }
        let (Expr::Array(array), Some(element)) = (syntax::unparenthesized(expr), ty.element()) else {
            return Ok(None);
        };
        if array.elem.iter().any(|element| matches!(element, Expr::Array(_))) {
            return refuse("an array of arrays");
        }
        let bind =
            |expr| self.row_for(expr, element, Coercion::Explicit)?.map_or_else(|| self.expression(expr), Ok);
        let elements = array.elem.iter().map(bind).collect::<Result<Vec<_>>>()?;
        if elements.iter().any(|value| value.ty.element().is_some()) {
            return refuse("an array of arrays");
        }
        let elements = elements.into_iter().map(|value| self.coerce(value, element, Coercion::Explicit));
        let array = match elements.collect::<Result<Vec<_>>>()? {
            none if none.is_empty() => Typed::constant(Value::Array(Vec::new()), ty),
            elements => self.array_from(elements)?,
        };
        self.conform(array, declared, Coercion::Explicit).map(|value| Some(value.into()))
    }

    #[inline(never)]
    pub(super) fn cast_value(&mut self, value: Typed, data_type: &DataType) -> Result<Typed> {
        let name = syntax::type_name(data_type).0;
        if let Some(alias) = Alias::named(&name) {
            return self.cast_to_alias(value, alias);
        } else if let Some(alias) = name.strip_suffix("[]").and_then(Alias::named) {
            return self.cast_to_aliases(value, alias);
        }
        let (declared, check) = self.type_of_cast(data_type)?;
        let alias = value
            .alias
            .filter(|alias| alias.counts_from_zero() && declared.ty.is_array())
            .and(Some(Alias::FromZero));
        let value = Typed { alias, ..self.conform(value, declared, Coercion::Explicit)? };
        match check {
            Some(check) => Ok(Typed { typmod: value.typmod, ..self.builtin(check, vec![value])? }),
            None => Ok(value),
        }
    }

    /// A query may cast to the domains of `information_schema`. Gives the base type, which is all that a client is told of, and
    /// the builtin that checks a value.
    fn type_of_cast(&mut self, data_type: &DataType) -> Result<(Declared, Option<&'static str>)> {
        if let (DataType::Custom(name, _), None) = (data_type, self.stored)
            && let Ok((Some(schema), name)) = syntax::qualified(name)
            && schema == "information_schema"
        {
            match &*name {
                "sql_identifier" => return Ok((Declared::plain(Type::Name), None)),
                "character_data" => return Ok((Declared::plain(Type::Varchar), None)),
                "yes_or_no" => {
                    let typmod = Type::Varchar.typmod(&[3])?;
                    return Ok((Declared { typmod, ..Declared::plain(Type::Varchar) }, Some("pg_yes_or_no")));
                }
                "cardinal_number" => return Ok((Declared::plain(Type::Int4), Some("pg_cardinal_number"))),
                _ => {}
            }
        }
        Ok((self.data_type(data_type)?, None))
    }

    /// The id of the relation that a constant names, if that is known to the plan.
    pub(super) fn named_relation(&mut self, value: &Typed) -> Option<Typed> {
        let (Type::Unknown, Some(Direct::Constant(Value::Text(name)))) = (value.ty, &value.direct) else {
            return None;
        };
        // What a client means by a qualifier depends on its connection, and a plan must not.
        let is_certain = |name: &catalog::Name| {
            self.stored.is_some() || name.schema.as_deref().is_none_or(crate::naming::is_system_schema)
        };
        let id = system::class(
            self.catalog,
            &syntax::name_in(name).ok().filter(is_certain)?,
            self.path_of_text(),
        )?;
        // The name may come to mean another relation, so nothing that is stored may be computed from it.
        self.note(Volatility::Stable);
        Some(Typed { volatility: Volatility::Stable, ..Typed::constant(i64::from(id).into(), Type::Oid) })
    }

    /// The oid of a type, as the client knows it.
    pub(super) fn regtype(&mut self, oid: catalog::Id) -> Result<Typed> {
        let constant = |ty| Typed::constant(i64::from(oid).into(), ty);
        let shown = match oid > catalog::FIRST_ID {
            true => self.builtin("pg_oid_of_id", vec![constant(Type::Int8)])?,
            false => constant(Type::Oid),
        };
        Ok(Typed { alias: Some(Alias::Type), ..shown })
    }

    pub(super) fn cast_to_alias(&mut self, value: Typed, alias: Alias) -> Result<Typed> {
        if alias == Alias::Class
            && let Some(id) = self.named_relation(&value)
        {
            let oid = self.builtin("pg_oid_of_id", vec![Typed { ty: Type::Int8, ..id }])?;
            return Ok(Typed { alias: Some(alias), ..oid });
        }
        // A definition has had this name qualified, and must not look for it by the session's path.
        if let (Alias::Type, Type::Unknown, Some(Direct::Constant(Value::Text(name))), Some(_)) =
            (alias, value.ty, &value.direct, self.stored.filter(|_| !self.is_in_function))
            && let Ok(written) = syntax::parse(name, |parser| parser.parse_data_type())
            && syntax::own_type(&written).is_some()
            && let Ok(declared) = self.data_type(&written)
        {
            return self.regtype(declared.oid());
        }
        // PostgreSQL looks a literal up at once, so a wrong name fails even if no row needs it.
        if let (Type::Unknown, Some(Direct::Constant(Value::Text(name))), None) =
            (value.ty, &value.direct, self.stored)
            && syntax::is_plain(name)
        {
            match alias {
                Alias::Class if !is_system_index(name) => return Err(catalog::no_relation(name)),
                Alias::Type if system::type_named(name).is_none() => {
                    self.data_type(&syntax::parse(name, |parser| parser.parse_data_type())?)?;
                }
                _ => {}
            }
        }
        // What any other name means depends on the session, so it is looked up as each run begins.
        let is_checked = self.stored.is_none()
            && matches!((value.ty, &value.direct), (Type::Unknown, Some(Direct::Constant(Value::Text(name)))) if !is_system_index(name));
        let oid = match value.ty.category() {
            Category::String | Category::Unknown => self.builtin(alias.input(), vec![value])?,
            _ => {
                self.takes_oid |= alias == Alias::Class && value.alias.is_none() && self.stored.is_none();
                self.coerce(value, Type::Oid, Coercion::Explicit)?
            }
        };
        self.checks.extend(is_checked.then(|| oid.clone().into_scalar()));
        Ok(Typed { alias: Some(alias), ..oid })
    }

    /// Calls a function on arguments that have the types it wants.
    pub(super) fn apply(&mut self, function: Function, mut arguments: Vec<Typed>) -> Typed {
        let (ty, typmod) = (function.result, function.typmod);
        let collation = collation::of_result(&arguments, ty);
        // A label can be renamed. A function that is declared IMMUTABLE takes that on itself.
        let is_enum = |value: &Typed| matches!(value.ty, Type::Enum(_));
        if self.stored.is_some()
            && !self.is_in_function
            && matches!(ty, Type::Text | Type::Varchar)
            && arguments.iter().any(is_enum)
        {
            self.note(Volatility::Stable);
        }
        if function.native == Some(Native::Identity) {
            let mut value = arguments.swap_remove(0);
            // Outputs and keys are matched by their SQL, so there even a cast that does nothing must show.
            if matches!(
                self.scope().clause,
                Clause::Outputs | Clause::Grouped(_) | Clause::GROUP_BY | Clause::AGGREGATE
            ) {
                value.sql += &format!("/*{}*/", ty.oid());
            }
            return Typed { ty, typmod, domain: None, alias: None, collation, ..value };
        }
        // An array of them is still written as names.
        let alias = arguments
            .iter()
            .find_map(|value| value.alias)
            .filter(|it| ty == Type::Array(&Type::Oid) && it.oid().is_some());
        self.note(function.volatility);
        let sql = match function.native {
            Some(Native::Comparison) => {
                let sql =
                    format!("({} {} {})", arguments[0].collated(), function.name, arguments[1].collated());
                if function.name == "=" {
                    self.joins.equality = Some((sql.clone(), [arguments[0].clone(), arguments[1].clone()]));
                }
                sql
            }
            _ if function.volatility == Volatility::Volatile => {
                call(names::CALL_VOLATILE, &function.symbol(), &arguments)
            }
            _ => call(names::CALL, &function.symbol(), &arguments),
        };
        let volatility = function.volatility.max(most_volatile(&arguments));
        let direct = directs(arguments).map(|arguments| Direct::Call(Arc::new(function), arguments));
        self.row_calls += usize::from(direct.is_none() && ty != Type::Bool && joins::reads_a_row(&sql));
        Typed { typmod, direct, volatility, alias, collation, ..Typed::new(sql, ty) }
    }
}

/// PostgreSQL has these, and we do not.
fn is_system_index(name: &str) -> bool {
    name.starts_with("pg_") && name.ends_with("_index")
}

/// A number has the narrowest of `integer`, `bigint` and `numeric` that holds it.
pub fn number(digits: &str) -> Result<Typed> {
    Ok(match digits.parse::<i64>() {
        Ok(number) if i32::try_from(number).is_ok() => Typed::constant(number.into(), Type::Int4),
        Ok(number) => Typed::constant(number.into(), Type::Int8),
        Err(_) => Typed::constant(Type::Numeric.parse_text(digits, &Env::default())?, Type::Numeric),
    })
}

pub fn types(values: &[Typed]) -> Vec<Type> {
    values.iter().map(|value| value.ty).collect()
}

/// The arguments of a direct call.
pub fn directs(values: Vec<Typed>) -> Option<Vec<Direct>> {
    values.into_iter().map(|value| value.direct.filter(is_low)).collect()
}

/// Functions and views put one expression inside another, so what is built can be far higher than anything that was
/// written. That is left to SQLite, which has the same bound and refuses it with 54001.
pub fn is_low(direct: &Direct) -> bool {
    const MAX_HEIGHT: usize = 1000;
    direct.height() < MAX_HEIGHT
}

/// A routine's symbol and arguments, as a callback takes them.
pub fn call_arguments(symbol: &str, arguments: &[Typed]) -> String {
    join([&string(symbol)].into_iter().chain(arguments.iter().map(|argument| &argument.sql)), ", ")
}

pub fn call(callback: &str, symbol: &str, arguments: &[Typed]) -> String {
    format!("{callback}({})", call_arguments(symbol, arguments))
}
