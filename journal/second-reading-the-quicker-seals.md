# A second reading of the quicker seals

Kind: check. Area: failover. Status: done.

Someone who wrote none of them read d6e32484 and ae351ef5. Nothing in them can lose a commit.

| Change | Finding |
|---|---|
| A slow sealer of a term starts a second sealing beside its first | Safe. They are two sealers, one of which dies, as the models allow. [It has been replaced](reading-while-judging.md) |
| A log is closed from a truncation point that its writer took first | Safe. That point is never final, so it only begins another attempt, whose result counts once a listing shows it to be the newest. An object is still called lost only after such a listing. If old points cannot be deleted, a sealer that slept steps through them one by one, and leaves a segment for each |
| A recovery's listing is repeated sooner after an outage | It changes only when a copy is sent |
| `audit/isolation.py` leaves out the totals of a role's own row in `pg_stat_database` | Other rows and the number of rows are still compared. But it would no longer notice a neighbour's work being added to the role's own row. Only `totals_add_up_over_nodes_are_private_and_end_with_their_database` checks those counts |
| `a_healed_link_delivers_a_write_without_its_hang_up` | It is the earlier story with one more loss, which TCP allows. The earlier one still runs |
