# A drain paused databases for over 2 s

Kind: bug. Area: ownership. Status: fixed.

**How it showed.** A node that left on busy processors paused a database for 2.3 s. In the simulator, one with a hundred databases and a bucket of 300 requests a second paused them for 3.5 s.

**The cause.** It stopped serving 128 databases at once, and their handovers then queued behind each other.

**The fix.** It begins with 16 at once, and makes one more for each that takes under 0.8 s, and one fewer for each that does not. So a drain of hundreds of databases takes a second or two longer.
On a bucket that is slow for everyone, fewer are handed over within the 20 s, and the rest are claimed. It has not been measured again on busy processors.

**The test.** The story `a_node_with_many_databases_leaves`.
