//! One life of a node, from joining the cluster until its log ends.
//!
//! This file only builds the parts and starts their background tasks. Each part owns its state and is
//! handed the parts that it uses, so none of them knows the whole.

use std::{
    pin::pin,
    sync::{Arc, Weak},
};

use bucket::Bucket;
use host::{Admission, Host, Lanes, POLL_EVERY, TICK};
use parking_lot::RwLock;
use protocol::{Compactor, Decisions, IncarnationId, Log, LogRecovery, Members, Resolver, Sequencer, TxnId};

use crate::{
    admin::views::Views,
    cluster::{
        cleanup::Cleanup,
        court::Court,
        judge::{SILENT_FOR, subjects_of},
        mapper::Mapper,
        observer::Observer,
        probation::Probation,
        recovery::Recovery,
        restart::Restart,
        routes::Router,
        time::Timekeeper,
    },
    gateway::{numbers::Numbers, pacing::Pacing},
    health::Health,
    proof::Prover,
    rpc::{
        call::Caller,
        message::{Notice, Request},
        peers::Peers,
        server::Server,
        workload::Report,
    },
    shard::{
        backpressure::Backpressure, capture::Capture, claims::Groups, closing::Closer,
        copies::Copies as SharedCopies, expiry::Expirer, filing::Filer, handover::Handovers, heir::Heir,
        locker::Locker, meter::Meter, notifier::Notifier, open::Shards, pins::Pins, placement::Placement,
        purge::Purger, run::Runner, sharing::Sharer, snapshots::Snapshotter, standby::Standbys,
        unowned::UnownedGroups, uploads::Uploads, warming::Warmer, write::Writer,
    },
    shared::{Context, Shared},
    shipping::{applier::Applier, follower::Follower},
    txn::{
        catalog::Catalog,
        changes::Feeder,
        coordinator::Coordinator,
        copy::Copies,
        fleet::Scanner,
        joint_snapshot::JointSnapshots,
        lending::Lending,
        local::LocalTransactions,
        overlay::Overlays,
        parking::Parking,
        participant::Participant,
        past::Past,
        sequences::Sequences,
        sequencing::{PeerSequencers, Sequencing},
    },
};

pub struct Incarnation {
    pub shared: Arc<Shared>,
    pub host: Host,
    pub bucket: Bucket,
    pub me: IncarnationId,
    pub log: Arc<Log>,
    pub members: Arc<Members>,
    pub decisions: Arc<Decisions>,
    pub resolver: Arc<Resolver>,
    pub admission: Arc<Admission>,
    pub pacing: Pacing,
    pub numbers: Numbers,
    pub health: Arc<Health>,
    pub prover: Arc<Prover>,
    pub peers: Arc<Peers>,
    pub court: Arc<Court>,
    pub router: Arc<Router>,
    pub recovery: Arc<Recovery>,
    pub restart: Arc<Restart>,
    pub timekeeper: Arc<Timekeeper>,
    pub cleanup: Arc<Cleanup>,
    pub pins: Arc<Pins>,
    pub notifier: Arc<Notifier>,
    pub snapshotter: Arc<Snapshotter>,
    purger: Arc<Purger>,
    pub backpressure: Arc<Backpressure>,
    pub shards: Arc<Shards>,
    pub heir: Arc<Heir>,
    pub standbys: Arc<Standbys>,
    pub mapper: Arc<Mapper>,
    pub meter: Arc<Meter>,
    pub placement: Arc<Placement>,
    pub sequencing: Arc<Sequencing>,
    /// The writes to each shard, with when they came.
    pub lanes: Lanes<protocol::ShardId, (Request, Caller, host::Instant)>,
    pub parking: Arc<Parking>,
    pub local: Arc<LocalTransactions>,
    pub sequences: Arc<Sequences>,
    pub overlays: Arc<Overlays>,
    pub participant: Arc<Participant>,
    pub coordinator: Arc<Coordinator>,
    pub joint_snapshots: Arc<JointSnapshots>,
    pub past: Arc<Past>,
    pub catalog: Catalog,
    pub feeder: Feeder,
    pub scanner: Scanner,
    pub capture: Arc<Capture>,
    pub copies: Arc<Copies>,
    pub lending: Arc<Lending>,
    pub shared_copies: Arc<SharedCopies>,
    pub sharer: Arc<Sharer>,
    pub views: Arc<Views>,
    pub follower: Arc<Follower>,
    pub applier: Applier,
}

