//! Every figure of every process, for each second, so that one can tell afterwards where a run waited.

use std::{
    collections::BTreeMap,
    fs,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{task::JoinSet, time::sleep};

use crate::bucket::{Control, plain_http};

/// In seconds. A machine that is lost takes no more than this with it.
const SAVE_EVERY: u64 = 10;

pub type Figures = Vec<(String, f64)>;

pub enum Source {
    /// The URL of its metrics.
    Node(String),
    Bucket(Control),
    Machine,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    /// The Unix time of each series' first value.
    pub first_second: u64,
    /// A counter is recorded as its rise in each second. A second without an answer has zeros.
    series: BTreeMap<String, Vec<f32>>,
}

impl Record {
    /// The sum, in one second, of the series whose names begin like this.
    pub fn at(&self, name: &str, second: u64) -> f64 {
        self.sum(name, &(second..second + 1))
    }

    pub fn sum(&self, name: &str, seconds: &Range<u64>) -> f64 {
        self.sums(name, seconds).fold(0.0, |total, (_, sum)| total + sum)
    }

    /// Each of those series by itself.
    pub fn sums(&self, name: &str, seconds: &Range<u64>) -> impl Iterator<Item = (&str, f64)> {
        let [from, to] = [seconds.start, seconds.end].map(|it| it.saturating_sub(self.first_second) as usize);
        let named =
            self.series.range(name.to_owned()..).take_while(move |(found, _)| found.starts_with(name));
        named.map(move |(found, values)| {
            (found.as_str(), values.iter().take(to).skip(from).map(|&value| f64::from(value)).sum())
        })
    }

    fn add(&mut self, second: u64, figures: Figures, counts: &mut BTreeMap<String, f64>) {
        for (name, mut value) in figures {
            let family = name.split('{').next().unwrap_or_default();
            if ["_total", "_sum", "_count", "_bucket"].iter().any(|suffix| family.ends_with(suffix)) {
                let first = if second == self.first_second { value } else { 0.0 };
                let before = counts.insert(name.clone(), value).unwrap_or(first);
                // A process that has restarted counts from zero.
                value -= if before <= value { before } else { 0.0 };
            }
            if value != 0.0 {
                let values = self.series.entry(name).or_default();
                values.resize(second.saturating_sub(self.first_second) as usize, 0.0);
                values.push(((value * 1e3).round() / 1e3) as f32);
            }
        }
    }

    fn save(&self, path: &Path) -> Result<()> {
        fs::write(path, serde_json::to_vec(self)?).with_context(|| format!("cannot write {}", path.display()))
    }
}

pub struct Recorder {
    dir: PathBuf,
    records: Mutex<Vec<(PathBuf, Arc<Mutex<Record>>)>>,
    tasks: Mutex<JoinSet<()>>,
}

impl Recorder {
    pub fn new(dir: &Path) -> Self {
        Self { dir: dir.to_owned(), records: Mutex::default(), tasks: Mutex::default() }
    }

    pub fn watch(&self, name: &str, source: Source) {
        let now = || UNIX_EPOCH.elapsed().unwrap_or_default();
        let record = Arc::new(Mutex::new(Record { first_second: now().as_secs(), ..Record::default() }));
        let path = self.dir.join(format!("{name}.json"));
        self.records.lock().push((path.clone(), record.clone()));
        self.tasks.lock().spawn(async move {
            let (http, mut counts) = (plain_http(), BTreeMap::new());
            let mut second = record.lock().first_second;
            loop {
                let figures = source.read(&http).await.unwrap_or_default();
                record.lock().add(second, figures, &mut counts);
                if second.is_multiple_of(SAVE_EVERY) {
                    // The last save reports a failure.
                    let _ = record.lock().save(&path);
                }
                second = now().as_secs() + 1;
                sleep(Duration::from_secs(second).saturating_sub(now())).await;
            }
        });
    }

    pub fn save(&self) -> Result<()> {
        self.tasks.lock().abort_all();
        self.records.lock().iter().try_for_each(|(path, record)| record.lock().save(path))
    }
}

impl Source {
    pub async fn read(&self, http: &reqwest::Client) -> Result<Figures> {
        Ok(match self {
            Self::Node(url) => {
                let figure = |line: &str| {
                    let (name, value) = line.strip_prefix("bucketbound_")?.rsplit_once(' ')?;
                    Some((name.replace('"', ""), value.parse().ok()?))
                };
                http.get(url).send().await?.text().await?.lines().filter_map(figure).collect()
            }
            Self::Bucket(control) => {
                let stats = control.stats().await?;
                let figures = [
                    ("put_total", stats.put),
                    ("get_total", stats.get),
                    ("list_total", stats.list),
                    ("delete_total", stats.delete),
                    ("throttled_total", stats.throttled),
                    ("received_bytes_total", stats.bytes_received),
                    ("sent_bytes_total", stats.bytes_sent),
                    ("stored_bytes", stats.bytes),
                    ("connections", stats.connections),
                ];
                figures.map(|(name, value)| (name.to_owned(), value as f64)).into()
            }
            Self::Machine => super::machine::figures()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_counter_is_recorded_as_its_rise_across_gaps_and_restarts() {
        let (mut record, mut counts) = (Record { first_second: 10, ..Record::default() }, BTreeMap::new());
        for (second, value) in [(10, 500.0), (11, 507.0), (13, 3.0)] {
            let figures = ["gets_total{a}", "gets_total{b}", "queued"].map(|name| (name.to_owned(), value));
            record.add(second, figures.into(), &mut counts);
        }
        let series = |name| [9, 10, 11, 12, 13, 14].map(|second| record.at(name, second));
        assert_eq!(series("gets_total"), [0.0, 0.0, 14.0, 0.0, 6.0, 0.0]);
        assert_eq!(series("queued"), [0.0, 500.0, 507.0, 0.0, 3.0, 0.0]);
    }
}
