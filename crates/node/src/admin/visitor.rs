//! Calls to running nodes, each on a connection of its own.
//!
//! A copy of a bucket has the original's key and heartbeats, so the original's nodes answer for it too. That a node
//! serves *this* bucket shows only in what it writes here.

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use bucket::Bucket;
use futures::future::join_all;
use host::{Host, Network, Stream, TICK};
use protocol::{Clock, IncarnationId, Members, ShardId, keys};
use tokio::io::{ReadHalf, WriteHalf};
use values::SqlError;

use crate::{
    rpc::{
        channel::{Frame, Inbox, Outbox},
        link::HANG_UP_AFTER,
        message::{Notice, Reply, Request, StartPoint, Task},
        plan::Token,
        readers,
        refusal::{Cause, Refusal},
        status::NodeStatus,
        workload::Role,
    },
    shard::pins::PIN_TERM,
};

/// A snapshot may have much to upload.
const TASK_PATIENCE: Duration = Duration::from_secs(20);
const PINGS_UNTIL_HANG_UP: u32 = 5;

pub struct Visitor {
    host: Host,
    bucket: Bucket,
    clock: Arc<Clock>,
    network: Arc<dyn Network>,
}

/// An owner's word that it will spare the objects of a snapshot, for as long as it is the owner.
pub struct Loan {
    pub snapshot: pages::Head,
    shard: ShardId,
    owner: Node,
    pin: Token,
}

/// Its incarnation and address.
pub(super) type Node = (IncarnationId, Arc<str>);

impl Visitor {
    pub fn new(host: &Host, bucket: &Bucket, network: Arc<dyn Network>) -> Self {
        Self { host: host.clone(), bucket: bucket.clone(), clock: Clock::new(host), network }
    }

    /// Asks every node that has a heartbeat, for at most `most_shards` of its shards. Gives each
    /// one's address, and its status if it answered.
    pub async fn statuses(&self, most_shards: usize) -> Vec<(String, Option<NodeStatus>)> {
        let ask = async |node: Node| (node.1.to_string(), self.status(&node, most_shards).await);
        join_all(Members::survey(&self.bucket).await.into_iter().map(ask)).await
    }

