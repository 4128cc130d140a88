# A patch says where a page's cells have gone

Kind: decision. Area: storage. Status: current.

## The problem

A patch held the byte ranges in which two versions of a page differ. With random keys and wide rows, most of those bytes had only moved. An insert shifts half of a leaf's cell pointers. A page that is short of room has all its cells laid out anew. A row that grows by a byte is written elsewhere, and its old place is zeroed.
Each such byte is uploaded in the log, in its copy, in a segment and in a manifest's tail, and a successor must read it before it can answer.

## Options

| Option | Result |
|---|---|
| Log rows or statements | Replay would need the pages, and SQLite. A successor now reads no page to open a database |
| A general differ, such as Zstandard with the old page as its dictionary | Not built. It would index 4 KB for each page of each commit, and cannot see that a pointer follows from its cell |
| Only runs of cells, on a page that is first cleared | The prototype. It took the log from 4.1 to 2.9 KB, but parsed every cell of both pages, and missed a row that changes its length |
| **Three kinds of move, and then ranges for what is left** | Chosen: bytes of the old page, zeros, and a run of old cells laid end to end |

The moves are only a guess. The encoder applies them, compares the result with the real page, and keeps the shorter of the two patches. So a page that merely looks like a b-tree's costs bytes, and is never wrong.
A cell in a block of 64 bytes that has not changed is not parsed. A patch of up to 64 bytes, and the part of a large transaction that will be staged, are not looked at.

## What it gains

`scale billing --size 1GB --memories 256MiB --rates 600`, one run each of 30 s, with development builds on a busy machine. A transaction uploaded 6.27 KB before, and 4.44 KB after. The rest is mostly snapshots' pages.

## A patch can no longer be applied twice

A successor keeps the patches of a page that it has not read. Those were ranges, which gave the same page on any later snapshot, and could be merged. Now each patch keeps the generation that it made, and those that the image's snapshot holds are skipped.
They are kept in pieces of 512 bytes, so that a page with 50,000 patches is not copied 50,000 times. A copy of the database joins a page's patches into one, or reads the page if they are longer than it.

## Where it meets the rest

Nothing outside `pages` looks into a patch, so rights, savepoints, locks, stored code and partitions cannot tell.

| Feature | How | Test |
|---|---|---|
| Failover, the past, expiry | They apply each delta once, in order | `every_image_answers_as_sqlite_does_and_recovers_to_the_same_bytes`, and every storm |
| A successor's first snapshot | See above | `patches_that_a_later_snapshot_holds_are_not_applied_again`, with the mistake `patch-applied-twice` |
| Copies and backups | See above | `a_copy_is_made_of_pages_with_any_number_of_patches` |
| The feed | It reads only the header's patch, which has no moves | `the_header_has_no_moves` |
| Erasure | A move holds no bytes of a row, and the page is the same as before | `--test purge`, `--test erasure` |
| Damage | Every move is checked against the page's bounds, and the result against its checksum | `a_damaged_patch_or_another_page_gives_the_right_page_or_none` |
| A rolling upgrade | No move is written before format 14 | `no_patch_has_moves_before_format_14` |
