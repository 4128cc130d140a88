# `import` bound names in `public` to the merchant's own objects

Kind: bug. Area: security. Status: fixed.

An independent test of a3d88760, run by a model, found that a policy on `public.blocked` came to read the merchant's empty copy, and `nextval('public.invoice_number')` began again from 1.

A schema becomes `public`. The check for ties went by a list of kinds of object that lacked policies, and looked at no string in a function's body.

Whatever goes with a table or a type now counts as in its schema, whatever its kind. Apart from that, any statement of the dump that names something in `public` is refused.
So is a function that may reach a namesake there by a string or an argument, or in any schema by its search path. A name that is put together from rows cannot be seen.

The tests are `nothing_that_needs_another_schema_is_taken_without_it`, and `no_name_in_public_comes_to_mean_the_schemas_own`.
