# `import --follow` showed half a payment, in two ways

Kind: bug. Area: operations. Status: fixed.

Both were found by independent readings of a3d88760, by a model.

**A resumed load** takes a new snapshot for the databases that it lacks, so those are ahead of the others. It printed `Following` at once, which is when they may be read. It now first applies all that the source has committed.

**A batch was committed before its counts were checked.** If an UPDATE found no row, the other half of its payment stayed. If the answer was lost, nothing was reported before the final comparison.
Each UPDATE and DELETE now fails its own transaction unless it hits one row. Sending COMMIT after the answers would make the batch interactive, with a round trip for each database.

On a busy machine, 50,000 updates took a node 0.45 to 0.87 s of processor time, against 0.43 to 0.64 s before. One run of 400,000 took 5.9 s, against 6.0.

The tests are `a_resumed_load_says_that_it_follows_only_once_its_databases_agree` and `no_half_is_applied_of_a_payment_that_misses_a_row`.
