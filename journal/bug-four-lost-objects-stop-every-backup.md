# Four lost objects stopped every backup

Kind: bug. Area: history. Status: fixed.

**How it showed.** With page objects of five databases deleted, `backup` failed for all databases, where it should have left those five out.

**Cause.** A missing object may only mean that the moment has expired, so the run began again with a later one, and took the object for lost if it missed it there too.
Each start found one new object, and there are four starts.

**Fix.** The database alone is tried again, at the same moment. If that has expired its owner says so, and if the same object is missing again it is lost. That costs less than before.

**Test.** `any_number_of_databases_that_have_lost_objects_are_left_out`, in `operations`.
