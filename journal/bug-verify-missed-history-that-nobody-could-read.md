# `verify` failed for history that nobody could read

Kind: bug. Area: operations. Status: fixed.

**Found by** a second reading, by a model, of a change that had raised the closing wait of `storm_of_lives` from 30 to 75 s. That storm loses a manifest, drops its database, waits out the retention, and verifies the bucket.

We steered into the case, with a retention of 10 s and a restart 0, 3 or 8 s after the drop:

| Wait after the restart | Runs of three in which `verify` named the manifest |
|---|---|
| 15, 30, 45 or 60 s | 3 |
| 75 s | 1 |
| 90 or 120 s | 0 |

So the longer wait only made the failure rarer. The storm seldom meets it: 750 seeds passed with 30 s.

**Cause.** The system was wrong. Nodes refuse every moment older than the retention, and a longer retention brings none back. But `verify` went by the stored horizon, which moves only when a node has something to delete.
At the default retention that can be hours later, and in a copy of the bucket never. So it called a database damaged of which every readable moment was whole.

**Fix.** `verify` checks history from the later of the horizon and one retention before the bucket's newest object. The storm waits 30 s again.

**Test.** `verify_misses_a_dropped_databases_manifest_only_while_its_past_may_be_read`.
