# Bugs found by the fault tests

What each was, what found it, and the fix.

## Found on real processes

| Bug | Found by | Fix |
|---|---|---|
| A retried payment heard "insufficient funds" where it should have heard "duplicate key". A transaction sent whole but with a savepoint took the interactive path, where its INSERT got an early count that nothing vouched for | The checker, as a cycle of two transactions: in `chaos --seed 12`, and in the test that kills a coordinator after its record. No fault is needed | No early counts while the client has sent more without waiting |
| After a takeover, a convoy of deadlocks on the busiest database held requests for up to 10 s | `chaos --seed 11`: the bars for stalls and answers | The owner enforces the order of locks: `lock-order.md` |
| A paused coordinator could stall a healthy database for longer than 2 s. Each lock request that it had left in the queue got the lock in turn, for a whole 600 ms term | `chaos --seed 11`: a stall of 2.9 s in a short pause. The cause is from reading the code | Once one of a coordinator's locks lapses, its earlier requests are refused |
| An owner cut from the bucket kept requests waiting for 5 to 6 s, though it knew after 2 s that its log was stuck | `chaos --seed 12`: the bar for answers | A wait ends as soon as the log is stuck |
