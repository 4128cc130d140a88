# At a standby, an owner that had been replaced answered with old rows

Kind: bug. Area: history. Status: fixed.

**Found by** `a_storm_is_shipped`, in 1 of 640 seeds. A reader saw a payment, and its next transaction did not.

An owner answers for a moment once its log has stored a clock beyond it, since no successor's write can then be within it. A standby's successor appends with the primary's stamps, which are seconds old. So the replaced owner lacked changes of that very moment, and asked nobody.

At a standby an owner now shows that its log is unsealed, the first time that it is asked for each later moment. Readers name only moments that have been applied, so one confirmation holds for all of its databases, and for all earlier moments. After a promotion it takes one more.

**Cost.** At a standby, a node's first reads after each new mark take one more round trip.

The story is `a_standbys_owner_is_replaced_before_a_window`, and the mistake `a-standby-trusts-its-stored-clock`.
