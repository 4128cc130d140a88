# The owner says how busy a shard is, and everyone locks in that order

## The problem

A cross-shard transaction holds each lock until it has them all. The last lock is held for
microseconds, if the coordinator is that shard's owner; the others for a network round trip each. So
the busiest shard must go last: a fee row that every payment updates cannot be held for 300 µs
6,000 times a second. But two coordinators that disagree about the order deadlock.

## Options (reasoned, not measured)

1. **By name.** No deadlock, and the fee row goes first whenever its name sorts first.
2. **By each node's own count of recent requests**, with a bounded wait. Among a few equally busy
   shards the counts are noise, so nodes disagree all the time, and each disagreement costs a wait.
3. **Wait-die**: an out-of-order request gives up if anyone ahead of it holds other locks, and comes
   back in name order. Those that come back hold the busy shard across the network, which makes the
   next ones give up. It does not recover once it starts.
4. **By the owner's word.** The owner counts its shard's locks, rounds the rate to a power of four
   with hysteresis, and sends that *heat* with every reply. The order is (heat, name). Chosen.

With option 4, nodes disagree only just after a shard changes class, and the refusal that ends a
bounded wait (100 ms) carries the new heat. After two collisions a transaction goes by name.
