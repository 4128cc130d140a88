# Two standbys of one primary were both promoted

Kind: bug. Area: operations. Status: fixed.

**Found by** an independent test of e8630075, run by a model.

`promote --fence` at a second standby said that nothing was lost. It lacked the first one's commits, and both took writes. The primary's bar did not say who had replaced it.

A promotion now creates `nodes/retired-for` at the primary, which names its standby. [When it does](bug-an-interrupted-promotion-shut-the-others-out.md) has changed since. Any other is refused before it is promoted, by force too.
A standby's shipper and nodes copy that news into its own bucket, so it is refused even when the primary's is out by then.

Two that are forced while that bucket is out cannot be kept apart. Once it is back, the first to create the object goes on, and the other retires itself, with its past readable.
An alarm alone would have left two primaries for good. The price is that the loser may be the one that the operator had meant to keep.

The object names a standby by a number that was drawn for it, since two servers may have buckets of one name, and one bucket may have two names. It has a copy, since a second test brought the bug back by losing it. If both are lost, a standby that has heard of the winner goes by that while the fence stands. It takes format 15.

The story is `a_primary_has_one_successor`, with the mistakes `any-standby-succeeds` and `a-beaten-standby-goes-on`. The model's case is `two-standbys`.
