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
    is_negated: bool,
}

/// What a query does with a schema's name, in one place.
pub enum Use {
    Filters(Vec<Filter>),
    /// It compares it with the search path's.
    Path,
    /// It tests it in a way that only running the query would tell: against a subquery, say, or in a row.
    Compared,
    /// A condition joins it to something else, as to a table's name.
    Joined,
    /// A subquery hands it on under this name.
    Renamed(String),
    /// A subquery hands it on in some other way.
    Lost,
    /// It is only shown, or sorted by.
    Shown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Form {
    Name,
    Like,
    Regex,
    /// It is compared with a relation's name, which may have a qualifier.
    Relation,
    /// It is compared with the column, a dot and another column.
    Qualified,
    /// It is joined to something else with `||`.
    Part,
    /// It and the column go through `lower` or `upper`, and nothing else.
    AnyCase,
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
    /// Whether it asks for all schemas but those that it names.
    pub fn is_negated(&self) -> bool {
        self.is_negated
    }

    /// Whether it can stand only for names that differ from its own by their case.
    pub fn only_ignores_case(&self) -> bool {
        self.form == Form::AnyCase
    }

    pub(super) fn is_of_joined_name(&self) -> bool {
        self.form == Form::Qualified
    }

    pub(super) fn is_idle(&self) -> bool {
        matches!(self.operand, Operand::Constant(_))
            && self.asked(&Arguments::default()).is_ok_and(|all| all.is_empty())
    }

    /// As in `nspname = 'pg_catalog'`.
    pub(super) fn names_only_system(&self) -> bool {
        !self.is_negated && self.is_idle() && self.is_of_system(&Arguments::default())
    }

    /// Whether each name that it has is that of a table or a schema of the system's.
    pub(super) fn is_of_system(&self, arguments: &Arguments) -> bool {
        let is_systems = |text: &Value| matches!(text, Value::Text(text) if is_of_system(text));
        match self.value(arguments) {
            Some(Value::Array(texts)) => texts.iter().all(is_systems),
            other => other.as_ref().is_some_and(is_systems),
        }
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
            // A pattern may ask for a database beside the system's schemas.
            if (is_of_system(text) && (self.is_negated || text.split('|').all(is_of_system)))
                || matches!(
                    (self.form, &**text),
                    (Form::Like | Form::Computed | Form::Part, "%") | (Form::Regex, "" | "^(.*)$")
                )
            {
                continue;
            }
            all.push(match self.form {
                Form::Name | Form::AnyCase | Form::Computed => {
                    Asked { name: text.clone(), is_exact: self.form == Form::Name }
                }
                Form::Relation => match &cursor::split_names(text, '.').unwrap_or_default()[..] {
                    [schema, _, ..] => unescape(schema, "%"),
                    _ => continue,
                },
                Form::Qualified => match text.split_once('.') {
                    Some((schema, rest)) => Asked { name: schema.into(), is_exact: !rest.contains('.') },
                    None => continue,
                },
                Form::Part => return Err(Asked { name: text.clone(), is_exact: false }.refusal()),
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

pub(super) fn is_of_system(pattern: &str) -> bool {
    let start = pattern.trim_start_matches(['^', '(']);
    ["pg_", "pg\\_", "pg/_", "pg%", "information_schema"].iter().any(|own| start.starts_with(own))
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

/// What becomes of `tokens[at]`, if it is a schema's name or the other side of a comparison with one. It may stand
/// `under_not`, in brackets whose sense is turned round.
pub(super) fn around(text: &str, tokens: &[Token], at: usize, place: Place, under_not: bool) -> Option<Use> {
    let mut cursor = Cursor::new(text, &tokens[at..]);
    if let Some(filter) = compared_to(cursor) {
        return Some(Use::Filters(vec![Filter { is_negated: under_not, ..filter }]));
    } else if cursor.eat("- > >") {
        // A field of a whole row, as JSON.
        let is_tested = place == Place::Condition && cursor.string().is_ok_and(|field| is_column(&field));
        return is_tested.then_some(Use::Compared);
    } else if eat_as_text(&mut cursor, "regclass") {
        cursor.eat(")");
        let (_, is_negated) = comparison(&mut cursor)?;
        return other_side(cursor, Form::Relation, false)
            .filter(|it| !is_negated && !under_not && matches!(it, Use::Filters(_)));
    } else if !eat_column(&mut cursor) {
        let is_left_out = tokens[at].text(text).ends_with("namespace") && leaves_out_schema(cursor);
        return is_left_out.then_some(Use::Compared);
    }
    let mut before = &tokens[..at];
    while let [earlier @ .., _, last] = before
        && matches!(last.kind, Kind::Dot | Kind::Cast)
    {
        before = earlier;
    }
    let says =
        |token: &Token, words: &[&str]| words.iter().any(|it| token.text(text).eq_ignore_ascii_case(it));
    let mut is_computed = false;
    if let [.., function, open] = before {
        is_computed = open.kind == Kind::Open && says(function, &["lower", "upper"]);
        if open.kind == Kind::Open
            && singles_out_nothing(Cursor::new(text, std::slice::from_ref(function)), cursor)
        {
            return None;
        }
    }
    if let [.., start, _, _] = before
        && is_computed
        && !under_not
        && says(start, &["where"])
        && let Some(filter) = compared_in_any_case(cursor)
    {
        return Some(Use::Filters(vec![filter]));
    }
    let previous = before.iter().rfind(|token| token.kind != Kind::Open)?;
    let is_listed = says(previous, &["select", "distinct", ","]) && before.last()?.kind != Kind::Open;
    if is_listed && place == (Place::Outputs { is_handed_on: true }) {
        let (mut rest, ends) = (cursor, |mut rest: Cursor| rest.eat_any(&[",", "from"]));
        rest.eat("as");
        if ends(cursor) {
            return None;
        } else if let Some(alias) = rest.name().ok().filter(|_| ends(rest)) {
            return Some(Use::Renamed(alias));
        }
    }
    while cursor.eat(")") || eat_cast(&mut cursor) {}
    let is_joined = { cursor }.eat("| |")
        || says(previous, &["|"])
        || enclosing_call(before)
            .is_some_and(|it| says(it, &["format", "concat", "concat_ws", "quote_ident"]));
    if is_joined && place == Place::Condition {
        let stands_alone = says(previous, &["where", "on", "and", "or"]) && !under_not;
        let compared =
            compared_when_qualified(cursor).filter(|it| stands_alone && matches!(it, Use::Filters(_)));
        return compared.or(Some(Use::Joined));
    }
    let Some((form, is_negated)) = comparison(&mut cursor) else {
        let ends_in = |phrase: &str, count: usize| {
            Cursor::new(text, &before[before.len().saturating_sub(count)..]).eat(phrase)
        };
        if ends_in("current_schema ( ) =", 4) || ends_in("current_schema =", 2) {
            return Some(Use::Path);
        }
        // The left side has been read, if it is a schema's name or an operand.
        let is_right_side = matches!(before, [.., left, equals] if says(equals, &["="])
            && (compared_to(Cursor::new(text, &tokens[before.len() - 2..])).is_some()
                || eat_column(&mut Cursor::new(text, std::slice::from_ref(left)))));
        return match place {
            Place::Condition if is_right_side || cursor.eat_any(&["is null", "is not null"]) => None,
            Place::Condition => Some(Use::Compared),
            Place::Outputs { is_handed_on: _ } | Place::Aliases => Some(Use::Lost),
            Place::Other => Some(Use::Shown),
        };
    };
    let is_negated = is_negated || under_not || says(previous, &["not"]);
    let found = other_side(cursor, if is_computed { Form::Computed } else { form }, is_negated);
    found.filter(|found| place == Place::Condition || (!is_negated && matches!(found, Use::Filters(_))))
}

/// The names that the column at `tokens[at]` is to have.
pub(super) fn sought_by(text: &str, tokens: &[Token], at: usize) -> Vec<Filter> {
    let mut cursor = Cursor::new(text, &tokens[at + 1..]);
    while cursor.eat(")") || eat_cast(&mut cursor) {}
    if let Some((form, false)) = comparison(&mut cursor)
        && let Some(Use::Filters(filters)) = other_side(cursor, form, false)
    {
        return filters;
    }
    // As in `'invoices' = t.table_name`.
    let start = if at > 1 && tokens[at - 1].kind == Kind::Dot { at - 2 } else { at };
    let mut before = Cursor::new(text, &tokens[start.saturating_sub(2)..start]);
    let operand = control::operand(&mut before).filter(|_| before.eat("="));
    Vec::from_iter(operand.map(|operand| Filter {
        operand,
        form: Form::Name,
        is_list: false,
        is_negated: false,
    }))
}

/// The name before the bracket that is open at the end of `before`, if that is near.
fn enclosing_call(before: &[Token]) -> Option<&Token> {
    const NEAR: usize = 8;
    let mut back = before.iter().rev().take(NEAR).take_while(|it| it.kind != Kind::Close);
    back.find(|it| it.kind == Kind::Open).and_then(|_| back.next())
}

/// As in `schemaname || '.' || tablename = 'm1.t'`, from the first `||` on.
fn compared_when_qualified(mut cursor: Cursor) -> Option<Use> {
    (cursor.eat("| |") && cursor.string().ok()? == "." && cursor.eat("| |")).then_some(())?;
    while cursor.name().is_ok() && cursor.eat_kind(Kind::Dot) {}
    cursor.eat(")");
    (comparison(&mut cursor)? == (Form::Name, false)).then(|| other_side(cursor, Form::Qualified, false))?
}

/// Whether a call on a schema's name is one by which tools pass over the system's schemas, or those that they may not use.
/// `rest` follows that name.
fn singles_out_nothing(mut function: Cursor, mut rest: Cursor) -> bool {
    let is_idle = |other| matches!(other, Some(Use::Filters(filters)) if filters.iter().all(Filter::is_idle));
    if function.eat("starts_with") {
        rest.eat(",") && is_idle(other_side(rest, Form::Name, false))
    } else if function.eat_any(&["left", "substr", "substring"]) {
        while rest.eat_any(&[",", "from", "for"]) && rest.eat_kind(Kind::Number) {}
        rest.eat(")") && comparison(&mut rest).is_some_and(|(form, _)| is_idle(other_side(rest, form, false)))
    } else {
        function.eat("has_schema_privilege")
    }
}

/// Where a token stands, as far as a schema's name is concerned.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Place {
    Condition,
    /// The select list of a subquery, whose columns keep their names unless it is compared or they are renamed.
    Outputs {
        is_handed_on: bool,
    },
    /// The names that an alias gives to columns.
    Aliases,
    #[default]
    Other,
}

/// Takes an operator, and says whether it leaves out what it names.
fn comparison(cursor: &mut Cursor) -> Option<(Form, bool)> {
    let is_spelt_out = cursor.eat("operator ( pg_catalog .");
    let is_negated = cursor.eat_any(&["not", "!"]);
    let found = match () {
        _ if cursor.eat_any(&["=", "in", "is not distinct from"]) => (Form::Name, is_negated),
        _ if cursor.eat_any(&["< >", "is distinct from"]) => (Form::Name, true),
        _ if cursor.eat_any(&["ilike", "~ ~ *", "similar to", "~ *", "^ @"]) => (Form::Computed, is_negated),
        _ if cursor.eat_any(&["like", "~ ~"]) => (Form::Like, is_negated),
        _ if cursor.eat("~") => (Form::Regex, is_negated),
        _ => return None,
    };
    (!is_spelt_out || cursor.eat(")")).then_some(found)
}

/// As in `relnamespace <> 'm1'::regnamespace`.
fn leaves_out_schema(mut cursor: Cursor) -> bool {
    let negated =
        cursor.name().ok().and_then(|_| comparison(&mut cursor)).filter(|(_, is_negated)| *is_negated);
    let other = negated.and_then(|(form, _)| other_side(cursor, form, true));
    matches!(other, Some(Use::Filters(filters)) if !filters.iter().all(Filter::is_idle))
}

pub(crate) fn is_column(name: &str) -> bool {
    match name {
        "nspname" | "schemaname" | "schema_name" => true,
        "current_schema" | "information_schema" => false,
        _ => name.ends_with("_schema"),
    }
}

fn eat_column(cursor: &mut Cursor) -> bool {
    eat_as_text(cursor, "regnamespace")
        || cursor
            .take(|text, token| (token.is_name() && is_column(&cursor::name(text, token))).then_some(()))
            .is_some()
}

/// Takes the name of a type such as `regclass`, if a cast to text follows it.
fn eat_as_text(cursor: &mut Cursor, ty: &str) -> bool {
    let mut rest = *cursor;
    let is_cast = rest.eat(ty) && rest.eat_any(&["::", "as"]) && rest.eat_any(&["text", "name", "varchar"]);
    *cursor = if is_cast { rest } else { *cursor };
    is_cast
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
    (eat_column(&mut cursor) && !cursor.eat("| |")).then_some(Filter {
        operand,
        form: Form::Name,
        is_list: false,
        is_negated: false,
    })
}

/// As in `lower(nspname) = lower('m1')`, from the first closing bracket to the end of its query.
fn compared_in_any_case(mut cursor: Cursor) -> Option<Filter> {
    cursor.eat_any(&[") = lower (", ") = upper ("]).then_some(())?;
    let operand = control::operand(&mut cursor).filter(|_| cursor.eat(")"))?;
    let filter = Filter { operand, form: Form::AnyCase, is_list: false, is_negated: false };
    (cursor.rest.is_empty() || cursor.eat(")")).then_some(filter)
}

/// Reads one expression. `None` if that is another column for schemas, as in a join.
fn other_side(mut cursor: Cursor, mut form: Form, is_negated: bool) -> Option<Use> {
    let mut is_list = cursor.eat_any(&["any", "some", "all"]);
    let (mut operands, mut depth, mut is_join, mut is_of_path, mut is_part) =
        (Vec::new(), 0, false, false, false);
    while let [token, rest @ ..] = cursor.rest {
        let is_followed_by = |kinds: &[Kind]| rest.first().is_some_and(|next| kinds.contains(&next.kind));
        is_join |= eat_column(&mut { cursor });
        if cursor.eat_any(&["current_schemas", "select current_schema", "select unnest ( current_schemas"]) {
            cursor.take(|_, _| Some(()));
            // JDBC compares with the first, which is the system's or the temporary one.
            let is_first = { cursor }.eat("true ) ) [ 1 ]");
            let is_joined =
                !operands.is_empty() || cursor.rest.iter().take(4).any(|it| it.text(cursor.text) == "|");
            return (!is_first).then_some(if is_negated || is_joined { Use::Compared } else { Use::Path });
        } else if cursor.eat_any(&["select", "values", "table", "with"]) || account::spend(1).is_err() {
            return Some(Use::Compared);
        } else if cursor.eat_any(&["current_schema ( )", "current_schema"]) {
            is_of_path = true;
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
            is_part = true;
        } else if depth <= 0 {
            break;
        }
    }
    let form = if is_part && form != Form::Relation { Form::Part } else { form };
    let is_list = is_list && !matches!(form, Form::Computed | Form::Part);
    let filters =
        Vec::from_iter(operands.into_iter().map(|operand| Filter { operand, form, is_list, is_negated }));
    match () {
        // As in `nspname = 'm1' IS FALSE`.
        _ if cursor.eat("is") => Some(Use::Compared),
        _ if is_of_path && is_negated => Some(Use::Compared),
        _ if is_of_path && form == Form::Name => {
            Some(if filters.iter().all(Filter::is_idle) { Use::Path } else { Use::Compared })
        }
        _ if !filters.is_empty() => Some(Use::Filters(filters)),
        _ if is_of_path => Some(Use::Path),
        _ => (!is_join).then_some(Use::Compared),
    }
}
