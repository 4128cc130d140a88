# A busy database moves only if its node is strained

Kind: decision. Area: ownership. Status: replaced.

[The map](placing-by-load-and-lateness.md) now places groups by load.

## The problem

Runs on 8 and 40 machines had spikes in which a second's p99 was 500 to 1,900 ms. We laid the nodes' logs beside the timelines.
The large spikes coincide with "handed over to even out load". On 8 nodes at 36,000 tx/s, the only one came when the busiest database
moved. On 40 nodes there were bursts of moves in the first ten seconds of each new rate, and so were the spikes.

A move pauses a database for about eight round trips, and it then starts with a cold cache. It was made whenever a node had over 1,000 tx/s
and 1.35 times the mean. But these nodes could do 7,500 tx/s, so most moves cost a second and bought nothing.

## The choice

A higher threshold would be wrong for other machines and other transactions. So a node also asks how busy its threads were in the last
second, and sheds a database only above 80%. We did not try to make a move cheaper, by warming the taker's cache first.

Measured once each, with `bucketbound bench --nodes 8 --merchants 4000 --zipf 1.0 --rate 12000 --seed 7 --duration 40s`:

| | Moves | Payments' p99 | p99.9 | The worst second's p99 |
|---|---:|---:|---:|---:|
| Before | 7 | 201 ms | 420 ms | 672 ms |
| After | 0 | 185 ms | 195 ms | 192 ms |

Nodes that are strained still shed: with `--nodes 4 --merchants 400 --zipf 1.2 --rate 16000 --node-flags "--threads 1"`, two runs made four moves
and one. Those runs were at the edge of what shared cores could do, and the first fell behind for good, so they do not show that the moves helped.

## Strain in place of rates

In a bulk load on 200 nodes, a few slow machines stayed overloaded for minutes while the rest were half idle. Neither rule could see that: such a node serves only a few transactions a second,
and long statements do not run on the serving threads. A slow machine with an ordinary share of short transactions was not "uneven" either.

Nodes now compare *strain*: the share of the time that the serving threads are busy, plus a share for each database that has a long statement. A node sheds a group after three strained seconds.
It also pings its peers meanwhile. Before, it went by what each had said at its last ping, which for most was when they first met.

The rule is tested by a table in `node/src/shard/strain.rs`. Its gain has not been measured by itself. In [a load of 1 TB](month-end-on-200-nodes.md), nodes logged about 140 such takeovers, and three were replaced for being slow.
In the load before, on other machines and without this, over twenty were.
