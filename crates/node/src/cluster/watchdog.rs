//! A node keeps its lease only while it gets its work done, and its peers are the judge.
//!
//! A heartbeat shows that one small object can be written. It says nothing of a log that takes seconds,
//! or of uploads that all fail. So a node watches the requests that its work depends on, and when one kind
//! has been slow for a while, it *reports a stall* to a few peers. Each of them tries the same request,
//! and declares the node gone if it does much better itself, and again a few seconds later.
//!
//! Slow links to most of its peers are reported and judged in the same way, and so is a port that they cannot dial.
//!
//! A node cannot tell its own trouble from the bucket's, which is why it never judges itself. If the
//! bucket is slow for everyone, or one key is, no peer does better, and the node serves on as well as it can.
//! An overloaded bucket does not delay all alike, so every peer hears of a stall, and nobody judges while many have one.
//!
//! The report goes over the peer links, because the heartbeat would travel by the very path that is slow.
//! A node that reaches neither the bucket nor its peers loses its lease when its heartbeat expires.

use std::{pin::pin, sync::Arc, time::Duration};

use bucket::{Bucket, Likeness, Unanswered};
use futures::{
    StreamExt,
    future::join_all,
    stream::{self, FuturesUnordered},
};
use host::{Host, Instant, Map};
use parking_lot::Mutex;
use protocol::{Decisions, IncarnationId, Members, keys};

use super::absence::Absence;
use crate::{
    rpc::{
        message::{Notice, Stall, Trial},
        peers::Peers,
    },
    shared::Context,
};

/// A request that takes longer is slow. At about this latency, a node's votes begin to miss their deadline.
const SLOW: Duration = Duration::from_millis(400);
/// Slowness without a break for this long is a stall. A node that was replaced must be prompt for as long.
/// A node first reports after half of this, and a peer that does better must do so again after the other half.
const STALL: Duration = Duration::from_secs(8);
/// The trials in such a time. They are one [`SLOW`] apart.
const TRIALS: usize = (STALL.as_millis() / SLOW.as_millis()) as usize;
/// A peer must be this many times faster, in this many trials, to replace a node.
const MARGIN: u32 = 4;
/// More than one peer is asked, because it may be stalled itself.
const JUDGES: usize = 3;
/// If this many other nodes have stalled too, and they are over a third, the fault is the bucket's.
const MANY: usize = 3;
/// How long another node's stall counts. After an outage of the whole bucket, a node that is still stuck waits this long.
const LATELY: Duration = Duration::from_secs(10);
/// If this many have, it may be an overload that has yet to reach the rest, and a stall must last for [`LONG_STALL`].
const SEVERAL: usize = 2;
/// From its first report. That leaves time for a takeover within the 30 s that several faults are allowed.
const LONG_STALL: Duration = Duration::from_secs(14);
/// From about a second's round trip, payments between two nodes can miss their deadlines at every try.
const TOO_SLOW_FOR_A_PAIR: Duration = Duration::from_millis(800);
/// When more than one node has stalled, a judge also sends this many trials at once. Over a third must be prompt.
const BURST: usize = 24;

pub struct Watchdog {
    host: Host,
    bucket: Bucket,
    me: IncarnationId,
    members: Arc<Members>,
    decisions: Arc<Decisions>,
    peers: Arc<Peers>,
    absence: Arc<Absence>,
    /// The stall that we last reported or were getting over, and when.
    last_stall: Mutex<Option<(Stall, Instant)>>,
    /// When we first and last did better than each peer that is reporting a stall.
    outdone_at: Mutex<Map<IncarnationId, (Instant, Instant)>>,
    /// When each peer first and last reported a stall of its requests to the bucket.
    stalled_at: Mutex<Map<IncarnationId, (Instant, Instant)>>,
}

impl Watchdog {
    pub fn new(cx: &Context, peers: &Arc<Peers>, absence: &Arc<Absence>) -> Arc<Self> {
        Arc::new(Self {
            host: cx.host.clone(),
            bucket: cx.bucket.clone(),
            me: cx.me,
            members: cx.members.clone(),
            decisions: cx.decisions.clone(),
            peers: peers.clone(),
            absence: absence.clone(),
            last_stall: Mutex::default(),
            outdone_at: Mutex::default(),
            stalled_at: Mutex::default(),
        })
    }

