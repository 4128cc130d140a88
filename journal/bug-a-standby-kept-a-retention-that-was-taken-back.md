# A standby kept a retention that its primary had taken back

Kind: bug. Area: operations. Status: fixed.

**Found by** an independent test of e8630075, run by a model.

A follower stored a window's retention, and failed before it had marked that window. The primary then went back to the old one. The follower compared only with the marked window's, saw no change, and kept a minute in place of a week.

It now compares with its own record too. The story is `a_retention_is_taken_back`.
