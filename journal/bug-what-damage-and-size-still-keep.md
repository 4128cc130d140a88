# Cases that the fixes for damage and erasure left

Kind: bug. Area: storage. Status: open.

| What happens | What was tried, or could be | Test |
|---|---|---|
| [A pack with a damaged table stays](bug-a-damaged-pack-was-never-deleted.md), with erased rows, while a manifest of its group is damaged too | Nothing that can be read says which bytes that database needs. The members that the others' manifests name could be zeroed, but an erased database's manifests are gone | `known_bug_a_pack_with_a_damaged_table_stays_beside_a_damaged_manifest` |

It is from an independent test, run by a model. [An overtaken backup's leftovers](bug-an-overtaken-backup-left-rows.md) and [the trees of very large databases](bug-a-large-databases-trees-kept-deleted-rows.md) are fixed.

Two objects say whose a pack's bytes are, and both are damaged. None of these was built:

| Option | Why not |
|---|---|
| Delete the pack | That loses a database which its manifest's last version would mend |
| Zero what is known to be garbage | Expired manifests named some of it, so rows would still stay |
| Store the table as a second object | That doubles the requests, to save which packs exist |
| A label before each member, read in turn from the pack's start | It would cure new packs whose damage is in one place. It is what is left to try |

Two more of a backup's are fixed. A damaged earlier record kept `verify` failing, and each run that is not `--shallow` now puts it back from its twin, for two GETs a record. A damaged `cluster/key` in the target stopped every run, and is now replaced.
The test is `a_backup_mends_its_targets_key_and_earlier_records`.
