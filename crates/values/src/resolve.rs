//! Tables of overloads, and PostgreSQL's rules for picking one.
//!
//! The rules are those of "Type Conversion" in its manual. They only give its choice if we know all
//! of its candidates, so an overload that we do not implement is still declared, and refused if picked.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    Category, Coercion, Native, Result, Routine, SqlError, SqlState, Type, Typmod, Volatility, can_cast,
    common_type, fail,
};

/// PostgreSQL's limit.
const MAX_ARGUMENTS: usize = 100;
const BUILTINS: &str = include_str!("builtins.txt");

/// Whether PostgreSQL has a function, operator or type of this name. One that we lack is refused, and
/// any other name is a mistake.
pub fn is_builtin(name: &str) -> bool {
    static NAMES: account::Lazy<BTreeSet<&str>> =
        account::Lazy::new(|| BUILTINS.split_whitespace().collect());
    NAMES.contains(name)
}

/// What an overload declares for an argument or its result.
#[derive(Clone, Copy, PartialEq)]
enum Slot {
    Is(Type),
    /// Takes any type as it comes.
    Any,
    /// `Element`, `NonArray`, `Enum`, `Array` and `Range` slots must all agree on one element type.
    Element,
    NonArray,
    Enum,
    Array,
    Range,
    /// These need only have a common element type.
    Compatible,
    CompatibleArray,
    /// A type that we lack. It matters all the same, by making a call with unknown arguments ambiguous.
    Foreign,
}

impl Slot {
    fn parse(name: &str) -> Self {
        match name {
            "foreign" => Self::Foreign,
            "any" => Self::Any,
            "anyelement" => Self::Element,
            "anynonarray" => Self::NonArray,
            "record" => Self::Is(Type::Record),
            "anyenum" => Self::Enum,
            "anyarray" => Self::Array,
            "anyrange" => Self::Range,
            "anycompatible" => Self::Compatible,
            "anycompatiblearray" => Self::CompatibleArray,
            _ => Self::Is(Type::from_name(name).unwrap_or_else(|| panic!("{name} is not a type"))),
        }
    }

    fn category(self) -> Category {
        match self {
            Self::Is(ty) => ty.category(),
            Self::Foreign => Category::Unknown,
            _ => Category::Pseudo,
        }
    }

    fn is_preferred(self) -> bool {
        matches!(self, Self::Is(ty) if ty.is_preferred())
    }
}

pub(crate) struct Overload<Body> {
    slots: Vec<Slot>,
    /// How many slots must be given.
    required: usize,
    /// Whether the last slot may repeat.
    variadic: bool,
    result: Slot,
    strict: bool,
    volatility: Volatility,
    casts_to_text: bool,
    native: Option<Native>,
    body: Option<Body>,
}

impl<Body> Overload<Body> {
    fn new(slots: Vec<Slot>, result: Slot, body: Option<Body>) -> Self {
        let (required, volatility) = (slots.len(), Volatility::Immutable);
        Self {
            slots,
            required,
            variadic: false,
            result,
            strict: true,
            volatility,
            casts_to_text: false,
            native: None,
            body,
        }
    }

    /// The body wants to see NULL arguments.
    pub fn takes_nulls(&mut self) -> &mut Self {
        self.strict = false;
        self
    }

    pub fn stable(&mut self) -> &mut Self {
        self.volatility = Volatility::Stable;
        self
    }

    /// For families of overloads in which some depend on the time zone.
    pub fn stable_if(&mut self, stable: bool) {
        if stable {
            self.stable();
        }
    }

    /// The body casts its arguments to text, and so is stable if one of those casts is.
    pub fn casts_to_text(&mut self) -> &mut Self {
        self.casts_to_text = true;
        self
    }

    pub fn volatile(&mut self) {
        self.volatility = Volatility::Volatile;
    }

    pub fn native(&mut self, native: Native) {
        self.native = Some(native);
    }

    fn slot(&self, index: usize) -> Slot {
        self.slots[index.min(self.slots.len() - 1)]
    }

    fn takes(&self, count: usize) -> bool {
        count >= self.required && (self.variadic || count <= self.slots.len())
    }

