# A concurrent index can outgrow a small node

Kind: bug. Area: storage. Status: open.

**How it showed.** `a_concurrent_index_that_outgrows_the_caches_catches_up_with_its_writers` was in no mode of `./test`. Run again, it got 53200 twice in two, at a load average of over 100.
It builds an index of over 60 MB beside a writer, with `--memory 96MiB`. A script of the same steps failed two runs in three on 72f09c61, and three in three on a later build.

**The likely cause,** from reading. A slice that catches up takes as many of the writers' notes as came since the last, up to 20,000, whatever the memory. Each may change another leaf, and a database there has 36 MB.

**No fix has been tried.** A slice could end once its changed pages near the statement's share. It must still gain on the writers.

**The test** runs in `./test long`, since whether it fails depends on the machine's load.
