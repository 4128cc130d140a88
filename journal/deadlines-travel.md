# The deadline travels with the work, and cancelling follows the calls

Kind: decision. Area: sessions. Status: current.

## The problem

Only the client's node knew `statement_timeout`. It cancelled by telling every node a token, twenty times a second. If it died during a
long write, nobody was left to do that, and the database stayed locked for ever. A client that hung up was not noticed at all.

## Options (reasoned, not measured)

1. **Send the time left, and nothing more.** The lock is then held for the rest of the minute, or for ever if there is no timeout.
2. **A lease that the caller renews for each long run.** It covers every case, but is never prompt, and costs messages for each run.
3. **Tie the work to the call that asked for it.** Chosen, together with the first. A call carries its time left, and a `Cancel` frame
   goes down the same connection, and from a coordinator on to its participants. A connection that closes cancels all its calls, as does
   one that is silent for 2.5 s. A caller that is waiting pings twice a second, so silence means something.

Cancelling drops a future that has appended nothing, and the reply says whether it did. From the first prepare on, nothing listens for
it. So no commit can be reported as a failure. A session notices a hang-up by reading ahead while it waits, and lets brief work finish.

On two real nodes with a bucket that answers at once, a waiting write committed 53-61 ms after an endless one's client hung up, and a
timeout of 500 ms was reported after 502-503 ms (measured, four times each, on a busy machine).

A request whose connection is lost is sent once more at most, since it may be what killed the node.

## What went wrong

Cancelling now also ended waits for a lock or a takeover. Seed 233 of `storm` then jumped a node's clock past a minute while an audit
waited, and its client was told 57014, which means "do not retry". A time limit is now counted down in steps of 5 s, and only the session
may call it a timeout. Work that stops for any other reason gets 40001. `a_clock_jumps_past_a_deadline` fails under 49 of 60 seeds without that.

The stories are in `crates/sim/src/stories/tenants.rs`. With cancelling switched off, the four that lose a caller fail under every seed, and so
does the fifth if the time left is not sent. Run one with `cargo run -p sim -- --story a_writers_node_is_paused`.
