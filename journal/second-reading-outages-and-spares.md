# A second reading of the tests that changed with the fixes of outages

Kind: check. Area: testing. Status: done.

A model that wrote none of them read the changes from 72f09c61 to fd569587. It ran nothing.

| Test | As strict as before? |
|---|---|
| `slow_reruns_end_in_time`, `read_a_log`, and four tests of a lost decision | Yes |
| The tests in `purge/trees.rs` | Stricter on content. But they call the walk themselves, and would pass if a purge left it out |
| `verify` passes over moments beyond the retention | Narrower, with reason. It takes the time from the bucket's newest object, so in a bucket that was copied later it checks no history |
| `verify` and an unsealed term's last decision | **No.** It no longer says that one of its two copies is lost |
| Storms take no node whose clock has jumped for healthy | A little looser: even a jump of 50 ms exempts it for the whole run |
| `a_lost_lock_makes_no_deadlock` | Half of its seeds now have no cycle, since a newer rule hid the mistake `wait-for-lost-lock`. Those accepted 40P01, and no longer do |
| The regression scripts | Two more refusals, of verifiers |

Another model read three more, at bf7107f3. It ran none of them.

| Test | As strict as before? |
|---|---|
| `a_name_needs_no_manifest_of_a_database_that_was_dropped` loses its manifest just before the drop | Yes. Nine of its ten cases lose it at the same step. The tenth had also asked for a read without the manifest, which nothing promises |
| The mistake `receipt-is-forgotten` also drops the look for a dropped database's strays, which hid it | **No.** It drops three rules at once, and no mistake drops one of them alone. Without `beside`, nothing shows that the first edit matters to its failure |
| `a_starved_owner_is_soon_sent_no_work` allows 5 late seeds in 60 | It replaced nothing, and the tests of the 1 s and 10 s are unchanged. By itself it is loose: it expects 1 in 100, and takes any prompt error for a refusal |
