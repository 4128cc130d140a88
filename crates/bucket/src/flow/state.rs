//! What the scheduler learns from each event. These are plain functions: they are given the time, and never
//! wait or send anything.

use std::{collections::hash_map::Entry, time::Duration};

use host::{Instant, POLL_EVERY};

use super::{
    Allowance, Class, ClassReport, Flight, LONGEST_WAIT, Limit, Report, Request, SMALL_BYTES, Verb,
    admission::{Admission, Path, Waiter, Windows},
    patience::Patience,
    rate::Rate,
    repeats::Repeats,
    request::Direction,
    timing::{SLOWEST, Timing},
};
use crate::{Counts, Fault};

/// A log, or a decision log, takes at most one in this many of the requests that we may send.
const BATCH_SHARE: u32 = 8;
/// A request that lists or deletes more keys than this says little about latency.
const FEW_KEYS: usize = 128;

/// After so many refusals in a row, we take it that the bucket allows a key one write a second. We then seldom try.
const REFUSED_HEDGES: u32 = 3;
const HEDGE_AGAIN_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct State {
    pub admission: Admission,
    pub timing: Timing,
    repeats: Repeats,
    rate: Rate,
    pub(super) has_alarm: bool,
    /// When the first write was sent after the last was answered.
    writing_since: Option<Instant>,
    /// When a request that had failed was last answered.
    retried_at: Option<Instant>,
    patience: Patience,
    /// How many hedges of writes have been refused since one was answered, and when the last was sent.
    refused_hedges: (u32, Instant),
    pub never_hedges: bool,
    pub counts: Counts,
}

impl State {
    /// Takes the next waiter that may go, and counts it as sent.
    pub(super) fn admit(&mut self, now: Instant) -> Option<(Waiter, Option<Flight>)> {
        self.admission.connections.lift_if_due(now);
        let (waiter, path) = self.rate.wait_until(now).is_none().then(|| self.admission.pop(now))??;
        self.rate.send(now);
        let (request, Counts { get, list, put, delete, .. }) = (waiter.request, &mut self.counts);
        *match request.verb {
            Verb::Get => get,
            Verb::List => list,
            Verb::Put | Verb::Create => put,
            Verb::Delete => delete,
        } += 1;
        let class = &mut self.admission.classes[request.class as usize];
        class.in_flight += 1;
        class.repeated += u64::from(waiter.is_repeat);
        class.bytes_sent += if request.verb.has_body() { request.bytes as u64 } else { 0 };
        if request.kind().direction == Direction::Write {
            self.writing_since.get_or_insert(now);
        }

        let flight = path.map(|path| {
            self.admission.hold(&request, path, 1);
            let (is_suspect, is_timed) = (path == Path::Slow, path == Path::Usual && request.is_transfer());
            Flight {
                request,
                path,
                is_suspect,
                is_timed,
                queued: now - waiter.since,
                first_sent: now,
                last_sent: now,
                failures: 0,
                paid: 0,
                retry_at: None,
                was_repeated_among_answers: false,
                has_met_an_outage: false,
            }
        });
        Some((waiter, flight))
    }

    /// How long to wait before looking at the queue again, if a limit that time lifts holds it and no alarm is set.
    pub(super) fn set_alarm(&mut self, now: Instant) -> Option<Duration> {
        // There is one alarm, so a long one must not keep the rate limit waiting for its own.
        let lifts_at = self.admission.connections.lifts_at().map(|due| due.min(now + POLL_EVERY));
        let due = self
            .rate
            .wait_until(now)
            .or(lifts_at)
            .filter(|_| !self.has_alarm && !self.admission.is_empty())?;
        self.has_alarm = true;
        Some(due - now)
    }

    pub(super) fn release(&mut self, flight: &mut Flight, now: Instant) {
        self.stop_timing(flight, now);
        self.admission.hold(&flight.request, flight.path, -1);
    }

