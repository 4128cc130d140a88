//! The comments that divide a migration from its undoing: each tool's own, and those that only look like one.

/// Words that may stand beside Up or Down in a heading.
const FILLERS: [&str; 12] = [
    "begin",
    "start",
    "to",
    "goose",
    "migrate",
    "micrate",
    "migration",
    "migrations",
    "name",
    "script",
    "section",
    "sql",
];
const UP: [&str; 4] = ["up", "ups", "upgrade", "forward"];
const DOWN: [&str; 9] =
    ["down", "downs", "downgrade", "rollback", "undo", "revert", "backward", "backwards", "reverse"];
/// How a word begins that is meant for a tool.
const SIGNS: [&str; 5] = ["+goose", "+migrate", "+micrate", "migrate:", "//@"];
/// What else may follow `+goose` or its like.
const ANNOTATIONS: [&str; 4] = ["statementbegin", "statementend", "no", "envsub"];
/// What a heading may be drawn with.
const RULES: [char; 6] = ['-', '=', '*', '#', ' ', '\t'];

#[derive(Clone, Copy, PartialEq)]
pub enum Half {
    Up,
    Down,
}

/// A file is in the form of the first of these that has a marker in it. The last two's can also be prose.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tool {
    Goose,
    SqlMigrate,
    Micrate,
    Dbmate,
    Play,
    Tern,
    MyBatis,
    NodePgMigrate,
    Bare,
}

impl Tool {
    pub fn marks_up(self) -> bool {
        !matches!(self, Self::Tern | Self::MyBatis)
    }
}

#[derive(Clone, Copy)]
pub struct Marker {
    pub half: Half,
    /// Unless it only looks like one.
    pub tool: Option<Tool>,
    /// It is meant for some tool, and cannot be prose.
    pub is_signed: bool,
    /// It goes on to say something, as in `-- Down: drop it again`.
    pub has_title: bool,
    /// It only has such a word, as `-- Undo changes` and `-- Round down` do.
    pub is_faint: bool,
}

impl Marker {
    /// From a comment's text, in lower case and without its delimiters.
    pub fn of(comment: &str, follows_statements: bool) -> Option<Self> {
        let marker = |(tool, half)| Self {
            half,
            tool: Some(tool),
            is_signed: tool < Tool::NodePgMigrate,
            has_title: tool == Tool::NodePgMigrate && words(comment).count() > 2,
            is_faint: false,
        };
        exact(comment, follows_statements).map(marker).or_else(|| lookalike(comment))
    }
}

fn exact(comment: &str, follows_statements: bool) -> Option<(Tool, Half)> {
    let half =
        |word| [("up", Half::Up), ("down", Half::Down)].into_iter().find(|it| it.0 == word).map(|it| it.1);
    let heading = comment.trim_matches(RULES);
    Some(match Vec::from_iter(heading.split_whitespace())[..] {
        ["+goose", word] => (Tool::Goose, half(word)?),
        ["+migrate", word] | ["+migrate", word, "notransaction"] => (Tool::SqlMigrate, half(word)?),
        ["+micrate", word] => (Tool::Micrate, half(word)?),
        [word, ref options @ ..]
            if word.starts_with("migrate:") && options.iter().all(|it| it.contains(':')) =>
        {
            (Tool::Dbmate, half(word.strip_prefix("migrate:")?)?)
        }
        ["!ups"] => (Tool::Play, Half::Up),
        ["!downs"] => (Tool::Play, Half::Down),
        ["create", "above", "/", "drop", "below"] => (Tool::Tern, Half::Down),
        ["//@undo"] | ["//", "@undo"] => (Tool::MyBatis, Half::Down),
        // A sentence that begins so is more likely prose than a marker.
        [word, "migration" | "migrations", next, ..]
            if next.starts_with(char::is_alphabetic) && (word == "down" || follows_statements) =>
        {
            return None;
        }
        [word, next, ..] if next.starts_with("migration") => (Tool::NodePgMigrate, half(word)?),
        ["rollback" | "rollback:"] => (Tool::Bare, Half::Down),
        [word] => (Tool::Bare, half(word.trim_end_matches(':'))?),
        _ => return None,
    })
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty())
}

/// Whether it speaks to a tool, in words that may begin an undoing. Play finds its marker anywhere in a line.
fn is_garbled(heading: &str) -> bool {
    match Vec::from_iter(heading.split_whitespace())[..] {
        ["+goose" | "+migrate" | "+micrate", word, ..] => !ANNOTATIONS.contains(&word),
        [word, ..]
            if SIGNS.iter().any(|sign| word.strip_prefix(sign).is_some_and(|rest| !rest.is_empty())) =>
        {
            true
        }
        [word] if word.starts_with('!') && word.ends_with('s') => true,
        _ => ["!downs", "create above", "/ drop below"].iter().any(|part| heading.contains(part)),
    }
}

/// Whether a word is that one, even with two neighbouring letters swapped.
fn is_typed_for(word: &str, meant: &str) -> bool {
    let swapped = |at| {
        let mut letters = meant.as_bytes().to_vec();
        letters.swap(at - 1, at);
        letters
    };
    word == meant || (1..meant.len()).any(|at| swapped(at) == word.as_bytes())
}

fn lookalike(comment: &str) -> Option<Marker> {
    let heading = &*comment
        .trim_matches(RULES)
        .trim()
        .replace("roll back", "rollback")
        .replace("roll-back", "rollback");
    let half = |word| {
        UP.contains(&word)
            .then_some(Half::Up)
            .or(DOWN.iter().any(|it| is_typed_for(word, it)).then_some(Half::Down))
    };
    let is_signed =
        heading.starts_with(['+', '!', '@']) || ["migrate:", "//"].iter().any(|it| heading.starts_with(it));
    let signed = words(heading).take(2).find_map(half).filter(|_| is_signed);
    if let Some(half) = signed.or(is_garbled(heading).then_some(Half::Down)) {
        return Some(Marker { half, tool: None, is_signed, has_title: false, is_faint: false });
    }
    let says_only = |text| {
        let mut halves = words(text).filter(|word| !FILLERS.contains(word)).map(half);
        halves.next().flatten().filter(|first| halves.all(|other| other == Some(*first)))
    };
    // That is a statement which has been commented out.
    if heading == "rollback;" {
        return None;
    }
    let whole = says_only(heading);
    let before_title = || {
        let ends = [":", "(", " - ", " -- ", " \u{2013} ", " \u{2014} "]
            .into_iter()
            .filter_map(|it| heading.find(it));
        says_only(&heading[..ends.min()?])
    };
    let (clear, first_words) = (whole.or_else(before_title), Vec::from_iter(words(heading).take(2)));
    let faint = words(heading).filter_map(half).find(|it| *it == Half::Down);
    let is_faint = clear.is_none() && !matches!(first_words[..], ["down", "migration" | "migrations"]);
    Some(Marker {
        half: clear.or(faint)?,
        tool: None,
        is_signed: false,
        has_title: whole.is_none() || heading.starts_with("to "),
        is_faint,
    })
}
