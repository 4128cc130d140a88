# The scene `backlog` left the honest load too little link to run at all

Kind: bug. Area: testing. Status: fixed.

**How it showed.** `chaos --hostile 4` ended with "honest transactions did not get through in 30 s", in that scene alone.

**The cause.** The test was wrong. It narrowed the link to what the attacker's upload needs to last the scene, which by default is 0.86 MB/s. The honest load by itself uploads 1.76 MB/s, so it
could not have kept up with no attacker at all. The scene had passed only at low rates.

**The fix.** The link is now what the honest load uploaded while calm, plus the same 0.86 MB/s. It is still full for as long as the upload lasts, and no check has changed. At the rate that
`tenants_are_hostile` uses, the link is nearly what it was. A link that is narrower than the honest load is what `scale squeeze` measures.

**The test.** `chaos --hostile 1 --attacks backlog` now keeps every promise, with the others' p99 at 1.14 times the calm one, and 459 MiB resident.
