//! The names that a catalog query compares a schema's with.

use values::{Env, Result, SqlError, Type, Value};

use super::{
    Operand, control,
    cursor::{self, Cursor},
    lexer::{Kind, Token},
};
use crate::Arguments;

/// A string or a parameter on the other side of such a comparison.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Filter {
    operand: Operand,
    form: Form,
    is_list: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Form {
    Name,
    Like,
    Regex,
    /// It, or the column, goes through a function first, or they are compared in some other way.
    Computed,
}

/// A schema that a query asks about.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Asked {
    pub name: String,
    /// False if it may stand for other names, so that it says nothing unless a database is called just that.
    pub is_exact: bool,
}

impl Asked {
    pub fn refusal(&self) -> SqlError {
        SqlError::unsupported(
            format_args!("searching the catalogs of all databases for \"{:.100}\"", self.name),
            "Each database has its own. List them from pg_database, and compare the schema with one name.",
        )
    }
}

impl Filter {
    pub(super) fn is_idle(&self) -> bool {
        matches!(self.operand, Operand::Constant(_))
            && self.asked(&Arguments::default()).is_ok_and(|all| all.is_empty())
    }

    /// Leaves out the system's schemas, which every database has, and patterns that leave nothing out.
    pub fn asked(&self, arguments: &Arguments) -> Result<Vec<Asked>> {
        let value = self.value(arguments);
        let texts = match &value {
            Some(Value::Array(texts)) => &texts[..],
            other => other.as_slice(),
        };
        let mut all = Vec::new();
        for text in texts {
            let Value::Text(text) = text else { continue };
            let start = text.trim_start_matches(['^', '(']);
            if ["pg_", "pg\\_", "pg%", "information_schema"].iter().any(|own| start.starts_with(own))
                || matches!(
                    (self.form, &**text),
                    (Form::Like | Form::Computed, "%") | (Form::Regex, "" | "^(.*)$")
                )
            {
                continue;
            }
            all.push(match self.form {
                Form::Name | Form::Computed => {
                    Asked { name: text.clone(), is_exact: self.form == Form::Name }
                }
                Form::Like => unescape(text, "%_"),
                Form::Regex => {
                    let whole = text.strip_prefix('^').and_then(|rest| rest.strip_suffix('$'));
                    let whole =
                        whole.ok_or_else(|| Asked { name: text.clone(), is_exact: false }.refusal())?;
                    let inner = whole.strip_prefix('(').and_then(|rest| rest.strip_suffix(')'));
                    unescape(inner.unwrap_or(whole), ".*+?|()[]{}^$")
                }
            });
        }
        Ok(all)
    }

    /// `None` if it cannot be read, which the statement will find too.
    fn value(&self, arguments: &Arguments) -> Option<Value> {
        // In binary, an array says which of these its elements are.
        const LISTS: [Type; 3] =
            [Type::Array(&Type::Text), Type::Array(&Type::Name), Type::Array(&Type::Varchar)];
        let env = Env::default();
        (if self.is_list { &LISTS[..] } else { &[Type::Text] }).iter().find_map(|&ty| match &self.operand {
            Operand::Constant(text) => ty.read_text(text.as_bytes(), &env).ok(),
            Operand::Parameter(index) => arguments.iter().nth(usize::from(*index))?.decode(ty, &env).ok(),
        })
    }
}

fn unescape(pattern: &str, wildcards: &str) -> Asked {
    let (mut asked, mut letters) = (Asked { name: String::new(), is_exact: true }, pattern.chars());
    while let Some(letter) = letters.next() {
        let escaped = (letter == '\\').then(|| letters.next()).flatten();
        asked.is_exact &= !wildcards.contains(letter) && !escaped.is_some_and(char::is_alphanumeric);
        asked.name.push(escaped.unwrap_or(letter));
    }
    asked
}

