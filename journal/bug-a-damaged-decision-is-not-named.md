# Clients that waited for a damaged decision heard only "run it again"

**How it showed.** A node died just after a payment, whose decision was then damaged. None of its databases opened, and only one of them in every 10 s was told why.

**Cause.** Each attempt to recover the log first waited 10 s for the decision, and those who waited for a failed attempt each made their own, in turn.

**Fix.** All who wait share a failure as they do a success, and the wait ends as soon as the term is found unreadable. It costs nothing.

**Still open.** The log's other databases stay out until the object is restored. Its final truncation point must say which prepares count, and cannot be changed afterwards.

**Tests.** `all_who_wait_for_a_damaged_decision_are_soon_told`, and `known_bug_a_damaged_decision_stops_every_database_of_a_dead_node`.
