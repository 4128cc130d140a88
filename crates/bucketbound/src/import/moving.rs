//! Moves a schema's definitions to `public`, where a connection to `postgres` finds them under the schema's old name.
//!
//! Only tokens that name the schema change. A string is text, unless it stands where only a name can.
//! The cluster checks most definitions as it takes them, but a function's body only when it runs. So in a body,
//! whatever is in doubt is refused here. So is any name of something in the source's `public`, wherever it stands: the cluster
//! would take it for the schema's own, and tenants often have the same tables as `public` has.

use std::borrow::Cow;

use postgres_protocol::escape::{escape_identifier, escape_literal};
use sql::PUBLIC;
use syntax::lexer::{Kind, continues_word};

use super::{
    definitions::Statement,
    inventory::Names,
    routines::Routines,
    strings::{lex, looks_names_up, stands_for_name, string, takes_a_name},
};

/// Rows that have a name without being given it.
const IMPLIED_ROWS: [&str; 3] = ["new", "old", "excluded"];

pub struct Mover<'a> {
    pub schema: &'a str,
    pub names: &'a Names,
    pub routines: &'a Routines,
    pub is_column: &'a dyn Fn(&str) -> bool,
}

impl Mover<'_> {
    /// The statement's new text, or why it cannot be moved.
    pub fn statement(&self, statement: &Statement) -> Result<String, String> {
        let is_routine = statement.is_routine();
        // A trigger's arguments and a parameter's default are a function's to use.
        let has_arguments = is_routine || statement.has("execute function");
        let path = if is_routine { self.search_path(statement) } else { Vec::new() };
        let hands_strings_on = (0..statement.tokens.len()).any(|at| {
            statement.kind(at + 3) == Some(Kind::Open)
                && statement
                    .qualified(at)
                    .is_some_and(|(schema, name)| self.routines.looks_names_up(&schema, &name))
        }) && !statement.begins("comment");
        let is_public =
            |at| string(statement, at).is_some_and(|it| it == PUBLIC) && !is_in_search_path(statement, at);
        let is_given_public = has_arguments && (0..statement.tokens.len()).any(is_public);
        if let Some(name) = self.namesake_in(statement, PUBLIC).filter(|_| is_given_public && !is_routine) {
            return Err(format!("its arguments may mean public.{name}, which is in another schema"));
        }
        rewrite(statement, |at| match string(statement, at) {
            Some(body) if is_routine && statement.has_at(at - 1, "as") => {
                self.body(&body, &path, is_given_public)
            }
            Some(entry) if is_routine && entry == self.schema && is_in_search_path(statement, at) => {
                Ok(Some("'public'".into()))
            }
            _ => match self.needed_in_public(statement, at, has_arguments) {
                Some(name) => Err(format!("it needs public.{name}, which is in another schema")),
                None if hands_strings_on => self.unless_left_behind(statement, at, self.token(statement, at)),
                None => Ok(self.token(statement, at)),
            },
        })
    }

    /// For a token in code that may take any of its strings for a name.
    fn unless_left_behind(
        &self,
        code: &Statement,
        at: usize,
        moved: Option<String>,
    ) -> Result<Option<String>, String> {
        match moved.is_none() && string(code, at).is_some_and(|it| self.is_named_in(&it)) {
            true => {
                Err("it may EXECUTE or look up a string that names its schema. Leave the schema out".into())
            }
            false => Ok(moved),
        }
    }

    /// What this token names in the source's `public`. With `may_be_used`, any string counts that names what the schema has too.
    fn needed_in_public(&self, code: &Statement, at: usize, may_be_used: bool) -> Option<String> {
        let in_public = |(first, second): (Cow<str>, Cow<str>)| {
            (first == PUBLIC && self.holds(PUBLIC, &second)).then(|| second.into_owned())
        };
        let Some(text) = string(code, at) else { return code.qualified(at).and_then(in_public) };
        if stands_for_name(code, at) {
            return lex(&text)?.qualified(0).and_then(in_public);
        }
        let text = plain(&text);
        let mut rests =
            text.match_indices("public.").map(|(at, it)| &text[at + it.len()..]).filter(|_| may_be_used);
        // The name may be added to the string, or put in place of a `%I`.
        let is_named =
            |rest: &str, name| rest.is_empty() || rest.starts_with('%') || begins_with_name(rest, name);
        rests.find_map(|rest| self.namesakes(PUBLIC).filter(|name| is_named(rest, name)).min()).cloned()
    }

    /// What both the schema and another have.
    fn namesakes(&self, other: &str) -> impl Iterator<Item = &String> {
        self.names.get(self.schema).into_iter().flatten().filter(move |name| self.holds(other, name))
    }

    /// The one that it sets, or else the one that its callers are likely to have.
    fn search_path(&self, routine: &Statement) -> Vec<String> {
        let entries = (0..routine.tokens.len()).filter(|&at| is_in_search_path(routine, at));
        let path = Vec::from_iter(entries.filter_map(|at| string(routine, at)));
        if path.is_empty() { vec![self.schema.into(), PUBLIC.into()] } else { path }
    }

    /// For code that may look for any of its names in another schema.
    fn namesake_in(&self, code: &Statement, other: &str) -> Option<&String> {
        let is_at = |name: &str, at: usize| match string(code, at).map(|it| plain(&it)) {
            Some(text) => text.match_indices(&plain(name)).any(|(at, _)| begins_with_name(&text[at..], name)),
            None => {
                code.name(at).is_some_and(|it| it == name) && code.kind(at.wrapping_sub(1)) != Some(Kind::Dot)
            }
        };
        let own = self.names.get(self.schema).into_iter().flatten();
        own.filter(|name| self.holds(other, name) && (0..code.tokens.len()).any(|at| is_at(name, at))).min()
    }

    /// A function that the code calls without a schema, and that another schema has for other types.
    fn overload_in<'c>(&self, code: &Statement<'c>, other: &str) -> Option<Cow<'c, str>> {
        let is_call = |&at: &usize| {
            code.kind(at + 1) == Some(Kind::Open) && code.kind(at.wrapping_sub(1)) != Some(Kind::Dot)
        };
        let mut called = (0..code.tokens.len()).filter(is_call).filter_map(|at| code.name(at));
        called.find(|name| self.routines.is_overloaded_in(self.schema, name, other))
    }

    fn token(&self, code: &Statement, at: usize) -> Option<String> {
        if let Some((first, second)) = code.qualified(at) {
            let is_schema = first == self.schema && (self.holds(&first, &second) || !self.is_shadowed(code));
            return is_schema.then(|| "public".into());
        }
        let text = string(code, at).filter(|_| stands_for_name(code, at))?;
        // A function's name comes with those of its parameters' types.
        let name = lex(&text)?;
        let moved = rewrite(&name, |at| {
            Ok(name.qualified(at).filter(|it| it.0 == self.schema).map(|_| PUBLIC.into()))
        });
        moved.ok().filter(|it| it != name.sql()).map(|it| escape_literal(&it))
    }

    /// For an entry of `SET search_path`, or the list that `set_config` is given.
    fn in_path_that_code_sets(&self, code: &Statement, at: usize) -> Option<String> {
        let is_path = |at| string(code, at).is_some_and(|it| it.eq_ignore_ascii_case("search_path"));
        if at >= 4 && code.has_at(at - 4, "set_config") && is_path(at - 2) {
            let text = string(code, at)?;
            let list = lex(&text)?;
            let moved =
                rewrite(&list, |at| Ok(list.name(at).filter(|it| it == self.schema).map(|_| PUBLIC.into())));
            return moved.ok().filter(|it| it != list.sql()).map(|it| escape_literal(&it));
        }
        let entry = string(code, at).or_else(|| code.name(at).map(Cow::into_owned))?;
        (entry == self.schema && is_in_search_path(code, at)).then(|| PUBLIC.into())
    }

    /// The new body in quotes, if it has changed. One in a language that we cannot read is left for the cluster to refuse.
    fn body(&self, text: &str, path: &[String], is_given_public: bool) -> Result<Option<String>, String> {
        let Some(code) = lex(text) else { return Ok(None) };
        let looks_up = looks_names_up(&code, |name| self.routines.looks_names_up(self.schema, name));
        let is_public = |at| match string(&code, at) {
            Some(text) => text.split(',').any(|entry| plain(entry.trim()) == PUBLIC),
            None => code.name(at).is_some_and(|it| it == PUBLIC) && code.qualified(at).is_none(),
        };
        let builds_names = looks_up
            || plain(text).contains("search_path")
            || (0..code.tokens.len()).any(|at| code.name(at).is_some_and(|it| takes_a_name(&it)));
        let may_choose_public = builds_names && (is_given_public || (0..code.tokens.len()).any(is_public));
        self.check_search(&code, path, may_choose_public.then_some(PUBLIC).as_slice())?;
        let moved = rewrite(&code, |at| {
            if let Some(name) = self.needed_in_public(&code, at, true) {
                return Err(format!("its body needs public.{name}, which is in another schema"));
            }
            let moved = self.token(&code, at).or_else(|| self.in_path_that_code_sets(&code, at));
            let given = string(&code, at).filter(|_| stands_for_name(&code, at));
            let given = given
                .as_deref()
                .and_then(lex)
                .and_then(|name| name.qualified(0))
                .filter(|it| it.0 != self.schema);
            if let Some((first, second)) = code.qualified(at).or(given).filter(|it| self.holds(&it.0, &it.1))
            {
                if first != self.schema {
                    return Err(format!("its body needs {first}.{second}, which is in another schema"));
                } else if (self.is_column)(&second) && self.is_shadowed(&code) {
                    return Err(format!(
                        "in its body, {first}.{second} may or may not be a column. Use an alias"
                    ));
                }
            }
            if looks_up { self.unless_left_behind(&code, at, moved) } else { Ok(moved) }
        })?;
        let (before, rest) = text.split_at(code.tokens[0].start);
        Ok((moved != code.sql())
            .then(|| escape_literal(&format!("{before}{moved}{}", &rest[code.sql().len()..]))))
    }

    /// Refuses code in which a name may mean another schema's: one that its `path` has earlier, or one that it may have `chosen`.
    fn check_search(&self, code: &Statement, path: &[String], chosen: &[&str]) -> Result<(), String> {
        let first_searched = path.split(|it| it == self.schema).next().unwrap_or_default();
        // Its search path passes to the functions that it calls.
        let is_call = |at| {
            code.qualified(at).is_some_and(|it| it.0 == self.schema) && code.kind(at + 3) == Some(Kind::Open)
        };
        let calls = !first_searched.is_empty()
            && (0..code.tokens.len()).any(|at| is_call(at) && !code.has_at(at.wrapping_sub(1), "into"));
        for other in first_searched.iter().map(String::as_str).chain(chosen.iter().copied()) {
            if let Some(name) =
                self.namesake_in(code, other).or_else(|| self.namesakes(other).min().filter(|_| calls))
            {
                return Err(format!("in it, {name} may mean {other}.{name}, which is in another schema"));
            }
        }
        if let Some((other, name)) =
            path.iter().find_map(|other| Some((other, self.overload_in(code, other)?)))
        {
            return Err(format!("in it, {name} may mean {other}.{name}, which is in another schema"));
        }
        Ok(())
    }

    /// For the schema `public`, whose definitions keep their text. But its functions no longer find other schemas.
    pub fn check_in_place(&self, statement: &Statement) -> Result<(), String> {
        let bodies = (1..statement.tokens.len())
            .filter(|&at| statement.is_routine() && statement.has_at(at - 1, "as"));
        for body in bodies.filter_map(|at| string(statement, at)) {
            let Some(code) = lex(&body) else { continue };
            let mut chosen = Vec::new();
            if plain(&body).contains("search_path") {
                chosen.extend(self.names.keys().map(String::as_str).filter(|&it| it != self.schema));
                chosen.sort_unstable();
            }
            self.check_search(&code, &self.search_path(statement), &chosen)?;
        }
        Ok(())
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

/// Without what may differ between two spellings of a name.
fn plain(text: &str) -> String {
    text.to_lowercase().replace('"', "")
}

fn begins_with_name(text: &str, name: &str) -> bool {
    text.strip_prefix(&plain(name)).is_some_and(|rest| !rest.bytes().next().is_some_and(continues_word))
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

fn is_in_search_path(code: &Statement, at: usize) -> bool {
    let before_list = (1..at).rev().step_by(2).find(|&at| code.kind(at) != Some(Kind::Comma));
    before_list.is_some_and(|at| {
        code.has_at(at - 1, "search_path")
            && (code.has_at(at, "to") || code.tokens[at].text(code.text) == "=")
            && code.has_at(at.saturating_sub(2), "set") | code.has_at(at.saturating_sub(3), "set")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn moved(sql: &str) -> String {
        let names = [("shop", &["shop", "t", "s", "f", "kind", "total"][..]), ("public", &["rates", "s"])];
        let names = Names::from(
            names.map(|(schema, all)| (schema.into(), all.iter().map(|&it| it.into()).collect())),
        );
        let mover = Mover {
            schema: "shop",
            names: &names,
            routines: &Routines::default(),
            is_column: &|name| ["id", "total"].contains(&name),
        };
        mover.statement(&lex(sql).unwrap()).unwrap_or_else(|refusal| refusal)
    }

    #[test]
    fn only_names_of_the_schema_change() {
        // Each @ is the schema.
        for case in [
            "CREATE TABLE @.t (shop text DEFAULT 'shop.t', n int DEFAULT nextval('@.s'::regclass), k @.kind)",
            "ALTER TABLE @.t ALTER n SET DEFAULT nextval(('@.s'::text)::regclass)",
            "CREATE FUNCTION @.f() AS 'BEGIN SET LOCAL search_path = @, pg_temp; SET search_path TO pg_temp, @; END'",
            "CREATE FUNCTION @.f() AS 'SELECT set_config(''search_path'', ''@, x'', true), set_config(''a.b'', ''shop'', true)'",
            "CREATE VIEW @.t AS SELECT to_regprocedure('@.f(int, @.kind)')",
            "CREATE VIEW @.t AS SELECT shop.id, x.shop.id FROM @.shop",
            "COMMENT ON TABLE @.t IS 'shop.t, and not public.s'",
            "CREATE FUNCTION @.f() SET search_path TO '@', 'public' AS $$ SELECT 'public', 'public.side' FROM s $$",
            "CREATE FUNCTION @.f(a text DEFAULT 'shop') SET search_path TO 'x', '@' AS $$ SELECT 'shop.t' $$",
            "CREATE FUNCTION @.f() AS ' -- shop.t\nSELECT ''shop.t'', nextval(''@.s'') FROM @.t /* shop.t */ '",
        ] {
            assert_eq!(moved(&case.replace('@', "shop")), case.replace('@', "public"));
        }
    }

    #[test]
    fn no_name_in_public_comes_to_mean_the_schemas_own() {
        for definition in [
            "CREATE POLICY p ON shop.t USING (id IN (SELECT id FROM public.s))",
            "CREATE TRIGGER n BEFORE INSERT ON shop.t FOR EACH ROW EXECUTE FUNCTION shop.f('public.s')",
            "ALTER TABLE shop.t ALTER n SET DEFAULT nextval(('public.s'::text)::regclass)",
            "CREATE FUNCTION shop.f(a text DEFAULT 'public.s') AS $$ SELECT 1 $$",
            "CREATE FUNCTION shop.f() SET search_path TO 'public' AS $$ SELECT nextval('s') $$",
            "CREATE FUNCTION shop.f() SET search_path TO 'public' AS $$ SELECT shop.total() $$",
            "CREATE TRIGGER n BEFORE INSERT ON shop.t FOR EACH ROW EXECUTE FUNCTION shop.f('public', 's')",
            "CREATE FUNCTION shop.f(a text DEFAULT 'public') AS $$ BEGIN EXECUTE format('TABLE %I.s', a); END $$",
            "CREATE FUNCTION shop.f() AS $$ SELECT nextval(format('%I.%I', 'public', 's')) $$",
            "CREATE FUNCTION shop.f() SET search_path TO 'public', 'shop' AS $$ SELECT * FROM S $$",
        ]
        .map(String::from)
        .into_iter()
        .chain(
            [
                "SELECT nextval('PUBLIC.S')",
                "SELECT CAST('public.s' AS regclass)",
                "DECLARE n text := '\"public\".\"s\"'; BEGIN RETURN nextval(n); END",
                "BEGIN EXECUTE 'DELETE FROM public.s WHERE true'; END",
                "BEGIN EXECUTE 'DELETE FROM public.' || name; END",
                "BEGIN EXECUTE format('DELETE FROM public.%I', name); END",
                "BEGIN EXECUTE format('DELETE FROM %I.s', 'public'); END",
                "BEGIN SET LOCAL search_path = public; DELETE FROM s; END",
                "BEGIN PERFORM set_config('search_path', 'public', true); DELETE FROM s; END",
            ]
            .map(|body| format!("CREATE FUNCTION shop.f() AS $${body}$$")),
        ) {
            assert!(moved(&definition).contains("public.s, which is in another schema"), "{definition}");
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
