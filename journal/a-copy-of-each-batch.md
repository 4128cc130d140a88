# Each batch is stored twice before its commits are acknowledged

Kind: decision. Area: committing. Status: proposed.

A batch that the bucket loses in a node's last two seconds cannot be told from one that never arrived, so its commits are undone with no error. Damage to one of the last few stops all of the log's databases.
Both need a second object before the acknowledgment.

| Option | Requests | A commit waits for |
|---|---|---|
| Wait until a later position has carried the batch | More only on a quiet log | A later PUT, which begins a window later. Carrying must then never rest, even on a full link |
| **A copy under the next key, sent at once** | Twice the log's PUTs and bytes | The slower of two PUTs |

The position's own key stays the only referee. Recovery puts the copy there in place of a seal, and reads the copy in place of a damaged batch. A seal that is there already stands.

Nothing has been run or measured. Still to do: `sim forecast` before and after, the sweeps, `models/wal.py`, a mistake, and the tests that lose a batch, which must now lose both copies.
