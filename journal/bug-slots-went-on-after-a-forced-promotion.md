# After a forced promotion, consumers skipped commits or kept lost ones

Kind: bug. Area: operations. Status: fixed.

**Found by** an independent test of e8630075, run by a model.

`pg_recvlogical` stayed at the old primary, whose keepalives moved its position on. It then came to the new one, and passed over the payments made there meanwhile.
A consumer that polled, or left its position to the slot, had been given a commit that was lost, and got no error.

A position is a time, which both clusters give out. And the slot's row goes back with everything else, so it does not say what was sent.

| Option | Verdict |
|---|---|
| Refuse one span of positions | That was the bug |
| [Mark a slot at its first stream](bug-a-consumer-of-lost-commits-went-on.md) | It misses a consumer that names no position, and one that goes back to the old primary once more |
| Serve only a consumer that names a position within what was shipped | Safe for a subscription, which stores its position with its rows. But Debezium stores its own only now and then, so it names an earlier one than it has passed on. We cannot tell the two apart |
| **Lose every slot, as a restore does** | Chosen. PostgreSQL 15's failover does the same |

The final window says whether the promotion was forced, and the retention record then gives up every earlier position. That takes format 15.

A fenced promotion keeps its slots. For that to be safe, a retired owner now refuses the feed too: a gateway that had not seen the bar could have been given a position beyond the last window.

**Cost.** Every consumer copies afresh after a forced promotion, even one that had lost nothing.

The stories are `a_forced_promotion_loses_every_slot` and `a_slot_follows_to_the_standby`. The mistakes are `feed-past-lost-commits`, `feed-past-late-commits` and `a-fence-loses-the-slots`.
