# Fleet tables

Kind: decision. Area: sql. Status: current.

Finance must sum all merchants in SQL, and a BI tool must find the tables. [The manual](../docs/across.md#fleet-tables) has the interface.

## Decision

**It is the same split as for [a join](statements-over-several-databases.md).** Only the part travels otherwise: to each owner, with a *merge* that combines several parts' rows, and a query that sifts the databases' names.
All three are ordinary statements of our engine, so there is no second set of types or functions. The catalog keeps the table as a view without a query, and so its format is unchanged.

**The transaction reads a moment, and cannot write.** No COMMIT could compare 40,000 databases. The moment is agreed as for `SELECT now()`, and the groups are listed afterwards, so none is missed.
An answer covers whole groups, as for the feed, and the two share their loop. An owner begins no group after two seconds, which bounds what is lost with it.

**Aggregates are rewritten in the syntax tree, and only they.** A part gives one sample of each grouped column, such as `min(due)` for `date_trunc('month', due)`. So no expression has to be matched with another.
The statement is first described as it was written, since the rewritten one could hide a mistake. Types such as `numeric`, whose equal values can be told apart, are grouped only if the query groups by the column itself.

**A session learns of a fleet table by being refused.** The binder asks, and the node then suspects that database. Other databases' statements pay one load of a flag.

**Only tables are read, not views.** Otherwise whoever sums all merchants would run each one's code. Policies still run, but see only their own rows.

## Left out

- Views and materialized views over a fleet table, and writes that read one.
- Joins at the owners, and a limit on groups. Both fetch rows, up to 16 MiB.
- Rows in windows, without which `query` cannot become a client of this.
- Spare nodes do not help an owner that has a million closed databases.
