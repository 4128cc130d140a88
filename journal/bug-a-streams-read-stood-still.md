# A stream's read stood still while it waited for something else

Kind: bug. Area: history. Status: fixed.

The simulator found it, in about one seed in a thousand of `a_storm_is_fed`. A stream did not poll its read of the next window while it wrote to its slot or waited for its consumer.
If its own node was the owner, that read stopped in the middle of its requests to the bucket. Peers took the node for stuck, and replaced it.

The read is now polled throughout. It has no test of its own: the sweep of that story is what shows it.
