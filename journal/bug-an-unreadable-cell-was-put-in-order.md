# A collation ordered a cell that it could not read

Kind: bug. Area: sql. Status: fixed.

**How it showed.** Text that reached the collation of `interval`, of an array or of `numeric` by damage, or by [a mistake of ours](bug-text-was-compared-as-another-type.md), gave wrong rows and no error.

**Cause.** A cell that did not parse was taken for NULL, so all such cells were equal. `numeric` compared any text by its length.

**Fix.** The comparison fails. SQLite gives a collation no way to stop it, so the error waits in the context, and replaces the statement's answer with XX001. Nothing is committed.
Comparing two numerics now looks at each of their bytes once more.

**Test.** `a_cell_that_cannot_be_read_is_not_put_in_order`.
