# Cases that the fixes for damage and erasure left

Kind: bug. Area: storage. Status: open.

| What happens | What was tried, or could be | Test |
|---|---|---|
| An open database's manifest is lost. It is dropped and made again, and its node dies before the next snapshot. The new database gives XX001 until the manifest is put back | [Beginning recovery at the drop](bug-a-recreated-database-was-lost-after-damage.md) gave up the old one's past. A cure must keep the link to the old snapshot, or publish one at each drop | `known_bug_a_new_database_needs_the_old_ones_manifest_until_its_first_snapshot` |
| [A pack with a damaged table stays](bug-a-damaged-pack-was-never-deleted.md), with erased rows, while a manifest of its group is damaged too | Nothing that can be read says which bytes that database needs. The members that the others' manifests name could be zeroed, but an erased database's manifests are gone | `known_bug_a_pack_with_a_damaged_table_stays_beside_a_damaged_manifest` |
| [Above 96 GiB, an index's interior pages keep copies of deleted keys](bug-a-damaged-neighbour-kept-erased-rows.md) | Each kind of page has its own bound now, which cured the leaves. A purge could walk each tree from its root, and so know these pages for certain | `known_bug_an_interior_page_of_a_large_files_index_keeps_its_gap` |

The first was found by `storm_of_lives`. The others are from independent tests, run by a model.
