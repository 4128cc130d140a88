# A second reading of the last changes after format 11

Kind: check. Area: testing. Status: done.

Someone who wrote none of them read the fixes to the checksum, to successors, to exiting and to `flee_slow_log`, and found no bug. They were read, and not attacked by running them.

**One fault test was wrong, and its replacement allows one thing more.** Seed 8 of `mutated_messages` failed once the peer format had changed: 0.8 s after the tampering had ended, a node refused a login with 57P03. Half a second later it served.
A silence takes 2 s to notice, and [that refusal is documented](../docs/clients.md), so the test forbade what we tell clients to expect. It now bears 57P03, and nothing else, for 3 s after the faults end.
Its seeds are the same, and both nodes must still serve. The reader accepted that.

**The other changed tests are as strict, or stricter:** the envelope's test of old formats, the fuzzer's `reseal`, `assert_within_a_quarter_more`, the test of a long log's share of a link, the roles of the regression scripts,
and the tests of `export` and `verify`. The last now crashes another cluster if a crash has left nothing in doubt, and every crash must still pass.

## Two stories that no longer caught their mistakes

- **`ids-settle-a-one-way-cut`.** The new rule for a pair's slow link parts the two nodes as well, only later. So its story now also demands that one gives way within 6 s.
- **`inherited-snapshot`.** An heir's snapshot is now due at once, and kept the story's expiry from running. The story now has snapshots wait 4 s, and waits for them. Its checks are the same. Only 2 seeds in 300 catch the mistake, but so does a test of `pages`.

Another reader found both at least as strict as before. In the second, a read that is refused as too old still counts as a pass, as it always did, and some seeds come within 2 s of that.