    /// On a link so slow that every transfer is repeated or given up, this is the only way to learn the pace.
    fn stop_timing(&mut self, flight: &mut Flight, now: Instant) {
        if std::mem::take(&mut flight.is_timed) && flight.path == Path::Usual {
            self.timing.note_pace(&flight.request, now - flight.first_sent, false);
        }
    }

    /// The attempt that was `sent` then has been answered. `request` has the size that the answer turned out to have.
    pub fn answered(&mut self, flight: &mut Flight, request: &Request, sent: Instant, now: Instant) {
        let (took, kind) = (now - sent, request.kind());
        let is_prompt = took <= self.timing.allowed_for(request.bytes);
        self.repeats.note_answer(request, sent, is_prompt, now);
        self.writing_since.take_if(|_| kind.direction == Direction::Write);
        self.rate.note(false, now);
        self.admission.connections.is_room_owed &= !request.class.is_urgent();
        // More connections would not shorten the queue for a slow server.
        if request.class == Class::Takeover && !flight.is_suspect {
            self.admission.connections.note_takeover(flight.queued, now);
        }
        if !request.class.is_urgent() && request.class != Class::Background {
            self.admission.connections.note_answer(flight.queued, now);
        }
        if flight.failures > 0 {
            self.retried_at = Some(now);
        }
        if kind.is_transfer {
            self.patience.note_answer(flight, sent, is_prompt, now);
        }
        if let Entry::Occupied(mut prefix) = self.admission.slow_prefixes.entry(request.prefix) {
            if !is_prompt {
                prefix.get_mut().late_until = now + LONGEST_WAIT / 2;
            } else if now >= prefix.get().late_until {
                prefix.remove();
            }
        }
        if request.verb.has_body() && sent > flight.first_sent && sent - flight.first_sent < SLOWEST / 2 {
            self.refused_hedges.0 = 0;
        }
        if is_prompt && sent > flight.first_sent {
            self.repeats.refund(flight, now);
        }
        if std::mem::take(&mut flight.is_timed) && kind.is_transfer {
            self.timing.note_pace(request, took, true);
        } else if sent == flight.first_sent
            && !kind.is_transfer
            && request.keys <= FEW_KEYS
            && request.is_typical
        {
            self.timing.note_latency(flight.path, took, now);
        }
        // A straggler that has changed paths says nothing about either.
        // Commits never change paths, but nor is the link to blame if a later one of that size was prompt.
        let is_bad_luck = !is_prompt
            && request.class.is_urgent()
            && self.repeats.uploads_as_large(request).is_some_and(|it| it.newest_prompt > sent);
        if !is_bad_luck && flight.is_suspect == (flight.path == Path::Slow) {
            self.adapt(flight, request, took);
        }
    }

    fn adapt(&mut self, flight: &Flight, request: &Request, took: Duration) {
        let (kind, path) = (request.kind(), flight.path as usize);
        let (Windows { requests, bytes }, timing) = (&mut self.admission.windows[path], &self.timing);
        bytes[kind.direction as usize].adapt(request.bytes as f64, took, timing.allowed_for(request.bytes));
        // A transfer that is slow has too few bytes a second, which is no reason to send fewer small requests.
        let allowed = match flight.path {
            Path::Usual => timing.allowed_latency(),
            // All nodes share the slow server's queue. Those that have the shortest of their own give way first.
            Path::Slow => timing.allowed_latency() / 2 + flight.queued.min(LONGEST_WAIT) / 4,
        };
        if took <= allowed || !kind.is_transfer {
            requests.adapt(1.0, took, allowed);
        }
    }

    /// An attempt that was `sent` beside another has been told to slow down. Returns whether that is said of its key
    /// alone. It is then no reason to send less, nor to try again before the first attempt seems lost.
    pub fn is_key_busy(&mut self, flight: &Flight, sent: Instant) -> bool {
        if !flight.request.verb.has_body() || sent - flight.first_sent >= SLOWEST {
            return false;
        }
        self.refused_hedges = (self.refused_hedges.0.saturating_add(1), sent);
        let is_busy = self.refuses_hedges();
        self.counts.throttled += u64::from(is_busy);
        is_busy
    }

