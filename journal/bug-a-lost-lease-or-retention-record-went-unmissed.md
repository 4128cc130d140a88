# Losing the newest lease or retention record brought back the one before

Kind: bug. Area: ownership. Status: fixed.

**How it showed.** The bucket lost a database's newest lease while its witness was behind, and that epoch's commits were undone with no error. If it lost the newest retention record,
the earlier period counted again, and history could expire by it. If that record was damaged, no database could be created.

**Cause.** No commit waited for the witness, and a late repeat of an earlier holder's could overwrite it. Nothing at all spoke of the newest record.

**Fix.** Both are now stored twice before anyone hears of what rests on them, so the loss of one does no harm. `verify` still names a lost lease.

- A witness is a create-only copy of one lease. It is written beside the epoch's first write, whose answer or vote waits for both. It counts before the lease, which may have been lost and
  claimed again. Whoever lists the leases also asks for the next epoch's witness.
- A change of the retention record is made only once a later record repeats it. If the newest is damaged, the one before therefore has every change that counts.

**Cost.** A takeover that a sealed log predicts makes as many requests as before. Any other makes one more GET, and one for each lease that it reads, in the same round trips. The first write of an epoch
waits for the slower of two PUTs. Each epoch leaves one more small object, and a change of the retention record takes two round trips and two objects.
With those GETs a drain on a throttled bucket paused databases for 2.2 s, of 2, so a handover no longer reads the lease before its own.
A database that was last opened by an earlier build gets its witness when it is next opened, and until then only `verify` reads the old one.

**Tests.** `no_write_is_acknowledged_before_its_lease_has_a_witness`, `a_lost_lease_undoes_nothing_though_it_is_claimed_again`,
`a_lost_newest_retention_record_does_not_bring_back_the_period_before` and `no_damaged_retention_record_stops_the_creation_of_databases`.
