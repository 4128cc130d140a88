# Transactions that arrived whole got 40001 from a conflict

Kind: bug. Area: sessions. Status: open.

Precedence, which this describes, has been [replaced](revising-answers.md). That entry lists what is still open.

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

**Two more cases.** Each conflicted at every run.

- A role got no precedence in a database that it may only read. It now gets it as a *guest*: for 0.75 s at most, after which no guest gets it there for four times as long as it was held. The owner sees to that.
  So readers can take a fifth of a database's time from its writers, where they could take none, and a write can wait 0.75 s for one.
- One that spans databases lost its precedence at any step of 400 ms, since its gateway could not tell slow work from a paused owner. An owner that is running the step on a thread now says so whenever the precedence is renewed,
  and so does the session for its own work. That counts for 2 s in all, half of a writer's patience. So the writers of its other databases can wait 2.4 s, and not 0.4. This changes the peer format.

**Still open.** Each has a test in `sim/tests/conflicts.rs`, whose name begins with `known_bug_a_whole_transaction`.

| Case | Why it stays |
|---|---|
| Over 0.75 s, on a busy row that its role may only read | To commit, it needs the row to stand still for as long as it runs. Any reader could then stop the writers |
| Across databases, with over 2 s of slow steps | The writers of its other databases would be refused in its place |
| It has run again for 10 s, or waited as long behind others | They take turns of a few round trips, so enough of them cannot all commit and be [answered in time](bug-reruns-had-no-deadline.md) |
| Over 64 MiB of replies | They must leave, so it cannot run again. To keep its precedence instead would make writers wait for its client |
| It waits for an advisory lock after a `setval`, a signal or the release of an older lock | The lock's holder may need to write that row first, so it must give way. And a second run would do something twice, or without its lock |

**The tests.** `reruns.rs` of `front` puts a conflict at every call, and demands the same replies and the same session. The stories `a_whole_transaction_never_conflicts` and
`no_rerun_pays_twice` send each form across two busy databases, in a calm and in a storm, and `a_transaction_runs_again_after_its_setval` watches a sequence. `a_whole_transaction_that_takes_a_lock_after_a_write_does_not_conflict` has a real node.
`sim/tests/conflicts.rs` has the later two, and `readers_that_run_again_leave_a_writer_most_of_its_commits`.
