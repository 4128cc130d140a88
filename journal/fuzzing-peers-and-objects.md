# Fuzzing peers and objects through real nodes

Kind: decision. Area: testing. Status: current.

## The problem

Our decoders are derived, so random bytes mostly test postcard. The danger is a value that decodes and makes no sense, and
that shows only in the code that uses it.

## What we built

Messages are mutated in flight between three nodes under load, so they name real locks, pins and transactions, and replies
are mutated too. Afterwards the cluster must serve again. A list of hand-made messages would have reached none of that state.

Objects are mutated inside their checksums in a crashed cluster's bucket. `verify`'s checks read it, and then a node recovers,
serves, snapshots and collects. Every database must answer, if only with an error.

One panic is allowed: a node that is given both verdicts for one transaction stops.

## Found

| Finding | Fix |
|---|---|
| A reply with too few answers and no error panicked the client's node | 40003 |
| A senseless answer to a sequence's reservation panicked it | 40001 |
| Clients waited for ever, and a lock stayed held. By our reading, a reply had lost its id or a frame its length, while pings kept the link alive | A reply to no call, or a frame longer than its message, ends the connection. A trickle is no sign of life |
| A lease handed over at a snapshot that does not exist gave 40001 for ever | An error that names the folder |
| A floor with another number than its key's made winding up loop, and a huge position overflowed | Checked in decoding |
| A huge serial number overflowed the ledger | It saturates |
| A catalog whose index named column 127 of 3 panicked | Checked in decoding |
| 12 rounds in 85,826 gave 40001 for ever on a damaged log. By our reading, finding the damage took just longer than a client waits, and the finding was thrown away | It is remembered for 3 s |

The harness had a bug too: it retried CREATE DATABASE after an unknown outcome, and took "already exists" for a failure.

## Measured

`BUCKETBOUND_FUZZ_SECONDS=600 BUCKETBOUND_FUZZ_SEED=10000 cargo test -p node --test fuzz`, one thread each.

| | Before the last two fixes | After |
|---|---|---|
| Messages | 816,551 mutations in 7,746 rounds, no finding | 492,413 in 4,670 rounds, no finding |
| Objects | 85,826 rounds, 13 findings | 47,444 rounds, no finding |

The node changed between the two, and so did the buckets that the same seeds give. The second run is therefore fresh evidence,
and not a replay of the 13.
