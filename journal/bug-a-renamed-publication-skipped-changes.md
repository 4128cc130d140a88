# A renamed publication's subscriber skipped changes

Kind: bug. Area: history. Status: fixed.

An independent test of a3d88760, run by a model, found that rows committed after `ALTER PUBLICATION ... RENAME` never arrived. The stream sent nothing, and let its slot move on.

Rows are recorded with the names of their publications, and a merchant's stream looked for its publications only when it began. A consumer that came back under the new name also lost what was recorded under the old.

A stream now looks after each window, and stops with 42704 before it passes anything. Rows are recorded with their publications' ids too. A name means the publication that had it at the commit, or else the one that has it now.
Going by ids alone would lose the backlog of a publication that is dropped and made again. PostgreSQL goes by names alone, and such a slot is stuck there for good.

It costs a merchant's stream one more read for each window, and so a bucket round trip of delay. Until an upgrade to format 13 is finished, such a rename gives 0A000.

The tests are `every_feed_carries_and_lists_exactly_its_tables`, `a_stream_stops_when_its_publication_is_dropped` and `a_name_means_the_publication_that_had_it_at_the_commit`.
