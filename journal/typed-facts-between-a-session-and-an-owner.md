# Facts between a session and an owner have types

Kind: decision. Area: sessions. Status: current.

Messages could not grow, so fixes had disguised new facts: as notices with special words, as an answer under the seed `u64::MAX`, as a 40001 with numbers in its detail.
Each path unpacked them by hand, and some forgot. A function that raised 40001 in a conflict's words ran 17 times, and a trigger's `currval` failed on every new connection.

## What was decided

| Fact | Type |
|---|---|
| Why the cluster stopped a transaction | `SqlError::halt`, which RAISE cannot set. A test refuses code in `front` and `node` that reads a message |
| What a run did to its session | `Effects`, for an answer, a failed statement and COMMIT alike. `Session::take_effects` names every field |
| What a run lacks | `Stop::Asks`, then `Refusal::Asks`. Nothing is appended, and no bucket round trip is waited for |
| The session's cursors | `View`, sent only if it is not blank |
| The session as it is at COMMIT | `Statement::commit`, for each database whose deferred triggers could tell the difference |
| What SKIP LOCKED came to and passed over | `Answer::searches` |

**The halt rides on the error.** The first plan was an enum in the backend's results. But a conflict also comes from a description, a window or a list of databases, and passes through dozens of `?` on its way to the one place that runs a transaction again. The halt fits in the error's padding.

**Either form can be read at any time.** The active format does not rise on all nodes at once, and `Results` is inside seven replies, so new replies would have meant seven more variants. An `Option` has the bytes of an enum with two variants, so the new form is a third variant in the same place. A message with no effects and a blank view has the same length as before.

**A digest keeps format 13's spelling in both formats.** The other way was to compare in the form in which the transaction began, which needs a flag on each step and both forms at each replay.
The cost: the old notices' order is rebuilt from the command. If a client's definition runs stored code that raises notices, in a database with deferrable triggers, and the two builds compare it, the transaction gets one 40001.

**In format 13 a question is still an error.** At first the owner was to stop in both formats, and spell the refusal for old peers. But an old session finds the database to audit by counting the answers before the error, and a refusal has none. So the engine fails as before, and a new gateway turns that into the refusal.

**A stopped COMMIT runs its statements as steps, and then commits.** That reuses the one loop that supplies steps, and it also audits a definition that was sent with COMMIT, which used to get 0A000.

**One loop meets needs,** for steps, whole transactions and a procedure's transactions: `Session::meet_needs`. The audit is one need among the rest.
A whole transaction that needs settings, draws or temporary tables still goes back to its first message, since those decide whether it can be sent whole, and what goes with its COMMIT.

**Searches are not among the effects.** The session never sees them, and a step that has only searched would have paid for a box and lost its quick paths. As fake locks they could also stand first among a replay's locks, and hide a later step's real one.

**Cursors that the session has not heard of.** `SELECT opened(1); SELECT opened(2)` is one batch. The owner notes the first cursor on the transaction's image, so that a rollback drops it. Each view counts the answers with cursors that its session has heard, and a note holds only for statements with the same count. So CLOSE needs no message, and a replay of all steps in one run decides as the first runs did.
We first meant to keep every cursor's tables on the image. But a query that streams returns its image unchanged, and a new owner makes a reader's pin again without running its steps.

## What the crossed cases found

`answers/effects.rs` crosses 11 effects and needs with 8 endings and 4 ways to send them, against PostgreSQL. Its first run, and the written cases beside it, found:

- A step that was sent again drew afresh, so an id went from 1 to 3. It now keeps its reserved values.
- A deferred trigger's `SET LOCAL` of a new name left it unknown, and not empty.
- A deferred trigger of a whole transaction got 0A000 for `currval` and for settings. It may now ask, in the name of the statement that deferred it.
- A whole transaction that fails under a savepoint runs up to three times, and leaves gaps in its sequences. That was so before, and stays.

## Beside a real 0.2.0

We ran 105 such cases on a cluster of one node of each build, with each as the session's node and each as the owner, and a write before COMMIT so that digests were compared. Then 28 open transactions spanned `upgrade --finish`.
That found a bug which no test of one build could: in format 13, a new owner dropped the effects of a COMMIT that succeeded, so `currval` missed a deferred trigger's draw.
With that mended, an old session's node got 0.2.0's answers in all 105, and every open transaction committed.

## Amid faults

`statements_ask_their_session_amid_faults` sends payments that stop to ask, under load, with a fault at a message or a bucket request. None of 300 seeds failed. With the mistake `resend-in-doubt`, 29 of 60 did.
Its first form could not notice that mistake: every payment asked, so no COMMIT that carried statements ever got as far as an unknown outcome.

## How it meets the rest

| | |
|---|---|
| Rights | A merchant's code may ask a session of another database only for its client and the owners of its views. It hears only of its own cursors' names |
| Savepoints, cursors, locks | In the crossed cases. A stopped COMMIT keeps its locks: `a_commit_that_needs_its_session_keeps_its_locks_and_writes_once` |
| `setval` | It may have been made before the question came, so its request is never sent again, and gets 40001 |
| Partitions | A cursor holds each partition that it could read |
| The past | A cursor on the past holds no table |
| Memory | A view counts towards its statement, and effects towards their answer. An owner notes at most 256 cursors |
| Failover | The session has all that a view says, so a new owner needs nothing |
| A rolling upgrade | `sql/tests/format13.rs` holds answers, digests and outlines to bytes that 0.2.0 recorded |
| Copies, backups, the feed | Nothing is stored |

## What is left

- A change of a setting in the middle of a pipeline still needs the session to go back, which an open transaction cannot.
- The session still notes how it stood at each write, to tell which databases need its view at COMMIT. To send that always would add a statement to each half of every payment.
- The code has grown, since both forms must be spoken. The two files named `format13.rs` go with the next format. They cannot be one, since only `sql` may say how its own types are encoded.
