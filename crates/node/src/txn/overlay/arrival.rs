//! Which write of the log confirms a step's version. It must be first sent after the step came, and after that version was
//! made. Often there is an earlier one than the next.

use pages::Image;
use protocol::{Gate, Ticket, Tip, Version};

/// What a step found when it came.
pub struct Arrival {
    pub newest: Version,
    /// The newest durable version, and the confirmation that was asked for then. That travels while the step asks the
    /// sequencer, fetches pages and runs.
    pub durable: Option<(Version, Gate)>,
}

impl Arrival {
    /// `usual` has just been taken for `base`. The write that it has asked for still helps, since it carries the earlier ones.
    pub fn hasten(&self, base: &Tip<Image>, usual: Ticket) -> Ticket {
        let gate = match &self.durable {
            // The last holder of its row has committed since, so that very entry will do.
            _ if base.version > self.newest => base.gate().clone(),
            Some((durable, gate)) if base.version <= *durable => gate.clone(),
            _ => usual.gate,
        };
        Ticket { gate, depends_on: usual.depends_on }
    }
}
