# Splitting the node into parts

Kind: decision. Area: committing. Status: current.

**Problem.** Everything in `node` was a method of one type, `Life`: 136 methods, and an import cycle of 31 files. Any function could reach any
state, so nobody could tell from a file what it depended on, and each new mechanism was easiest to add as one more method.

| Option | Why not, or what it costs |
|---|---|
| Keep one type, and only sort the files into folders | The cycle stays, and so does the habit |
| One task for each part, with messages between them | Each hand-off wakes a task, and [waking is our largest cost](cpu-per-transaction.md) |
| **Plain structs, each handed the parts that it uses** | One file of wiring, `incarnation.rs`, and a constructor for each part |

We listed which fields and methods each file used, and the parts fell into layers with three exceptions:

- **A coordinator calls its own node,** and the node calls the coordinator. `rpc` now knows only a `Handler` trait, which `dispatch.rs` implements.
- **A snapshot evicts pins,** and a pinned transaction runs statements. The table of pins went below the snapshots, and the steps that use it above.
- **A proof waits for uploads,** and uploads wait on health. That wait moved into `Health`.

The longest cycle was then three files, and `crates/node/tests/tidy.rs` refuses more than four. The split changed no behaviour, and added about 1,000 lines of imports,
fields and constructors. One guard became weaker: only the `pg_cluster` views may give an answer without a proof, and a private type used to enforce that. The type
made `proof.rs` import the views, which closed a cycle through everything, so a lint enforces it now.
