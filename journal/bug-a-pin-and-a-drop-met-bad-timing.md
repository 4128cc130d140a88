# A pin outlived its manifest, and a drop lost its stand-in

Kind: bug. Area: storage. Status: fixed.

The simulator found both in `storm_of_lives`. Neither loses a row.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 1197 | An empty pin, whose key names two databases, stayed for ever after both were dropped | A copy timed out and deleted its pin, and a repeated PUT brought that back. The manifest had expired by then. Expiry doubts only pins that spare something | Expiry deletes a pin on an older manifest if that is gone and no copy has a receipt for it. It already spared nothing for such a pin |
| 1369 | `DROP DATABASE` of a damaged database gave XX001 | The owner opened a stand-in, and then handed the group to a node that had just joined. The statement asked for a stand-in only once | It asks up to four times |

**Tests.** Both seeds are in `long_storm::storm_of_lives`. `a_pin_that_has_outlived_its_manifest_is_deleted` steers into the first. Two tries to steer into the second, by a slow link and an owner that leaves, did not reach it.
The mistakes are `dead-pin-stays` and `owned-pin-is-dead`, and `models/lost_pins.py` checks the deleting.
