# The mistakes live in a patched copy, not in the code that ships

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
