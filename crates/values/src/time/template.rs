//! The templates of `to_char`, `to_date` and `to_timestamp`, such as `YYYY-MM-DD HH24:MI`.

use account::Metered;

use super::{
    Civil, DAY, FIRST_DAY, HOUR, Interval, MINUTE, SECOND, Zone,
    calendar::{MONTHS, WEEKDAYS, iso_week, monday, weekday},
    output,
};
use crate::{Result, SqlError};

/// All of PostgreSQL's patterns, even those that we refuse, so that none is taken for plain text.
/// Where one starts another, the longer comes first.
const PATTERNS: &str = "A.D. A.M. AD AM B.C. BC CC DAY DDD DD DY D FF1 FF2 FF3 FF4 FF5 FF6 FX HH24 HH12 HH IDDD \
    ID IW IYYY IYY IY I J MI MM MONTH MON MS OF P.M. PM Q RM SSSSS SSSS SS TZH TZM TZ US WW W Y,YYY YYYY YYY YY Y";

static NAMES: account::Lazy<Vec<&str>> = account::Lazy::new(|| PATTERNS.split(' ').collect());
/// Each is looked for among all the patterns.
const STEPS_PER_PIECE: usize = 50;

pub(super) enum Piece<'a> {
    Text(char),
    Quoted(char),
    /// `FM` turns the padding off. A name is written in the case of the spelling.
    Pattern {
        name: &'static str,
        spelling: &'a str,
        padded: bool,
        /// `TH` or `th`, if one follows.
        ordinal: Option<&'static str>,
    },
}

pub(super) fn refusal(what: &str) -> SqlError {
    SqlError::unsupported(
        format_args!("\"{what}\" in a date template"),
        "Use patterns such as YYYY, MM, Mon, DD, HH24, MI and SS.",
    )
}

pub(super) fn pieces(template: &str) -> Result<Vec<Piece<'_>>> {
    let mut pieces = Vec::new();
    let mut rest = template;
    while !rest.is_empty() {
        account::spend(STEPS_PER_PIECE)?;
        let prefix =
            ["FM", "fm", "TM", "tm"].into_iter().find(|prefix| rest.starts_with(prefix)).unwrap_or("");
        rest = &rest[prefix.len()..];
        let first = rest.bytes().next().map(|letter| letter.to_ascii_uppercase());
        let found = NAMES.iter().filter(|name| name.bytes().next() == first).find_map(|&name| {
            let spelling = rest.get(..name.len()).filter(|spelling| spelling.eq_ignore_ascii_case(name))?;
            let is_lower = || !spelling.contains(char::is_uppercase) && !matches!(name, "OF" | "TZH" | "TZM");
            (spelling == name || is_lower() || matches!(spelling, "Day" | "Dy" | "Month" | "Mon"))
                .then_some((name, spelling))
        });
        if let Some((name, spelling)) = found {
            rest = &rest[name.len()..];
            // Names are never translated, so TM only does for them what FM does.
            let is_name = matches!(name, "MONTH" | "MON" | "DAY" | "DY");
            if prefix.eq_ignore_ascii_case("TM") && !is_name || rest.starts_with("SP") {
                return Err(refusal(template));
            }
            let ordinal = ["TH", "th"].into_iter().find(|suffix| rest.starts_with(suffix));
            rest = &rest[ordinal.map_or(0, str::len)..];
            pieces.push(Piece::Pattern { name, spelling, padded: prefix.is_empty(), ordinal });
        } else if let Some(quoted) = rest.strip_prefix('"') {
            let (text, after) = quoted.split_once('"').unwrap_or((quoted, ""));
            pieces.extend(text.chars().metered().map(Piece::Quoted));
            rest = after;
        } else {
            let mut chars = rest.chars();
            pieces.extend(chars.next().map(Piece::Text));
            rest = chars.as_str();
        }
    }
    if template.contains('\\') { Err(refusal("\\")) } else { Ok(pieces) }
}

