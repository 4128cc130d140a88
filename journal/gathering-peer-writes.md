# Whole transactions wait up to 3 ms to share a write to a peer

Kind: decision. Area: speed. Status: current.

## The problem

On a quiet machine a transaction cost 280-291 µs of node CPU at 60,000 tx/s and 200 µs at 120,000
(measured: see [first-version.md](first-version.md)). Work that gets cheaper under load is waking
threads. The profile was otherwise flat: 24% kernel, 12% SQLite, 11% the allocator waiting for cold
memory, 6% the page store, 4% the scanner, 1% encryption. Seven transactions in eight are forwarded.

## Options

1. **Forward whole connections** to their database's owner, and save the hop. A pooled connection reaches
   another database with every transaction, so there is no owner to send it to. Not built.
2. **Run a call in the task that read it**, and save a wake-up. With two nodes there is one link, and
   so one thread for all forwarded work. Not built.
3. **Gather frames.** A whole transaction is about to wait for a 10 ms batch window anyway. On a link
   that was written to within the present 3 ms beat, it waits for the next. Whatever a held lock or a thinking
   client waits for goes at once, and takes the others along. Chosen.

## Measured

`perf stat -e syscalls:sys_enter_writev` on the nodes of
`bucketbound bench --nodes 4 --merchants 10000 --rate 20000`, two runs each: 1.45 and 1.54 writes to
peers per transaction before, 0.56 and 0.44 after. That machine was too busy to show a change in CPU
(149 and 179 µs before, 158 and 153 after), and the change was never timed by itself on a quiet one.
[runs-on-one-machine.md](runs-on-one-machine.md) compares the whole of this version with the first.

## Payments too

At first all of a payment's messages were urgent, and a payment cost 480 µs against a write's 198. But no lock is held while its first lock is asked for,
or while its votes travel. Its verdict can wait too, in a cluster small enough that [all hear what each record lists](chains-of-verdicts.md). That
leaves two urgent messages of six. It saved about 2% of all CPU, which is near [our noise](cpu-per-transaction.md), for 3-5 ms of p99.
We kept it because near the ceiling CPU is scarce and the p99 has 60 ms to spare. A quiet link adds no delay.

## Replies come in crowds anyway

A reply, a vote, a proposal and a decision are all released by a log write, a hundred at a time, so the beat only delayed them. Now only the call that begins
a transaction waits for it. The writer of a link lets the other ready tasks run first, and so still sends a crowd in one write. That deleted the rules for replies and notices.

We switched the variants in one running cluster, between stages of 5 s, on a 32-core EPYC without LTO: `bench --nodes 8 --rate 60000,60000,...`, and `--interactive --rate 10000,...`.
Its host was busy, so only the later stages at 60,000 are given. Measured:

| | Payments' p50 / p99 at 60,000 (ms) | Node CPU (µs) | Interactive payments' p50 / p99 | Their CPU (µs) |
|---|---|---|---|---|
| All wait for the beat, but for locks | 132 / 175, 133 / 173 | 286, 283 | 248 / 316, 253 / 322 | 1,122, 1,145 |
| Replies wait for the crowd, and locks for nothing | 130 / 172 | 293 | 249 / 320, 248 / 317 | 1,134, 1,109 |
| **Everything waits for the crowd** | 132 / 174 | 293 | 243 / 314, 242 / 311 | 1,066, 1,066 |
| The second, with a beat of 6 ms | 132 / 176, 136 / 179 | 273, 290 | | |

We expected 6 ms off every payment. At month-end the difference is within the noise, and so it was at 105,000 tx/s. We kept the third for being the least code, and for the interactive mix.
