# A merchant's view or function could lend a superuser's rights

Kind: bug. Area: security. Status: fixed.

Found by an independent test of [an earlier fix](bug-owners-of-partitions-and-superusers.md), run by a model.

**How it showed.** A merchant gave its definer to `postgres`, or replaced a superuser's view. Both went on working for it after its grant was cut to `CONNECT`.

**Cause.** Giving and replacing were each guarded only where a table forces row security.

**Fix.** One rule, `is_outranked_by`, for a superuser and for a role with `BYPASSRLS`. Replacing takes the object over. `REASSIGN OWNED` is denied. `OWNER TO` leaves the owner as it was, with a warning,
where PostgreSQL gives 42501: most dumps say `OWNER TO postgres`, and a merchant may restore its own.

**Test.** `a_merchant_cannot_have_its_code_lend_a_superusers_rights`.
