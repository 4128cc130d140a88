//! Decides when the allocator gives freed memory back to the system.
//!
//! Giving memory back splits huge pages, and whatever is soon needed again must be faulted in and zeroed.
//! Left to do that every second, the allocator has half of the heap in small pages within a minute, and a
//! transaction costs some 7% more. So a large node keeps what it has freed for as long as it is busy and well
//! within its `--memory`.

use std::{os::unix::process::CommandExt, process::Command, time::Duration};

use host::Usage;

/// With this much, what the allocator leaves idle fits in the quarter that we allow it.
const AMPLE_MEMORY: u64 = 4 << 30;
/// With less, what a few dozen threads keep for themselves would take most of that quarter.
const TIGHT_MEMORY: u64 = 1 << 30;
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// A node that has used under a twentieth of a core for so many checks is idle.
const IDLE_CHECKS: u32 = 30;

/// The part of [`tune_for_node`] that cannot wait until the threads have started.
pub fn prepare_for_node(memory_bytes: u64) {
    if memory_bytes < TIGHT_MEMORY {
        pages::heap::make_tight();
    }
}

/// Sets the allocator up for a node that was given `memory_bytes`. It may start the process again.
pub fn tune_for_node(memory_bytes: u64) {
    if memory_bytes < AMPLE_MEMORY {
        // The last three have each thread hold on to fewer pages that others have emptied. Without a limit, a thread
        // takes back each page in which it frees a block, and once it is idle nobody can use or release those.
        configure(&[
            ("MIMALLOC_PURGE_DELAY", "0"),
            ("MIMALLOC_ALLOW_THP", "0"),
            ("MIMALLOC_PAGE_FULL_RETAIN", "0"),
            ("MIMALLOC_GENERIC_COLLECT", "1000"),
            ("MIMALLOC_PAGE_MAX_RECLAIM", "4"),
        ]);
    } else {
        // A delay of a day leaves the decision to us.
        configure(&[("MIMALLOC_PURGE_DELAY", "86400000")]);
        tokio::spawn(release_when_due(Policy::new(memory_bytes)));
    }
}

/// The local bucket has no budget, so it waits a minute, and splits no huge page.
#[cfg(feature = "lab")]
pub fn tune_for_bucket() {
    configure(&[("MIMALLOC_PURGE_DELAY", "60000"), ("MIMALLOC_MINIMAL_PURGE_SIZE", "2048")]);
}

/// The allocator reads its settings only at the start, so this starts the process again, with the same id.
fn configure(settings: &[(&str, &str)]) {
    let unset = Vec::from_iter(settings.iter().copied().filter(|(name, _)| std::env::var_os(name).is_none()));
    if let (false, Ok(program)) = (unset.is_empty(), std::env::current_exe()) {
        let error = Command::new(program).args(std::env::args_os().skip(1)).envs(unset).exec();
        tracing::warn!(%error, "cannot change the allocator's settings");
    }
}

async fn release_when_due(mut policy: Policy) {
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        // Without /proc we cannot tell that there is room, so we assume that there is none.
        if Usage::of(std::process::id()).ok().is_none_or(|usage| policy.should_release(usage)) {
            let _ = tokio::task::spawn_blocking(pages::heap::release_free_memory).await;
        }
    }
}

struct Policy {
    most_bytes: u64,
    last_cpu: Duration,
    idle_checks: u32,
}

impl Policy {
    /// The last quarter leaves room for what the node may allocate before the next check.
    fn new(memory_bytes: u64) -> Self {
        Self { most_bytes: memory_bytes / 4 * 3, last_cpu: Duration::ZERO, idle_checks: 0 }
    }

    fn should_release(&mut self, usage: Usage) -> bool {
        let is_idle = usage.cpu - std::mem::replace(&mut self.last_cpu, usage.cpu) < CHECK_EVERY / 20;
        self.idle_checks = if is_idle { self.idle_checks.saturating_add(1) } else { 0 };
        usage.resident_bytes > self.most_bytes || self.idle_checks >= IDLE_CHECKS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn memory_is_kept_only_by_a_node_that_has_room_and_has_lately_been_busy() {
        let (mut policy, mut cpu) = (Policy::new(4 << 30), Duration::ZERO);
        let mut check = |busy_ms, resident_mib: u64| {
            cpu += Duration::from_millis(busy_ms);
            policy.should_release(Usage { cpu, resident_bytes: resident_mib << 20 })
        };
        assert!(!check(900, 3000));
        assert!(check(900, 3100));
        assert!((1..IDLE_CHECKS).all(|_| !check(10, 1000)));
        assert!(check(10, 1000));
        assert!(!check(900, 1000));
    }
}
