# After a forced promotion the old primary took writes without end

Kind: bug. Area: operations. Status: fixed.

**Found by** an independent test of e8630075, run by a model.

Both buckets could be reached, and one key was paid on both clusters. It showed in three ways:

| `ship` was | Cause |
|---|---|
| Dead | Nobody else fenced, and it runs in the region that is lost |
| Sending a large copy | It learnt of the final window only when its next create failed |
| Back from a cut | Its numbers had been freed, so its creates succeeded. It neither fenced nor took over from a rival |

## The fix

`ship` stores one *pairing* in both buckets, with each one's place, endpoint and region. `promote --force` then fences the primary itself if that answers, and so does the first node in line of either cluster, which looks every 3 s with its own keys.
Whoever has done it says so in the standby's bucket. Until then the command and `status` say `NOT FENCED`, and a metric is 1. Both buckets must have the same pairing, and it must name the node's own place, so a copy of a bucket stops nobody.

A second test, also by a model, broke that twice. A copy under the same name on another server fenced the real primary. A fencer now stores a probe in its own bucket, and does nothing if the paired address answers without it. If that address does not answer, [the windows tell](bug-a-copy-passed-for-its-standby.md).
And a standby that had lost a window fenced the primary, though it could never serve. A claim now first reads what has yet to be applied, for up to 2 s.

A shipper now lists the newest window every 2 s, beside whatever it is doing. That one rule covers the second and third rows. Reading the mark after each create would have covered only the third.

We did not make `promote --force` wait or fail until it has fenced. It is run when the old region is gone, and scripts go on to move clients.

## Why a cut that lasts has no bound

Take a primary that reaches its own bucket and nothing of the standby's region. To it, a standby that is dead and one that has been promoted look the same, for as long as the cut lasts.
If it goes on in the first case, as "the primary never waits for its standby" demands, it goes on in the second. The only bound is a lease that stops the primary when it has not heard from the standby, and that makes the standby's region a second way to lose the first.
So this stays a known issue, and `known_bug_a_primary_that_is_cut_off_takes_writes_beside_its_successor` shows it.

## Cost

One LIST every 3 s in any cluster, and about five more requests a second while a standby exists. To look only once a node had served a shipper saved the first, but storms found a first in line that never had. A node without rights on the other bucket makes one refused request every 3 s, and logs that once. A forced promotion waits up to 4 s for a primary's bucket that is silent. All but the shipper's listing takes format 15.

## Tests

The stories are `nodes_fence_the_old_primary`, `a_busy_shipper_fences` and `a_shipper_that_was_cut_off_takes_over`, with the mistakes `only-a-shipper-fences`, `ship-without-looking-up` and `ship-below-the-mark`. `models/standby.py` has the same rules.
Storms now freeze shippers at a request again, and cut them off. The test of a forced promotion on real processes has its running shipper back, and `write-at-a-fenced-primary` is a mistake again.
