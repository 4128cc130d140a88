# `migrate --status` compared the table that `import` leaves

Kind: bug. Area: operations. Status: fixed.

An independent test of e8630075, run by a model, imported two merchants and made a third. `--status` said that the third was altered by hand, since it lacked `bucketbound_import`.

That table is now left out of a schema's hash, as the ledger is. That alone would have called every imported database drifted, since its recorded hash has the table in it.
So a database whose hash differs from its record is hashed the old way too, and passes if that fits.

The test is `what_an_import_has_left_is_no_part_of_a_schema`.
