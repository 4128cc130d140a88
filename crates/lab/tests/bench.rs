//! The month-end workload passes on a correct database, and each of its checks can fail.

use lab::{
    bench::{Bench, Kind, Options, report::Report},
    client::{Connection, Login},
    postgres::{self, Postgres},
};
use tokio::sync::{Mutex, MutexGuard};

/// One test at a time, since each keeps a few cores busy.
static TURN: Mutex<()> = Mutex::const_new(());

struct Rig {
    postgres: Postgres,
    admin: Connection,
    _turn: MutexGuard<'static, ()>,
}

impl Rig {
    async fn start() -> Self {
        let _turn = TURN.lock().await;
        let postgres = Postgres::start(&postgres::Options::default()).unwrap();
        let admin = Connection::connect(&postgres.address(), &Login::default()).await.unwrap();
        Self { postgres, admin, _turn }
    }

    async fn load(&self, prefix: &str, flags: &str) -> Bench {
        let address = self.postgres.address();
        let flags = format!(
            "--addresses {address} --prefix {prefix} --merchants 3 --customers 60 --connections 8 \
             --warm-up 0 --duration 600ms --duplicates 20 --overdrafts 10 {flags}"
        );
        Bench::start(Options::from_flags(&flags).unwrap()).await.unwrap()
    }

    /// Runs `before`, a closed loop, `after` and the audit. `@` stands for the prefix.
    async fn run(&mut self, prefix: &str, flags: &str, before: &str, after: &str) -> Report {
        let bench = self.load(prefix, flags).await;
        self.admin.query(&before.replace('@', prefix)).await.unwrap();
        let stage = bench.stage(None, |_| {}).await.unwrap();
        self.admin.query(&after.replace('@', prefix)).await.unwrap();
        bench.finish(vec![stage]).await.unwrap()
    }
}

#[track_caller]
fn assert_right(report: &Report) {
    assert_eq!(report.violations.examples, [""; 0]);
    assert!(report.audit.acknowledged > 0, "{report:?}");
}

#[track_caller]
fn assert_caught(report: &Report, complaint: &str) {
    let examples = &report.violations.examples;
    assert!(examples.iter().any(|example| example.contains(complaint)), "no {complaint:?} in {examples:#?}");
}

#[tokio::test]
async fn every_kind_of_client_passes_on_postgres() {
    let mut rig = Rig::start().await;
    let variants = [
        "--style text --begin --fee",
        "--style pipeline --merchants 1",
        "--style prepared --merchants 12 --parties 10",
        "--style stepwise --isolation repeatable-read",
        "--think 1ms --contenders 3",
        "--stored-code --fee",
        "--keys uuid --style prepared",
        "--keys uuid --style text --stored-code",
        "--wave 1 --wave-over 100ms --runaway --flood 2",
    ];
    for (index, flags) in variants.into_iter().enumerate() {
        let report = rig.run(&format!("v{index}_"), flags, "", "").await;
        assert_right(&report);
        if flags.contains("--runaway") {
            let runaway = report.stages[0].runaway.as_ref().expect("the runaway query ran");
            assert!(runaway.ending.contains("57014"), "{runaway:?}");
            assert_eq!(report.stages[0].latency[&Kind::First].count, 1);
        }
    }
}

#[tokio::test]
async fn generators_share_one_load_and_audit_their_own_customers() {
    let rig = Rig::start().await;
    rig.load("g", "--seed 7 --generators 2 --load-only").await;
    let generator = async |index| {
        let bench = rig.load("g", &format!("--seed 7 --generators 2 --generator {index} --fee")).await;
        let stage = bench.stage(Some(500), |_| {}).await.unwrap();
        assert_right(&bench.finish(vec![stage]).await.unwrap());
    };
    tokio::join!(generator(0), generator(1));
}

#[tokio::test]
async fn the_audit_catches_tampering() {
    let mut rig = Rig::start().await;
    let newest = "(SELECT max(id) FROM @00000.invoices)";
    let cases = [
        ("DELETE FROM @00001.payments WHERE cents > 0".into(), "lost: payment"),
        ("UPDATE @00000.balances SET cents = cents + 1 WHERE account = 0".into(), "not conserved: +1"),
        ("UPDATE @platform.fees SET cents_0 = 5".into(), "not conserved: +5"),
        (
            "UPDATE @00000.balances SET cents = cents + 2 * account - 1 WHERE account < 2".into(),
            "payments add up",
        ),
        ("UPDATE @00000.customers SET billed = billed * 2 WHERE id = 1".into(), "invoices add up"),
        ("INSERT INTO @00000.payments VALUES ('forged', 0, 0, NULL, 0)".into(), "nobody sent"),
        (
            "INSERT INTO @00000.payments SELECT key, 9, account, NULL, 0 FROM @00000.payments".into(),
            "there twice",
        ),
        ("UPDATE @00000.invoices SET paid = false".into(), "not as it was written"),
        (format!("DELETE FROM @00000.line_items WHERE invoice = {newest}"), "not as it was written"),
        (
            format!(
                "DELETE FROM @00000.line_items WHERE invoice = {newest}; DELETE FROM @00000.invoices WHERE id = {newest}"
            ),
            "lost: invoice",
        ),
    ];
    for (index, (tamper, complaint)) in cases.into_iter().enumerate() {
        assert_caught(&rig.run(&format!("t{index}_"), "--mix 0/50/50", "", &tamper).await, complaint);
    }
}

