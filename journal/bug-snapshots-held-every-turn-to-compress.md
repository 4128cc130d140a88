# Snapshots held every turn to compress, for good

Kind: bug. Area: storage. Status: fixed.

While 200 nodes loaded 1 TB, seven of them stopped. Each had 50 to 175 writers waiting, hundreds of megabytes of changes, and no request in flight. They answered pings,
so nobody replaced them, and the load stood still for five minutes until we killed them. Nothing was lost.

We found the cause by reading, from those metrics. Six turns limit the threads that compress. A snapshot begins four batches ahead with `buffered`, and polls them only when it wants the next.
In between it closes an object, which needs a turn too. A batch that had been given its turn kept it until it was polled, so two snapshots could hold all six while each waited for a seventh.
That takes a queue for the turns, and so a node that is short of processors: all seven had been replaced for that shortly before.

A task of its own now takes the turn and gives it back, whether or not anyone is waiting for the result. That covers every caller of `PageStore::compute`.
`work_that_nobody_polls_does_not_keep_its_turn` is the test.
