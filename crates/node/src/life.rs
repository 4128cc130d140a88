//! One incarnation of a node: its log, its view of the cluster, and the shards it owns.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use bucket::Bucket;
use front::Cancel;
use futures::future::BoxFuture;
use host::Host;
use protocol::{
    Compactor, Decisions, IncarnationId, Log, LogRecovery, Members, Resolver, Sequencer, Ticket, TxnId,
};

use crate::{
    Shared,
    admission::Admission,
    errands::Errands,
    message::{Cause, Notice, Refusal, Reply, Request, Response, Token},
    owner::{LOG_STUCK, Owner},
    peers::{CallError, Peers},
    routes::Routes,
    sequencing::{PeerSequencers, Sequencing},
};

/// How long an answer waits for the bucket or a decision: well past the time it takes to force one.
const ANSWER_DEADLINE: Duration = Duration::from_secs(5);

pub struct Life {
    pub shared: Arc<Shared>,
    /// Stopped when the log ends, and all this life's duties with it.
    pub host: Host,
    pub bucket: Bucket,
    pub me: IncarnationId,
    pub log: Arc<Log>,
    pub keeper: Arc<Compactor>,
    pub members: Arc<Members>,
    pub decisions: Arc<Decisions>,
    pub resolver: Arc<Resolver>,
    pub sequencer: Sequencer,
    pub estates: LogRecovery,
    pub peers: Peers,
    pub routes: Routes,
    pub owner: Owner,
    pub admission: Admission,
    pub sequencing: Sequencing,
    pub errands: Errands,
}

impl Life {
    /// With `aside`, it takes no shards until it has reached its peers.
    pub async fn begin(shared: &Arc<Shared>, aside: bool) -> Arc<Self> {
        let (host, bucket, tuning) =
            (shared.host.scope(), shared.bucket.clone(), &shared.config.tuning.protocol);
        let me = IncarnationId(host.random());
        let log = Log::start(&host, &bucket, me, tuning);
        let members =
            Members::join(&host, &bucket, &log, shared.config.advertise.as_str().into(), aside).await;
        let decisions = Decisions::new(&host, &bucket);
        let life = Arc::new_cyclic(|life: &Weak<Self>| {
            let life = life.clone();
            let announce = Box::new(move |txn: TxnId, decision| {
                life.upgrade().inspect(|life| life.tell(txn.coordinator, Notice::Decided(txn, decision)));
            });
            let resolver = Resolver::new(&host, &bucket, &decisions);
            Self {
                shared: shared.clone(),
                keeper: Compactor::start(&host, &bucket, &log, tuning),
                sequencer: Sequencer::new(&host, &bucket, me, tuning, announce),
                estates: LogRecovery::new(&host, &bucket, me, &resolver),
                peers: Peers::default(),
                routes: Routes::default(),
                owner: Owner::new(&shared.budget),
                admission: Admission::default(),
                sequencing: Sequencing::default(),
                errands: Errands::default(),
                host,
                bucket,
                me,
                log,
                members,
                decisions,
                resolver,
            }
        });
        life.host.duty(life.resolver.clone().resolve_late(PeerSequencers(life.clone())));
        life.host.duty(life.clone().accept_peers());
        life.host.duty(life.clone().watch_links());
        life.host.duty(life.clone().follow_roster());
        life.host.duty(life.clone().watch_isolation());
        life.host.duty(life.clone().keep_snapshots());
        life.host.duty(life.clone().serve_writers());
        life.host.duty(life.clone().sweep());
        life.host.duty(life.clone().lend_cache());
        life.host.duty(life.clone().sound_bucket());
        life.host.duty(life.clone().balance());
        life.host.duty(life.clone().keep_doors());
        life.greet_peers().await;
        tracing::info!(incarnation = %me, address = shared.config.advertise, "joined the cluster");
        life
    }

    pub fn token(&self) -> Token {
        Token(self.host.random())
    }

    pub async fn call(
        self: &Arc<Self>,
        node: IncarnationId,
        request: Request,
    ) -> Result<Response, CallError> {
        match node == self.me {
            true => Ok(self.handle(request, None).await),
            false => self.call_peer(node, request).await,
        }
    }

    /// The callee is told the deadline, and told to stop once `cancel` is set. It replies all the same,
    /// because only it knows whether a commit is already in flight.
    pub async fn call_cancellably(
        self: &Arc<Self>,
        node: IncarnationId,
        request: Request,
        cancel: &Cancel,
    ) -> Result<Response, CallError> {
        match node == self.me {
            true => Ok(self.handle(request, Some(cancel.clone())).await),
            false => self.call_peer_with(node, request, Some(cancel)).await,
        }
    }

