# A verdict that its coordinator has in hand is not forced

Kind: decision. Area: committing. Status: replaced.

## The problem

With [waves of aborts](waves-of-aborts.md) cured, we went back to 200 nodes at 90,000 tx/s, killed ten, and killed ten more 15 s later. The cluster fell to 4,000 tx/s and
**stayed down**: a minute after the load had ended, the audit still could not read some databases. Most machines' cores were saturated, healthy nodes were fenced for late heartbeats,
and the logs showed some 3,000 verdicts forced every second, "its record is overdue", to the end.

Our reading, from those logs and the code. When one record is late, nearly every payment soon waits behind it, so after 840 ms every node finds its own overdue. Each then
walked all the undecided records behind them, and began another walk every 50 ms. The walks starved the bucket client, so none ended, and more kept coming. Waves of aborts
may have hidden this, by emptying the chains. The earlier ceiling of large clusters may have the same root: beyond 32 nodes a chain of verdicts [advanced by one message a link](chains-of-verdicts.md).

## Options

1. **Walk one step at a time,** asking coordinators for the rest (reasoned). Each node still ends up watching every transaction in doubt.
2. **Do not force what is merely waiting.** A transaction is *in hand* once its coordinator has written its record. Before forcing, a node asks, and if so waits again. Only those who
   wait directly on a missing record go to the bucket. Built, with a limit of four walks at once.
3. **Keep chains short.** In a large cluster, coordinators send what their records list to one *teller*, which decides whole chains and tells them back: two messages whatever the length.
   It concludes only commits, by the coordinators' own rule, so losing it costs only time. Built.

## Measured

Simulated, on ten nodes or three, where each rule can be switched off alone. The stories print these figures only when they miss their bars, so we added a log line, and they are from before the fixes below:

| `cargo run -p sim -- --story ...` | With it | Without |
|---|---|---|
| `few_go_to_the_bucket_for_a_stall`: records read, 20 seeds | 4-18 | 254-1,250 (`--broken nothing-in-hand`) |
| `a_long_chain_is_decided_at_once`: median ms to decide 22 links, 1,029 seeds | 113 | 266 (`--broken no-teller`) |

On 200 nodes, ten to a machine, with three bucket servers and three generators, at 90,000 tx/s with the two kills. The commands are those of [runs-on-separate-machines.md](runs-on-separate-machines.md#running-it-yourself), with `--duration 45s --patience 10s`.
`ebbe8f4` has a switch, `OFF=hand,walks,teller`. **One run each, in this order, and hosts withheld up to half of some machines' time,** so only the last column says much.

| Build | Committed | Worst p99 (ms) | Given up | Forced as overdue |
|---|---:|---:|---:|---:|
| Before (`875ec2f`), 50 s | 23,157 | About 15,000 | 3,353,992 | 404,166 |
| All three | 90,147 | 4,149 | 103 | 8 |
| All three off | 85,803 | 9,388 | 3,051 | 4,745 |
| Only the teller off | 87,764 | 10,002 | 20,148 | 258 |

So the collapse does not come every time: with everything off it did not recur. With them on, a [different one](#what-this-did-not-cure) came. A ladder of rates with and without the teller
showed no difference beyond that noise, and so its gain is shown only in the simulator.

## What a second reader found

Both came of trusting a coordinator, both are fixed, and each has a story.

- **A coordinator that had lost the bucket went on vouching,** because its idle log did not look late. A healthy database stalled for 15 s. Now it answers only after a log write of its own.
- **After a stall of over 5 s, a chain was decided at one link a second,** for up to 48 s. Clients and questions had timed out, so nobody passed verdicts on, and each link was in hand until the one before it had been forced.
  Now a verdict is told however late, and asked for until it comes.

Left as it is: a coordinator whose clock runs at a tenth of the rate can hold others for about 4 s.

## What this did not cure

Successors could still storm a weak bucket, and [one run](runs-on-separate-machines.md#the-run-that-collapsed) never recovered. [recovering-on-a-weak-bucket.md](recovering-on-a-weak-bucket.md) has that.
It also replaced the limit of four walks, and put an end to how long a transaction may be in hand.
