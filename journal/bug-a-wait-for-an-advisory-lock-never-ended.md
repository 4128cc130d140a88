# A wait for an advisory lock never ended after its node was replaced

Kind: bug. Area: sessions. Status: fixed.

**Found by** an independent test of a3d88760, run by a model.

**How it showed.** A session waited for a lock while its node was paused and replaced. It then got neither the free lock nor an error.

**The cause.** No later incarnation sends a change for a request that arrived before it. That refusal looked like any passing 40001, and the wait retried those without a bound.

**The fix.** The refusal has a cause of its own, and `front::may_pass` says whether another try within the request can help. Waits for locks, a staged COPY and a concurrent index stop at once on it. A wait also gives up, with 40001, when the lock's database has not answered for a minute.

**The test.** `a_wait_for_an_advisory_lock_ends_when_its_node_has_been_replaced`, in `crates/sim/tests/crossed/cases.rs`.
