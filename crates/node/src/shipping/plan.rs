//! How long a shipper's next window is, and in how many slices it is fetched.
//!
//! The primary keeps its past by database, in stretches of minutes, and every window visits each database that has changed since.
//! So a shipper that is far behind must ask for long windows, or the owners would read the same stretches for each few seconds.
//! A long window does not fit in memory. It is fetched and stored in slices of the groups, several at once and through any nodes.

use std::time::Duration;

use crate::rpc::shipping::has_format_15;

/// Month-end fills them in about a minute and a half.
const MOST_SLICES: u16 = 128;
/// From one window to the next. The rate of a quiet time says little about the time after it.
const GROWTH: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Plan {
    pub span: Duration,
    /// With one, the window ends where an owner cuts it short. With more, it lasts its whole span, which ends before the present.
    pub slices: u16,
}

/// What a window has come to.
pub struct Outcome {
    pub length: Duration,
    pub bytes: usize,
    /// From its end to the present.
    pub behind: Duration,
}

impl Plan {
    pub const USUAL: Self = Self { span: Duration::from_secs(2), slices: 1 };

    pub fn next(self, Outcome { length, bytes, behind }: Outcome, slice_bytes: usize) -> Self {
        if behind.is_zero() {
            return Self::USUAL;
        }
        let (length, most_slices) =
            (length.max(host::POLL_EVERY), if has_format_15() { MOST_SLICES } else { 1 });
        let time_of_slice = length.mul_f64(slice_bytes as f64 / bytes.max(1) as f64);
        let span =
            length.saturating_mul(GROWTH).min(behind).min(time_of_slice.saturating_mul(most_slices.into()));
        match (span.div_duration_f64(time_of_slice).ceil() as u16).min(most_slices) {
            // Slices end at a present that has passed by the time they are stored, so they would never get closer than this.
            slices @ 2.. if behind > Self::USUAL.span => Self { span, slices },
            // What the other owners send beyond the end of a window that one has cut short is wasted.
            _ if length < self.span => Self { span: length.max(self.span / GROWTH), slices: 1 },
            _ if behind <= Self::USUAL.span => Self::USUAL,
            _ => Self { span: length.saturating_mul(GROWTH).min(behind + Self::USUAL.span), slices: 1 },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ten_minutes_of_month_end_take_a_dozen_windows_in_slices_that_fit() {
        let (slice_bytes, bytes_a_second) = (8 << 20, 11e6);
        let (mut plan, mut behind, mut windows) = (Plan::USUAL, Duration::from_secs(600), 0);
        while !behind.is_zero() {
            assert!(plan.slices == 1 || plan.span <= behind, "{plan:?} ends in the future");
            let length = plan.span.min(behind);
            let bytes = (length.as_secs_f64() * bytes_a_second) as usize;
            assert!(plan == Plan::USUAL || bytes / usize::from(plan.slices) <= slice_bytes + 100, "{plan:?}");
            (behind, windows) = (behind - length, windows + 1);
            plan = plan.next(Outcome { length, bytes, behind }, slice_bytes);
        }
        assert!(windows <= 12 && plan == Plan::USUAL, "{windows}");
    }

    #[test]
    fn the_last_second_is_not_sliced() {
        let second = Duration::from_secs(1);
        let plan = Plan { span: second, slices: 2 };
        let next = plan.next(Outcome { length: second, bytes: 11 << 20, behind: second }, 8 << 20);
        assert_eq!(next, Plan::USUAL);
    }
}
