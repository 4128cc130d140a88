# `migrate` and `query` did not wait for a cluster that was away when they started

Kind: bug. Area: operations. Status: fixed.

**How it showed.** With `--patience 30s` and a node that was back 2 s later, both failed at once.

**The cause.** The first login tried each node once, so that a wrong address, password or certificate would be reported at once.

**The fix.** It goes on for `--patience` while no node answers. A refused login or a failure of TLS still ends it at once. A wrong address cannot be told
from a node that is away, so it now gets a warning at once, and fails after `--patience`. That warning is a plain line, as the
tools' others are: a script that looked for `query`'s moment once took the time stamp of its log line instead.

**The test.** `a_run_waits_for_a_cluster_that_is_away_when_it_starts`.
