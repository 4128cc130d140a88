# A write that lost its thread twice was refused for a change of owner

Kind: bug. Area: sessions. Status: fixed.

**How it showed.** On a busy machine, `scale restart` failed in its first minute, in two runs of three. A `CREATE TABLE` got 40001, "a change of owner is under way", nine times in a row. No group had moved, though we first blamed the map.

**The cause.** A long statement can lose its thread to a tenant that has had less time. It then waits for another. If it lost that one too, nothing supplied a third, and the need left the owner as a refusal, which the client's node words as a move. The same code is in 0.2.0.

**The fix.** It goes on in the pool's own loop, which starts it again as often as need be. If that finds no thread in 10 s, the client hears that the node has too much work.

**What we got wrong.** We first let it simply queue again. But a tenant is forgotten between two such turns, so each came back as a newcomer and took a thread from another. The test ran into its timeout of 60 s, and real statements waited 40 s. The pool's loop keeps a tenant's time on record.

**The test.** `a_write_that_loses_its_thread_again_and_again_waits_for_the_next`, which gave that error before.
