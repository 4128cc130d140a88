# Lost rights were used while the roles could not be read

Kind: bug. Area: security. Status: fixed.

Found by an independent test of the core, run by a model, which changed a right and then paused the owner of `pg_access`. Rights must follow within 4 s even so.

| What happened | Cause | Fix |
|---|---|---|
| A demoted superuser set the retention to 0, which erased all history. It also read every merchant with `EXECUTE ON DATABASES` | A failed refresh is only noted, and those two statements asked the stale copy without looking at the note | `Session::may_administer` looks, and every statement that a session does by itself for the administrator asks that |
| Under `SET ROLE`, a revoked role wrote for as long as the roles were out | The rights of `postgres` never change, so a session that had logged in as that never refreshed | It is exempt only while it acts as itself |
| `GRANT suspended TO clerk` was ignored for 15 s, though that group has a restrictive policy. `INHERIT` did the same | Gaining a group was taken to take nothing away, and left no mark | Every change of membership leaves one. It costs such a statement two more round trips |

The test is `no_lost_right_is_used_while_the_roles_are_out`.
