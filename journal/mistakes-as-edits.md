# The mistakes live in a patched copy, not in the code that ships

Kind: decision. Area: testing. Status: current.

## The problem

The 57 [deliberate mistakes](testing-the-tests.md) were written inline, as `if broken("name")`. A release build dropped them, but a
reader could not. They sat on exactly the lines that matter most, so the commit rule read
`listed.contains(txn) || (expired.contains(txn) && !broken("list-expired"))`. Some had bent the code around them: `collect` took a
parameter that only a mistake passed, and `Proven`, whose point is that only a proof can build one, had a public `forged`.

## The options

Only the last was built. The others fail on their face, so their costs are reckoned and not measured.

| Option | Why not |
|---|---|
| Keep them inline behind `#[cfg]` or a macro | The reader still has to step over each one |
| A mutation tester, such as `cargo-mutants` | It flips operators. Our mistakes are wrong designs, such as confirming before listing, and twelve of them take edits in several places or crates |
| One patch file and one build for each mistake | 57 builds of the core. And a line-based patch goes stale whenever a neighbouring line changes or a file moves |
| **Edits behind a runtime switch, all in one copy** | Chosen: one extra build |

## The design

Each mistake is an entry in `crates/sim/mistakes/*.toml`. An edit quotes code and marks what to insert, as `git diff --word-diff` does:
`*key != the_seal {+ || BROKEN +}`.

- **Edits only insert,** and all are located in the original text. So two mistakes can guard one expression without knowing of each other.
- **A quotation must occur once in its crate,** leaving aside whitespace, comments and trailing commas. Reformatting and moving files cost nothing.
  Changing the quoted code is an error that names the mistake, which is when somebody should think about it again.
- **The copy shares the build directory** under another version number, so only our own crates are compiled twice.
- **Caught means what it did:** within 500 seeds a client sees the mistake or the cluster stays stuck, a node's own assertion does not count,
  and the same seed passes on the real code. That seed must now also pass on the patched code with every switch off, or an edit that
  forgot its guard would "catch" all the others.

Three tests in `pages/tests/damage.rs` used to switch a mistake on themselves. Now the mistake names the test, which must pass without it
and fail by its own assertion with it.

## What it costs

All 57 were still caught, with no change to any story (`cargo test --workspace --test simulation every_deliberate`).
A rename in the core can now break a file that the compiler does not see, so `./test quick` runs `cargo run -p mistakes -- check`.
That shows only that each edit applies and compiles. Whether it still drops its rule is shown by `catch`, which takes minutes for all.

## Stories go stale

Once, five of 88 mistakes were caught by none of their 500 seeds, and ten more by one seed in twenty or fewer. No rule had become redundant.
A story that goes astray passes, so each change that made a node quicker to give up, or to read ahead, had quietly taken some story past its race.
`catch` stops at the first seed, and so shows nothing until the last one is gone. `cargo run -p mistakes -- run NAME --seeds 0..60` shows the share.
The shares below are measured. Most of the reasons come from reading the code, and their only test is that the cure worked.

| Mistake | Why its story missed | Caught before | After |
|---|---|---|---|
| `second-run-may-fail`, `second-run-may-succeed`, `vote-skips-aborted` | The abort came from a deadline, and by then the second payment had given the same node up. It now comes from a reset connection to a third node | 0 of 500 | 40, 39 and 58 of 60 |
| `missing-is-end`, `one-point-first` | The deposed node found its seal before it had collected, and its successor read the dead log ahead | 0 and 1 of about 500 | 8 of 20, 29 of 30 |
| `snapshot-leaves-out-undecided` | It relied on the plain storm | 0 of 500 | 24 of 30 |
| `no-last-listing` | A node that reaches no peer no longer seals a term | 1 of 276 | 9 of 40 |
| `read-past-gap` | The workload seldom answers from the tip without writing | 1 of 282 | 30 of 30 |
| `no-log-window` | The reads filled one window and no more | 1 of 200 | 21 of 30 |
| `list-expired` | The participant refused its vote, so nothing was proposed | 1 of 200 | 46 of 300 |
| `judge-once` | A node that has stalled itself no longer judges, and in that story all had | 1 of 300 | 30 of 30 |
| `claim-by-index` | The dead owner had seldom written an index, or a snapshot gave the rival away | 5 of 300 | 60 of 60 |
| `reuse-versions` | Retries took the reused numbers before a snapshot did | 8 of 300 | 23 of 60 |
| `no-second-listing` | A later entry in the log showed that one was missing | 10 of 300 | 60 of 60 |
| `durable-is-listed` | The coordinator gave the payment up before the cut had healed | 15 of 300 | 21 of 60 |