impl Incarnation {
    async fn begin(shared: &Arc<Shared>, probation: Option<Probation>) -> Arc<Self> {
        let (host, bucket) = (shared.host.scope(), shared.bucket.clone());
        let me = IncarnationId(host.random());
        let decisions = Decisions::new(&host, &bucket);
        let log = Log::start(&host, &bucket, &shared.clock, &decisions, me, &shared.config.tuning.protocol);
        let members = {
            let mut joining =
                pin!(Members::join(&host, &bucket, &log, shared.config.location(), probation.is_some()));
            match host.timeout(SILENT_FOR, &mut joining).await {
                Some(members) => members,
                None => {
                    // We could only refuse our clients, and a pool keeps any connection that answers.
                    shared.front.turn_away();
                    joining.await
                }
            }
        };
        shared.heed_retirement(&members);
        if probation.as_ref().is_none_or(|it| !it.is_cut_off) {
            shared.front.reopen();
        }
        let cx = Context { shared: shared.clone(), host, bucket, me, log, members, decisions };
        let incarnation = Arc::new_cyclic(|this| Self::assemble(&cx, this));
        let is_new_process = probation.is_none();
        incarnation.start_tasks(cx, probation);
        incarnation.peers.greet_peers().await;
        incarnation.restart.begin(is_new_process);
        shared.clock.end_dispute();
        tracing::info!(incarnation = %me, address = shared.config.advertise, "joined the cluster");
        incarnation
    }

