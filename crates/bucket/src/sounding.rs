//! Measuring the link before blind bytes are sent over it.
//!
//! We cannot see a transfer move, so one that is slow looks like one that is lost. A copy or a trial of the same size
//! cures a loss, but on a narrow link those bytes store nothing and slow all the rest, which brings more of them.
//! So we first *sound* the link, with trials that grow fourfold until one is late. That takes about a second of
//! the link at most, however narrow it is.

use std::time::Duration;

use crate::{Bucket, LONGEST_WAIT, Likeness, NARROWEST_LINK, flow::Sounding};

const STEPS: [usize; 5] = [4 << 10, 16 << 10, 64 << 10, 256 << 10, 1 << 20];
/// A step is late if its bytes add more than this to the bucket's latency.
const LATE: Duration = Duration::from_millis(250);

impl Bucket {
    /// Sounds the link for as long as a large transfer is waiting.
    pub async fn keep_sounding(&self) {
        loop {
            self.host.sleep(LATE).await;
            if let Some(transfer) = self.oldest_large_transfer(2 * LATE) {
                self.sound(&transfer).await;
            }
        }
    }

    /// `None` if even a request without a body fails, which says nothing of the link.
    pub(crate) async fn sound(&self, like: &Likeness) -> Option<Sounding> {
        let _one_at_a_time = self.sounding.lock().await;
        let last = self.scheduler.state().timing.sounding(like.verb, self.host.now());
        if last.is_some_and(|last| self.host.now() - last.at < LONGEST_WAIT) {
            return last;
        }
        let note = |pace, is_narrow| {
            let sounding = Sounding { pace, at: self.host.now(), is_narrow };
            self.scheduler.state().timing.note_sounding(like.verb, sounding);
            sounding
        };
        let latency = self.send_trial(&like.small(), LONGEST_WAIT / 2).await?;
        // Copies wait for the result.
        let mut pace = last.unwrap_or_else(|| note(Some(1.0 / NARROWEST_LINK), false)).pace;
        let mut took = latency;
        for bytes in STEPS.into_iter().filter(|&bytes| bytes <= like.bytes) {
            // No link takes this long over four times as much.
            let limit = 8 * took + 4 * LATE;
            let step = like.of_size(bytes);
            // Any one request can be lost, whatever its size.
            let time = match self.send_trial(&step, limit).await {
                None => self.send_trial(&step, limit).await,
                time => time,
            };
            let Some(time) = time else { return Some(note(None, false)) };
            (took, pace) = (time, Some(time.saturating_sub(latency).as_secs_f64() / bytes as f64));
            if took > latency + LATE {
                break;
            }
        }
        Some(note(pace, took > latency + LATE))
    }
}
