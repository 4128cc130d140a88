# Waits that miss their bars on a busy host

Kind: bug. Area: failover. Status: open.

**Open.** Each of these was seen on real processes, on a host with more work than processors. No answer was wrong. We then starved nodes on purpose: in the simulator, each runs for up to 100 ms and then stands still for a while.
The first four tests are in `sim/tests/stalls.rs`. They show that starving is enough for each miss, and not that nothing else was at work in the real run. We tried no fix.

**A paused sequencer stalled a payment for 1.3 s, of 1,** and one that was cut off for 1.4 s. Giving a sequencer up and sealing its term takes most of the second, so little is left for a busy host, or for reruns of what was aborted.
The longest payment of a run, as the median of 30 seeds on five nodes:

| Nodes stand still for up to | No fault | Sequencer paused |
|---|---|---|
| 0 ms | 0.20 s | 0.77 s |
| 60 ms | 0.30 s | 0.94 s |
| 100 ms | 0.43 s | **1.20 s** |

The test is `known_bug_a_stall_follows_a_pause_of_the_sequencer_on_a_busy_host`.

**An answer took 5.3 s, of 5, after a cut from the bucket.** It was sent a second before the cut. An owner gives up 4.25 s after the bucket's last answer (`Health::within_deadline`), so any wait of over 0.75 s before that is too much.
Under the load of `chaos`, 60 seeds gave 4.8 s at most. With nodes that stood still for up to 100 ms, five gave 5.1 to 6.1 s.
`a_stall_before_a_cut_from_the_bucket_does_not_make_an_answer_late` holds the owner up for one second instead. It passes since [the judge](one-judge.md) replaces that owner sooner, which it does not in a cluster of one or two.

**A restart of four nodes took 48 s, of 30,** at a load of 250 on 32 cores. The databases were taken over in 3 s, and then clients that wait 3 s kept hanging up. With such clients, and nodes that stand still for up to 2 s,
28 seeds of 30 took 31 to 71 s. With no restart, 3 took over 30 s too. The test is `known_bug_a_stall_follows_a_restart_on_an_overloaded_host`.

**Writes of 8 MB that met an outage of the bucket [took up to 25 s](the-last-check.md#what-broke), of 20.** With an outage of 7.5 s and no starving, twelve seeds took 11.2 s at most. With nodes that stood still for up to 400 ms,
they took 10 to 20.2 s. In the slowest, no lost upload was sent again until 8 s after the outage, and by then the node's peers were replacing it. We did not find which rule of `flow/repeats.rs` held them back.
The test is `known_bug_a_stall_of_large_writes_outlasts_an_outage_of_the_bucket`, and is ignored, since few seeds show it.

**A run at 120,000 tx/s [gave up transactions](what-the-edge-fixes-cost.md#the-run-that-gave-up) that had waited 2 s.** We did not repeat it at that size. Two nodes that carried 12,000 tx/s and gave up none, gave up 77,736 in 8 s
when all shared one processor. That is a far worse shortage, and shows only the symptom. The test is `known_bug_a_shortage_of_processors_makes_transactions_wait_for_seconds`, in `month_end.rs`, and is ignored.

**A node did not open its port in 40 s,** once, when it was started again with an empty disk and a clock 16 s further back. The probe kept no log, and did not look whether the process had exited.
We made 516 more starts in that probe's way, at a load of 60, and the slowest took 3.6 s. With nothing that shows it, there is no test.

**A test of dumps got 40001, "a node cannot be reached",** once, for a transaction across two nodes. A coordinator gives up on a silent peer long before anybody replaces it. Stopping one of two nodes for 0.9 s gave the same words after 0.3 s, and four shorter stops gave none.
