# A second reading of the fixes for time, narrow links and restarts

Kind: check. Area: testing. Status: done.

The reader wrote none of them, and found nothing that loses, doubles or tears a commit. Two bugs are left open: [marks that pile up](bug-time-marks-pile-up.md), and [two wrong clocks at once](bug-a-racing-clock-and-a-leap-of-the-buckets.md).

## What we tried, in the simulator, with 2 to 16 seeds each

| Attack | What happened |
|---|---|
| Twelve clients ask for `now()` without pause, on a bucket throttled to 100, 40 and 20 requests a second | No lease was lost, and there were at most six marks. At 40, the longest gap between a bystander's answers rose from 0.6 s to 2 s. `INSERT ... now()` stores no mark |
| A node whose clock is a year ahead tells the time | The mark was under 7 s ahead |
| A pair's link is slow, and the node with the higher id has a slow bucket too | One node was replaced, once. With 0.9 s or more added to the bucket, it was the sick one |
| Two logs of three are slow, or all, or a second fault follows the first | The database that we watched moved at most twice. All were back within 23 s, unless every log was slow |
| A lone writer of 4 to 60 KiB rows, also just after a stall | 51 to 67 ms a write, on average |

From reading: `Takeover::refine` uses only the snapshot that was listed, and lists again after the seal. The cordon of a node that flees its log cannot begin while it has one from its start.

## The changed tests

| Test | Is it as strict? |
|---|---|
| `the_past_waits_as_seldom_as_it_can` | It is still exact. The two waits are the recorded cost of the fix |
| `tidy` in the simulator | For every older kind of key. It would not see marks leak, but `now_outlives_every_node` demands exactly one |
| `lab/tests/history.rs` | Stricter: the case that was excused is now an anomaly |
| The mistakes `now-without-*`, and the story that holds up a newcomer's listing | Yes, by reading. No check was taken out |
| The `known_bug_` tests of `outages.rs` | Each has an ordinary test with the same fault and limit. The chain's 500 ms is held on 60 seeds where the sweep had 30,000, so a new cause as rare as the old ones would pass. Each known cause has a test |
| `a_log_is_prompt_as_soon_as_a_stall_has_ended` | Yes. Without the fix its gap is 250 ms, of 100 |
| `lost_uploads_of_several_sizes_do_not_each_wait_for_a_turn_to_probe` | It loses one more request and allows 7 s for 3. Without the fix it takes 11 s |
| `a_pool_of_connections_does_not_all_queue_for_takeovers` | **No.** It allowed 45 refusals in each run, which only some seeds met, and now allows 300 on average. Without pacing it fails, with 424 |
| `nodes_that_start_one_after_another_seldom_read_a_log_twice` | A little looser: 12.5 reads on average, for 12 in each run. Without the fix it fails, with 16.5 |
| `a_long_log_gets_its_share_of_a_link_that_small_reads_fill` | It passed without the share, which saves only 0.1 s on its link. It now also has a narrower link, where the log takes 9.2 s with the share and 11 s without, of 10 |
