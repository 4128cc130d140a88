# ROLLBACK TO dropped writes from before its savepoint

Kind: bug. Area: sessions. Status: fixed.

**Found by** an independent test of a3d88760, run by a model.

**How it showed.** A transaction debited an account. It then sent two items in one query, each between SAVEPOINT and RELEASE. A function in the second needed more of its session, and got 40001. After ROLLBACK TO, the COMMIT stored the credit without the debit.

**The cause.** After such a question the session took back every answer of the batch, since a whole transaction draws its sequence values again. It did so for an interactive one too, and so went back to a savepoint that the transaction had already forgotten. The rollback then fell to an outer mark.

**The fix.** Only a run that has kept nothing is taken back like that. And a transaction now knows which savepoints are open. If it is given any other, all that follows fails with XX000.

**The test.** `a_rollback_after_a_question_keeps_what_came_before_its_savepoint`, in `crates/sim/tests/crossed/cases.rs`, and the generated conversations beside it.
