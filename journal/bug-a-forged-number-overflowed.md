# A forged number from a peer overflowed

Kind: bug. Area: security. Status: fixed.

**How it showed.** `mutated_messages` runs ten seeds. Of its first 400, five panicked with "attempt to add with overflow". So any change to the peers' messages had about one chance in eight of failing `./test`.

**The cause.** Two numbers from a peer were added to unchecked: the oid of a column's type (`sql/src/oids.rs`), and how many statements an overlay holds (`node/src/txn/overlay.rs`).
A release build wraps, and does not panic. We found no way for a client to send either number: a parameter that is declared with such an oid is refused first.

**The fix.** Both sums saturate. It costs nothing.

**The tests.** `the_largest_oid_is_moved_without_an_overflow`, for the first. The second has only the fuzzer, whose first 1,002 seeds now pass.
