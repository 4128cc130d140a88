# An upgrade failed the open transactions of workers

Kind: bug. Area: committing. Status: fixed.

An independent test of b8d66375, run by a model, upgraded a cluster from a3d88760 under workers that used SKIP LOCKED. Some got 40001 at COMMIT. Nothing wrong was stored.

**Cause.** The old owner's first run lists only the rows that it took. The new owner read the lack of [remarks](what-a-replay-may-skip.md) as "this query never ran", and gave it a job that had come since. And before `upgrade --finish`, no first run could say that a lock was busy.

**Fix.** A first run that may call stored code always leaves a remark. One without any is replayed by the rule of the release that made it. Under format 12, a busy lock travels as a name of 32 bits.

That rule and its test went [with format 12](no-node-writes-format-12.md). The remark is still sent, since a node of format 13 looks for it.