    fn assemble(cx: &Context, this: &Weak<Self>) -> Self {
        let Context { shared, host, bucket, .. } = cx;
        let (tuning, resolver) = (&shared.config.tuning.protocol, Resolver::new(host, bucket, &cx.decisions));
        let roster = cx.members.roster();
        let health = Health::new(cx);
        let prover = Prover::new(cx, &health);
        let peers = Peers::new(cx, this.clone());
        let court = Court::new(cx, &peers);
        let router = Router::new(cx, &peers);
        let announcer = peers.clone();
        let announce = Box::new(move |txn: TxnId, decision, stored_below| {
            announcer.tell(txn.coordinator, Notice::Decided(txn, decision, stored_below))
        });
        let sequencing = Sequencing::new(
            cx,
            &health,
            &peers,
            &court,
            Sequencer::new(host, bucket, cx.me, tuning, announce),
        );
        let recovery = Recovery::new(
            cx,
            &health,
            &peers,
            &sequencing,
            LogRecovery::new(host, bucket, &shared.clock, cx.me, &resolver),
        );
        let timekeeper = Timekeeper::new(cx, &health, &prover, &peers, &recovery);
        let filer = Filer::new(cx, Compactor::start(host, bucket, &cx.log, tuning));
        let groups = Groups::new(cx, &router, &recovery, &filer);
        let cleanup = Cleanup::new(cx, &router, &recovery, &groups);
        let pins = Pins::new(cx);
        let runner = Runner::new(cx, &health, &prover, &pins, &peers);
        let snapshotter = Snapshotter::new(cx, &prover, &runner, &filer);
        let backpressure = Backpressure::new(cx, &health, &snapshotter);
        let uploads = Uploads::new(cx, &health);
        let shared_copies = SharedCopies::new(cx, &health, &router);
        let sharer = Sharer::new(cx, &health, &prover, &peers, &recovery);
        let locker = Locker::new(cx, &runner, &uploads, &sharer);
        let notifier = Notifier::new(cx);
        let writer = Writer::new(cx, &snapshotter, &uploads, &notifier);
        let purger = Purger::new(cx, &prover, &runner, &snapshotter, &writer);
        let shards =
            Shards::new(cx, &health, &router, &recovery, &snapshotter, &groups, &pins.lock_transfers);
        let handovers =
            Handovers::new(cx, &health, &prover, &peers, &router, &snapshotter, &shards, &notifier);
        let mapper = Mapper::new(cx, &peers);
        let meter = Meter::new(cx, &shards);
        let placement = Placement::new(cx, &health, &peers, &court, &meter, handovers, &shards);
        let participant = Participant::new(
            cx,
            &health,
            &peers,
            &pins,
            &runner,
            &locker,
            &backpressure,
            &writer,
            &shared_copies,
        );
        let coordinator = Coordinator::new(cx, &health, &peers, &router, &sequencing);
        let joint_snapshots = JointSnapshots::new(cx, &peers, &router, &coordinator);
        let local = LocalTransactions::new(
            cx,
            &health,
            &prover,
            &runner,
            &locker,
            &backpressure,
            &writer,
            &joint_snapshots,
            &shared_copies,
        );
        let sequences = Sequences::new(cx, &health, &prover, &locker, &writer);
        let overlays = Overlays::new(cx, &health, &prover, &pins, &runner, &joint_snapshots, &shared_copies);
        let past = Past::new(cx, &health, &prover, &timekeeper, &runner);
        let catalog = Catalog::new(cx, &health, &prover, &shards, &local, &past);
        let copies = Copies::new(cx, &health, &prover, &router, &backpressure, &writer);
        let lending = Lending::new(cx, &health, &prover, &timekeeper, &runner, &snapshotter, &past);
        let views = Views::new(cx, &peers);
        Self {
            shared: shared.clone(),
            host: host.clone(),
            bucket: bucket.clone(),
            me: cx.me,
            log: cx.log.clone(),
            members: cx.members.clone(),
            decisions: cx.decisions.clone(),
            resolver,
            heir: Heir::new(cx, &router, &recovery, &shards),
            standbys: Standbys::new(cx, &peers, &shards),
            feeder: Feeder::new(cx, &health, &prover, &shards, &past),
            scanner: Scanner::new(cx, &health, &prover, &runner, &shards, &past),
            capture: Capture::new(cx, &shards),
            restart: Restart::new(cx, &peers, &router, &recovery),
            follower: Follower::new(cx, &router),
            applier: Applier::new(cx, &prover, &backpressure, &writer),
            admission: Arc::default(),
            pacing: Pacing::new(host),
            numbers: Numbers::new(cx.me, roster.live.keys().chain(&roster.gone).copied()),
            lanes: Lanes::new(crate::shard::state::LONGEST_QUEUE),
            parking: Parking::new(cx, &health, &prover, &writer),
            health,
            prover,
            peers,
            court,
            router,
            recovery,
            timekeeper,
            cleanup,
            pins,
            notifier,
            snapshotter,
            purger,
            backpressure,
            shards,
            mapper,
            meter,
            placement,
            sequencing,
            local,
            sequences,
            overlays,
            participant,
            coordinator,
            joint_snapshots,
            past,
            catalog,
            copies,
            lending,
            shared_copies,
            sharer,
            views,
        }
    }

