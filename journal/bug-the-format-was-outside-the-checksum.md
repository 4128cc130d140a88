# One wrong bit in an object's format went unnoticed

Kind: bug. Area: storage. Status: fixed.

**How it showed.** `no_bit_can_change_unnoticed`, in `wal/segment.rs`, failed as soon as the stored format became 11.

**The cause.** An envelope's checksum did not cover the byte that gives its format. While we knew only 9 and 10, which differ in two bits, one wrong bit made a format that we refuse.
But 11 is one bit from both. The value was still read rightly, since earlier formats only lack fields at the end, but `verify` would have passed the damage.

**The fix.** From format 11 on, the format seeds the checksum (`bucket/src/envelope.rs`). It is part of that format, and costs nothing.
A bucket that was written by a build between 8dd333a0 and this fix now reads as corrupt. No such build was released.

**The tests.** That one, and `fields_that_the_oldest_format_lacks_are_empty`, which now makes its old envelope with the old checksum.

**An attempt to break it,** by someone who did not write it, with real processes.

| Tried | Found |
|---|---|
| A bucket that a89d946 wrote in format 9, and was killed on with two payments in its logs' tails | `verify`, `export` and new nodes all read it rightly |
| The same after two more restarts, with 22 objects in format 9 among 153 in format 11 | The same. The old build refuses it, and says why |
| Both again, from the last build of format 10 | The same |
| In every envelope of a bucket in format 11, the format made 8, 9 and 10. In its decisions, each of the eight bits flipped | `verify` named each |
| In every envelope of the old bucket, the format made 8 and 11 | `verify` named each |
| The same, made 10 | Unnoticed, since those two formats have one checksum. It takes two wrong bits, and both are read by the same code |
