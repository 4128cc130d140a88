# A pack closed just before its last members came

Kind: bug. Area: storage. Status: fixed.

**How it showed.** In the simulator, one checkpoint of five databases stored two packs, stamped 22 ms apart. That costs a request, and nothing else.

**The cause.** A pack took members for 20 ms. A snapshot that finds no room looks again after 20 ms too, and so always missed it. We inferred that wait from the stamps.

**The fix.** A pack takes members for 60 ms. A packed snapshot is stored up to 40 ms later, and no commit waits for it.

**The test** is `a_groups_snapshots_take_one_request_and_a_successor_reads_their_past`. It has one seed, and does not steer into this.
