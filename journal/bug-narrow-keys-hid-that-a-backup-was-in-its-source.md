# Narrow keys hid that a backup's target was its source's bucket

Kind: bug. Area: operations. Status: fixed.

Found by an independent test of e8630075, run by a model.

The check for an alias read the source's prefix through the target. Keys that were good only for the target's prefix got 403, which passed for "another bucket", and `backup` exited with 0.

After such a refusal it now stores a marker through the target, looks for that with the source's keys, and deletes it. The test is `a_target_whose_keys_are_for_its_prefix_alone_is_refused_only_in_the_sources_bucket`.

If neither side's keys may read the other's prefix, no request that we may make tells an alias from another bucket. To refuse would stop every operator whose keys are narrow on both sides, so the command warns. That stays in docs/limits.md.
