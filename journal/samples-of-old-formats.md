# Samples of old formats, made by the builds that wrote them

Kind: decision. Area: release. Status: current.

**Problem.** We promise that buckets in formats 9, 10 and 11 open whole, and the format was about to change a great deal. No test started a cluster on a bucket that an earlier build had written.

**Options.**

| | Cost | Why not |
|---|---|---|
| Build each old commit in the tests | A dev build of `a89d946d` took 4 minutes on a busy machine | Too slow, and it needs the repository's history. Not tried further |
| Keep the local bucket's own folder | Not tried | The tests would then freeze the local bucket's file format too |
| **Keep the objects, by key, in a tar file** | 555 to 573 KB and 512 to 626 files for each format. All six tests take 19 s | Chosen |

`crates/bucketbound/tests/formats/make_sample` takes three nodes through snapshots, copies, drops, handovers, a backup and a takeover, and kills them all while payments are in flight.
It records what that build answers at four past moments and in the present. The tests expect the same answers, and have their own for roles, constraints and new writes.

- **The samples are already old.** Their cluster ran with its clock set back seven years, and a retention of 100. So anything that breaks on an old bucket breaks today, and not years from now.
- **A payment that was in flight may go either way,** so the tests require only that it is in both databases or neither, in both if it was acknowledged, and the same after a restart.
- **The present is recorded after the objects were saved.** Asking first would have given each database of the dead node a new owner, and left nothing that only a sealed log holds.

**What we got wrong.** The script's own check of a sample found no pins. Pins are empty objects, and it had taken every short object for a seal. It also asked for witnesses, which format 9 does not have.

**The tests can fail.** We removed the retention records from one sample, the roles' database from another, and the logs, decisions and one copy from the third. Five of the six tests failed.
The sixth opened a backup without its retention records, and still found the right retention.
