# COMMIT dropped a function's claim, or gave it too few rows

Kind: bug. Area: committing. Status: fixed.

Found by an independent test of transactions, run by a model. a3d88760 has both.

- A function booked a seat of the section on sale with SKIP LOCKED, and returned nothing. Another section went on sale. COMMIT stored the charge and no booking.
- A procedure reserved a unit for each open order. Another order came, and was stored as sold out.

**Cause.** A replay [kept to the rows of its first run](what-a-replay-may-skip.md). Whether that was right was asked only if the replay had written, and one row that was found again excused any number of free ones.

**Fix.** If the replay of a write has passed over a free row, COMMIT runs once more and takes every free row. That is a serial order, and stands if the client was told the same. Otherwise the first result stands, on stricter terms: a query keeps to its rows only with the same arguments and the same count, and a statement that wrote must write again.

**Cost.** A worker that claims with a write pays for a second replay when a new job has come to stand before its own.

**Test.** `a_claim_that_its_client_has_not_seen_follows_the_data_at_commit`.
