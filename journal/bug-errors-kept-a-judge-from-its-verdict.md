# On a bucket that fails some requests, a stuck node kept its lease

Kind: bug. Area: failover. Status: fixed.

**How it showed.** In storms in which the bucket failed 15 to 30% of all requests, a node whose log hung was replaced after 12 s, or not within 20.

**Cause.** Its judge needed four prompt trials in a row, twice, and 4 to 8 s apart. A trial is sent only once, so any error or lost reply ended the run.

**Fix.** The judge needs four prompt trials before four that are not, and remembers its first success for as long as others follow. It may send seven trials where it sent four.

Also, a replaced node's peers hang up on it. If it was slow to find its seals, it took its links for what had stalled, and came back while its bucket was still slow. A stall of the links
no longer takes the place of a recent one of the bucket.

**Tests.** `the_only_judge_meets_many_errors`, and `one_nodes_bucket_is_slow`.

## At a third of all requests

**How it showed.** The story failed 4 seeds of 600 when a third of the requests failed, so it had been landed with a fifth. It has a third again.

**Cause.** Trials went one after another, and each that was lost took its whole limit of a second. So each of the two comparisons could take 3 s, and one in six failed.

**Fix.** Four small trials are in flight at a time, and four must be prompt before eight are not. A judge sends seven where it sent four. Large trials are as before.
