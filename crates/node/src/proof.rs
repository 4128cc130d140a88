//! The proof that an answer may be given.
//!
//! An owner runs statements on its newest version, which may yet be rewound, and it may have been
//! replaced without knowing. So whatever it finds in its memory is only a guess until that version
//! is *settled*, and the owner is *confirmed* to have been the owner when it looked.
//!
//! Every [`Reply`](crate::rpc::message::Reply) that carries an answer to a client wraps it in [`Proven`],
//! and only this file can build one. A new kind of answer therefore does not compile until it has
//! waited. The few things that a client may hear sooner have replies of their own, whose comments
//! say why, and `docs/guarantees.md` lists them.

use std::sync::Arc;

use front::Reads;
use pages::Image;
use protocol::{Decision, Log, Outcome, Settlement, Ticket, Tip};
use serde::{Deserialize, Serialize};
use sql::Answer;

use crate::{
    health::Health,
    rpc::{
        plan::{Packed, Results},
        refusal::{Cause, Refusal},
    },
    shared::Context,
};

/// Some version is settled and confirmed. It stays so, and the holder may keep this beside that version.
#[derive(Clone, Copy)]
pub struct Proof(());

impl Proof {
    /// A transaction across shards commits only once every prepare is durable, which confirms each
    /// owner, and all that those depend on has committed, which settles what they ran on.
    pub fn of_commit(outcome: &Outcome) -> Option<Self> {
        (outcome.get() == Some(Decision::Commit)).then_some(Self(()))
    }

    /// What [`Prover::settle`] would give, if it would not have to wait.
    pub fn of_ticket(Ticket { gate, depends_on }: &Ticket) -> Option<Self> {
        depends_on.as_ref().map_or(Some(Self(())), Self::of_commit).filter(|_| gate.is_durable())
    }

    /// For an answer that came from the version that this is the proof of.
    pub fn covers<T>(self, answer: T) -> Proven<T> {
        Proven(answer)
    }
}

/// An answer that a client may be given. One from a peer was proven there.
#[derive(Debug, Serialize, Deserialize)]
pub struct Proven<T>(T);

impl<T> Proven<T> {
    pub fn into_inner(self) -> T {
        self.0
    }

    /// One answer made of those that came from the pins of one joint snapshot.
    pub fn jointly(parts: Vec<Self>, merge: impl FnOnce(Vec<T>) -> T) -> Self {
        Self(merge(parts.into_iter().map(Self::into_inner).collect()))
    }

    /// What the nodes say of themselves in `pg_cluster`. It comes from no database, and is in no order.
    /// A lint refuses every other use.
    pub fn observation(answer: T) -> Self {
        Self(answer)
    }
}

impl Proven<Results> {
    /// What no statements give.
    pub fn silence() -> Self {
        Self(Results::default())
    }

    /// With how many statements came before it.
    pub fn error(&self) -> Option<(usize, &values::SqlError)> {
        Some((self.0.answers.len(), self.0.error.as_ref()?))
    }

    pub fn is_success(&self) -> bool {
        self.0.error.is_none()
    }

    pub fn has_read_sequence(&self) -> bool {
        self.0.answers.iter().any(Answer::has_read_sequence)
    }

    pub fn tie(&mut self, reservation: sql::Reservation) {
        front::tie_answers(&mut self.0.answers, reservation);
    }
}

impl<T> Proven<Result<T, values::SqlError>> {
    pub fn error(&self) -> Option<&values::SqlError> {
        self.0.as_ref().err()
    }
}

impl Proven<Packed> {
    pub fn unpack(self) -> postcard::Result<Proven<Results>> {
        self.0.unpack().map(Proven)
    }
}

/// Row counts of writes, none of them zero. An interactive transaction's client may hear these at once:
/// they promise nothing until COMMIT has run the writes again and found the same.
#[derive(Debug, Serialize, Deserialize)]
pub struct Counts(Results);

impl Counts {
    /// Gives the answers back if they say anything more.
    pub fn of(results: Results) -> Result<Self, Box<Results>> {
        match results.error.is_none() && results.answers.iter().all(Answer::is_nonzero_count) {
            true => Ok(Self(results)),
            false => Err(Box::new(results)),
        }
    }

    pub fn into_inner(self) -> Results {
        self.0
    }
}

/// Waits until answers may be given.
pub struct Prover {
    log: Arc<Log>,
    health: Arc<Health>,
}

impl Prover {
    pub fn new(cx: &Context, health: &Arc<Health>) -> Arc<Self> {
        Arc::new(Self { log: cx.log.clone(), health: health.clone() })
    }

    /// Waits for a log write first sent after now, which shows that we reach the bucket and are not fenced.
    pub async fn confirm(&self) -> Result<(), Refusal> {
        self.settle(Ticket { gate: self.log.confirm(), depends_on: None }, false).await.map(drop)
    }

    /// What an answer about the present must wait for, if it came from `version` and changed nothing. It does not show that our
    /// log is unsealed, so it will not do for deleting, or for fixing a moment.
    pub fn ticket(&self, version: &Tip<Image>, reads: Reads) -> Ticket {
        match reads {
            Reads::Confirmed => version.read_present(&self.log),
            Reads::Leased => version.read_leased(&self.log),
        }
    }

    /// Waits until an answer may be given. If it `appended` an entry, giving up is an unknown outcome.
    pub async fn settle(&self, ticket: Ticket, appended: bool) -> Result<Proof, Refusal> {
        let settlement = async {
            if ticket.gate.is_deferred() {
                // Until it is durable, since its entry shares the link with the uploads that came after.
                Box::pin(self.health.await_uploads(async { _ = ticket.gate.wait().await })).await?;
            }
            self.health.within_deadline(ticket.wait()).await
        };
        let doubt = match settlement.await {
            Ok(Settlement::Settled) => return Ok(Proof(())),
            Ok(Settlement::Dropped) => return Err(Cause::Rewound.into()),
            Ok(Settlement::Unknown) => Cause::Fenced,
            Err(cause) => cause,
        };
        Err(if appended { Refusal::unknown(doubt) } else { doubt.into() })
    }
}
