# An attack on the new core

Kind: check. Area: committing. Status: done.

The log that acknowledges out of order, joint snapshots without locks, leased reads, the predicted takeover and the decision log were all built within days. Someone who had
written none of it then read it in order to break it. Those five held. Three faults around them kept a database, or a kind of payment, out for as long as they lasted,
and one race between threads was closed unseen. The one bug that lost data was in the newest code, which builds a large index by spilling. It runs only on a thread that may block,
so no simulation reaches it. [bugs-found.md](bugs-found.md#an-attack-on-the-new-core) has them all.

## Reading

| Attack | What stops it |
|---|---|
| A zombie's retry lands on a batch that was deleted from among its seals | It was first sent before the sealer read it, so it confirms no later read |
| A node predicts a takeover, and finds its own old lease | The real listing shows the newer one |
| Positions are told apart only modulo 64 | An entry needs positions at most two windows back |
| A joint snapshot takes its frontier from one owner, and its pin from the next | Equal versions have equal content, and the pin's owner is the one that is confirmed |
| A deposed sequencer says what is unlisted | Nobody else lists in its term. What it wrongly calls listed aborts, and takes the snapshot with it |
| COMMIT keeps an overlay whose deferred keys were never checked | The notes of broken keys are rows of the overlay |
| An adopted rehearsal's upload is collected first | Only a snapshot of later content frees it, and then the rehearsal is not adopted |
| A pipelined read passes its own connection's write | A session waits for each transaction before it sends the next |
| An old, copied or shared disk, or one from a bucket that was wiped | Pages are checked against their object's random nonce, and a manifest against the bucket's checksum |

Two things break no promise, and were left. A frame that arrives twice between nodes is run twice, which TLS rules out and the fuzzer relies on. And a COMMIT that keeps its overlay
does not notice a rewind, so after `ALTER SEQUENCE` it could give again a value that a transaction which can no longer commit has seen.

## A storm of audits

`storm_of_audits` gives each database one row in use, slows the links to 2-40 ms, and runs whole and interactive transactions that read up to four rows, under the faults of the
other storms. Half its seeds use leased reads. It also mixes what had only been tried apart: large transactions, slow statements, short terms and little memory.
Failing seeds in 100, with `cargo run -p mistakes -- run MISTAKE --story STORY --seeds 0..100`:

| Mistake | `storm_with_leased_reads` | `storm_of_audits` |
|---|---|---|
| `durable-is-listed` | 8 | 28 |
| `snapshot-leaves-out-undecided` | 0 | 5 |
| `no-second-look` | 2 | 31 |
| `overlay-on-another-version` | 12 | 93 |
| `no-wait-for-read-lease` | 0 | 0, and 3 in the next 900 |

So storms say little of the read lease, which rests on its stories and its model. With no mistake, 20,000 seeds of the new storm and 6,000 of the old gave no wrong answer.
One seed found the large payment that never committed. The same mix under `storm_of_lasting_faults`, with clients that also read, found the node that kept coming back, in 5 of 6,000 seeds.

## Real threads

The simulator never interrupts a poll. So we built the node with a copy of `parking_lot` whose mutex sleeps for up to 8 ms, before one lock or after one unlock in 300 or 2,000:

```sh
cargo build --release --config 'patch.crates-io.parking_lot.path="COPY"'
bucketbound chaos --nodes 3 --databases 4 --clients 40 --latency 1-6ms --duration 100s --promises-only
```

Three runs, one with leased reads, traced 410,000 answers and kept every promise. This shakes only the gaps between locks. The race that we did find lay between two atomic stores.

## Spills

After the mend, a throwaway script made 203 tries at indexes and rebuilt tables in a 36 MB database on real nodes, with payments beside them. Some broke a constraint, and most
met a cancellation, a pause or `kill -9`. No row or payment was lost.

## What is still open

`storm_on_a_finite_bucket` fails in 2 to 5 of 1,500 seeds, and did before these mends. It wants service back 10 s after a squeeze. In the two seeds that we let run on, it was back within 15 s,
so no promise is broken. In the one that we traced, log writes took 700 ms on a link of 1 MB/s, and payments missed their votes for 5 s. We did not find out why bulk writes were let in so fast.

## A port that nobody can dial

This one came from asking which faults the simulator cannot make. Its cuts hold bytes between two machines, whichever of them dialed. A firewall usually stops only one side from dialing.

| Option | Why, or why not |
|---|---|
| A node stops answering peers that it cannot reach, so that every cut is mutual | After a real cut, each side would wait for the other. Not built |
| Peers give up a node that they cannot dial | Its next incarnation would not know why, and would take the shards back. Not built |
| **The answer to a ping says whether the peer can call back** | One bit. Such a link counts as slow, and the rule for slow links then replaces the node and keeps it cordoned. Chosen |

## What we expected, and did not find

We expected the bugs in the new rules for reading, since they are the subtlest. They each have a model, and held. Two of the outages were in the gap between two time limits that
nobody had compared: 400 ms to be replaced against 600 ms for two requests, and a greeting's one crossing against a ping's two.
