# A function's cursor made a whole transaction conflict

Kind: bug. Area: sessions. Status: fixed.

**Found by** the generated test of conversations.

**How it showed.** A whole transaction that fetched from a function's cursor got 40001 on a busy row, after all its reruns.

**The cause.** An answer that left anything to its session had no outline, so COMMIT could not revise it, and had to find just the same rows.

**The fix.** Its outline leaves out the cursors' rows, and the session revises those as it does a declared cursor's. Settings and errands must still be the same.

**The test.** `conversations_follow_the_model_and_store_what_it_does`, in `crates/sim/tests/crossed/generated.rs`.
