# Deliberate mistakes, to test the tests

Kind: decision. Area: testing. Status: current.

## The problem

A hundred thousand passing seeds say little if no seed could have failed. Our three small models of the protocol each came with
mistakes that they must catch, 36 in all. We put every one into the real code behind `host::broken`, which is constant `false` in a
release build, and added one of our own. A mistake counts as caught only if a client sees it or the cluster does not recover, with
one exception in the last table. A node's own assertion does not count, and the same seed must pass without the mistake.

## Random faults are not enough

Seeds of the first 1,000 storms that fail, measured with `cargo run -p sim -- --story storm --broken NAME`:

| Failing seeds | Mistakes |
|---|---|
| Over 100 | `list-own-upload`, `last-log-only`, `order-by-version`, `claim-any-epoch`, `no-lock-order`, `taken-is-ours`, `claim-without-seal` |
| 10 to 100 | `serve-until-stored`, `listed-is-commit`, `unnamed-rollups`, `vote-before-durable`, `no-summary-check`, `adopt-again`, `delete-summary`, `ack-with-gap`, `collect-after-handover`, `vote-skips-aborted`, `unconfirmed-read`, `error-does-not-wait`, `delete-seal`, `floor-past-seal`, `resend-confirms`, `reuse-versions` |
| 2 to 4 | `no-floor-recheck`, `trust-own-seal`, `snapshot-before-floor`, `prepare-without-lock` |
| None, but 1 to 10 in `storm_of_delays` | `no-confirm`, `inherited-snapshot`, `confirm-then-list`, `read-last-settled`, `missing-is-end`, `one-floor-first` |
| None in either | `no-second-listing`, `no-empty-prepare`, `delete-empty-record` |
| None, since no client is wronged | `replay-handed-epoch` |

So each mistake names a story that steers into its race, and `every_deliberate_mistake_is_caught` runs that until it fails.
With `cargo run -p sim -- --broken NAME --seeds 0..100`, the rarest were `no-lock-order` (11 seeds, left to the storm) and
`confirm-then-list` (13). Most stories catch theirs under more than half their seeds.

The three that no storm caught are also a warning. A bug that we have not thought of, and that is as deep as those, would get past a short sweep.

## Mistakes that the code cannot make as the models do

Often a second rule covers for the first, so the switch drops both, or the nearest rule that does stand alone.

| Mistake | Why not as modelled | What the switch does |
|---|---|---|
| `no-floor-recheck` | There is no check after sealing. A log is wound up into a last floor, which counts only if it is the newest | Trusts our own last floor |
| `missing-is-end` | Log positions are read only while winding up, and one can be missing only if a newer floor already makes the result void | Takes a missing roll-up for an empty one |
| `unnamed-rollups` | Roll-ups are never listed, so a missing one is always noticed | Deletes them before the floor that drops them is published |
| `resend-confirms` | A resend is not an event that the log can see | Lets a position already in flight confirm a read |
| `claim-any-epoch` | Recovering again for the later epoch would seal the winner's log, and be safe | Also keeps what was recovered for the lost epoch |
| `confirm-then-list` | Garbage is fixed by our last snapshot, and never includes a later epoch's objects, so listing late is harmless | Confirms before publishing that snapshot |
| `collect-after-handover` | For the same reason, going on collecting is harmless | Also sweeps later epochs' objects |
| `list-own-upload` | A node publishes and collects under one lock | Also forgets that uploads have been published |
| `order-by-version` | A snapshot's name does not hold its version | Orders by count, then by the earlier epoch |
| `adopt-again` | Recovery refuses a snapshot of its own epoch | Drops that check too |
| `replay-handed-epoch` | Reading a log seals it, so nothing waits for ever: the giver is fenced instead | As modelled. Its story fails if a handover fences a healthy node |
| `vote-skips-aborted` | A rewind tells the coordinators of the prepares that it drops | Drops that message too |
| `prepare-without-lock` | An append checks that its base is still the tip | Drops that check too |
| `no-lock-order` | Every wait for a lock is bounded, so disorder costs only retries | Also waits for an hour |

## Two corrected tests, reviewed again

[The independent check](independent-check.md) found two corrected tests weaker than they had been, and both were tightened. Someone who
wrote neither then read the tightenings. Each still excused one case that the test had first refused, and rightly refused.

| Test | What it must excuse | What it also excused | Now |
|---|---|---|---|
| `outcome` in `audit/client.py` | An error that ROLLBACK TO may have undone, before a COMMIT whose answer was lost | An error from *before* the savepoint, if SAVEPOINT had failed with 25P02 and the connection was lost before ROLLBACK TO was answered. Such a transaction must be absent, and was called unknown | A failed SAVEPOINT protects the errors before it, as one that works does |
| `insist` in `crates/node/tests/fuzz/world.rs` | "That database exists", after a CREATE whose outcome was unknown | The same after a login that failed, when nothing had been sent | Only an unknown outcome counts |

For `outcome` we listed the 112 records that a faithful server can leave of one transaction with a savepoint: two styles, an error or none
at each of three statements, and the connection lost at each of seven places. The rule as it stood was too kind to 8, and is now right on all.

A third reader, who wrote none of this, then compared both with the tests as they were before any correction. **Each is as strict,
but for the one case that it must excuse.**

- `outcome`: we gave the first rule and the present one every combination of seven fates for each of six steps, in four styles, with
  the connection lost or not. Of those 941,192 records, most of them impossible, the rules differ on 3,204. In every one the savepoint
  and all before it had no error, a statement under it failed, and a ROLLBACK TO that does run was sent and not refused.
- `insist`, by reading: the set-up is a plain CREATE again, and 42P04 passes only after 40003 or a connection lost with the request
  sent. An attempt that times out sets the same flag, but has used up all the patience, so it still fails as a hang.

No other fault test, checker or limit was loosened between `b3149c8` and `e3f9674`. One story covers less without having changed:
`a_savepoint_comes_between_a_count_and_an_error` now runs whole, so it checks that path, and no longer the counts of an interactive run.
