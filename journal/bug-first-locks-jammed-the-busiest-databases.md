# First locks jammed the busiest databases

Kind: bug. Area: committing. Status: fixed.

After a restart of 200 nodes, or the loss of twenty, the cluster committed 35,000 to 50,000 of 60,000 tx/s for ten to twenty seconds, with nothing saturated and no aborts.
The logs of the nodes with the third to tenth busiest databases fell to a tenth of their usual bytes, and tries were refused after their whole 4 s. Those waits filled the clients' pools.

The rest is our reading. A payment between two busy databases holds the quieter one's lock for a round trip, and for as long as it waits for the other. An outage leaves a backlog of those.
Only 32 brief waiters were let through between two of them, so once a hold took 100 ms a database served 320 a second, which is less than it is asked for.
Its queue then lengthened the holds on every quieter busy database.

Now all the brief waiters that gathered during one hold go before the next. [The runs](month-end-on-200-nodes.md) have the figures: one pair, of which the run with the change caught up in 18 s and the other in 27.
That is thin evidence, and it did not make restarts short. Later runs were held back by aborts, and some of their tries still waited 4 s.

Two simulations of such a backlog, on five and six busy databases, did not jam with either rule. It takes a long round trip, and hundreds of writers. `a_backlog_of_payments_starves_no_busy_database` has those. With the old rule its writes waited 1.2 to 1.5 s in each of three seeds, and with the new under 1 s.
