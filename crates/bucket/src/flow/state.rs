//! The scheduler's rules, as plain functions. They are given the time, and never wait or send anything.

use std::{collections::BTreeMap, time::Duration};

use host::Instant;

use super::{
    Allowance, Class, ClassReport, Limit, Report, Request, SLOWEST, SMALL_BYTES, Verb,
    limits::{Rate, RetryBudget, Window},
    queue::{Queue, Waiter},
    request::Direction,
    timing::Timing,
};
use crate::{Counts, Fault};

/// The least and the resting size of each window. The resting ones carry a busy node's log twice over.
const REQUESTS: (usize, usize) = (8, 64);
const BYTES: (usize, usize) = (256 << 10, 4 << 20);
const COMMIT_BYTES: (usize, usize) = (4 << 10, 4 << 20);
/// A log, or a decision log, takes at most one in this many of the requests that we may send.
const BATCH_SHARE: f64 = 8.0;
/// Anything larger is repeated only once it is taken to be lost.
const LARGEST_HEDGE: usize = 1 << 20;
/// Bytes a second. We wait for no transfer longer than a link like this would explain.
const NARROWEST_LINK: f64 = 512e3;

/// Names one attempt.
#[derive(Clone, Copy)]
pub struct Sent {
    pub at: Instant,
    serial: u64,
}

/// Why a request wants another attempt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RetryReason {
    Silence,
    Failure,
}

/// What has been heard from the bucket in one direction.
#[derive(Default)]
struct Responses {
    /// The latest-sent attempt that has been answered: of all, of those that were not overdue, and of transfers.
    newest: u64,
    newest_prompt: u64,
    newest_transfer: u64,
    answered_at: Instant,
    /// When the first request was sent after the last was answered.
    awaited_since: Option<Instant>,
    /// When a transfer last ended or was repeated on no evidence, and how many have been since one ended.
    transferred_at: Instant,
    transfer_probes: u32,
}

#[derive(Default)]
struct Usage {
    report: ClassReport,
    /// In each direction: the requests that have room in the windows, and how many of those are
    /// transfers. Each direction has the class's reserve to itself, so that reads that hang stop no writes.
    requests: [usize; 2],
    transfers: [usize; 2],
    probed_at: Instant,
}

struct Limits {
    requests: Window,
    bytes: [Window; 2],
    /// Apart from the uploads, so that a load which crowds itself does not narrow it. Writers keep to it.
    commit_bytes: Window,
    connections: usize,
    classes: [Usage; Class::ALL.len()],
}

impl Limits {
    fn bytes_of(&mut self, request: &Request) -> &mut Window {
        match (request.class, request.direction()) {
            (Class::Commit, Direction::Write) => &mut self.commit_bytes,
            (_, direction) => &mut self.bytes[direction as usize],
        }
    }

    /// The limit that has no room for a waiter, leaving the rate aside.
    fn blocking(&self, Waiter { request, needs_slot, .. }: &Waiter) -> Option<Limit> {
        let (usage, direction) = (&self.classes[request.class as usize], request.direction() as usize);
        let reserve = request.class.reserve();
        let connections: usize = self.classes.iter().map(|usage| usage.report.in_flight).sum();
        // A log's bytes are bounded where they are written, and a class may always have one transfer going.
        let waits_for_bytes =
            request.is_transfer() && !request.class.is_urgent() && usage.transfers[direction] > 0;
        if connections >= self.connections && usage.report.in_flight >= reserve {
            Some(Limit::Connections)
        } else if *needs_slot && self.requests.is_full() && usage.requests[direction] >= reserve {
            Some(Limit::RequestsInFlight)
        } else if *needs_slot && waits_for_bytes && self.bytes[direction].is_full() {
            Some([Limit::DownloadBytes, Limit::UploadBytes][direction])
        } else {
            None
        }
    }
}

pub struct State {
    pub(super) queue: Queue,
    limits: Limits,
    rate: Rate,
    alarm: Option<Instant>,
    budget: RetryBudget,
    pub timing: Timing,
    responses: [Responses; 2],
    serials: u64,
    /// When each PUT that has room in the windows was first sent, by class and serial number.
    outstanding: BTreeMap<(Class, u64), Instant>,
    pub hedges: bool,
    pub counts: Counts,
}

impl Default for State {
    fn default() -> Self {
        let window = |(least, resting)| Window::new(least, resting);
        let (requests, bytes) = (window(REQUESTS), [BYTES, BYTES].map(window));
        let limits = Limits {
            requests,
            bytes,
            commit_bytes: window(COMMIT_BYTES),
            connections: usize::MAX,
            classes: Default::default(),
        };
        let (queue, rate, alarm, budget, timing, responses, serials, outstanding, counts) =
            Default::default();
        Self {
            queue,
            limits,
            rate,
            alarm,
            budget,
            timing,
            responses,
            serials,
            outstanding,
            hedges: true,
            counts,
        }
    }
}

