# One merchant's unread feeds filled a node's memory

Kind: bug. Area: sessions. Status: fixed.

An independent test of a3d88760, run by a model, found that 60 streams of one transaction of 60 MB took 3 GiB, on a node of 1 GiB. Each read its window first, and then insisted on room for it.

The owner knows a window's size before it fetches the rows. It now takes room first, from the database's share, and keeps it until the rows have been sent on. A node that gets a window from a peer takes room too.

Refusing all that is over a share would stop a feed for good at a large transaction. So each node also holds one window of any size. Other streams get 53200, and their slots stay where they were.
A slow consumer can so keep other merchants' oversized transactions waiting, but no others. The fleet's feed is counted and never refused, as before.

The test is `consumers_that_do_not_read_are_refused_beyond_their_share_and_lose_nothing`.
