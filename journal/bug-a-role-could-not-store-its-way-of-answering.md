# A role could not store `bucketbound.answers`

Kind: bug. Area: sessions. Status: fixed.

An independent test of e8630075, run by a model, got 42704 from `ALTER ROLE app SET bucketbound.answers = provisional`, and the same for `bucketbound.reads`.
Every name with our prefix was taken for a mistyped limit. Both can now be stored and reset. `bucketbound.as_of` and `bucketbound.replica_checks` give 0A000, since no session should begin with either.

The test is `the_ways_of_reading_and_answering_can_be_stored_for_a_role`.