impl State {
    pub fn limit_connections(&mut self, most: usize) {
        self.limits.connections = most;
    }

    /// Takes the next waiter that may go, and counts it as sent.
    pub(super) fn admit(&mut self, now: Instant) -> Option<(Waiter, Sent)> {
        if self.queue.heads().count() == 0 || self.rate.wait_until(now).is_some() {
            return None;
        }
        let waiter = self.queue.pop(|waiter| self.limits.blocking(waiter).is_none())?;
        let (request, direction) = (waiter.request, waiter.request.direction() as usize);
        let usage = &mut self.limits.classes[request.class as usize];
        usage.report.in_flight += 1;
        usage.report.bytes_sent += if request.verb.has_body() { request.bytes as u64 } else { 0 };
        if waiter.needs_slot {
            usage.requests[direction] += 1;
            usage.transfers[direction] += usize::from(request.is_transfer());
            self.limits.requests.used += 1;
            self.limits.bytes_of(&request).used += request.bytes;
        }
        let Counts { get, list, put, delete, .. } = &mut self.counts;
        *match request.verb {
            Verb::Get => get,
            Verb::List => list,
            Verb::Put | Verb::Create => put,
            Verb::Delete => delete,
        } += 1;
        self.rate.send(now);
        self.responses[direction].awaited_since.get_or_insert(now);
        self.serials += 1;
        if waiter.needs_slot && request.verb.has_body() {
            self.outstanding.insert((request.class, self.serials), now);
        }
        Some((waiter, Sent { at: now, serial: self.serials }))
    }

    pub(super) fn disconnect(&mut self, class: Class) {
        self.limits.classes[class as usize].report.in_flight -= 1;
    }

    pub(super) fn release_slot(&mut self, request: &Request, sent: Sent, now: Instant) {
        if request.is_transfer() && request.class == Class::Bulk && request.verb.has_body() {
            self.timing.note_at_least(request, now - sent.at);
        }
        self.outstanding.remove(&(request.class, sent.serial));
        let (usage, direction) =
            (&mut self.limits.classes[request.class as usize], request.direction() as usize);
        usage.requests[direction] -= 1;
        usage.transfers[direction] -= usize::from(request.is_transfer());
        self.limits.requests.used -= 1;
        self.limits.bytes_of(request).used -= request.bytes;
    }

    /// When to look at the queue again, unless an alarm is set for then or sooner.
    pub(super) fn set_alarm(&mut self, now: Instant) -> Option<Instant> {
        let due = self.rate.wait_until(now).filter(|&due| self.alarm.is_none_or(|alarm| due < alarm))?;
        self.queue.heads().next()?;
        self.alarm = Some(due);
        self.alarm
    }

    pub(super) fn clear_alarm(&mut self, alarm: Instant) {
        self.alarm.take_if(|set| *set == alarm);
    }

    /// `request` has the size that the answer turned out to have.
    pub fn answered(&mut self, request: &Request, sent: Sent, now: Instant) {
        let (took, direction) = (now - sent.at, request.direction() as usize);
        let responses = &mut self.responses[direction];
        (responses.newest, responses.answered_at, responses.awaited_since) =
            (responses.newest.max(sent.serial), now, None);
        if took <= self.timing.overdue_after(request) {
            responses.newest_prompt = responses.newest_prompt.max(sent.serial);
        }
        if request.is_transfer() {
            responses.newest_transfer = responses.newest_transfer.max(sent.serial);
            (responses.transferred_at, responses.transfer_probes) = (now, 0);
        }
        self.budget.earn();
        self.rate.note(false, now);
        self.timing.note(request, took, now);
        self.adapt(request, sent, took);
    }

    /// A slow transfer shows a crowded link. A slow small request shows a queue, of requests or of bytes:
    /// we cannot tell which, so both narrow. But the bytes widen twice as fast, so they give way only
    /// if fewer requests have not helped.
    fn adapt(&mut self, request: &Request, sent: Sent, took: Duration) {
        let Self { limits, timing, .. } = self;
        let is_late = match request.is_transfer() {
            true => timing.shows_crowding(request, took),
            false => took > timing.longest_latency(),
        };
        // The bar for latency rises with a lasting queue. Heavy writers must not be the ones to raise it.
        let is_heavy = request.class == Class::Commit && request.bytes > SMALL_BYTES / 4;
        if !is_late && is_heavy && took > SLOWEST / 3 {
            return limits.bytes_of(request).narrow(request.bytes / 2);
        } else if !is_late {
            // What we hear is a round trip old, so doubling is safe only while there is time to spare for it.
            let is_close = !request.is_transfer() && took > timing.longest_latency() / 2;
            limits.requests.widen(usize::from(!is_close || sent.serial.is_multiple_of(8)));
            let step = request.bytes
                / if is_close {
                    8
                } else if request.is_transfer() {
                    2
                } else {
                    1
                };
            return limits.bytes_of(request).widen(step);
        } else if !request.is_transfer() {
            limits.requests.narrow(1);
        }
        if timing.is_queueing() {
            limits.bytes_of(request).trim();
        }
        limits.bytes_of(request).narrow(request.bytes / 2);
    }