pub fn format(template: &str, instant: i64, zone: &Zone) -> Result<String> {
    let local = zone.to_local(instant);
    let (days, time) = (local.div_euclid(DAY), local.rem_euclid(DAY));
    let civil = Civil::from_days(days);
    let of_era = |year: i64| if year > 0 { year } else { 1 - year };
    let (month, day) = (MONTHS[civil.month as usize - 1], WEEKDAYS[weekday(days) as usize]);
    let mut out = String::new();
    for piece in pieces(template)?.into_iter().metered() {
        let (name, spelling, padded, ordinal) = match piece {
            Piece::Text(text) | Piece::Quoted(text) => {
                out.push(text);
                continue;
            }
            Piece::Pattern { name, spelling, padded, ordinal } => (name, spelling, padded, ordinal),
        };
        let number = |number: i64, width: usize| {
            let suffix = match (number % 10, number % 100 / 10) {
                (last @ 1..=3, ..=0 | 2..) => ["st", "nd", "rd"][last as usize - 1],
                _ => "th",
            };
            let suffix = ordinal.map_or(String::new(), |case| {
                if case == "TH" { suffix.to_uppercase() } else { suffix.into() }
            });
            format!("{number:00$}{suffix}", if padded { width } else { 0 })
        };
        let word = |word: &str, width: usize| {
            let word = format!("{word:0$}", if padded { width } else { 0 });
            match spelling {
                _ if spelling == name => word.to_ascii_uppercase(),
                _ if spelling.starts_with(char::is_lowercase) => word.to_ascii_lowercase(),
                _ => word,
            }
        };
        out += &match name {
            "YYYY" => number(of_era(civil.year), 4),
            "YYY" | "YY" | "Y" => number(of_era(civil.year) % 10i64.pow(name.len() as u32), name.len()),
            "IYYY" => number(of_era(iso_week(days).0), 4),
            "IYY" | "IY" | "I" => number(of_era(iso_week(days).0) % 10i64.pow(name.len() as u32), name.len()),
            "CC" if civil.year > 0 => number((civil.year + 99) / 100, 2),
            "J" => number(days - FIRST_DAY, 0),
            "A.D." | "B.C." => word(if civil.year > 0 { "A.D." } else { "B.C." }, 0),
            "AD" | "BC" => word(if civil.year > 0 { "AD" } else { "BC" }, 0),
            "Q" => number((civil.month + 2) / 3, 1),
            "MM" => number(civil.month, 2),
            "MONTH" => word(month, 9),
            "MON" => word(&month[..3], 0),
            "IW" => number(iso_week(days).1, 2),
            "WW" => number((civil.day_of_year() + 6) / 7, 2),
            "W" => number((civil.day + 6) / 7, 1),
            "DDD" => number(civil.day_of_year(), 3),
            "DD" => number(civil.day, 2),
            "D" => number(weekday(days) + 1, 1),
            "ID" => number(days - monday(days) + 1, 1),
            "DAY" => word(day, 9),
            "DY" => word(&day[..3], 0),
            "HH24" => number(time / HOUR, 2),
            "HH12" | "HH" => number((time / HOUR + 11) % 12 + 1, 2),
            "AM" | "PM" => word(if time < 12 * HOUR { "AM" } else { "PM" }, 0),
            "A.M." | "P.M." => word(if time < 12 * HOUR { "A.M." } else { "P.M." }, 0),
            "SSSS" | "SSSSS" => number(time / SECOND, 0),
            "MI" => number(time % HOUR / MINUTE, 2),
            "SS" => number(time % MINUTE / SECOND, 2),
            _ if ordinal.is_some() => return Err(refusal(spelling)),
            "MS" => format!("{:03}", time % SECOND / 1000),
            "US" => format!("{:06}", time % SECOND),
            _ if let Some(&[digits]) = name.as_bytes().strip_prefix(b"FF") => {
                format!("{:06}", time % SECOND)[..usize::from(digits - b'0')].into()
            }
            "TZH" => {
                format!("{}{:02}", if local < instant { '-' } else { '+' }, (local - instant).abs() / HOUR)
            }
            "TZM" => format!("{:02}", (local - instant).abs() % HOUR / MINUTE),
            "OF" if padded => output::offset((local - instant) / MINUTE * MINUTE),
            _ => return Err(refusal(spelling)),
        };
    }
    Ok(out)
}

/// The patterns that mean something for a length of time.
pub fn format_interval(template: &str, Interval { months, days, micros }: Interval) -> Result<String> {
    let mut out = String::new();
    for piece in pieces(template)?.into_iter().metered() {
        let (name, spelling, padded) = match piece {
            Piece::Text(text) | Piece::Quoted(text) => {
                out.push(text);
                continue;
            }
            Piece::Pattern { ordinal: Some(suffix), .. } => return Err(refusal(suffix)),
            Piece::Pattern { name, spelling, padded, ordinal: None } => (name, spelling, padded),
        };
        let (number, width) = match name {
            "YYYY" => (i64::from(months / 12), 4),
            "MM" => (i64::from(months % 12), 2),
            "DD" => (i64::from(days), 2),
            "HH24" => (micros / HOUR, 2),
            "MI" => (micros % HOUR / MINUTE, 2),
            "SS" => (micros % MINUTE / SECOND, 2),
            "MS" if padded => (micros % SECOND / 1000, 3),
            "US" if padded => (micros % SECOND, 6),
            _ => return Err(refusal(spelling)),
        };
        // A sign takes the place of a digit only in these.
        let width = width + usize::from(number < 0 && !matches!(name, "DD" | "MS" | "US"));
        out += &format!("{number:00$}", if padded { width } else { 0 });
    }
    Ok(out)
}
