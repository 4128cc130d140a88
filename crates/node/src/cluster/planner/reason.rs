//! Why a map is written, in the words that `status` and the log show.

use std::{fmt, sync::Arc};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reason {
    First,
    /// With the owners' mean, in percent.
    Busy(u16),
    Full(u16),
    Quiet(u16),
    Absent,
    SharedMachines,
    Restored,
    /// Each with its lateness, and that of a steady owner.
    Late {
        nodes: Vec<(Arc<str>, u16)>,
        others: u16,
    },
    Steady,
    Needed,
    Recovered,
    Uneven {
        node: Arc<str>,
        load: u16,
        mean: u16,
        moved: usize,
    },
    UnsteadyOwner {
        node: Arc<str>,
        millis: u16,
    },
    UnsteadySequencer {
        node: Arc<str>,
        millis: u16,
        others: u16,
    },
    Order,
}

impl Reason {
    /// Whether it is for the load, the data or an absence, which the budget for moves does not hold back.
    pub(super) fn is_exempt(&self) -> bool {
        use Reason::*;
        matches!(self, First | Busy(_) | Full(_) | Quiet(_) | Absent | Needed | Uneven { .. })
    }
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::First => write!(f, "there were more nodes than a cluster begins with as owners"),
            Self::Busy(percent) => write!(f, "the owners were {percent}% busy"),
            Self::Full(percent) => write!(f, "the open databases came to {percent}% of the owners' caches"),
            Self::Quiet(percent) => write!(f, "the owners had long been quiet, and were {percent}% busy"),
            Self::Absent => write!(f, "an owner had gone"),
            Self::SharedMachines => write!(f, "owners shared a machine while another had fewer"),
            Self::Restored => write!(f, "the last map was lost or damaged"),
            Self::Late { nodes, others } => {
                nodes.iter().try_for_each(|(node, millis)| {
                    write!(f, "{node} lost {millis} ms a second to stalls, ")
                })?;
                write!(f, "and steady owners {others} ms")
            }
            Self::Steady => write!(f, "a late node had long been steady"),
            Self::Needed => write!(f, "the owners had too much work to do without a late node"),
            Self::Recovered => write!(f, "a late node was steady again, and the owners had work for it"),
            Self::Uneven { node, load, mean, moved } => {
                write!(f, "{node} was {load}% busy and the mean was {mean}%, so {moved} groups moved")
            }
            Self::UnsteadyOwner { node, millis } => {
                write!(f, "{node} lost {millis} ms a second to stalls, so one of the busiest groups moved")
            }
            Self::UnsteadySequencer { node, millis, others } => {
                write!(
                    f,
                    "the sequencer {node} lost {millis} ms a second to stalls, and another node {others} ms"
                )
            }
            Self::Order => write!(f, "the busiest locks needed a new order"),
        }
    }
}
