# A standby gave old answers with no error

Kind: bug. Area: operations. Status: fixed.

**Found by** an independent test of e8630075, run by a model.

| What happened | Cause | Fix |
|---|---|---|
| After one lost object, a new node answered as of the seed | The mark had no copy, and none counted as mark 0 | Each has a copy from format 15. With no mark and no first window, the error names both |
| `export` wrote the seed's state | It reads no windows | It waits up to 10 s until all that was shipped is applied, or fails |
| Reads lacked commits from before `pg_current_wal_lsn()` | That gave the clock | 55000, as in PostgreSQL |
| `verify` passed a standby that had lost a window, and its lag was 0 | Nothing walked from the mark, and the lag was set only after the windows had been read | `verify` reads all that waits, and so does `promote` once the mark stands still. The lag is set from the mark |

A shipper also no longer uses the number of an applied window that the bucket has lost, which could have skipped changes.

A lost window still stops the standby for good, unless it is restored. Storing each twice would double the traffic between regions.

The story is `the_standby_loses_what_was_shipped`, with the mistakes `a-mark-without-a-copy` and `no-mark-is-the-seed`. `a_lost_window_is_named_by_verify_and_the_promotion` runs the commands.
