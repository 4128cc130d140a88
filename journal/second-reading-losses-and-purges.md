# A second reading of purges, and of the fixes for lost objects

Kind: check. Area: testing. Status: done.

Someone who had written neither [the purge](bug-an-erased-merchant-stays.md) nor [format 10](bug-a-lost-last-object-halved-a-payment.md) read them in order to break them.

## What broke

- [A backup replaced its last good copy of a damaged database with a stand-in.](bug-a-backup-took-a-stand-in-for-a-database.md) Fixed.
- [A purge published a snapshot after the one that a handover's lease named.](bug-a-purge-outran-a-handover.md) Fixed.
- [The recovery of a log did not say that it had heard of a commit,](bug-a-recovered-log-did-not-speak-of-its-decisions.md) so losing the decision halved that payment. Fixed.
- The README had ceased to say that a lost last object can halve a payment, though the journal admitted four ways, and no test showed any. This reading added one, which [now passes](bug-a-lost-object-still-halved-a-payment.md):
  `a_lost_last_prepare_halves_no_payment_whose_decision_is_late`.

## What held

- **No live byte changed.** Three real nodes purged every 18 s, and were killed or shut down every half minute. They ran 3,800 random transactions over pairs of databases, with values of up to 30 KB,
  indexes, savepoints and rollbacks. A model agreed with 958 readings of whole tables and 952 of the past, across 118 copies, and `verify` passed the bucket and its backup.
  So it went with 2,000 more on nodes of 256 MiB and a retention of 1 s.
- **By reading:** no file has pointer maps, and no other page in use can begin like a b-tree's. Free blocks lie beyond the gap. An index build holds the lock that a purge needs, and the purge looks
  at the free list again under that lock. What it clears on an undecided version is rewound with that version. No index large enough to spill was built beside a purge.
- **Upgrade.** Two earlier builds each wrote a bucket and a backup under payments, kills and pauses, and were killed. This build verified both, exported, served, and went on with the backup.
  No payment was lost or halved, in the bucket or in the backup. Neither `verify` after a kill nor `export` under load raised a false alarm.
- **Dropping a damaged database.** With a batch, segment, truncation point or decision lost or damaged, we dropped one side of a payment, used its name again, and restarted before any snapshot. The other
  side kept its half or named the object, and was right once that was restored. The new database lasted. A failed drop before it changed nothing.
  But if the roles were in the unreadable log too, the drop is refused until the object is restored.

## The tests, checkers and mistakes

Each is as strict as before, or stricter.

- The six mistakes that were mended also switch off the new code, which would hide them. Each still drops the rule that it names. No mistake drops a new check alone, so only `lost_objects.rs` guards those.
- `a_void_truncation_point_takes_a_freed_key` hides a log's batches from one sealer and puts them back. The bucket is unsound meanwhile, but what the story then asks is unchanged.
- `the_bucket_loses_one_object` asks all that it did. Its new part counts the money only if every database answers. It excuses none of the four coincidences, so some seed may yet fail on one. None of the first 2,500 does.
- The former `known_bug_` tests now ask for the right answer, where they only ruled out one wrong one. `a_lost_newest_lease_undoes_nothing` no longer takes an error for an answer.
- `erasure.rs` now looks inside a manifest's head. It still cannot see into a fused segment, which is compressed likewise.
- The `purge` cases of `models/retention.py` only add behaviour. That model has no handover, which is how the purge's race got past it.

## The losses that nothing shows

The argument is sound: without a last batch or decision of which nothing stored has heard, the bucket is byte for byte one that a crash can leave. So is the argument that a sound bucket
never looks damaged. But "two seconds" is the usual time and no bound. Compaction stops at the first undecided prepare, and is as slow as the bucket. And the four coincidences are not all of this
kind: in two of them a living node knows the truth, and is not asked.
