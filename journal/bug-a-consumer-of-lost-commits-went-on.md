# A consumer that had lost commits went on at the promoted standby

Kind: bug. Area: operations. Status: fixed.

**Found by** a black-box check, by a model, with the primary's clocks 8 s fast and a standby's node slow.

After `promote --force`, a position among the lost commits must get 55000. The standby knew those by their time: after the last shipped moment, and before its own clock at the promotion.
But the primary's stamps can be up to 15 s ahead of that clock. Such a consumer kept rows that no longer existed, and missed the standby's first commits.

| Option | Verdict |
|---|---|
| End that span 15 s later | The promoted cluster's stamps must begin after it, so `now()` would stand still for 15 s. It would still miss what the old primary commits after the promotion |
| **Ask the slot** | Chosen. If it has sent nothing since the promotion, a later position cannot have come from this cluster, whatever its time |

The first stream after a promotion marks its slot, in a column that only a promoted cluster has. The check by time stays, for a slot that somebody else has used first.

`pg_replication_slot_advance` is given both a consumer's own position and the present. So on an unmarked slot it refuses only positions up to 15 s after the promotion.

That was not enough, and [every slot is now lost](bug-slots-went-on-after-a-forced-promotion.md) in a forced promotion. The column is gone.
