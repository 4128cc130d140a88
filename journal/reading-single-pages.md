# A miss reads only its page's sectors, in a batch

Kind: decision. Area: storage. Status: current.

## The problem

A stored page has about 2 KB. To read one from the disk cache, a run asked the kernel for its whole slot of 16 KB without waiting, since [only the slot had 64 bits of checksum](bug-the-disk-cache-trusted-32-bits.md).
If that failed, the fetch slept for 1 ms and tried again. If that failed too, or it wanted two pages of a frame, it took a thread. So 3.7 reads took 108 KB from the device.

## What we do

- **Each sector of 512 bytes has its own 64 bits.** That takes 2% more disk, and empties every cache once.
- **Reads queue, and one thread takes all that wait.** It reads them together and wakes their tasks. Batches grow with the load, and there is no timer but the one that gives up on a disk.
  A snapshot's scattered pages go the same way, 64 at a time. Dense runs are still read as frames.
- **They go past the kernel's cache, unless that is of use.** A read in place spares the run a second try, so it must stay where the kernel has the room. We count how those fare. While most fail, only one in 32 is tried.

`scale billing --size 2GB --memories 256MiB --rates 400`, with development builds on a busy machine. Figures are for one transaction.

| | Fetches in a row | Disk reads | KB from the device |
|---|---|---|---|
| [Heaps](wide-tables-are-heaps.md), in two runs | 1.84 to 2.07 | 3.6 to 3.7 | 104 to 108 |
| With [stand-ins](scouting.md#the-rows-behind-an-index) and this | 2.05 | 3.2 | 11.6 |

The final code read 11.8 KB there. **It saves far less processor time than bytes.** These are single runs on a machine with a load average of 30 to 60, in µs for a transaction:

| tx/s | Heaps alone | With stand-ins and this | The same, in memory |
|---|---|---|---|
| 400 | 1,551 and 1,582 | **1,805 and 1,927** | |
| 1,000 | 1,433, with a p99 of 321 ms | 1,368, and 289 ms | 572, and 105 ms |
| 1,500 | 1,344, and 684 ms | 1,227, and 351 ms | 489, and 104 ms |

At the low rate it costs more. Our guess is that a batch then holds one fetch, which pays for waking the reader and being woken, where the old way only slept. The first column also lacks the eviction of the kernel's pages, which the benchmark's own process does.
In a profile at 1,500 tx/s and above, running SQL took 36%, fetching 15%, and the reading thread 9%. A transaction runs three times, so its doomed runs are the next thing to shorten.

## Options

Processor time in µs for each read of 2,560 bytes from a virtual disk, in two runs of a small C program:

| Reads at once | `posix_fadvise`, then `pread`, with the eviction | Native asynchronous I/O, direct | io_uring, direct |
|---|---|---|---|
| 1 | 31, 49 | 26, 27 | 27, 26 |
| 4 | 17, 17 | 11, 16 | 10, 17 |
| 16 | 13, 13 | 5.8, 7.5 | 6.1, 7.3 |

- **io_uring** was built first, and the first table was measured with it. The default seccomp profile of containers refuses it, and our own Helm chart has that profile. The older interface costs the same, and needs no library.
  The commits are "Read only a page's own sectors from the disk, in batches" and "Read directly by native asynchronous I/O, and not io_uring".
- **The first column** is what remains where direct reads are refused, as a whole or one by one. It reads blocks of 4 KB.
- **Submitting from the task's own thread** would save two changes of thread. But submitting can wait for the file system, and a hung disk would then stop the node.
- **Asking the kernel what it has,** by `mincore` or `cachestat`, would need no counting. But nothing would refill its cache after a reboot, and service managers' filters may kill a process for those calls.
- **Keeping the slot's form, with the sectors' checksums elsewhere,** would take two reads.

## A hung disk

It holds the one thread. A fetch waits 300 ms, and then all go to the bucket until that read ends, as they did for frames.

**Tests.** Those in `pages/src/disk/`, `the_disk_saves_gets_and_whatever_happens_to_it_costs_only_gets` and `the_cache_disk_hangs_and_fails_and_is_used_again_once_it_is_well`. No test hangs a direct read itself, which would take a device that hangs.

## On a quiet machine

Release builds of db2d051f and b491368b ran `scale billing` alternately, three times each, with the same generator and bucket. Both had the older recorded profile. These are the ranges, for a transaction.

| 2 GB | db2d051f | b491368b |
|---|---|---|
| In 256 MiB: the highest rate under 250 ms | 1,000 tx/s | 3,000, the most that was offered |
| There, at 500 tx/s: processor time | 2,667 to 2,841 µs | 839 to 1,075 |
| That, against the same in memory | 6.3 to 6.5 times | 2.4 to 2.6 |
| There, at 1,500 tx/s: p99 | 431 to 719 ms | 97 |
| There: KB read, and uploaded | 388 to 396, and 11.7 to 12.2 | 11.3 to 11.5, and 6.5 to 6.7 |
| With 400 MB of disk, at 300 tx/s: GETs | 9.6 to 9.9 | 0.69 to 0.74 |
| There: p99 | 547 to 566 ms | 231 to 240 |
| Month-end in memory, with integer keys, at 6,000 tx/s | 198 to 207 µs | 184 to 219 |
| `scale uploads`, with integer keys: processor time, and KB uploaded | 740 to 806 µs, and 7.4 to 7.9 | 699 to 729, and 7.6 to 7.8 |

The goal of twice the processor time is missed: at 1,500 tx/s it is 3.1 to 3.3 times. The older build's closing audit timed out with the small disk, and the verdict on month-end's answers was cut from the output.
