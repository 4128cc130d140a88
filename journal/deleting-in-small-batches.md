# Deletes go a hundred keys at a time

Kind: decision. Area: bucket. Status: current.

## The problem

A 205 s run at 60,000 tx/s had 539 requests throttled, though a node writes only about 200 objects a
second. One 503 widens the batch window four times and stops resends for a second. We suspected
snapshots. The keys in the nodes' warnings (`bench --nodes 8 --rate 60000 --duration 205s --dir DIR`)
said otherwise: the five that we read were all records, about as far along as the first summaries.

A summary deletes some 1,200 records under one prefix, and each key counts as a write. That is
under 3,500. Our reading, not traced: a request for a thousand keys is slow enough to be resent,
and every copy counts again.

## Options

1. Spread a coordinator's records over more prefixes. That changes the stored layout, and whoever
   collects them must list each. Not built.
2. Never resend a delete. It leaves the burst, and the next larger one is throttled. Not built.
3. A hundred keys per request, one request after another: about 2,000 keys a second at most. Deletes
   cost no money and nobody waits for them. Chosen.

## Measured

| | Throttled | Worst p99 |
|---|---|---|
| Before, on a machine whose host was contended | 539 | 1.1 s |
| After, on another, quiet machine | 0 | 232 ms |

One run each, on different machines. The throttling is gone, but this does not show that it was what
caused the 1.1 s. Most seconds of the second run had a p99 near 177 ms, and its few worse ones
were probably the [stalls](stalls.md) that we found later.
