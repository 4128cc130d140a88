# `export` and `verify` read a killed backup half installed

Kind: bug. Area: history. Status: fixed.

**How it showed.** A run was killed after its commit, when it had installed a payer and not its payee. `export` gave the one from the new
backup and the other from the old. `verify` passed although the payee's staged manifest was damaged, and no node could start.

**Cause.** A node finishes the installation before it serves. The tools read only installed manifests, and passed staged ones unread.

**Fix.** They install a committed database in their own memory before they recover it, with the code that a node runs. `verify` checks
every staged manifest, and a resumed run checks one before it uses it again, which costs a GET. `export` now says so if the first backup
has not finished.

**Test.** `a_backup_that_is_killed_after_its_commit_is_exported_and_verified_as_a_node_would_serve_it`, in `operations`.
