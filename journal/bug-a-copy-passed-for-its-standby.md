# A copy of a standby's bucket passed for the standby

Kind: bug. Area: operations. Status: open.

**Found by** an independent test, run by a model.

A copy under the same name on another server was promoted by force, and fenced the healthy primary. It lacked every commit since it was made. A probe at the standby's noted address caught that only if the copy could reach that address.

To fence only when the probe is seen would be safe, but that address is the shipper's, and may be lost with its region. The real standby would then never fence.

So a shipper notes the standby's highest window at the primary, every 2 s. A bucket that is two or more windows behind that is a copy, whatever it can reach. It fences nobody, and the command says so. One window is allowed for, since the real one may have lost its newest.
We compare numbers and not moments, because a sleeper's window can have any moment. A copy that is shipped to gets a pairing of its own. `promote --fence` still takes a copy, and loses nothing. The real standby is then refused, since [it lacks the successor's number](bug-standbys-of-one-name-were-both-promoted.md).

It costs a shipper two GETs, a LIST and a PUT every 2 s. A standby that was restored from an older copy, and not shipped to since, says `NOT FENCED` until `promote --fence` is run.

The story is `a_copy_of_a_standby_is_not_the_standby`, with the mistakes `a-copy-fences` and `a-successor-is-its-pairing`.

## What is left

A copy that was made within seconds of the shipper's last note has all that the standby has. If it cannot reach the real one, nothing tells it from a standby whose old address is gone, and that one must fence.
It then takes the primary's place as the real one would have. `known_bug_a_copy_that_lacks_nothing_passes_for_a_standby_that_is_out_of_reach` shows it.
