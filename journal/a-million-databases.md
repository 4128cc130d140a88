# A million databases, nearly all of them idle

Kind: decision. Area: ownership. Status: current.

## The problem

[Groups](groups.md) made a takeover cheap. But a database that had been used stayed open, every truncation point named each one that awaited a snapshot, `backup` and the walk for
unowned history asked about each, and a list never ended while names were being added.

## What was built

| | Chosen | Rejected |
|---|---|---|
| Closing | The idlest, when open ones take a sixth of the memory. Beyond 8,192 open, also those idle for five minutes | Closing by time alone, on paper: a closed database loses its cached pages |
| Long points | Unchanged lines go into rolls, which are stored twice | An older point as the base, on paper: if the newest were lost, that one would pass for it, and an idle log would lose commits silently |
| Expiry | A record says when its database is next due. The walk only claims groups | |
| Backup | The owner's list as of the moment has each database's last change | |
| Lists beside CREATE | Two censuses must still agree, and after a failure they keep new names waiting for up to 3 s | One list as of a moment, on paper: stamps do not follow real time while that moment is being fixed, so it could show a later CREATE without an earlier one |
| Purges | After a day, counted from a stamp in the manifest. `VACUUM FULL` changes the high bits of the deletion mark | Counting from the opening, as before: nodes that restart daily would never purge |

The two closing rules were added to `models/groups.py` together with the code, and not before it.

Rolls alone left 44,128 bytes of points for a read beside 30,000 new databases, because the first quiet point stored the roll. The compactor now makes that point unasked: 867 bytes, nearly all of them the groups' revisions.

## Measured

`scale fleet --merchants 4000 --rate 1000 --duration 8s`, with `--memory 2GiB`. These are single runs of a development build, at a load average of 30 to 110 on 32 cores, so only the counts are firm.

| | 40,000 on 4 nodes | 1,000,000 on 8 nodes of two threads |
|---|---|---|
| Creating the idle ones | 22 s | 503 s |
| Worst p99, before and after that | 259, 244 ms | 245, **1,244 ms** |
| Peak memory of a node | 673 MiB | 1,452 MiB |
| From a restart until the 4,000 merchants have answered | 4.3 s | 7.6 s |
| PUTs and LISTs for that. They lie in about 2,550 groups | 9,658 | 9,429 |
| Listing: cold, again, beside 16 creators | 4.2, 1.6, 3.7 s | Refused with 53200 |
| Requests of a first backup, and of one with nothing changed | 364,154 and 796 | Not run |

That run led to five more changes:

- Rows of `pg_database` took over 350 bytes each. They now share their last cells. The million were then listed in 10 to 12 s, and once in 26 s. Beside creators, one list got 40001 after 41 s and the next took 28 s.
- Half of that node's time went into searching a tree of names. Censuses are now compared group by group, and names are sorted once. At a load average of 53 to 93, where it had been 35, that showed no gain: 15 s cold, 11 s again, and 55 and 31 s beside creators.
- Each list listed 256 folders twice. Full folders are now remembered. This was not timed by itself.
- Each CREATE listed the retention: 1,011,936 LISTs. Those that wait together now share one. Before that, 120,000 took 132 s on three nodes. That was not compared with the build before groups.
- Placement goes through every open shard each second, and some 80,000 were open on each node. That is my guess for the p99, and the reason for the five minutes. **It was not measured again.**

## With 40,000 in use

`scale fleet --askers 4000 --node-flags "--memory 6GiB"`, with the `quick` profile on a machine of 32 cores. Each column is one run.

| | `3140871a` | With the changes below |
|---|---|---|
| Worst p99 at 60,000 tx/s, alone and beside the idle ones | 179 and **1,880 ms** | 165 and 186 ms |
| Processor time for a transaction, likewise | Not recorded | 255 and 267 us |
| From a restart until every merchant has answered | **138 s** | 5.8 s |
| PUTs and LISTs for that | 13,261 | 12,360 |
| Listing: cold, again, beside creators | 3.9, 3.3, 4.2 s | 2.6, 2.9, 3.8 s |

- **Each use keeps a database open for 15 s,** up to five minutes. Each node had 125,000 open, and went through them every second. By age alone, the merchants would have been closed before the new, empty ones.
- **A group is filed after 32 snapshots** that each took a PUT. Every truncation point had named all 125,000 for ten minutes, and after a restart every node read all of those.

**The columns cannot say what either change gains.** Two runs of `scale uploads` shared all the cores in the first, and one's audit may have met the second load. In the second they had eight cores of their own.
The first also kept its caches on a disk, and counted the deleting of those in the restart, which may have been most of the 138 s. The second kept them in tmpfs, where that took 0.5 s.
A run of 250,000 on two starved nodes of the earlier build, in tmpfs, restarted in 10 s, but its p99 went from 2 s to 30.

In the second, the case of 40,000 and `scale successor` also ran while the million were being created and getting their snapshots. They had ended 90 s before the second load.
The case allows a p99 a tenth higher, which is 182 ms, **so that is missed by 4 ms.** The merchants' pages are all in memory as changes in the first load, and come from snapshots in the second, which may be the difference.

## Tests that changed

- The erasure tests send `VACUUM FULL`, and those that search the bucket also inflate its pages.
- A backup no longer opens a database that its target has as it is, so it no longer reports damage there. The test of the last good copy now changes the database first.
- A backup takes its names from owners, so it stopped catching `unfiled-name`. A list over a damaged log catches it.
- `a_sealed_log_is_collected_before_its_segment_is_read` now has the deposed owner as the reader, since only that one can meet the race. It reached it in 60 seeds of 60.
- `verify`'s test failed once, on a lost batch that it did not name. I take it that a later position had carried that batch. `verify` now names any position that a later batch knew to be stored.
