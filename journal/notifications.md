# Notifications are kept in memory, and listeners fetch them

Kind: decision. Area: sessions. Status: current.

A worker had to poll 40,000 databases, and no job queue for PostgreSQL would start. [The manual](../docs/notifications.md) says what holds. We built only the chosen design, so the others have no figures.

## Choices

**A transaction's notifications are a note on its private image.** Savepoints, overlays, rehearsals and replays already keep or drop images, so none of them knows of notifications.
A list in each answer would have needed all four to say which answers still count.

**Nothing is stored.** A table in each database would let a listener outlast a crash. But every `NOTIFY` would then write pages whether or not anyone listens, payloads would outlive erased rows,
and a listener to all databases would have to open each of a dead node's. PostgreSQL's clients expect to lose their connection in a failover, and look at their tables when they are back.

**Listeners poll, and owners keep no subscriptions.** A node keeps its last notifications whoever listens. So a new node or a new owner need not know of a listener before its first commit,
and a session that is busy holds only a position. With subscriptions, a handover would have had to carry them, and a node that joins would have had to ask all others first.

**A handover is ordered by the clock in its lease.** A listener to all databases may hear the taker before the giver. The taker's notifications wait until every node has been heard beyond that clock.
That takes up to a second, once for each handover, and no further message.

## What it costs

A commit that does not notify tests one pointer in three places. An idle listener costs one peer call in 10 s, or on `postgres` one a second to each node.

## What is left

A merchant that notifies faster than a listener on `postgres` reads, on a channel that it listens to, ends that listener's connection. Slowing the merchant instead would let any listener stall its commits.