#[tokio::test]
async fn wrong_answers_are_caught_as_they_arrive() {
    let mut rig = Rig::start().await;
    let no_keys = "ALTER TABLE @00000.payments DROP CONSTRAINT payments_pkey";
    let report = rig.run("a", "--merchants 1 --mix 0/0/100", no_keys, "").await;
    assert_caught(&report, "committed twice");

    let no_check = "ALTER TABLE @00000.balances DROP CONSTRAINT balances_cents_check";
    assert_caught(&rig.run("b", "--merchants 1 --mix 0/0/100", no_check, "").await, "overdrew");

    let lost_updates = "--isolation read-committed --think 1ms --merchants 1 --customers 2 --mix 50/50/0";
    assert_caught(&rig.run("c", lost_updates, "", "").await, "not the sum of the invoices");

    // Writes go to the table, and reads to a copy that never changes.
    let stale = "ALTER TABLE @00000.invoices RENAME TO real;
        CREATE VIEW @00000.invoices AS SELECT * FROM @00000.real WHERE id < 1000";
    assert_caught(&rig.run("d", "--merchants 1 --mix 50/50/0", stale, "").await, "stale");

    let false_duplicate =
        "CREATE FUNCTION lie() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE unique_violation; END';
        CREATE TRIGGER lie BEFORE INSERT ON @00000.invoices EXECUTE FUNCTION lie()";
    assert_caught(&rig.run("e", "--mix 0/100/0", false_duplicate, "").await, "every try was refused");
}

/// A proxy for the cases that PostgreSQL cannot be talked into: it commits, and says otherwise.
mod liar {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::{TcpListener, TcpStream},
    };

    /// Passes on the first `keep` legs of each payment, then answers it with `code`.
    pub async fn start(upstream: String, code: &'static str, keep: usize) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            loop {
                let (client, _) = listener.accept().await.unwrap();
                tokio::spawn(relay(client, TcpStream::connect(&upstream).await.unwrap(), code, keep));
            }
        });
        address
    }

    async fn relay(
        mut client: TcpStream,
        mut server: TcpStream,
        code: &str,
        keep: usize,
    ) -> std::io::Result<()> {
        let mut startup = [0; 512];
        let length = client.read(&mut startup).await?;
        client.write_all(&exchange(&mut server, &startup[..length]).await?).await?;
        loop {
            let kind = client.read_u8().await?;
            let mut body = vec![0; client.read_u32().await? as usize - 4];
            client.read_exact(&mut body).await?;
            let sql = String::from_utf8_lossy(&body[..body.len() - 1]);
            let reply = if sql.contains("payments (key, leg, account") {
                let kept = sql.match_indices("INSERT").nth(keep).map_or(&*sql, |(leg, _)| &sql[..leg]);
                exchange(&mut server, &message(kind, format!("{kept}\0").as_bytes())).await?;
                [message(b'E', format!("C{code}\0\0").as_bytes()), message(b'Z', b"I")].concat()
            } else {
                exchange(&mut server, &message(kind, &body)).await?
            };
            client.write_all(&reply).await?;
        }
    }

    async fn exchange(server: &mut TcpStream, request: &[u8]) -> std::io::Result<Vec<u8>> {
        server.write_all(request).await?;
        let mut reply = Vec::new();
        while !reply.ends_with(&message(b'Z', b"I")) && server.read_buf(&mut reply).await? > 0 {}
        Ok(reply)
    }

    fn message(kind: u8, body: &[u8]) -> Vec<u8> {
        [&[kind][..], &(body.len() as u32 + 4).to_be_bytes(), body].concat()
    }
}

#[tokio::test]
async fn refused_means_absent_and_unknown_means_whole_or_absent() {
    let rig = Rig::start().await;
    let run = async |prefix: &str, code, keep| {
        let address = liar::start(rig.postgres.address(), code, keep).await;
        let flags = format!(
            "--addresses {address} --prefix {prefix} --merchants 2 --customers 200 --connections 4 \
             --warm-up 0 --duration 500ms --mix 0/0/100 --retries 0"
        );
        let bench = Bench::start(Options::from_flags(&flags).unwrap()).await.unwrap();
        let stage = bench.stage(Some(40), |_| {}).await.unwrap();
        bench.finish(vec![stage]).await.unwrap()
    };
    assert_caught(&run("a", "40001", usize::MAX).await, "was refused, yet is there");
    assert_caught(&run("b", "40003", 1).await, "torn");
    for report in [run("c", "40003", usize::MAX).await, run("d", "40003", 0).await] {
        assert!(report.violations.count == 0 && report.audit.unknown > 0, "{report:?}");
        assert!(!report.stages[0].holds(), "failures count as late");
    }
}
