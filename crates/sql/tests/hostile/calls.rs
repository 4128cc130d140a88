//! Every function, operator, aggregate and cast, called without end on the worst values of its types.

use std::time::Duration;

use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use values::{Coercion, Type, can_cast, is_aggregate, is_set_function};

use crate::{Trial, on_a_small_stack, setting, value_bytes};

/// Each is a start, a part that repeats, and an end.
type Repeated = (&'static str, &'static str, &'static str);

const TEXTS: &[Repeated] = &[
    ("", "a", ""),
    ("", "a", "b"),
    ("%", "a", "b"),
    ("", "é", ""),
    ("", " ", ""),
    ("", "\u{1}", ""),
    ("", "\\", ""),
    ("", "a,", ""),
    ("", "1", ""),
    ("\\x", "00", ""),
    ("", "%s%%", ""),
    ("", "\\&", ""),
    ("", "(a*)", "b"),
    ("", "(a{1,99})?", "b"),
    ("", "\\w?", "b"),
    ("", "[a-\u{ffff}]", ""),
    ("", "YYYY?", ""),
    ("P", "1D", ""),
    ("2027-01-31", " bc", ""),
];
const WORDS: [&str; 11] = ["", "a", ",", "g", "i", "hex", "base64", "escape", "utf8", "(a|aa)*b", "a.*b|a"];
const DOCUMENTS: &[Repeated] = &[
    ("[", "1,", "2]"),
    ("[", "[],", "[2]]"),
    ("[", "\"a\",", "\"b\"]"),
    ("[", "1e9999,", "1]"),
    ("{", "\"a\":1,", "\"b\":2}"),
    ("\"", "\\u0001", "\""),
    ("[[[[[[[[[[[[[[[[[[[[", "1,", "2]]]]]]]]]]]]]]]]]]]]"),
    ("", "[", ""),
];
const NUMBERS: [&str; 8] = [
    "repeat('7', 131000)",
    "repeat('7', 65000)",
    "'1.' || repeat('0', 16000) || '1'",
    "'0.' || repeat('9', 999)",
    "'1e-16383'",
    "'5999.5'",
    "'120000'",
    "'9'",
];

fn repeated(&(start, part, end): &Repeated, bytes: usize) -> String {
    format!("('{start}' || repeat('{part}', {}) || '{end}')", bytes / part.len())
}

/// An expression for a value of up to so many bytes.
fn hostile(ty: Type, most_bytes: usize, random: &mut StdRng) -> String {
    // Half are small enough to get past the limits on patterns and arrays.
    let bytes = if random.random() {
        most_bytes >> random.random_range(0..2)
    } else {
        most_bytes >> random.random_range(2..14)
    };
    let text = match ty {
        Type::Int4 => [bytes.to_string(), format!("-{bytes}"), i32::MAX.to_string(), "1".into()]
            .choose(random)
            .unwrap()
            .clone(),
        Type::Int2 | Type::Int8 | Type::Oid | Type::Float4 | Type::Float8 | Type::Bool | Type::Char => {
            "'1'".into()
        }
        Type::Date | Type::Timestamp | Type::Timestamptz => {
            ["'0001-01-01'", "'9999-01-01'"].choose(random).unwrap().to_string()
        }
        Type::Time | Type::Interval => "'00:00:01'".into(),
        Type::Uuid => "gen_random_uuid()".into(),
        Type::Numeric => NUMBERS.choose(random).unwrap().to_string(),
        Type::Json | Type::Jsonb => repeated(DOCUMENTS.choose(random).unwrap(), bytes),
        Type::Array(&element) if random.random() => {
            format!("ARRAY[{}]", [(); 2].map(|()| hostile(element, bytes / 2, random)).join(", "))
        }
        Type::Array(_) => {
            repeated([("{", "1,", "2}"), ("{", "1e9999,", "1}")].choose(random).unwrap(), bytes / 16)
        }
        _ if random.random_ratio(1, 4) => format!("'{}'", WORDS.choose(random).unwrap()),
        _ => repeated(TEXTS.choose(random).unwrap(), bytes),
    };
    format!("({text})::{ty}")
}

fn has_any_size(ty: &Type) -> bool {
    ty.length() < 0
}

pub fn spell(name: &str, arguments: &[String]) -> String {
    let list = arguments.join(", ");
    match (name, arguments) {
        ("array", _) => format!("ARRAY[{list}]"),
        ("subscript", [array, at]) => format!("({array})[{at}]"),
        ("slice", [array, from, to]) => format!("({array})[{from}:{to}]"),
        ("greatest" | "least", _) => format!("{name}({list})"),
        _ if name.starts_with("::") => format!("({list}){name}"),
        _ if name.starts_with(char::is_alphabetic) => format!("\"{name}\"({list})"),
        (_, [right]) => format!("{name} ({right})"),
        _ => format!("({})", arguments.join(&format!(") {name} ("))),
    }
}

/// The first argument depends on the row, or SQLite would make the call only once.
fn endless(name: &str, mut arguments: Vec<String>) -> String {
    const ROWS: &str = "generate_series(1, 1000000000000) n";
    arguments[0] = format!("CASE WHEN n > 0 THEN {} END", arguments[0]);
    let list = arguments.join(", ");
    let call = match name {
        _ if is_aggregate(name) => return format!("SELECT {name}({list}) FROM {ROWS}"),
        _ if is_set_function(name) => return format!("SELECT count(*) FROM {ROWS}, {name}({list}) f"),
        _ => spell(name, &arguments),
    };
    format!("SELECT count({call}) FROM {ROWS}")
}

fn try_all(trial: &mut Trial, calls: impl Iterator<Item = (String, Vec<Type>)>) {
    for (name, types) in calls.filter(|(_, types)| !types.is_empty()) {
        let rounds =
            if types.iter().any(has_any_size) { setting("HOSTILE_ROUNDS", 1) * types.len() } else { 1 };
        for _ in 0..rounds {
            let mut call = |bytes| {
                endless(&name, types.iter().map(|&ty| hostile(ty, bytes, &mut trial.random)).collect())
            };
            let (small, large) = (call(256 << 10), call(value_bytes()));
            trial.inline(&small);
            if types.iter().any(has_any_size) {
                trial.at_length(&large, Duration::from_millis(10) * (value_bytes() >> 20) as u32);
            }
        }
    }
}

pub fn overloads(are_operators: bool) -> impl Iterator<Item = (String, Vec<Type>)> {
    let mut all: Vec<_> =
        [Type::Text, Type::Numeric, Type::Jsonb].into_iter().flat_map(values::overloads).collect();
    all.sort_by_cached_key(|overload| format!("{overload:?}"));
    all.dedup();
    assert!(all.len() > 600);
    let wanted =
        all.into_iter().filter(move |(name, _)| name.starts_with(char::is_alphabetic) != are_operators);
    wanted.map(|(name, types)| (name.into(), types))
}

#[test]
fn every_function() {
    on_a_small_stack(|trial| try_all(trial, overloads(false)));
}

#[test]
fn every_operator() {
    on_a_small_stack(|trial| try_all(trial, overloads(true)));
}

#[test]
fn every_cast() {
    let pairs = Type::all().flat_map(|from| Type::all().map(move |to| (from, to)));
    let is_real = |ty: Type| !matches!(ty.element().unwrap_or(ty), Type::Unknown | Type::Void);
    let casts: Vec<_> = pairs
        .filter(|&(from, to)| is_real(from) && is_real(to) && can_cast(from, to, Coercion::Explicit))
        .map(|(from, to)| (format!("::{to}"), vec![from]))
        .collect();
    on_a_small_stack(|trial| try_all(trial, casts.into_iter()));
}

/// Those that once froze or killed a node, and others that chance would seldom put together.
#[test]
fn known_attacks() {
    on_a_small_stack(|trial| {
        for bytes in [60_000, 1 << 20, value_bytes()] {
            let many = |text: &str, separator: &str| vec![text; 200].join(separator);
            let pair = format!("(SELECT repeat('a', {bytes}) a, repeat('a', {bytes}) b OFFSET 0) pair");
            let rows = "generate_series(1, 1000000000000) n";
            // Every key is compared with every item.
            let search = |operator: &str, key: &str| {
                let items = r#"('[' || repeat('"a",', 40000) || '"z"]')::jsonb"#;
                format!(
                    "SELECT {items} {operator} string_to_array(repeat('{key},', 40000) || '{key}', ',') FROM {rows}"
                )
            };
            for text in [
                format!(
                    "SELECT repeat('a', {bytes} + n::int) LIKE '%' || repeat('a', 30000) || 'b' FROM {rows}"
                ),
                format!("SELECT count(*) FROM {rows}"),
                format!("SELECT {}", many(&format!("repeat('x', {bytes})"), ", ")),
                format!("SELECT {} FROM {pair}", many("a", ", ")),
                format!("SELECT {} FROM {pair} ORDER BY random()", many("a", ", ")),
                format!("SELECT concat({}) FROM {pair}", ["a"; 100].join(", ")),
                format!("SELECT count(*) FROM {pair}, {rows} WHERE CASE WHEN n > 0 THEN a END = b"),
                format!("SELECT ('[' || repeat('1,', {bytes} / 2) || '1]')::jsonb FROM {rows}"),
                format!("SELECT regexp_match(repeat('a', {bytes}), repeat('(a*)', 5000) || 'b')"),
                format!(
                    "SELECT regexp_match(repeat('a', {bytes}), repeat('(', 60) || 'a*' || repeat(')', 60))"
                ),
                format!("SELECT regexp_replace(repeat('a', {bytes}), 'a.*b|a', '', 'g')"),
                format!("SELECT repeat('a', {bytes}) ~ '(a{{1,99}}){{1,99}}b'"),
                format!("SELECT 'a' ~* repeat('\\w{{0}}', 10000) FROM {rows}"),
                format!(
                    "SELECT translate(repeat('a', {bytes}), repeat('b', {bytes}) || 'a', repeat('c', {bytes}))"
                ),
                format!("SELECT log(('1.' || repeat('0', 16000) || '1')::numeric, n + 1) FROM {rows}"),
                format!("SELECT repeat('x', {bytes}) || n FROM {rows} ORDER BY 1"),
                format!("SELECT DISTINCT n FROM {rows} ORDER BY 1 DESC"),
                format!("SELECT ('[' || n || repeat(',1', 999) || ']')::jsonb FROM {rows} ORDER BY 1"),
                format!("SELECT sum(n) OVER (ROWS 100000 PRECEDING) FROM {rows}"),
                format!("SELECT string_agg('a', '') OVER (ROWS UNBOUNDED PRECEDING) = '' FROM {rows}"),
                format!("SELECT a LIKE ANY (string_to_array(repeat('%b,', 100000), ',')) FROM {pair}"),
                format!("SELECT array_agg(n)::char(10000000)[] FROM generate_series(1, {bytes}) n"),
                "WITH RECURSIVE r AS (SELECT 1 n UNION ALL SELECT n FROM r, (VALUES (1), (2)) v) TABLE r"
                    .into(),
                "WITH RECURSIVE r AS (SELECT 'a' t UNION SELECT t || t FROM r) SELECT count(*) FROM r".into(),
                "SELECT max(n) FROM (SELECT generate_series(1, 2000000000) AS n) rows".into(),
                search("?|", "b"),
                search("?&", "z"),
                search("-", "b"),
                format!(
                    "SELECT d @> d FROM (SELECT jsonb_agg(n) d FROM generate_series(1, {bytes} / 8) n) s"
                ),
                format!("CREATE TABLE t AS SELECT n FROM {rows}"),
            ] {
                trial.inline(&text);
                trial.at_length(&text, Duration::from_millis(50) * (value_bytes() >> 20) as u32);
            }
        }
    });
}
