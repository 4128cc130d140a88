# Faults on real processes

The simulator explores far more interleavings. `bucketbound chaos` is for what it cannot contain: threads, sockets,
signals, the S3 client and real time.

## Decisions

**Proxies, not firewall rules.** Cutting nodes apart with `iptables` or network namespaces needs privileges that CI and a
new user lack. So each node listens on its own loopback address and dials from it, and advertises a proxy that knows who is
calling. A cut holds bytes and delivers them on healing, as TCP would, so stale requests arrive late rather than never. A dead
node's proxy closes its port, because peers take "refused" to mean "gone". The proxy cannot hide a TCP handshake, so during a
cut a connection opens and then hears nothing.

**Clocks through the node's own seam.** Nodes take time from a `Machine`, so a hidden flag swaps in one that a file controls.
"Standing still through a pause" drops any gap of over half a second between readings. Setting the rate to zero around the
pause would also have stopped the node's timers at the moment that matters, just after it wakes.

**An ambush for sleepers.** Closed-loop clients send their next request as soon as a node is paused. When it wakes, an old answer to
such a request is *legal*, since the request began before any successor's commit. So before each pause we open two connections
per database, and use them only when 95% of the pause has passed.

**Episodes.** Faults come one to three at a time, with calm in between, so that a lone fault can be timed against the
databases that its victim owned. Times are as clients of the *other* nodes see them: a node that is cut from its peers still serves its own
clients, which would hide the outage. The bars are 5 s for a killed owner's databases, 20 s for a paused or cut-off one's,
2 s for all others, and 5 s for any answer to a transaction sent whole. The last is our reading of "refused promptly", fixed before
the first run. Tests hold only the promises, because a busy machine can miss any bar.

**What promise 5 excuses.** The 30 s count afresh after the whole bucket or every node has been down, and from the start of each
further fault in an episode, since its victim may be the successor. The saved history lists these moments.

**Collection runs as early as it can,** unless `--collect-lazily` is given, so that sleepers wake after their keys are gone.