    pub fn tell(&self, node: IncarnationId, notice: Notice) {
        if node == self.me { self.notice(notice) } else { self.peers.tell(node, notice) }
    }

    /// Boxed, because a coordinator calls its own node.
    pub fn handle(self: &Arc<Self>, request: Request, cancel: Option<Cancel>) -> BoxFuture<'_, Response> {
        let plain = |result| Response { result, heat: None };
        match request {
            Request::Owner { shard, task, creates, insist } => {
                Box::pin(self.as_owner(shard, task, creates, insist, cancel.unwrap_or_default()))
            }
            Request::Prepare { hold, txn, goal, reached } => {
                Box::pin(async move { plain(self.prepare(hold, txn, goal, reached).await) })
            }
            Request::Term { least } => Box::pin(async move { plain(self.offer_term(least)) }),
            Request::Inquire(inquiry) => {
                Box::pin(async move { plain(Ok(Reply::Report(self.sequencer.report(inquiry)))) })
            }
            Request::Confirm => Box::pin(async move { plain(self.confirm().await.map(|()| Reply::Done)) }),
            Request::Holding(holder, shards) => {
                shards.iter().for_each(|shard| self.routes.set_holder(shard, Some(holder)));
                Box::pin(std::future::ready(plain(Ok(Reply::Done))))
            }
            Request::Sessions(inquiry) => {
                Box::pin(async move { plain(Ok(Reply::Sessions(self.shared.front.answer(&inquiry)))) })
            }
            Request::WindUp(dead) => Box::pin(async move { plain(self.wind_up_for_peer(dead).await) }),
            Request::Status { shards } => {
                Box::pin(async move { plain(Ok(Reply::Status(Box::new(self.status(shards))))) })
            }
        }
    }

    pub fn notice(&self, notice: Notice) {
        match notice {
            Notice::Renew(hold) => self.owner.holds.renew(hold, self.host.now()),
            Notice::Release(hold) => drop(self.owner.holds.take(hold)),
            Notice::Unpin(pin, ended) => {
                self.owner.pins.remove(pin);
                ended.inspect(|&transaction| self.owner.turns.waste(transaction));
            }
            Notice::Decided(txn, decision) => self.decisions.learn(txn, decision),
            Notice::Propose(proposal) => self.sequencer.propose(proposal),
        }
    }

    /// Drops `work` where it stands once its caller has given up, so it must not append anything.
    /// Work that is ready at once is never refused, and costs no timer.
    pub async fn unless_canceled<T>(
        &self,
        cancel: &Cancel,
        work: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<T, Refusal> {
        tokio::select! {
            biased;
            done = work => done,
            refusal = async { Box::pin(self.until_canceled(cancel)).await } => Err(refusal),
        }
    }

    async fn until_canceled(&self, cancel: &Cancel) -> Refusal {
        tokio::select! {
            biased;
            () = cancel.due(&self.host) => Refusal::Canceled,
            () = self.host.stopped() => Cause::Fenced.into(),
        }
    }

    /// Waits for the bucket's word, but not for ever and not beyond this life.
    #[track_caller]
    pub fn within_deadline<T>(
        &self,
        wait: impl Future<Output = T>,
    ) -> impl Future<Output = Result<T, Cause>> {
        let here = host::waiting_here();
        async move {
            tokio::select! {
                biased;
                done = wait => Ok(done),
                () = self.host.stopped() => Err(Cause::Fenced),
                () = self.patience() => Err(Cause::BucketSlow),
                never = here => match never {},
            }
        }
    }

    /// Ends sooner if our own log is stuck, since then we are probably cut off from the bucket.
    async fn patience(&self) {
        let deadline = self.host.now() + ANSWER_DEADLINE;
        self.host.sleep(LOG_STUCK).await;
        while self.host.now() < deadline && self.log.lag() < LOG_STUCK {
            self.host.sleep(LOG_STUCK / 8).await;
        }
    }

    /// Waits for a log write first sent after now, which shows that we reach the bucket and are not fenced.
    pub async fn confirm(&self) -> Result<(), Refusal> {
        self.settle(Ticket { gate: self.log.confirm(), depends_on: None }, false).await.map(drop)
    }
}
