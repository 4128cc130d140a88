# One deadline for a request, and one check for a link

Kind: decision. Area: sessions. Status: current.

## The problem

A request could time out in six ways, each added after some hang and each watching something of its own. A forwarded transaction set about four timers, so
`host/timers.rs` kept used ones to make that cheap. And every wait for a peer was a fixed time, so round trips of 220 ms stopped all payments.

## What went

| Before | Now |
|---|---|
| `Cancel` set a timer in every wait that it could end | Work only waits for its `Cancel` to be set. The session's one timer sets it. At a peer, the link check does, from the time left that the call carried |
| `overdue.rs` polled every request each 5 s on every node, and `host/waits.rs` traced where it waited and which waits were excused | One net, at the client's node. It is armed only once the request has been told to stop |
| `Working` frames, and a count of looks for each call | Every call gets a reply. A link fails its calls if it is silent for 2.5 s, or if the frames' numbers show a gap |
| `Incoming::watch`, a timer for each connection | The same link check, every 100 ms |
| `within_deadline` polled the log's lag between two limits | A plain timeout. [Since then](bugs-found.md#the-last-sweeps) a silent bucket ends it sooner |
| A grace for the callee's deadline, and a wait for the session to say why | The link check acts one round late, so the session knows first |
| `host/timers.rs` | Gone |
| Fixed times for a ping, a reassurance, a redial, silence, silence under locks and a lock's term | One *patience* for each link, and rounds of the check |

Ten time constants went and two came. The session's timer (`front/watch.rs`) stays, since something has to fire the deadline.

**Why a wait for the bucket keeps a limit of its own.** The request's deadline is `statement_timeout`: a minute by default, or none. It must not end the wait of a write that is
already in the log, and a refusal must not take a minute. So one timer remains for a single-database transaction, counted from the code. Setting and dropping one of tokio's took 1.3 µs
on two or four threads and 2.7 µs on eight, in a loop that did nothing else on a crowded machine. That is at most about 1% of a transaction, which does not pay for a pool of them.
We did not measure the whole effect on processor time.

**What we gave up.** The log no longer says where an overdue request was waiting. With `statement_timeout` off, the net is armed only by a cancel request or a disconnection, so such
a request relies on each of its waits having a bound, as all that we know of do.

## Patience

It starts at 200 ms and follows twice the time that pings take. One answer can at most double it, so a pause teaches little, and it never passes 1 s. It changes only when a peer
*answers*, so the failure that we are waiting out cannot lengthen the wait. (Even that doubling [proved too much](bystanders.md).)

| Who waits | For |
|---|---|
| A coordinator for an owner or a voter, and a participant for its coordinator | That link's patience |
| New calls, and a lock whose coordinator is quiet | Two and a half times that |
| Votes | Three times the longest patience of any link that answers, so that one slow node can still pay |
| A sequencer | The median over the cluster, so that one slow node is replaced |

We did not build the alternative, one patience that doubles at each timeout. A paused sequencer would then have lengthened the very deadlines that end its stall.

## What we got wrong

The net first gave a request 30 s after its deadline, whatever it was. `a_crowd_of_loaders_finds_the_link_narrow` failed in 26 seeds of 30: a load's commit was still being uploaded,
and its client heard 40003. A request that may commit now has ten minutes.

We took it that TCP loses no frame, and removed `Working` with nothing in its place. `lost_messages_hang_no_request` drops frames, and its requests then waited out `statement_timeout` and the net.
Numbering the frames finds the loss by the next ping, where `Working` took 35 s.
