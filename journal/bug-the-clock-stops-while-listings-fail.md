# The clock stopped while the bucket refused every LIST

Kind: bug. Area: history. Status: fixed.

Found by an independent test of [the fix for throttled heartbeats](bug-the-clock-stopped-with-the-heartbeats.md), run by a model. a3d88760 has it too.

**How it showed.** The bucket refused every LIST for 50 s, and served all else. Commits went on. `DEFAULT now()` was stored 41 s early, and a read as of 20 s before a DELETE had that DELETE in it.

**Cause.** A node's clock may not run far ahead of the bucket's. When heartbeats failed it learnt that from another object's date, but it read the date with a LIST.

**Fix.** While listings bring no date, a node takes it from the `Date` header of the answers to its writes: `membership/dates.rs`. Every commit needs such an answer, so no set of refused requests stops the clock and lets commits go on.
A GET's `Last-Modified` would only have moved the bug to a bucket that refuses all reads.

A proxy may put its own clock in that header. So while listings work the two are compared, and a difference of over 15 s is taken off later dates.
An independent test of the fix, run by a model, sent only half of the answers through such a proxy, and the clock leapt ten minutes. A date that is over 15 s ahead of our own count is now ignored: `a_wrong_date_comes_while_every_listing_fails`.
HTTP requires the header of any server that has a clock. Where a proxy strips it, a node still has only the LIST.

**Cost.** One header is parsed for each PUT. No request is added.

**Test.** The story `time_goes_on_while_every_listing_fails` failed in every seed. It also refuses the scratch keys, and dates answers a day early or late.