    fn start_tasks(self: &Arc<Self>, cx: Context, probation: Option<Probation>) {
        let host = &self.host;
        host.duty(self.resolver.clone().resolve_late(PeerSequencers(self.sequencing.clone())));
        host.duty(self.decisions.clone().run_callbacks());
        let peers = self.peers.clone();
        host.duty(self.resolver.clone().keep_telling(move |it| peers.tell_all(&Notice::Sealed(it))));
        host.duty(Server::new(&cx, &self.peers, self.clone()).accept_peers());
        host.duty(self.clone().follow_roster());
        let peers = self.peers.clone();
        host.duty(self.members.clone().stand_in_for_heartbeats(move || peers.say_alive()));
        host.duty(self.court.clone().testify(Observer::new(&cx, &self.peers, &self.court.watchdog)));
        let heir = self.heir.clone();
        host.duty(self.court.clone().sit(move |suspects| heir.suspect(suspects)));
        host.duty(self.clone().watch_ourselves(probation));
        host.duty(self.timekeeper.clone().keep_marking());
        host.duty(self.capture.clone().keep_in_step());
        host.duty(self.snapshotter.clone().keep_snapshots());
        host.duty(self.snapshotter.clone().keep_shrinking());
        host.duty(Expirer::new(&cx, &self.snapshotter, &self.shards, &self.router, &self.purger).go_round());
        let unowned = UnownedGroups::new(&cx, &self.recovery, &self.shards, &self.snapshotter);
        host.duty(unowned.clone().keep_claiming());
        if self.shared.pages.has_disk() {
            host.duty(Warmer::new(&cx, &self.shards, &unowned).keep_warming());
        }
        host.duty(Closer::new(&cx, &self.snapshotter, &self.shards).keep_closing());
        host.duty(self.standbys.clone().keep_telling());
        host.duty(self.backpressure.clone().serve_writers());
        host.duty(self.clone().tick());
        host.duty(self.clone().balance_memory());
        host.duty(self.pins.clone().end_unclaimed(self.peers.clone()));
        host.duty(self.clone().keep_reporting());
        host.duty(self.mapper.clone().keep_mapping());
        host.duty(self.placement.clone().balance());
        host.duty(self.placement.clone().flee_slow_log());
        host.duty(self.admission.clone().serve_queues(host.clone()));
        if self.shared.is_standby() {
            host.duty(self.follower.clone().follow_until_promoted());
        }
    }

    fn context(&self) -> Context {
        Context {
            shared: self.shared.clone(),
            host: self.host.clone(),
            bucket: self.bucket.clone(),
            me: self.me,
            log: self.log.clone(),
            members: self.members.clone(),
            decisions: self.decisions.clone(),
        }
    }

    async fn watch_ourselves(self: Arc<Self>, probation: Option<Probation>) {
        if let Some(probation) = probation {
            // A cordoned node claims shards when no other can, and must be replaced again once one could.
            let watch_if_needed = async {
                while self.shards.is_empty() {
                    self.host.sleep(TICK).await;
                }
                self.court.watchdog.watch().await
            };
            let cx = self.context();
            tokio::select! {
                biased;
                () = probation.serve(&cx, &self.peers, &self.court) => {}
                () = watch_if_needed => {}
            }
        }
        self.court.watchdog.watch().await
    }

    async fn keep_reporting(self: Arc<Self>) {
        loop {
            let (workload, groups) = self.meter.measure().await;
            self.mapper.report(Report { workload, groups, term: self.sequencing.own_term() });
        }
    }

    /// Passes each change of membership on to the parts that act on it.
    async fn follow_roster(self: Arc<Self>) {
        let (mut before, joined_at) = (self.members.roster(), self.host.now());
        loop {
            let roster = self.members.roster();
            roster.live.keys().for_each(|&node| self.peers.dial(node));
            if roster.homes_changed_at != before.homes_changed_at {
                self.placement.tell_new_homes(&before, &roster);
                if self.host.now() - joined_at > bucket::LONGEST_WAIT {
                    self.router.crowd.follow(&before, &roster, self.host.now());
                }
                before = roster.clone();
            }
            self.cleanup.follow(&roster);
            self.heir.follow(&roster);
            self.shared.note_departures(&roster.gone);
            self.shared.heed_retirement(&self.members);
            self.members.changed().await;
        }
    }

