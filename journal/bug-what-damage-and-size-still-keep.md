# Cases that the fixes for damage and erasure left

Kind: bug. Area: storage. Status: open.

| What happens | What was tried, or could be | Test |
|---|---|---|
| A backup that is still running when nodes start on its target, and is then killed, leaves staged manifests there | One that lives to find out deletes them. Nodes could look under `backup/` when they look for late log objects | `known_bug_a_backup_that_nodes_overtake_leaves_its_staged_manifests` |
| [A pack with a damaged table stays](bug-a-damaged-pack-was-never-deleted.md), with erased rows, while a manifest of its group is damaged too | Nothing that can be read says which bytes that database needs. The members that the others' manifests name could be zeroed, but an erased database's manifests are gone | `known_bug_a_pack_with_a_damaged_table_stays_beside_a_damaged_manifest` |
| [Above 96 GiB, an index's interior pages keep copies of deleted keys](bug-a-damaged-neighbour-kept-erased-rows.md) | Each kind of page has its own bound now, which cured the leaves. A purge could walk each tree from its root, and so know these pages for certain | `known_bug_an_interior_page_of_a_large_files_index_keeps_its_gap` |

They are from independent tests, run by a model.

Two more of a backup's are fixed. A damaged earlier record kept `verify` failing, and each run that is not `--shallow` now puts it back from its twin, for two GETs a record. A damaged `cluster/key` in the target stopped every run, and is now replaced.
The test is `a_backup_mends_its_targets_key_and_earlier_records`.
