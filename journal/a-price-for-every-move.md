# Moves to cold caches have a budget, and wait for a spell of stalls to pass

Kind: decision. Area: ownership. Status: current.

**The problem.** No rule of the map counted what a move costs. [Over 4 TB](where-the-time-goes.md) each group moved three times in ten minutes. On 64 real nodes over 200 GB, with stalls that wander, payments' p99 was 2,027 ms with moves and 1,019 without.
With no added stalls, both spikes over half a second were handovers of the busiest database, for stalls that cost 10 to 20 ms of p99.

## What was built

A move is *cold* if the giver's open databases exceed its memory.

| Rule | Replaces |
|---|---|
| `plan` counts the groups that a map takes from such owners. Lateness gets an eighth of all in ten minutes, the latest owner first. Tidying up waits until none is spent | Three waits between replacements, and a list of who had replaced whom |
| Such an owner goes only when it has been very late for two minutes | Three seconds |
| Owners are added beside it after 10 s at 75%, and only enough for 60% | 3 s at 60%, and enough for 40% |
| A node that replaces another hashes by that one's id, from format 15 | Hashing anew, which moved two owners' shares |

The aim was fewer rules than before. The count is about the same.

An heir's groups could have been listed among the map's places, with no new format. But a leaver that came back would then take them all by its hash, and leave the heir with none.

## Beyond memory

`sim forecast --wander 30 --nodes 12 --owners 8 --merchants 100 --customers 4000 --rate 1000 --hop-micros 2000 --seconds 60 --cache-kib 2048 --disk-kib 262144 --bandwidth 10MB`, seeds 1 and 2. The variants were switches that we did not keep, and met the same spells.

| | Payments' p99 | Mean p99.9 | Groups moved |
|---|---|---:|---:|
| After 3 s, with no budget | 384, 456 | 824 | 137 |
| After 3 s, with the budget | 365, 350 | 423 | 12 |
| **After two minutes,** so nothing moves | 360, 337 | 409 | 0 |

**We were wrong to exempt load as it was measured.** With only lateness held back, the 64 real nodes had a p99 of 7 s, where the build before had 1.2. Owners went from 16 to 25, 39 and 61, each time for being 61 to 63% busy, on machines that were 40% idle.
Load goes by the clock, so stalls and the warming of caches counted as load, and each wave called for the next. Until the second wave the p99 was about 440 ms, beside 354 for a probe that does no work. Hence the third rule above, which only a planner's case has tried. Taking stalls out of the load itself [made it worse](month-end-beside-a-probe.md#sixteen-owners-have-no-room-for-stalls): the owners really were too few.

## In memory

`--wander 30 --nodes 48 --owners 16 --merchants 1000 --rate 10500 --only-payments --hop-micros 2000 --seconds 100`, seeds 1 to 3. Logs are thinner than with the whole mix, so all figures are higher.

| | Payments' p99 | Mean p99.9 | Groups moved |
|---|---|---:|---:|
| Nobody is struck off | 351, 328, 370 | 436 | 1 |
| **As it is** | 328, 298, 372 | 523 | 2,069 |
| No doubled limit after a strike | 325, 291, 376 | 527 | 2,036 |
| A steady spare always takes the place | 329, 314, 372 | 531 | 2,118 |
| That, with hashing anew | 332, 333, 383 | 565 | 2,891 |
| With an heir, no doubled limit, a stricter standard, and the sequencer moved after 10 s and not 60 | 323, 314, 346 | 570 | 3,109 |
| Only nodes that neither own nor decide stall (two seeds) | 243, 240 | 281 | 0 |

On 24 nodes and 8 owners, over four seeds whose spells differed, the mean p99 was 315 ms before these changes and 300 after, with 1,044 and 687 moves. Moving the sequencer sooner gave 301. Noticing after two late seconds and not three gave 310, and twice the moves.

**No threshold gains more than the seeds differ, so none was changed.** The sequencer already goes to the steadiest node, and the busiest groups already leave first. The worst seconds, of 400 to 700 ms, are those in which a stalling owner hands groups over.
And the clients' own nodes alone leave under 10 ms to the goal of 250. So what is left to gain lies in shorter handovers and fewer hops.

## What it costs, and what is left

- A machine that stays bad keeps data beyond memory for two minutes. Once the budget is spent, the next keeps it for up to ten.
- Such a cluster gets owners for a rise in load 7 s later, and runs busier.
- The budget is in the writer's memory, so a new writer begins with a whole one.
- All groups have one price, though the busiest is by far the dearest.
- `nodes_agree_again_after_a_mishap_of_the_map` passed 260 more seeds, so its one failure is still untraced. It takes the cluster for settled once no spare has a database, which can be before a new owner has had its share.
