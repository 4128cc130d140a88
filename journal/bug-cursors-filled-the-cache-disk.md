# One merchant's cursors filled the cache's disk

Kind: bug. Area: sessions. Status: fixed.

An independent test of a3d88760, run by a model, found that twelve cursors over 2 MB of data kept 1.7 GB of sorts, beside a cache of 256 MiB. They had even been closed.

Each waiting query had its own allowance, and nothing added them up. An owner does not hear of CLOSE.

The sorts of waiting queries are now added up, and may take as much as the cache, or a quarter of that for one tenant. The latest is always kept, or one large export would take quadratic time.
Any other can be dropped, since its query can run again. Telling the owner of CLOSE would not have bounded cursors that stay open.

The test is `the_sorts_of_waiting_cursors_do_not_add_up_on_disk`.
