# A standby checked one moment's rows against another moment's roles

Kind: bug. Area: security. Status: fixed.

**Found by** an independent test of e8630075, run by a model.

A role read a row that was written 8 s after its REVOKE. An open transaction was shown a row that was deleted before its role joined the group.

Rows are read as of the mark, but a node's copy of the roles follows by the clock. One step of a standby that is catching up may apply minutes.

A statement is still checked by the copy. Once its moment is chosen, the copy must catch up with that moment and still have the same role, or the transaction gets 40001. So does an open one whose role has changed since.
To choose the moment first would have spared that error, but a session checks rights in many places before it asks for a moment.

**Cost.** At a standby, the first transaction of a role after each new mark waits for a read of the roles. The administrator's never does.

A role that an open transaction first takes with `SET ROLE` has its rights of that time, as at a primary.

The story is `a_standby_has_the_roles_of_its_moment`, with the mistakes `read-by-earlier-roles` and `read-by-later-roles`.
