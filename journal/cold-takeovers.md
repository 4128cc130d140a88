# Recovering while the claim is made

Kind: decision. Area: ownership. Status: current.

## The problem

The first read of a cold database should take under a second at p99. At 50 ms a round trip, that allows about 15.
`bucketbound scale cold --samples 20` measured a median of 844 ms for 1 MB and 918 ms for 10 GB, and up to 1,534 ms.

Floors must be read before the snapshot is chosen. We did exactly that: list, read the lease, read the holder's floor,
list again, open the snapshot, and find that it needs older logs. Their floors were then newer than the listing, so
we listed and opened a third time. By the code, that is 17 round trips for a small database.

## The change

The order matters only if the choice would differ. So recovery starts from the first listing, while the holder's log
is wound up and the claim made. If any floor was read after that listing, we list again while fetching the log's
entries, and keep the result only if the snapshots are the same. Otherwise we start again, as before.

| Measured, in ms | Before, 20 samples: median / slowest | After, 100 samples: median / p99 |
|---|---|---|
| First read, 1 MB | 844 / 1,122 | 575 / 706 |
| First commit, 1 MB | 886 / 1,106 | 522 / 677 |
| First read, 10 GB | 918 / 1,354 | 632 / 768 |
| First commit, 10 GB | 1,070 / 1,534 | 657 / 834 |

The machine was also less busy towards the end of the second run.

## What we got wrong

- **The first benchmark had one node.** It was its own predecessor's executor, so it always had the estate in memory,
  and 1 MB took 298 ms. With three nodes most takeovers must read the floors, as they would in life.
- **A long chain of epochs got a snapshot 150 s later**, so owners that kept dying sooner made it grow without end.
  At six epochs it now gets one at once.
- **Our first version of the variant `one-floor-first` in the new code was harmless**, and the suite said that no run
  noticed it: it still checked the listing after reading every floor. It now makes the same mistake as before.
