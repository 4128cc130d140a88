//! What every PostgreSQL 15 database has before anything is put in it. `record.py` wrote the files from one.

use crate::Id;

/// Each record is some words. A line that begins with a space continues the one before.
fn records(text: &'static str) -> Vec<Vec<&'static str>> {
    let mut records = Vec::<Vec<_>>::new();
    for line in text.lines() {
        match records.last_mut().filter(|_| line.starts_with(' ')) {
            Some(record) => record.extend(line.split_whitespace()),
            None => records.push(line.split_whitespace().collect()),
        }
    }
    records
}

/// Whether its `pg_settings` has this name.
pub fn is_setting(name: &str) -> bool {
    account::charge(100);
    include_str!("settings.txt").split_whitespace().any(|own| own.eq_ignore_ascii_case(name))
}

type Records = account::Lazy<Vec<Vec<&'static str>>>;

/// Schema, name, oid, `relkind`, and each column as `name:type`, with a `!` if it is never NULL.
pub static RELATIONS: Records = account::Lazy::new(|| records(include_str!("relations.txt")));
/// All but the arrays: the columns of `pg_type` that [`TYPE_COLUMNS`] names, and then the type's name in SQL.
pub static TYPES: Records = account::Lazy::new(|| records(include_str!("types.txt")));
pub const TYPE_COLUMNS: &str = "oid typname typlen typtype typcategory typispreferred typalign typstorage typelem \
    typarray typcollation typinput typoutput typreceive typsend";
/// Those that `pg_type` refers to: oid, name, the result's type, volatility, and the arguments' types.
pub static FUNCTIONS: Records = account::Lazy::new(|| records(include_str!("functions.txt")));
/// Oid, name, access method, family, type, and whether it is that type's default.
pub static OPERATOR_CLASSES: Records = account::Lazy::new(|| records(include_str!("operator_classes.txt")));
/// A category, whether its words can be labels without AS, and the words.
pub static KEYWORDS: Records = account::Lazy::new(|| records(include_str!("keywords.txt")));

/// Whether a table or a column of this name must be quoted.
pub fn is_reserved(word: &str) -> bool {
    KEYWORDS.iter().any(|record| matches!(record[0], "R" | "T") && record[2..].contains(&word))
}

/// Ours and extensions', which stand in `pg_catalog` beside [`RELATIONS`].
pub const OTHER_RELATIONS: &[&str] = &["pg_stat_statements", "pg_stat_statements_info"];

/// Whether this name, unqualified, means a table or view of `pg_catalog`.
pub fn is_system_table(name: &str) -> bool {
    name.starts_with("pg_")
        && (OTHER_RELATIONS.contains(&name) || RELATIONS.iter().any(|record| record[1] == name))
}

pub fn oid(word: &str) -> Id {
    word.parse().expect("it was recorded as an oid")
}

/// The oid of a table or view of `pg_catalog`.
pub fn class(name: &str) -> Id {
    oid(RELATIONS.iter().find(|record| record[1] == name).expect("PostgreSQL has it")[2])
}

/// A type's name in SQL, such as `integer[]`.
pub fn type_name(id: Id) -> Option<String> {
    TYPES.iter().filter(|_| id != 0).find_map(|record| {
        let suffix = [(record[0], ""), (record[9], "[]")].into_iter().find(|(own, _)| oid(own) == id)?.1;
        Some(record[15..].join(" ") + suffix)
    })
}

pub fn type_named(name: &str) -> Option<Id> {
    let (element, field) = name.strip_suffix("[]").map_or((name, 0), |element| (element, 9));
    TYPES.iter().find(|record| record[1] == element).map(|record| oid(record[field]))
}

/// Whether PostgreSQL's own table of this name has a row with this oid.
pub fn has(catalog: &str, id: Id) -> bool {
    static OIDS: Records = account::Lazy::new(|| records(include_str!("oids.txt")));
    let ranges = OIDS.iter().filter(|record| record[0] == catalog).flat_map(|record| &record[1..]);
    let mut ranges = ranges.filter_map(|range| range.split_once('-')).inspect(|_| account::charge(1));
    ranges.any(|(first, last)| (oid(first)..=oid(last)).contains(&id))
}
