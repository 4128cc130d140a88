# The clock stops while the bucket refuses every LIST

Kind: bug. Area: history. Status: open.

Found by an independent test of [the fix for throttled heartbeats](bug-the-clock-stopped-with-the-heartbeats.md), run by a model. a3d88760 has it too.

**How it shows.** The bucket refused every LIST for 50 s, and served all else. Commits went on. `DEFAULT now()` was stored 41 s early, and a read as of 20 s before a DELETE had that DELETE in it.

**Cause.** A node's clock may not run far ahead of the bucket's. When heartbeats fail it learns that from another object's date, but `Bucket::date_beside` reads the date with a LIST.

**What is left to try.** No fix has been tried. Take the date from the reply to a GET or a PUT, or refuse to commit once the clock is being held back.

**Test.** None yet: the simulator's impairments cannot tell a LIST from a GET.
