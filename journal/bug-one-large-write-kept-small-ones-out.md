# One large write in the log kept small ones out

Kind: bug. Area: bucket. Status: fixed.

**How it showed.** In about one seed in a thousand of `storm_on_a_finite_bucket`, a database refused every write for 2 s, long after the overload had ended.

**Cause.** On a busy link the log's window is 8 kB, and a loader's write of 32 kB overfilled it for 0.7 s at a time. A small write waits for 0.3 s. It got in only if it
was waiting at the very moment when one of the loader's ended.

**Fix.** Small writes do not count the first 64 kB of large entries against the window. Large writes count everything, as before. So on a narrow link, the log may be 64 kB further behind
if short statements make large changes.

**Test.** `small_writes_pass_a_load_in_the_log`.
