# Narrow keys hid that a backup's target was its source's bucket

Kind: bug. Area: operations. Status: open.

Found by an independent test of e8630075, run by a model.

The check for an alias read the source's prefix through the target. Keys that were good only for the target's prefix got 403, which passed for "another bucket", and `backup` exited with 0.

After such a refusal it now stores a marker through the target, looks for that with the source's keys, and deletes it. The test is `a_target_whose_keys_are_for_its_prefix_alone_is_refused_only_in_the_sources_bucket`.

If the source's keys are refused too, it looks for the marker at the source's bucket with the target's keys. A policy belongs to the bucket and not to its name, so under an alias those keys are good there. At another store they are refused, and all that it has learnt is a key's id and a signature for one marker.
We had first thought that no request could tell in this case. The test is `so_it_is_if_the_sources_keys_are_narrow_too`.

## What is left

The target's keys may be good only under the target's name, as with an access point that has its own policy, or a proxy that signs anew. Every request is then answered just as it would be for two buckets.
To refuse would stop every operator who has two buckets and narrow keys, which is the careful way to set a backup up. So the command warns. `known_bug_narrow_keys_that_are_bound_to_an_alias_hide_it` shows it.