    /// The part in the map of each node that answers, by its address. There is none before an upgrade is finished.
    pub async fn roles(&self) -> BTreeMap<String, Role> {
        if !crate::rpc::workload::has_maps() {
            return BTreeMap::new();
        }
        let ask = async |node: Node| match self
            .host
            .timeout(HANG_UP_AFTER, self.call(&node, None, Request::Role))
            .await?
        {
            Ok(Reply::Role(role)) => Some((node.1.to_string(), role)),
            _ => None,
        };
        join_all(Members::survey(&self.bucket).await.into_iter().map(ask))
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    pub(super) async fn running(&self) -> Vec<Node> {
        let nodes = Members::survey(&self.bucket).await;
        let answers = join_all(nodes.iter().map(|node| self.status(node, 0))).await;
        nodes.into_iter().zip(answers).filter_map(|(node, it)| it.map(|_| node)).collect()
    }

    /// The address of a node that answers, unless none does, or they serve another bucket.
    pub async fn serving(&self) -> Option<Arc<str>> {
        let (_, address) = self.running().await.into_iter().next()?;
        self.host
            .timeout(protocol::LEASE_TERM, until_heartbeat(&self.host, &self.bucket))
            .await
            .map(|()| address)
    }

    async fn status(&self, node: &Node, shards: usize) -> Option<NodeStatus> {
        match self.host.timeout(HANG_UP_AFTER, self.call(node, None, Request::Status { shards })).await? {
            Ok(Reply::Status(status)) => Some(*status),
            _ => None,
        }
    }

    /// Has the shard's owner publish a snapshot that holds every commit so far, and spare it.
    /// `None` if no node answers, or the one that does is not seen to write to this bucket.
    pub async fn borrow_snapshot(&self, shard: &ShardId) -> Result<Option<Loan>, SqlError> {
        let began = self.host.now();
        loop {
            let running = self.running().await;
            if running.is_empty() {
                return Ok(None);
            }
            match self.borrow_from(&running, shard).await {
                Ok(loan) => return Ok(loan),
                // One try may be lost on an owner that has failed, and the next on the takeover.
                Err(Refusal::Retry(..)) if self.host.now() - began < 3 * TASK_PATIENCE => {
                    self.host.sleep(TICK).await
                }
                Err(refusal) => return Err(refusal.into_error()),
            }
        }
    }

    async fn borrow_from(&self, running: &[Node], shard: &ShardId) -> Result<Option<Loan>, Refusal> {
        let mut owner = &running[self.host.random() as usize % running.len()];
        // Any node knows the shard's home, and the home knows its holder.
        for resolve in [false, true, true] {
            // The owner confirms that it still is the owner, with a write to its log.
            let (log, after) = (keys::log(owner.0), protocol::key_before_log(&self.bucket, owner.0).await);
            let before = self.bucket.list(&log, after.as_deref()).await;
            match self.ask(owner, shard, Task::Snapshot { fresh: true }, resolve).await {
                Err(Refusal::Elsewhere(holder)) => {
                    owner = running.iter().find(|node| node.0 == holder).ok_or(Cause::Unreachable)?;
                }
                Err(refusal) => return Err(refusal),
                Ok(_) if self.bucket.list(&log, after.as_deref()).await == before => return Ok(None),
                Ok(Reply::Published(head)) => {
                    let loan = Loan {
                        snapshot: *head,
                        shard: shard.clone(),
                        owner: owner.clone(),
                        pin: Token(self.host.random()),
                    };
                    // Without the pin, the snapshot may still last long enough.
                    let _ = self.pin(&loan, StartPoint::Tip).await;
                    return Ok(Some(loan));
                }
                Ok(reply) => return Err(Refusal::unexpected(reply)),
            }
        }
        Err(Cause::Moving.into())
    }

    /// Runs `work`, and only then lets the owner collect the snapshot.
    pub async fn holding<T>(&self, loan: Loan, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        let renew = async {
            loop {
                self.host.sleep(PIN_TERM / 10).await;
                let _ = self.pin(&loan, StartPoint::Pinned).await;
            }
        };
        let done = tokio::select! {
            biased;
            done = &mut work => done,
            never = renew => never,
        };
        // A notice has no reply, so a call follows it.
        let unpin =
            self.call(&loan.owner, Some(Notice::Unpin(loan.pin, None)), Request::Status { shards: 0 });
        self.host.timeout(HANG_UP_AFTER, unpin).await;
        done
    }

    async fn pin(
        &self,
        Loan { shard, owner, pin, .. }: &Loan,
        start_point: StartPoint,
    ) -> Result<Reply, Refusal> {
        self.ask(owner, shard, readers::pin(shard, *pin, start_point), false).await
    }

    async fn ask(&self, node: &Node, shard: &ShardId, task: Task, resolve: bool) -> Result<Reply, Refusal> {
        let request = Request::for_owner(shard, task, resolve);
        self.host.timeout(TASK_PATIENCE, self.call(node, None, request)).await.ok_or(Cause::Unreachable)?
    }

    async fn call(&self, node: &Node, first: Option<Notice>, request: Request) -> Result<Reply, Refusal> {
        self.dial(node).await?.call(first, request).await?
    }

    pub(super) async fn dial(&self, node: &Node) -> Result<Line, Cause> {
        let stream = self.network.connect(&node.1).await.map_err(|_| Cause::Unreachable)?;
        let (reader, writer) = tokio::io::split(stream);
        let (inbox, outbox) = (Inbox::new(reader, &self.clock), Outbox::new(&self.clock));
        Ok(Line { host: self.host.clone(), node: node.clone(), is_greeted: false, inbox, outbox, writer })
    }
}

/// Ends when some node has written a heartbeat to this bucket.
pub async fn until_heartbeat(host: &Host, bucket: &Bucket) {
    let first = bucket.list(keys::NODES, keys::PAST_TIME_MARKS).await;
    while bucket.list(keys::NODES, keys::PAST_TIME_MARKS).await == first {
        host.sleep(2 * TICK).await;
    }
}

/// A connection to one incarnation, for one call at a time.
pub(super) struct Line {
    host: Host,
    node: Node,
    is_greeted: bool,
    inbox: Inbox<ReadHalf<Box<dyn Stream>>>,
    outbox: Outbox,
    writer: WriteHalf<Box<dyn Stream>>,
}

impl Line {
    /// After the outer error it is of no more use.
    pub async fn call(
        &mut self,
        first: Option<Notice>,
        request: Request,
    ) -> Result<Result<Reply, Refusal>, Cause> {
        let Self { host, node: (node, address), is_greeted, inbox, outbox, writer } = self;
        // A node cancels the calls of a caller that is silent, and its answers to these show that it runs.
        let unanswered = AtomicU32::new(0);
        let ping = async {
            while unanswered.fetch_add(1, Relaxed) < PINGS_UNTIL_HANG_UP {
                host.sleep(HANG_UP_AFTER / PINGS_UNTIL_HANG_UP).await;
                outbox.send(&Frame::Ping);
            }
            Err(io::ErrorKind::TimedOut.into())
        };
        let listen = async {
            if !std::mem::replace(is_greeted, true)
                && !matches!(inbox.next(|| {}).await?, Frame::Here(answering, ..) if answering == *node)
            {
                return Err(io::ErrorKind::NotFound.into());
            }
            first.into_iter().for_each(|notice| outbox.send(&Frame::Notice(notice)));
            outbox.send(&Frame::Call(0, request, None));
            loop {
                match inbox.next(|| unanswered.store(0, Relaxed)).await? {
                    Frame::Return(_, response) => return Ok(response.result),
                    Frame::Here(..) => {}
                    _ => return Err(io::ErrorKind::InvalidData.into()),
                }
            }
        };
        let ended = tokio::select! {
            biased;
            Err(error) = outbox.pump(writer, host, || Duration::ZERO) => Err(error),
            result = listen => result,
            silence = ping => silence,
        };
        ended.map_err(|error: io::Error| {
            if error.kind() == io::ErrorKind::InvalidData {
                tracing::warn!(%address, %error, "refusing a node");
            }
            Cause::Unreachable
        })
    }
}

#[cfg(test)]
mod tests {
    use host::{Outgoing, Tcp};
    use lab::client::{Connection, Login};
    use protocol::{NodeId, Timestamp};
    use sql::{Effect, Statement};
    use stores::{Latency, MemoryStore};
    use values::SqlState;

