//! CREATE and DROP, of a database or a schema.

use sqlparser::parser::Parser;
use values::{Result, fail};

use super::Reader;
use crate::{Command, Object, database::BLANK_TEMPLATES, define::tree::Managed, syntax::refuse};

/// PostgreSQL's options of CREATE DATABASE, each with the values that ask for what every database is anyway.
const OPTIONS: [(&str, &[&str]); 15] = [
    ("allow_connections", &["true"]),
    ("collation_version", &[]),
    ("connection limit", &["-1"]),
    ("encoding", &["utf8", "utf-8", "unicode"]),
    ("icu_locale", &[]),
    ("is_template", &["false"]),
    ("lc_collate", &["c", "posix"]),
    ("lc_ctype", &["c.utf-8", "c.utf8"]),
    ("locale_provider", &["libc"]),
    ("locale", &["c.utf-8", "c.utf8"]),
    ("oid", &[]),
    ("owner", &["postgres"]),
    ("strategy", &["wal_log", "file_copy"]),
    ("tablespace", &["pg_default"]),
    ("template", &BLANK_TEMPLATES),
];

pub fn database(parser: &mut Parser) -> Result<Managed> {
    let mut reader = Reader(parser, &mut Vec::new());
    let (creates, is_schema) = (reader.either("create", "drop")?, reader.either("schema", "database")?);
    let object = if is_schema { Object::Schema } else { Object::Database };
    let lenient = reader.eat(if creates { "if not exists" } else { "if exists" });
    reader.refuse_any("CREATE SCHEMA", "authorization")?;
    let name = reader.name()?;
    let (mut cascade, mut copies) = (!is_schema, None);
    match (creates, is_schema) {
        (true, true) => reader.refuse_any("CREATE SCHEMA ...", "authorization, create, grant")?,
        (true, false) => copies = reader.database_options()?,
        (false, true) if reader.sees(",") => return refuse("dropping several schemas in one statement"),
        (false, true) => cascade = reader.cascade(),
        // No connection ever stands in the way.
        (false, false) => drop(reader.eat_any("with ( force ), ( force )")),
    }
    Ok(Managed {
        name,
        command: if creates { Command::Create(object) } else { Command::Drop(object) },
        lenient,
        cascade,
        copies,
    })
}

impl Reader<'_, '_> {
    /// Returns the database that they name to copy.
    fn database_options(&mut self) -> Result<Option<String>> {
        self.eat("with");
        let (mut seen, mut copies) = (Vec::new(), None);
        while let Some((option, harmless)) = OPTIONS.iter().find(|(option, _)| self.eat(option)) {
            if seen.contains(option) {
                fail!(SYNTAX_ERROR, "conflicting or redundant options");
            }
            seen.push(option);
            self.eat("=");
            if self.eat("default") {
                continue;
            }
            let value = self.value()?;
            if *option == "template" {
                copies = Some(value).filter(|name| !harmless.contains(&name.as_str()));
            } else if !harmless.contains(&&*value.to_lowercase()) {
                return refuse(format_args!("CREATE DATABASE ... {} {value}", option.to_uppercase()));
            }
        }
        Ok(copies)
    }
}
