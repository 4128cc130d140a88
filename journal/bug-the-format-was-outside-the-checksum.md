# One wrong bit in an object's format went unnoticed

**How it showed.** `no_bit_can_change_unnoticed`, in `wal/segment.rs`, failed as soon as the stored format became 11.

**The cause.** An envelope's checksum did not cover the byte that gives its format. While we knew only 9 and 10, which differ in two bits, one wrong bit made a format that we refuse.
But 11 is one bit from both. The value was still read rightly, since earlier formats only lack fields at the end, but `verify` would have passed the damage.

**The fix.** From format 11 on, the format seeds the checksum (`bucket/src/envelope.rs`). It is part of that format, and costs nothing.
A bucket that was written by a build between 8dd333a0 and this fix now reads as corrupt. No such build was released.

**The tests.** That one, and `fields_that_the_oldest_format_lacks_are_empty`, which now makes its old envelope with the old checksum.
