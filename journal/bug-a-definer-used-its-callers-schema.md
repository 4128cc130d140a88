# A definer function used its caller's schema

Kind: bug. Area: security. Status: fixed.

Found by an independent test of the clients and rights, run by a model. a3d88760 has it.

**How it showed.** A clerk had a schema of its own name. A `SECURITY DEFINER` function without `SET search_path` wrote to the clerk's `ledger`, and ran the clerk's `label()` with its owner's rights. The session had the default path.

**Cause.** The path was resolved once, for the statement's sender. PostgreSQL resolves it again whenever `current_user` changes, since that decides what `"$user"` means and which schemas are passed over.

**Fix.** `permit::as_owner`, the one place where the user changes, resolves it on the way in and on the way out. So it holds for a foreign key's actions and for `REFRESH` too. A function's own path also passes over closed schemas, unless the function is one query.

**What the first fix broke.** An owner with no right on the whole database passed over the temporary schema too, and so deleted from the lasting table of that name. An independent test of the fix, run by a model, found that. No path passes over it now, after `SET ROLE` either.

**Cost.** Each call of a definer function walks the list of schemas twice.

**Test.** "The current user decides what a path means", in `answers/cases/function_paths.sql`.