    /// None if the arguments do not fit. Otherwise the element type that its polymorphic slots stand
    /// for, which is `Unknown` if nothing says.
    fn unify(&self, args: &[Type]) -> Option<Type> {
        let mut elements = Vec::new();
        for (index, &arg) in args.iter().enumerate().filter(|(_, arg)| **arg != Type::Unknown) {
            match self.slot(index) {
                Slot::Is(ty) if can_cast(arg, ty, Coercion::Implicit) => {}
                Slot::Is(_) | Slot::Foreign => return None,
                Slot::Any => {}
                Slot::NonArray if arg.is_array() => return None,
                Slot::Enum if arg.category() != Category::Enum => return None,
                Slot::Element | Slot::NonArray | Slot::Enum | Slot::Compatible => elements.push(arg),
                Slot::Array | Slot::CompatibleArray => elements.push(arg.element()?),
                Slot::Range => elements.push(arg.subtype()?),
            }
        }
        if self.slots.iter().any(|slot| matches!(slot, Slot::Compatible | Slot::CompatibleArray)) {
            return common_type("function", &elements).ok();
        }
        let first = elements.first().copied().unwrap_or(Type::Unknown);
        elements.iter().all(|&element| element == first).then_some(first)
    }
}

pub(crate) struct Table<Body> {
    overloads: Vec<Overload<Body>>,
    names: BTreeMap<String, Vec<usize>>,
}

impl<Body: Copy> Table<Body> {
    pub fn build(parts: &[fn(&mut Self)]) -> Self {
        let mut table = Self { overloads: Vec::new(), names: BTreeMap::new() };
        parts.iter().for_each(|part| part(&mut table));
        table
    }

    /// Adds a strict, immutable overload, declared much as in PostgreSQL's manual. Several names may
    /// share it, and its last arguments may be left out or repeat: `substr substring(text, int4[, int4])
    /// -> text`, `concat(any...) -> text`.
    pub fn add(&mut self, signature: &str, body: Body) -> &mut Overload<Body> {
        self.declare(signature, Some(body))
    }

    /// Declares an overload that PostgreSQL has and we lack.
    pub fn refuse(&mut self, signature: &str) {
        self.declare(signature, None);
    }

    fn declare(&mut self, signature: &str, body: Option<Body>) -> &mut Overload<Body> {
        let (names, rest) = signature.split_once('(').expect("a signature has arguments");
        let (list, result) = rest.split_once(") -> ").expect("a signature has a result");
        for name in names.split(' ') {
            self.names.entry(name.into()).or_default().push(self.overloads.len());
        }
        let list = list.replace("[]", "*");
        let types = || list.split([',', ' ', '[', ']', '.']).filter(|ty| !ty.is_empty());
        let slots = types().map(|ty| Slot::parse(&ty.replace('*', "[]"))).collect();
        self.overloads.push_mut(Overload {
            required: types().count() - list.matches('[').count(),
            variadic: list.contains("..."),
            ..Overload::new(slots, Slot::parse(result), body)
        })
    }

    /// The name and arguments of each overload that runs, with `element` wherever any type will do.
    pub fn overloads(&'static self, element: Type) -> impl Iterator<Item = (&'static str, Vec<Type>)> {
        let concrete = move |slot: &Slot| match *slot {
            Slot::Enum | Slot::Is(Type::Record) => None,
            Slot::Is(ty) => Some(ty),
            Slot::Array | Slot::CompatibleArray => element.array(),
            Slot::Range => element.range(),
            _ => Some(element),
        };
        let named =
            self.names.iter().flat_map(|(name, indexes)| indexes.iter().map(move |&at| (&**name, at)));
        named.filter_map(move |(name, at)| {
            let overload = Some(&self.overloads[at]).filter(|overload| overload.body.is_some())?;
            Some((name, overload.slots.iter().map(concrete).collect::<Option<_>>()?))
        })
    }

    pub fn is_strict(&self, name: &str) -> bool {
        let is_strict = |&at: &usize| self.overloads[at].strict && !self.overloads[at].variadic;
        self.names.get(name).is_some_and(|all| all.iter().all(is_strict))
    }

    pub fn is_steady(&self, name: &str) -> bool {
        self.names
            .get(name)
            .is_some_and(|all| all.iter().all(|&at| !self.overloads[at].volatility.is_volatile()))
    }

    pub fn contains(&self, name: &str) -> bool {
        self.names.contains_key(name)
    }

