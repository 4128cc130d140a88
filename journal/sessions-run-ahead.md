# Sessions run ahead, and go back on an error

Kind: decision. Area: sessions. Status: current.

**Problem.** Each call from a session into the cluster costs a bucket round trip. The protocol is defined one message at a
time, with state that later messages depend on (prepared statements, the search path, the block's status) and exact rules for
what is skipped after an error. A transaction that arrived whole must still be one call.

## Options

Only the last was built. The others were set aside on paper.

- *pgwire's server loop.* Its handlers answer each message before the next is read, and its cancel drops the running future,
  which may be a commit. Its decoder also repairs invalid UTF-8 without a word, which would change a payment's key. We use its
  SCRAM exchange and its TLS, and decode messages in place ourselves.
- *Recognise the shapes that are whole,* with a slow path for the rest. Two interpreters that must agree, and each new driver
  brings a new shape.
- **One interpreter that assumes success.** A statement leaves a gap in the replies and a mark. The call is made when the
  transaction or the input ends. On an error the session returns to that statement's mark and reads on from there. A Sync after every
  statement, SET in the middle, and Flush needed no code of their own.

Going back is small, because an error already undoes settings and portals. What is left is the place in the input, whether
BEGIN had been seen, which parameters the client had been told, and a log of changes to prepared statements.

The risk is that running ahead shows. So `generated_conversations` sends random pipelines with failing statements, savepoints and
settings to us and to PostgreSQL and compares every reply. It sets two things aside: which of Parse, Bind and Execute reports a
mistake, and PostgreSQL's warning about SET LOCAL outside a block. It passed on its first run, so we checked that it can fail: leaving
out any one of the last three things above, when going back, fails it within a second.

That was not enough: it had no faults, and going back after an unknown outcome [applied a payment twice](a-model-of-a-session.md).

## Three consequences

- **An unknown outcome is repeated.** If a pipelined transaction gets 40003 on its first statement, PostgreSQL's rules would
  answer the rest with 25P02 and the COMMIT with "ROLLBACK". Both claim that nothing committed. They say 40003 instead.
- **Changed result types are checked by the owner.** When the session sees an answer's columns, the statement has committed, and
  "cached plan must not change result type" would be a lie about an INSERT ... RETURNING. So the statement carries a fingerprint of the
  columns that its client was told.
- **Statements under a savepoint do not travel with an interactive COMMIT.** If one fails, the client may roll back to the savepoint and go on.
  A transaction that arrives whole [is tried whole first](needless-round-trips.md).

## Measured

`cargo run --release -p front --example session_cost`: a payment of four statements in BEGIN and COMMIT, with no sockets and a
backend that answers at once. Best of five, on a 32-core machine with other work on it.

| µs | First version | Now |
|---|---|---|
| One query, literals inline | 4.4 | 4.5 |
| Unnamed statements | 8.3 | 6.7 |
| Prepared | 5.2 | 3.4 |
| Prepared, a Sync after each | 5.4 | 3.3 |

We expected prepared statements to be cheapest, and at first they lost to plain text. `perf` put 12% in `memcmp`. The unnamed
portal's name is an empty string with a dangling pointer, and skipping that comparison gave the second column. Our guess at the cause is
that the AVX-512 `memcmp` does a masked load from the unmapped address, which the processor handles slowly.

On a real node, `strace` showed 24 sends and 30 receives for 20 whole transactions from pgbench and two logins. Opening 2,000
connections and running a statement on each grew the node by 22 KiB a connection.

Ten minutes each with `BUCKETBOUND_FUZZ_SECONDS=600 BUCKETBOUND_FUZZ_SEED=2`, in the test profile, found nothing:

| Test | Rounds | Peak memory |
|---|---|---|
| `generated_conversations`, against PostgreSQL 15 | 3,396,499 | 52 MB |
| `mutated_messages` | 299,332 | 60 MB |
| `mutated_text_is_scanned_or_refused` | 113,152,918 | 3 MB |

The fuzzers keep their inputs small. The unbounded growth that we did find came from reading the code: a 64 MiB query of tiny
statements, a Describe repeated within one pipeline, and portals holding large results. Each now has a limit.