    /// Only a request's first failure moves a limit, or one sick key would close it for all the others.
    pub fn failed(&mut self, request: &Request, fault: &Fault, is_first: bool, now: Instant) {
        if let Fault::Throttled = fault {
            self.counts.throttled += 1;
            self.limits.classes[request.class as usize].report.refused += 1;
        } else {
            self.counts.failed += 1;
        }
        match fault {
            Fault::Throttled if is_first => self.rate.note(true, now),
            _ if is_first => self.limits.requests.narrow(1),
            _ => {}
        }
    }

    /// Whether it is overdue although one that was sent later was not. Then it is slow, and the bucket is not.
    pub fn is_straggler(&self, request: &Request, sent: Sent, now: Instant) -> bool {
        self.responses[request.direction() as usize].newest_prompt > sent.serial
            && now - sent.at >= self.timing.overdue_after(request)
    }

    /// Whether a request may be sent again now, its `last` attempt having failed or being overdue.
    /// `pending` is how many of its attempts are in flight. If it may, the repeat has been paid for.
    pub fn may_retry(
        &mut self,
        request: &Request,
        reason: RetryReason,
        last: Sent,
        pending: usize,
        now: Instant,
    ) -> bool {
        let is_overtaken = self.responses[request.direction() as usize].newest > last.serial;
        let is_straggler = self.is_straggler(request, last, now);
        let is_lost = now - last.at >= self.timing.lost_after(request);
        let is_worth_hedging = self.is_worth_hedging(request, now);
        let may = match reason {
            // The node stands still until an urgent one is through, and a retry adds nothing in flight.
            RetryReason::Failure if is_overtaken => self.buy(request) || request.class.is_urgent() || is_lost,
            RetryReason::Failure => self.buy(request) || self.may_probe(request, now),
            RetryReason::Silence if is_straggler && is_worth_hedging && self.buy(request) => true,
            RetryReason::Silence if request.is_transfer() => {
                self.is_transfer_lost(request, last, pending, now)
            }
            RetryReason::Silence if is_overtaken => is_lost,
            RetryReason::Silence => (is_lost || is_worth_hedging) && self.may_probe(request, now),
        };
        self.count_retry(request, reason, may)
    }

    /// A small request's first hedge goes with a second: whoever waits is late already, and gets the faster of two.
    pub fn may_hedge_twice(&mut self, request: &Request, now: Instant) -> bool {
        let may =
            request.bytes <= 4 * SMALL_BYTES && self.is_worth_hedging(request, now) && self.buy(request);
        self.count_retry(request, RetryReason::Silence, may)
    }

    fn count_retry(&mut self, request: &Request, reason: RetryReason, is_retried: bool) -> bool {
        self.limits.classes[request.class as usize].report.repeated += u64::from(is_retried);
        self.counts.resent += u64::from(is_retried && reason == RetryReason::Silence);
        is_retried
    }

    fn buy(&mut self, request: &Request) -> bool {
        let requests = 1 + request.bytes.min(LARGEST_HEDGE) / (2 * SMALL_BYTES);
        self.budget.buy(requests, request.class.is_urgent())
    }

    fn is_worth_hedging(&mut self, request: &Request, now: Instant) -> bool {
        let is_link_free = self.limits.bytes_of(request).size >= BYTES.1 / 2;
        let largest = if request.class < Class::Bulk && is_link_free { LARGEST_HEDGE } else { SMALL_BYTES };
        let is_congested = self.rate.limit(now).is_some() || self.timing.is_queueing();
        self.hedges && request.bytes <= largest && !is_congested
    }

