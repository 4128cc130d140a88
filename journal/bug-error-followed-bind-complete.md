# An error followed ParseComplete and BindComplete

Kind: bug. Area: sessions. Status: fixed.

**Symptom.** After `ALTER TABLE ... ADD COLUMN`, postgres.js 4.4 failed on `SELECT *` for good. It prepares a statement again only if
its Bind fails, and we answered BindComplete and then the error. A Parse that PostgreSQL rejects also kept its name.

**Cause.** A session answers Parse and Bind before the owner has seen the statement, to save a round trip. Our comparisons with PostgreSQL
left those two answers out before an error, on the belief that no driver could care.

| Option | |
|---|---|
| Ask the owner at each Parse and Bind | One or two more bucket round trips for every transaction of most drivers |
| Guess the message from the SQLSTATE | 22P02 belongs to Parse for a literal, to Bind for a parameter, and to Execute for a stored value |
| The engine says where each error arose, and the session takes the unsent answers back | Chosen. It costs nothing without an error |

A Parse or Bind that is not executed at once is now checked at once, with its arguments, since its answer leaves before it runs. That adds
a round trip to a Bind that is followed by neither Describe nor Execute.

**Still different.** An Execute that fails is not preceded by the RowDescription or NoData that a Describe just before it asked for.
A constant that cannot be folded, such as `1 / 0`, fails at Execute if its Bind was sent apart from that.

**Tests.** `an_error_answers_the_same_message_as_in_postgres` compares twelve mistakes in eight arrangements of messages. The generated
conversations no longer leave the acknowledgments out.
