# Tests that had followed the code

Kind: check. Area: testing. Status: done.

An independent reading of e8630075, by a model, listed 23 tests that had been loosened or changed since 0.2.0. Other models, which wrote none of them, have read what we then did.

| Test | Now |
|---|---|
| A write at a fenced primary | Its mistake is back, with a story |
| Debezium's watermark and its lost chunk | Both are expected failures again, and open bugs |
| Searches of all schemas; a fleet table's 42803, and its 40001 before 0A000 | The system is fixed, and the tests are as strict as before. One form of search is an open bug |
| A node that stalls at 2,000 tx/s; one that leaves 200 merchants | Both loads run again, beside the later ones, and pass |
| Five stories of sealing | Each also runs on a bucket whose GETs confirm reads. Four tests of lost objects and groups still do not, since they need a read to take a position |
| A slow clock at the bucket | `heal` no longer puts it right. Its one story does, since 8 seeds of 100 fail otherwise. Those are `known_bug_a_slow_clock_at_the_bucket_outlasts_the_calm` |
| Frozen shippers; a forced promotion beside a running shipper | Both are back, in the standby's stories |

A reader found the others fair or mended, but for these, which are still weaker than they were:

- `NOTIFY` at a standby may give either of two codes.
- The billing test no longer has a node of 1 GiB.
- The stories with twenty nodes do not meet the default of 16 owners.

`chaos --standby --force` had come to excuse availability from the promotion on, and no longer needed `ship` to do the fencing. With `--apart` it cuts the regions' link first, and then makes the earlier test's checks on the earlier seed: nothing is excused, and `ship` must fence. Both forms run.

One has become weaker since. `formats/rights.rs` checks only a listing after its changes, where it read rows as each role.

## Not done

The tests on real clocks have not been run many times beside a busy machine. In one such run `code_that_locks_first_commits_what_it_does_in_postgres` failed with "owner has stopped answering", and that was not traced. Nor were the two old failures of `nodes_agree_again_after_a_mishap_of_the_map` and `a_racing_clock_does_not_flood_a_bucket_of_100_requests_a_second`.
