# On a narrow link, loads never ended

Kind: bug. Area: bucket. Status: fixed.

**How it showed.** Four nodes each took an INSERT of 2 MB over a link of 200 kB/s, which needs 41 s for them. None ever committed.

**The cause.** The link was full of bytes that store nothing. The scheduler sent whole copies of each slow upload. The watchdog took the slower uploads for
stalls, and three judges then each sent as many zeros, every 0.8 s.

**The fix.** While a large transfer is waiting, a node *sounds* the link (`bucket/src/sounding.rs`): trials of 4 KiB, 16 KiB and so on up to 1 MiB, until one is
late. A copy without evidence of a loss waits for twice the time that this pace explains, and no large trial is sent that the link could not carry in time.
The loads now end in 51 s. A sounding costs about six trials and 1.4 MB, at most every 5 s, and on that link a fifth of its bytes. A transfer that is really lost
on a narrow link is sent again later than it was.

**The test.** The story `loads_share_a_narrow_link`.