    /// What our next incarnation must get over before it takes shards.
    pub fn stall(&self) -> Option<Stall> {
        if self.peers.pauses.are_repeated() {
            return Some(Stall { node: self.me, trial: Trial::Running, delay: STALL });
        }
        let (stall, at) = self.last_stall.lock().clone()?;
        (self.host.now() - at < 2 * STALL).then_some(stall)
    }

    /// Gets over the stall that we `inherited`, if any, and then watches for the next.
    pub async fn run(self: Arc<Self>, inherited: Option<Stall>, has_shards: impl Fn() -> bool + Sync) {
        if let Some(stall) = inherited {
            // A cordoned node claims shards when no other can, and must be replaced again once one could.
            let watch_if_needed = async {
                while !has_shards() {
                    self.host.sleep(SLOW).await;
                }
                self.watch().await
            };
            tokio::select! {
                biased;
                () = self.get_over(&stall) => {}
                () = watch_if_needed => {}
            }
            tracing::info!(trial = %stall.trial, "we are prompt again");
            self.peers.uncordon();
        }
        self.watch().await
    }

    /// Joining takes two requests. If they were slow, our predecessor's shards have waited all that time, and must not
    /// now wait for a whole stall more.
    pub async fn report_slow_start(self: Arc<Self>, joined_in: Duration) {
        if joined_in > STALL / 2 {
            let (trial, judges) = (Trial::Bucket(Likeness::of_listing(keys::NODES)), self.host.random());
            self.report(Stall { node: self.me, trial: trial.clone(), delay: joined_in / 2 }, judges);
            self.follow(trial, None, judges).await;
        }
    }

    async fn watch(&self) {
        tokio::join!(biased; self.watch_bucket(), self.watch_links(), self.bucket.keep_sounding());
    }

    async fn watch_bucket(&self) {
        loop {
            self.host.sleep(SLOW / 2).await;
            if let Some(suspect) = self.bucket.any_older_than(SLOW) {
                self.follow(Trial::Bucket(suspect.request.small()), Some(&suspect), self.host.random()).await;
            }
        }
    }

    async fn watch_links(&self) {
        loop {
            self.host.sleep(SLOW).await;
            if self.time(&Trial::Links, SLOW).await.is_none() {
                self.follow(Trial::Links, None, self.host.random()).await;
            }
        }
    }

    /// How long a trial takes, unless it fails or outlasts `limit`.
    async fn time(&self, trial: &Trial, limit: Duration) -> Option<Duration> {
        match trial {
            Trial::Bucket(request) => self.bucket.time(request, limit).await,
            // A slow link is pinged all the time anyway.
            Trial::Links => Some(self.peers.usual_round_trip(|_| true)).filter(|&took| took <= limit),
            Trial::Running => self.peers.pauses.is_steady().then_some(Duration::ZERO),
        }
    }

    /// Repeats a trial until it is prompt, and reports a stall if that takes long. It gives up in the end,
    /// because a key that is slow for everyone must not hide a stall that is ours.
    async fn follow(&self, trial: Trial, suspect: Option<&Unanswered>, judges: u64) {
        let time = async |turn: usize| {
            self.host.sleep(SLOW * turn as u32).await;
            self.time(&trial, STALL / 2).await.unwrap_or(STALL / 2)
        };
        let mut times = pin!(stream::iter(0..2 * TRIALS).map(time).buffer_unordered(2 * TRIALS));
        let mut report_at = self.host.now() + STALL / 2;
        while let Some(took) = times.next().await {
            let (trial, delay) = match suspect.map(|it| (it, self.bucket.stalled_for(it))) {
                _ if took > SLOW => (trial.clone(), took),
                // Requests like it are prompt, so the fault lies with its size or its very key.
                Some((suspect, delay)) if delay > SLOW => (Trial::Bucket(suspect.request.clone()), delay),
                _ => return,
            };
            if self.host.now() >= report_at {
                report_at = self.host.now() + 2 * SLOW;
                self.report(Stall { node: self.me, trial, delay }, judges);
            }
        }
    }