    pub fn are_requests_scarce(&self, now: Instant) -> bool {
        self.rate.is_full(now)
    }

    /// When the newest of the attempts that have been answered was sent.
    pub fn newest_answered(&self) -> Instant {
        self.repeats.newest_answered()
    }

    pub fn newest_upload_answered(&self) -> Instant {
        self.repeats.newest_upload_answered()
    }

    pub fn refuses_hedges(&self) -> bool {
        self.refused_hedges.0 >= REFUSED_HEDGES
    }

    /// Only a request's first failure moves a limit, or one sick key would close it for all the others.
    pub fn failed(&mut self, flight: &mut Flight, fault: &Fault, sent: Instant, now: Instant) {
        let is_refused = matches!(fault, Fault::Throttled);
        // A connection that ends sooner than any request is served was turned away.
        if matches!(fault, Fault::Disconnected(_)) && now - sent <= self.timing.baseline {
            self.admission.connections.is_room_owed |= flight.request.class.is_urgent();
            self.admission.connections.note_refusal(self.admission.in_flight(), now);
        }
        self.counts.throttled += u64::from(is_refused);
        self.counts.failed += u64::from(!is_refused);
        self.admission.classes[flight.request.class as usize].refused += u64::from(is_refused);
        if !is_refused {
            self.rate.note(false, now);
        } else if flight.failures > 0 || flight.is_suspect {
            self.rate.note_further_refusal(now);
        }
        if flight.failures == 0 && is_refused && !flight.is_suspect {
            self.rate.note(true, now);
        } else if flight.failures == 0 {
            self.admission.windows[flight.path as usize].requests.narrow(1.0);
        }
        (flight.failures, flight.is_timed) = (flight.failures + 1, false);
    }

    /// Looks at a request that has failed or is overdue, and says whether to send it again now.
    pub fn review(&mut self, flight: &mut Flight, pending: usize, now: Instant) -> bool {
        let request = flight.request;
        if flight.path == Path::Usual
            && !request.class.is_urgent()
            && self.repeats.is_straggler(flight, &self.timing, now)
        {
            self.admission.hold(&request, Path::Usual, -1);
            self.admission.hold(&request, Path::Slow, 1);
            self.admission.slow_prefixes.entry(request.prefix).or_default().note_try(&request, now);
            flight.path = Path::Slow;
        }
        flight.has_met_an_outage |= self.silence(now) > 3 * self.timing.round_trip;
        if flight.retry_at.is_none() && self.patience.holds(flight, now) {
            return false;
        }
        // Errors that come quickly look like refusals too, and votes are late unless writes are hedged through them.
        let must_spare = self.admission.connections.are_scarce() && !request.verb.has_body();
        let is_in_vain = request.verb.has_body()
            && self.refuses_hedges()
            && now - self.refused_hedges.1 < HEDGE_AGAIN_AFTER;
        let may_hedge = self.may_hedge(flight) && !must_spare && !is_in_vain;
        let may = self.repeats.may_repeat(flight, pending, may_hedge, &self.timing, now);
        if may && flight.retry_at.is_none() {
            self.counts.resent += 1;
            self.rate.note(false, now);
        }
        if may {
            self.stop_timing(flight, now);
            self.repeats.note_repeat(flight);
        }
        may
    }

