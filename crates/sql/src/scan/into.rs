//! `SELECT ... INTO t`, which is an older way to write `CREATE TABLE t AS SELECT ...`.

use super::{cursor::Cursor, keyword::Keyword, lexer::Kind};

/// The statement in its newer form. `None` if it is no SELECT INTO.
pub fn as_definition(Cursor { text, rest: tokens }: Cursor) -> Option<String> {
    use Keyword::{Insert, Merge, Select, With};
    matches!(tokens[0].kind, Kind::Word(Select | With)).then_some(())?;
    let mut depth = 0_isize;
    let at = tokens.iter().position(|token| {
        depth += isize::from(token.kind == Kind::Open) - isize::from(token.kind == Kind::Close);
        depth == 0 && token.text(text).eq_ignore_ascii_case("into")
    })?;
    if matches!(tokens[at - 1].kind, Kind::Dot | Kind::Word(Insert | Merge | Keyword::As)) {
        return None;
    }
    let mut cursor = Cursor::new(text, &tokens[at + 1..]);
    let kinds = ["temp", "temporary", "local temp", "local temporary", "unlogged"];
    let kind = kinds.into_iter().find(|kind| !{ cursor }.eat(&format!("{kind} from")) && cursor.eat(kind));
    cursor.eat("table");
    let start = cursor.rest.first()?.start;
    while cursor.name().ok().map(|_| cursor.eat_kind(Kind::Dot))? {}
    let end = tokens[tokens.len() - cursor.rest.len() - 1].end;
    let (before, after) = (&text[tokens[0].start..tokens[at].start], &text[end..tokens.last()?.end]);
    Some(format!("CREATE {} TABLE {} AS {before} {after}", kind.unwrap_or_default(), &text[start..end]))
}
