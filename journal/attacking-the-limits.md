# Attacking the limits

Kind: decision. Area: security. Status: current.

Once [the account](an-account-for-every-statement.md) and [the sharing of a node](sharing-a-node.md) were built, we read them in order to break
them. Every figure is from one run against real processes with `--memory 512MiB` and one serving thread, on a machine with more work than cores.

## What held

Every case of issue 13, from an ordinary or a read-only login. None took a node above 280 MiB. A takeover beside 140 endless statements took 0.2 s,
with a bucket of no latency. NOLOGIN, a new password and DROP ROLE each ended a running statement on another node in half a second. Some thirty
further statements aimed at the engine found nothing but the row of comparisons below.

## What did not

The engine measures, but the session in front of it still counted by hand, and every hole was in something that it had not thought to count.

| A read-only login sends | Before | After |
|---|---|---|
| `COPY (SELECT NULL, ...) TO STDOUT (NULL '<5 MB>')` | The node died, asking for 5 GB | 54000 |
| 300,000 Binds of a statement with a literal of 20 MB | Nobody else was answered until we gave up, after 8 s | Others waited 0.04 s at most |
| 4 MB of settings, then 3,000 times `SET` and a `SELECT`, pipelined | 3,065 MiB | 53200, 188 MiB |
| The same, under savepoints that are released | 1,806 MiB | 53200, 187 MiB |
| 150 portals, each of an unnamed statement of 10 MB | 1,560 MiB | 53200, 195 MiB |
| 40 prepared `SET`s of a million values | 1,303 MiB | 53200, 241 MiB |
| 30 sessions of 100,000 times `SELECT repeat('x', 60000)`, never read | 1,364 MiB | 236 MiB |
| 250 KB of GRANTs that it may not make, on four connections | Others waited 2.9 s | 0.03 s |
| 40,000 syntax errors in one query | Others waited 2 s | They did not |

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is a session's memory known? | Shared things carry a weight until they are dropped, and what scanning makes is measured | Measuring each poll at the allocator: a session hands its statements to other tasks, which free them. Adding the missing holders to the sum: that is how they came to be missing |
| When does a turn end? | For a merchant, also after 2 ms on the clock | A price for each kind of message, for the same reason. The administrator's turns are still only counted, so the main job reads no clock for this |
| What if there is no room for what was just scanned? | Drop it, wait for room, and scan again | Waiting with it in hand, as a crowd could then hold any amount. Refusing at once, which would fail honest imports that only had to queue |

We blamed the unread replies on that waiting, and mending it only took them from 1,364 to 1,013 MiB. The cause was that a reply cannot be refused,
so the session insists on room for it. Its next request was then for exactly what it held, which is always granted.

## Stopping

**A row of comparisons.** 6,400 comparisons of two parameters of 30 MB went on using a thread seconds after their cancel. SQLite has no hook there.
A collation of our own would miss blobs, and turns off some of its optimisations. Writing a call in place of every so-manyth comparison would lose
indexes. Refusing long statements that meet large values would refuse bulk inserts. So SQLite is compiled with our `memcmp`, which pays for every
64 KiB. The same statement now uses 0.01 s after its cancel. The price is a build flag, and that whatever links SQLite must link `pages`.

**A wait for a page** looks for a stop every 10 ms.

**JSON** of over 1 MiB is checked as a stream that can be cut off, and then split by a few lines of our own. That makes two passes of one, so expect such
documents to be read a few times more slowly (an estimate). The slowest stops had been passes of the JSON library, of up to 516 ms:

    HOSTILE_MIB=60 cargo test -p sql --test hostile -- --nocapture every_

Of some 1,160 stops in functions, operators and casts, 33 took over 100 ms before, and 12 after. The slowest took 366 ms. Those are wall times of a debug
build, at random moments. What remains is copying or scanning one value of 15 to 60 MiB, in many different places, so **the aim of 100 ms is still missed for
such values.** Planning over tables of 1,000 columns did not come up among the slow stops of this run, and was not changed.
