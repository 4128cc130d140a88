# After an outage, lost uploads took turns to probe, five seconds apart

Kind: bug. Area: bucket. Status: fixed.

**How it showed.** In `storm_on_a_finite_bucket` seed 44282, no bulk writer committed for twelve seconds after an outage of the bucket had ended.

**The cause.** The outage had swallowed a manifest of 27 kB and several uploads of 540 kB. Transfers of one class send one probe in five seconds, and the first that is answered is meant to show that the rest were lost. But the
manifest took that turn, and its answer says nothing of uploads twenty times its size. When their turn came, three judges of the stall were filling the link with trials of that size.

**The fix.** A copy of a transfer that is answered promptly gives its turn back, so the next probe goes at once. That can cost one more copy for each that has won.

**The test.** `lost_uploads_of_several_sizes_do_not_each_wait_for_a_turn_to_probe`. Three uploads end after 6 s, or after 11 s without the fix.

**Left as it is.** A judge begins new trials at each report of a stall, though its earlier ones have not ended. On this link of 2 MB/s they slowed each connection to 70 kB/s. One at a time would spare the link, but a lost trial would then delay a verdict.