    /// The same `draw` picks the same peers, each of which has to hear of the stall twice.
    fn report(&self, stall: Stall, draw: u64) {
        // If half of our peers keep being paused, another would do better only by luck.
        if matches!(stall.trial, Trial::Links)
            && self.peers.usual_round_trip(|it| !self.absence.seems_paused(it)) <= SLOW
        {
            return;
        }
        if self.stall().is_none() {
            tracing::warn!(trial = %stall.trial, delay = ?stall.delay, "our work has stalled");
        }
        let roster = self.members.roster();
        let can_judge = |node: &_| !roster.is_cordoned(*node) && self.peers.is_connected(*node);
        let judges = Vec::from_iter(roster.live.keys().copied().filter(can_judge));
        let first = draw as usize % judges.len().max(1);
        if let Trial::Bucket(_) = stall.trial {
            judges.iter().for_each(|&peer| self.peers.tell(peer, Notice::AlsoStalled(self.me)));
        }
        for &judge in judges.iter().cycle().skip(first).take(JUDGES.min(judges.len())) {
            self.peers.tell(judge, Notice::Stalled(Box::new(stall.clone())));
        }
        // Peers that have replaced us hang up, and our links must not then pass for what we have to get over.
        let (now, mut last) = (self.host.now(), self.last_stall.lock());
        let is_of_links = |stall: &Stall| matches!(stall.trial, Trial::Links);
        if !is_of_links(&stall)
            || last.as_ref().is_none_or(|(last, at)| is_of_links(last) || now - *at > STALL)
        {
            *last = Some((stall, now));
        }
    }

    /// While many have stalled, they keep their shards. Our own deadlines follow our own requests, so if those are
    /// prompt, we must be told to wait for the others' votes.
    pub fn hear_of_stall(&self, peer: IncarnationId) {
        self.note_stalled(peer);
        if self.have_many_stalled(peer) && self.stall().is_none() {
            self.decisions.allow_for_overload(LATELY);
        }
    }

    fn note_stalled(&self, node: IncarnationId) {
        let (now, mut stalled_at) = (self.host.now(), self.stalled_at.lock());
        let first = stalled_at.get(&node).filter(|(_, last)| now - *last < STALL).map_or(now, |it| it.0);
        if stalled_at.insert(node, (first, now)).is_none() {
            stalled_at.retain(|_, (_, last)| now - *last < LATELY);
        }
    }

    /// How many of our peers other than `node` have lately stalled.
    fn others_stalled(&self, node: IncarnationId) -> usize {
        let (now, stalled_at) = (self.host.now(), self.stalled_at.lock());
        stalled_at.iter().filter(|(peer, (_, last))| **peer != node && now - *last < LATELY).count()
    }

    /// Whether so many have that we are only lucky, and each replacement would add its takeovers to the overload.
    fn have_many_stalled(&self, node: IncarnationId) -> bool {
        let stalled = self.others_stalled(node);
        stalled >= MANY && 3 * stalled > self.members.roster().live.len().saturating_sub(2)
    }

    fn may_be_passing_overload(&self, node: IncarnationId) -> bool {
        self.others_stalled(node) >= SEVERAL
            && self.stalled_at.lock().get(&node).is_some_and(|(first, last)| *last - *first < LONG_STALL)
    }

