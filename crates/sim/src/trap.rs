//! Stopping a node, or its requests, at a chosen point on either side of a request or a message.

use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use stores::Method;
use tokio::sync::SetOnce;

use crate::executor::Process;
use crate::network::ABROAD;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verb {
    Get,
    List,
    Put,
    Create,
    Delete,
    /// Bytes for a peer or a client.
    Send,
    Receive,
}

impl Verb {
    pub(crate) fn method(self) -> Method {
        match self {
            Self::Get => Method::Get,
            Self::List => Method::List,
            Self::Put | Self::Create => Method::Put,
            Self::Delete => Method::Delete,
            Self::Send | Self::Receive => unreachable!("{self:?} is no request to a bucket"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Before,
    /// It has taken effect, and the node has not heard.
    After,
}

/// Something that a node is doing.
#[derive(Clone, Copy)]
pub struct Event<'a> {
    pub node: usize,
    pub verb: Verb,
    pub keys: &'a [String],
}

/// Which events a trap is for.
#[derive(Clone, Debug)]
pub struct Point {
    pub side: Side,
    pub verb: Verb,
    /// Part of a key, such as `/lease/`.
    pub about: String,
    pub node: Option<usize>,
}

impl Point {
    pub fn before(verb: Verb, about: impl ToString) -> Self {
        Self { side: Side::Before, verb, about: about.to_string(), node: None }
    }

    pub fn after(verb: Verb, about: impl ToString) -> Self {
        Self { side: Side::After, ..Self::before(verb, about) }
    }

    pub fn by(self, node: usize) -> Self {
        Self { node: Some(node), ..self }
    }

    fn matches(&self, side: Side, event: Event) -> bool {
        (self.side, self.verb) == (side, event.verb)
            && self.node.is_none_or(|node| node == event.node)
            && (self.about.is_empty() || event.keys.iter().any(|key| key.contains(&self.about)))
    }
}

struct Armed {
    point: Point,
    /// The first node to reach it.
    sprung: SetOnce<usize>,
    /// If it is for one request and its copies, their keys, once they are known.
    only: Option<OnceLock<Vec<String>>>,
    lifted: Arc<SetOnce<()>>,
    /// If it has frozen a tool, which runs on no node that could be woken.
    tool: OnceLock<Process>,
}

/// Lifted when dropped.
pub struct Trap(Arc<Armed>);

impl Trap {
    /// The first node to reach it.
    pub async fn sprung(&self) -> usize {
        *self.0.sprung.wait().await
    }
}

impl Drop for Trap {
    fn drop(&mut self) {
        let _ = self.0.lifted.set(());
        self.0.tool.get().inspect(|tool| tool.resume());
    }
}

#[derive(Default)]
struct Snares(Mutex<Vec<Weak<Armed>>>);

impl Snares {
    fn set(&self, point: Point, one_key: bool) -> Trap {
        let only = one_key.then(OnceLock::new);
        let armed = Arc::new(Armed {
            point,
            sprung: SetOnce::new(),
            only,
            lifted: Arc::default(),
            tool: OnceLock::new(),
        });
        self.0.lock().push(Arc::downgrade(&armed));
        Trap(armed)
    }

    fn matching(&self, side: Side, event: Event) -> Vec<Arc<Armed>> {
        let mut snares = self.0.lock();
        snares.retain(|armed| armed.strong_count() > 0);
        let is_for = |armed: &Arc<Armed>| {
            let originals = || event.keys.iter().map(|key| protocol::keys::original(key));
            armed.point.matches(side, event)
                && armed.only.as_ref().is_none_or(|keys| {
                    originals().eq(keys.get_or_init(|| originals().map(String::from).collect()))
                })
        };
        snares.iter().filter_map(Weak::upgrade).filter(is_for).collect()
    }
}

#[derive(Default)]
pub struct Traps {
    freezes: Snares,
    stalls: Snares,
    /// Set where shippers run. One is frozen until its trap is lifted.
    pub(crate) freezes_tools: OnceLock<()>,
}

impl Traps {
    /// Pauses the first node to reach `point`, right there. It is then to be resumed or killed.
    pub fn freeze(&self, point: Point) -> Trap {
        self.freezes.set(point, false)
    }

    /// Holds up every bucket request at `point`, while its sender runs on. One that is held before
    /// its effect still has it when the trap is lifted, whatever has become of the sender.
    pub fn stall(&self, point: Point) -> Trap {
        self.stalls.set(point, false)
    }

    /// As [`Traps::stall`], but only for the first key to reach `point`, and for that of its copy.
    pub fn stall_one_key(&self, point: Point) -> Trap {
        self.stalls.set(point, true)
    }

    pub(crate) fn freeze_if_due(&self, side: Side, event: Event, process: &Process) {
        let is_tool = event.node > ABROAD;
        let may_freeze = event.node < ABROAD || is_tool && self.freezes_tools.get().is_some();
        for armed in self.freezes.matching(side, event).into_iter().filter(|_| may_freeze) {
            if process.is_running() && armed.sprung.set(event.node).is_ok() {
                tracing::info!(node = event.node, point = ?armed.point, "frozen");
                process.pause();
                if is_tool {
                    let _ = armed.tool.set(process.clone());
                }
            }
        }
    }

    pub(crate) async fn stall_if_due(&self, side: Side, event: Event<'_>) {
        let spring = |armed: Arc<Armed>| {
            let _ = armed.sprung.set(event.node);
            armed.lifted.clone()
        };
        let holding: Vec<_> = self.stalls.matching(side, event).into_iter().map(spring).collect();
        for lifted in holding {
            lifted.wait().await;
        }
    }
}

/// The folder with the leases and later directories of a database's group.
pub fn leases_of(database: &str) -> String {
    protocol::keys::group(protocol::ShardId(database.into()).group())
}
