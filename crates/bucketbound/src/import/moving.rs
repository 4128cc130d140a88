//! Moves a schema's definitions to `public`, where a connection to `postgres` finds them under the schema's old name.
//!
//! Only tokens that name the schema change. A string is text, unless it stands where only a name can.
//! The cluster checks most definitions as it takes them, but a function's body only when it runs. So in a body,
//! whatever is in doubt is refused here.

use postgres_protocol::escape::{escape_identifier, escape_literal};
use syntax::{
    cursor,
    lexer::{Kind, Lexer},
};

use super::{definitions::Statement, inventory::Names};

const TAKE_A_NAME: [&str; 5] = ["nextval", "currval", "setval", "to_regclass", "pg_get_serial_sequence"];
const TYPES_OF_NAMES: [&str; 4] = ["regclass", "regtype", "regproc", "regprocedure"];
/// Rows that have a name without being given it.
const IMPLIED_ROWS: [&str; 3] = ["new", "old", "excluded"];

pub struct Mover<'a> {
    pub schema: &'a str,
    pub names: &'a Names,
    pub is_column: &'a dyn Fn(&str) -> bool,
}

impl Mover<'_> {
    /// The statement's new text, or why it cannot be moved.
    pub fn statement(&self, statement: &Statement) -> Result<String, String> {
        let is_routine = statement.begins("create function") || statement.begins("create procedure");
        rewrite(statement, |at| match string(statement, at) {
            Some(body) if is_routine && statement.has_at(at - 1, "as") => self.body(&body),
            Some(entry) if is_routine && entry == self.schema && is_in_search_path(statement, at) => {
                Ok(Some("'public'".into()))
            }
            _ => Ok(self.token(statement, at)),
        })
    }

    fn token(&self, code: &Statement, at: usize) -> Option<String> {
        if let Some((first, second)) = code.qualified(at) {
            let is_schema = first == self.schema && (self.holds(&first, &second) || !self.is_shadowed(code));
            return is_schema.then(|| "public".into());
        }
        let text = string(code, at).filter(|_| stands_for_name(code, at))?;
        let name = lex(&text).filter(|name| name.qualified(0).is_some_and(|it| it.0 == self.schema))?;
        Some(escape_literal(&format!("public{}", &text[name.tokens[0].end..])))
    }

    /// The new body in quotes, if it has changed. One in a language that we cannot read is left for the cluster to refuse.
    fn body(&self, text: &str) -> Result<Option<String>, String> {
        let Some(code) = lex(text) else { return Ok(None) };
        let executes = code.has("execute");
        let moved = rewrite(&code, |at| {
            let moved = self.token(&code, at);
            if let Some((first, second)) = code.qualified(at).filter(|it| self.holds(&it.0, &it.1)) {
                if first != self.schema {
                    return Err(format!("its body needs {first}.{second}, which is in another schema"));
                } else if (self.is_column)(&second) && self.is_shadowed(&code) {
                    return Err(format!(
                        "in its body, {first}.{second} may or may not be a column. Use an alias"
                    ));
                }
            }
            if executes && moved.is_none() && string(&code, at).is_some_and(|it| self.is_named_in(&it)) {
                return Err("it may EXECUTE a string that names its schema. Leave the schema out".into());
            }
            Ok(moved)
        })?;
        let (before, rest) = text.split_at(code.tokens[0].start);
        Ok((moved != code.sql())
            .then(|| escape_literal(&format!("{before}{moved}{}", &rest[code.sql().len()..]))))
    }

    fn holds(&self, schema: &str, name: &str) -> bool {
        self.names.get(schema).is_some_and(|names| names.contains(name))
    }

    /// Whether a table, an alias or a variable may have the schema's name.
    fn is_shadowed(&self, code: &Statement) -> bool {
        let is_other = |at| code.name(at).is_some_and(|it| it == self.schema) && code.qualified(at).is_none();
        IMPLIED_ROWS.contains(&self.schema) || (0..code.tokens.len()).any(is_other)
    }

    fn is_named_in(&self, text: &str) -> bool {
        text == self.schema
            || text.to_ascii_lowercase().contains(&format!("{}.", self.schema))
            || text.contains(&escape_identifier(self.schema))
    }
}

