# A storm split the cluster without telling its checker

Kind: bug. Area: testing. Status: fixed.

**How it showed.** Seed 7026929 of `storm` on a89d946: a client of one node of two waited for 20 s.

**Cause.** The storm was wrong. A power cut isolates a machine until it ends, and `Join` started that machine meanwhile. That is a split, in which only a majority need serve,
but the checker had been told of a dead node.

**Fix.** From the moment when such a machine runs, its harm is that of a split, as under `Isolate`. The faults, their timing and the limits are as they were.

**Test.** None of its own, since the mistake was in a test, and the seed no longer replays.
