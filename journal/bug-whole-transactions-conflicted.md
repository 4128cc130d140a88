# Transactions that arrived whole got 40001 from a conflict

**How it showed.** On a busy row, at every try, if the transaction had an advisory lock after a write, a cursor, `currval`, a read of the past, of `pg_database`
or of `pg_roles`, `EXPLAIN ANALYZE`, `PREPARE` after a definition, a `setval` or an error under a savepoint, or ROLLBACK TO.

**The cause.** Each of those makes the statements before it run first, as an interactive transaction, whose COMMIT compares their answers.

**The fix.** A session sets a checkpoint before anything of a transaction has run, and holds its replies back while more of it has arrived. After a conflict it
goes back there, with its settings, statements, portals, cursors, locks and `currval`, and reads the same messages again (`session/rerun.rs`).

- Running again is not enough, since a busy row changes in every round trip. So the second run takes *precedence* on its shards, and their other
  writers wait (`shard/precedence.rs`). Those go before the next such transaction. It lapses half a second after its gateway goes quiet. One that only reads takes none.
- Our first version kept it while it waited for another node. With that node paused, a healthy database stood still for 2.8 s, in 4 of 300 seeds of `an_owner_is_paused`. So a
  transaction now gives it up when its session has had no reply for 400 ms, unless it is at work on its only shard (`gateway/ahead.rs`, `a_rerun_meets_a_paused_owner`).
- An advisory lock that it releases is kept until it ends, so the second run has no lock to wait for. Whoever does have to wait gives up both those and its precedence.
- A `setval` or a signal must not be repeated. So before one, the transaction takes precedence and compares its answers. It can still conflict later, if it has to give
  way. After a `setval`, the next run is then given the first one's reservations, and must ask for the same.

We also weighed letting COMMIT give new answers in place of the old. The session has acted on some of them by then, such as a cursor's rows.

**What it costs.** Every transaction copies a few pointers, and every write reads one number. While such a transaction runs again, its databases take no other write for
three to five round trips. Its first run leaves a gap in the sequences that it drew from. It adds a request to the peer format.

**Still open.** A role may not keep the writers of a database waiting if it may only read it, so a busy row there can outlast all 16 reruns:
`known_bug_a_whole_transaction_conflicts_on_a_busy_row_that_its_role_may_only_read`. Nor can a transaction run again once it has had to wait for an advisory lock after it
released an older one, sent a signal, or set a sequence to a value that has changed since. Each would do something twice, or without its lock. Replies are held back only up to 64 MiB,
and one that spans databases loses its precedence at any statement that takes 400 ms.

**The tests.** `reruns.rs` of `front` puts a conflict at every call, and demands the same replies and the same session. The stories `a_whole_transaction_never_conflicts` and
`no_rerun_pays_twice` send each form across two busy databases, in a calm and in a storm, and `a_transaction_runs_again_after_its_setval` watches a sequence. `a_whole_transaction_that_takes_a_lock_after_a_write_does_not_conflict` has a real node.
