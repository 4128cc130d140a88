# A log on a slow server kept its databases out

Kind: bug. Area: failover. Status: fixed.

**How it showed.** With 11 s added to every request for one node's log, whoever sent it, that node's databases were out for as long as the fault lasted.

**The cause.** A node is replaced only by a peer that does better at the same request, and none did. Replacing it would not have kept promise 5 either: sealing the log takes a listing and one or two
rounds of creates on that same server, one after another.

**The fix.** The node is alive, so it hands its databases over, and nobody needs its log. That costs one slow write, for the entries that are on their way. It does so when its log is 5 s behind, a small write
beside the log takes over 5 s too, and one elsewhere is prompt. The handover is the usual one, but for how long it waits for the shard to settle, so no safety rule changes. After the first that succeeds the node is
cordoned, until eight writes in a row beside its log are prompt. It keeps its lease. It does not begin if that would cordon over half of the nodes. See `Placement::flee_slow_log`.

**The test.** `databases_leave_a_log_that_is_on_a_slow_server`, which was expected to fail before.

**What we got wrong.** At first, a silent outage of the whole bucket for 7.5 s made every node give its databases away: it swallowed the trial of the log, and had ended by the trial elsewhere.
The log is now tried once more after that. `an_outage_of_the_whole_bucket_is_not_taken_for_a_slow_server` shows it.

**The attack on that.** We ran 100 seeds each of outages of 4 to 24 s that were silent, failed, slow, flapping, of writes only, and of one node only. Nobody fled. But if the bucket came back with 450 ms added to every request,
some node fled in 49 seeds, and in 24 if one request in five had 600 ms added. The last two trials had the same limit, so one could pass and the other fail. The last now has 2 s, and none of those seeds flees.
The test is `nor_is_a_bucket_that_is_sluggish_after_its_outage`. It costs 1.5 s where the server is slow: the databases are back 24 s after it became so. A last trial that takes over 2 s by chance still misleads.

**What it costs.** A snapshot and two moves for each of the node's databases, even if the server recovers just after the 12 s that it takes to decide.

**What it does not cover.** A server that never answers, since an entry that may still land cannot be given up without a seal. One that takes much over 11 s, since the last entries may need two writes in a row.
And one that is slow by less than 5 s: its log stays, and serves slowly.
