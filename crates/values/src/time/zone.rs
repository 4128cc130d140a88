//! Time zones, from the database bundled with the binary so that all nodes agree.

use std::sync::Arc;

use jiff::{Timestamp, tz::TimeZone};

use super::{
    DAY, HOUR, MINUTE, SECOND, UNIX_EPOCH, calendar::DAYS_IN_CYCLE, check_timestamp, is_finite,
    scanner::Scanner,
};
use crate::{Result, SqlError, fail};

/// Cheap to clone. The default is UTC.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Zone(Option<Arc<(String, Rules)>>);

#[derive(Debug, PartialEq)]
enum Rules {
    /// Microseconds east of Greenwich, as all offsets here are.
    Fixed(i64),
    Region(TimeZone),
}

/// Common abbreviations, in hours east. They win over regions of the same name, such as CET.
const ABBREVIATIONS: [(&str, i64); 26] = [
    ("z", 0),
    ("zulu", 0),
    ("ut", 0),
    ("utc", 0),
    ("gmt", 0),
    ("wet", 0),
    ("bst", 1),
    ("cet", 1),
    ("met", 1),
    ("cest", 2),
    ("eet", 2),
    ("eest", 3),
    ("jst", 9),
    ("aest", 10),
    ("aedt", 11),
    ("edt", -4),
    ("est", -5),
    ("cdt", -5),
    ("cst", -6),
    ("mdt", -6),
    ("mst", -7),
    ("pdt", -7),
    ("pst", -8),
    ("akdt", -8),
    ("akst", -9),
    ("hst", -10),
];

impl Zone {
    pub const UTC: Self = Self(None);

    /// Reads the `TimeZone` setting: a region, hours east of Greenwich, or a POSIX offset.
    pub fn named(name: &str) -> Result<Self> {
        if name.is_empty() || name.eq_ignore_ascii_case("utc") {
            return Ok(Self::UTC);
        }
        if let Some(hours) = name.parse::<f64>().ok().filter(|hours| hours.abs() < 24.0) {
            return Ok(Self::fixed((hours * 60.0) as i64 * MINUTE));
        }
        match Self::region(name).or_else(|| Self::posix(name)) {
            Some(zone) => Ok(zone),
            // It may be one of POSIX's longer forms, which have rules for summer time.
            None if name.contains(|c: char| c.is_ascii_digit()) || is_variant(name) => Err(refusal(name)),
            None => fail!(INVALID_PARAMETER, "invalid value for parameter \"TimeZone\": \"{name}\""),
        }
    }

    /// Reads the zone in a timestamp or after `AT TIME ZONE`.
    pub(crate) fn mentioned(name: &str) -> Result<Self> {
        let abbreviation = ABBREVIATIONS.iter().find(|(known, _)| known.eq_ignore_ascii_case(name));
        let abbreviated = abbreviation.map(|(_, hours)| Self::fixed(hours * HOUR));
        match abbreviated.or_else(|| Self::region(name)).or_else(|| Self::posix(name)) {
            Some(zone) => Ok(zone),
            None if name.contains('/') && !is_variant(name) => {
                fail!(INVALID_PARAMETER, "time zone \"{name}\" not recognized")
            }
            None => Err(refusal(name)),
        }
    }

    fn fixed(offset: i64) -> Self {
        let [east, west] = [offset, -offset].map(super::output::offset);
        Self(Some(Arc::new((format!("<{east}>{west}"), Rules::Fixed(offset)))))
    }

    fn region(name: &str) -> Option<Self> {
        let rules = TimeZone::get(name).ok()?;
        Some(Self(Some(Arc::new((rules.iana_name()?.into(), Rules::Region(rules))))))
    }

    /// `GMT+05:30`, `<+03>-03` or `+2`. POSIX counts westwards.
    fn posix(name: &str) -> Option<Self> {
        let mut scanner = Scanner::new(name.split_once('>').map_or(name, |(_, rest)| rest));
        scanner.word();
        let sign = scanner.sign().unwrap_or(1);
        let hours = scanner.number().filter(|&hours| hours < 24)?;
        let minutes = if scanner.eat(":") { scanner.number().filter(|&minutes| minutes < 60)? } else { 0 };
        let rules = Rules::Fixed(-sign * (hours * HOUR + minutes * MINUTE));
        scanner.is_done().then(|| Self(Some(Arc::new((name.to_ascii_uppercase(), rules)))))
    }

    /// As `SHOW TimeZone` gives it.
    pub fn name(&self) -> &str {
        self.0.as_ref().map_or("UTC", |zone| &zone.0)
    }

    /// Whether all its days have 24 hours, for certain.
    pub fn is_fixed(&self) -> bool {
        match self.0.as_deref() {
            Some((_, Rules::Region(rules))) => rules.following(Timestamp::MIN).next().is_none(),
            _ => true,
        }
    }

    /// Each region's name, and at this time since 1970 its abbreviation, its offset, and whether that is for summer.
    pub fn regions(micros: i64) -> impl Iterator<Item = (String, String, crate::Interval, bool)> {
        let time = Timestamp::from_microsecond(micros).unwrap_or_default();
        jiff::tz::db().available().filter(|name| !is_variant(name.as_str())).filter_map(move |name| {
            account::charge(100);
            let rules = TimeZone::get(name.as_str()).ok()?;
            let now = rules.to_offset_info(time);
            let offset =
                crate::Interval { months: 0, days: 0, micros: i64::from(now.offset().seconds()) * SECOND };
            Some((name.to_string(), now.abbreviation().into(), offset, now.dst().is_dst()))
        })
    }

    pub(crate) fn offset_at(&self, instant: i64) -> i64 {
        match self.0.as_deref() {
            None => 0,
            Some((_, Rules::Fixed(offset))) => *offset,
            Some((_, Rules::Region(rules))) => {
                // The library ends at the year 9999. Late rules repeat with the calendar, and early ones never change.
                const CYCLE: i64 = DAYS_IN_CYCLE * DAY;
                let instant = if instant > CYCLE { CYCLE + instant % CYCLE } else { instant.max(-CYCLE) };
                let instant = Timestamp::from_second((instant - UNIX_EPOCH).div_euclid(SECOND))
                    .expect("it was brought within range");
                i64::from(rules.to_offset(instant).seconds()) * SECOND
            }
        }
    }

    /// The offset for a reading of the local clock. One that is skipped takes the offset from before the
    /// change, and one that happens twice takes the offset from after.
    pub(crate) fn offset_for(&self, local: i64) -> i64 {
        let after = self.offset_at(local.saturating_add(DAY));
        if self.offset_at(local.saturating_sub(after)) == after {
            after
        } else {
            self.offset_at(local.saturating_sub(DAY))
        }
    }

    pub(crate) fn to_local(&self, instant: i64) -> i64 {
        if is_finite(instant) { instant + self.offset_at(instant) } else { instant }
    }

    pub(crate) fn to_instant(&self, local: i64) -> Result<i64> {
        if is_finite(local) {
            check_timestamp(i128::from(local) - i128::from(self.offset_for(local)))
        } else {
            Ok(local)
        }
    }
}

/// Some systems have two more copies of every region, under these prefixes.
fn is_variant(name: &str) -> bool {
    name.starts_with("posix/") || name.starts_with("right/")
}

fn refusal(name: &str) -> SqlError {
    SqlError::unsupported(format_args!("time zone \"{name}\""), "Name a region, such as Europe/Paris.")
}
