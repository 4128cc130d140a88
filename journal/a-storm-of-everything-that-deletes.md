# One storm crosses packs, copies, cancels, closing, damage and a short retention

Kind: check. Area: testing. Status: done.

Three losses had the same origin: two features that each had a storm, and never met in one. `storm_of_lives` runs the model of `lineages.rs` on three names of one group, so that their snapshots share packs.
Each seed draws a retention of 0, 1 or 10 s, the pace of snapshots, whether idle databases are closed, and whether changes are staged. Its steps write, drop, restore and copy. A copy may time out at any point,
and its template may just have been made again. A database may lose its manifests, and is then dropped. Meanwhile one request at a time is held up, and nodes are killed and shut down.
It ends with the checks of `verify`, a read through new nodes, a read of the backup, and a look that nothing is left once all is dropped.

It found that [an open database whose manifest is lost](bug-a-recreated-database-was-lost-after-damage.md) could not be dropped, or took its successor with it.

A first version kept its names in a `LazyLock`, and a seed then failed in a sweep and passed alone. The simulator counts allocations as work, so nothing in a story may be made once for all runs.
