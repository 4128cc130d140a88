# A transaction that made a sequence and drew from it conflicted with every other definition

Kind: bug. Area: sql. Status: fixed.

**How it showed.** `BEGIN`, a temporary table with a `serial` column and an INSERT got 40001 at COMMIT if any other session had made a table meanwhile,
even a temporary one. It came with [the fix for `currval`](bug-currval-survives-the-replay.md).

**The cause.** That put what a statement drew into its digest, by the sequence's id. A replay gives a new sequence the next free id, which is then another.

**The fix.** The digest goes by a hash of the sequence's name. The session keeps that hash with each value, and `currval` refuses (0A000) a value whose id
has come to mean another name. So a transaction that also asks for `currval` of its new sequence still gets 40001 when the ids move, and `currval` is
refused after another session has renamed the sequence. It changes the peer format.

**The test.** `a_transaction_draws_from_its_new_sequences_beside_other_definitions`.
