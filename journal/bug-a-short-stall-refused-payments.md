# A stall of 0.7 s refused payments that were sent whole

Kind: bug. Area: committing. Status: fixed.

**How it showed.** `a_role_that_may_only_read_a_database_cannot_keep_its_writers_waiting` failed in 2 runs of 24 on a busy machine, with 40001, "the bucket is not answering in time".

**Cause.** A voter whose log is 400 ms late aborts the payment, to spare the other databases. The gateway never tried such a payment again, though a plain write waits out the same stall.

**Fix.** It tries again for 2 s, unless the payment sets a sequence. So while a node stays stuck, a payment with it is refused after 2 s and not at once.

More tries showed that an abort for a lost connection was told over that very connection, so the prepare waited until it expired: 6 s, in one seed in 600 of
`connections_are_reset_under_a_chain`. It is now told once the connection is back.

**Test.** `a_payment_outlasts_a_pause_of_the_bucket` failed in every seed before.