/// Those of the comparison that `tokens[at]` is a side of, if it is a schema's name.
pub(super) fn around(text: &str, tokens: &[Token], at: usize) -> Vec<Filter> {
    let mut cursor = Cursor::new(text, &tokens[at..]);
    if let Some(filter) = compared_to(cursor) {
        return vec![filter];
    } else if !eat_column(&mut cursor) {
        return Vec::new();
    }
    let mut before = &tokens[..at];
    while let [earlier @ .., _, last] = before
        && matches!(last.kind, Kind::Dot | Kind::Cast)
    {
        before = earlier;
    }
    let says = |token: &Token, word: &str| token.text(text).eq_ignore_ascii_case(word);
    let mut is_computed = false;
    if let [.., function, open] = before {
        is_computed = open.kind == Kind::Open && (says(function, "lower") || says(function, "upper"));
    }
    if before.iter().rfind(|token| token.kind != Kind::Open).is_some_and(|token| says(token, "not")) {
        return Vec::new();
    }
    while cursor.eat(")") || eat_cast(&mut cursor) {}
    let form = match () {
        _ if cursor.eat_any(&["=", "in", "is not distinct from", "operator ( pg_catalog . = )"]) => {
            Form::Name
        }
        _ if cursor.eat_any(&["ilike", "~ ~ *", "similar to", "~ *", "^ @"]) => Form::Computed,
        _ if cursor.eat_any(&["like", "~ ~"]) => Form::Like,
        _ if cursor.eat_any(&["~", "operator ( pg_catalog . ~ )"]) => Form::Regex,
        _ => return Vec::new(),
    };
    other_side(cursor, if is_computed { Form::Computed } else { form })
}

fn eat_column(cursor: &mut Cursor) -> bool {
    let is_column = |name: &str| match name {
        "nspname" | "schemaname" | "schema_name" => true,
        "current_schema" | "information_schema" => false,
        _ => name.ends_with("_schema"),
    };
    cursor.eat_any(&["regnamespace :: text", "regnamespace :: name"])
        || cursor
            .take(|text, token| (token.is_name() && is_column(&cursor::name(text, token))).then_some(()))
            .is_some()
}

fn eat_cast(cursor: &mut Cursor) -> bool {
    cursor.eat_any(&[":: pg_catalog .", ":: information_schema .", "::", "as"]) && cursor.name().is_ok()
}

/// As in `'m1' = n.nspname`.
fn compared_to(mut cursor: Cursor) -> Option<Filter> {
    let operand = control::operand(&mut cursor).filter(|_| cursor.eat("="))?;
    if let [_, dot, rest @ ..] = cursor.rest
        && dot.kind == Kind::Dot
    {
        cursor.rest = rest;
    }
    eat_column(&mut cursor).then_some(Filter { operand, form: Form::Name, is_list: false })
}

/// Reads one expression. A subquery is left to its own filters.
fn other_side(mut cursor: Cursor, mut form: Form) -> Vec<Filter> {
    let mut is_list = cursor.eat_any(&["any", "some"]);
    let (mut operands, mut depth) = (Vec::new(), 0);
    while let [token, rest @ ..] = cursor.rest {
        let is_followed_by = |kinds: &[Kind]| rest.first().is_some_and(|next| kinds.contains(&next.kind));
        if cursor.eat_any(&["select", "current_schemas"]) {
            return Vec::new();
        } else if cursor.eat("array") {
            is_list = false;
            continue;
        } else if cursor.eat("cast") {
            continue;
        } else if let Some(operand) = (!token.is_name()).then(|| control::operand(&mut cursor)).flatten() {
            operands.push(operand);
        } else {
            let opens_case = token.text(cursor.text).eq_ignore_ascii_case("case");
            cursor.rest = rest;
            match token.kind {
                Kind::Open | Kind::OpenBracket => depth += 1,
                Kind::Close | Kind::CloseBracket => depth -= 1,
                Kind::Dot => continue,
                Kind::Comma | Kind::Cast => {}
                _ if token.is_name() && is_followed_by(&[Kind::Dot]) => continue,
                _ if token.is_name() && is_followed_by(&[Kind::Open]) => {
                    form = Form::Computed;
                    continue;
                }
                _ if opens_case => (form, depth) = (Form::Computed, depth + 1),
                _ if token.text(cursor.text).eq_ignore_ascii_case("end") => depth -= 1,
                Kind::Operator => form = Form::Computed,
                _ => {}
            }
        }
        while eat_cast(&mut cursor) {}
        if cursor.eat("| |") {
            form = Form::Computed;
        } else if depth <= 0 {
            break;
        }
    }
    operands
        .into_iter()
        .map(|operand| Filter { operand, form, is_list: is_list && form != Form::Computed })
        .collect()
}
