# A bucket that is finite

Kind: decision. Area: testing. Status: current.

**Problem.** Our local bucket and the simulated one could carry anything, so no test could see that a node answers lateness by
sending more. Behind a proxy that shared 80 MB/s among eight nodes, a load of 3 GB never finished. The local bucket also kept every
body in memory until it was stored, and five of six bucket servers died of that on 200 machines.

Figures are measured, one run each, on a 32-core machine with a load average of 20 to 50. "Old nodes" are a release build of `c31a4db`.

## The model

Both buckets take the same three limits, for all clients together.

| Limit | Beyond it |
|---|---|
| `--bandwidth`, each way | Connections take turns. Each books one small quantum at a time, behind all that are already booked |
| `--request-limit` | 503 SlowDown, from a token bucket that saves up 100 ms. A refused request uses no token, but its body crosses the link |
| `--connection-limit` | The connection is closed without an answer. The simulator has no idle connections, and counts requests in flight |

Taking turns gives what TCP flows get at a bottleneck: equal shares *per connection*, so that whoever opens more takes more, and a
delay for small requests that grows with the number of busy ones. A quantum is 0.1 ms of the link's time (1 ms in the simulator, where
each costs a timer), at least 1,500 bytes. The link lies beneath HTTP, so headers and abandoned requests count.

We considered two simpler models, and built neither. Adding `size / bandwidth` to each request's latency shares nothing, so copies would
be free. One queue of whole requests lets a large PUT block every small one, which no network does, and would make priority inside
a node useless. There is no packet loss and no slow start: a real link that is overrun wastes more than this one.

Three details matter.

- **Loopback hides back-pressure.** The kernel sizes a sender's buffer in packets, and loopback's are of 64 KiB, so a client could hand over
  megabytes at once (reasoned, not measured). A bucket that starts with a bandwidth announces packets of 1,460 bytes and keeps small receive buffers.
  One that gets its bandwidth later, as in `chaos`, does not. In the simulator, 128 KiB still leave after a sender gives up.
- **A squeeze must end when it is lifted.** At first the quanta already booked kept their old times. With 200 connections on 90 KB/s that
  is 3 s, which our first recovery times blamed on the nodes. A change of bandwidth now lets them all through.
- **`/_stats` and `/_faults` go round the link**, or a crowded bucket could be neither watched nor healed.

## Memory and processor time

Bodies are held whole within a budget of 256 MiB. Beyond it an upload waits in a nameless file, and a download is read as the client takes it.
Waiting for the budget would have been simpler, but it would be a limit that no flag had set. Each connection adds its buffers, which are small beyond
the first 256. With 500 uploads of 4 MB held one byte short of their end, the bucket peaked at 564 MB, against 2,833 MB before.

Without limits the link costs an atomic addition for each read and write. `examples/bucket_load --tasks 300 --objects 60 --binary ...`, on development
builds in turn, gave 97, 105 and 139 µs a create before, and 114, 101 and 146 µs after. The client, which was the same program, moved with them
(99, 114, 153 and 120, 118, 169 µs), so any difference is below this machine's noise.

## The benchmarks

`scale bulk`, `scale overload` and `scale squeeze` are described in [runs-at-scale.md](runs-at-scale.md#more-than-it-can-carry). With old nodes, at small sizes:

| `bucketbound scale ... --merchants 50 --node-binary OLD` | Result |
|---|---|
| `bulk --nodes 2 --rate 200 --size 200MB --connections 8 --databases 10 --bandwidth 0` | 81 MB/s. 2.5 bytes sent for each stored: 1.03 of log, 0.44 of roll-ups, 1.03 of pages |
| `bulk --nodes 3 --rate 200 --size 150MB --connections 20 --databases 5 --bandwidth 20MB --time-limit 20s --margin 2s --settle 5s` | The link is full, and 1.3 MB/s is stored. 27 bytes sent for each. A database is out for 19 s |
| `overload --bandwidth 1MB --search-from 300 --duration 8s` | 20% of the peak, and no recovery in the 8 s that followed |
| `squeeze --nodes 2 --rate 1000 --duration 12s` | A tenth of the bandwidth commits under 1% |
| `squeeze --nodes 4 --rate 1000 --duration 16s --to-requests 150` | 994 tx/s. Larger batches already absorb this |

The limits apply only once the merchants are loaded. At first they applied from the start, and old nodes lost their leases while
creating 20 databases through 200 KB/s, so that the run gave no figures at all. The snapshots of that loading still fall into the run,
and on a link of a megabyte or two they make the search for the peak unsteady. Give `--peak` when comparing two builds.

The bulk load is of random `bytea`, since random letters would let compression save a quarter.

## In the simulator

The calm that ends every run stops the load, and an overload that feeds itself then drains unseen. So `an_overload_ends_with_its_trigger` and
`storm_on_a_finite_bucket` have a closing phase of their own. A trigger comes and goes while bulk writers carry on, and 10 s later a write to
every database must commit through every node within 2 s, five times running. The first story also lets no node lose its lease. Then every node is
killed, and the bulk writers' rows are read back.

Links are of 1 to 8 MB/s, because every byte goes through real nodes. A link without limits sets no timer and draws nothing, so the
other stories' seeds mean what they meant. With the first version of the scheduler (`2454438`), each story failed 12 of its first 100 seeds.
