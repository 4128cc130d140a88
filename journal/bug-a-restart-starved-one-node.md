# After a restart of every node, one node's takeovers starved

Kind: bug. Area: ownership. Status: fixed.

**This was only part of the cure.** [A later entry](bug-a-restart-waited-twice.md) has the rest, and the figures at full size.

**How it showed.** `scale restart` kept databases out for 52 s in the round `twice`, and for 112 s in `slow`. Every figure below is from one run at a tenth of that size,
beside 70 to 150 other runnable threads, with a temporary line that logged each request and each refusal.

**The causes.** The load's queue is about 20 s long in those rounds, and a try that is refused waits in it again. So a few refusals decide the figure, and these brought them:

- **One node was left with few connections.** The limit on them moved with each answered request's wait. A takeover's later requests pass all newer takeovers, so most had not waited, and a node
  whose takeovers queued for 6 s gave connections up. Nor did the others, who all had some queue, give up any. A request is refused after 4 s.
- **Nodes that had finished fetched ahead,** with a third of the link, since their own reads were prompt.
- **A takeover that had to list its snapshots queued a second time,** for its manifest.
- **A lost claim did not stop the rebuilding beside it.** A node's short second life claims the busiest databases, and dies before its log says so. The third read all of their logs for a claim
  that it had lost, and then read them again. With bulk loads in those logs, that starved the writers of `storm_on_a_finite_bucket` in one seed of a thousand.
- **[A move stopped a busy database](bug-a-handover-waited-for-a-full-link.md)** on the full link.

**The fix.** The limit goes by the longest that a takeover has lately queued. Each answer to a ping carries that figure, which changes the peer format. A node whose requests wait well under its peers'
mean gives connections up, and nothing is fetched ahead while takeovers queue anywhere. A manifest goes to the front of its class. A rebuild ends when its claim is lost.

| `--rounds empty,twice --warm-up 75s`, the second round | Refused after 4 s | Longest queue (s) | Longest outage (s) | Given up |
|---|---:|---:|---:|---:|
| Before | Over 500 | 26 | 55 | 1,103 |
| All but the peers' figure and the lost claim | Over 500 | 18 | 36 | 411 |
| All but the lost claim | 17 | 18 | 26 | 0 |
| All, with the witnesses of format 10 | Not counted | Not kept | 23 | 0 |
| All, in the default four rounds, after the full warm-up | Some 450 | 20 | 38 | 92 |

**The tests.** `connections_go_to_the_node_whose_takeovers_queue_longest`, `nothing_is_fetched_ahead_while_takeovers_queue_at_other_nodes`, `a_takeover_does_not_queue_again_for_its_manifest`,
and the story `a_claim_is_lost_to_a_short_life`.

## What still bounds it

- **`twice`.** The first round put snapshots off, so there is twice as much log, and a takeover is a dozen requests where it was seven. The first clients ask for the busiest databases, whose logs
  need over 4 s of the link, so some are refused. Once the queue passes about 18 s, their second try comes after 30. From then on connections are the limit, with a sixth of them idle.
- **`slow`.** The slow server's link is full from the fourth second until every database is open. That takes 50 to 55 MB of its 2 MB/s: about 15 each of manifests and logs, and 25 of the load's pages.
  So the queue was 20 to 30 s long in the three runs that we logged. The outage was 34 s before the fix, in a run whose segments
  mostly lay elsewhere, 61 and 64 s with parts of it, and 49 s twice with all. So the fix is not shown to help this round. No order of requests can shorten that. Only fewer bytes can: Zstandard for pages would save a quarter of theirs,
  copies of slow manifests are a tenth of all, and a takeover that lists its snapshots reads 64 KiB of a manifest whose head is 15.

## Tried, or looked at, and not kept

- **No hedge for 5 s on a prefix where one had lost.** Copies of page reads on the slow server fell from 27% of their bytes to between 6 and 15, but only after the queue had passed its longest.
- **Holding a request for a database that is being opened** was not run. It is held for 4 s already, a refusal is promised within 5, and the load hangs up after 5.
- **Putting snapshots off for longer** was not run. There are hardly any until the queue has passed its longest, and those that are put off are what makes the next round worse.
- **Taking earlier leases from the sealed logs** would save three requests a takeover in `twice`. It would also pass over their witnesses, so we did not.
- **Moving a log off a slow server** is not built. The old log must be sealed on that same server first, in two or three requests one after another, so at the 11 s of its test the databases
  would still be out for over 30. In `slow`, a log that lay there held its node back only from the 108th second.
