# A slow node went on sealing a term that was sealed

Kind: bug. Area: failover. Status: fixed.

`no_stall_among_slow_sequencers` failed on seed 198: payments waited 30 s. Its story, `most_nodes_buckets_are_slow`, failed 4 of 400 seeds on cfd180f3.

Two nodes began to seal a stuck sequencer's term. The prompt one finished in 0.3 s. The other's requests took 2.4 s each, and its window had shrunk to four, so its 32 seals took eight round trips and the whole sealing 27 s.
Its one prepare stayed in doubt meanwhile, and held up a database that most payments used. We first suspected the judge, which had changed, but its verdicts were all right.

| Option | |
|---|---|
| Let seals pass the window | That adds to an overload, which is what shrinks the window |
| Have the first sealer tell its peers | A new message to trust, and it does not help across a cut |
| **Look for the term's final copy every 2.5 s, and if it is there, start a second sealing beside the first** | That one only lists and reads. It uses the same code, so no rule of the protocol changes |

None of the 400 seeds fails now. [The second option has since replaced it](reading-while-judging.md#the-changes).
