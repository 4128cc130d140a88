# A second reading of the fixes for lost objects and erasure that came with format 11

Kind: check. Area: testing. Status: done.

Someone who wrote none of them read the fixes for [halved payments](bug-a-lost-object-still-halved-a-payment.md), [damaged batches](bug-a-damaged-batch-stopped-every-database.md),
[erased bytes](bug-erased-bytes-came-back.md) and [a backup's losses](bug-a-backup-missed-its-own-losses.md), and tried to break them.

| Tried | Found |
|---|---|
| 64,000 random transactions of long values beside plain SQLite, with savepoints, failing statements, long keys, free lists of several trunks and four sizes of cache | Every row agreed, and every integrity check passed |
| Each batch but the last of either voter damaged, the payment decided or not, one node dead or both, and the batch restored 20 minutes later | Nothing. Half of it is now `a_damaged_batch_of_prepares_halves_no_payment_once_it_is_restored` |
| A voter paused within its hourly sweep for up to 6 s, and woken, while only its log held the rows | Nothing |
| Three real nodes of format 10 killed among payments, and started as format 11 | No payment lost or halved. The old `node` and `verify` then refuse the bucket |
| `export` of a running cluster that it cannot dial | [It logged that a sound term was corrupt](bug-tools-mistake-a-running-cluster.md) |

The repeated expiry, `collect_again` and the backup's copies were only read. The first confirms before it deletes, as it did, and the second deletes only under a final point that names nothing.

| Changed test | As strict as before? |
|---|---|
| A mistake may have a test and no story | Yes for every earlier mistake, since each keeps its story. For the new ones any panic in the test's file counts, even in its set-up, provided that the test passes without the mistake |
| `receipt-is-forgotten` has a second edit | The story and the harm are the same. But two rules now prevent that harm, so no mistake shows the loss of the first alone |
| Two edits in `wal.toml` | Yes. They quote `Ok(..)`, and do what they did |
| `restore` in the backups' stories | Yes. It gives the same results, and also kills its node after an error |
| `pay_across_nodes` in two parts | Yes. The steps and the payment are the same |
| The late decision | Stricter. Any wrong total fails, where two did. It also pauses the sequencer, needs the loss named at least once, and restores it |
| The late upload | Stricter. The old case has the same 300 s, and it adds manifests, restarts and a second landing |
