# A transaction that ran again could go unanswered for a minute

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** Under single faults, [five whole transactions](the-check-after-the-harder-fixes.md) with a ROLLBACK TO, across two to six databases, had no answer after 50 s.
Before [reruns](bug-whole-transactions-conflicted.md) they got a prompt 40001.

**The cause.** We found two by reading, and a story shows each. We did not trace which of them held up those five.

- Reruns were bounded by their number, 16, and not by time. A slow step costs a transaction its precedence, so under a fault every run was slow, and conflicted.
- One run could wait 60 s for precedence in its first database, at each of eight attempts, and afresh before each step.

**The fix.** The first rerun is always allowed, but none begins later than 10 s after the first conflict: the client gets the 40001 (`session/rerun.rs`).
And a run waits 10 s in all for precedence. It then goes on with what it has, which is safe, since COMMIT still compares (`gateway/interactive.rs`).

**What it costs.** A transaction that would have committed after longer than that may now get 40001. Time spent waiting for an advisory lock counts towards the first limit.
The last run is not cut short, and each of its steps can still wait for a failed owner, as any statement can.

**The tests.** The stories `slow_reruns_end_in_time` and `a_wait_for_precedence_ends_in_time` demand a 40001 within 30 s. Without its half of the fix, each had no answer in 8 seeds of 8.
The recorder's seed 82114 then held, but at a load of 32, where it had failed at 40 to 90. We did not repeat seed 82109.

In a second run of seed 82114, the longest such transaction took 23 s, and 40 of 706 got a conflict, where none had. That run also reported a broken P29, since the recorder took a warning's timestamp
for the moment of a `query`. With the moment that was printed, the record holds.
