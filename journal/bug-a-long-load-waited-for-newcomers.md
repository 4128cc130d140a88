# A long load waited for newcomers to catch up

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** `scale uploads --memories 512MiB` never got its 200 databases loaded, on a quiet machine either: one INSERT had no answer in 60 s. With `--memory 16GiB` it did. We had put that down to a busy machine, and then to memory.

**The cause.** The small node has four threads for long statements, and 32 databases were loading. A thread went to the tenant that had had the least time, counted for as long as it had any work there.
So the large databases, which began first, waited until each newcomer had had as much.

| Tried, on five busy cores | The longest wait |
|---|---|
| As it was | Over 60 s |
| Finished runs count only until the others have had as much | Over 60 s. Runs took over 100 ms there, so newcomers stopped them, and that time still counted |
| All time counts only so long, as in fair queueing | 50 s. The oldest tenant got its turns, but each was stopped for the next newcomer |
| And a tenant whose runs finish may have twice as long as they took, up to a second | Not run there. On the quiet machine, [18 s](what-a-transaction-uploads.md#at-the-full-size) |

Endless statements finish no run, so they still lose their thread after 100 ms.

**The test.** `a_long_load_does_not_wait_for_newcomers_to_catch_up`, which covers the queue and not the stopping.
