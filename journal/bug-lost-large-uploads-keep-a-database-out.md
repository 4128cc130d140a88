# A node whose large uploads were lost kept its database out for minutes

Kind: bug. Area: failover. Status: fixed.

**How it showed.** A proxy swallowed one node's requests of over 256 kB. After an INSERT of 7 MB, a small write to that database waited 123 s.

**The cause.** A transfer was not stalled while a link of 64 kB/s would explain its wait.

**The fix.** Once a transfer has been sent a second time, it is excused only for twice what [the link's measured pace](bug-loads-never-end-on-a-narrow-link.md)
explains, and not at all if a step of that measurement was lost too. The write now waits 16 s.

**The test.** The story `one_nodes_large_uploads_are_lost`, with three sizes from which uploads are lost.
