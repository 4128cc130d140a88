//! The templates of `to_char`, `to_date` and `to_timestamp`, such as `YYYY-MM-DD HH24:MI`.

use account::Metered;

use super::{
    Civil, DAY, HOUR, MINUTE, SECOND, Zone,
    calendar::{MONTHS, WEEKDAYS, iso_week, monday, weekday},
    input::time_of_day,
    output,
    scanner::Scanner,
};
use crate::{Result, SqlError, fail};

/// All of PostgreSQL's patterns, even those that we refuse, so that none is taken for plain text.
/// Where one starts another, the longer comes first.
const PATTERNS: &str = "A.D. A.M. AD AM B.C. BC CC DAY DDD DD DY D FF1 FF2 FF3 FF4 FF5 FF6 FX HH24 HH12 HH IDDD \
    ID IW IYYY IYY IY I J MI MM MONTH MON MS OF P.M. PM Q RM SSSSS SSSS SS TZH TZM TZ US WW W Y,YYY YYYY YYY YY Y";

/// Each is looked for among all the patterns.
const STEPS_PER_PIECE: usize = 50;

enum Piece<'a> {
    Text(char),
    /// `FM` turns the padding off. A name is written in the case of the spelling.
    Pattern {
        name: &'static str,
        spelling: &'a str,
        padded: bool,
    },
}

fn refusal(what: &str) -> SqlError {
    SqlError::unsupported(
        format_args!("\"{what}\" in a date template"),
        "Use patterns such as YYYY, MM, Mon, DD, HH24, MI and SS.",
    )
}

fn pieces(template: &str) -> Result<Vec<Piece<'_>>> {
    let mut pieces = Vec::new();
    let mut rest = template;
    while !rest.is_empty() {
        account::spend(STEPS_PER_PIECE)?;
        let prefix =
            ["FM", "fm", "TM", "tm"].into_iter().find(|prefix| rest.starts_with(prefix)).unwrap_or("");
        rest = &rest[prefix.len()..];
        let found = PATTERNS.split(' ').find_map(|name| {
            let spelling = rest.get(..name.len())?;
            let lower = spelling == name.to_ascii_lowercase() && !matches!(name, "OF" | "TZH" | "TZM");
            (spelling == name
                || lower
                || matches!(spelling, "Day" | "Dy" | "Month" | "Mon") && spelling.eq_ignore_ascii_case(name))
            .then_some((name, spelling))
        });
        if let Some((name, spelling)) = found {
            rest = &rest[name.len()..];
            if prefix.eq_ignore_ascii_case("TM")
                || ["TH", "th", "SP"].iter().any(|suffix| rest.starts_with(suffix))
            {
                return Err(refusal(template));
            }
            pieces.push(Piece::Pattern { name, spelling, padded: prefix.is_empty() });
        } else if let Some(quoted) = rest.strip_prefix('"') {
            let (text, after) = quoted.split_once('"').unwrap_or((quoted, ""));
            pieces.extend(text.chars().metered().map(Piece::Text));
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
        let (name, spelling, padded) = match piece {
            Piece::Text(text) => {
                out.push(text);
                continue;
            }
            Piece::Pattern { name, spelling, padded } => (name, spelling, padded),
        };
        let number = |number: i64, width: usize| format!("{number:00$}", if padded { width } else { 0 });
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
            "MI" => number(time % HOUR / MINUTE, 2),
            "SS" => number(time % MINUTE / SECOND, 2),
            "MS" => format!("{:03}", time % SECOND / 1000),
            "US" => format!("{:06}", time % SECOND),
            "OF" if padded => output::offset((local - instant) / MINUTE * MINUTE),
            _ => return Err(refusal(spelling)),
        };
    }
    Ok(out)
}

/// The day and time of day in text that follows its template closely. PostgreSQL has many rules for
/// text that does not, and that we refuse.
pub fn parse(template: &str, text: &str) -> Result<(i64, i64)> {
    const FIELDS: [&str; 6] = ["YYYY", "MM", "DD", "HH24", "MI", "SS"];
    let loose = || {
        SqlError::unsupported(
            format_args!("reading \"{text}\" as \"{template}\""),
            "Make the text match the template exactly.",
        )
    };
    let mut scanner = Scanner::new(text);
    let mut fields = [None; 6];
    for piece in pieces(template)?.into_iter().metered() {
        let (name, value) = match piece {
            Piece::Text(expected)
                if scanner.eat(expected.encode_utf8(&mut [0; 4])) && !expected.is_ascii_digit() =>
            {
                continue;
            }
            Piece::Pattern { name: "MON", .. } => (
                "MM",
                MONTHS.iter().zip(1..).find(|(month, _)| scanner.eat(&month[..3])).map(|(_, month)| month),
            ),
            Piece::Pattern { name, padded: true, .. } => {
                let digits = scanner.rest.get(..if name == "YYYY" { 4 } else { 2 }).ok_or_else(loose)?;
                scanner.eat(digits);
                (name, digits.parse().ok().filter(|_| digits.bytes().all(|byte| byte.is_ascii_digit())))
            }
            _ => return Err(loose()),
        };
        let at = FIELDS.iter().position(|&field| field == name).ok_or_else(|| refusal(name))?;
        if fields[at].replace(value.filter(|&value| at > 2 || value > 0).ok_or_else(loose)?).is_some() {
            return Err(loose());
        }
    }
    let (true, [Some(year), month, day, hours, minutes, seconds]) = (scanner.is_done(), fields) else {
        return Err(loose());
    };
    let clock = [hours, minutes, seconds, None].map(Option::unwrap_or_default);
    match (Civil::checked(year, month.unwrap_or(1), day.unwrap_or(1)), time_of_day(clock, None)) {
        (Some(date), Some(time)) if clock[0] < 24 && clock[2] < 60 => Ok((date.to_days(), time)),
        _ => fail!(DATETIME_OVERFLOW, "date/time field value out of range: \"{text}\""),
    }
}
