# Data far beyond all caches gets owners for what is used again

Kind: decision. Area: ownership. Status: replaced.

**This was built in eb25d7e7, and taken out again.** On 64 real nodes with stalls added, sixteen owners of four threads were 55% busy, so one that lost half its time was saturated.
Payments' p99 was 7 s where the map added owners under that load, and 16 s where it did not, against 1.2 s for the earlier build on forty. Where moves are cold, the room must be there beforehand.
So data asks for forty again, and **the bill of $70 is missed.** Nodes with more threads could do with fewer, but the map cannot know what a load will need before it comes.

**The problem.** [The full size](where-the-time-goes.md) cost $137 an hour, of a goal of $70, because its data asked for 40 owners. A busy log is 170 PUTs a second, or $3 an hour.
The 4 TB are about 1,200 caches of 4 GiB. Sixteen owners hold 1.3% of them and forty 3.3%, and old invoices are read evenly. So 24 more owners cost $73 an hour, and spared one such read in fifty a trip to the bucket.

| What could decide | Verdict |
|---|---|
| The size of the open databases, as before | Right while forty owners can hold most of it, since fetching ahead then ends all misses. Kept for up to 80 caches |
| Sixteen whenever the size is far beyond that (3d344b83) | A busy 100 GB inside the 4 TB would be read from the bucket for ever |
| The rate of misses | Every cold start would name forty, and the rate falls once they are there, so the map would swing |
| Pages that were loaded into memory twice within an hour | **Chosen,** beyond 80 caches, for 16 to 40 owners. A first load does not count, and one from the disk does, so neither a cold start nor more owners change it |

These were reasoned, not raced. By our count, the full size loads about 10 GB of inner pages again within an hour, and under 1 GB of leaves. That is three or four caches, and it takes thirteen to add an owner.
Each node samples 256 pages for each full cache, by a hash, and keeps 4,096 at most: `pages/src/reuse.rs`. The figure is sent from format 15. Until then the size stands in for it.

**What it costs.** Just beyond 80 caches, data that is read evenly but seldom is a fifth cached where it would have been half. It gets its owners once its pages come round again.

**What is left.**

- A load passes through the sizes that ask for forty. Those then go only as any quiet owners do: an eighth in ten minutes, while they are under 25% busy.
- Sixteen owners that are over 60% busy become 24 for the load, whose logs alone cost $73.
- A disk keeps frames of four pages, so scattered pages need more room than they count for.
