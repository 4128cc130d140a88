# The fleet's feed was silent about a copy, a drop and a narrowed publication

Kind: bug. Area: history. Status: fixed.

These were listed as limits. An independent reading of a3d88760, by a model, called them lost data.

**How it showed.** A subscriber never got the rows of a merchant that was copied or restored, and kept those of one that was dropped. A transaction that wrote a database and dropped it came in part.
After `ALTER PUBLICATION`, commits that had not been sent were judged by the new definition, and could vanish.

**Cause.** A copy logs one entry and no rows. A drop logged none, and threw away those of its transaction. The fleet's stream read its publication as it stood when it sent.

**Fix.** While the fleet has a slot, each of the three logs an *event* of some 25 bytes, and the reader looks up the rest in the database's past.

- A copy is sent as inserts, which are read as of its stamp, a window of 1 MiB at a time. Its stamp is earlier than its entry, so a window now waits for a copy that is on its way.
- A drop is sent as one TRUNCATE of the tables that were there just before, after the rows that its transaction had changed.
- A window ends where a publication changes, and goes by the definitions of its moment. The transaction that makes the change goes by both, since its databases' rows have no order among themselves.
- If damage keeps a lookup from its answer, the stream stops with XX001, and says how to pass that transaction.

An event is an ordinary description in format 12, of a table that cannot exist. So the last release passes over it, and the fix need not wait for `upgrade --finish`.

| Not built | Why |
|---|---|
| Stop the stream at each copy | Merchants are made from a template all day |
| Log a copy's rows | A copy would take time in proportion to its size, even if no publication covered it, and would be refused at 256 MiB |
| Log a drop's tables | A drop reads no page, so that it can remove a damaged database |
| Compare the publications at a window's two ends | It misses a change that is undone within the window. It is kept for changes that the last release made |

**Cost.** Nothing on a payment's path. A stream makes one read of the past for a drop, and one more for each table of a copy, one after another. Each change of a publication in a backlog takes it up to two seconds at S3's latency, in the simulator.

**Tests.** `the_fleets_feed_carries_the_rows_of_a_copy`, `altering_the_fleets_publication_takes_back_no_earlier_commit`, and those in `crates/sim/tests/feed/lives.rs`, of which two are drawn from seeds.
