//! What the system under test uses while it is measured.

use std::{collections::BTreeMap, time::Duration};

use ::bucket::{DOLLARS_PER_GET, DOLLARS_PER_PUT_OR_LIST};
use anyhow::Result;

use super::{
    report::{BucketUse, MachineUse},
    target::{Role, Target},
};
use crate::{bucket::Stats, cluster::Usage};

/// Bucket requests, processor time and memory between two moments. It samples often, because a
/// process that is killed takes its figures with it.
#[derive(Default)]
pub struct Gauge {
    first: Reading,
    last: Reading,
    peak_resident_bytes: u64,
}

#[derive(Clone, Default)]
struct Reading {
    stats: Option<Stats>,
    cpu: BTreeMap<(Role, u32), Duration>,
}

impl Gauge {
    pub async fn start(target: &Target) -> Result<Self> {
        let mut gauge = Self::default();
        gauge.sample(target).await?;
        gauge.restart();
        Ok(gauge)
    }

    /// Measures from the last sample on.
    pub fn restart(&mut self) {
        self.first = self.last.clone();
    }

    /// Gives the bucket's requests since the last sample.
    pub async fn sample(&mut self, target: &Target) -> Result<Option<Stats>> {
        for (role, pid) in target.processes() {
            let Ok(usage) = Usage::of(pid) else { continue };
            self.last.cpu.insert((role, pid), usage.cpu);
            // Each of PostgreSQL's processes counts the memory that they share.
            if role == Role::Server && target.cluster().is_some() {
                self.peak_resident_bytes = self.peak_resident_bytes.max(usage.resident_bytes);
            }
        }
        let Some(bucket) = &target.bucket else { return Ok(None) };
        let now = bucket.stats().await?;
        Ok(self.last.stats.replace(now).map(|before| now.since(before)))
    }

    pub fn bucket_use(&self, transactions: u64) -> Option<BucketUse> {
        let (first, last) = (self.first.stats?, self.last.stats?);
        let transactions = transactions.max(1) as f64;
        let per_thousand =
            |count: fn(Stats) -> u64| (count(last) - count(first)) as f64 * 1000.0 / transactions;
        Some(BucketUse {
            puts_per_thousand: per_thousand(|stats| stats.put),
            gets_per_thousand: per_thousand(|stats| stats.get),
            lists_per_thousand: per_thousand(|stats| stats.list),
            deletes_per_thousand: per_thousand(|stats| stats.delete),
            dollars_per_million: (dollars(last) - dollars(first)) * 1e6 / transactions,
            throttled: last.throttled - first.throttled,
            objects: last.objects,
            bytes: last.bytes,
        })
    }

    pub fn machine_use(&self, transactions: u64) -> MachineUse {
        let micros_each = |role: Role| {
            let processes = self.last.cpu.iter().filter(|(process, _)| process.0 == role);
            let used = processes.map(|(process, cpu)| {
                cpu.saturating_sub(self.first.cpu.get(process).copied().unwrap_or_default())
            });
            used.reduce(|sum, cpu| sum + cpu).map(|cpu| cpu.as_micros() as f64 / transactions.max(1) as f64)
        };
        MachineUse {
            server_cpu_us: micros_each(Role::Server),
            bucket_cpu_us: micros_each(Role::Bucket),
            generator_cpu_us: micros_each(Role::Generator),
            peak_resident_bytes: (self.peak_resident_bytes > 0).then_some(self.peak_resident_bytes),
        }
    }
}

pub fn dollars(stats: Stats) -> f64 {
    (stats.put + stats.list) as f64 * DOLLARS_PER_PUT_OR_LIST + stats.get as f64 * DOLLARS_PER_GET
}
