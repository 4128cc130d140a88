# Small faults of the tools and connectors

Kind: bug. Area: operations. Status: open.

They were found by independent tests of the tools and connectors, run by models. No fix has been tried: a new key is also all that tells a copied bucket from its original. The test is `known_bug_a_new_cluster_key_ends_backups_to_the_old_target`.

| How it shows | Cause | What is left to try |
|---|---|---|
| After the cluster's key is changed, `backup` refuses its target | The key's fingerprint is how a target knows its source | Give the cluster an identity of its own |
