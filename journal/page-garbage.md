# Collecting pages, and testing that it is safe

Kind: decision. Area: storage. Status: current.

## Decisions

- **Garbage is known, not listed.** Each object counts its live pages, and an archive remembers what each
  snapshot dropped and which snapshots needed it. A pinned reader keeps exactly its own objects, however
  many snapshots follow.
- **Orphans are listed rarely**: at an owner's first snapshot (unless the database fits in its manifest),
  its 16th, every 256th, and after a DROP. One sweep is not enough, since a deposed owner can upload at any
  later time. A LIST is billed as a PUT, so two on every snapshot would triple a small database's bill.
- **Collection waits for a snapshot that this archive published**, which is stricter than one of the same
  epoch. An idle shard can be evicted and opened again in one epoch while a manifest from before is still in
  flight. That manifest would be the newest, and a sweep would already have taken its objects.
- **An abandoned manifest's name is tried again**, not skipped, for the same reason: it then either loses the
  create or is outranked at once.
- **An object that cannot be read is left out of compaction** rather than failing the snapshot. Otherwise one
  damaged page would stop the node's log from being collected.
- **The disk cache is one file of checksummed slots**, each naming its object's random nonce. Stale, torn and
  foreign slots all fail the same check. A cache library with its own tasks was not tried,
  since node code must also run in the simulator.

## Evidence

`tests/oracle.rs` lives random lives of a shard beside plain SQLite: forks, rewinds, drops, abandoned
uploads, deposed owners still publishing, collection under pinned readers, and caches down to zero bytes.

    PAGES_SEEDS=0..1000 cargo test -p pages --test oracle

It passed the first time, which proves little, so nine mistakes were put into the code by hand. The oracle
and the tests of connections and damage caught six. The other three:

| Mistake | Why it survived | Caught by |
|---|---|---|
| Compaction keeps pages that have just changed | The live count disagrees, so the object is skipped and every answer stays right | The existing test that bucket bytes stay bounded |
| Pages that SQLite skips are not zeroed | No random life left such a hole | A new test |
| An outranked manifest is forgotten | The next sweep finds it | A new test that allows no sweep |

One test was wrong as first written. Its deposed owner had no cache, so once the successor had collected it got
"missing object", as it should, and never made the late upload that the test is about. The sleeper now has a
cache, and the test asserts that it did upload.
