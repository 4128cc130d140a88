# Pacing cannot buy 200 nodes a margin

Kind: decision. Area: speed. Status: replaced.

## The problem

At 60,000 tx/s on 200 nodes, payments' p99 was 244 to 256 ms against a bar of 250, at 188 PUTs per thousand against 200. Each
node then has 300 tx/s, and its log and its records wait up to 30 ms for company. A payment waits three times, a read once.
So we expected much from making reads and local writes wait longer, and spending the PUTs on payments.

## Measured

We built three limits in place of one: the longest gap while no prepare is waiting, while one is, and between records. Eight nodes
with the same load each, twice: `bucketbound bench --nodes 8 --merchants 1600 --rate 2400 --duration 50s --connections 720`.

| No prepare | A prepare | Records | Payments' p99 | PUTs per thousand |
|---:|---:|---:|---:|---:|
| **30 ms** | **30** | **30** | 191, 191 ms | 188, 188 |
| 40 | 40 | 10 | 191, 192 | 182, 179 |
| 60 | 25 | 30 | 186, 185 | 187, 190 |
| 80 | 30 | 15 | 184, 183 | 193, 193 |
| 80 | 20 | 30 | 182, 181 | 202, 204 |
| 50 | 25 | 20 | 182, 180 | 203, 203 |

The best gain at the same cost is 5 ms. Prepares are too frequent to be favoured: a node gets one every 17 ms. And that row harms
loads that have no payments. With `--mix 55/45/0`, reads went from 71 to 86 ms at the median and from 109 to 137 ms at p99, and
eight clients in a closed loop from 111 to 95 tx/s. **We kept the one limit.**

## Modelled

A queueing model of 200 nodes, without CPU costs, agreed: no setting within 190 PUTs gained more than 7 ms. Having every
log and record go on the same tick of the wall clock, so that a payment waits once, gained 4 ms and saved 7 PUTs. We did not build that.

In the same model, raising the mean delay of a network hop from 5 to 10 ms took the p99 from 202 to 233 ms.

## So where do 250 ms come from?

The same load for each node gives 191 ms on one machine. So some 55 ms are not the protocol's waits. We put them down to
those machines: five nodes on four cores, more than half of whose time went on network tunnels, on hosts that withheld
processor time. A payment has more hops than anything else, and on a busy database inherits the delays of those before it.

Later runs agree. With the same pacing on 25 machines of 8 cores, the p99 was 227 and 232 ms. In the second, coordinators timed one payment in twenty. The slowest 1% spent
on average 16 ms locking, 94 waiting for votes, 23 for the rest of their record, 77 writing it, and 14 for the payments before them. So two slow PUTs are most of it.
