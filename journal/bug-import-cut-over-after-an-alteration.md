# `import --follow` cut over after an alteration that changed rows

Kind: bug. Area: operations. Status: fixed.

An independent test of a3d88760, run by a model, found that it missed a new generated column, and a renamed label of an enum that a column held in an array. Only the comparison after the cutover failed.

The check before the cutover looked at the columns that are copied, and at enums that were their own types. It now covers every enum, composite type, generated column and partition of a schema.
Running `pg_dump` again would cover all definitions, but takes minutes for a large fleet, while its writers are stopped.

The test is `no_alteration_that_changes_rows_passes_the_cutover`.
