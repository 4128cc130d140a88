# An old sounding of the link holds back a lost upload

Kind: bug. Area: bucket. Status: fixed.

**How it showed.** In `storm_on_a_finite_bucket` seed 2000994 of 91a9b6b8, the one bulk writer committed nothing in the twelve seconds after a squeeze. That was one fresh seed in about 1,400. The small databases were served.
Later commits deal other seeds.

**The cause.** It takes three faults in a row, here on a link of 1 MB/s.

1. The node sounded the link during an earlier squeeze, at 2.8 s. A sounding counts for 10 s, and no copy of a transfer is sent while it explains the wait.
2. An upload of 528 kB met an outage at 4.1 s. Two attempts failed, and the third was lost. The link is not sounded for a transfer that has failed (`oldest_large_transfer` in `bucket/src/stall.rs`), so nothing replaced the old
   sounding. The copy went at 12.8 s, 10 s after that sounding.
3. A transfer that has failed counts as stalled, whatever its size, so the node had reported a stall at 10.5 s. Both of its peers began new trials of 528 kB at each report, as was [seen before](bug-lost-uploads-took-turns-to-probe.md).
   They sent 26 in 5 s. The copy needed half a second of the link, and had not crossed 7 s later.

**The test.** `no_stall_follows_a_squeeze_if_an_upload_fails_and_is_then_lost` deals just those faults. In all of 20 seeds the write took 13.9 to 15.3 s, of 10. Without the squeeze it takes at most 4.7 s, and if
the upload is lost without failing first, 5.8 s.

**What we tried.** We sounded the link for transfers that have failed too. The write then took 8.9 to 13.8 s, and 16 seeds of 20 still missed the limit, so we did not keep that.

**The fix.** A transfer that has failed ignores soundings from before it was sent. Its copies are then probes, which back off, so a link that is still narrow gets few of them. All 10 seeds of the test keep the limit.
