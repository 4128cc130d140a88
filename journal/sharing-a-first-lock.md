# Payments share their first lock, and make two hops fewer

Kind: decision. Area: committing. Status: current.

**The problem.** A payment held its first lock alone while it called its other owner. So a busy database took one payment for each round trip, and [jammed](the-ceiling-of-first-locks.md) when owners stalled.
An independent test of e8630075, run by a model, stopped three owners for half of the time, and the p99 reached 12 to 30 s with nothing moving. A payment also made ten hops in a row, each a chance to meet a stall.

## The options

| | Verdict |
|---|---|
| Prepare the first part at once, with no hold | Three payments can close a cycle, and every second delivery would abort a prepare that others stand on. Not built |
| Run both parts with no lock, and check them as they prepare | A local write in between would have a later stamp than the prepare after it. Some owner must hold writes back until the stamp is known. Not built |
| Let the gateway choose a stamp in the future | A message that meets a stall is then an abort. Not built |
| **The first lock's owner coordinates, and the last part is stamped and prepared in the call that locks it** | Built. Eight hops, and the commit protocol is as it was |
| **Payments share the first lock, and are appended in the order of their stamps** | Built |
| **A last lock joins too,** so that it never waits for a round trip | Built |
| **What a payment has lost on its way comes off its wait for company** | Built |
| Send votes straight to the sequencer | The coordinator could no longer abort by itself. With the first lock's owner coordinating, the other vote comes no later than its own anyway. Not built |
| Send the decision straight to the gateway | One hop, for a packet from the sequencer for each payment, where it now sends one to each owner for each list. Not built |

`models/company.py` checks the order, the ids and the refusals. It was written beside the code, and before that ran under faults.

Two nodes can choose the same stamp, and under one fast clock they usually do. So each sharer is told a *remainder* modulo 64, which costs a node's clock 32 µs a payment on average. That would outrun the wall clock at 31,000 payments a second on one node.

An offer needs its transaction's id before the last lock. An id that never commits leaves a gap in every later decision, and a cold page refuses one offer in ten, so such ids are used again. Only refusals that no transport can make of a reply allow that.

## What each gained

Payments' p99 in ms, from `sim forecast --only-payments --hop-micros 6500 --seconds 8 --seed 1`. Each row adds to the one before, but for the row in brackets.

| | `--nodes 48 --owners 16 --rate 31500` | `--nodes 16 --merchants 200 --rate 36000` |
|---|---:|---:|
| As it was | 268 | 2,255 |
| Eight hops | 252 | 2,248 |
| First locks are shared | 250 | 274 |
| Last locks join | 248 | 254 |
| (Every prepare waits for 0.35 of a gap, and not 0.7) | 229 | 238 |
| A prepare waits for 0.7 of a gap, less twice its age | **218,** and 206 with seed 2 | Not run |

The fixed share [costs a third more PUTs](sending-prepares-early.md) in every thin log. Going by age costs none on a quick network. Its cost on a slow one was not counted, and is bounded by a batch every 10 ms.

**Three owners that stall half of the time.** Nine real nodes served 3,600 tx/s over 40 merchants, 80% of it payments. 9e25c934 and 3f0967e2 ran in turn on a quiet machine, with the `quick` profile.

| | 9e25c934 | 3f0967e2 |
|---|---|---|
| p99 | 13.0, 14.1 and 18.4 s | **623,** 453 and **561** ms, where we aim at 500 |
| Given up | 31, 91 and 204 | 0 |
| A payment's mean wait for its locks | 484 to 546 ms | 19 to 25 ms |

The second build also has the changes to the map, to handovers and to the scheduler. Two to eight groups moved for load in each of its runs.

**Stalls that wander gained nothing that we can show.** With `--wander 30 --nodes 48 --owners 16 --rate 10500 --connections 3150 --hop-micros 2000 --seconds 100`, seeds 1 to 3 had 330, 263 and 261 ms before, and **265, 284 and 296** after, where we aim at 250.
A seed's stalls change with the code, and matter more than the code does. In most seconds the p99 of all kinds is 170 to 240 ms, and the worst are those in which busy groups move. With no stalls it went from 192 to 173.

