# Cases that the fixes for damage and erasure left

Kind: bug. Area: storage. Status: open.

| What happens | What was tried, or could be | Test |
|---|---|---|
| A dropped database's manifest is lost, and its node dies before the next snapshot. The name gives XX001 until the manifest is put back | [Two attempts](bug-a-recreated-database-was-lost-after-damage.md) were taken out. A snapshot before every drop is acknowledged is left to try | `known_bug_a_new_database_needs_a_manifest_that_is_lost_after_the_drop` |
| A running node keeps a segment whole, with erased rows, while one database in it can have no snapshot | Not tried. The compactor could read back the chunks that are needed, as trimming does | `known_bug_a_living_nodes_segment_keeps_erased_rows_beside_a_database_with_no_snapshot` |
| A backup that is still running when nodes start on its target leaves staged manifests there | Not tried. Nodes could look under `backup/` when they look for late log objects | `known_bug_a_backup_that_nodes_overtake_leaves_its_staged_manifests` |
| No backup mends an earlier record, so `verify` keeps failing | Not tried. To delete one would free its number for a sleeping run, but its copy could overwrite it | `known_bug_no_backup_mends_an_earlier_record` |
| [A pack with a damaged table stays](bug-a-damaged-pack-was-never-deleted.md), with erased rows, while a manifest of its group is damaged too | Nothing that can be read says which bytes that database needs. The members that the others' manifests name could be zeroed, but an erased database's manifests are gone | `known_bug_a_pack_with_a_damaged_table_stays_beside_a_damaged_manifest` |
| [Above 96 GiB, an index's interior pages keep copies of deleted keys](bug-a-damaged-neighbour-kept-erased-rows.md) | Each kind of page has its own bound now, which cured the leaves. A purge could walk each tree from its root, and so know these pages for certain | `known_bug_an_interior_page_of_a_large_files_index_keeps_its_gap` |

They are from independent tests, run by a model.