fn lex(text: &str) -> Option<Statement<'_>> {
    Lexer::new(text).all().ok().filter(|tokens| !tokens.is_empty()).map(|tokens| Statement { text, tokens })
}

fn string(code: &Statement, at: usize) -> Option<String> {
    cursor::string(code.text, &code.tokens[at]).map(Into::into)
}

fn rewrite(
    code: &Statement,
    replace: impl Fn(usize) -> Result<Option<String>, String>,
) -> Result<String, String> {
    let (mut sql, mut end) = (String::new(), code.tokens[0].start);
    for (at, token) in code.tokens.iter().enumerate() {
        sql += &code.text[end..token.start];
        sql += replace(at)?.as_deref().unwrap_or(token.text(code.text));
        end = token.end;
    }
    Ok(sql)
}

fn stands_for_name(code: &Statement, at: usize) -> bool {
    let is_among = |at, words: &[&str]| code.name(at).is_some_and(|name| words.contains(&&*name));
    let caller = (0..at).rfind(|&at| code.kind(at) != Some(Kind::Open));
    caller.is_some_and(|caller| is_among(caller, &TAKE_A_NAME))
        || code.kind(at + 1) == Some(Kind::Cast) && is_among(at + 2, &TYPES_OF_NAMES)
}

fn is_in_search_path(code: &Statement, at: usize) -> bool {
    let before_list = (1..at).rfind(|&at| !matches!(code.kind(at), Some(Kind::String | Kind::Comma)));
    before_list.is_some_and(|at| code.has_at(at - 1, "search_path to"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn moved(sql: &str) -> String {
        let names = [("shop", &["shop", "t", "s", "f", "kind", "total"][..]), ("public", &["rates"])];
        let names = Names::from(
            names.map(|(schema, all)| (schema.into(), all.iter().map(|&it| it.into()).collect())),
        );
        let mover =
            Mover { schema: "shop", names: &names, is_column: &|name| ["id", "total"].contains(&name) };
        mover.statement(&lex(sql).unwrap()).unwrap_or_else(|refusal| refusal)
    }

    #[test]
    fn only_names_of_the_schema_change() {
        // Each @ is the schema.
        for case in [
            "CREATE TABLE @.t (shop text DEFAULT 'shop.t', n int DEFAULT nextval('@.s'::regclass), k @.kind)",
            "ALTER TABLE @.t ALTER n SET DEFAULT nextval(('@.s'::text)::regclass)",
            "CREATE VIEW @.t AS SELECT shop.id, x.shop.id FROM @.shop",
            "COMMENT ON TABLE @.t IS 'shop.t'",
            "CREATE FUNCTION @.f(a text DEFAULT 'shop') SET search_path TO 'x', '@' AS $$ SELECT 'shop.t' $$",
            "CREATE FUNCTION @.f() AS ' -- shop.t\nSELECT ''shop.t'', nextval(''@.s'') FROM @.t /* shop.t */ '",
        ] {
            assert_eq!(moved(&case.replace('@', "shop")), case.replace('@', "public"));
        }
    }

    #[test]
    fn a_body_in_doubt_is_refused() {
        for (body, expected) in [
            ("SELECT * FROM public.rates", "needs public.rates"),
            ("SELECT shop.total FROM shop", "may or may not be a column"),
            ("BEGIN EXECUTE 'DELETE FROM SHOP.t'; END", "may EXECUTE"),
            ("BEGIN EXECUTE format('DELETE FROM %I.t', 'shop'); END", "may EXECUTE"),
        ] {
            let said = moved(&format!("CREATE FUNCTION shop.f() AS $${body}$$"));
            assert!(said.contains(expected), "{body}: {said}");
        }
    }
}