**Nor did long stalls.** With `--nodes 8 --rate 60000 --only-payments --merchants 4000 --seconds 3 --hop-micros 2000 --starved 8`, it was 2.2 to 3.3 s before, and 1.6 and 4.8 after. Those are waves of aborts, which begin before the cluster counts as unsteady.

**On a quiet machine nothing is shown to be worse.** Release builds of e8630075 and 103c5846, the later with a fresh profile, ran `bench --nodes 8 --rate 60000,120000,160000 --duration 12s --warm-up 3s --patience 2s` in turn. Every answer was right.

| | e8630075 | 103c5846 |
|---|---|---|
| Payments' p99 at 60,000 tx/s | 156, 158, 157 ms | 158, 157, 161 ms |
| At 120,000 | 190, 181, 176 | 189, 175, **348** |
| At 160,000 | **1,248, 251,** 210 | 243, 214, **1,560** |
| Processor time for a transaction at 120,000 | 160 to 164 µs | 158 to 161 µs |
| Time that the processors waited for their host | 39, 3, 2 s | 21, 2, 97 s |

That build seldom shared a lock, for the reason below.

## What went wrong

- **A wave of aborts fed itself,** in `the_sequencer_is_cut_from_the_bucket`. A sharer that had been aborted while it waited for its turn was still appended, and the next was refused for standing on it. Now neither happens.
- **Shortcuts for three parts and more starved plain writes.** A gateway that misjudges the order makes a busy middle lock wait for more round trips. Only pairs take them.
- **Whole payments got 40001 with no fault.** An independent test of the change, run by a model, paid among nearly empty accounts: 13 and 9 errors in 3,500 and 2,796 payments. A part is tried with none and with all of the others' changes, and may fail after some.
  No trial can cover every subset. So a database shares nothing for 10 s after a part has failed there only in company, four of sixteen have failed, or rows were locked. Duplicate keys do not count. `a_crowd_pays_from_nearly_empty_accounts` shows it.
- **At first one failure was enough, and that turned sharing off.** The month-end declines one payment in 200, and the simulator's forecast none, so no test saw it. With three stalling owners, 103c5846 had a p99 of 12 to 20 s again, where e8630075 had 1.9 to 14.
  The full size ran with that mistake, so its 235 ms owe little to shared locks. With the present rule, one run of a development build on a fully loaded machine had **1,055 ms,** with none given up. It has not run on a quiet one.
- **A slow coordinator held a healthy database for six hops,** where it had been two. The same test measured 1,071 ms against 542 over links of 220 ms. Over a link whose pings take 100 ms, the owner of a busy last lock coordinates as before. `a_slow_payer_holds_a_busy_database_for_two_hops` shows it. **The test's own script [still fails](the-check-of-shared-locks-rights-and-successors.md).**
  At first that went for quiet databases too, and brought the old jam back: in seed 2349 of `storm_of_errands` a payment waited 20 s behind first locks that were each held for 475 ms.
- **The stories' casts were reversed,** since the other owner now coordinates. Those that need a lock held from afar run with `takes_shortcuts` off. That test also read them: the audits of half a prepare, the feed's late prepare and the sleeping coordinator have no twin with shortcuts.
  Two tests on real processes that kill a coordinator now aim at the payee's owner. The expected failure of a join against open transactions' order no longer showed in its three seeds, and now has forty.

In seed 3463 of `storm_of_the_past`, a reading timed out after 60 s on a clock that ran fifteen times too fast. The checker's rule for that covered only ordinary transactions, and now covers readings. Nobody else has read that change.

## What is left

- A database whose payments often fail, whose rows are locked, or whose rows a feed captures has the old ceiling. So do open transactions, and those of three databases.
- The first payments that race for a nearly empty account can still abort each other, and are then run again.
- Plain writes wait while a first lock is held, so they meet the other owner's stall.
- Flow control takes a node's own stall for a narrow link, and closes its windows for a second.
