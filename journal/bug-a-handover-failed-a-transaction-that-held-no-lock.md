# A handover failed a transaction that no longer held a lock

Kind: bug. Area: sessions. Status: fixed.

**Found by** an independent test of the core, run by a model, after a lead in a test of a3d88760.

**How it showed.** ROLLBACK TO released a transaction's only lock. After a clean handover, its next statement got 40001, though nothing had changed.

**The cause.** The transaction still said that it held locks. The new owner had been handed none, and took them for lost.

**The fix.** It says so only while a step that took one has not been undone.

**The test.** `a_transaction_that_has_rolled_back_its_only_lock_outlasts_a_handover`, in `crates/sim/tests/crossed/cases.rs`.
