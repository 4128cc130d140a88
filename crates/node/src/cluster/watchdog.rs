//! How a node watches its own work, and tries the work that a peer complains of.
//!
//! A heartbeat shows that one small object can be written, and a ping that the node runs now and then. Neither says
//! anything of a log that takes seconds, or of uploads that all fail. So a node watches the requests that its work
//! depends on, and its own timers, and *complains* when they are slow. It cannot tell its own trouble from the
//! bucket's, so it draws no conclusion. Its observers try the same request, and say whether they do far better.

use std::{collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

use bucket::{Bucket, Likeness, Unanswered};
use futures::{
    StreamExt,
    future::join_all,
    stream::{self, FuturesUnordered},
};
use host::{Host, Instant, TICK};
use parking_lot::Mutex;
use protocol::{IncarnationId, Members, keys};

use super::judge::{SILENT_FOR, SLOW_FOR, SUSPECT_FOR};
use crate::{
    rpc::testimony::{Complaint, Symptom},
    shared::Context,
};

/// A request or a ping that takes longer is slow. At about this latency, a node's votes begin to miss their deadline.
pub const SLOW: Duration = Duration::from_millis(400);
/// A node limps if its timers are this late on average, until they are half as late. A payment waits for it about five times.
const LIMPING: Duration = Duration::from_millis(30);
/// One that limps is swamped if its threads get over this share of the time, which is twice what a bad quota leaves.
const SWAMPED: f32 = 0.2;
/// A slow request is followed up with at most this many trials, one [`SLOW`] apart.
const TRIALS: usize = 40;
/// An observer must be this many times faster, in this many trials, to confirm a complaint.
const MARGIN: u32 = 4;
/// A node shows that it has room for more work by sending this many trials at once. Over a third must be prompt.
const BURST: usize = 24;

#[derive(Default)]
struct State {
    complaints: BTreeMap<Symptom, Complaint>,
    limping_since: Option<Instant>,
    /// When the last prompt timer fired, if all since have been late.
    late_since: Option<Instant>,
    /// How late our timers have lately been.
    lateness: Duration,
    /// When the last timer fired, and the processor time that we had had by then.
    sampled: (Instant, Duration),
    /// The time that has lately passed between two timers, and what the average thread got of it.
    share: (Duration, Duration),
    /// When we last began to check whether we share a peer's cut from the bucket.
    suspected_at: Instant,
    /// When one of those trials last succeeded.
    reached_at: Instant,
    /// When we last began to check that our writes are prompt, and when the last check began that found them so.
    checked_at: (Instant, Instant),
}

pub struct Watchdog {
    host: Host,
    bucket: Bucket,
    me: IncarnationId,
    members: Arc<Members>,
    state: Mutex<State>,
}

impl Watchdog {
    pub fn new(cx: &Context) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            bucket: cx.bucket.clone(),
            me: cx.me,
            members: cx.members.clone(),
            state: Mutex::new(State {
                sampled: (cx.host.now(), cx.host.processor_time()),
                ..State::default()
            }),
        })
    }

    pub fn complaints(&self) -> Vec<Complaint> {
        self.state.lock().complaints.values().cloned().collect()
    }

    pub fn lateness(&self) -> Duration {
        self.state.lock().lateness
    }

    /// Whether our last timer may only have been lucky. A few such in a row would hide a limp, or seem to end it.
    pub fn may_have_been_lucky(&self) -> bool {
        let state = self.state.lock();
        state.late_since.is_none() && state.lateness > LIMPING / 2
    }

    /// Notes how late a timer has fired.
    pub fn note_lateness(&self, late_by: Duration) {
        let (now, used, mut state) = (self.host.now(), self.host.processor_time(), self.state.lock());
        let smooth = |mean: Duration, sample: Duration| (mean * 7 + sample) / 8;
        let (last, used_before) = std::mem::replace(&mut state.sampled, (now, used));
        let got = used.saturating_sub(used_before) / self.host.threads() as u32;
        let was_late_since = state.late_since.filter(|_| late_by > LIMPING);
        state.late_since =
            was_late_since.or((late_by > LIMPING).then(|| last.max(Instant(now.0.saturating_sub(SLOW)))));
        // What we got before we began to limp says nothing of why we do.
        state.share = match state.late_since.or(state.limping_since) {
            Some(_) => (smooth(state.share.0, now - last), smooth(state.share.1, got)),
            None => Default::default(),
        };
        let is_at_work = state.share.1 > state.share.0.mul_f32(SWAMPED);
        let lateness = smooth(state.lateness, late_by.min(SLOW));
        // The less we run, the fewer timers fire, and the longer their average takes to rise.
        let limps = lateness > LIMPING || was_late_since.is_some_and(|since| now - since >= SUSPECT_FOR);
        let since = state.limping_since.filter(|_| limps || lateness > LIMPING / 2).or(limps.then_some(now));
        (state.lateness, state.limping_since) = (lateness, since);
        drop(state);
        for (symptom, since) in [
            (Symptom::Limping, since),
            (Symptom::Swamped, since.filter(|_| is_at_work)),
            (Symptom::Starved, since.and(was_late_since).filter(|_| !is_at_work)),
        ] {
            match since {
                Some(since) => self.complain(symptom, since, None, lateness),
                None => self.recover_from(symptom),
            }
        }
    }

    fn complain(&self, symptom: Symptom, began: Instant, request: Option<Likeness>, delay: Duration) {
        let complaint = Complaint { symptom, stuck_for: self.host.now() - began, request, delay };
        self.state.lock().complaints.insert(symptom, complaint);
    }

    fn recover_from(&self, symptom: Symptom) {
        self.state.lock().complaints.remove(&symptom);
    }

    /// What our clock shows for so much of the bucket's time. By one that races, every request would seem to have
    /// stalled, and our trials and those of our observers would never end.
    fn by_our_clock(&self, time: Duration) -> Duration {
        time * self.members.clock_speed()
    }

    pub async fn watch(&self) {
        // An earlier watch may have been dropped in the middle of a complaint.
        self.recover_from(Symptom::SlowRequests);
        tokio::join!(biased; self.watch_requests(), self.watch_for_a_cut(), self.bucket.keep_sounding());
    }

    /// Whether a write that we sent within the last `time` took less than that. If that is not known, we find out.
    pub fn has_written_within(self: &Arc<Self>, time: Duration) -> bool {
        let (now, mut state) = (self.host.now(), self.state.lock());
        let (began, succeeded) = state.checked_at;
        if now - began > time {
            state.checked_at.0 = now;
            let this = self.clone();
            self.host.duty(async move {
                if this.write_anywhere(time).await.is_some() {
                    this.state.lock().checked_at.1 = now;
                }
            });
        }
        now - succeeded <= time
    }

    async fn write_anywhere(&self, limit: Duration) -> Option<Duration> {
        self.bucket
            .time(&Likeness::of_write_beside(&keys::log(IncarnationId(self.host.random()))), limit)
            .await
    }

    /// A peer's writes are not being answered. If we are idle, only a trial can show that ours would not be either.
    pub fn suspect_a_cut(&self) {
        let (now, mut state) = (self.host.now(), self.state.lock());
        if state.reached_at >= state.suspected_at && now - state.reached_at > SILENT_FOR {
            state.suspected_at = now;
        }
    }

    /// While no write is answered, tries others all over the bucket. It is a cut only if those fail too.
    async fn watch_for_a_cut(&self) {
        let (mut trials, mut cut_for) = (FuturesUnordered::new(), Duration::ZERO);
        self.state.lock().reached_at = self.host.now();
        loop {
            let [tick, slow, limit] = [TICK, SLOW, SILENT_FOR].map(|time| self.by_our_clock(time));
            let slept = if cut_for < tick { slow * 3 / 4 } else { tick };
            let mut pause = self.host.sleep(slept);
            loop {
                tokio::select! {
                    biased;
                    Some(took) = trials.next() => if Option::is_some(&took) { self.state.lock().reached_at = self.host.now() },
                    () = &mut pause => break,
                }
            }
            let now = self.host.now();
            let State { suspected_at, reached_at, .. } = *self.state.lock();
            let is_suspected = suspected_at > reached_at;
            let silence =
                self.bucket.silence().max(if is_suspected { now - suspected_at } else { Duration::ZERO });
            // A pause of ours, or a jump of our clock, is no time in which the bucket could have answered.
            cut_for = silence.min(now - reached_at).min(cut_for + slept + tick / 2);
            if (is_suspected || cut_for > slow / 2) && trials.len() < MARGIN as usize {
                trials.push(self.write_anywhere(limit));
            }
            if cut_for > slow {
                // Whoever replaces us will have to write there.
                let request = Likeness::of_write_beside(&keys::log(self.me));
                self.complain(Symptom::CutFromBucket, Instant(now.0 - cut_for), Some(request), 2 * SLOW);
            } else {
                self.recover_from(Symptom::CutFromBucket);
            }
        }
    }

    async fn watch_requests(&self) {
        let mut stalled_since = None;
        loop {
            self.host.sleep(SLOW / 2).await;
            let began = stalled_since.take().unwrap_or(self.host.now());
            match self.bucket.any_older_than(self.by_our_clock(SLOW)) {
                Some(suspect) if self.stays_slow(&suspect, began).await => stalled_since = Some(began),
                _ => self.recover_from(Symptom::SlowRequests),
            }
        }
    }

    /// Repeats a request until it is prompt, and complains if that takes long. It gives up in the end,
    /// because a key that is slow for everyone must not hide a stall that is ours.
    async fn stays_slow(&self, suspect: &Unanswered, began: Instant) -> bool {
        let small = suspect.request.small();
        let [slow, limit] = [SLOW, SLOW_FOR / 2].map(|time| self.by_our_clock(time));
        let time = async |turn: usize| {
            self.host.sleep(slow * turn as u32).await;
            self.bucket.time(&small, limit).await.unwrap_or(limit)
        };
        let clock_slows = async {
            while 2 * self.by_our_clock(SLOW) > slow {
                self.host.sleep(SLOW).await;
            }
        };
        let mut times =
            pin!(stream::iter(0..TRIALS).map(time).buffer_unordered(TRIALS).take_until(clock_slows));
        while let Some(took) = times.next().await {
            let (request, delay) = match self.bucket.stalled_for(suspect) {
                _ if took > slow => (&small, took),
                // Requests like it are prompt, so the fault lies with its size or its very key.
                delay if delay > slow => (&suspect.request, delay),
                _ => return false,
            };
            // Our clock may only seem to race, and the heartbeats that would show that are stalled too.
            let is_slow_by_any_clock = took >= (limit / 2).max(SLOW * Members::FASTEST_CLOCK);
            if self.host.now() - began >= limit.min(self.by_our_clock(SLOW_FOR / 2)) || is_slow_by_any_clock {
                if !self.state.lock().complaints.contains_key(&Symptom::SlowRequests) {
                    tracing::warn!(trial = %request.key, ?delay, "our work has stalled");
                }
                self.complain(
                    Symptom::SlowRequests,
                    began,
                    Some(request.clone()),
                    delay.mul_f64(SLOW.div_duration_f64(slow)),
                );
            }
        }
        true
    }

    /// Whether what we complained of is prompt now. If all are slow, being twice as fast as we were has to do.
    pub async fn is_over(&self, Complaint { request, delay, .. }: &Complaint) -> bool {
        let Some(request) = request else { return self.lateness() <= LIMPING.max(*delay) / 2 };
        // A delay that was timed across a jump of the clock can be of any length, and a trial can be lost.
        self.bucket.time(request, (*delay / 2).clamp(SLOW, request.longest_wait())).await.is_some()
    }

    /// Whether we do far better than a peer that complains: [`MARGIN`] trials must be prompt before too many are not.
    /// A bucket that fails or loses some of everyone's requests would seldom let that many pass in a row.
    pub async fn does_better(&self, Complaint { request, delay, .. }: &Complaint) -> bool {
        let limit = *delay / MARGIN;
        let Some(request) = request else { return self.lateness() < limit };
        // Small ones overlap, so a lost one delays no verdict.
        let (at_once, most_missed) = if request.is_small() { (MARGIN, 2 * MARGIN) } else { (1, MARGIN) };
        let (mut prompt, mut missed, mut trials) = (0, 0, FuturesUnordered::new());
        // A trial can miss what ails every node, but then our own requests show it.
        let is_well =
            || self.bucket.any_older_than(SLOW).is_none_or(|it| self.bucket.stalled_for(&it) < limit);
        while prompt < MARGIN && missed < most_missed && is_well() {
            while (trials.len() as u32) < at_once {
                trials.push(self.bucket.time(request, limit));
            }
            match trials.next().await.flatten() {
                Some(_) => prompt += 1,
                None => missed += 1,
            }
        }
        prompt == MARGIN
    }

    /// Whether we could take on more work there. A server that has run out of connections is prompt for whoever
    /// holds one, but only for that many requests at a time.
    pub async fn has_room(&self, Complaint { request, delay, .. }: &Complaint) -> bool {
        let Some(request) = request.as_ref().map(Likeness::small) else { return true };
        let times = join_all((0..BURST).map(|_| self.bucket.time(&request, SLOW.max(*delay / MARGIN)))).await;
        3 * times.iter().flatten().count() > BURST
    }
}
