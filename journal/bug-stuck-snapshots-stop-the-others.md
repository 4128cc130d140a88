# Two stuck snapshots stopped every other snapshot on their node

Kind: bug. Area: storage. Status: fixed.

**How it showed.** The keys of two databases stopped answering. A third database on that node then got no snapshot, however much it logged.

**The cause.** A late snapshot is a sign that the link is full, after which only two may be under way. One that never ends is late for ever.

**The fix.** After 15 s of being late, a snapshot stops counting as a sign, and gives its turns back. On a link that really is full, two more may so begin
every 15 s. The scheduler's window still bounds their bytes.

**The test.** The story `two_snapshots_are_stuck`.