    pub fn resolve(&'static self, name: &str, args: &[Type]) -> Result<Routine<Body>> {
        if args.len() > MAX_ARGUMENTS
            && !matches!(name, "array" | "greatest" | "least" | "json_row" | "record_of")
        {
            fail!(TOO_MANY_ARGUMENTS, "cannot pass more than {MAX_ARGUMENTS} arguments to a function");
        }
        if args.iter().any(|ty| ty.holds_composites()) && !only_carries(name, args) {
            let routine = self.resolve(name, &Vec::from_iter(args.iter().map(|ty| ty.opened())))?;
            return if routine.result.holds_records() { Err(refusal(name, args)) } else { Ok(routine) };
        }
        let Some((name, indexes)) = self.names.get_key_value(name) else {
            return Err(if is_builtin(name) || crate::Extension::of_function(name).is_some() {
                refusal(name, args)
            } else {
                missing(name, args)
            });
        };
        let mut overloads: Vec<_> = indexes.iter().map(|&at| &self.overloads[at]).collect();
        // The database may lack the extension, whose operators would make others ambiguous.
        if is_operator(name) && !args.contains(&Type::Hstore) {
            overloads.retain(|overload| !overload.slots.contains(&Slot::Is(Type::Hstore)));
        }
        account::spend(overloads.len() * (1 + args.len()))?;
        let overload = pick(name, &overloads, args)?;
        let Some(body) = overload.body else { return Err(refusal(name, args)) };
        let element = overload.unify(args).expect("the overload was picked because it fits");
        let concrete = |slot, given| match slot {
            Slot::Is(ty) => Ok(ty),
            Slot::Foreign => Err(refusal(name, args)),
            Slot::Any => Ok(if given == Type::Unknown { Type::Text } else { given }),
            _ if element == Type::Unknown => {
                fail!(
                    DATATYPE_MISMATCH,
                    "could not determine polymorphic type because input has type unknown"
                )
            }
            Slot::Element | Slot::NonArray | Slot::Enum | Slot::Compatible => Ok(element),
            // An element does not say which type of range is meant.
            Slot::Range if args.iter().all(|arg| arg.subtype().is_none()) => Err(refusal(name, args)),
            Slot::Range => element.range().ok_or_else(|| refusal(name, args)),
            Slot::Array | Slot::CompatibleArray => element.array().ok_or_else(|| refusal(name, args)),
        };
        let is_stable =
            overload.casts_to_text && args.iter().any(|&ty| crate::cast::is_stable(ty, Type::Text));
        Ok(Routine {
            name,
            args: (0..args.len()).map(|at| concrete(overload.slot(at), args[at])).collect::<Result<_>>()?,
            untyped_from: overload.slots.iter().position(|&slot| slot == Slot::Any).unwrap_or(args.len()),
            result: concrete(overload.result, Type::Unknown)?,
            typmod: Typmod::NONE,
            strict: overload.strict,
            volatility: if is_stable { Volatility::Stable } else { overload.volatility },
            native: overload.native,
            body,
        })
    }
}

/// Which of a database's own overloads, each given by its types, PostgreSQL would call.
pub fn choose_overload(overloads: impl Iterator<Item = Vec<Type>>, args: &[Type]) -> Result<usize, SqlState> {
    let all =
        Vec::from_iter(overloads.enumerate().map(|(at, types)| {
            Overload::new(types.into_iter().map(Slot::Is).collect(), Slot::Any, Some(at))
        }));
    pick("f", &Vec::from_iter(&all), args).map(|it| it.body.unwrap_or_default()).map_err(|error| error.state)
}

fn pick<'a, Body>(name: &str, overloads: &[&'a Overload<Body>], args: &[Type]) -> Result<&'a Overload<Body>> {
    let candidates = overloads.iter().copied().filter(|overload| overload.takes(args.len()));
    // An operator's one unknown argument is first assumed to be like the other.
    let assumed = match *args {
        [Type::Unknown, known] | [known, Type::Unknown] if is_operator(name) => &[known, known],
        _ => args,
    };
    let exact = |overload: &Overload<Body>, args: &[Type], at: usize| overload.slot(at) == Slot::Is(args[at]);
    if let Some(overload) = candidates.clone().find(|o| (0..args.len()).all(|at| exact(o, assumed, at))) {
        return Ok(overload);
    }
    let mut candidates: Vec<_> = candidates.filter(|overload| overload.unify(args).is_some()).collect();
    if candidates.is_empty() {
        return Err(missing(name, args));
    }

    let (unknown, known): (Vec<_>, Vec<_>) = (0..args.len()).partition(|&at| args[at] == Type::Unknown);
    keep_best(&mut candidates, |overload| known.iter().filter(|&&at| exact(overload, args, at)).count());
    keep_best(&mut candidates, |overload| {
        let preferred =
            |at| overload.slot(at).is_preferred() && overload.slot(at).category() == args[at].category();
        known.iter().filter(|&&at| exact(overload, args, at) || preferred(at)).count()
    });
    let leanings: Option<Vec<_>> = unknown.iter().map(|&at| leaning(&candidates, at)).collect();
    if let Some(leanings) = leanings {
        keep_best(&mut candidates, |overload| {
            unknown.iter().zip(&leanings).all(|(&at, &(category, preferred))| {
                overload.slot(at).category() == category && (!preferred || overload.slot(at).is_preferred())
            })
        });
    }
    if let Some(&first) = known.first()
        && known.iter().all(|&at| args[at] == args[first])
    {
        keep_best(&mut candidates, |overload| overload.unify(&vec![args[first]; args.len()]).is_some());
    }
    match candidates[..] {
        [overload] => Ok(overload),
        _ => Err(mismatch(SqlState::AMBIGUOUS_FUNCTION, "is not unique", name, args)),
    }
}

