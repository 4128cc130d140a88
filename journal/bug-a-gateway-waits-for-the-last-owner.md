# A gateway waits for a database's last owner

Kind: bug. Area: ownership. Status: fixed.

**How it showed.** One partition in thirteen [stalled a healthy owner's database for 3.1 s](tests-as-strict-as-the-promises.md), where we promise 2. It came about when the last fault's victim took its databases back.
That run kept no record, so we played the same load in the simulator, with no shortage of processors. Of 302 cuts at about that moment, 6 gave a stall of 2.3 to 3.5 s. Of 60 cuts in a calm, none gave over 1.1 s.

**The cause.** A gateway remembers who holds a database that is away from its home, and a handover does not tell it otherwise. Usually its next request is redirected. But if the last owner is cut off first,
the request goes there and waits 2.5 s, until the gateway hangs up (`Router::route`). The new owner is healthy all along.

**The fix.** The giver tells every peer of the handover, as soon as the next lease is stored. A giver that is cut off before that has not finished the handover, and its databases are out like any others of its own.
Passing over a remembered holder that has just gone silent would not do: a write that was already sent cannot be sent elsewhere, since it may have committed.

**The test.** `no_stall_follows_a_cut_of_the_last_owner`, in `sim/tests/stalls.rs`. It allows 0.5 s, where the write had waited for the last owner to be replaced.
