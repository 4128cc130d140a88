# One merchant's listeners stalled its neighbours

Kind: bug. Area: sessions. Status: fixed.

An independent test of a3d88760, run by a model, found that 1,500 listeners and two large commits kept a neighbour's UPDATE waiting for 6 s.

A role was charged only for the work that its requests caused. A listener that a commit had woken took no turn and paid nothing, and nor did a stream of changes.

Both now wait for their role's turn, and pay 50 µs for each batch and 4 µs for each KiB. The work is spread over several tasks and the kernel, so it is priced and not timed.
A poll that brings nothing costs the same. At the owner, a crowd of polls that do not want a commit rest before they look again. The platform's sessions pay nothing, as before.

The test is `a_merchants_listeners_take_turns_and_its_neighbours_do_not_wait_for_them`.
