# An answer waits for two things, and shards keep no lists of waiters

Kind: decision. Area: committing. Status: current.

## The problem

Nothing may reach a client until the version that it came from is settled: durable, and after only
committed prepares. A busy shard has a thousand unsettled versions, a log write settles hundreds of
shards at once, and a verdict can rewind any of them.

## Options

1. Each shard keeps a queue of waiters, and the log and the verdict cache call back into shards. That
   is three parties taking each other's locks, and every path (fence, rewind, handover, timeout) must
   remember to fail the waiters. Sketched, not built.
2. A **ticket**: the log position that must become durable, and the nearest undecided prepare. Chosen.

## Why two things are enough

Durability is a prefix of the log, so one position stands for all earlier entries. A prepare commits
only if everything that it follows does, so one verdict stands for all earlier prepares. A read's
position is simply the next one not yet sent, which also confirms that we were still the owner.

Both are write-once cells shared by all who wait on them. A rewind needs to tell nobody: whatever it
drops was waiting on a verdict that is now abort.

## One thing that must be eager

Rewinding lazily, when the next transaction looks at the tip, would be safe but might never finish.
The tip follows only the *nearest* prepare, whose own abort is still on its way round the cluster,
and meanwhile new prepares pile on. So each prepare has a task that rewinds as soon as it aborts,
declares every later prepare on that shard aborted (the bucket implies it), and tells their
coordinators directly.
