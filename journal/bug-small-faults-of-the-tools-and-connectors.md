# Small faults of the tools and connectors

Kind: bug. Area: operations. Status: open.

They were found by independent tests of the tools and connectors, run by models. No fix has been tried, and none has a test yet.

| How it shows | Cause | What is left to try |
|---|---|---|
| After the cluster's key is changed, `backup` refuses its target | The key's fingerprint is how a target knows its source | Give the cluster an identity of its own |
