# `export` left out acknowledged commits or never ended, and `verify` refused a copy

Kind: bug. Area: operations. Status: fixed.

**How it showed.** With the peer port closed, `export` of a running cluster lacked an acknowledged payment, blamed a sound bucket, or
chased the log until the load stopped. On a copy of a running cluster's bucket it gave old rows, and `verify` refused to start.

**Cause.** Both took "a node answers" for "this bucket is being written". If none answered, `export` recovered the database with seals
that it kept in memory. Those stop no writer, and hid the decision that the sequencer wrote in their place. A copy has the original's key
and heartbeats, so the original's nodes answered for it.

**Fix.** The tools go by what is written to this bucket.

- `export` takes an owner's snapshot only if that owner's log here has moved during the request.
- A recovery in memory counts only if every listing that it made is still the same at its end. It is given up as soon as one differs.
  The nodes are then asked again, and after five tries the command says that they are running and out of reach.
- `verify` and `backup` take the cluster for running only once a heartbeat arrives here. `verify` also stops when heartbeats arrive from
  nodes that it cannot dial, and reports no damage in a bucket that changed while it ran.

**Cost.** `backup` begins up to 4 s later, and `verify` 15 s later on the copy of a running cluster. `export` makes a few more listings.

**Tests.** `a_copy_of_the_bucket_is_not_taken_for_its_running_original` and
`a_cluster_that_writes_and_cannot_be_dialled_is_not_taken_for_stopped`, in `operations`.

**It came back, in the log.** Once [recovery sealed every term that it could not ask](bug-a-lost-object-still-halved-a-payment.md), the seals in memory hid a live term's
last decisions on most tries. The result was rightly thrown away, but the resolver had by then logged that the term was corrupt. A node's seals are real and hide nothing.
`export` and `verify` now leave that line out, and name damage only in their own verdict. The second test now has payments too, and failed three times of three without this.

**An attempt to break that,** by someone who did not write it. Two nodes were killed after three payments, of whose last no log, one log or both had heard. Each decision was then flipped, cut to a seal's size, emptied and removed in turn.
`verify` exited with 1 and named every damaged one, and the last if it was removed and a log had heard of it. `export` gave the right rows, or failed with the key. Removing an earlier decision harms nothing, and both passed.
Neither noticed the removal of a last decision of which no log had heard. That was [a known bug](bug-one-copy-of-a-decision-was-not-enough.md), and there is then nothing for the resolver to log.
