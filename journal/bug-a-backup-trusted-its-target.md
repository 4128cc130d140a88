# A repeated backup passed, though its target had lost objects

Kind: bug. Area: operations. Status: fixed.

**Found by** an independent test of a3d88760, run by a model. To spare a million idle databases, a run had ceased to look at any that had not changed, in either bucket. It also counted on every object that the last manifest named.
So a damaged target gave exit 0 run after run. The test that would have shown half of this had been changed to pass.

**Fix.** A run begins by checking each database that the target's record names: its manifest, and every byte of every object. One that fails is copied again from nothing, under a new epoch.
What a killed run has left is checked in the same way before it is used. In the source, the run reads the manifest of each unchanged database itself, and asks the owner only if it cannot.
The test has its old case again.

| For the target | Finds | Costs |
|---|---|---|
| A listing | Lost objects | Least |
| The last byte of each object | Those, and short ones | A GET for each. This is `--shallow` |
| Every byte | All damage | A download of the backup. **The default,** since exit 0 must mean that it can be restored |

The check comes before the run takes its moment, so it asks no more of the retention. A database that is damaged only in the source does not stop the run, as it once did: the target has that very version.

**Two more, in the same code.**

- A damaged database stopped the whole run for the sake of its "last good copy", when the target held only the drop of its name. The run now goes by what the manifest holds.
- An independent test of the operator's tools, run by a model, put the source back to an earlier copy of its bucket. The backup kept a database that the source had never had, beside the others' earlier state.
  Such a run is refused. To stage the name as absent would give up the last copy of every database whose directory the source had lost.

**Tests.** `whichever_object_a_backup_loses_it_serves_its_last_moment_or_names_the_object`, which now allows no error after another run, `a_damaged_database_is_left_out_unless_that_would_lose_its_last_good_copy`,
`a_damaged_database_is_left_out_if_the_backup_has_only_the_drop_of_its_name` and `a_backup_refuses_a_source_that_has_gone_back_to_before_one_of_its_databases`.
`a_backup_opens_only_the_databases_that_have_changed` counted all reads of manifests. It now allows the node none, since the command makes its own.
In `backups_are_killed_and_the_last_is_served` the payments were over before a run had checked its target, so `backup-of-many-moments` went uncaught. They now last as long as the runs, which may live for 6 s and not 4.
