# The cluster's clock stopped with its heartbeats

Kind: bug. Area: failover. Status: fixed.

**Found by** an independent test of a3d88760, run by a model. The bucket refused every request under `nodes/`, and the nodes went on committing, as they should. About ten seconds later their time stood still.
`DEFAULT now()` was stored 39 s early, an offer that had expired was still valid, and a read of a past moment held commits from 20 s after it. There was no error.

**Cause.** A node believes its wall clock only to within 12 s of the last date that it has seen the bucket give, and the only dates came from listing the heartbeats.
That was sound while a node without heartbeats stopped serving. Later, nodes learnt to serve on while their peers answer and their log is written, and the clock was not told.

**Fix.** When a node has seen no new date for 6 s, it stores an empty object beside its log, lists it for its date, and deletes it: `Members::keep_time`. That is the partition of the bucket that its commits need anyway.
A listing of old heartbeats no longer sets the clock back, unless our own heartbeat is fresh.

Taking the date from each answered write would save those requests, but the `Store` interface has no dates in its answers, and an idle node's first commit is stamped before any write is answered.

**Cost.** Nothing while heartbeats work. Otherwise three requests every 6 s for each node.

**Test.** The story `time_goes_on_while_the_heartbeats_are_throttled` refuses reads, writes or both. It failed in every seed.
