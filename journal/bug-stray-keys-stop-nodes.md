# A key that we had not written could kill every node

Kind: bug. Area: bucket. Status: fixed.

**How it showed.** An empty `nodes/` object, as a console's "Create folder" makes, panicked every node, and every node that was started later.
Other strays did other harm. A key with `//` in it failed its folder's listing for good. A file among truncation points, retention records or
backup records was read as the newest of them. `lease/5` was taken for a lease, a name with digits for a decision or for a dead node, and
a thousand strays ended the list of databases early. Cleaning up after a dead node deleted whatever was in its folders.

**Cause.** The S3 library drops the slash that ends a key, and refuses some keys outright. And each reader of a listing took the keys in its folder
for ours, or parsed them loosely.

**Fix.** The S3 store parses listings itself, and leaves out keys that it could not have written. Above it, a key is ours only if it is exactly the
one that we would make of its parts (`protocol/src/keys.rs`). Any other is passed over, and `verify` prints it as not ours. It costs nothing while there are no strays.

**Tests.** The story `strangers_leave_keys_in_every_folder`, `keys_that_resemble_ours_are_strays_and_stop_no_node`, and
`keys_that_we_could_not_have_written_neither_fail_a_listing_nor_end_it`.
