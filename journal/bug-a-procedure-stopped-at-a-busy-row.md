# A procedure across databases stopped at a busy row once it had committed

Kind: bug. Area: sessions. Status: fixed.

**Found by** an independent test of a3d88760, run by a model.

**How it showed.** A month-end procedure read a balance, wrote a fee and committed, for each merchant. Beside ordinary payments it ended with 40003, and left merchants unbilled.

**The cause.** A conflict is cured by going back to a checkpoint, and the only checkpoint was before the CALL. The first COMMIT ended it.

**The fix.** The call sets a checkpoint after each COMMIT, and resumes from the frame that it had there. So it has the same bounds as any transaction, and the same care for `setval` and locks. A procedure at its owner likewise sends its transaction again when that asks about a view's owner.

**The test.** `a_conflict_runs_a_call_again_from_its_last_commit`, in `crates/front/tests/front/procedures.rs`.
