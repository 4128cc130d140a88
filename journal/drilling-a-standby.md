# A shipper that is behind asks for long windows, in slices

Kind: decision. Area: operations. Status: current.

Nothing about a standby had been measured above 2,000 tx/s. `scale standby` now runs month-end with no shipper, while one catches up, while it keeps up, and through a promotion. It then audits the books at the standby.
After a forced promotion only writes that were acknowledged after its moment may be absent, and those only whole.

## Catching up

We found this by reading, and did not run the old code at month-end's rate. A window held 16 MB, which is under two seconds of month-end, and each visited every database that had changed since.
The past is kept by database, in stretches of about 150 s. Those of one of eight owners take about 200 MB, of which it keeps 64, so each window would have fetched most of them again. An owner also copied all that it had in memory after the window's start, and not only up to its end.

| Option | Verdict |
|---|---|
| Keep more stretches | It takes as much memory again as the changes that await a snapshot, and fails where a node has less |
| Skip databases with no change in the window | Two seconds of month-end change most of them |
| **Windows of up to 1 GB, in 128 slices of the groups** | Chosen. A stretch is read two or three times. Sixteen slices are under way at once, through any nodes, and each is stored as it comes |

A window still counts only once its record exists, so the model is unchanged. The one new rule is that a slice which an owner has cut short is continued to the window's end: `a_shipper_catches_up_in_slices`, and the mistake `end-a-slice-that-was-cut-short`.
The follower applies a window in batches of 32 MB, and reads each while the last is applied. Its mark moves only at the window's end, so readers and promotions see whole payments as before.
A node shares the memory of one window among the slices. The shipper's stored parts wait for a number as a large change's do. Nothing else that a standby meets is touched.

## Figures

At 60,000 tx/s and 40,000 merchants, with 70 ms added to the shipper's requests. Both clusters of eight nodes, both buckets and the load shared one otherwise quiet machine of 32 cores, of which the nodes alone took 23. A `quick` build, with `--down 20s --duration 8s`, two runs. The second was stopped before its promotion.

| | Measured | Goal |
|---|---|---|
| Shipped lag, p50 and p99 of 40 readings | 2.0 and **2.5 s;** 1.1 and 1.4 s | 2 s |
| While the sequencer's node is replaced | 3.1 s | 6 s |
| What `promote --force` then lost | **2.1 s,** or up to 41,056 writes, and no part of a payment | 2 s |
| From there to the first payment | 5.1 s | 10 s |
| The primary's processor time for a transaction | 289 to 314 µs, and 283 to 306: **8.7 and 8.4% more** | 5% |
| Its worst p99 | 170 to **294 ms,** and 163 to **235** | The same |
| Catching up from 27 s behind, with the shipper's start | **1.4 times real time,** twice | 3 |
| For each transaction | 7 µs in the shipper, 73 in the standby, and 180 bytes between the regions, which is 11 MB/s | 20 MB/s |

The first run's lag is what a fault of the plan would give. Slices end at the present that the last window saw, so a shipper that was a second behind stayed in slices, and stayed behind. The last two seconds are now one plain window. That has not been run at this rate.

These are single runs at lower rates, on 5,000 merchants and four nodes a side, with a load of about 100 on 32 cores:

| | |
|---|---|
| Catching up from 306 s behind, at 5,000 tx/s | 83 s, which is 4.7 times real time. The primary's p99 was 2.4 s meanwhile, which we cannot tell from that load |
| From 50 s behind, at 3,000 tx/s | 17 s. The shipper's checks took 5, and its first window 4, to fetch every database's stretch |
| `promote --fence` to the first payment | **23.1 and 20.8 s.** Half was before the fence, and most of the rest was the last window, for which the retired nodes take every group over |
| The same, with 256 groups at once in place of 64, and no second probe of the bucket | 17.6 s, in a development build at 2,000 tx/s |

In a profile at 5,000 tx/s, scanning blocks of changes was the largest cost that shipping added to the primary, at 0.9%. A window now skips the last closed block where it can. We have not measured that by itself.

## Chaos

`chaos --standby` now kills and pauses the standby's nodes and kills the shipper during each episode, while databases are loaded, copied, thinned out and dropped, and roles and slots are made. With `--force` the shipper is lost just after one of the primary's nodes, amid a large load.
Either way every row of every database is compared with the primary's as of the promotion's moment. Roles and slots have no past to read, so they stop changing shortly before.

## What following the manual showed

A node that was started on a drill's prefix straight after `ship`, as the page had it, founded an empty cluster there. A slot that had not moved since before the seed was lost, where the page said that it went on. The page now says both, and has the commands for the way back.
Roles, shared databases, the list of lost payments and each wrong target behaved as written.

## What is left

- The bold figures above. Two clusters on one machine cannot show the primary's own cost or p99, nor catching up, for which the standby alone needs 13 cores. That takes a second machine.
- A fenced promotion, and ten minutes without a shipper, have not been run at 60,000 tx/s. The first must take 40,000 databases over, so expect it to miss 20 s.
- A window that reaches the present still passes through one node on each side, and the follower sends each database a call of its own.
- `chaos` runs for less than its retention, so only the simulator has purges and expiry at a standby.
