//! When a request may be sent again.
//!
//! A *retry* follows an attempt that failed. A *hedge* is sent beside an attempt that is overdue, and is paid
//! for out of a budget that only answers refill. One that wins is refunded, since in a queue it would have lost.
//! A request that has been silent for long, while later ones were answered, is *lost*, and is repeated for
//! nothing. While no request is answered, each class sends one *probe* now and then. The first probe that is
//! answered shows that all the others were lost.
//!
//! A listing can be slow however well the bucket is, when it has delete markers to step over. Each copy would make the
//! bucket step over them again. So once one copy has done no better, though other listings are answered, we wait.

use std::{collections::BTreeMap, time::Duration};

use host::Instant;

use super::{
    Class, LONGEST_WAIT, Request, Verb,
    admission::Path,
    request::{Kind, SMALL_BYTES},
    timing::{SLOWEST, Timing},
};
use crate::NARROWEST_LINK;

/// An answer earns one credit, so repeats that are in vain add at most a fifth to the traffic, after a burst of 32.
const PRICE: usize = 5;
const MOST_DEBT: usize = 32 * PRICE;

/// A request from its first attempt until its answer.
pub struct Flight {
    pub request: Request,
    pub(super) path: Path,
    /// Whether the request was first sent on the slow path.
    pub(super) is_suspect: bool,
    /// Whether it can still tell us the pace of the link. A transfer that has been repeated cannot (Karn's rule).
    pub(super) is_timed: bool,
    /// How long it waited for its slot.
    pub(super) queued: Duration,
    pub(super) first_sent: Instant,
    pub last_sent: Instant,
    pub failures: u32,
    /// What its repeats have cost the budget.
    pub(super) paid: usize,
    /// When to retry, if an attempt has failed since the last was sent.
    pub retry_at: Option<Instant>,
    /// Whether its last attempt was sent after a later listing had been answered, and so not into an outage.
    pub(super) was_repeated_among_answers: bool,
    /// Whether our writes have gone unanswered too while it waited, which delete markers would not explain.
    pub(super) has_met_an_outage: bool,
}

impl Flight {
    /// Every attempt may have been lost all the same, so there is another each time that the wait has grown fourfold.
    /// That must not make an outage of one server outlast its cause by much, and a takeover has several listings in a row.
    fn is_slow_listing(&self, pending: usize, now: Instant) -> bool {
        let longest =
            if self.request.class == Class::Background { 6 * LONGEST_WAIT } else { LONGEST_WAIT / 2 };
        let gap = (3 * (self.last_sent - self.first_sent)).min(longest);
        // Payments in doubt wait for a recovery's listing, and so do all those behind them.
        let is_likely_lost = self.has_met_an_outage && self.request.class == Class::Recovery;
        let is_early = !is_likely_lost && now - self.first_sent < LONGEST_WAIT / 2
            || self.was_repeated_among_answers && now - self.last_sent < gap;
        self.request.verb == Verb::List && !self.request.class.is_urgent() && pending > 1 && is_early
    }
}

const SIZES: usize = 12;

/// Small requests are all of size 0. Transfers are numbered by the power of two, from 8 KiB up.
fn size_class(request: &Request) -> usize {
    if request.is_transfer() { ((request.bytes >> 12).ilog2() as usize).min(SIZES - 1) } else { 0 }
}

const UPLOAD_SIZES: usize = SMALL_BYTES.ilog2() as usize + 1;

/// Whether a copy of each batch in a log's window, once a second, would take half of the narrowest link.
fn is_bulky(request: &Request) -> bool {
    request.verb.has_body() && request.bytes > 2 << 10 && !request.is_transfer()
}

fn upload_size(request: &Request) -> Option<usize> {
    request.verb.has_body().then(|| request.bytes.max(1).ilog2() as usize)
}

/// What we have heard about requests of one size and direction.
#[derive(Clone, Copy, Default)]
pub struct Evidence {
    /// When the newest of the attempts that have been answered was sent, and when the last answer came.
    newest_sent: Instant,
    answered_at: Instant,
    /// The same, of those that were answered in the time allowed.
    pub newest_prompt: Instant,
    prompt_at: Instant,
}

