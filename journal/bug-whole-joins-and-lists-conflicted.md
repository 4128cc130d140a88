# Whole transactions with a join or a list conflicted at every try

Kind: bug. Area: committing. Status: fixed.

An independent test of e8630075, run by a model, found three forms beside a busy row, with no fault. A query string that only reads got 40001 after sixteen runs if it joined that row and then read 29 more databases, or if it listed `pg_database`. A write that joins the row never committed.

Brought rows and lists cannot be [revised](revising-answers.md), since the session has gone by them. And each database that a transaction comes to moves it to a newer snapshot, where the row has changed.

## One that only reads need not move

- A conflict tells the next run of every database that was still to come, and not only of those that were reached. Its first snapshot holds them all. One that does not exist is left out.
- Each join sends its own statements, so one run may see little of what follows. After two conflicts the session scans the rest of the transaction for names: `front/src/session/expecting.rs`.
- Reads that go with COMMIT run on that snapshot, if it has their databases and they [call no code that may write](bug-new-ids-left-old-ones-behind.md). They used to be run again at a later moment, with all before them.
- If the last run had listed databases, the next makes that list with its first snapshot. Any move throws it away.

## One that writes holds what it brings

From its third run on, each part locks its tables `IN SHARE MODE`, if its role could do so itself. A row lock would miss a sum over a busy ledger. This is format 15.

A whole transaction must cause no deadlock, and must not queue behind an idle one. So this lock does not wait for open writers: their commits wait for it. It gives way to any cycle, as a firm pass does, and its holder then runs again.

The table's writers wait meanwhile, for about as long as a payment takes. A write that first conflicted for ever commits in 0.6 s on real nodes, beside two writers of its row.

## A busy row that decides a foreign key

Another independent test found this in 78bb486b. If COMMIT's run needs another key from another database than the first did, the transaction should run again. But the error said so by a halt, which does not travel between nodes, so 52 of 83 clients got it.
The session now knows the error itself. That alone left four clients with 29 commits in 15 s, and an error. So from its third run on, a transaction locks the rows that it has changed before it fetches keys.

## Still open

Each has a `known_bug_` test in `sim/tests/conflicts.rs`.

- A role that may only read the table holds nothing, since it has no right to keep writers waiting.
- Open transactions keep locking the row that the write changes, and then write the table that it brings. It gives way each time. Our first test demanded a commit there too, and failed.

A report that reaches each of over a dozen databases only by `SET search_path`, with a join in each, should still run out of runs. We infer that from the code.

The tests are `a_whole_report_does_not_conflict_over_its_joins_and_lists`, which generates reports, and `a_whole_write_commits_though_it_joins_a_busy_row`. The mistakes are `list-from-before-a-move`, `join-without-holding` and `expect-only-what-was-reached`.
