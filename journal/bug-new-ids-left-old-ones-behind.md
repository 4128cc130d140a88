# Three faults in the fixes for ids and joins

Kind: bug. Area: committing. Status: fixed.

An independent test, run by a model, found them within an hour of [drawing afresh](bug-payments-that-draw-ids-all-but-stopped.md) and [the fix for reports](bug-whole-joins-and-lists-conflicted.md). No release has them.

**Stored code that was sent with COMMIT ran before it.** `SELECT pay()` counts as a read until its first write, so it was run on the transaction's snapshot like any other. It then conflicted on a busy row at every try.
Worse, a step is not told what the statements beside it have drawn, so `currval` gave the session's previous id, and that was stored. Only statements that cannot come to write, and do not ask what was drawn, now run there.

**`last_value` named an id that COMMIT had replaced.** A replay is told what its first run read of a sequence. If the counter has been overtaken, it now reads the counter itself.

**`currval` followed the wrong draw** if the sequence was restarted and repeated a value. The session took an equal value for the same draw. It now compares only the last draw of each sequence, before it hears of COMMIT's own statements.

Each has a test in `sim/tests/locked_code/payments.rs`: `stored_code_that_is_sent_with_commit_runs_with_it`, `a_reading_of_a_sequence_follows_an_id_that_is_drawn_afresh` and `currval_keeps_a_value_that_a_restarted_sequence_has_repeated`.
