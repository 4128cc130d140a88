# Where a transaction's CPU goes, and what did not save any

Kind: decision. Area: speed. Status: current.

## The problem

At 60,000 tx/s a transaction took 253-273 µs of node CPU, and we wanted 250. Yet its SQL takes 12 µs (a read) to 37 µs (an invoice) in
`cargo run --release -p sql --example transactions -- 20000 20`. All figures here are measured, on a Xeon virtual machine.

## Measuring on a noisy machine

The same build cost 269 µs in one run and 324 µs a minute later. So we ran the variants **at the same time on the same cores**, which shares the
noise. Each is one run, and we take less than 3% as nothing:

```sh
taskset -c 0-21 bucketbound bench --nodes 3 --merchants 12000 --seed 5 --node-flags=--threads=2 --rate 20000 --duration 12s --warm-up 4s
```

With `--mix`, a read cost 129 µs, a write 198 and a payment 480. No function has 6% of the profile. A load that misses the core's own cache takes
150-300 ns here with huge pages and 260-600 without, and whatever a transaction touches has gone cold during its 80 ms wait.
The cost also falls as a thread gets busier: 314 µs at 1,750 transactions a second per thread, 218 at 3,500, and 183 at saturation.

## What we tried

| Idea | Without | With | |
|---|---:|---:|---|
| One thread a node, at the same load per thread: is it contention? | 218 | 225 | Separate runs. No, so we did not build a thread per core |
| Pin each thread to a core | 219 | 217 | |
| Huge pages for the code | 222 | 220 | |
| Prefetch a task's whole state before polling it | 216 | 217 | |
| glibc's allocator; the same with huge pages | 219 | 266; 253 | We hoped that reusing the newest free block would keep it warm |
| jemalloc; the same with huge pages | 214 | 223; 210 | |
| Fat LTO, one codegen unit | 223 | 210 | Builds in 8 minutes, not 3 |
| **Thin LTO, one unit for the hot crates** | 159 | 154 | A minute more. Both baselines had frame pointers, which flatters LTO |
| Sleep 1 ms before parking a thread, to gather work | 222 | 200 | Adds 12 ms to the p99, and a thread at the ceiling never parks. It would meet the bar and help nobody |
| **Do not plan `LIMIT ?` again on every run** | 217 | 213 | SQLite did, unasked. It was 1.8% of the profile |
| **Scan with the thread's buffers**, not the session's | 221 | 216 | |
| **That, and let first locks, votes and verdicts share a write** | 220 | 211 | Adds 3-5 ms to the p99. See [gathering](gathering-peer-writes.md) |
| Give freed memory back after a minute, not a second | 157, 175 | 151, 163 | Nodes then [exceed their memory](memory-budget.md). Dropped |
| The last four together | 175, 177 | 156, 159 | So the three of them that we kept save about 6% |

The first fix broke partial indexes, which SQLite matches by looking at bound values. A test caught it, and
[the planner](planning-without-statistics.md) now deals with those.

On a quiet 32-core EPYC, alternately, `bench --nodes 8 --rate 60000,100000,120000,140000 --duration 25s --warm-up 3s --patience 2s` cost
269, 262 and 260 µs at 60,000 for `b3149c8`, and 241, 236 and 241 for `c4507b8`, which has those four and no LTO. Dropping the fourth left no margin, so
we took thin LTO after all. [runs-on-one-machine.md](runs-on-one-machine.md) has the result.

## What is left

About a fifth is the kernel's TCP, a third SQLite and pages, an eighth the allocator, and the rest is spread thin. We saw nothing else worth more than 2%.
The throughput that holds the p99 gained far more from [removing stalls](stalls.md), which we should have looked for first.
