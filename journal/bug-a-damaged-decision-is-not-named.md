# Clients that waited for a damaged decision heard only "run it again"

Kind: bug. Area: committing. Status: fixed.

**How it showed.** A node died just after a payment, whose decision was then damaged. None of its databases opened, and only one of them in every 10 s was told why.

**Cause.** Each attempt to recover the log first waited 10 s for the decision, and those who waited for a failed attempt each made their own, in turn.

**Fix.** All who wait share a failure as they do a success, and the wait ends as soon as the term is found unreadable. It costs nothing.

**The log's other databases** stayed out all the same, because its final truncation point had to say which prepares count. It now lists those that it could not decide, and keeps their entries.
Whoever takes over one of their databases reads the term again, and is refused until that is restored. The others never look. A sound log's point grows by one byte.

**What this left** is [a damaged batch, segment or truncation point](bug-a-damaged-batch-stopped-every-database.md).

**Tests.** `all_who_wait_for_a_damaged_decision_are_soon_told` and `a_damaged_decision_stops_only_the_databases_of_its_payments`.
