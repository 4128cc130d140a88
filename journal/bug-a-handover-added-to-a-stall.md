# A node that failed amid a handover stalled bystanders for up to 3.4 s

Kind: bug. Area: ownership. Status: fixed.

**How it showed.** A node left just as the sequencer was paused. Payments that touched none of the sequencer's databases stalled for 1.1 to 3.4 s, of 1 allowed.

**The causes, and their fixes.**

- Once a node was cordoned, requests reached its shards by way of their next homes. If that was the paused node, they waited until we hung up on it. A node now tells every peer what it holds before it leaves.
- A handover began as the stall ended, and added its own half second. None begins now until a peer that has just stopped answering has been silent for 1.2 s. One whose shard settles late is called off, once,
  and a node that leaves waits 1.2 s between attempts.
- A payment that had waited for the new owner to open its shard then prepared in the dead sequencer's term. After a rehearsal, a coordinator now makes sure of its term again.

**The cost.** A drain takes one more round trip, and a second or two longer if a node fails during it. A rehearsal that outlasts 200 ms may be followed by one call to the sequencer.

**The test.** The story `a_node_leaves_as_the_sequencer_is_paused`.
