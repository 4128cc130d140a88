# Procedures pause, and their session does the rest

Kind: decision. Area: sql. Status: current.

A procedure may commit, and one of `postgres` may use other databases. [The manual](../docs/functions.md#across-databases) says how. Neither needed anything new of nodes, the log or the commit protocol.

**The interpreter hands its frame to the session.** At `COMMIT` it unwinds, and its answer carries its variables and its place. The session commits, and sends the same statement again with that frame.
So no owner holds anything between two transactions. Replaying the procedure from its start would have needed every earlier answer, and quadratic time.

**A payment's procedure runs at the client's node,** on a copy of its definition. At the owner of `postgres`, every payment would pass through one node, and stop when that failed.
Each `EXECUTE` is sent as the client's own statement, so rights, the order of locks and running again are those of any transaction.
At first a node kept its copy for up to two seconds (628841c2). The independent check then made a payment through a procedure whose DROP had been acknowledged, which breaks strict serializability.
So every call reads the definitions, and the copy only saves compiling them. The figures below are from before that. Checking the digest beside the transaction, or having a definition wait out a lease, would save the round trip, and neither has been tried.

## Measured

One dev build on a busy shared machine: three nodes, a bucket of 20 to 80 ms, and `pgbench` with simple queries. The mix has month-end's shares of reads, invoices and payments, but only 50 merchants, evenly used.
Stored code adds an `updated_at` trigger, and makes each invoice a `CALL`. Each figure is the median of three alternating runs of four or five seconds.

| Payments are made by | Per second | Nodes' µs each | Times plain | p99, ms |
|---|---|---|---|---|
| Plain statements, no stored code | 2,400 | 529 | | 198 |
| A function in each database | 2,400 | 626 | 1.18 | 198 |
| A procedure of `postgres` that calls those | 2,400 | 663 | 1.25 | 206 |
| Plain statements, no stored code | 1,450 | 606 | | 201 |
| The procedure of `postgres` | 1,450 | 819 | 1.35 | 202 |

- A function that draws a gapless invoice number ran 4,190 times a second on one merchant, from 300 clients. Its 20,837 numbers had no gap.
- A procedure of `postgres` that reads one row and writes it back, from eight clients, made 3 calls a second and lost no update.
- A node was killed once under 40 paying clients, and the entries still summed to zero. Of ten `DO` blocks that were committing in a loop, four got 40003 and six ended with each row once.
