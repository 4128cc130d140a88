# A sealer acted on the only copy of a decision

Kind: bug. Area: committing. Status: fixed.

**How it showed.** A sequencer [stores each decision twice](bug-one-copy-of-a-decision-was-not-enough.md). If it died between the two, a voter sealed the term, read the only copy, and committed.
If the bucket then lost that copy, a second sealer aborted the payment, and half of it was left.

**The fix.** Once a listing shows that the term has ended, the sealer creates `<term>/final` with what the last object lists, and acts on whatever that key then holds. Later sealers read only that.
The key is outside the numbered positions, since a copy among them would move the term's end past its seals. It is written even if the last two objects agree, or the term is empty:
the sealer who finds less is the one who must meet the other's copy.

**Two wrong designs,** both found by `models/final_copy.py` after the code for them had been written.

1. A sealer that found the key taken kept whichever conclusion went further, so that an operator could put a lost object back. But a sealer that had read the object before it was lost then disagreed with one that stored its copy first.
2. Any later object that could still be read after the copy won. But losing the last object moves the seals back by one position, and the sequencer's furthest PUT can then land beyond them.

Now only an object in the place of one of the seals overrides the copy. Nobody but an operator can put one there.

**Cost.** One more round trip when a term is sealed, and one small object for each such term. In the simulator, that took a bystander's stall just over its second in 1 of 60 seeds of
`a_node_leaves_as_the_sequencer_is_paused` (1.001 s), and in 1 of 16 of `the_sequencer_is_cut_from_the_bucket` (1.020 s). We won the time back by noticing the failure sooner.

**Tests.** `a_lost_last_decision_halves_no_payment_that_a_sealer_has_read` was expected to fail before. The mistake `no-final-copy` makes it fail again.
