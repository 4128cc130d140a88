//! Where the time went in some stretch of a run: what the machines did, what transactions waited for, and who was last.

use std::{collections::BTreeMap, fmt::Write, ops::Range};

use super::results::Machine;

/// How many of the last machines are shown beside the middle one.
const STRAGGLERS: usize = 3;

pub struct Stretch<'a> {
    pub machines: &'a [Machine],
    /// In Unix time.
    pub seconds: Range<u64>,
}

impl Stretch<'_> {
    fn length(&self) -> f64 {
        (self.seconds.end - self.seconds.start) as f64
    }

    pub fn of_nodes(&self, name: &str) -> f64 {
        self.machines.iter().map(|machine| machine.of_nodes(name, &self.seconds)).sum()
    }

    pub fn with_nodes(&self) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(|machine| !machine.nodes.is_empty())
    }

    /// Whether one of its nodes was an owner for most of the time.
    pub fn owns(&self, machine: &Machine) -> bool {
        machine.nodes.iter().any(|node| {
            2.0 * (node.sum("ready", &self.seconds) - node.sum("spare", &self.seconds)) > self.length()
        })
    }

    /// How the cores of each kind of machine spent their time.
    pub fn cores(&self) -> String {
        let mut kinds = BTreeMap::<_, Vec<_>>::new();
        for machine in self.machines {
            let kind = match machine {
                _ if self.owns(machine) => "owners",
                Machine { nodes, .. } if !nodes.is_empty() => "spares",
                Machine { generators, .. } if !generators.is_empty() => "generators",
                _ => "bucket",
            };
            kinds.entry(kind).or_default().push(&machine.itself);
        }
        let heads = ["computing", "in kernel", "others", "on disk", "withheld", "idle", "sent", "disk"];
        let mut text = format!("  {:<16}{:>6}{}\n", "machines", "cores", row(heads));
        for (kind, records) in kinds {
            let mean =
                |name| records.iter().map(|it| it.sum(name, &self.seconds)).sum::<f64>() / self.length();
            let (cores, ours) = (mean("core_seconds_total"), mean("our_seconds_total"));
            let shares = [
                mean("our_seconds_total{user"),
                mean("our_seconds_total{kernel"),
                (mean("core_seconds_total{busy") - ours).max(0.0),
                mean("core_seconds_total{disk"),
                mean("core_seconds_total{stolen"),
                mean("core_seconds_total{idle"),
            ];
            let shares = row(shares.map(|share| format!("{:.1}%", 100.0 * share / cores)));
            let flows =
                row([mean("sent_bytes_total"), mean("disk_")].map(|it| format!("{:.0} MB/s", it / 1e6)));
            let _ =
                writeln!(text, "  {:<16}{cores:>6.0}{shares}{flows}", format!("{} {kind}", records.len()));
        }
        text
    }

    /// What the nodes have timed. A payment's three steps are indented under it.
    pub fn waits(&self) -> String {
        let mut text = format!("  {:<22}{}\n", "at the nodes, in ms", row(["a second", "mean", "p99 under"]));
        let mut line = |label: &str, count: f64, sum: f64, p99: String| {
            let figures =
                [format!("{:.0}", count / self.length()), format!("{:.1}", mean_ms(sum, count)), p99];
            let _ = writeln!(text, "  {label:<22}{}", row(figures));
        };
        for (label, family, member) in [
            ("a read", "transaction_seconds", "kind=read"),
            ("a write", "transaction_seconds", "kind=write"),
            ("a payment", "transaction_seconds", "kind=cross_database"),
            ("  taking its locks", "wait_seconds", "for=all_locks"),
            ("  its votes", "wait_seconds", "for=votes"),
            ("  its decision", "wait_seconds", "for=decision"),
            ("a lock that is held", "wait_seconds", "for=lock"),
            ("a page", "wait_seconds", "for=page"),
        ] {
            let [count, sum] = ["count", "sum"].map(|it| self.of_nodes(&format!("{family}_{it}{{{member}")));
            line(label, count, sum, format!("{:.0}", 1e3 * self.bound_of_p99(family, member, count)));
        }
        for (label, name) in [("a log's batch", "log_batching"), ("a log's PUTs", "log_storing")] {
            line(label, self.of_nodes("log_entries"), self.of_nodes(name), String::new());
        }
        text
    }

    /// The least bound of a histogram under which 99% of its `count` lie.
    fn bound_of_p99(&self, family: &str, member: &str, count: f64) -> f64 {
        let prefix = format!("{family}_bucket{{{member},le=");
        let mut under = BTreeMap::<&str, f64>::new();
        for node in self.machines.iter().flat_map(|machine| &machine.nodes) {
            for (name, sum) in node.sums(&prefix, &self.seconds) {
                if let Some(bound) = name[prefix.len()..].strip_suffix('}') {
                    *under.entry(bound).or_default() += sum;
                }
            }
        }
        let bounds = under.into_iter().filter(|&(_, sum)| sum >= 0.99 * count);
        bounds.filter_map(|(bound, _)| bound.parse().ok()).fold(f64::INFINITY, f64::min)
    }

    /// The middle machine and the last few by some `measure`, with what may have held each back.
    pub fn stragglers(&self, measure: &str, mut ranked: Vec<(f64, &Machine)>) -> String {
        ranked.sort_by(|one, other| one.0.total_cmp(&other.0));
        let heads = [measure, "owned tx/s", "uploaded", "busy", "withheld", "log ms", "locks ms", "fences"];
        let mut text = format!("  {:<22}{}\n", "middle and last", row(heads));
        let is_shown = |place: usize| place == ranked.len() / 2 || place + STRAGGLERS >= ranked.len();
        for (_, &(value, machine)) in ranked.iter().enumerate().filter(|&(place, _)| is_shown(place)) {
            let sum = |name| machine.of_nodes(name, &self.seconds);
            let cores = |name| format!("{:.1}", machine.itself.sum(name, &self.seconds) / self.length());
            let locks =
                mean_ms(sum("wait_seconds_sum{for=all_locks"), sum("wait_seconds_count{for=all_locks"));
            let figures = [
                format!("{value:.1}"),
                format!("{:.0}", sum("owner_rate") / self.length()),
                format!("{:.1} GB", sum("bucket_sent_bytes") / 1e9),
                cores("core_seconds_total{busy"),
                cores("core_seconds_total{stolen"),
                format!("{:.1}", mean_ms(sum("log_batching") + sum("log_storing"), sum("log_entries"))),
                format!("{locks:.1}"),
                format!("{:.0}", sum("fences_total")),
            ];
            let _ = writeln!(text, "  {:<22}{}", machine.name, row(figures));
        }
        text
    }
}

