# The disk cache trusted a checksum of 32 bits

Kind: bug. Area: storage. Status: fixed.

**Found by** a reading of the code, by a model. It was never seen to strike.

**Cause.** A page that the kernel had in memory was read without the rest of its slot, so only its record's 32 bits vouched for it. One damaged record in four billion would have passed. Scratch files had 32 bits for each block too.

**Fix.** That read takes the whole slot, and checks its 64 bits. Scratch files keep 64 as well.

**Cost.** Such a read copies and hashes 16 KiB where it took at most 4, and the kernel caches as much more. Beyond memory that was most of what was read, so [each sector now has its own checksum](reading-single-pages.md).

**Test.** `part_of_a_damaged_slot_is_a_miss`.