    /// Replaces a stalled peer if we are well ourselves, and do much better at its trial.
    pub async fn judge(self: Arc<Self>, Stall { node, trial, delay }: Stall) {
        let (limit, now) = (delay / MARGIN, self.host.now());
        self.outdone_at.lock().retain(|_, (_, last)| now - *last < STALL);
        let is_lucky = matches!(trial, Trial::Bucket(_)) && self.have_many_stalled(node);
        if is_lucky || !(self.wins_tie(node, &trial, delay) || self.does_better(&trial, limit).await) {
            return;
        }
        // When the bucket recovers for everyone, a slow trial from before would lose to ours from after.
        // So we act only on a report whose trial began after we had first done better.
        let (outdone_at, _) = *self
            .outdone_at
            .lock()
            .entry(node)
            .and_modify(|(_, last)| *last = now)
            .or_insert((self.host.now(), now));
        if now - outdone_at < STALL / 2 {
            return;
        }
        if let Trial::Bucket(request) = &trial
            && self.others_stalled(node) > 0
        {
            if self.may_be_passing_overload(node) {
                return;
            }
            // If we fail, we start again, so that the connections that we have gained go back to those who lack them.
            let outdone_at = self.outdone_at.lock().remove(&node);
            if outdone_at.is_none() || !self.has_room(request, limit).await {
                return;
            }
        }
        // If most nodes are stalled, the few that are well could not carry their load.
        let roster = self.members.roster();
        let cordoned = roster.live.values().filter(|member| member.cordoned).count();
        if roster.live.contains_key(&node) && 2 * cordoned <= roster.live.len() {
            self.members.declare_gone(node, "its work has stalled, and ours has not");
            self.members.announce_gone(node).await;
        }
    }

    /// A pair's one link is as slow for both, but either node would do better alone. As in a split, the higher id stays.
    fn wins_tie(&self, node: IncarnationId, trial: &Trial, delay: Duration) -> bool {
        matches!(trial, Trial::Links)
            && delay.min(self.peers.round_trip(node)) >= TOO_SLOW_FOR_A_PAIR
            && self.members.roster().live.len() == 2
            && self.me > node
            && self.peers.pauses.is_steady()
            && self.bucket.any_older_than(SLOW).is_none()
    }

    /// Whether [`MARGIN`] trials end within `limit` before too many do not. A bucket that fails or loses some of
    /// everyone's requests would seldom let that many pass in a row. Small ones overlap, so a lost one delays no verdict.
    async fn does_better(&self, trial: &Trial, limit: Duration) -> bool {
        let is_small = matches!(trial, Trial::Bucket(request) if request.is_small());
        let (at_once, most_missed) = if is_small { (MARGIN, 2 * MARGIN) } else { (1, MARGIN) };
        let (mut prompt, mut missed, mut trials) = (0, 0, FuturesUnordered::new());
        while prompt < MARGIN && missed < most_missed && self.is_well(trial, limit) {
            while (trials.len() as u32) < at_once {
                trials.push(self.time(trial, limit));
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
    async fn has_room(&self, request: &Likeness, limit: Duration) -> bool {
        let request = request.small();
        let times = join_all((0..BURST).map(|_| self.bucket.time(&request, limit.max(SLOW)))).await;
        3 * times.iter().flatten().count() > BURST
    }

    /// A trial can miss what ails every node, but then our own requests show it, now or not long ago.
    /// Our links are slow whenever most peers are dead, which must not keep us from judging a request to the bucket.
    fn is_well(&self, trial: &Trial, limit: Duration) -> bool {
        let is_past = |(ours, at): &(Stall, Instant)| match (&ours.trial, trial) {
            (Trial::Links, Trial::Bucket(_)) => true,
            _ => self.host.now() - *at > STALL / 2,
        };
        self.peers.pauses.is_steady()
            && self.last_stall.lock().as_ref().is_none_or(is_past)
            && self.bucket.any_older_than(SLOW).is_none_or(|it| self.bucket.stalled_for(&it) < limit)
    }

    /// Returns once the trial has mostly been prompt for a while. On a bucket that is slow for everyone,
    /// being twice as fast as in the stall has to do.
    async fn get_over(&self, stall: &Stall) {
        // A stall that was timed across a jump of the clock can be of any length, and a trial can be lost.
        let limit = match &stall.trial {
            Trial::Bucket(request) => (stall.delay / 2).clamp(SLOW, request.longest_wait()),
            Trial::Links | Trial::Running => SLOW.max(stall.delay / 2),
        };
        let mut prompt = 0;
        while prompt < TRIALS {
            *self.last_stall.lock() = Some((stall.clone(), self.host.now()));
            let time = self.time(&stall.trial, limit);
            let (took, ()) = tokio::join!(biased; time, self.host.sleep(SLOW));
            prompt = if took.is_some() { prompt + 1 } else { prompt.saturating_sub(2) };
        }
        *self.last_stall.lock() = None;
    }
}