/// When half of these had finished, 90%, and the last.
pub fn finishes(seconds: impl IntoIterator<Item = f64>) -> [f64; 3] {
    let mut seconds = Vec::from_iter(seconds);
    seconds.sort_by(f64::total_cmp);
    let reached =
        |percent: usize| seconds.get((seconds.len() * percent).div_ceil(100).checked_sub(1)?).copied();
    [50, 90, 100].map(|percent| reached(percent).unwrap_or(0.0))
}

pub fn phase(what: &str, seconds: impl IntoIterator<Item = f64>) -> String {
    let [half, most, last] = finishes(seconds);
    format!("  {what}: half after {half:.0} s, 90% after {most:.0} s, the last after {last:.0} s\n")
}

fn mean_ms(seconds: f64, count: f64) -> f64 {
    1e3 * seconds / count.max(1.0)
}

fn row<const N: usize>(cells: [impl AsRef<str>; N]) -> String {
    cells.map(|cell| format!("{:>11}", cell.as_ref())).concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_has_finished_once_its_last_member_has() {
        assert_eq!(finishes((1..=20).rev().map(f64::from)), [10.0, 18.0, 20.0]);
        assert_eq!(finishes([3.0, 1.0, 2.0]), [2.0, 3.0, 3.0]);
        assert_eq!(finishes([]), [0.0; 3]);
    }
}
