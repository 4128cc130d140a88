//! The retry loops of docs/frameworks.md, as a user pastes them, with hooks that fail, contention and killed nodes.
//!
//! A program in `loops/` reads a line for each payment of one cent: an invoice, and `key` if that is to be its idempotency key.
//! The work for the invoice `careless` catches an error. It answers `paid`, `repeated`, `short` if it finds no money, or `failed` and a SQLSTATE.

use std::{
    cell::Cell,
    collections::BTreeMap,
    path::{Path, PathBuf},
    process::Stdio,
    time::{Duration, Instant},
};

use futures::future::join_all;
use lab::{
    bucket::{Faults, Outage},
    cluster::{Cache, Cluster, Options, Storage},
};
use stores::Latency;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines},
    process::{Child, ChildStdout},
    time::sleep,
};

use crate::{applications::Server, attempt};

const MANUAL: &str = include_str!("../../../../docs/frameworks.md");
/// What any query gets while its database changes owner.
const HOOK: &str = "DO 'BEGIN RAISE EXCEPTION USING ERRCODE = ''40001''; END'";
const CENTS: usize = 1_000_000;
/// The loops give up after this long.
const PATIENCE: Duration = Duration::from_secs(30);
const MOMENT: Duration = Duration::from_millis(100);

/// The manual's first block of this language that has these words.
fn block(language: &str, words: &str) -> &'static str {
    let mut blocks = MANUAL.split("```").skip(1).step_by(2).filter_map(|it| it.strip_prefix(language));
    blocks.find(|it| it.contains(words)).expect("the manual has it")
}

fn program(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/clients/loops").join(name)
}

