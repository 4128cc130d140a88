# A procedure that had paid was told to retry

Kind: bug. Area: sessions. Status: fixed.

**Found by** an independent test of a3d88760, run by a model.

**How it showed.** A procedure paid, committed, and then closed a deadlock. Its client got 40P01, which the manual calls "not committed", called again, and paid twice.

**The cause.** Only 40001 was turned into 40003 after a commit. That was done on two paths, and on one of them the error of a pending statement could still take the converted one's place.

**The fix.** The session notes that its call has committed, and `Session::fail`, through which every error leaves, applies one rule. An error that might not come again becomes 40003: classes 40, 53, 57, 58 and XX, and 55P03. A mistake keeps its code, and gets a hint that the earlier work stays.

We weighed turning every error into 40003. That would hide a procedure's own `RAISE`, and clients retry 40003, so they would repeat a mistake for ever. We also weighed leaving 57014 alone, as PostgreSQL does. But our manual promises that a timeout means no commit, so a client may well send the call again.

**The test.** `a_call_that_has_committed_is_never_told_that_it_has_not`, in `crates/front/tests/front/procedures.rs`, puts each kind of error at each trip of three kinds of call.
