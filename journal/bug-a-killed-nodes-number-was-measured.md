# The check of memory measured whatever had a killed node's process id

Kind: bug. Area: testing. Status: fixed.

**How it showed.** `a_tenants_upload_fills_the_link_for_a_whole_scene` once reported a node with 1,403 MiB resident, of 1,024 allowed. Compilers and sweeps of the simulator were running beside it.

**The cause, which we infer.** The check kills a node, and went on reading `/proc` for it. The machine has 32,768 ids for processes and threads, and the simulator starts a thread for each seed, so ids soon come round again.
That fits the report: the memory was still growing at the last look, and none of it showed as missing from a node's ledger, which only a living node can give.

**What we ruled out.** Six more runs with that seed peaked at 405 to 443 MiB. We first suspected the newest rewrites of queries, but none of 1,260 hostile statements took a node with `--memory 512MiB` over 520.

**The fix.** A process that has ended is not measured. Living nodes are held to the same limit as before.
`bench` keeps the ids for its gauge of processor time in the same way, so its figure after a kill can be too high on a crowded machine.
