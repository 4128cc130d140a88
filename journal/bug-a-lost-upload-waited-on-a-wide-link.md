# A lost upload was not repeated for 19 s, though the link had become wide again

Kind: bug. Area: bucket. Status: fixed.

**How it showed.** In `storm_on_a_finite_bucket` seed 1316, no bulk writer committed in the ten seconds after a squeeze.

**The cause.** The reply to an upload of 528 kB was lost. Copies of a transfer back off to 10 and 20 s, so as to spare a narrow link, and only a prompt transfer ends that. Two copies of other transfers had gone
during the squeeze, and every writer was now waiting for this upload, so no prompt one could come.

**The fix.** There is no backing off while a fresh sounding shows that the copy would cross in about a second. That can cost one copy every 5 s for each class of request.

**The test.** `copies_of_a_lost_upload_do_not_back_off_on_a_link_that_sounds_wide`. Four attempts are lost, and the fifth goes after 16 s, or after 36 s without the fix.
