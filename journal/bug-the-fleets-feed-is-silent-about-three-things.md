# The fleet's feed is silent about a copy, a drop and a narrowed publication

Kind: bug. Area: sessions. Status: open.

These were listed as limits. An independent reading of a3d88760, by a model, called them lost data.

**How it shows.** A subscriber never gets the rows of a merchant that was copied or restored, and keeps those of one that was dropped. After `ALTER PUBLICATION`, commits that were published and not yet sent are judged by the new definition, and can vanish.

**Cause.** A copy logs one entry and no rows, and a drop logs none. The fleet's stream reads its publication as it stands now, and not as of each commit.

**What is left to try.** No fix has been tried. A drop could be sent as a TRUNCATE of each table. A stream that meets a copy should stop with an error that names it. The publication could be read as of the window's start.

**Tests.** `known_bug_the_fleets_feed_says_nothing_of_a_copy` and `known_bug_altering_the_fleets_publication_takes_back_earlier_commits`.
