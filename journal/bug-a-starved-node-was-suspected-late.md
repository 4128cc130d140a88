# A starved node was suspected a turn or two late

Kind: bug. Area: failover. Status: fixed.

**Found by** the simulator. With one node of eight running for 20 ms in every 200, others waited over their 1 s in 2 seeds of 16, and up to 1.13 s.

**Cause.** Only the node itself knows that it is starved, and it runs five times a second. Three things could each cost it a turn. Its average lateness rises with each timer, and few fire.
It counted from when its first late timer was due. And it repeats a complaint only after 200 ms, which is just its period. The payments that are then aborted need a third of a second to run again.

**Fix.** Half a second without a prompt timer is limping, whatever the average says. That counts from the last prompt one, and is told at once.
The verdict now comes after about 0.6 s. In 40 seeds the others waited 0.52 s at the median, and 0.95 s at most.

That is little slack. We did not suspect it a turn sooner, since two late timers in a row are common on a busy host, and a suspect's clients are refused.

**A second fault** showed in `an_owner_limps`, in 3 seeds of 360. A few lucky timers ended the complaint, and the observers began their 8 s again. To keep it up for a second longer left 1 seed in 600.
Instead, a node whose average is high looks again sooner after a prompt timer.

**Tests.** `a_starved_owner_is_soon_sent_no_work`, `an_owner_limps` and `a_limping_node_does_not_fill_the_pool`.
