# Nodes that were added to sixteen all became owners

Kind: bug. Area: ownership. Status: fixed.

**Who found it.** An independent test of e8630075, run by a model. A run on 64 nodes then showed a second form.

**How it showed.** Sixteen nodes were added to sixteen with a light load, and half of the groups moved. And 64 nodes that started over 200 GB with no map were all named, in three starts of four.

**The cause.** The first list of owners named every node if the open databases exceeded one cache. That was meant for an upgraded cluster, whose nodes are all warm. It also caught newcomers, and databases that opened a second before the first plan.

**The fix.** The first list starts from the nodes that hold groups, and has sixteen unless the load needs more. Only a writer that has itself served in a format without maps keeps all the holders. A writer that has just come waits up to 10 s for every node's report.

**The tests.** `nodes_that_are_added_to_sixteen_are_spares` and `databases_that_open_before_the_first_map_make_no_more_owners`.

**What failed.** Keeping all the holders in every case mended only the first form.

**What it costs.** Data that needs more than sixteen caches gets them from the second map, 3 s later.
