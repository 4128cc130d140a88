# A storm made a split that it did not declare

Kind: bug. Area: testing. Status: fixed.

Seed 18335 of `storm` failed on aa73b2af: a client of node 1 was refused for 20 s.

The cluster had two nodes. One fault killed node 0, a second made its port refuse for 28 s, and a third started it again. It then reached node 1, which could not reach it.
Node 1 gave way, and node 0 served both databases. Neither of two can tell whose fault such a cut is, and the check asks only a majority to serve through a split. But the faults had declared only that node 0 was down.

The check now counts it as a split while a node runs whose port has refused ever since it started. A machine that is started during a power cut already counted so. No limit, fault or seed has changed.

A second reader agreed that the test was wrong, and found our first draft too lenient: it asked nobody to serve, and it counted a paused node. So without a majority, some node must still serve each database within the 20 s.
