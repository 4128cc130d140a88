# An imported trigger lent the importer's rights

Kind: bug. Area: security. Status: fixed.

`import` leaves owners behind, so it revokes `EXECUTE` on every `SECURITY DEFINER` function. A trigger fires without that right. So whoever could write its table ran it
as the importer, past the policies that had bound its owner.

Such a function now becomes `SECURITY INVOKER`, as a view does, and the run says so. One that a superuser owned stays as it is, since it gains nothing.
Keeping its owner would need the role in the cluster first, and `OWNER TO` only warns if that is missing. `nothing_comes_to_lend_the_importers_rights` holds it.
