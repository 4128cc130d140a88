# Restarting over real data

Kind: decision. Area: ownership. Status: current.

All figures are measured unless we say otherwise. [runs-at-scale.md](runs-at-scale.md#restarting-every-node) has the final ones, and
[runs-on-separate-machines.md](runs-on-separate-machines.md#restarting-200-machines) the run on 200 machines, **which failed**.

## The problem

[Small manifests](first-answers-first.md), [the takeover in one round trip](takeover-in-one-round-trip.md) and [the slow start](two-windows.md) had each been tested alone.
Together, under load, they kept databases out for 50 s, where the aim is 20. **The aim is still missed:** at full size all now answer in 20.1 s, but the longest outage under load is 42 s.

We worked at a tenth of the size, with the same ratios:

```sh
bucketbound scale restart --nodes 5 --merchants 4000 --size 1GB --rate 3000 --askers 200 --bandwidth 20MB --connection-limit 400 --rounds empty
```

Temporary counters gave each class of request's number, bytes and time in every second. To save the warm-up, most runs started from a copy of a bucket whose nodes had been killed,
so their answers were not checked, and their logs had about a second's head start. **Each row is one run, on a machine with 45 to 125 runnable threads,** so differences of a few seconds mean nothing.

| Each row adds to the one above | All have answered (s) | The load's queue, at its longest (s) | Longest outage under load (s) | Given up |
|---|---:|---:|---:|---:|
| As it was, 150 s after loading | 50 | 29 | 50 | 2,438 |
| As it was, 240 s after loading | 24 | 29 | 43 | 1,616 |
| Single pages while the link is full, and no early read-ahead | 24 | 24 | 41 | 802 |
| Snapshots by bytes times age | 16 | 17 | 27 | 4 |
| The limit on connections is learnt | 21 | 15 | 33 | 4 |
| Idle connections close sooner, and takeovers get as many turns as reads | 16 | 15 | 24 | 0 |
| Not kept: takeovers get twice as many, and idle connections close after 1 s | 12 | 12 | 22 | 0 |

The last row moves the queue from the takeovers to the page reads, where more transactions outlasted their client's 5 s. We could not tell it from the row above under that noise.

**The outage is longer than the queue, because a refusal costs a second wait.** The load has 0.15 s of its rate in connections, handed out in order. A transaction that is refused, or times out,
goes to the back of a queue of 15 s. If nothing else wants its database meanwhile, that database is out for the sum. A few dozen such tries in a run decide this figure.

## What was on the link

**Bulk loads, whole.** A successor fetches every [staged](round-the-log.md) object that no snapshot has adopted, and half of the databases had waited 150 s without one. That was a third of the link.
Such a snapshot uploads little but a manifest, so it is now due in a tenth of the time.

**Frames, as soon as the last database was open.** Rationing ended two seconds after that, when the load was still 20 s behind, and each miss went back from 3 KB to 16. It now lasts for as long
as reads keep queueing, up to a minute after the last opening. The limit is there for a bucket that is always slow, where single pages would leave nothing on the disk.

**Read-ahead for lookups.** An insert that splits a leaf, or a short range that crosses into the next, has just read the page beside the one that it lacks. One miss in fifteen was taken for a scan like that,
and those asked for 40% of the pages. While the link is rationed, a run now gets no read-ahead for its first three misses.

**The logs: 155 MB, or 8 s of the link,** against 65 MB of manifests. A database waited 150 s for its snapshot, unless it logged 8 MB.

| Option | Logs at the kill | Snapshots a second at full size | |
|---|---|---|---|
| As it was | 155 MB | 270 | |
| A bound of 512 KB | 20% less (modelled) | About 400 (modelled) | The busiest database would have one every second |
| Waiting 60 s | 60% less (modelled) | 670 | |
| zstd in place of LZ4 | 12% less, by an earlier measurement of single deltas | 270 | |
| **Bytes times age** | **70 MB** | 305 (modelled) | Chosen |

A database that logs `w` bytes a second and waits `T` holds `wT/2` on average, and costs `1/T` snapshots. For a given sum of the second, the sum of the first is least when `wT²` is the same for all.
So the bound of 8 MB became one of 8 MB-seconds. The busiest merchant has a snapshot every 4 s, the thousandth every minute, and four in five wait their 150 s as before.
The price is in uploads: a database that is small enough to dirty the same pages again saves less by waiting. We modelled that at up to twice the page bytes for this workload, and did not measure it.

The first snapshot after a takeover must fetch every page that the replayed log had changed. So while the link is rationed and there is memory, snapshots are put off, for 50 s at most.

**Prefetching into a jam.** The prefetcher judged the link by the reads that had ended. When most clients are stuck behind one slow server, the few reads that end are prompt. On 200 machines it took
80 to 160 MB/s during the collapse, mostly more than everything that clients were waiting for. It now also pauses while any request is a third of a second late.

## Connections

A refused connection narrowed the window of requests by one, and each answer widened it by nearly as much. So 45,000 to 60,000 were refused in 45 s, and the log's writes as often as the reads.
They took 110 to 130 ms where the bucket took 60, and writers were refused for it.

- **Narrowing by eight** cut the refusals to 7,000, but the windows of the unlucky nodes closed, and the last database answered after 24 s. It would also close the window for a bucket that gives 500s.
- **`--bucket-connections 70`** gave none, but the operator would have to know the limit and divide it by the nodes.
- **Learning that limit** gave about 1,100, and the log's writes no longer wait. An attempt that fails sooner than any is served sets it just below what is in use. Chosen.

The nodes' shares are first come, first served. One that started late had 22 connections for 8 s, while others kept theirs idle. An idle connection is now closed after 1.5 s, where it was 5.

## The busiest database opened last

With a sixth of the keys behind 2 MB/s, after three other restarts, the busiest database was still closed after 60 s. That breaks the promise. Megabytes of its log lay in one chunk, which was one request,
and one connection's share of that link was about 40 KB/s. Chunks are now read in pieces of 64 KB. Those go in their takeover's turn, on as many connections as the node has.

## What we got wrong

- **We expected the link to be the limit to the end.** Once the logs were halved, it was the node with the busiest database, which has the most misses and no more connections than the others.
- **The learnt limit ended only with an answer.** An outage's quick failures taught a limit near nothing, hung attempts filled the reserves, and the node stayed stuck for 30 s. `the_sequencer_is_cut_from_the_bucket`
  showed it in 11 seeds of 16. We first put that down to another change.
- **We rehearsed the 200 machines on 4 and on 10,** and neither showed the two things that spoilt the run: a killed process that holds its port for over 0.3 s, and a bucket server that saturates.
- **The loader sent 128 large transactions at once to each node,** however few cores they shared, and 50 nodes on 32 cores refused some for a minute. It now sends twelve for each core. One load on a machine with 130 runnable threads still failed, with a statement unanswered for a minute.

## Left

[A later entry](where-a-restart-waits.md) takes these up.

- **With a sixth of the keys behind 20 MB/s, the full size never caught up,** and a database was out for 161 s. A tenth of the size shows the same, with `--rounds slow`: throughput falls again once every database is open.
  We have two guesses. The prefetcher's window follows the five pieces in six that are prompt, and piles the others onto the slow server. Or uploads fill that sixth, and earlier snapshots make more of them.
- **A restart soon after another is slower,** 29 s against 16 at a tenth of the size. No snapshots have been made in between, so each database reads two earlier leases and the chunks of two logs.
- **A saturated bucket server is still flooded, and healthy nodes are replaced for it.** The slow path holds when a sixth of the keys is evenly slow. It did not when connections to one server stalled at random.
  A prefix leaves the slow path at its first prompt answer, and a node with one stuck request loses to a peer that has eight lucky trials. That is our reading of the logs. [The judge has since been made stricter](judged-by-its-work.md#a-bucket-that-is-erratic-for-everyone), in the simulator only.
- Opening a database takes about seven requests, four of them for chunks of its log.
- Cleaning up after the dead nodes begins after 15 to 45 s, and its snapshots do not give way.
