# A new node waits for a slow clock at the bucket

Kind: bug. Area: failover. Status: open.

A survivor that is no majority replaces a silent peer once its heartbeat has stood still for 15 s. If the bucket's dates crawl, it cannot tell that from a racing clock of its own.
It trusts its own clock if it has seen three of the peer's heartbeats come on time. One that started after the peer vanished has seen none, and waits for 6 s of the bucket's time, or two minutes. The guarantee is 30 s.

`one_of_a_pair_vanishes_while_the_buckets_clock_is_slow` met this on 1 seed of 20, when the slow clock outlasted the story and the other node was then lost too. No fix has been tried.

The test is `known_bug_a_new_node_waits_for_a_slow_clock_at_the_bucket`.
