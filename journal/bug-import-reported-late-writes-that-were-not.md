# `import --follow` reported late writes that there had not been

Kind: bug. Area: operations. Status: fixed.

An independent test of import, run by a model, found that a run exited with 1 if it cut over within seconds of loading a database again. It counted every change after its bookmark, which had not yet been moved past those that the new snapshot had.

The cutover now stores how far the slot had been read.

The test is `changes_that_a_new_snapshot_had_are_not_counted_as_late`.
