# Small faults of the tools and connectors

Kind: bug. Area: operations. Status: open.

The last was found by reading, and the others by independent tests of the tools and connectors, run by models. Only the one about two buckets is newer than a3d88760, which passed over that damage in silence. No fix has been tried, and none has a test yet.

| How it shows | Cause | What is left to try |
|---|---|---|
| Nodes of 0.1.0 were paused while new ones converted the bucket. They wake, and 9 s later every new node refuses logins until they are killed | By the logs, their heartbeats count as peers' though their links are refused, so the new nodes are no majority | Leave a heartbeat in an outdated format out of votes and counts |
| A new node that only waits beside 0.1.0 has already raised the format, so a node of 0.1.0 cannot restart | `adopt_format` comes before the conversion has outwaited the old nodes | Raise it after that wait, and look once more |
| After the cluster's key is changed, `backup` refuses its target | The key's fingerprint is how a target knows its source | Give the cluster an identity of its own |
| A database that is damaged in both buckets stops every backup, and the error says that the target has its last good copy | `leave_out` does not look at what the check of the target has found | Leave such a database out, and name both damages |
