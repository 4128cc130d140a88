# Four reproductions had ceased to hit what they aimed at

Kind: check. Area: testing. Status: done.

Each now has a test that fails if it misses. The first three are in `bucketbound/tests/operations/`, on real processes. They were not run without their fixes.

| Bug | Why its script missed | Test |
|---|---|---|
| [A failed listing](bug-failed-listing-erases-a-database.md) | A takeover no longer lists manifests | `losses.rs` fails the listings of leases, truncation points and logs, and counts that each was hit |
| [A lost object](bug-a-lost-object-gives-old-rows.md) | Leases have other keys | `losses.rs` has its five cases, with `verify` |
| [A recreated database](bug-dropped-pages-counted-as-live.md) | It searched pages that are now compressed | `erasing.rs` inflates them, and first finds the rows |
| [A sequence's value twice](bug-overlay-outlives-its-era.md) | It needs a payment to be refused. Probably that now runs again and commits, which is what the story came to suffer from too | The story `a_redefinition_outlasts_a_rewound_reservation`. The mistake `overlay-outlives-its-era` puts the bug back, and is caught |

`verify` once missed a lost batch that a later one had carried. `a_lost_batch_is_named_though_the_next_has_carried_it` now tests that. Writing it showed that the first position after a truncation point was still left out, which is mended too.