    /// The one periodic check. It finds the peers that have gone quiet, and releases what we keep for them.
    async fn tick(self: Arc<Self>) {
        for round in 1.. {
            let due = self.host.now() + TICK;
            self.host.sleep_until(due).await;
            let now = self.host.now();
            let observed = Vec::from_iter(subjects_of(&self.members.roster(), self.me));
            self.peers.check_links(round, now, now - due, &observed);
            self.participant.holds.lapse(now, &self.peers);
            self.bucket.note_peers_wait(self.peers.takeover_wait(now));
            self.router.crowd.review(now, |former| self.heir.has_caught_up(former));
            self.pacing.review(&self.members.roster(), &self.bucket, now);
            // These are in no hurry, and take longer.
            if round % 5 == 0 {
                self.past.lapse(now);
            }
            if round % 10 == 0 {
                self.shared.metrics.log_events(&self.resolver);
                self.pins.lapse_pins();
                self.notifier.lapse(now);
                self.feeder.lapse(now);
            }
        }
    }

    /// Charges readers for the old versions that they keep, and keeps the cache smaller by what tenants' work holds.
    async fn balance_memory(self: Arc<Self>) {
        let (Shared { engine, front, pages, .. }, mut lent) = (&*self.shared, 0);
        loop {
            let tip_of = |id: &_| Some(self.shards.get(id)?.state.lock().history.tip_state().clone());
            if self.pins.readers.weigh(engine.pool(), tip_of) || engine.pool().debtor().is_some() {
                self.pins.lapse_pins();
            }
            let plans = (engine.kept_bytes() + front.plan_bytes() + self.shards.memory_bytes())
                .saturating_sub(crate::budget::RESERVED_FOR_PLANS);
            // It grows back slowly, since a cache that is emptied every few moments is no use.
            let pooled = engine.pool().bytes_held()
                + front.transit.bytes_held()
                + self.notifier.kept_bytes()
                + self.shared_copies.memory_bytes();
            lent = (lent - lent / 16).max(pooled + front.prepared_bytes() + plans);
            pages.lend_memory(lent).await;
            self.host.sleep(2 * TICK).await;
        }
    }

    /// Lets the transactions that we take part in finish, and announces that we are gone.
    pub async fn take_leave(&self) {
        while !self.decisions.in_doubt().is_empty() || self.sequencing.sequencer.is_in_use() {
            self.host.sleep(POLL_EVERY).await;
        }
        self.log.confirm().wait().await;
        self.log.end("we are shutting down");
        self.members.announce_gone(self.me).await;
    }

    pub fn stop(&self) {
        self.host.stop();
        self.restart.end();
        self.shared.metrics.log_events(&self.resolver);
    }
}

/// A node's incarnations, one after another.
pub struct Incarnations {
    pub shared: Arc<Shared>,
    current: RwLock<Arc<Incarnation>>,
}

impl Incarnations {
    pub async fn start(shared: &Arc<Shared>) -> Arc<Self> {
        let current = RwLock::new(Incarnation::begin(shared, None).await);
        let incarnations = Arc::new(Self { shared: shared.clone(), current });
        shared.host.duty(incarnations.clone().reincarnate());
        incarnations
    }

    pub fn current(&self) -> Arc<Incarnation> {
        self.current.read().clone()
    }

    pub fn current_id(&self) -> IncarnationId {
        self.current.read().me
    }

    /// A fenced node starts again under a new id without exiting, so that a brief fault costs neither its
    /// caches nor its clients' connections.
    async fn reincarnate(self: Arc<Self>) {
        let mut probation = None;
        loop {
            let old = self.current();
            let cause = old.log.ended().await;
            tracing::warn!(incarnation = %old.me, cause, "fenced; starting a new incarnation");
            self.shared.metrics.fences.get_or_create(&[("cause", cause)]).inc();
            self.shared.metrics.all_fences.inc();
            probation =
                Some(Probation::after(&old.context(), &old.peers, &old.court, cause, probation.as_ref()));
            old.stop();
            if probation.as_ref().is_some_and(|it| it.is_cut_off) {
                self.shared.front.turn_away();
            }
            let (next, ()) = tokio::join!(biased; Incarnation::begin(&self.shared, probation.clone()), old.members.announce_gone(old.me));
            *self.current.write() = next;
        }
    }
}
