# What the core could lose, and what it could not

Kind: decision. Area: ownership. Status: current.

## The problem

With the general rules in place ([peers judge a node by its work](judged-by-its-work.md), [no wait stretches](two-windows.md), [one deadline](one-deadline.md)), we expected
many older special cases to be dead weight. `bucket`, `protocol` and `node` had 17,831 lines. With `front`, `host` and `pages` they named 104 lengths of time. We wanted 13,000 and 50.

**We missed both, by far.** This work took out about 540 lines, of which 490 were merely moved, and 24 named times. That left about 17,300 lines and 80 times, before other work added its own. Of those lines, 11,800 were code, and the others
were comments, imports, blank lines and tests.

```sh
git ls-files crates/{bucket,protocol,node}/src | xargs cat | wc -l
grep -rE 'const \w+: Duration' crates/{bucket,protocol,node,front,host,pages}/src | wc -l
```

## How we looked

We read the three crates through, and gave each of 18 suspects a switch in a throw-away build. Then we ran the stories with the switches off.

**Our first result was wrong.** With all 18 off at once, the 135 cheaper stories failed in one seed out of about 2,000. That did not show that the rules were idle. It showed that most of them
save a second or a flood of requests, where a story's bar is twenty seconds. So a mechanism went only if we could also name the general rule that does its work.

## What went

| Gone | What it was for | What does that now |
|---|---|---|
| The recovery owner's head start of 5 s, the second in line who raced it, and passing over one that is half a second late | A recovery owner that is stuck | Its peers replace it, like any stalled node. A slow recovery no longer has its log read twice |
| Looking every 3 s for another node's final truncation point | The same node, which needed the result itself | It comes back as a new incarnation, which reads the point |
| `Bucket::silence` and `is_answering` | Refusing payments while we could not reach the bucket, and keeping our outage out of the vote deadline | The log's lag and a stalled decision refuse them. The deadline takes only the part of the batch gap that no outage widens |
| A second threshold for votes, and a rule for when to apply it | A node whose log lags | One threshold, at which it neither takes locks nor votes |
| Three periodic tasks, for links, locks and isolation | | One tick |
| A timeout of their own for `pg_cluster` and for questions about sessions | A peer that is silent | The link's patience |
| Two rate limits for warnings | | One type |

Fourteen named periods were four ideas, and are now `TICK`, `POLL_EVERY`, `REST_AFTER_FAILURE` and `LOG_EVERY` in `host/src/time.rs`. Others are now a multiple of the time that
explains them: an answer's deadline is two of the bucket's longest waits, and a node forgets a route when its link hangs up.

**Merely moved:** the S3 client and the stand-ins for it, 490 lines, from `bucket` to the new crate `stores`. The scheduler no longer depends on an HTTP library.

## What we tried to remove, and kept

| Mechanism | Without it |
|---|---|
| A node that has just come back shares no payments for a moment | `the_stall_is_short_whichever_node_fails` took 1.05 s in one seed of 60, when a sequencer returned to its sealed term |
| A shard that has long been stalled refuses prepares | `a_participant_cannot_read_a_term` fails in 11 seeds of 60 |
| A vote deadline of up to 6 s, in place of the bound of 5 | A node gives up at two thirds of it, and so could not pay on a bucket that takes 3.5 s (reasoned) |
| Asking a node to confirm before it is handed a shard | No story fails. The shard would be out for about 10 s, until the sick node was replaced (reasoned) |
| Treating a dead node's prepares as overdue at once | No story fails. Each takeover would take up to 600 ms longer (reasoned) |
| Refusing the queued locks of a coordinator that has let one lapse | No story fails. Each would hold the lock for 500 ms in turn (reasoned) |
| A log that writes less often, and writers that wait, as soon as the bucket falls silent | No story fails. On real processes the first cut a restart's PUTs [to a third](recovering-on-a-weak-bucket.md#measured) |

These we judged by reading alone:

- **The relay, and giving up on the smaller side of a split.** The watchdog needs a link to report over, so it covers neither.
- **The rate limit and the slow path** have [their own measurements](two-windows.md).
- **Renewing locks.** The link's liveness could stand in for it, but a release that is lost with its connection would then hold a lock for ever.
- **The audit, the inspector and the visitor** (550 lines) are tools, and not the core. But they read the stored and the peer formats, which are private, and moving them would publish those.

**The constructors.** [Splitting the node](splitting-the-node.md) added about 1,000 lines of fields and imports. We gave twenty parts one shared context in place of their own fields. That saved 187 lines,
put `self.cx.` on some 300 others, and hid what each part uses. We took it out again.

## What we got wrong

We took the size for accumulated special cases. Most of it is features: interactive transactions, joint snapshots, sequences, large changes, placement, TLS and what operators see. No rule for
liveness replaces those. The mechanisms that we removed came to about 100 lines, and mending what the sweeps found put half of that back.
