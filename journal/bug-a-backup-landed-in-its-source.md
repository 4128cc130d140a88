# A backup landed in its source's bucket

Kind: bug. Area: history. Status: fixed.

**How it showed.** With `AWS_VIRTUAL_HOSTED_STYLE_REQUEST` and an endpoint, the endpoint is one bucket's, and the name in `s3://` was sent nowhere. The target inherited both, so `backup --to s3://vault/nightly` wrote `nightly/` into the source's bucket and exited with 0. `verify` of the vault passed too.

**Fix.** That cause is closed in the client, for every command: such an endpoint must begin with the bucket's name, or end with it. But any alias or proxy can do the same, so `backup` also looks, and writes nothing until it has.

| Option | Verdict |
|---|---|
| Store a marker through the target, and look for it through the source | Exact, but it writes into what may be the source |
| Read the source's `cluster/key` through the target's bucket | It only reads, and costs one GET. But a replica or a copy of the source in the vault has the same key |
| The same, and if the keys are equal, see whether a heartbeat that has just been written shows there too | Chosen. A replica that keeps up within two listings is refused as well, and nobody could tell that from the source |

Another prefix under the same name and endpoint stays allowed, since nobody is misled. A prefix inside the source, or around it, is refused: deleting either place would take the other. The probe of the target used to come before the check that it holds no cluster, and so wrote into a wrong place. It now comes after.

**Left.** If the target's keys may not read the source's prefix, this check cannot look. [Others](bug-narrow-keys-hid-that-a-backup-was-in-its-source.md) then do.

**Test.** `a_target_that_is_the_source_by_any_name_is_refused_before_anything_is_written`.
