# Four coincidences let one lost object halve a payment

Kind: bug. Area: committing. Status: fixed.

**How it showed.** [Format 10](bug-a-lost-last-object-halved-a-payment.md) made objects speak of each other, and admitted four ways in which a loss still left one side of a payment, with no error.
In each, some object or some living node knew better, or could have been made to.

| The bucket loses | While | Fix | Test, in `lost_objects.rs` |
|---|---|---|---|
| A prepare | Its decision is on its way, or not yet proposed | Once the log is sealed, each term that it names *dismisses* it as a voter: the sequencer lists none of its votes from then on, and says what the listed ones claim. If it cannot be asked, its term is sealed | `..._whose_decision_is_late`, `..._that_is_proposed_late` |
| The first batch to name a term | The second never arrives | A vote waits until both are stored | `..._though_it_alone_named_its_term` |
| A decision | A snapshot holds one side, and the batch beside it never arrives | A snapshot waits until a stored batch has noted its last commit | `..._is_due_for_a_snapshot` |
| A decision | A living voter has heard of it, and written nothing | Recovery asks the living voters too, before it aborts on the word of a sealed term | `..._if_a_living_voter_has_heard_of_it` |

The database that needs the object is refused with XX001 and the key, and is right again once that is restored. `verify` runs the same code.

**Why the commit protocol is as it was.** To dismiss a voter only lets its transactions expire, which a sequencer may do to any that is not listed, and which recovery already asked for each prepare
that it found. Sealing a term is always safe. The two waits only come before a vote and a snapshot. There is no false alarm, since a vote claims only what its node saw stored.

**Cost.** No request for each commit.

- Recovering a log takes one call for each term with a live sequencer, where it took a LIST and a GET. A term whose sequencer is dead or silent is now sealed even if nothing is in doubt: eight PUTs, once.
  That is done beside the log's own seals, if the truncation point names the term and its sequencer is known to be dead. A silent one adds about 200 ms, and a recovery that reaches no peer at all waits up to 10 s.
- A node's first votes in a term wait for the slower of two PUTs that were sent together. That made seed 25 of `a_slow_nodes_first_large_payment_is_not_aborted` 18 ms late,
  so a part that does slow work now has the term named meanwhile. A snapshot that follows a payment at once waits for one batch.
- The peer format is 19. No stored format changes.

**What was left.** Each needs the bucket to lose an object within about two seconds of storing it.

- *A last batch: its commits are undone*. What is left in the bucket is what a crash just before that PUT leaves, byte for byte,
  and nobody who is alive has heard of it. Recovery must serve after such a crash, so it serves here. Only a second PUT before every acknowledgment would tell the two apart. [Format 13 makes it](a-copy-of-each-batch.md): `no_write_is_acknowledged_while_one_object_alone_holds_it`.
- *A last decision: its payments are undone, or halved.* We wrote here that no fix was possible, which was not so. [A second copy](bug-one-copy-of-a-decision-was-not-enough.md) cures most of it.

**Mistakes.** `crates/sim/mistakes/losses.toml` drops each of these rules, and the main ones of format 10. No story's bucket loses the very object at the very moment, so a mistake may now name a test and no story.