/// A command, and the loop that it is given.
struct Framework(Vec<PathBuf>, &'static str);

struct Payer(Child, Lines<BufReader<ChildStdout>>);

impl Payer {
    async fn pay(&mut self, line: &str) -> String {
        self.0.stdin.as_mut().unwrap().write_all(format!("{line}\n").as_bytes()).await.unwrap();
        self.1.next_line().await.unwrap().expect("the program has ended")
    }
}

/// One of two nodes owns the database at first, and clients connect to the other.
struct Shop {
    cluster: Cluster,
    server: Server,
    owner: usize,
}

impl Shop {
    async fn open(cents: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut options = Options::new(env!("CARGO_BIN_EXE_bucketbound"), dir.path(), 2);
        options.storage = Storage::Local { latency: Latency::millis(5, 20), capacity: Default::default() };
        let cluster = Cluster::start(options).await.unwrap();
        let server = Server { port: cluster.node(0).sql.port().to_string(), dir };
        let mut shop = Self { cluster, server, owner: 0 };
        crate::run(shop.server.client("createdb").arg("shop")).await;
        let tables =
            "CREATE TABLE account (id int PRIMARY KEY, cents int); CREATE TABLE charge (invoice text)";
        shop.ask(&format!("{tables}; INSERT INTO account VALUES (1, {cents}); {}", block("sql", "done")))
            .await;
        shop.owner = shop.cluster.manifest().owners().await.unwrap()["shop"];
        shop.server.port = shop.cluster.node(1 - shop.owner).sql.port().to_string();
        shop
    }

    async fn try_asking(&self, sql: &str) -> Result<String, String> {
        let mut psql = self.server.client("psql");
        attempt(psql.args(["-Atq", "-vVERBOSITY=sqlstate", "-c", sql])).await
    }

    async fn ask(&self, sql: &str) -> String {
        loop {
            match self.try_asking(sql).await {
                Err(error) if error.contains("40001") => sleep(MOMENT).await,
                answer => return answer.unwrap(),
            }
        }
    }

    fn payer(&self, Framework(words, the_loop): &Framework, answers: &str) -> Payer {
        let mut command = self.server.client(&words[0]);
        command.args(&words[1..]);
        command.envs([("LOOP", *the_loop), ("SETTINGS", block("python", "ATOMIC_REQUESTS")), ("HOOK", HOOK)]);
        command.env("PGOPTIONS", format!("-c bucketbound.answers={answers}"));
        if let Some(folder) = std::env::var_os("BUCKETBOUND_APPLICATIONS").map(PathBuf::from) {
            command.env("NODE_PATH", folder.join("node_modules")).env("CLASSPATH", folder.join("jars/*"));
        }
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        Payer(child, lines)
    }
}

/// Two payers have keys, and deliver each payment twice. The other two have none.
async fn each_call_pays_at_most_once(framework: &Framework) {
    let shop = Shop::open(CENTS).await;
    let (paid, is_over) = ([0; 4].map(Cell::new), Cell::new(false));
    let keep_paying = async |number: usize| {
        let (mut payer, has_key, mut expected) = (shop.payer(framework, "proven"), number < 2, Vec::new());
        let outcome = payer.pay("careless").await;
        assert!(outcome.starts_with("failed"), "a transaction that had failed was {outcome}");
        while !is_over.get() {
            let (invoice, began) = (format!("{number}-{}", expected.len()), Instant::now());
            let line = if has_key { format!("{invoice} key") } else { invoice.clone() };
            let outcome = payer.pay(&line).await;
            let charges = match &*outcome {
                "paid" => 1..=1,
                "repeated" if has_key => 1..=1,
                "failed 40003" if !has_key || began.elapsed() >= PATIENCE => 0..=1,
                "failed 40001" if began.elapsed() >= PATIENCE => 0..=0,
                _ => panic!("{line}: {outcome} after {:?}", began.elapsed()),
            };
            if charges == (1..=1) {
                paid[number].set(paid[number].get() + 1);
                if has_key {
                    assert_ne!(payer.pay(&line).await, "paid", "{line}");
                }
            }
            expected.push((invoice, charges));
            sleep(MOMENT).await;
        }
        expected
    };
    let until_all_have_paid = async || {
        let before = paid.clone();
        while paid.iter().zip(&before).any(|(now, before)| now.get() < before.get() + 3) {
            sleep(MOMENT).await;
        }
    };
    let faults = async {
        for node in [shop.owner, 1 - shop.owner].map(|node| shop.cluster.node(node)) {
            until_all_have_paid().await;
            node.kill().await;
            node.restart(Cache::Kept).await.unwrap();
        }
        until_all_have_paid().await;
        is_over.set(true);
    };
    let story = async { tokio::join!(join_all((0..4).map(keep_paying)), faults).0 };
    let expected = tokio::time::timeout(10 * PATIENCE, story).await.expect("every payer goes on paying");
    let (rows, mut charged) = (shop.ask("TABLE charge").await, BTreeMap::<_, usize>::new());
    rows.lines().for_each(|invoice| *charged.entry(invoice).or_default() += 1);
    for (invoice, charges) in expected.concat() {
        let found = charged.get(&*invoice).copied().unwrap_or(0);
        assert!(charges.contains(&found), "{invoice} was charged {found} times");
    }
    assert_eq!(shop.ask("SELECT cents FROM account").await, (CENTS - rows.lines().count()).to_string());
}

/// A rival takes the last cent, and the payer may read that. But the rival's owner dies before it has stored anything.
async fn no_false_answer_is_acted_on(framework: &Framework) {
    let shop = Shop::open(2).await;
    let mut payer = shop.payer(framework, "provisional");
    assert_eq!(payer.pay("first").await, "paid");
    let outage = Faults { outage: Some(Outage::Silent), ..Faults::default() };
    shop.cluster.set_faults_on(shop.owner, "/log/", outage).await.unwrap();
    let meanwhile = async {
        sleep(3 * MOMENT).await;
        let kill = async {
            sleep(4 * MOMENT).await;
            shop.cluster.node(shop.owner).kill().await;
        };
        tokio::join!(payer.pay("second key"), kill).0
    };
    let (_, outcome) = tokio::join!(shop.try_asking("UPDATE account SET cents = 0"), meanwhile);
    // On a busy machine the rival may come late, and commit at the next owner.
    assert!(outcome != "short" || shop.ask("SELECT cents FROM account").await == "0", "the money was there");
}

mod on_drivers {
    use super::*;

    async fn check(file: &str, words: &str, driver: &str) {
        let python = crate::drivers::installed("python/bin/python");
        let framework = Framework(vec![python, program(file), driver.into()], block("python", words));
        each_call_pays_at_most_once(&framework).await;
        no_false_answer_is_acted_on(&framework).await;
    }

    macro_rules! loops {
        ($($name:ident: $file:literal, $words:literal, $driver:literal;)+) => {$(
            #[tokio::test]
            #[ignore = "needs the drivers"]
            async fn $name() {
                check($file, $words, $driver).await;
            }
        )+};
    }

    loops! {
        django_on_psycopg: "with_django.py", "django.db", "psycopg";
        django_on_psycopg2: "with_django.py", "django.db", "psycopg2";
        sqlalchemy_on_psycopg: "with_sqlalchemy.py", "sqlalchemy", "psycopg";
        sqlalchemy_on_psycopg2: "with_sqlalchemy.py", "sqlalchemy", "psycopg2";
    }
}

mod in_applications {
    use super::*;

    #[tokio::test]
    #[ignore = "needs the frameworks: run ./test applications"]
    async fn rails() {
        let words = vec!["ruby".into(), program("with_rails.rb")];
        each_call_pays_at_most_once(&Framework(words, block("ruby", "def retrying"))).await;
    }

    #[tokio::test]
    #[ignore = "needs the frameworks: run ./test applications"]
    async fn prisma() {
        let words = vec!["node".into(), program("with_prisma.js")];
        each_call_pays_at_most_once(&Framework(words, block("js", "retrying"))).await;
    }

    #[tokio::test]
    #[ignore = "needs the frameworks: run ./test applications"]
    async fn hibernate() {
        let dir = tempfile::tempdir().unwrap();
        let (file, the_loop) = (dir.path().join("WithHibernate.java"), block("java", "retrying"));
        let source = std::fs::read_to_string(program("WithHibernate.java")).unwrap();
        std::fs::write(&file, source.replace("// LOOP", the_loop)).unwrap();
        each_call_pays_at_most_once(&Framework(vec!["java".into(), file], the_loop)).await;
    }
}
