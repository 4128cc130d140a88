# A node whose port refused was replaced again and again

Kind: bug. Area: failover. Status: fixed.

**Found by** an independent test of a3d88760, run by a model. A node was fenced 34 times in 50 s, and its peers had a log to recover each time.

**Cause.** A port that refuses both a peer and its witness passes for dead, even while that node's own calls arrive. And probation looked at a node's links only if its last life had lasted long enough to find them bad.

**Fix.** A cordoned node that we have never reached is alive if it calls us. Probation always asks for sound links.

**Cost.** A node that comes back waits for its first pings, which is up to 0.4 s.

**What failed.** We first asked no witness about any node on standby. One behind a firewall that refuses both ways then outlived its doubt, and declared its healthy peers dead, in 21 seeds of 60 of `one_nodes_calls_are_refused`.

**Test.** `an_owners_port_keeps_refusing`, which failed in all 16 seeds.
