# A damaged batch or segment of a dead node kept all its databases out

Kind: bug. Area: ownership. Status: fixed.

**Cause.** Only that object said whose commits it held, so any database might have had one there.

**Fix, in part.** Another object now says so too. Each batch names the databases of the one before it, and a truncation point has one bit for each database and segment. Recovery goes past an object that it cannot read
if it knows that much, and its final point lists the object as *unread*. Whoever takes over one of those databases reads the object itself, and is refused with its key until it is restored. The log is not collected meanwhile.
The other databases never look.

A damaged position counts as a batch only if a later one had seen it stored. So a damaged seal never passes for one, and the log ends where it would have.

**Cost.** No request. About 12 bytes in a batch for each database that the one before had, and an eighth of a byte in a point for each database and segment. The stored format is 11. Formats 9 and 10 are read as before,
and their logs do not say what was where.

**A lost batch, and a lost or damaged truncation point,** also stopped them all, until an independent test of a3d88760, run by a model, counted that as a bug.

- Recovery has put a seal in a lost batch's place by the time that it knows. But if a later batch had seen the position stored, the writer was never stopped there, and so that seal is void.
  Everyone who recovers the log reads the same batches up to a window past it, and agrees. So the position is now unread, like a damaged one, and recovery goes on to the next seal.
  Only the lowest seal is treated so. Two in a row still fail, which is also how a stale truncation point shows.
- From format 13 each truncation point has a copy, under the next key of the same folder, so that recovery needs no more requests. The writer stores it before it deletes anything.
  That is one more PUT and one more DELETE every two seconds for a busy node, and none is on a transaction's path. A takeover does not wait for the copy of a final point.

**What was left** until each batch had a copy:

| Object | Why all its log's databases stay out |
|---|---|
| The last batch | No fix is possible without another write. Had the commit been in another database, every other object would be the same, byte for byte. So to serve either could be to serve a wrong row. Saying it elsewhere first is a second PUT for every commit |
| One of the few before it, which no later one had seen stored | It could be a damaged seal |

We checked the first row in the simulator. Two runs of one seed updated `shop` and `mill`, and were killed: of their eight objects, only the last batch differed. We also tried the cheapest cure, by having a read put an empty batch
after the commit. Damage to the commit's batch then spared the other database, but damage to the empty one stopped it, since nothing says that it was empty. So that only moves the bug. A batch that promised that the next is empty would need
a new format. [A second copy of each batch](a-copy-of-each-batch.md) cures both rows: `either_copy_of_a_logs_last_batch_is_enough`, and the story `the_end_of_a_log_is_harmed`.

**Tests.** `a_damaged_batch_stops_only_the_databases_that_the_next_says_were_in_it` and `a_lost_or_damaged_segment_stops_only_the_databases_that_need_it`. Each harms every such object in turn, and restores it later.
Also `a_lost_batch_is_named_if_the_next_had_seen_it_stored` and `either_copy_of_a_truncation_point_is_enough`.