    /// We cannot see a transfer move, so we judge it by those that end. If none sent after it has, the link
    /// may have slowed by any amount. Then the node repeats just one, and waits twice as long for the next.
    fn is_transfer_lost(&mut self, request: &Request, last: Sent, pending: usize, now: Instant) -> bool {
        let direction = request.direction() as usize;
        let responses = &mut self.responses[direction];
        let all = Request { bytes: self.limits.bytes[direction].used.max(request.bytes), ..*request };
        // A few transfers that were slow for reasons of their own must not make us wait for minutes.
        let longest = 4 * SLOWEST + SLOWEST.mul_f64(all.bytes as f64 / NARROWEST_LINK);
        if responses.newest_transfer > last.serial {
            let patience = self.timing.lost_after(request) * (1 << pending.saturating_sub(1));
            return now - last.at >= patience.min(longest);
        }
        let patience = match request.class.is_urgent() {
            true => self.timing.lost_after(request),
            false => self.timing.lost_after(&all).max(3 * self.timing.overdue_after(&all)),
        };
        let is_lost = now - responses.transferred_at.max(last.at)
            >= longest.min(patience * (1 << responses.transfer_probes.min(3)));
        if is_lost {
            (responses.transferred_at, responses.transfer_probes) = (now, responses.transfer_probes + 1);
        }
        is_lost
    }

    /// While nothing at all is answered there is no evidence, so each class sends one repeat now and
    /// then to get some. The first that is answered has overtaken all the others.
    fn may_probe(&mut self, request: &Request, now: Instant) -> bool {
        let responses = &self.responses[request.direction() as usize];
        let silence = responses.awaited_since.map_or(Duration::ZERO, |since| now - since);
        let gap = (silence / 8).min(SLOWEST / 2).max(self.timing.round_trip());
        let probed_at = &mut self.limits.classes[request.class as usize].probed_at;
        let may = now - responses.answered_at.max(*probed_at) >= gap;
        *probed_at = if may { now } else { *probed_at };
        may
    }

    /// How long a stream of batches should leave between two of them.
    pub fn batch_gap(&self, now: Instant) -> Duration {
        let each_by_window = self.timing.latency().as_secs_f64() / self.limits.requests.size as f64;
        let each = self.rate.limit(now).map_or(0.0, f64::recip).max(each_by_window);
        // Votes cannot wait for ever, so the share has a cap. Joining our own queue would only lengthen it.
        let share = Duration::from_secs_f64(each * BATCH_SHARE).min(SLOWEST / 4);
        let queued = Duration::from_secs_f64(each * 2.0 * self.queue.writes(Class::Commit) as f64);
        // When the bucket slows suddenly, the age of what is in flight says so long before any answer does.
        let age = self.oldest_put(Class::Commit, now);
        (share + queued).max(age.saturating_sub(2 * self.timing.round_trip()).min(SLOWEST) / 2)
    }

    fn oldest_put(&self, class: Class, now: Instant) -> Duration {
        let oldest = self.outstanding.range((class, 0)..=(class, u64::MAX)).next();
        oldest.map_or(Duration::ZERO, |(_, &sent_at)| now - sent_at)
    }

    pub fn allowance(&self, now: Instant) -> Allowance {
        let (commit_bytes, upload_bytes) =
            (self.limits.commit_bytes.size, self.limits.bytes[Direction::Write as usize].size);
        let longest_lag = self.timing.longest_latency();
        let is_behind = self.oldest_put(Class::Bulk, now) > longest_lag;
        let prompt_bytes = SMALL_BYTES.max(if is_behind { 0 } else { self.timing.prompt_bytes() });
        Allowance { commit_bytes, upload_bytes, prompt_bytes, longest_lag }
    }

    /// How long we have gone without an answer in either direction, since asking for one.
    pub fn silence(&self, now: Instant) -> Duration {
        let since = self.responses.iter().filter_map(|responses| responses.awaited_since).min();
        since.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn report(&mut self, now: Instant) -> Report {
        let Self { queue, limits, rate, .. } = self;
        let class = |class| ClassReport { queued: queue.len(class), ..limits.classes[class as usize].report };
        let classes = Class::ALL.map(|it| (it, class(it))).into();
        let [download, upload] = limits.bytes.each_ref().map(|window| Some(window.size));
        let connections = Some(limits.connections).filter(|&most| most < usize::MAX);
        let rate = rate.limit(now).map(|it| it as usize);
        let values =
            [rate, Some(limits.requests.size), download, upload, Some(limits.commit_bytes.size), connections];
        let binding = queue.heads().find_map(|it| limits.blocking(it)).or(rate.and(Some(Limit::RequestRate)));
        // Writers wait for this one outside the queue, so it binds as soon as it has had to narrow.
        let is_narrow = limits.commit_bytes.size < COMMIT_BYTES.1.min(4 * limits.commit_bytes.used);
        let binding = is_narrow.then_some(Limit::CommitBytes).or(binding);
        Report { classes, limits: Limit::ALL.into_iter().zip(values).collect(), binding }
    }
}
