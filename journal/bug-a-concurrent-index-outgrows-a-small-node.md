# A concurrent index can outgrow a small node

Kind: bug. Area: storage. Status: open.

**How it showed.** `a_concurrent_index_that_outgrows_the_caches_catches_up_with_its_writers` was in no mode of `./test`. Run again, it got 53200 twice in two, at a load average of over 100.
It builds an index of over 60 MB beside a writer, with `--memory 96MiB`. A script of the same steps failed two runs in three on 72f09c61, and three in three on a later build.

**The cause.** Each of the writers' notes is held in memory and may change another leaf of the index, and a database there has 36 MB. Two kinds of slice take notes whatever the memory:
one that catches up takes as many as came since the last, up to 20,000, and the check takes all that are waiting. The test below shows the second. We have not found out which of them the real node meets.

**No fix has been built.** A slice that catches up could end once its changed pages near its share. But it must still gain on the writers, or the statement would never end and its notes would fill the database, which is worse than an error.
The check would have to add up the notes without applying them.

**The tests.** `known_bug_a_concurrent_index_outgrows_a_small_pool` fails every time. The one above runs in `./test long`, since whether it fails depends on the machine's load.
