//! The Gregorian calendar, carried back before its time.

pub const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub const WEEKDAYS: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];
/// The calendar repeats every 400 years, weekdays and all.
pub const DAYS_IN_CYCLE: i64 = 146_097;
const DAYS_BEFORE_MONTH: [i64; 12] = [0, 31, 59, 90, 120, 151, 181, 212, 243, 273, 304, 334];

/// A day as people write it, except that 1 BC is the year 0.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Civil {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

/// Days from 2000-01-01 to the start of the year.
fn year_start(year: i64) -> i64 {
    let leap_years_before =
        |year: i64| (year - 1).div_euclid(4) - (year - 1).div_euclid(100) + (year - 1).div_euclid(400);
    365 * (year - 2000) + leap_years_before(year) - leap_years_before(2000)
}

/// Zero for Sunday.
pub fn weekday(days: i64) -> i64 {
    (days + 6).rem_euclid(7)
}

/// The Monday that starts the day's week.
pub fn monday(days: i64) -> i64 {
    days - (weekday(days) + 6) % 7
}

/// The ISO 8601 year and week, which are those of the week's Thursday.
pub fn iso_week(days: i64) -> (i64, i64) {
    let thursday = Civil::from_days(monday(days) + 3);
    (thursday.year, (thursday.day_of_year() + 6) / 7)
}

/// A year as PostgreSQL reports it: there is no year zero, and 1 BC is -1.
pub fn signed_year(year: i64) -> i64 {
    if year > 0 { year } else { year - 1 }
}

impl Civil {
    /// None if there is no such day.
    pub fn checked(year: i64, month: i64, day: i64) -> Option<Self> {
        let civil = Self { year, month, day };
        let exists = i32::try_from(year).is_ok()
            && (1..=12).contains(&month)
            && (1..=civil.month_length()).contains(&day);
        exists.then_some(civil)
    }

    pub fn from_days(days: i64) -> Self {
        // From the first of March, each leap day comes last in its year, its four years and its cycle.
        let since = days - DAYS_BEFORE_MONTH[2] - 1;
        let (cycle, day) = (since.div_euclid(DAYS_IN_CYCLE), since.rem_euclid(DAYS_IN_CYCLE) as u32);
        let century = (day / 36_524).min(3);
        let day = day - century * 36_524;
        let (fours, day) = (day / 1461, day % 1461);
        let year = (day / 365).min(3);
        let day = day - year * 365;
        // Five months in a row have 153 days.
        let month = (5 * day + 2) / 153;
        Self {
            year: 2000 + 400 * cycle + i64::from(100 * century + 4 * fours + year + month / 10),
            month: ((month + 2) % 12 + 1).into(),
            day: (day - (153 * month + 2) / 5 + 1).into(),
        }
    }

    pub fn to_days(self) -> i64 {
        year_start(self.year) + self.day_of_year() - 1
    }

    pub fn day_of_year(self) -> i64 {
        let leap_day = if self.month > 2 { Self { month: 2, ..self }.month_length() - 28 } else { 0 };
        DAYS_BEFORE_MONTH[self.month as usize - 1] + leap_day + self.day
    }

    pub fn month_length(self) -> i64 {
        match self.month {
            2 => 28 + i64::from(self.year % 4 == 0 && (self.year % 100 != 0 || self.year % 400 == 0)),
            4 | 6 | 9 | 11 => 30,
            _ => 31,
        }
    }

    /// A day that the new month lacks becomes its last: 31 January and a month is 28 February.
    pub fn add_months(self, months: i64) -> Self {
        let total = self.year * 12 + self.month - 1 + months;
        let moved = Self { year: total.div_euclid(12), month: total.rem_euclid(12) + 1, ..self };
        Self { day: self.day.min(moved.month_length()), ..moved }
    }
}
