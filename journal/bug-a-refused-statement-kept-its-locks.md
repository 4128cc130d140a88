# A statement that got 40001 kept its locks after ROLLBACK TO

Kind: bug. Area: sessions. Status: fixed.

**Found by** the generated test of conversations.

**How it showed.** `FOR UPDATE` got 40001 under a savepoint. After ROLLBACK TO its row was still locked.

**The cause.** The owner had granted the lock before the transaction failed to move to a newer snapshot. A refused statement is no step, and a rollback gave up only the locks of steps.

**The fix.** A rollback also gives up the locks of the step that would have come next.

**The test.** `conversations_follow_the_model_and_store_what_it_does`, in `crates/sim/tests/crossed/generated.rs`.
