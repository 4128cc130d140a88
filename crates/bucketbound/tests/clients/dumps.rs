//! Moving in and out with pg_dump. PostgreSQL's own dump of the result says whether anything was lost on the way.

use std::path::PathBuf;

use crate::{
    applications::{Both, Server, application, assert_same},
    run,
};

impl Server {
    async fn play(&self, database: &str, script: PathBuf) {
        run(self.client("psql").args(["--set=ON_ERROR_STOP=on", "--file"]).arg(script).arg(database)).await;
    }

    async fn dump(&self, database: &str, options: &[&str]) -> PathBuf {
        let file = self.dir.path().join(format!("{database}{}.dump", options.concat()));
        run(self.client("pg_dump").args(options).arg("--file").arg(&file).arg(database)).await;
        file
    }

    /// Without the lines that differ from one run to the next.
    async fn contents(&self, database: &str) -> String {
        let dump = self.output(self.client("pg_dump").arg(database)).await;
        Vec::from_iter(
            dump.lines().filter(|line| !line.contains("restrict ") && !line.starts_with("-- Dumped")),
        )
        .join("\n")
    }

    /// Into a new database, by psql or else by pg_restore.
    async fn restore(&self, database: &str, dump: PathBuf, is_text: bool) {
        run(self.client("createdb").arg(database)).await;
        match is_text {
            true => self.play(database, dump).await,
            false => drop(
                run(self.client("pg_restore").args(["--single-transaction", "--dbname", database]).arg(dump))
                    .await,
            ),
        }
    }
}

const FORMS: [(&str, &[&str]); 3] =
    [("plain", &[]), ("inserts", &["--column-inserts"]), ("custom", &["--format=custom"])];

#[tokio::test]
async fn a_dump_of_ours_restores_into_postgres() {
    let both = Both::start().await;
    let (ours, real) = (&both.ours, &both.real);
    for server in [ours, real] {
        server.play("shop", application("billing.sql")).await;
        server.play("shop", application("views.sql")).await;
    }
    // PostgreSQL itself respells a few things when it reads its own dump.
    real.restore("expected", real.dump("shop", &[]).await, true).await;
    // Two of the views come back in other words, so they are compared by their answers, and then dropped.
    let check = "TABLE renamed; TABLE grown; DROP VIEW renamed, grown";
    let contents = async |database| {
        real.output(real.client("psql").args(["--command", check, database])).await
            + &real.contents(database).await
    };
    let expected = contents("expected").await;
    for (name, options) in FORMS {
        real.restore(name, ours.dump("shop", options).await, name != "custom").await;
        assert_same(&contents(name).await, &expected);
    }
}

#[tokio::test]
async fn a_dump_of_postgres_restores_here() {
    let both = Both::start().await;
    let (ours, real) = (&both.ours, &both.real);
    real.play("shop", application("billing.sql")).await;
    real.restore("expected", real.dump("shop", &[]).await, true).await;
    for (name, options) in FORMS {
        ours.restore(name, real.dump("shop", options).await, name != "custom").await;
        assert_same(&ours.contents(name).await, &real.contents("expected").await);
    }
}
