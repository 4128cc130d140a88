//! The real PostgreSQL, and the tally of how our answers compare with its.

use std::collections::BTreeMap;

use futures::{StreamExt, stream};
use lab::{
    fuzz::setting,
    postgres::{Options, Postgres},
};
use rand::{SeedableRng, rngs::StdRng};
use tokio_postgres::{Client, NoTls, SimpleQueryMessage};
use values::{Env, Result, SqlState, Type, Value, Zone};

pub const ZONES: [&str; 5] =
    ["UTC", "America/New_York", "Australia/Lord_Howe", "America/Sao_Paulo", "GMT-05:30"];

pub fn random() -> StdRng {
    StdRng::seed_from_u64(setting("SEED", 1))
}

pub fn scaled(count: u64) -> std::ops::Range<u64> {
    0..count * setting("SCALE", 1)
}

pub fn literal(text: Option<&str>, ty: Type) -> String {
    let quoted = text.map_or("NULL".into(), |text| format!("'{}'", text.replace('\'', "''")));
    if ty == Type::Unknown { quoted } else { format!("{quoted}::{}", type_name(ty)) }
}

/// Quoted, since SQL's `character` means `character(1)`.
pub fn type_name(ty: Type) -> String {
    format!("\"{}\"{}", ty.name(), if ty.is_array() { "[]" } else { "" })
}

/// Rows of text, or an SQLSTATE.
type Outcome = Result<Vec<Vec<Option<String>>>, String>;

pub struct Oracle {
    client: Client,
    pub env: Env,
    /// The kind of question, its SQL, and our answer.
    pending: Vec<(String, String, Outcome)>,
    agreed: usize,
    refused: usize,
    differences: BTreeMap<String, Vec<String>>,
    _server: Postgres,
}

impl Oracle {
    pub async fn start() -> Self {
        let server = Postgres::start(&Options::default()).unwrap();
        let (client, connection) = tokio_postgres::connect(&server.url(), NoTls).await.unwrap();
        tokio::spawn(connection);
        Self {
            client,
            env: Env::default(),
            pending: Vec::new(),
            agreed: 0,
            refused: 0,
            differences: BTreeMap::new(),
            _server: server,
        }
    }

    pub async fn ask(&self, sql: &str) -> Outcome {
        let messages = self
            .client
            .simple_query(sql)
            .await
            .map_err(|error| error.code().expect(sql).code().to_owned())?;
        let cells = |message| match message {
            SimpleQueryMessage::Row(row) => {
                Some((0..row.len()).map(|at| row.get(at).map(str::to_owned)).collect())
            }
            _ => None,
        };
        Ok(messages.into_iter().filter_map(cells).collect())
    }

    pub async fn set_zone(&mut self, zone: &str) {
        self.settle().await;
        self.ask(&format!("SET TimeZone = '{zone}'")).await.unwrap();
        self.env.zone = Zone::named(zone).unwrap();
    }

    /// We say that `query`, whose one column is called `x`, gives these values.
    pub fn claim_rows(&mut self, kind: &str, query: &str, ours: Result<(Type, Vec<Value>)>) {
        let ours = match ours {
            Err(error) if error.state == SqlState::NOT_SUPPORTED => return self.refused += 1,
            Err(error) => Err(error.state.as_str().to_owned()),
            Ok((ty, values)) => {
                let text = |value: &Value| (!value.is_null()).then(|| ty.to_text(value, &self.env));
                Ok(values.iter().map(|value| vec![Some(ty.oid().to_string()), text(value)]).collect())
            }
        };
        let sql = format!("WITH q AS ({query}) SELECT pg_typeof(x)::oid, x FROM q");
        self.pending.push((kind.into(), sql, ours));
    }

    pub fn claim(&mut self, kind: &str, expression: &str, ours: Result<(Type, Value)>) {
        self.claim_rows(kind, &format!("SELECT {expression} x"), ours.map(|(ty, value)| (ty, vec![value])));
    }

    async fn settle(&mut self) {
        let pending = std::mem::take(&mut self.pending);
        let answers: Vec<_> =
            stream::iter(&pending).map(|(_, sql, _)| self.ask(sql)).buffered(64).collect().await;
        for ((kind, sql, ours), theirs) in pending.into_iter().zip(answers) {
            if ours == theirs {
                self.agreed += 1;
            } else {
                let zone = self.env.zone.name();
                let report = format!(
                    "{sql} in {zone}\n    ours {:.300}\n    real {:.300}",
                    format!("{ours:?}"),
                    format!("{theirs:?}")
                );
                self.differences.entry(kind).or_default().push(report);
            }
        }
    }

    /// Fails on any difference, and if so much was refused that agreement would mean little.
    pub async fn finish(mut self) {
        self.settle().await;
        println!("{} agreed, {} refused", self.agreed, self.refused);
        for (kind, reports) in &mut self.differences {
            reports.sort_by_key(String::len);
            reports.dedup();
            println!("{kind}: {} differ\n  {}", reports.len(), reports[..reports.len().min(3)].join("\n  "));
        }
        assert!(
            self.differences.is_empty(),
            "{} kinds of question got other answers",
            self.differences.len()
        );
        assert!(self.refused < self.agreed / 4, "too much was refused");
    }
}