fn keep_best<T: Copy, Score: Ord>(candidates: &mut Vec<T>, score: impl Fn(T) -> Score) {
    let best = candidates.iter().map(|&candidate| score(candidate)).max();
    candidates.retain(|&candidate| Some(score(candidate)) == best);
}

/// The category in which an unknown argument is taken, and whether a candidate wants its preferred type.
fn leaning<Body>(candidates: &[&Overload<Body>], at: usize) -> Option<(Category, bool)> {
    let slots = || candidates.iter().map(|overload| overload.slot(at));
    let first = slots().next()?.category();
    let category = if slots().any(|slot| slot.category() == Category::String) {
        Category::String
    } else {
        slots().all(|slot| slot.category() == first).then_some(first)?
    };
    Some((category, slots().any(|slot| slot.category() == category && slot.is_preferred())))
}

/// Whether a routine hands its arguments on without looking inside them.
fn only_carries(name: &str, args: &[Type]) -> bool {
    const NAMES: &str = "array array_agg array_append array_cat array_dims array_length array_lower array_ndims array_prepend \
        array_upper cardinality gathered generate_subscripts slice subscript unnest";
    NAMES.split(' ').any(|own| own == name) || (name == "||" && args.iter().any(|ty| ty.is_array()))
}

fn is_operator(name: &str) -> bool {
    name.starts_with(|first| "+-*/<>=~!@#%^&|`?".contains(first))
}

fn describe(name: &str, args: &[Type]) -> String {
    match args {
        [left, right] if is_operator(name) => format!("{left} {name} {right}"),
        [right] if is_operator(name) => format!("{name} {right}"),
        _ => format!("{name}({})", args.iter().map(Type::to_string).collect::<Vec<_>>().join(", ")),
    }
}

fn mismatch(state: SqlState, problem: &str, name: &str, args: &[Type]) -> SqlError {
    let call = describe(name, args);
    let message = if is_operator(name) {
        format!("operator {problem}: {call}")
    } else {
        format!("function {call} {problem}")
    };
    SqlError::new(state, message).with_hint("You might need to add explicit type casts.")
}

fn missing(name: &str, args: &[Type]) -> SqlError {
    mismatch(SqlState::UNDEFINED_FUNCTION, "does not exist", name, args)
}

fn refusal(name: &str, args: &[Type]) -> SqlError {
    const INSTEAD: [(&[&str], &str); 8] = [
        (&["pg_sleep"], "Wait in the client."),
        (&["txid_", "xact_id", "snapshot"], "Use txid_current(), or a sequence."),
        (&["tsvector", "tsquery", "ts_"], "Search with ILIKE or a regular expression."),
        (&["xml", "xpath"], "Use jsonb and its functions."),
        (&["timeofday"], "Use clock_timestamp()::text."),
        (&["setseed"], "Sort by a hash, such as md5(id || 'seed')."),
        (&["multirange", "range_agg"], "Use a row for each range."),
        (&["lo_"], "Use a bytea column."),
    ];
    let known = INSTEAD.iter().find(|(parts, _)| parts.iter().any(|part| name.contains(part)));
    let otherwise = "Cast the arguments to other types, or write it with CREATE FUNCTION under another name. docs/sql.md lists those that work.";
    SqlError::unsupported(describe(name, args), known.map_or(otherwise, |(_, hint)| hint))
}
