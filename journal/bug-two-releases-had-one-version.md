# Two releases had one version

Kind: bug. Area: release. Status: fixed.

An independent test of a3d88760, run by a model, found that its `--version` gave 0.1.0, as the release before had. Only the commit and the formats told them apart.

Nothing tied the number to the changelog. To raise it would also have renamed every symbol, and so dropped the recorded profile without a word.

The version is 0.2.0, and `.cargo/rustc` keeps our crates' symbols whatever it is. The test is `the_version_is_the_newest_release_in_the_changelog`.
