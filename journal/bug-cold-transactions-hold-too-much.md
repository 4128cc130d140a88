# Cold transactions together held any amount of pages

**How it showed.** A node of 256 MiB started cold, and 400 databases were each sent one UPDATE of a tenth of their rows. It peaked at 411 and 446 MiB in two runs, where 320 are allowed, while its ledger said 120.

**Cause.** A transaction holds the pages that it has missed, so that its next attempt gets further. Each could hold 20 MiB, and only the guesses among those pages had a bound for the whole node.

**Fix.** Transactions that have missed more than a dozen times share one allowance: a quarter of the cache, and at least 20 MiB. One that finds no room lets go of its pages and waits for a thread, as it would have after two dozen misses.
The same load then peaked at 297 and 323 MiB. These were development builds on a crowded machine.

**Cost.** When many large transactions are cold at once, some need a thread that would have done without.

**Still open.** A transaction of a few lookups holds its pages outside any allowance, because sending those to the threads would slow every cold start. The HTTP client's buffers and the replay of loads are
[not counted either](beyond-memory.md). One node with an eighth of the cold month-end load still peaked at 360 MiB. The full load and `chaos --hostile 4` have not been run again.

**Tests.** `many_cold_runs_together_are_told_so_long_before_each_is_full`, and `known_bug_cold_lookups_hold_pages_that_nothing_bounds`.