#[derive(Default)]
pub struct Repeats {
    /// By direction, and then by [size](size_class). An answer counts for every size up to twice its own.
    evidence: [[Evidence; SIZES]; 2],
    /// By direction: the probes that transfers have sent since one was answered promptly.
    probes: [u32; 2],
    /// When each class sent its last probe.
    probed_at: BTreeMap<(Class, Kind), Instant>,
    /// Whether the last probe of a [bulky](is_bulky) upload was sent after smaller requests had overtaken it.
    probed_among_answers: bool,
    debt: usize,
    /// The same for small uploads, whose sizes differ a thousandfold. By the power of two.
    uploads: [Evidence; UPLOAD_SIZES],
    /// When the newest of the listings that have been answered was sent.
    listing_sent: Instant,
    /// When a copy of a transfer was last answered promptly.
    copy_won_at: Instant,
}

impl Repeats {
    pub fn note_answer(&mut self, request: &Request, sent: Instant, is_prompt: bool, now: Instant) {
        let (direction, is_transfer) = (request.kind().direction as usize, request.is_transfer());
        let alike =
            self.evidence[direction].iter_mut().take(size_class(request) + 1 + usize::from(is_transfer));
        let uploads = self.uploads.iter_mut().take(upload_size(request).map_or(0, |size| size + 1));
        for evidence in alike.chain(uploads) {
            (evidence.newest_sent, evidence.answered_at) = (evidence.newest_sent.max(sent), now);
            if is_prompt {
                (evidence.newest_prompt, evidence.prompt_at) = (evidence.newest_prompt.max(sent), now);
            }
        }
        self.probes[direction] *= u32::from(!(is_prompt && is_transfer));
        self.debt = self.debt.saturating_sub(1);
        if request.verb == Verb::List {
            self.listing_sent = self.listing_sent.max(sent);
        }
    }

    pub fn newest_answered(&self) -> Instant {
        self.evidence.iter().map(|sizes| sizes[0].newest_sent).max().unwrap_or_default()
    }

    pub fn newest_upload_answered(&self) -> Instant {
        self.uploads[0].newest_sent
    }

    pub fn note_repeat(&self, flight: &mut Flight) {
        flight.was_repeated_among_answers = self.listing_sent > flight.first_sent;
    }

    /// The evidence from uploads of about this small one's size, or more.
    pub fn uploads_as_large(&self, request: &Request) -> Option<&Evidence> {
        upload_size(request).and_then(|size| self.uploads.get(size))
    }

    /// The evidence from all requests, and from those of this one's size. A small request overtakes a
    /// large one on any link, so that says little about the large one.
    fn evidence(&self, request: &Request) -> (Evidence, Evidence) {
        let evidence = &self.evidence[request.kind().direction as usize];
        (evidence[0], evidence[size_class(request)])
    }

    /// Whether a later transfer of about this size or more has ended, however slowly. Transfers share a link
    /// evenly, so the link cannot be why this one has not.
    fn is_outrun(&self, Flight { request, last_sent, .. }: &Flight) -> bool {
        let evidence = self.evidence[request.kind().direction as usize].get(size_class(request) + 1);
        evidence.is_some_and(|evidence| evidence.newest_sent > *last_sent)
    }

    /// Whether a request has had twice its time, although a later one was answered promptly. Then it is slow
    /// for a reason of its own. The bar is not the round trip, which a slow sixth of the keys would raise.
    pub fn is_straggler(&self, flight: &Flight, timing: &Timing, now: Instant) -> bool {
        let ((any, alike), age) = (self.evidence(&flight.request), now - flight.first_sent);
        alike.newest_prompt > flight.first_sent && age > 2 * timing.allowed_for(flight.request.bytes)
            || any.newest_prompt > flight.first_sent && age > 3 * LONGEST_WAIT
    }

