# `import` lost a partition that was in another schema

Kind: bug. Area: operations. Status: fixed.

An independent test of a3d88760, run by a model, found that `import --schemas` exited with 0, and a partitioned table had half its rows.

Ties between schemas were sought only among normal dependencies, which a partition's is not. The comparison summed the tables that had been listed, so it could not notice one that had not.

A partition, parent or heir in another schema is now refused. Each side also counts every partitioned table through its parent, which reads its rows once more.

The test is `nothing_that_needs_another_schema_is_taken_without_it`.
