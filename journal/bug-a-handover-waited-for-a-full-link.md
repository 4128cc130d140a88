# A database was stopped for a move while the link was full

Kind: bug. Area: ownership. Status: fixed.

**How it showed.** Fifty seconds after a restart of every node, the second busiest database refused everything for 6.5 s. The load was 23 s behind by then, so each
payment that it refused was given up, and that payment's other database counted as out for up to 55 s.

**The cause.** The first nodes to start claim a few databases whose home is another node, and later hand them over. A handover stops serving, and then takes a last
snapshot. That one shared the link with all the snapshots that the restart had put off.

**The fix.** A large shard already had a snapshot first, while it still served. Now any shard has, if the link has lately been crowded, and if that snapshot is late the
shard stays where it is for another round. A node that is leaving cannot wait, and does as before. So while snapshots are late, a new node takes no databases over
from the others, and each that is due to move has one snapshot after another.

**The test.** The story `a_node_joins_while_snapshots_are_late`.