    /// Whether a request that has failed or is overdue may be sent again now. If so, the repeat has been paid
    /// for. `pending` is the number of its attempts that are in flight.
    pub fn may_repeat(
        &mut self,
        flight: &mut Flight,
        pending: usize,
        may_hedge: bool,
        timing: &Timing,
        now: Instant,
    ) -> bool {
        let request = flight.request;
        let (request, (any, alike)) = (&request, self.evidence(&request));
        let lost_after = timing.lost_after(request, flight.path);
        let (is_lost, is_overtaken) =
            (now - flight.last_sent >= lost_after, any.newest_sent > flight.last_sent);
        // Probes get rarer as the silence lasts, but an outage must not outlive its cause by much.
        let gap =
            ((now - any.answered_at.max(flight.first_sent)) / 8).min(SLOWEST / 2).max(timing.round_trip);
        let is_silent = now - any.answered_at >= gap;
        // If a hedge is slow too, its server probably is, and only a request that many wait for tries once more.
        let most_hedged = if request.class <= Class::Recovery { 3 } else { 2 };

        if flight.retry_at.is_some() {
            // A retry stays in its slot, so while others are answered the windows are enough to pace it.
            is_overtaken || self.buy(flight) || is_silent && self.may_probe(request, gap, now)
        } else if flight.is_slow_listing(pending, now) {
            false
        } else if is_bulky(request)
            && self.uploads_as_large(request).is_some_and(|it| it.newest_prompt <= flight.last_sent)
        {
            // A heartbeat overtakes a full batch on any narrow link, and copies of a whole window of those would close it.
            // So there are only probes, each of which still crosses the link once it is given up. If the last was sent among
            // answers, there is no outage whose end the next would find.
            let crossing = Duration::from_secs_f64(request.bytes as f64 / NARROWEST_LINK);
            let gap =
                gap.max(if self.probed_among_answers { (8 * crossing).min(LONGEST_WAIT) } else { crossing });
            let may = (is_lost || may_hedge && pending < 2) && self.may_probe(request, gap, now);
            if may {
                self.probed_among_answers = is_lost && is_overtaken;
            }
            may
        } else if may_hedge && pending < most_hedged && any.prompt_at > flight.last_sent && self.buy(flight) {
            true
        } else if !request.is_transfer() {
            is_lost && is_overtaken
                || (is_lost || may_hedge) && is_silent && self.may_probe(request, gap, now)
        } else if alike.newest_prompt > flight.last_sent || self.is_outrun(flight) {
            is_lost && self.may_copy_again(flight, pending, now)
        } else if let Some(sounding) = timing.sounding(request.verb, now)
            && now - flight.last_sent < sounding.explains(request.bytes)
// The link is not sounded for a transfer that has failed, so nothing would replace an earlier result.
&& (flight.failures == 0 || sounding.at > flight.first_sent)
        {
            false
        } else {
            // We cannot see a transfer move, and on a narrow link each copy slows the rest. So these probes back off,
            // unless a sounding has shown that a copy would soon be across.
            let is_passed_over =
                alike.newest_sent > flight.last_sent || now - alike.answered_at >= lost_after;
            let direction = request.kind().direction as usize;
            let is_wide = timing
                .sounding(request.verb, now)
                .is_some_and(|it| it.pace.is_some() && it.explains(request.bytes) < LONGEST_WAIT / 2);
            let doublings = if is_wide { 0 } else { self.probes[direction].saturating_sub(1).min(2) };
            let gap = LONGEST_WAIT * (1 << doublings);
            let may = is_lost && is_passed_over && self.may_probe(request, gap, now);
            // A probe that is sent into an outage says nothing of the link, so it does not count.
            self.probes[direction] += u32::from(may && is_overtaken);
            may
        }
    }

    /// If a bulk transfer's copy is late too, their server is more likely overloaded than both are lost, and more copies
    /// would keep it so. Each then waits twice as long as all before it, and is a probe, until some copy does get through.
    fn may_copy_again(&mut self, flight: &Flight, pending: usize, now: Instant) -> bool {
        let Flight { request, first_sent, last_sent, .. } = *flight;
        if request.class < Class::Bulk || pending < 2 || self.copy_won_at > last_sent {
            return true;
        }
        now - last_sent >= (2 * (last_sent - first_sent)).min(LONGEST_WAIT)
            && self.may_probe(&request, LONGEST_WAIT, now)
    }

    /// The second half of the budget is kept for urgent requests.
    fn buy(&mut self, Flight { request, paid, .. }: &mut Flight) -> bool {
        let price = PRICE * (1 + request.bytes / (2 * SMALL_BYTES)).min(8);
        let may = self.debt + price <= if request.class.is_urgent() { MOST_DEBT } else { MOST_DEBT / 2 };
        if may {
            (self.debt, *paid) = (self.debt + price, *paid + price);
        }
        may
    }

    /// For a repeat that was answered promptly. A transfer also gives back its class's turn to probe, since its answer
    /// says nothing of larger ones that were lost with it.
    pub fn refund(&mut self, Flight { request, paid, .. }: &Flight, now: Instant) {
        self.debt = self.debt.saturating_sub(*paid);
        if request.is_transfer() {
            self.copy_won_at = now;
        }
        if request.is_transfer() || is_bulky(request) {
            self.probed_at.remove(&(request.class, request.kind()));
        }
    }

    /// A probe needs a `gap` since the last of its class.
    fn may_probe(&mut self, request: &Request, gap: Duration, now: Instant) -> bool {
        let lane = (request.class, request.kind());
        let may = self.probed_at.get(&lane).is_none_or(|&at| now - at >= gap);
        if may {
            self.probed_at.insert(lane, now);
        }
        may
    }
}
