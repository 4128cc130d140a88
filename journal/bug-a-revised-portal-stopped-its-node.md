# A portal that was read between two writes stopped its node

Kind: bug. Area: sessions. Status: fixed.

**Found by** an independent test of a3d88760, run by a model.

**How it showed.** A pipeline read part of a portal, inserted a row, read the rest and committed, beside a writer. The node panicked, or sent bytes that were no messages.

**The cause.** A reply that COMMIT may revise is known by its range of bytes. The portal's last rows were written after the gap for the INSERT's answer, and filling that gap moved them.

**The fix.** No such reply is written while a gap is open. The session runs the pending statements first, as it already did for FETCH, and asserts the rule. That costs one more trip to the owner, in a transaction that already runs step by step. Keeping replies as a list of messages would also have done, but every transaction would pay for it.

**The test.** `a_portal_that_is_read_between_writes_is_revised_whole`, in `crates/sim/tests/crossed/cases.rs`, and the generated conversations beside it.
