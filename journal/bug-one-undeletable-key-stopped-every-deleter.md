# One key that could not be deleted stopped its deleter

Kind: bug. Area: bucket. Status: fixed.

## The problem

DeleteObjects can answer 200 with an error for one key. `Bucket::delete` repeated the whole request until it worked, as it does
every request. A proxy that refused one batch of one log stopped that log's truncation for good, since the compactor awaited the call.
Trimming decisions, expiring history, collecting a dead node's log and installing a backup all awaited it in the same way.
Expiry was the worst: it visits a node's databases in one loop, so one key kept every database's history.

## Options

| Option | Verdict |
|---|---|
| Each caller spawns its deletes | Not built. The other 99 keys of the request may stay too, tasks pile up, and three callers depend on order |
| Read the error for each key from the response | Not built. It misses a server or proxy that fails the whole request, or never answers it |
| Split a failing request in halves | Not built. With a silent key it takes seven timeouts in a row |
| After four failures or a long silence, try each key alone once, and retry the rest in the background | Chosen. It is in one place, and costs 100 free requests once for each stuck key |

A late DELETE needs no new argument: the protocol has always allowed one that was sent to land at any time, and a repeated PUT to bring any
deleted object back. So no model changes.

Order mattered in three places, which now go by the keys that `delete` returns. A pin's receipt stays while the pin does (in expiry, and for a copy
that was never logged). A dead node's `-gone` mark stays while its heartbeat does, or new nodes would take it for alive for 15 s, again and again.
The probe at a node's start still insists, so credentials that cannot delete at all are still refused.

## Tests

`crates/sim/tests/stuck_keys.rs` sticks one key of each kind, by errors and by silence. All three tests failed before the fix.
