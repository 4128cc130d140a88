# The larger side of a healed split refused every client

Kind: bug. Area: failover. Status: fixed.

**How it showed.** All links between three nodes failed, and two gave way. Those two then reached each other, and stayed cordoned for good.

**The cause.** A node left cordoned peers out when it counted the sides, so each saw one against one.

**The fix.** A node that has given way also comes back if it reaches most of all the nodes, cordoned or not. It then gives the others 2 s to do the same.

**The test.** The story `a_split_heals_except_around_the_last_owner`.