    use super::*;
    use crate::{
        ClusterKey, Config, SecureNetwork, Writers,
        rpc::plan::{Goal, Part},
    };

    #[tokio::test(flavor = "multi_thread")]
    async fn a_reader_of_the_bucket_changes_nothing_through_a_peer_port() {
        let host = Host::real();
        let bucket = Bucket::new(host.clone(), Arc::new(MemoryStore::new(host.clone(), Latency::NONE)));
        let (key, port) =
            (ClusterKey::adopt(&bucket).await.unwrap(), Tcp::listen("127.0.0.1:0").await.unwrap());
        let advertise = port.address().to_string();
        let network = SecureNetwork::new(&host, port, &key, Writers::join(&host, &bucket, &advertise));
        let (front, tuning) = Default::default();
        let config = Config {
            id: NodeId(1),
            advertise,
            memory_bytes: 64 << 20,
            disk_cache: None,
            front,
            tuning,
            is_standby: false,
            has_been_standby: false,
        };
        let node = crate::Node::start(host.clone(), bucket.clone(), Arc::new(network), config).await;
        let (ours, theirs) = tokio::io::duplex(64 << 10);
        let served = node.clone();
        host.spawn(async move { served.serve(theirs).await });
        let mut client = Connection::open(ours, &Login::default()).await.unwrap();
        client.query("CREATE DATABASE shop; CREATE TABLE shop.t AS SELECT 1999 AS cents").await.unwrap();

        let visit = |writers| {
            Visitor::new(&host, &bucket, Arc::new(SecureNetwork::new(&host, Outgoing, &key, writers)))
        };
        let (reader, writer) =
            (visit(Writers::watch(&host, &bucket)), visit(Writers::join(&host, &bucket, "peer")));
        let (owner, shard) = (reader.running().await.remove(0), ShardId("shop".into()));
        let update =
            Statement::new("UPDATE t SET cents = cents + 1".into(), Default::default(), Effect::Write);
        let part = Arc::new(Part { statements: vec![update], ..Part::new(shard.clone()) });
        let Task::Step { pin, start_point, reveal, .. } = readers::pin(&shard, Token(1), StartPoint::Tip)
        else {
            unreachable!()
        };
        let commit = Task::Run(part.clone(), Goal::Commit);
        for task in [commit.clone(), Task::Step { part, pin, start_point, reveal }, Task::OpenToDrop] {
            let refusal = reader.ask(&owner, &shard, task, true).await.unwrap_err();
            assert_eq!(refusal.into_error().state, SqlState::INSUFFICIENT_PRIVILEGE);
        }
        let status = || Request::Status { shards: 0 };
        assert!(reader.call(&owner, Some(Notice::Unsteady), status()).await.is_err());
        reader.clock.observe(Timestamp(u64::MAX / 4));
        reader.call(&owner, None, status()).await.unwrap();
        assert!(node.shared.clock.now() < Timestamp(u64::MAX / 4));
        assert!(reader.borrow_snapshot(&shard).await.unwrap().is_some());

        // The same request is good from one who can write the bucket.
        writer.ask(&owner, &shard, commit, true).await.unwrap();
        assert_eq!(client.query("SELECT cents FROM shop.t").await.unwrap()[0].rows[0].text(0), Some("2000"));
    }
}
