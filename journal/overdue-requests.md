# A bounded life for every request

Kind: decision. Area: sessions. Status: replaced.

The watch over each request has since been replaced: see [one-deadline.md](one-deadline.md).

## The problem

On 200 calm machines, three single requests hung for 45 to 60 s, during loading and the last audit. The logs said nothing. **We have not found the cause.**
What follows is from reading the code.

| Suspect | Finding |
|---|---|
| A long statement waiting for a page, on its own thread | **No limit at all**, and a cancel could not reach it. Loading and auditing are the only phases that run such statements, so this fits best. It needs a GET that stays unanswered, which may have been repeated too rarely |
| Listing the bucket for `pg_database` | No limit |
| A read of the cache disk | No limit, and eight slow ones stopped all others |
| A call to a peer | No limit for as long as the peer answers pings. We found no way for a reply to get lost, but nothing would have noticed |
| Wake-ups in the lock, the outbox and the link; half-open peers; dialing; admission; opening a database | Each is bounded, or cured by a ping within 3 s. No lost wake-up found |
| TCP between a client and its node | Out of our sight. Those phases send the largest messages, and eight losses of one segment take 51 s |

The first four now have limits. Our first limit for a page let the statement start again, and its test showed it waiting 20 s for each page in turn. It is refused now.

## Options for the rest

- *One deadline for each request.* It cannot tell a hang from a statement that rightly runs for an hour.
- *Each request keeps a record of its stage.* A write at every step of the hot path, and it knows only the stages that we thought of.
- **Look at it now and then.** Every 5 s a waiting request is polled once with a flag set, and each `timeout` or `offload` that it is inside notes its caller's file and line
  (`host/src/waits.rs`). That gives something like a stack, and costs a request that is prompt one timer on each node. It is logged at the second look and given up at the sixth.

Running on a thread is excused, and so is back-pressure, whose limits grow with the size of the write. So is waiting for a peer, because the peer watches the call and says at each look that it still has it.

If the hang comes back and no node logs `a request is overdue`, it is not inside a node.

# The log and the cache disk

A failed write to standard error made the logging library complain, on standard error, which panicked. A write that blocks would have stopped each thread that logged.
`tracing-appender` has a writer that does not block, but it bounds lines and not bytes, does not count failed writes, and prints to standard error when it shuts down. Ours is a
buffer of 1 MiB and a thread. The tests in `operations/surroundings.rs` also cover a limit on file size, whose signal kills by default.
