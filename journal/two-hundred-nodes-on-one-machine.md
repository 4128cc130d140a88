# 200 nodes on one machine

Kind: decision. Area: speed. Status: current.

`bucketbound scale restart` passed at once with 50 nodes. With 200 it took five tries. Figures are measured.

| Try | What happened | Cause | Change |
|---|---|---|---|
| 1 | Nothing could be loaded. Nodes started again 421 times in six minutes, 303 of them as "cut off from our peers", and ports ran out | Each restart costs every peer two handshakes, so giving up made the rest slower. And each overdue bucket request opened another connection | A node waits 40 ms per member before it believes that it is cut off. `--bucket-connections` bounds its requests in flight |
| 2 | The same, more slowly | Those were only aggravations. A profile showed the kernel searching for ports: we bound before dialing, which takes a port for one call alone, and 39,800 calls do not fit in 28,000 | Do not bind where it changes nothing |
| 3 | Loaded in 79 s. Not all had answered 40 s after the restart | Other work had most of the machine | None |
| 4 | All answered in 55.8 s, with the bucket serving only 10,000 requests a second | Its 8 threads took turns with the nodes' 400 | With more nodes than cores, local nodes run at a lower priority. S3 would have processors of its own |
| 5 | 19.3 s, and 14.6 s later on a quieter machine | | |

Other work on the machine also differed between the fourth try and the fifth.

Each node reads each dead node's last floor for itself, which is three requests, and at this size nearly every takeover
is the node's first from that estate. That is about 80,000 requests, and makes a takeover twice as long, so a node may now
have 16 under way, not 8. [Both have since been improved](many-takeovers-at-once.md).

One local bucket process was enough, so we did not spread it over several.
