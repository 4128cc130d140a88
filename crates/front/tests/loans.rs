//! A session whose socket is lent, with the test in its backend's place.

#[allow(dead_code)]
#[path = "front/databases.rs"]
mod databases;
#[allow(dead_code, unused_imports)]
#[path = "front/wire.rs"]
mod wire;

use std::{
    task::{Context, Poll},
    time::Duration,
};

use databases::{Databases, Overlay};
use front::{Backend, Cancel, Direct, Ending, Front, Loan, Outcome, Routed};
use sql::{Answer, Command, Description};
use tokio::{sync::mpsc, time::timeout};
use values::{SqlError, SqlState};
use wire::Wire;

const UPDATE: &str = "Q UPDATE m1.t SET a = 1";

struct Request {
    routed: Routed,
    form: Vec<u8>,
    loan: Loan,
}

impl Request {
    fn answer(self, count: u64) {
        let answer = Answer::counted(Command::Update, count);
        let filled = front::fill(&self.form, "m1", [(&self.routed.statement, &answer)].into_iter());
        self.loan.send(&filled.unwrap(), self.routed.statement.now);
    }
}

/// A flight is overdue as soon as it is canceled.
#[derive(Clone)]
struct Lender(mpsc::UnboundedSender<Request>);

impl Backend for Lender {
    type Transaction = Overlay;
    type Flight = ();

    async fn launch(
        &mut self,
        mut statements: Vec<Routed>,
        _: Option<Duration>,
        direct: Option<Direct<'_>>,
    ) -> Option<()> {
        let Direct { form, loan } = direct?;
        self.0.send(Request { routed: statements.pop()?, form: form.into(), loan }).ok()
    }

    async fn attend(&mut self, (): &mut (), cancel: &Cancel) {
        cancel.wait().await;
    }

    fn poll_flight(&mut self, (): &mut (), _: &mut Context) -> Poll<Option<Outcome>> {
        Poll::Ready(None)
    }

    async fn resume(&mut self, (): (), _: Vec<Routed>, _: &Cancel) -> Outcome {
        Outcome::failed(SqlError::new(SqlState::OUTCOME_UNKNOWN, "it is overdue"))
    }

    async fn whole(&mut self, _: Vec<Routed>, _: Ending, _: &Cancel) -> Outcome {
        unreachable!("every request is plain")
    }

    fn begin(&mut self) -> Overlay {
        Databases::default().begin()
    }

    async fn describe(&mut self, _: Routed, _: bool, _: &Cancel) -> Result<Description, SqlError> {
        unreachable!("every request is plain")
    }

    async fn exists(&mut self, _: &str) -> Result<bool, SqlError> {
        Ok(true)
    }
}

/// The socket holds so many bytes each way.
async fn connect(bytes: usize) -> (Wire, mpsc::UnboundedReceiver<Request>) {
    let ((ours, theirs), (lender, requests)) = (tokio::io::duplex(bytes), mpsc::unbounded_channel());
    let front = Front::new(host::Host::real(), Default::default());
    tokio::spawn(async move { front.serve(theirs, Lender(lender)).await });
    (Wire::log_in(ours).await, requests)
}

#[tokio::test]
async fn late_replies_do_not_pass_for_those_of_a_later_request() {
    let (mut wire, mut requests) = connect(1 << 16).await;
    wire.check("Q SET statement_timeout = 100", "C(SET) Z(I)").await;
    wire.send(UPDATE).await;
    let overdue = requests.recv().await.unwrap();
    wire.expect("E(40003) Z(I)").await;
    wire.check("Q RESET statement_timeout", "C(RESET) Z(I)").await;
    wire.send(UPDATE).await;
    let next = requests.recv().await.unwrap();
    overdue.answer(1);
    next.answer(2);
    assert_eq!(wire.receive_until_ready(1).await, "C(UPDATE 2) Z(I)");
}

/// Its timer would wake the session too, but only after three seconds.
#[tokio::test(start_paused = true)]
async fn a_request_that_came_during_a_loan_is_read_when_that_ends() {
    let (mut wire, mut requests) = connect(1 << 16).await;
    wire.send(&format!("{UPDATE} | {UPDATE}")).await;
    for count in 1..=3 {
        let request = timeout(Duration::from_secs(1), requests.recv()).await;
        assert!(request.is_ok(), "request {count} was not read");
        if count == 2 {
            tokio::task::yield_now().await;
            wire.send(UPDATE).await;
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
        request.unwrap().unwrap().answer(count);
        wire.expect(&format!("C(UPDATE {count}) Z(I)")).await;
    }
}

#[tokio::test]
async fn replies_that_do_not_fit_the_socket_are_sent_by_their_session() {
    let (mut wire, mut requests) = connect(32).await;
    for count in u64::MAX - 2..=u64::MAX {
        wire.send(UPDATE).await;
        requests.recv().await.unwrap().answer(count);
        wire.expect(&format!("C(UPDATE {count}) Z(I)")).await;
    }
}

#[tokio::test]
async fn a_client_that_hangs_up_ends_its_session_though_a_loan_is_out() {
    let (mut wire, mut requests) = connect(1 << 16).await;
    wire.send(UPDATE).await;
    let abandoned = requests.recv().await.unwrap();
    drop(wire);
    assert!(requests.recv().await.is_none());
    abandoned.answer(1);
}