    /// A hedge is for a request that a client is waiting for, when its path has room to spare. It passes
    /// the rate limit like any other attempt.
    fn may_hedge(&self, Flight { request, path, .. }: &Flight) -> bool {
        let Windows { requests, bytes } = &self.admission.windows[*path as usize];
        let bytes = &bytes[request.kind().direction as usize];
        let has_room = !requests.is_congested() && !bytes.is_congested();
        let is_read_ahead = request.class == Class::Background && request.bytes > 0;
        let is_awaited = !request.is_transfer() && !is_read_ahead || request.class < Class::Bulk;
        let is_cheap = is_awaited && request.bytes <= bytes.size().min(4 << 20) / 8;
        !self.never_hedges && has_room && is_cheap
    }

    /// The gap that keeps a stream of batches within its share of the requests. Votes cannot wait for ever, so it has a cap.
    pub fn fair_gap(&self, now: Instant) -> Duration {
        let requests = &self.admission.windows[Path::Usual as usize].requests;
        let by_window = self.timing.present_latency() * BATCH_SHARE * u32::from(requests.has_narrowed)
            / requests.size() as u32;
        let by_rate = self.rate.limit(now).map_or(Duration::ZERO, |rate| SLOWEST.div_f64(rate) * BATCH_SHARE);
        by_window.max(by_rate).min(SLOWEST / 4)
    }

    pub fn needs_retries(&self, now: Instant) -> bool {
        self.retried_at.is_some_and(|at| now - at < LONGEST_WAIT)
    }

    pub fn silence(&self, now: Instant) -> Duration {
        now - self.writing_since.unwrap_or(now)
    }

    /// When the bucket slows suddenly, its silence says so long before any answer does.
    pub fn batch_gap(&self, now: Instant) -> Duration {
        let silence = self.silence(now).saturating_sub(2 * self.timing.round_trip);
        // A clock that races shortens every cap on the gap, and we would take our peers' share.
        let by_latency = self.timing.present_latency().min(SLOWEST / 4 * self.timing.clock_gain);
        self.fair_gap(now).max(silence.min(SLOWEST) / 2).max(by_latency)
    }

    /// `log_lag` is the age of the log's oldest write. If that is long, the window has yet to hear that it is too wide.
    pub fn allowance(&self, log_lag: Duration, now: Instant) -> Allowance {
        let window = &self.admission.windows[Path::Usual as usize].bytes[Direction::Write as usize];
        let is_lagging = log_lag > (2 * self.timing.allowed_for(0)).min(LONGEST_WAIT);
        let upload_bytes = if is_lagging { window.least() } else { window.size() };
        let time_to_transfer = (SLOWEST / 5).checked_sub(self.timing.latency());
        let prompt_bytes = time_to_transfer.map_or(0, |it| self.timing.uploaded_in(it));
        // If the link has been cut to a trickle, all that is written before we notice must cross it twice.
        let is_late = log_lag + log_lag.min(self.silence(now)) > self.timing.allowed_for(0);
        let batch_bytes = if is_late { SMALL_BYTES } else { usize::MAX };
        let crowded_rate = window.is_crowded().then(|| self.timing.crowded_rate(now));
        Allowance { upload_bytes, batch_bytes, prompt_bytes, crowded_rate }
    }

    pub fn report(&self, now: Instant) -> Report {
        let admission = &self.admission;
        let class = |it| (it, ClassReport { queued: admission.queued(it), ..admission.classes[it as usize] });
        let Windows { requests, bytes: [download, upload] } = &admission.windows[Path::Usual as usize];
        let rate = self.rate.limit(now).map(|it| it as usize);
        let limits = vec![
            (Limit::RequestRate, rate),
            (Limit::RequestsInFlight, Some(requests.size())),
            (Limit::DownloadBytes, Some(download.size())),
            (Limit::UploadBytes, Some(upload.size())),
            (Limit::Connections, admission.connections.limit()),
        ];
        // Writers wait for the window of uploads outside our queue, so it binds whenever it is congested.
        let binding = admission
            .binding()
            .or(rate.and(Some(Limit::RequestRate)))
            .or(upload.is_congested().then_some(Limit::UploadBytes));
        Report { classes: Class::ALL.map(class).into(), limits, binding }
    }
}
