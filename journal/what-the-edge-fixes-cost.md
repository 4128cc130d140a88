# What the edge fixes cost the month-end run is not yet measured

We set out to compare `a89d946`, from before the fixes, with `238e224`, by three runs of each in turn on 32 cores:

```sh
cargo build --locked --release -p bucketbound
target/release/bucketbound bench --nodes 8 --merchants 40000 --rate 120000 --duration 30s --warm-up 3s --patience 2s
```

**No run took place.** We allowed each build from scratch 600 s, which was too little. That of `a89d946` took 557 s, and that of `238e224` was stopped in its last crate.

These are likely to cost processor time. None has been measured on this run.

- **No worker goes on standby,** which [had saved time below saturation](bug-standby-strands-a-request.md).
- **Panics unwind** in release builds, where they used to abort.
- **The new checks** that came with the fixes.
- **The profile in `.cargo` predates the fixes.** A function that has changed is compiled as if there were no profile, until `./optimize` records one again.
