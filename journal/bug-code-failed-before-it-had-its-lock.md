# Stored code failed before it had its lock

Kind: bug. Area: sql. Status: fixed.

An independent test of a3d88760, run by a model, called a function that locks a balance and raises an error if it is too low. It did not wait for a deposit that held the lock, and refused the payment. It did so even after the deposit had committed, if its transaction had read anything before. A handler for `lock_not_available` never ran, and a block that a handler undid kept its locks.

A statement runs first, and lists its locks in its answer. One that failed had no answer. And the wait came after the statement, where no handler could see it fail.

- A run now has one more value, `Run::unanswered`, with the locks of the statement that failed. The owner waits for them and checks its snapshot as for any others. It gives them up once the error stands.
- If a wait fails in a statement that has handlers, the statement runs again, and the query that wants that lock fails there. A remark makes its replays do the same.
- A step that had been sent to a newer snapshot could stop there, to be made a write or to get sequence values. It then ran on its old snapshot again, and trusted that because it had the lock already. It now checks.
- The locks of an undone block are waited for, and then released.

It costs such a statement one more run for each wait that fails. A deadlock still cannot be caught.

The tests are `code_raises_no_error_before_it_has_its_lock`, `what_a_handler_made_of_a_busy_row_stands_at_commit`, and the generated `the_same_statements_wait_fail_and_skip_as_in_postgres`, which now runs its statements inside functions too.
