# Reading a dead node's long log crowds everything else off a narrow link

**This is open.**

**How it showed.** In `storm_on_a_finite_bucket` seed 1445, a write to a small database took over 2 s, more than ten seconds after a squeeze had ended.

**The cause.** A node died with 20 s of bulk loads in its log, on a link of 1 MB/s. Its successors read that in pieces of 64 KiB. Those count as small requests, which wait for no window of bytes and are
repeated when they are slow. They took all 300 connections, and the batches of a live log were refused or answered late.

**What we tried.** With pieces of 65 KiB, which count as transfers, no connection was refused and the small databases were served in time. But the same seed then failed its next check: the bulk databases were
still not open when their writers had to have committed. We did not keep it, since it also slows the busiest takeovers of a mass restart by an amount that we have not measured.
What is left to try is that, together with a bound on the log that follows the link's pace.

**The test.** `known_bug_reading_a_long_log_crowds_a_narrow_link`. The seed stays in the long storm's range, where only that very failure is let through.

**Other seeds.** Of 20000..23000, three fail, and we have not traced them: in 20178 and 20747 the bulk writers starve, and in 22563 a database takes over 2 s.
