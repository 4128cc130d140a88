# A deferred trigger's draw was given again

Kind: bug. Area: committing. Status: fixed.

An independent test of transactions, run by a model, found this with no fault. A deferred trigger drew from a sequence, showed the value in its error, and so failed a transaction across databases. The next `nextval` gave the same value. None was stored twice. a3d88760 does the same.

**Cause.** A failed transaction keeps the draws of the statements that it reached. Its coordinator counted only the client's, and deferred triggers come after those.

**Fix.** If no statement has failed, all draws are kept, as they are in one database.

The test is `a_deferred_triggers_draw_is_kept_across_databases`.
