# Cases that the fixes for damage and erasure left

Kind: bug. Area: storage. Status: open.

| What happens | What was tried, or could be | Test |
|---|---|---|
| [A pack with a damaged table stays](bug-a-damaged-pack-was-never-deleted.md), with erased rows, while a manifest of its group is damaged too | Nothing that can be read says which bytes that database needs. The members that the others' manifests name could be zeroed, but an erased database's manifests are gone | `known_bug_a_pack_with_a_damaged_table_stays_beside_a_damaged_manifest` |
| [Above 96 GiB, an index's interior pages keep copies of deleted keys](bug-a-damaged-neighbour-kept-erased-rows.md) | Each kind of page has its own bound now, which cured the leaves. A purge could walk each tree from its root, and so know these pages for certain | `known_bug_an_interior_page_of_a_large_files_index_keeps_its_gap` |

They are from independent tests, run by a model.
