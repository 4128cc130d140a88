# A part of the bucket answers nobody

Kind: bug. Area: failover. Status: open.

**Found by** a review of the guarantees, by a model. Three exceptions to the 30 s had no test. They now have, in `sim/tests/unbounded.rs`.

## A log

While every request about a node's log fails, its databases are refused. In the test they are back within 20 s of the server's return, with nothing lost.

**If the owner has died, nothing can be done with one copy of the log.** Take two runs that differ only in whether it acknowledged one more commit. That commit is in its log and nowhere else, so a successor sees the same in both, and any answer is wrong in one.
The cure is to store each batch under two prefixes before acknowledging it. That doubles a commit's PUTs, and a bucket does not say which prefixes share a server.

**The [copies of format 13](a-copy-of-each-batch.md) do not help.** Each lies beside its position, so that one listing shows both. Moving them would not be enough:

- A batch counts once any two objects hold it, and both may be positions. Recovery from either folder alone needs every batch in both, so a commit would wait for the slower server, and stop if either died.
- Two successors that each reached one folder would seal different ends. They agree by creating one truncation point, whose server can be the dead one. To agree without any one server takes a majority of three.
- A server has a share of all keys, and leases, manifests and pages are each under one prefix too. Its databases would wait for those.

So the cure is a replicated store on top of the bucket, on servers that the bucket does not name. We did not build it.

**If the owner lives,** it has the state, and could store snapshots elsewhere. But its unanswered batches may have landed, with prepares in them, so a handover waits for the log to settle. A handover that disowns them is not built.

**If the server is full, and refuses writes but answers reads,** the data can be had. What is missing is the seal, which is the only way to end a log.

- A dead owner cannot be told from a paused one. That one may wake after the server has room again, store two objects, and acknowledge a commit that its successor never saw.
  A bar under another prefix would stop it only if every commit then waited for a GET of that bar, which is one more round trip of 20 to 80 ms for each write.
- A living owner could end its own log. It would stop acknowledging, and store under another prefix that it has. Successors could then take free positions for seals.
  We did not build that. Recovery, its check for lost objects, `verify` and the collector all rely on every position up to the end being taken, and two successors on reading the same batches. A late PUT would break both.
  Nor would it end the outage: the takeover also creates a truncation point, segments, a fence and a lease for each group, and the full server has its share of those keys.

The test is `known_bug_a_log_on_a_dead_server_keeps_its_databases_out`.

## The heartbeats

While every request under `nodes/` fails, survivors take a dead node's databases over, but no node can join. So a restart of every node lasts as long as the fault.

Joining cannot skip that folder. A node that peers cannot list passes for gone, and one that has not listed the time marks could stamp a write within a moment that a client has been told.
A second folder would be a change of format, in which every join and every `now()` needs both or a majority of three. It is not built.

That holds too if the folder can still be listed. The newcomer could then read the time marks, but its own heartbeat is what upgrades, fences and `now()` find it by.

Peers cannot vouch for a newcomer either. If they then died, and the folder came back, a fresh node would find no trace of it, and tell the time without it. `SELECT now()` is refused for the same reason: its mark must be where every later node looks.
Running nodes [no longer need the folder](bug-throttled-heartbeats-hid-the-dead.md) to tell the dead from the living.

The tests are `known_bug_no_node_joins_while_heartbeats_are_refused` and `known_bug_no_time_is_told_while_heartbeats_are_refused`.

## A swamped owner

A node that its own work makes late is not replaced, since the work would swamp its successor. Its clients are bounded by their requests' deadline.
With a twelfth of its time left, each of 120 readers had every reply within 5 s, and none was refused for 20 s: `a_swamped_owner_answers_or_refuses_within_five_seconds`. Writes and payments through every node commit within 20 s, which guarantee 5 now says: `a_swamped_owner_commits_writes_and_payments_within_twenty_seconds`. That needed no change, and has not been tried on real processes.
