# Bad luck is not congestion

Kind: decision. Area: bucket. Status: current.

## The problem

The long storm failed in about three seeds of 50,000: a client waited 20 s. No answer was wrong. In each, the bucket lost, delayed or refused a large share of requests at random.
We had [tried seven cures](two-windows.md#votes-on-a-bucket-that-fails-one-request-in-three) on the failing seeds, and each only moved the failure to another seed.

Two things made it tractable. We logged every request that took over half a second, with its time in our queue and the times of its repeats. And we stopped counting failures, which
were too rare to compare: a throw-away build made every storm long and its weather the worst, and counted the seeds in which a client waited 6 or 10 s with no node at fault.

The log showed at once that **a lost request was seldom hedged.** It waited for 1 to 5 s, to be declared lost, and a takeover is ten requests in a row. Each rule that held it back had
been written for an overloaded bucket, and took bad luck for overload:

| Rule | Why it was wrong | Now |
|---|---|---|
| No hedges under a rate limit | Two stray 503s set a limit | A hedge passes the limit like any attempt, so it adds nothing to the rate |
| No hedges on the slow path | One lost request moves its prefix there, where the usual wait is that of other stragglers | Each path hedges while its own windows have room |
| Repeats may add a fifth | A bucket that loses a quarter needs more | A repeat that wins is refunded. In a queue the first attempt wins, so there the budget still binds |
| The rate limit follows the answers | An attempt that was lost, or got a 500, lowered it as a 503 does. It fell to 8 a second | Only a 503 counts against it |
| A quick failure is a refused connection | So was a quick 500, and with lost attempts holding every connection, nothing was sent for a second | The store says whether there was a response |

Two special cases went, and the refund came.

## Figures

All are measured in the simulator. Each cell counts seeds in which a client waited for 6 s, for 10 s, and for the 20 s that fail a run. The last includes runs with faults.

| 2,000 seeds of the worst weather | `storm` | `storm_of_large_transactions` |
|---|---:|---:|
| Hedges under a limit and on the slow path | 34, 3, 0 | 84, 15, 2 |
| And only a 503 counts | 18, 2, 0 | 66, 8, 2 |
| And the refund | 11, 2, 0 | 49, 4, 2 |
| And a wider margin, bursts of half a second, and a third attempt for every class | 20, 3, 0 | 41, 5, 0 |
| The same, without the longer vote deadline while requests fail | 14, 1, 0 | 67, 17, 2 |
| The third row, as committed | 14, 2, 1 | 63, 4, 1 |
| **And a 500 is no refused connection** | **11, 1, 1** | **23, 4, 0** |
| The same, without the longer vote deadline | 6, 0, 0 | 49, 10, 1 |

The first row's change, on 1,500 seeds and by a counter that also took in waits after a fault, went from 110, 35, 2 to 70, 17, 0 and from 205, 73, 5 to 123, 32, 2.
Differences of a few seeds are noise. `cargo test -p bucket lost_requests` shows the effect on one node: with 5% lost and 10% refused, p97 was 1.09 s, and is now under 0.5.

The committed code differs from the third row in two ways, because the scheduler's tests refused them. Leaving stragglers out of the slow path's mean made healthy keys
take 10 s in place of 6 beside a slow sixth. Counting an attempt as accepted when it was sent had over a quarter of requests refused. We did not keep the fourth row, which gained too little for three more changes.

## A judge that thought itself ill

One remaining seed showed a second cause. When half of a small cluster vanishes, a healthy node's links look slow, so it reports a stall, and it would not judge others until the dead
nodes' leases had expired. Slow links now keep a node only from judging links. `an_owner_is_slow_while_two_nodes_vanish` failed in 100 seeds of 100 before, and in none after.

## What we got wrong

We blamed the vote deadline, since "a vote is missing" filled the logs, and then the rate limit alone. The first was a symptom, and the second a quarter of the cause. We had hoped to take out the longer
deadline again, and both rows without it say that it still earns its place.

## Left

About one seed in 4,000 of the worst weather still fails, where that weather is one long storm in three. Those that we read are of two kinds. In one, over half of all attempts go wrong while every write
is uploaded outside the log. In the other, a second fault overlaps the first, and ends after the client has waited 20 s: the check allows 30 s for two faults, but only while both last. We left the check as it is.
