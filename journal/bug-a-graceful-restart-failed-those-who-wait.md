# A graceful restart failed those who wait for a lock

Kind: bug. Area: ownership. Status: fixed.

An independent test of e8630075, run by a model, found two ways. All sessions were on a node that stayed.

**The database moved twice,** away and back, while a transaction that had written waited for a row. Each new owner lacks its overlay, and says so. `Interactive::step` bore that once, and gave 40001 the second time.
It now bears it as often as it follows a move, which is nine times for one statement.

**The node left before its waiters had heard.** A waiter looks every 100 ms whether its database has moved, and on a quick bucket a node is gone sooner. Open transactions got 40001, and whole writes 40003.
`shut_down` waited only for payments that its node coordinates. It now waits for every waiter, and one tick more for their refusals to leave. So a node with waiters stays up to 200 ms longer.

The tests are `a_waiter_outlasts_several_moves_of_its_database` and `a_leaving_node_sends_on_those_who_wait_for_a_row`, in `sim/tests/locked_code/leavers.rs`. The mistakes are `follow-one-move` and `leave-before-the-waiters`.
