# A concurrent index or a validation ended in doubt

Kind: bug. Area: sql. Status: fixed.

An independent test of a3d88760, run by a model, once saw 40003 from `CREATE INDEX CONCURRENTLY` when its owner died. Killing the owner in the simulator just before the answer repeated it, for `VALIDATE CONSTRAINT` too.

**Cause.** Every slice was sent again if its answer was lost, except the last, which changes the catalog.

**Fix.** That is sent again too, and succeeds if it finds the same index under its name. Any other outcome keeps the 40003.

An index without a name at first kept it too, since one like it may have been there before. Now each slice that catches up answers with the name that the index would get, which is free at that time. From format 13, a last slice that is sent again brings that name.

**Test.** `sim/tests/long_definitions.rs`.
