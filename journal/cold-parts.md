# A transaction across databases that was refused for 60 s

Kind: decision. Area: committing. Status: current.

## The problem

Three early runs of `scale serve` and `scale soak`, short of cores, ended because one transaction across two databases
had been refused for 60 s. Their logs were not kept, so we cannot show what happened in them. We found two causes that fit.

## A livelock, found by reading

A participant does not wait for the bucket while its coordinator holds another lock. It answers "cold", and the coordinator
lets go, has every part run without locks so that its pages are fetched, and tries again. That assumed three things:

- **That the pages stay in the cache.** A transaction on one database holds its pages until it ends. A warmed part held
  nothing, so one that reads more than the cache keeps was cold every time.
- **That warming reads the same pages.** It does not commit, so it does not check deferred foreign keys.
- **That warming is quick.** If it ended more than 1.5 s after the first attempt began, there was no second attempt.

The story `each_part_is_larger_than_the_cache` shows the first, with no fault at all: it was refused for 30 s under 20 seeds of 20.
Now a part that has been warmed once waits for whatever it still lacks, and warming restarts the 1.5 s. The story passes under 100
seeds of 100. The price is that the quieter databases' locks are held across a bucket request, in this case only.

We considered keeping the warmed pages pinned until the lock is asked for. That needs a table of pins with a term, and does
nothing for the second point.

## A queue in the generator, which is the likelier cause

`taskset -c 0,1 bucketbound scale serve --large 500MB --duration 60s` gives the 60 s at will. Before that fix it ended on a read, refused
for overload. After it, it ended as the early runs did, on an update of two databases. But the error now counts the retries, and **there
were only three in those 60 s.**

The load is an open loop. When the nodes fall behind, the queue for connections grows without bound, and each retry joins its end. So the
transaction was not refused for 60 s: it was refused four times, and spent the rest in its own client. Transactions across databases are the
first to meet this because they have the most ways to be refused, such as a lock that lapses while its coordinator waits for a core.
We left the generator as it is, since a real pool does the same, and a run that is so far behind ought to fail.

## Ruled out, by reading

- A stale order of locks: every refusal carries the shard's true heat, and a free lock is granted in any order.
- A stale route: a node that has handed a shard over redirects, and a hint that names a dead node is ignored.
- A link that stays silent: any byte clears that, and after 2.5 s it is dialed again.
