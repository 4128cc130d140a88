# A pack whose table was damaged was never deleted

Kind: bug. Area: history. Status: fixed.

**How it showed.** [A check](the-check-of-packs-the-feed-and-upgrades.md#what-broke) flipped one bit in the table of each of a group's packs. Its databases read right, since readers do not use the table. But once they were dropped, their rows stayed.

**The cause.** A [pack](packs.md) goes only when each member is garbage or has its own key, and only the table said what the members were.

## The options

| | Why, or why not |
|---|---|
| Delete it anyway | That loses databases that can be read |
| A label before each member, as a second copy of the table | A zeroed range takes both copies, and the members after it cannot be found. A search for the next label could be fooled by a merchant's rows. Not built |
| Rewrite every database of the group, and wait for the horizon | The erasure comes a whole retention late, and a copy's pin stops it for good. Not built |
| **Ask the manifests** | Whoever names a member also says where it lies. No stored byte changes |

For each name in the group, the owner reads the manifests from the horizon on, the pinned ones, and those that images in memory stand on. What they name in the pack takes the table's place.
Damage is believed only when two reads agree. If it has struck a manifest in the pack too, that database is unreadable already, and putting the pack back mends it even after the pack was dissolved.

**The tests.** The last three of `sim/tests/packs.rs`, two broken variants in `models/packs.py`, and the mistakes `salvage-without-the-past` and `salvage-without-pins`.

## What is left

If a log, or a manifest outside the pack, is damaged as well, nobody can say what that database needs from the pack. It may yet be mended, so the pack stays until one of the two is.
